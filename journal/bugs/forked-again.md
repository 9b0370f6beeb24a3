# `MADV_DOFORK` away did not reach the deputy

## How it showed
A process had kept a file's mapping from its children, and took that back away. Its next child ended by SIGPWR when it had to come home, and after the process's own return its children crashed.

## Cause
Advice is given in the body alone. The deputy's mapping kept what it had had, so its forks lacked the mapping, and a return only added advice.

## Fix
A process that becomes a deputy takes back `MADV_DONTFORK` and `MADV_DONTDUMP` on the files that it has left to its body. A return gives again what the image has.

## Test
`tests/programs/regressions/forked-again.c`.

## Cost
None.

## Attacks
This was only read, and nothing was found.
