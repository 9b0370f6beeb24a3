# A populated private mapping follows its file on a host

Found by a model testing the core.

## How it showed
A writable private mapping that is made with MAP_POPULATE is a copy of the file as it was then. If it is made on a host, later
writes to the file change that copy, so a program that loads its input this way computes on other bytes, and nothing says so.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both.

## Cause
`HINTS` in `host/src/body/calls/mappings.rs` takes `MAP_POPULATE` for advice, and drops it. For a writable private mapping Linux populates by write faults, which copy every page. The deferred path (`deferred/maps.rs`) uses the same list.

## State
Open. `tests/cases/populated-map-changes` shows it, and is expected to fail.
