# The promise checker

**The problem.** The promises are about instants ("at most one copy", "once `write` has returned"), and from outside one
can only sample. The checker was written from the documents, without reading roam's code, so that it shares no blind spot with it.

## Seeing two copies
- *Watching CPU time* shows only overlaps that last for several scans, and a destination that is being filled changes too.
  It is kept as `OneCopyRuns`.
- *Poking a nonce into each copy* would be exact, but writes into memory that roam may be sharing or tracking. Not tried.
- *Making histories diverge* was chosen: each step begins with a clock reading, shown in memory and written to the log, so
  one step with two readings proves two copies, with no common clock. The first version took the reading after a forwarded
  call, and the planted `OldCopyRuns` broke only `NeverHangs` and `NothingLeftBehind`: the old copy blocked in that call.
  With the reading first, `OneHistory` caught it 4 times in 15 s.

## What the planted bugs taught
| bug | at first | change |
|---|---|---|
| `NeverLost` | missed: the 30 s storm had no fault longer than 10 s, and the rule wanted two more writes from a survivor that exits after one | every deck of faults has a long pause; the rule asks only that the process lived on |
| `NeverSpread` | missed: on 3 nodes, a fault every 5 s excused the waiting before it reached 30 s (19 s at most) | faults come in bursts, with peace between |
| `NoClockFloor` | 0 to 2 catches in 15 s, with readings a beat of 20,000 hashes apart | readings 256 hashes apart: 4 catches on 2 cores, 12 on many |
| `RepeatedCall` | doubled none of about 47,000 writes in 12 runs; the one doubled step of another run was caught | now strikes at every hundredth call, and is among the tests |

## False alarms
- 11 processes of one storm died by SIGSEGV, those that were traced just as their host's disk was freed. The fault itself
  copied cached files back in place, under the guests that had them mapped. It now replaces them, and the deaths are gone.
- Three losses looked late. Each process had been out of sight for 16 s or more, with no card because it had just forked or
  exec'd. Bodies without a card are now recorded too, and matched by their PID.
- Ten losses were timed from a cut of over 10 s, most of which the home had spent paused. The host died later, of a pause;
  a cut now counts as a death only after 10 s in which home was awake, as `docs/promises.md` had it all along.
- A process was accused of sitting out a cut of 13 s. It had exec'd as the cut began, and waited at home without a card. The
  rule now asks that the body was still on its host when the cut ended.
- `kill` through `roam lab exec` took up to 9 s on a loaded machine. It now goes through the node's `/proc` directly.

## Bugs found
1. While a process came home, its `/proc/PID/cmdline` was all zeros for a moment: 9 times in a storm of 100 s.
2. roam kept a parent at home stopped for 9 s, so that its `wait` returned 13.5 s and 16.8 s after its children's hosts had
   died, although their statuses were ready after 8 s. About 3 s of that were the witness's own, which forked before it had
   reaped the rest, and no longer does.
3. A process killed while it made its first thread away stayed a zombie for ever, with the new thread in a ptrace stop.
4. A held process was released without two of its three threads, and hung.
5. Bytes that a paused host's kernel delivered when a cut healed renewed the lease: the loss came 10.8 s after the pause.

## Recovery
A replay takes old steps again on a new body, so "one step, one reading" looked as if it had to go. It did not: a replay is given the logged readings, and so shows the same marks.
Only the step that a lost body had begun can differ, since its reading may never have reached home. That one case is excused.

- **Cards cannot catch a wrong replay**, which is usually over between two scans. So each mark now carries a hash of the one before it, and the first write after a wrong replay
  gives it away (`OnePast`). With `UncheckedReplay` and a witness that writes what `rdrand` gave it, that is caught in about every other run of 15 s on two cores, as is `ReplayedWrite`.
- **"Listed as recovering" is read from `roam ps`.** Asking instead for a new body within 10 s would need nothing from roam, but is more than is promised: finding a host took 5.6 s in one storm, after a lease of 7 s.
  A process that is listed so for ever is still caught, by `NeverHangs`.
- **One false alarm.** A process was accused of sitting out a pause of 14 s. It had been given up in time, and was replayed and had ended between two scans, so the rule saw no other copy.
  A body that is merely still there no longer counts if the process was listed as recovering; one that advances again does.
- **The tally found what no rule could**, since a failed replay breaks no promise. Witnesses with one thread should always be recovered, and 1 in 25 was not. Most had a write that differed,
  and were in the jobs that move most. A signal or a move that found a thread just after its call in the vDSO's stand-in took it back to the entry, so it read the clock twice, and the replay only once.
  The few that were left had asked for a reading that was no longer in the log. By reading, a runner that puts calls off for its job's CPU limit made the replay look stalled, which drops a reading.
  Replays that differed went from 32 beside 748 recoveries to 8 beside 687 with the first mend, and to none beside 1,028 with both. The second has no test of its own.

## Large clients
Clients of a few megabytes move in one piece and never fill a link or a host, so storms of them missed defects that real programs found at once.
With `--large` a witness has 100 to 800 MB in which each page's bytes follow from a version number, so any stale page shows. A bug planted by hand, which left one
range of written pages out of each pass, was caught twice in 40 s.

- **Cores.** 2,000 faults in half an hour need 18 nodes, or every node is always broken. They cannot all have cores of their own, so in storms the clients rest between
  steps, and the run is sized to keep seven cores about 75% busy. Promise 5 needs clients that never sleep, and has its own runs on fewer nodes.
- **Aiming.** The conductor could start a move and then strike, but would miss the moves that roam decides on. It reads the nodes' byte counters instead, which needs nothing from roam.
  Only half of the faults are aimed, so that moves also end.
- **The rule for false deaths was nearly blind in a storm.** On hosts of 1,500 MB the old placement had 30 guests killed for memory, and the rule caught 4. It let a pause or a cut of
  *any* node account for a loss, in case the scans had missed a body there, and in a storm one is nearly always going on. But such a body stays where the scans find it.
  Now only a crash or a killed runner can strike unseen, and a fault is also cleared if the process talked with home during it. The same record then gave 28 of the 30,
  and 1,059 faults of four other records gave no false alarm. Comparing the rule's count with roam's own log is what showed this.
- **A parent that was away was never timed**, only home's kernel, so a parent slowed by a move could be late unnoticed. It is timed now, unless a fault struck it too.
- **The crowding run did not crowd.** Its hosts were two thirds idle, since the guests that were to fill them got ten signals a second, and a handler took 110 ms over the flooded link.
  A second set of them now gets one a second. The first is kept, for its backlog of signals and its kills.
