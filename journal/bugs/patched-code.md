# A program crashed after it had copied or dropped patched code

## How it showed
Away, once a call had become frequent, a copy of its code had half of a patch. A page that `madvise` dropped took the other half with it.

## Cause
Any code that was mapped from a file could be patched, and `madvise` was not seen.

## Fix
Only the C library is patched, which programs do not copy. A filter then shows the runner each `madvise` that begins in that library, and the patches are taken out first.

## Test
`tests/programs/regressions/patched-code.c` and `dropped-library`. `tests/programs/files/hot_calls.c` is linked under the C library's name, so that its own code is still patched.

## Cost
Frequent calls of static programs, and those made outside the C library, go to the runner again: 24 to 76 µs each instead of under one.

## Attacks
A second reader checked the change to `hot_calls`. A program that is linked in that way finds its own call patched away, and one that is not does not. So the test is as strict as before.
An `madvise` that begins below the C library [was still not seen](dropped-from-below.md), and a program [can copy that library's code](copied-library.md) after all.
The case `dropped-library` fails without the fix.
