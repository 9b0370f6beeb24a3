# Root's confined job read new secrets under /etc

Found by a model checking the promises on confinement.

## How it showed
It read files of mode 600 that were made, or replaced by a rename, after its start.

## Cause
Each cover was a mount on one name, made once.

## Fix
Root's job gets a read-only copy of what everybody can read there (`confine/public.rs`). Other names are there, empty and with no rights.

## Test
`tests/cases/confined-root-uncovers`.

## Cost
The copy takes memory, 3.5 MB at most for the 1,272 names of a small Debian. Root's job does not see later changes under `/etc`, but for writes to `resolv.conf`.

## What was rejected, and what is left
An ID-mapped mount would stay live, but needs privileges over the file system, and overlayfs has none.
