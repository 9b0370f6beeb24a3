# A handler returned into the middle of a redirected vDSO

## How it showed
A signal interrupted `time` at home, the process moved during the handler, and it died of SIGSEGV on the host.

## Cause
A body's vDSO has jumps over the first twelve bytes of each function. The frame pointed into those bytes.

## Fix
A return to such an address is made at home, from where the process can leave again.

## Test
`tests/programs/regressions/handler-in-vdso.c`.

## Cost
One return home, in that rare event.

## Attacks
Only read, and its case run again. Nothing was found.
