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
