# The CPUs that `--cpus` adds are in no core, so `lscpu` and a recent GNU parallel miss them

Found by a model testing the operator's tools.

**Cause.** `--cpus` replaced the lists of CPUs, but not their topology under `/sys`. An added CPU has no folder there.

**Fix.** An `open` or `access` of `cpuN/topology/NAME` is turned to the first CPU's file, and what is opened is replaced like the lists. Each CPU is a core in one socket, as `/proc/cpuinfo` already said.

**Test.** `tests/cases/cpus-without-cores`.

**Cost.** Under `--cpus`, an `access` for reading or existence now stops.

**What is left.** A listing or a `stat` finds only home's folders.
