# Lines that were typed ahead during a confined job were lost

## How it showed
The shell never got a command that was typed while the job ran, although the job had not read it.

## Cause
The relay cannot see whether the job waits in `poll`, so it passes one line on. If that was unread at the end, it threw away the later ones too.

## Fix
In part. The relay now puts the line back with `TIOCSTI`, in front of what has been typed since, and with the echo off (`put_back` in `os/src/confine/tty.rs`). It uses its own copy, and only if the job has read none of it,
so the job cannot choose what the shell runs. If keys come in meanwhile, or the text has control characters, all is thrown away as before.

At first nothing went back once the job [had set the terminal's modes](cancelled-line.md). Now a line does if it was read in the user's own modes, whether or not with the echo, and those are restored before it is retyped.
So a prompt for a password, or an editor that has ended, no longer costs the lines that are typed later.

**Still open** where `dev.tty.legacy_tiocsti` is 0, as many distributions have it. A terminal has no other way to take input back, and none to show input without giving it up.
The keeper's privilege would override the setting, but must not be used against an administrator's choice. Passing a line on only when the job is seen in `read` would leave each program that polls without input.

## Test
`tests/cases/returned-line` and `confined-type-ahead`, whose job turns the echo off and on again. `refused-type-ahead` is the latter under a filter that refuses `TIOCSTI`, and is expected to fail.

## Cost
A key that is pressed just as the job ends may not be echoed.

## Attacks
A second reader found that [a cancelled line came back, and that the job's modes could change it](cancelled-line.md). Both are fixed.
In 88 pastes across a job's end the text was exact 24 times. Otherwise its front was lost, as before the fix, and it was never out of order.
By reading, one race is left, which the kernel gives no way to see: a key that comes in the microseconds in which an *unfinished* line is retyped lands inside that line.
Before the fix, the start of such a line was always lost.

A second reader checked the changed case. Its job now sets the terminal's modes, so it fails on any kernel. It no longer tries a job that leaves them alone.
Another found that `returned-line` still covers such a job, and that the case still checks its set-up with a job that is not confined.

## Second reading
`confined-type-ahead` has the same job and verdict as before. It is no longer run where the kernel refuses `TIOCSTI`, and `refused-type-ahead` shows that bug on every kernel. Together they are as strict.
