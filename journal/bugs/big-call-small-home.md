# A guest that was larger than its home was killed for a call that its host could have carried

## How it showed
A guest of 600 MB, with a host of 1 GB and a home of 512 MB, ended by SIGKILL when it wrote 150 MB, or read five bytes into a buffer of 200 MB. At `a224000` both had worked.

## Cause
The fix for [big-call-kills](big-call-kills.md) sends a process home for a call that may not fit its host. That is an estimate with a margin, and takes a read's buffer for full. A process that has to come home, and never can fit there, comes regardless and is killed.

## Fix
Home answers such a request with `Outcome::TooLargeForHome` if the process would not fit even once room has been made (`Scheduler::could_fit_home`). The host then carries the call as it used to.

## Test
`tests/cases/big-call-small-home`. It also passed its one run with cgroup v2, in an emulated machine.

## Cost
One more round trip for the first such call on each host. To ask for each made 200 reads under a timer of 1.5 ms take 9 s longer, since a signal withdraws the question. The protocol has a new outcome.

## What is left
If the call's copies really do not fit the host either, the guest is killed there, as before both fixes. Home goes by the guest's last report, so one that has only just outgrown it can still be brought home.

## Attacks
By its author. Such a guest was recovered after 200 of those reads, also under a timer of 3 ms and on a larger host. Under a timer of 0.7 ms or less it gets signals faster than its link carries them, is brought home for that,
and is killed there as it would be without roam. That happened in five runs of six, and in one of four at `a224000`. Probably the first question to home takes longer than the timer's period, and is withdrawn each time.

## Second reading of the test
By reading, 362eed3 leaves the case as strict. It hands its arguments to the compiler, so that [ticking-small-home](ticking-small-home.md) can add a timer and further reads. `tests/cases/run` gives it none,
and then the program differs only by a function that is never called. The sizes, time limits and verdicts are unchanged.
