# Root's confined job reads a large file under `/etc` that has been made private

A remainder of [this fix](confined-root-size-limit.md). Still open; no fix has been tried.

## How it shows
A public file of 589 kB gets mode 600, and then a new line, while root's confined job runs with a limit of 500 kB on the size of files. The job reads that line. Without the limit it reads the old text.

## Cause
The job gets a copy of what everybody may read under `/etc`. Writing a copy past the limit would raise SIGXFSZ, so `copy` in `crates/os/src/confine/public.rs` mounts the real file instead, and root owns that.

## Test
`tests/cases/confined-root-large-file`, which is expected to fail.
