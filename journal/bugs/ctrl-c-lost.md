# Held Python workers did not hear Ctrl-C

## How it showed
After Ctrl-C, those of twenty `multiprocessing` workers that had been held computed on, and the script waited for them.

## Cause
They were held just after `fork`. There Python has yet to forget the signals that came for its parent, so it forgot this one.

## Fix
A held process catches up before it takes a signal: see [signal-kills-held](signal-kills-held.md).

## Test
`tests/cases/ctrl-c-lost`.

## Cost
As there.

## Attacks
See [signal-kills-held](signal-kills-held.md#attacks).
