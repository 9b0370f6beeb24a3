# In an outage, process_vm_writev returned and was lost

## How it showed
A model following up leads wrote to a guest's memory during an outage. The call returned its count, and the guest rejoined with the old value.

## Cause
That of [reached-in-outage](reached-in-outage.md).

## Fix
The same.

## Test
`tests/cases/written-in-outage`.

## Cost
The same.
