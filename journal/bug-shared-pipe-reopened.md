# The writer of a pipe that a confined job shares cannot open it again

## How it showed
See [confined-input-pipe](bug-confined-input-pipe.md), whose fix has this cost.

## Cause
The writer and the job open the same pipe through `/proc/self/fd`, with the same user and groups. So no owner or mode admits one and refuses the other.

## Not fixed
Something else would have to refuse the job alone. These ways were rejected, on paper:

| way | why not |
|---|---|
| Landlock | it does not look at pipes without a name |
| seccomp, or a check by the keeper | a filter sees no path, and another thread can change a path after the keeper has read it |
| no `/proc`, or one mounted with `nosymfollow` | `/dev/stdout`, `<(...)` and `/proc/self/exe` would fail in every confined job |
| another user ID for the job | its results would not belong to its user |
| a relay | it was tried, and gave two readers the same bytes |

One way is left, and has been tried only outside roam. A pipe of mode 0446 whose group is one that nobody has could be opened again for writing by the user, but not by a process of his that was in that group.
So root would have to put every confined job into such a group. The keeper would write the job's `gid_map` in the middle of `confine`, with `CAP_SETGID`, and `setgroups` could no longer be denied there.
The job's groups would then differ from the keeper's, which `FileCredentials::assume` refuses, and the file cache and direct writes depend on that. A writer that is itself confined would still fail.

## Test
`tests/cases/shared-pipe-reopened`, which is expected to fail.
