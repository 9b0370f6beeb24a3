# SIGCHLD left out the time that the child had spent away

## How it showed
`si_utime` and `si_stime` were nearly 0 for a child that had computed for seconds.

## Cause
The home kernel fills them in, and nothing corrected them.

## Fix
The keeper adds the time away when a handler gets the signal, at home or away, and when `sigwaitinfo` returns it. A parent's last 64 reaped children are remembered, since the signal can be taken after the wait.

## Test
`tests/programs/regressions/sigchld-cpu-time.c`, and `tests/programs/time/cpu_accounts.c` for `sigwaitinfo`.

## Cost
A wait for SIGCHLD with details stops at its exit too.

## What is left
A `signalfd` gave the kernel's figures, which has been [mended since](signalfd-cpu-time.md).

## Attacks
A second reader checked in the same four ways as for [deadlines](cpu-deadline-late.md) that a handler gets the time once, not twice. That found nothing, but the siblings [zombie-cpu-time](zombie-cpu-time.md) and [orphan-cpu-time](orphan-cpu-time.md) were real.
