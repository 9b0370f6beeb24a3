# A buffer that ended in shared memory gave EFAULT

## How it showed
A model checking a record of requests against the promises gave `getrusage` and `clock_gettime` a buffer that began in private memory and ended in a shared mapping.

## Cause
The runner asked only whether the buffer's first byte was shared.

## Fix
It asks for the whole structure, also for `times`, CPU timers, a sleep's time left, a futex's timeout, `sigaltstack`, `getitimer` and `getrandom`.

## Test
`tests/cases/answer-across-shared-edge`, and `tests/programs/regressions/calls-across-shared-edge.c`.

## Cost
Such a call brings the process home. A body with shared memory now stops at each `getrandom`, since its filter compares only where a buffer begins.
