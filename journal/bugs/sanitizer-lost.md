# A program built with a sanitizer was lost

## How it showed
It reserved most of its address space, which wiped out the stub, and ended by SIGPWR or SIGSEGV.

## Cause
See [covered-mapping](covered-mapping.md).

## Fix
The same.

## Test
`tests/cases/sanitizer-lost`.

## Cost
A process that has taken roam's addresses runs at home.

## Attacks
See [covered-mapping](covered-mapping.md).
