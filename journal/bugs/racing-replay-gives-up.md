# A hopeless replay of racing threads took minutes to end

**Found by** the model that wrote [the rewinding](../cause-racing-threads.md).

**How it showed.** A process that could not be rewound was listed as recovering for many minutes, and then ended by SIGPWR.

**Cause.** Its replay lost the log within the first second, but threads that spin never stall. Each try ran until it had used twice the CPU time of the whole log.

**Fix.** For racing threads, the time from one matching request to the next is limited to three times the CPU time of the entries so far, and 10 s more. Time in which no thread can go on counts too.

**Cost.** Such a replay is lost on a host that is over three times slower in an early stretch without calls, even if it would have caught up.

**Test.** `tests/cases/racing-replay-gives-up`. The process is still lost, as `tests/cases/printing-threads-lost` shows.
