# Open issues of security and other promises that no test shows

Each keeps its line in `tests/cases/unshown.txt`. The numbers are those of [the ledger](bug-ledger.md). The labs had four cores, on Linux 7.3.

| issue | what was tried |
|---|---|
| K111, a guest that takes over the stub | Not tried: it takes code that attacks the stub |
| K114, floods | Not tried: it takes hostile traffic |
| K115, a lingering socket | Not tried: it needs a Linux before 6.16 |
| K116, a hostile member; an expired node in gossip | Not tried: both take an altered daemon |
| K117, unpaced moves | Five runs, with 4 to 24 jobs of 50 or 100 MB under `--shuffle`. Another user's guest kept 34 to 54% of the host's core. Half would be fair, and the test for calls asks for a quarter. Hashing was not tried |
| K127, a move that takes a minute to begin | Not tried: its cause is unknown |
| K129, 25 cores of 500 machines; K131, 1,000 nodes | Not tried: they need hundreds of nodes |
| K130, last processes on a slow host | In three runs, a last worker left a fifth of a core within seconds of a whole one falling idle. In one run in which no worker ended, two stayed on 0.3 of a core for 32 s beside a fast node that had just been undrained, and so they did in one with earlier, short workers. But the rule for the tail counts only hosts on which a worker has ended. Uneven filling was seen on 500 cores, and was not tried |
| K138, an owner's memory | One run each with a guest of 1.5 and 2.5 GB, beside a busy owner at the keyboard of a host with one core. The memory was free after 52 and 56 s, and after 6 s if he did not compute |
| The two issues of an earlier release's daemon that waits for its upgrade | Not tried: the cases have no program of an earlier release. The second [has been shown with one](bugs/revoked-twice-in-upgrade.md) |
