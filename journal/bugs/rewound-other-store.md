# A rewound process loaded another's newer store

**Found by** a model that was mending its kind of bug.

**How it showed.** A rewound process had come home, where its stores are not seen. Another mapped its file and stored there. It loaded the new bytes and ended with status 0.

**Cause.** Newer times with no inotify event were put down to its own stores, but another's raise no event either.

**Fix.** The other has to open the file for writing. So the kernel's count of writers is higher than at the rewinding, or there has been an `IN_CLOSE_WRITE`. After either, the bytes are compared.

**Cost.** A process whose own stores are not seen now ends if it has made one, and another opens the file for writing. Where the count cannot be read, only a writer that has left is noticed.

**Test.** `tests/cases/rewound-other-store`. Left is [rewound-earlier-holder](rewound-earlier-holder.md).
