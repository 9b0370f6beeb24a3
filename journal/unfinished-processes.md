# Listing what was unfinished when a keeper or home died

A job dies with its keeper, and its file named none of its living processes. So nobody could tell which seeds to run again.

Only the last option was built.

| option | why not |
|---|---|
| a line in the job's file at each birth and end | the keeper can only append there, and a night has millions of commands |
| the whole list every 5 s | 2,000 commands are some 7 GB of writes a day, and it is 5 s old even when only the keeper has died |
| a second file of the keeper's | it has only its user's rights, and its start would wait for the disk |
| **tell the daemon of changes; it keeps the list in memory, and in a file that it rewrites once that has doubled** | |

A birth adds an entry to a table, and an end takes it out. Ten times a second at most, another thread reads the arguments and folder of those that are still there.
The rest after a round is 20 times its length, up to 2 s, so that stays near 5% of one core however many are born.
For 4,000 sleepers, the threads that do this used 168 ms of the keeper's 6.1 s, or 42 µs a birth (one run, in a lab).

The file is not synced, since that would force the journal of home's disk ten times a second. After a power cut it is as old as Linux's writeback leaves it, and each event has the time of the last record.
These events are in `roam events --lost` alone. They are no part of a job's `lost`, which counts the processes that ended by SIGPWR.

## Whose outage it was
"n3 has been silent, so it is down or cut off" blamed each host when home's own cable was out. A keeper with one host cannot tell, but its daemon gossips twice a second.
If that has heard nobody for 4 s, and at least two others were up, it tells its keepers, and the reason names home. With a single other node the two cases look the same, and the old words stay.
