# After home's suspend, a guest's readings were ahead of home's clock

Known since the clock was designed, and listed as a weaker promise. It breaks B8.

## How it showed
Home slept for 3 s. A guest then wrote its monotonic time to a pipe, and the reader at home found it 3.5 s in the future.

## Cause
Home's monotonic clock stands still in a suspend. A host cannot know that, and lets its readings rise until the lease ends. Only a return home or an `exec` waited for the clock. Calls did not.

## Fix
No reading on a host can be sure without a trip. But a reading shows only through what the host says next. So when a link thread finds that the boot clock has gained on the monotonic one, it takes in nothing until the monotonic
clock has passed the end of the last lease. The bodies have stopped by then. The next lease is granted only on a new request, whose answer pulls the host's line back before they run.

Rejected on paper: each batch carries the host's reading, and home waits until it has reached that. The renewals would wait too, so the host would never learn of its lead, and every call would be late by it for good.

## Test
`tests/cases/clock-after-suspend`. It pauses home, and takes the pause out of the clock with a preloaded library. No real suspend was tried.

## Cost, and what is left
After a suspend, however short, guests stand still for up to 7 s more. Three clock readings for each fragment that home receives.
A hypervisor that stops home's boot clock too leaves no trace of the pause, and readings can then still be ahead.
