# A move dropped the policy that `mbind` had set

## How it showed
The process came home for the call, and after its next move the policy read back as the default.

## Cause
An image does not hold policies, and a host's NUMA nodes are not home's.

## Fix
An `mbind` that names nodes pins the process to home. One that names none, as OpenBLAS makes it, asks for what it would get anyway, and is made away as before.

## Test
`tests/programs/regressions/numa-policy-lost.c`.

## Cost
Such a process stays at home until its next exec.

## Attacks
Only read, and its case run again. Nothing was found.
