# A host's crash filled its home's link

## How it showed
After a host crashed in mid-move, forked workers went to healthy hosts each with its own copy of their parent's table, and those hosts were mostly idle.

## Cause
After any failed move with an inheritance, the next was made without. A dead host fails a move at once, four times a second, until its lease has run out.

## Fix
A process travels whole only to a host on which it has failed to inherit, or after it has failed on two. The dead host also becomes the job's [last choice](full-disk-host.md).

## Test
`tests/cases/crash-floods-link`.

## Cost
If a family's snapshot is of no use anywhere, a process may fail twice instead of once.
