# A signal killed a held process that slept briefly before it set its handler

## How it showed
Scripts slept for 10 ms and then set a handler. Those that were held died of a signal that came 3 s later.

## Cause
[Catching up](signal-kills-held.md) ended at the first sleep.

## Fix
A sleep tells a process nothing. So while the signal would kill it, it catches up through any sleep that ends within its 0.9 s.
A process also counts as behind during [placement's turns](stalled-pool.md), in which most now set their handlers long before any signal.

What remains: one that has had too few turns, and reads a pipe, sleeps or loads for over 0.9 s before it sets its handler.

## Test
`tests/cases/slow-start-killed`.

## Cost
A held process that loops over short sleeps dies up to 0.9 s later.

## Attacks
A second reader read the fix and found nothing, but tried no other programs.
