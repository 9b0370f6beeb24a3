# Under `--cpus`, `cp` refuses a topology file and `lscpu` adds a socket

**Found by** a model trying to break the fix.

**How it showed.** `cp` of `cpu1/topology/core_id` failed with "replaced while being copied". Under `--cpus 2` on a home with one socket of 32 cores, `lscpu` showed two sockets of 16. Both were right before 0db66517.

**Cause.** By reading: `open` and `fstat` are turned to the first CPU's file, but `stat` is not. Real CPUs beyond the count keep their real files, which contradict the others.

**Fix.** A call is turned to the first CPU's file only if home lacks the one that it names. A home that has CPUs beyond the count keeps all its own topology, as before 0db66517.

The first form of that asked which CPUs are online, and the test failed in `make test`. A lab's node lists only its own cores there, so on the first cores it seemed small. It now asks which are present.

**Cost.** Under such a small `--cpus`, a tool that counts cores by their files finds home's.

**Not built.** Hiding the files of the further CPUs would take a stop at every `stat` and listing. Giving them a shown CPU's text would leave a CPU out of its own siblings.

**Test.** `tests/cases/topology-not-copied`.

What is still open shows in `tests/cases/more-cores-than-cpus`, which is expected to fail.
