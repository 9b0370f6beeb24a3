# Held processes that would grow get next to no turns

## How it showed
A script waits until each of twelve servers has filled 100 MB. After 30 s, four had, on a home with room for all.

## Cause
All that a held process takes in its [turns](bug-stalled-pool.md) has to cross the link when it leaves. So those that grow get 4 MB a second between them while the queue counts as moving, and a queue that would
take over 1 GB counts as moving for a minute. After that they may take only a quarter of home's spare memory.

## Fix
None has been tried. Without the minute's wait, the simulated sweep sent 16% more and the small night fell below its limit, so a fix has to accept that cost or tell a queue that is waited for from one that is not.

## Test
`tests/cases/growers-wait`, which is expected to fail.
