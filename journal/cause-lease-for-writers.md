# The look for writers took a lease

## The problem
A file may be cached, or mapped shared from a copy, only while nobody can store to it. No system call gives a file's count of writers, so the keeper
asked for a read lease, which Linux grants only if there is none, and gave it back at once. Any program at home that opened the file with
`O_WRONLY | O_NONBLOCK` in between got EAGAIN ([nonblocking-open](bugs/nonblocking-open.md)). Since a look could do harm, it was also kept rare: files that
had had a writer were left alone for ever longer, and mapped files were not looked at at all, which was the cause of [further wrong answers](cause-changes-without-events.md).

## Options
| way | verdict |
|---|---|
| Look less often | That was 6ea925e. The race only gets rarer. |
| Hold other opens back with a fanotify permission mark | Exact, but every open of the file on the machine [waits for a keeper](privileges.md#the-look-for-writers). |
| Read `i_writecount` with a BPF program that is attached to nothing | **Chosen.** 0.6 µs in a probe, and it leaves no trace. It works on an `O_PATH` descriptor, so it needs no open and asks no server. |

The program needs five offsets in the kernel's structures. The libraries that were read for this parse all 6 MB of `/sys/kernel/btf/vmlinux` (`btfparse`, `aya-obj`), which
every keeper would have to do, or want a compiled object and so a BPF compiler in the build (`aya`). `btf-rs` is under the LGPL. None was timed. Since Linux 5.17 the kernel
relocates a program by itself if it is given the names of the fields, and that takes some 40 lines. The program has to declare a licence that the kernel accepts, and says "Dual MIT/GPL".

Loading takes `CAP_BPF` and `CAP_PERFMON`, once for each keeper that spreads. Running takes none. The program's only input is a descriptor of the keeper's own.

## Without BPF
A kernel without BTF, one that is locked down for confidentiality, or a container without those capabilities refuses the program. Every plain file then counts
as having a writer: none is cached, and a shared mapping stays with the deputy. That is slower and exact. Private mappings are then watched only as they were at 6ea925e.

## Result
`nonblocking-open`: none of 10,000 opens failed. The pauses (`fscache/written.rs`) are gone, so a file is cached again as soon as its writer has closed it, and the keeper no longer uses `CAP_LEASE`.
Only Linux 7.3 has run this code. A probe with the same helpers ran on 6.1 too, but with offsets from libbpf.
