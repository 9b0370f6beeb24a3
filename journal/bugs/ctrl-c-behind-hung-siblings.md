# Workers that wait for a hung disk delay their siblings' handlers

**Found by** a model testing 0c576435, which caused it.

**How it showed.** Twenty workers with a handler for SIGINT are held at their birth, on a home with four cores. Their group gets SIGINT, and sixteen of them go on to read a hung disk.
The last of the other four ran its handler after 42.9 s, in 3 of 3 runs. Before that commit it took 2.5 s, in 4 of 4. Natively it takes under 0.1 s, and with a healthy file 0.4 s.

**Cause.** `go_on_catching_up` takes the state `D` for a delay, whatever the call. Such a process keeps its place in the job's line of turns for 10 s more, and only as many have a turn as home has cores.

**Fix.** `D` counts for 0.2 s at most. The last handler then runs after 2.4 to 5.9 s, with three labs on four cores. The missed command for which `D` counts did not come back in 278 runs.
Counting it only within a fork was not tried, since the logs do not show that the wait was in one.

**Test.** `tests/cases/ctrl-c-behind-hung-siblings`.
