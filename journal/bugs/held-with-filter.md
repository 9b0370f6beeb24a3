# A program's own seccomp filter killed it when it was held

## How it showed
Workers that allow only the calls that they make died by SIGSYS as soon as home's cores were taken.

## Cause
The keeper held them by having them call `pause`.

## Fix
A process that has a filter of its own, or has inherited one, is held in a ptrace stop: see [valgrind-killed](valgrind-killed.md).

## Test
`tests/cases/held-with-filter`.

## Cost
As there.

## Attacks
A second reader read the fix and found nothing, but tried no other programs.
