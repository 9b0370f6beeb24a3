# A rewound process's own open for writing hides another's write

Left by the fix of [rewound-own-utime](rewound-own-utime.md).

**Cause.** An open for writing, or a `link`, waives all that is owed of the file. A change of its times waives the bytes, since only the times vouch for them.

**Not built.** To waive only at the first write. A child that is given the descriptor writes unseen, so a program that then asks for the length of its own log would end.

**Open.** `tests/cases/rewound-own-open` shows it.
