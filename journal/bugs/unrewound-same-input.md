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

## State
Open. `tests/cases/unrewound-same-input` shows it, and is expected to fail.
