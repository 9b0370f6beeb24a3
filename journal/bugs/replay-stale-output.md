# Leftover bytes in an output buffer cost a recovery

## How it showed
In seed 5009 of [the outside check](../outside-check.md), at 840664f, a process with one thread lost its host just after it had reaped its child. Three replays stopped at the same entry of the log:
"its replay did not do what it had done before, in a call of wait4". The process ended by SIGPWR. It gave no wrong answer.

## Cause
`wait4` may leave its `rusage` unwritten, so the table of calls has it as `updates::<rusage>()`, and what the buffer held before is sent home with the call. `Packet::essence` includes those bytes in the digest that a replay has to match.
The program had not initialised the buffer. Its machine code shows that an earlier function had left a result of `rdrand` at that place on the stack. The kernel never reads the buffer, so the request did not depend on `rdrand`, and
[the exception for that](../../docs/recovery.md#what-is-not-recovered) does not apply. The table has had that entry since 9543904.

## Fix
The table now tells buffers that the kernel never reads (`Arg::Overwrite`) from real updates, and the digest leaves their old bytes out.

That alone would give wrong answers. A reply has only the bytes that changed, so one that the kernel wrote with the value that it already had would be missing in a replay with other leftovers. Sending the whole buffer back would put the
first run's leftovers where the kernel wrote nothing. So each such buffer also says which of its bytes a call has written, given its result (`Written`, `protocol/src/marshal/leftovers.rs`). Those come back even if they have not changed.

This covers `wait4`, `waitid`, the time left of a sleep, `revents`, socket addresses and options, control messages, the flags and padding of a received `msghdr`, the listed `ioctl`s that only answer, and the other calls that fill one structure.
Lengths, descriptors and events beside them still count. Without `--recover`, replies are as before.

## Test
`tests/cases/replay-stale-output`, which also checks that the replay keeps its own leftovers. `marshal::leftovers` makes real calls whose buffers already hold the answer, and replays them into other leftovers.

## Cost
Protocol: a packet has a new kind of watch. Under `--recover` a reply and its entry in the log have the unchanged bytes too, which for `poll` is some five bytes for each descriptor.

## What is left
Old bytes still count where the result does not tell what was written: `recv` with `MSG_TRUNC`, `msgrcv` with `MSG_COPY`, the old `getdents`, `syslog`, `sched_getattr`, `name_to_handle_at`, `PR_GET_AUXV`, `SIOCGIFCONF`, `FS_IOC_GETVERSION`, the calls about
security modules, and any call that also has a bad pointer. So does the padding of [most](replay-differs-at-fcntl.md) real inputs. That can cost a recovery, but no answer.

## Attacks
A second reader made calls into 70 buffers that held zeros in the first run and another byte in the replay: waits, interrupted sleeps and polls, a poll of 1,000 descriptors, truncated control messages, `recvmmsg`, short addresses, socket options, `ioctl`s and System V's
`IPC_STAT`. The process was recovered, and exactly those bytes had been written that are natively.

`replay-stale-output.c` only gained a check, and the table's test now covers the new kind of buffer too. Both are as strict as before.
