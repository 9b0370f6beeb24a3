# `--confine` failed in a folder whose name is not UTF-8

Found by a model testing the clients.

## How it showed
It said only "Serde Serialization Error".

## Cause
serde sends a `PathBuf` as text.

## Fix
The folders are sent as bytes.

## Test
`tests/cases/confined-in-latin-folder`.

## Cost
None.
