# A SIGSEGV handler without room was started again and again

## How it showed
The process never ended.

## Cause
The same as that of [overflow-hangs](overflow-hangs.md).

## Fix
The same.

## Test
`tests/programs/regressions/overflowed-stack.c`.

## Cost
None of its own.

## Attacks
See [overflow-hangs](overflow-hangs.md).
