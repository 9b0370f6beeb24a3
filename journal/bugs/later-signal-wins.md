# A later signal takes the place of a fatal one

Found by a model testing the core.

## How it showed
A parent sends its child SIGTERM and at once SIGKILL, as `terminate()` and `kill()` do. Natively the status is always SIGTERM. Under a plain `roam run` it was SIGKILL for 30 children of 30, in 3 runs of 3. A SIGHUP wins now and then, and both do so less often for a child that is away. A SIGSTOP behind a fatal signal with a higher number leaves the child stopped and alive.

The case first checks that it never happens without roam. With the first signal alone, the status was always right.

## Cause
By reading: Linux settles the status inside `kill` only for a process that is not traced. A traced one has to take the signal and be resumed with it. A SIGKILL ends it before that, and of two pending signals it takes the lower first. `home/src/process/kills.rs` makes `kill` wait only for a victim with several threads.

## State
Open. `tests/cases/later-signal-wins` shows it, and is expected to fail.
