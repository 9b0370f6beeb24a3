# A reader that computes a little moves to and fro

Found by a model trying to break [the fix for a reader on a slow host](reader-stays-on-slow-host.md), which brought it. Still open; no fix has been tried.

**How it shows.** Two processes on a home of one core compute for 9.5 µs after each read of 64 bytes. One leaves and comes back 9 times in 35 s, and they do 9% less work. Before that fix it left once.
With 7 µs they stay at home, and with 15 µs one stays away.

**Cause,** by reading. At home a read is still estimated at 12.5 µs, which lets the process leave. Away it is measured at several times that, which sends it home.

**Test.** `tests/cases/reader-goes-to-and-fro`, which is expected to fail on such a machine. It failed 3 of 3 runs, and passed 3 of 3 before that fix.
