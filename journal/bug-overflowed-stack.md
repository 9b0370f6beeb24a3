# A SIGSEGV handler without room was started again and again

## How it showed
The process never ended.

## Cause
The same as that of [overflow-hangs](bug-overflow-hangs.md).

## Fix
The same.

## Test
`tests/cases/overflowed-stack`.

## Cost
None of its own.

## Attacks
See [overflow-hangs](bug-overflow-hangs.md).
