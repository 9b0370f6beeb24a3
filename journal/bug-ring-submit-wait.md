# An `io_uring_enter` that submits and waits returns early at an ignored signal

**Open.**

## How it shows
The call returns the number of requests that it has submitted, before any is done. A program that then takes a result without looking finds none.

## Cause
A traced process [is woken by ignored signals](ignored-signals.md), and this call has the same result however its wait ends. So has one that waits for several results and has some.

## Why it is not mended
No fix has been written. Waiting again is not exact: natively the wait also ends when a timeout request expires, or when another thread has taken the results, and the keeper could not tell those from a wake-up. It would turn an early return into a hang.
Blocking the ignored signals for the call would be, until another thread sets a handler. But it takes two stops, some 130 µs, at the one call that such programs make in their inner loop.

## Test
`tests/cases/ring-submit-wait`, which is expected to fail.
