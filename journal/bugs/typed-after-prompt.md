# A confined job read what was typed after it had ended

## How it showed
A host left a child behind, made with `CLONE_UNTRACED`. roam listed the job as ended, and the child read the password that the user typed next.

## Cause
The job had the user's terminal. The kernel keeps a background process from reading only its controlling terminal, which `setsid` gives up. And the keeper does not hear of an untraced child.

## Fix
The job gets a pseudo-terminal of its own, in every descriptor and as `/dev/tty`, and a relay outside the job serves it (`os/src/confine/terminal.rs`).

`ssh` and `sudo` start a new session on such a terminal. `roam run` cannot: it has to become the command, and stay in the process group that the shell knows. So the user's terminal still controls the job, and
sends its signals as before, but the job has no way to open it. It also still edits lines and echoes, in the modes that the relay copies from the job's terminal, which is in `EXTPROC` mode.
A job that sets no modes thus leaves the user's terminal as it was, and a pager after it keeps its keys. The relay sends SIGTTIN and SIGTTOU where the kernel would have.

The keeper hides the command's end from its parent until the relay has passed on the last output and modes, and has stopped reading. It waits 5 s at most.

`CLONE_UNTRACED` ends the process, and `clone3`, whose flags a filter cannot read, fails with ENOSYS. Having the keeper clear the flag would be gentler, but a filter of the job's own can overrule a stop for the tracer.

## Test
`tests/cases/typed-after-prompt`; the three tests of `terminal::` with `confined` in their names, of which one has a traced child stay behind; and two more attempts in `escape.py`.

## Cost
A process for each terminal, which wakes five times a second. Keys arrive 10 ms later. Lines that are typed ahead go to a job whose input is the terminal, since a wait in `poll` cannot be seen.
`/dev/tty` does not follow a session that the job starts, and `TOSTOP` is ignored. After `setsid`, reading the terminal fails. Devices inside the job's folders cannot be opened.

## Attacks
SIGKILL of the relay gave the job an end of file, and status 0. Now the kernel sends the command SIGPWR first (`Alarm` in `relay.rs`; `terminal::a_confined_job_whose_relay_is_killed...`). The keeper records only that signal, not why it came.

Compared with a native run under bash: Python's prompt with Ctrl-Z and `fg`, Ctrl-Z with the echo off, `read -n`, and 200 pasted lines were the same. A quoted Ctrl-D that is sent alone reads as an end of file.
Open: [confined-type-ahead](confined-type-ahead.md), on some kernels. A shell inside the job [got job control later](confined-job-control.md).
