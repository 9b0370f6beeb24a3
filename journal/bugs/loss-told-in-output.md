# Word of a loss lands in the job's output

**Found by** a model testing the commands.

**How it showed.** A job ran `script -qc ./worker /dev/null >results`, and the host of a worker crashed. `results` then had the line "roam: job 1 lost process ..." between the lines of the worker, and the terminal of the user had nothing.

**Cause.** `Terminal::tell_of_loss` in `crates/home/src/report/terminal.rs` writes to whichever terminal controls the lost process. Unlike `keep_open`, it does not compare that with `device`, at which the job began. By reading, `warn` has the same gap, and a lost process without a terminal uses up the one line for its host.

**Fix.** Losses and warnings go only to the terminal at which the job began, found through any of its processes.

**Cost.** A `tmux` that was started inside the job no longer shows them.

**Test.** `tests/cases/loss-told-in-output`.
