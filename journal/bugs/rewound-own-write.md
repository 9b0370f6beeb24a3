# A rewound process is ended by its own write

Found by a model trying to break the fix.

## How it showed
Racing threads are rewound, read their file again, and later write to it themselves. They end by SIGPWR: the file "has changed since". Nobody else had touched it. There are two forms:
- `pread` and then `pwrite` on a descriptor that was open at the image, as a database does.
- A file is polled, and opened less often in the second run than in the first. The process then writes it, and opens it once more.

Both forms failed 3 runs of 3. They are right without the write, and on b1890f55.

## Cause
By reading: an `OwedRead` without `until` lasts until the close, and a write through an older descriptor does not settle it (`recovery/inputs.rs`). An open for writing settles `owed.reads` but not `owed.paths` (`follow_input`), whose left-over count never expires.

## Fix
A process's own write to a file, or open for writing, waives all that it is owed of that file. Its own change of any name waives the owed paths, since the first run had not got that far.

## Test
`tests/cases/rewound-own-write`.

## Cost, and what is left
None known.
