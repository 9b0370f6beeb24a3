# A rewound process gets a newer time of a folder

**Found by** the model that mended [rewound-other-mode](rewound-other-mode.md).

**Cause.** The length, links and times of a folder or a device are not owed. Python asks for the status of its script's folder at each import, and `realpath` for that of `/tmp`. Any file that anybody makes there would end the process.

**Not built.** To owe only a time that was set on purpose, which then differs from the time of change. That would pass the case, but a new file in the folder gives the same wrong result.
To give the old times again would let Python keep a stale listing, and miss a module whose maker has since told it so.

**Open.** No call shows whether the program uses those fields. `tests/cases/rewound-folder-times` shows it.
