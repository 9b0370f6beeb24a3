# Leftover bytes in an output buffer cost a recovery

## How it showed
In seed 5009 of [the outside check](outside-check.md), at 840664f, a process with one thread lost its host just after it had reaped its child. Three replays stopped at the same entry of the log:
"its replay did not do what it had done before, in a call of wait4". The process ended by SIGPWR. It gave no wrong answer.

## Cause
`wait4` may leave its `rusage` unwritten, so the table of calls has it as `updates::<rusage>()`, and what the buffer held before is sent home with the call. `Packet::essence` includes those bytes in the digest that a replay has to match.
The program had not initialised the buffer. Its machine code shows that an earlier function had left a result of `rdrand` at that place on the stack. The kernel never reads the buffer, so the request did not depend on `rdrand`, and
[the exception for that](../docs/recovery.md#what-is-not-recovered) does not apply. The table has had that entry since 9543904.

## Attempt
None has been made. Such buffers could be left out of the digest where the kernel only writes them. The logged reply must then not put the first run's leftovers back into bytes that the kernel left alone.

## Test
`tests/cases/replay-stale-output`, which is expected to fail. A program that is moved to a host, puts a result of `rdrand` into a `struct rusage`, calls `wait4(-1, NULL, WNOHANG, &used)` and then has its body killed shows the bug:

| | ae7be01 | 840664f |
|---|---|---|
| with that result in the buffer | lost for that reason, 3 times in 3 | the same |
| with a clear buffer | recovered, 3 times in 3 | the same |
