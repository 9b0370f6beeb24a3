# A library that was rewritten on a server showed old bytes for 250 ms

**Found by** a model reading the code.

**Cause.** [Libraries were looked at less often than data](../cause-changes-without-events.md#other-clients). To treat 200 of them as data made a call home take 1.7 ms where it took 0.13. And a FUSE mount without `allow_other` gives the keeper no cached status at all.

**Fix.** Before each reply, one BPF program reads the length and time in all their inodes (`home/src/files/signs.rs`). That works on a private mount too. Without BPF each gets a `statx`.
On FUSE the server was also asked after each open or read at home. That [killed guests](library-replaced-on-server.md), and was undone.

**Cost.** With 200 libraries of bindfs mapped, a call home takes 130 to 139 µs where it took 107 to 109. Eight starts of Python with numpy from bindfs take 3.3 s, against 3.2 to 3.3. NFS was not tried.

**Test.** `tests/cases/changed-on-private-mount`.

**Open.** A FUSE reader can get new bytes under the old status (`library-changed-on-server`). For data, a reply waits only a second for a server's word (`changed-on-slow-server`). To wait longer, or to come home, would hang a process on a server that it natively does not need.
