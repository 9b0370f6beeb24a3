# A link could lead word of a loss to another terminal

## How it showed
A confined job took a terminal of its own with the number of one of its user's, and put a link of that name into its `/dev/pts`. The line about its loss, with a reason of its host's choosing, appeared on the user's terminal.

## Cause
The keeper followed the link from its own root, and compared only the devices' numbers, which each instance of `devpts` counts from 0.

## Fix
It follows no link on the way to a terminal.

## Test
`tests/cases/steered-notice`.

## Cost
None.

## Attacks
A second reader only read it.
