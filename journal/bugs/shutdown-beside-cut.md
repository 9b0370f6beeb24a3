# A shutdown lost guests whose host could not reach another host

Found by a model testing the operator's tools.

## How it showed
They were sent there again and again, 8 s each time, though home had the memory.

## Cause
The evacuation skipped processes that the policy was moving, and always tried another host first.

## Fix
It awaits the policy's move, and takes over if that fails. After one failure the host's other guests try home first. The host [waits meanwhile](shutdown-from-disk.md).

## Test
`tests/cases/shutdown-beside-cut`.

## Cost
After one failure, guests may come home that another host would have taken.
