# A host grants PROT_EXEC on a noexec mount

Found by a model testing the core.

## How it showed
On a host, mprotect grants PROT_EXEC for a file on a noexec mount, which natively it refuses. The process can then never come
home: at its next call that needs home it hangs for 20 s and ends by SIGPWR, with no fault.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both.

## Cause
`mprotect` runs in the body, on a copy of the file that may be executed. The image does not say that home's mapping lacks `VM_MAYEXEC`. At the return `memory::refresh` fails with "mprotect: Permission denied".

## State
Open. `tests/cases/noexec-map-kills` shows it, and is expected to fail.
