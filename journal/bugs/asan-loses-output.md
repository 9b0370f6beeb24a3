# A program built with `-fsanitize=address` failed at its exit

## How it showed
In any job it exited 1, before its output was flushed.

## Cause
The leak check starts a child in the same memory, which attaches to each thread with `ptrace` to read its registers. The keeper is their tracer already.

## Fix
The keeper answers the child's requests itself: attach, wait, read the registers and detach (`home/src/process/stops/leak_checks.rs`).
A default of `detect_leaks=0` was not chosen. It would change every job's environment, and a program that leaks would exit 0.
A confined job needed [a further fix](asan-confined.md), since the child asks to be untraced.

## Test
`tests/cases/asan-loses-output`, and `asan-finds-leaks` for threads and a real leak.

## Cost
None. The check comes home for its `clone`, as it did before.

## Attacks
Leak checks ran 15 times in a row, at home and shuffled, beside threads that start and end, call `system`, sleep or take a timer's signals; and one ran after the first thread had exited.
All ended as natively, and no sleep or read was cut short. By reading, the keeper answers only for threads in the caller's own memory, and writes only to the caller. So no other process can be reached.
The case `asan-finds-leaks` fails without the fix.
