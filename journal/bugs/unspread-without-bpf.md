# Without BPF, a program on overlayfs or tmpfs never leaves home

**Found by** a model testing the fix for [unseen stores](stores-unseen.md), which brought it in.

**How it shows.** `roam why` says that the process maps its own program, "which a writer could change unseen". It leaves with BPF, from ext4, or under 8b984cf8. A container with software in `/opt` or `/usr/local/bin` is such a place.

**Cause.** `Held::writers` takes an unknown count for 1. On those file systems any writer counts as a change, and a file of over 256 KB is not compared.

**Fix.** Libraries and executable files are taken to have no writer. The test is `tests/cases/unspread-without-bpf`.

**Open.** Mapped data still keeps a process at home (`data-unspread-without-bpf`).
And a store to a file with an execute bit is missed again [on tmpfs](stored-to-installed-library.md).
