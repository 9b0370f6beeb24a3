# A rewound process loads a store that has changed no time

**Found by** a model that was trying to mend [rewound-earlier-holder](rewound-earlier-holder.md).

**How it shows.** Another process maps the file and stores the bytes that are there already, and a second later others. The rewound guest loads those, and ends with status 0.

**Cause.** A mapped file is compared only when its length or times have changed. Only the first store to a clean page changes them.

**Not built.** To compare before each call while another maps the file for stores. That would end the workers of a pool that share a counter in `/dev/shm`, where a newer value is what they ask for.
And those that only read one large `numpy.memmap` would wait for a hash of it at each load.

**Open.** `tests/cases/rewound-dirty-page` shows it.
