# A store from outside the job showed only once its writer had closed the file

**Found by** a model reading the code.

**How it showed.** A guest was told of a store through a shared mapping, and its private mapping still had the old byte.

| where | cause | fix | test in `tests/cases` |
|---|---|---|---|
| overlayfs | mappings are counted on the layer's file, not the overlay's | the layer's count is read when the file is copied. After that any writer counts, as on tmpfs, and so does one that has closed it | `stored-on-overlay` |
| under `/usr` | all of root's files there were taken to be constant | only libraries and what is in `/usr/lib*`, `/usr/bin` and `/usr/sbin` are. Even those are looked at when copied, and four times a second | `stored-under-usr` |
| without BPF | an unknown count of writers was taken for 0 | it is taken for 1, except in a program or a library, and the file is written back before it is copied, so that the next store changes its times | `stored-without-bpf` |
| a large file on tmpfs | the mapping's own descriptor was not counted, but another process can share it | it is counted | `stored-through-same-descriptor` |

**Cost.** A process stays at home if it maps over 256 KB of tmpfs from a descriptor for writing, or holds such a descriptor of an overlay's mapped file. Without BPF, each mapped file that is not installed software is looked at before each reply.

A later store to an installed library [was mended afterwards](stored-to-installed-library.md).
