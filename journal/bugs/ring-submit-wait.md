# An `io_uring_enter` that submits and waits returns early at an ignored signal

**Mended** by [removing its cause](../cause-vain-wakes.md). What follows is from before that.

## How it shows
The call returns the number of requests that it has submitted, before any is done. A program that then takes a result without looking finds none.

## Cause
A traced process [is woken by ignored signals](../ignored-signals.md), and this call has the same result however its wait ends. So has one that waits for several results and has some.

## Why it is not mended
Waiting again is not exact: natively the wait also ends when a timeout request expires, or when another thread has taken the results, and the keeper could not tell those from a wake-up. It would turn an early return into a hang.

In an attempt the job's filter stopped each `io_uring_enter` that waits, and one that also submits was made with the ignored signals blocked. The case passed 5 times in 5. But that call, which such programs make in their inner loop, took 286 µs instead of 0.2.
By reading, a handler that another thread sets during the wait would not end it either, and a call with a mask of its own is not covered. So it was left out.

## Test
`tests/cases/ring-submit-wait`, which is expected to fail.
