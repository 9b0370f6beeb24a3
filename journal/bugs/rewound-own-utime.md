# A rewound process's own `utimensat` hides another's write

Found by a model looking for the mistake of [rewound-own-chmod](rewound-own-chmod.md) elsewhere.

**How it showed.** A process had found a file's length by `stat`. After a rewinding, another of its threads set the file's time of access, and another process then appended to the file.
The `stat` gave the new length, and the process ended with status 0. The same happens after a `link` to the file, or an open for writing with no write. After a `chown`, or none of these, it ends by SIGPWR, as it should.

**Cause.** `OwedInputs::waive` waives the file's whole status for all but `Part::Rights`, and so does `waive_name`. None of these calls can change the length.

**Fix.** After its own change of times or extended attributes, the length is still owed.

**Cost.** Another's append now ends such a process, as it does any other.

**Test.** `tests/cases/rewound-own-utime`. Left is [rewound-own-open](rewound-own-open.md).
