# Two questions about a file are taken for a wait

**Found by** a model testing recovery.

**How it shows.** A process takes a length from `stat`, asks again 0.3 s later, and starts a thread. The file grows, and the process is rewound. It uses the new length and ends with status 0. At 8b984cf8 it ended by SIGPWR.

**Cause.** `Findings::owe` drops all repeats that span `SHORTEST_WAIT`, if no open or read has followed. It does not check that the process was still asking when it was lost.

**Open.** `tests/cases/rewound-asked-twice` failed 3 of 3 runs, and passes with `CONTROL=1`.
