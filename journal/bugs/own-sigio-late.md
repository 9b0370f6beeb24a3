# A write returns before the SIGIO that it has raised

Found by a model checking clients' records.

## How it showed
A guest with one thread writes to a pipe whose other end has `O_ASYNC` and names it as the owner. About 200 of 1,000 writes returned before the handler had run. Natively and at home none does.

## Cause
The keeper makes steady small writes itself (`home/src/calls/duplicate.rs`), and answers without waiting for the deputy to take a signal. It allows for SIGPIPE and SIGXFSZ, but not for SIGIO.

## Not fixed
It is open. A process that has set `O_ASYNC` or `F_NOTIFY` could go without duplicates.

## Test
`tests/cases/own-sigio-late`, which is expected to fail.
