# Short commands crawl under a full `--max-cores`

Found by a model trying to break the fix for [short tasks on a manual node](manual-short-tasks-pass-limit.md).

**How it showed.** Beside one long process under `--max-cores 1`, six commands of 0.1 s in a row took 10 s. Before that fix they took 1 s on a manual node, and 10 s on another. Under `--max-cores 3` they take 1 s.

**Cause.** Each command is held as a newborn worker, waits a second for its first turn, and then gets a tenth of a core. The long process never gives way, since `CoreLimit::enforce` only counts those that run.

**Open.** `tests/cases/manual-commands-crawl` shows it.
