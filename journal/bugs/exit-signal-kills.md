# A child's exit signal could end its keeper

## How it showed
A threaded child that `clone` had given SIGTERM or SIGKILL as its exit signal ended its whole job.

## Cause
Linux sends that signal to the child's tracer, which is the keeper. That [ignored only the signals that it could do without](exit-signal.md).

## Fix
The keeper has a handler for SIGTERM, which tells an exit signal by its code and otherwise dies as before. It ignores SIGSEGV, SIGBUS and the C library's signal for cancelling. A fault of its own ends it all the same.

Nothing can ignore SIGKILL or SIGSTOP. So the job's filter shows a `clone` that asks for one, the child is made with no exit signal, and the keeper sends it to the parent just before it reaps the child.
As in Linux, the parent gets SIGCHLD instead if either has run another program since.

## Test
`tests/cases/exit-signal-kills`, at home and away.

## Cost
A keeper whose stack overflows dies of SIGSEGV without Rust's message. With SIGKILL or SIGSTOP, the child's `/proc/PID/stat` shows 0 as its exit signal, and its own `CLONE_PARENT` children get none.
If a host refuses such a child, its parent gets the signal at once.

## Attacks
The change was read without a finding, and so were its two changed tests, by someone who had not written them.
The case keeps its old check under all four launchers, adds four signals, and fails at `6753109`. The test of the home filter still demands an exact verdict for each call.
Its random flags seldom end in SIGSTOP, so a further test now tries all 256 exit signals.
