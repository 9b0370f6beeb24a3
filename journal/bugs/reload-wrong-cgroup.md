# A reload with a wrong `guests_cgroup` stopped the node

## How it showed
The daemon gave way to a successor that could not make that cgroup.

## Cause
The [check before a reload](reload-stops-node.md) did not try it.

## Fix
The check that the daemon itself runs now makes the cgroup. That of an administrator does not, since a relative path starts from the daemon's own.

## Test
`tests/cases/reload-wrong-cgroup`.

## Cost
None.
