# A confined job could write to its input

## How it showed
In `./make-commands | sh`, a confined job opened `/proc/self/fd/0` for writing, and the user's shell ran what it wrote. A deleted file, such as a here-document, did as well.

## Cause
Opening a descriptor again through `/proc` asks only for the file's permissions. Inputs were put on a read-only mount, but a pipe or a deleted file has no path to mount, and such a mount does not protect a named pipe.

## Fix
A deleted file is copied. For a pipe the job gets another, which a relay fills (`os/src/confine/pipe.rs`). It copies with `tee` and takes from the real pipe only what the job has read, so
the shell keeps the rest of its script. The keeper hides the command's end from its parent until the relay has done that.

Giving the pipe to root was considered. It needs no relay, but the user's own `prog -o /dev/stdout | roam run ...` could then no longer open its output.

## Test
`tests/cases/confined-input-pipe`, and `security::confinement::a_confined_job_takes_from_a_pipe...`.

## Cost
A process for each input pipe, which passes 4 kB at a time (1 GB took 1.8 s in the lab). If another process reads the same pipe while the job does, both can get the same bytes. A relay that is killed gives the job
an end of file, as a writer that is killed does. A deleted input takes its size again in `$TMPDIR`, and later writes to it are not seen.
`RunOptions` has a new field, so the protocol's digest changes.
