# A script goes on after Ctrl-C, since its Python worker met a broken pipe

Found by a model trying to break [the fix for workers that die of SIGPIPE](ctrl-c-becomes-broken-pipe.md), which leaves it. Still open; no fix has been tried.

**How it shows.** Bash scripts run `worker | cat`, with a worker in Python. After Ctrl-C, 11 of 12 workers end with status 1, and their scripts go on to the next line.

**Cause,** by reading. The worker writes while it catches up, after its reader has died. Python ignores SIGPIPE, so there is no signal to drop: the write fails with EPIPE.

**Test.** `tests/cases/ctrl-c-breaks-pythons-pipe`, which is expected to fail. It failed 3 of 3 runs before and after that fix, and passed 3 of 3 without roam.
