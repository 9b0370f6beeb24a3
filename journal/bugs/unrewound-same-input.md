# A process is not rewound although its input has the same bytes

Found by a model trying to break the fix.

## How it showed
Racing threads that have only read a file end by SIGPWR when their body is lost:
- after a `chmod` or an `ln` of that file;
- if they opened it through `/dev/stdin`;
- if their job runs `tail -F` on another file.

The reason on record says only that the replay differed, and names no file.

Each form failed 2 runs of 2. They are right without those steps, and on b1890f55.

## Cause
By reading: `Inputs::are_unchanged` compares whole versions, with the time of the inode's change, and `RESOLVE_IN_ROOT` in the keeper cannot follow `/proc/self/fd`. `confirm_inputs` takes a stopped cache for a watcher of reads, but `IN_DELETE_SELF` on any file, a lease or `pidfd_getfd` stops it too, for the whole job.

## Fix
A newer time of change is accepted if the mode, owner or count of links explains it. A path under `/dev` or `/proc` is noted by the name that it led to. Only a watch for opens or reads, or a write lease, forbids rewinding past reads.

## Test
`tests/cases/unrewound-same-input`.

## Cost, and what is left
The reason on record for a refused rewinding still names no file.
