# A shell inside a confined job had no job control

## How it showed
`roam run --confine . bash` said that it could not set the terminal's process group.

## Cause
The job's own terminal [is not its controlling one](typed-after-prompt.md), and the kernel lets a process choose the foreground only on that.

## Fix
The keeper answers `TIOCGPGRP` and `TIOCSPGRP` on the job's terminal (`home/src/process/stops/foreground.rs`). It passes the second to the relay, which makes it on the user's terminal, so the kernel sends Ctrl-C and Ctrl-Z to the right group (`os/src/confine/foreground.rs`).

- **The job cannot take the keyboard.** The relay joins each group that it chooses, so it has the foreground just when the job does. It makes the call with SIGTTOU unblocked, for which the kernel refuses it from the background.
- **The group must be the job's:** the one in which it began, one whose leader the keeper traces, or one with no other member. A process of the job can join the group of the user's shell, so having a member there is not enough.
- **At the job's end** the foreground goes back to its first group, where a script may be waiting.
- **A background reader** is found through `/proc/PID/syscall`, and sent SIGTTIN.
- **Ctrl-C** now also empties the job's terminal, or a shell there would run a cancelled line.

The kernel's check and its change of the foreground are some instructions apart. A job that stopped itself just between them would keep a foreground that it had, which it can also do by printing a false prompt.

Starting a session on the job's terminal is not possible: the command leads the process group that the user's shell made, and the kernel refuses `setsid` to such a process.

## Test
`tests/cases/confined-job-control`; `terminal::ctrl_c_ctrl_z_fg_and_reading_work_for_a_confined_shell`, with the shell away; and `terminal::a_confined_job_can_pass_the_foreground_on_but_not_take_it`.

## Cost
Each of those two calls stops for the keeper in a confined job. The keeper's tie to the relays is now a socket, where it was a pipe.

## What is left
A background command is not stopped for setting the modes, nor for a read that does not block, and is stopped for another up to 200 ms late. `tcsetpgrp` from the background fails with EPERM.

## Attacks
A job could [take the foreground from the rest of its pipeline](stolen-keyboard.md), which is mended. A child that kept calling `tcsetpgrp` and reading got no key after its job had ended or stopped.
In a confined bash these worked: 400 short commands and pipelines, pasted lines, `timeout -s KILL`, `less`, `tmux`, dash with a job of its own, `suspend`, and Ctrl-Z and `fg` for `vim` and Python's prompt.

## Marked cases for what is left
`tests/cases/piped-shell-job-control` shows that a shell in a pipeline has no job control.
