# A process could not come home after it had mapped one file over another

## How it showed
It changed a private mapping, and mapped a file over it that was too large to copy. It ended by SIGPWR.

## Cause
The deputy makes an `mmap` before it is known whether the host can follow. If it cannot, the call is made again at home. The return then wrote the old mapping's pages, and gave its protection,
to the new one. That fails past the end of the new file.

## Fix
A return leaves alone what the deputy has mapped over a file. Home either has refused the call itself (`Deputy::untold`), or sees that the image has another file there (`MappedCopies::replaced`).

## Test
`tests/cases/replaced-mapping`, for a call that home refuses, and `replaced-on-full-host` for one that the host does.

## Cost
None.
