# A rewound process ends because another opens the file that it maps

**Found by** a model trying to break the fix of [rewound-other-store](rewound-other-store.md), which caused it.

**How it shows.** A rewound process has stored to a mapped file of 2 MB. Another opens that for reading and writing, as `numpy.memmap` does by default, and closes it. The first ends by SIGPWR.

**Cause.** Any new writer counts as a change, and a file of over 1 MB has no copy that could show otherwise.

**A fix that was undone** (4ef5d925). Before a guest first stores to a page of such a file, the keeper copies that page, up to 1 MB in all. With the stored bytes put back, the file must have the hash that it had at the rewinding.
A wrong or missing copy can therefore only end the process. Small files are compared in the same way, and are still copied whole at the rewinding.

**A wrong guess.** The first design trusted the file's times again after a comparison, as for a small file. But a writer that stays can store to a dirty page without changing them, which would have turned this death into a wrong result.

**Cost.** A read before the first store to each page. For as long as the newcomer has the file open for writing, each call waits for a hash of the file, of up to 256 MB. Before, the process ended there.

Beside an idle holder of 200 MB, 5,000 calls took over 25 s instead of 7. And it [let a later writer through](rewound-later-holder.md), which is worse than this death.

**Open.** `tests/cases/rewound-beside-opener` shows it, and [rewound-opener-at-home](rewound-opener-at-home.md) a second form.
