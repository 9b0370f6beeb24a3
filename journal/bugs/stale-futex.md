# A futex wait gave EFAULT while its process came home

## How it showed
The word was in a read-only mapping whose file had changed.

## Cause
Such a mapping is [covered](recalled-parent.md) during the return. A private wait does not come to the runner, and one that had begun earlier was made again without a look at its word.

## Fix
A covered range gets the filter that shared memory has, which stops futex calls on it. Such a call, and a wait that is under way, are left for the end of the move.

## Test
`tests/cases/stale-futex`.

## Cost
One more filter in a body that is leaving.

## Attacks
This was only read, and nothing was found.
