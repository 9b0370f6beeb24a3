# A confined job could write to its input

## How it showed
In `./make-commands | sh`, a confined job opened `/proc/self/fd/0` for writing, and the user's shell ran what it wrote. A deleted file, such as a here-document, did as well.

## Cause
Opening a descriptor again through `/proc` asks only for the file's permissions. Inputs were put on a read-only mount, but a pipe or a deleted file has no path to mount, and such a mount does not protect a named pipe.

## Fix
A deleted file is copied. The job reads a pipe itself (`os/src/confine/pipe.rs`):

- If it is the only reader, writing to the pipe deceives nobody else, and nothing is done. `roam run` finds that out by opening the pipe anew, closing what it inherited, and asking epoll whether that is gone.
- If not, the keeper makes the pipe read-only and gives it to a uid that nobody has, so that the job cannot change the mode back.
- A named pipe has a path, so Landlock can refuse it. Only then does the job's domain have rules for files.

## Test
`tests/cases/confined-input-pipe`; `a_confined_job_takes_from_a_pipe...` and `confined_jobs_share_a_pipe...` in `security::confinement`.

## Cost
The keeper uses `CAP_CHOWN`. The first job on a shared pipe starts 50 ms later. A deleted input takes its size again in `$TMPDIR`, and later writes to it are not seen.
`RunOptions` has new fields, and a site's default confinement takes a second request (`Reply::Confine`), so the protocol's digest changes.

**Still open:** the writer of a shared pipe can no longer open it as `/dev/stdout` (`tests/cases/shared-pipe-reopened`). It is the same user as the job, and Landlock does not look at pipes without a name.
That is an error with a message, where the old bug ran a host's commands.

## Attacks
The first fix was a relay, which copied with `tee` and then took from the real pipe what the job had read. Two readers got the same bytes, and a killed relay looked like the end of the input.
No relay can be exact, since it does not know how much a `read` will ask for, so it was removed.
Tried since, without a finding: three jobs on one queue, make's tokens, here-documents, `bash <(...)`, a deleted named pipe, `chmod` before the write, root's jobs, and a build and a pool under the rules for files.

The writer in `confined_jobs_share_a_pipe...` was corrected after a failure, because it split lines between readers. A second reader checked the test as it stands: 5,000 distinct lines are
sorted without `-u` and compared with `cmp`, so any lost or doubled byte fails it. It does not require that each of the three readers gets a share.
