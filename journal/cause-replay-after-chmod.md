# A replay could not fetch a file that had become unreadable

## The problem
The keeper held a mapped file by `O_PATH`, and opened it with the user's rights for each host that fetched it. After a `chmod 0200` that failed. A move is then only refused, but a replay has no way round,
and the process ended by SIGPWR. The outside check met this seven times, and `tests/cases/replay-after-chmod` shows it.

## What was weighed
| way | verdict |
|---|---|
| Open it with a privilege | The keeper could then read whatever it holds a path to. |
| Keep every mapped file open | Halves the number of files that any job can map away. |
| **Keep it open under `--recover`, if it is local and not an installed file** | Chosen. Its canary keeps such a file open anyway, so nobody sees anything new. It counts twice against the keeper's descriptors. |

On NFS and FUSE the fault remains, since a deleted file that is open stays there under a hidden name.
