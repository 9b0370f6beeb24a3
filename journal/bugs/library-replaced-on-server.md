# A guest dies when another client of a FUSE server replaces its program or library

**Found by** a model testing the fix for [libraries that change on a server](library-changed-on-server.md), which brought it in. Mapped data had it before.

**How it shows.** A guest runs a program from bindfs, and the same program is run once more at home. Then it is rebuilt on the server, shorter. After its next call the guest dies of SIGBUS. Natively it runs on, as it did at 1505b09d.

**Cause.** An open or a read at home makes the guest's next reply ask the server, with `AT_STATX_FORCE_SYNC`, however much later that is. A server that goes by paths gives the new file's length.
Home's kernel then cuts the old inode to it, for every process that maps it. Natively nothing would have asked.

**Open.** `tests/cases/library-replaced-on-server` shows it. It passes with `READER=true`, and shows the same for data with `SUFFIX=`.
