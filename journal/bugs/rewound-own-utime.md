# A rewound process's own `utimensat` hides another's write

Found by a model looking for the mistake of [rewound-own-chmod](rewound-own-chmod.md) elsewhere.

**How it showed.** A process had found a file's length by `stat`. After a rewinding, another of its threads set the file's time of access, and another process then appended to the file.
The `stat` gave the new length, and the process ended with status 0. The same happens after a `link` to the file, or an open for writing with no write. After a `chown`, or none of these, it ends by SIGPWR, as it should.

**Cause.** `OwedInputs::waive` waives the file's whole status for all but `Part::Rights`, and so does `waive_name`. None of these calls can change the length.

**Open.** `tests/cases/rewound-own-utime` shows it. It fails at 1505b09d too.
