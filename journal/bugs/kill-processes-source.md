# In the fault matrix, processes went on whose bodies had been killed

## How it showed
`matrix::further::kill_processes::source` once failed in 3 of 11 runs on four cores. At be4c130 it passed in 13 of 13, on three or four.

## Cause
The test was wrong. It let the held moves go as soon as `kill` had returned, but a body dies only when it gets a core, and then 15 to 40 of the 45 still had their memory.
A move that needs only those pages is completed, and rightly: the body was frozen, so the copy is exact. The test called that a loss that had not been declared.

With the bodies kept from dying for 2 s by the cgroup freezer, the old test failed for 14 such moves, and the new one passed. The output of the first failures was not at hand, so they are told by their description.

## Fix
On a host, the fault is over only when no thread of a killed body has memory. The fates that the test allows are unchanged, and the wait counts towards its 10 s.
Home's processes are killed as before. The same wait there never ended while the keepers were held at their fault points.

## Test
The same test, and its twin for the destination.

## Cost
The matrix no longer meets, by chance, a move from a body that is dying.

## Second reader
As strict: the same processes are killed, the clock starts before the fault, and nothing that is judged has changed. It was read and not run.
