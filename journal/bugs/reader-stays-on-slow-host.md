# A guest that only read a lent file never came home on a slower machine

**Found by** `spreading::a_reader_of_a_lent_file_leaves_if_it_computes_and_comes_home_if_it_only_reads`, which failed every time on a machine with slower traps. b1890f55 and 1505b09d fail there too.

**How it showed.** The guest made 22,000 reads a second, and stayed away. Each took its runner 33 µs, and the guest 14 µs in the kernel.

**Cause.** Placement took a read that a host answers to cost 12.5 µs, and brings a guest home if that is twice its CPU time. But the CPU time includes the traps, so the rule held only where a trap takes under 6 µs.

**Wrong guesses.** A recent change; then that the guest had left on trial.

**Fix.** The cost is at least the measured time of the guest's calls on its host, by the share that are reads. A smaller constant was rejected, since it would hold for one machine again, and would bring home readers whose library is patched.

**Test.** That one, unchanged. It needs such a machine to fail.
