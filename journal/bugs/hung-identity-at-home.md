# A stall of home's `/etc/roam` froze its jobs

## How it showed
A process that was away made no progress for as long as that folder stalled at its home.

## Cause
The keeper looked for revocations on its own threads, [as the runner did](hung-identity.md).

## Fix
The same.

## Test
`tests/cases/hung-identity-at-home`.

## Cost
The same.
