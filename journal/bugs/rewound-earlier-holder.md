# A rewound process loads the newer store of an earlier holder

Left by the fix of [rewound-other-store](rewound-other-store.md). A process that had the file open at the rewinding is in the count already, or shares the very same open file by a fork.
To distrust every count above one would end a process that maps its own file twice at its first store.

**Built, and taken out again.** The kernel also counts a file's shared mappings that can store. If those outnumbered the process's own at the rewinding, only one writer was taken for the process, so the bytes were compared after each change of time.
The case passed, and a process with two mappings of its own lived. But one that stored at home beside an idle holder now ended by SIGPWR, and that is how a worker stands to a parent that has made a `multiprocessing.shared_memory`.
Two forms still gave the wrong bytes: a holder that maps the file only after the rewinding, and [a second store to a page](rewound-dirty-page.md). A fix has to know which pages the process itself has written at home.

**Open.** `tests/cases/rewound-earlier-holder` shows it.
