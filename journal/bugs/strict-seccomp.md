# Seccomp's strict mode could not be entered

## How it showed
`prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT)` failed with EINVAL in every job.

## Cause
Linux refuses that mode to a process that has a filter, and every process of a job has one.

## Fix
The keeper turns the request into one for a filter that allows the same four calls. At any other it kills the process, or ends the thread if there are others (`home/src/process/stops/strict_mode.rs`).

## Test
`tests/programs/regressions/strict-seccomp.c`.

## Cost
None.

## What is left
Unlike the real mode, this does not forbid `rdtsc`, and allows no 32-bit call. A process that has asked for a filter before, even in vain, is still refused.

## Attacks
Computing children, blocked reads and writes under ignored, handled and stopping signals, and a thread that made a forbidden call all behaved as natively.
But once one thread was in strict mode, [the others were refused it](strict-threads.md).
