# A SIGPIPE that natively came first is dropped

Found by a model trying to break [the fix for a broken pipe after Ctrl-C](ctrl-c-becomes-broken-pipe.md), which brought it. Still open; no fix has been tried.

**How it shows.** Twelve held processes write to a pipe whose reader was closed before their start, and get SIGTERM 0.8 s later. Natively SIGPIPE has long ended them. Now all die of SIGTERM. Only the status differs.

**Cause.** Any SIGPIPE is dropped while a fatal signal is put aside, whenever the reader left.

**Test.** `tests/cases/earlier-sigpipe-dropped`, which is expected to fail. It failed 3 of 3 runs, and passed 3 of 3 before that fix and without roam.
