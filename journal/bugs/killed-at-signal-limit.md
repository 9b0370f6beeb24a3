# A real-time signal ended a threaded process wrongly at `RLIMIT_SIGPENDING`

## How it showed
A threaded process that could queue no signals was sent `SIGRTMIN` from outside its job. Of 100, 9 wrote after that. At `a224000` none did, but 8 did not die of that signal.

## Cause
At the limit, `kill` marks the signal as pending but queues no details. The [look before each write](killed-but-writes.md) had come to ask `PTRACE_PEEKSIGINFO` first, which sees only details.

And the keeper deals an overdue signal to one thread. Linux refuses that at the limit, so the keeper fell back on SIGKILL.

## Fix
The look reads the thread's `status` again (`home/src/process/kills.rs`). If the signal cannot be sent to the thread, it is sent to the process, whose other threads are parked (`home/src/process/life/deaths.rs`).

## Test
`tests/cases/killed-at-signal-limit`.

## Cost
Some 30 µs for each write, open or change of a file by a threaded process at home.
