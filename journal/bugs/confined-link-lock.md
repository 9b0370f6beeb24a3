# A lock made of a link gave EACCES in a confined job

Found by a model reviewing the code.

## How it showed
Under contention `symlink` failed so within some 300 calls.

## Cause
The keeper saw that the name existed and left the call to the kernel. If the name had gone by then, Landlock refused.

## Fix
The keeper answers with the error that it has seen, also for renaming a missing name. It looks again if a folder above was renamed during its look.

## Test
`tests/cases/confined-link-lock`.

## Cost
None.

## What was rejected, and what is left
A call is still left to the kernel if its folder is missing, or it renames what is not a link. If that changes in the same instant, it gets EACCES.

What is still open shows in `tests/cases/link-in-renamed-folder`, which is expected to fail.
