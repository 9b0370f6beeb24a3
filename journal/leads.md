# Leads that nobody has followed

Models saw these while testing other things. None has a case.

| lead | seen |
|---|---|
| Ten workers of 600 MB on a home of 1 GB: one was killed, and the job had not ended after 27 s | once at 8b984cf8, and once near f497a882. Not in 12 later runs of forked Python workers, with one or three hosts, that grew at once or in small steps |
| Eight unrelated jobs with `--on` stood silent together for 8 s | once in three tries |
| A replay of `pthread_cancel/1-2` differed at `rt_sigaction` | once |
| `mlock03` stalled in `popen` for over 10 s while runners were being killed | once, and not in 560 more jobs |
| `epoll_pwait01` got an event in place of EINTR under `--shuffle 2` | once |
| `copy_file_range` gave a longer count than natively on XFS and Btrfs | under `--on` |
| Accesses of 16 bytes to shared memory need not be atomic | by reading; none of 25,000 was torn |
| `address = "127.0.0.1"` isolates a node; moving `state` loses a running job's timeline | once each |
| Starting 4,300 threads takes 1.2 s natively, 18 s at home and over 75 s away | once |
| A change of `port` on all nodes together splits the cluster | once |
| A shutdown's order to move still ran after a recovery on another host; a sandbox failed to start during reloads; a `roam run` that exits 125 under a killed daemon is recorded as 137 | once each |
| `mmap_24-1` of Open POSIX, glibc's `tst-mutexpi7` and `tst-lchmod`, and git's tests were unfinished at their limits away | once each |
| U1 of the outside check: 60 of 2,000 processes had begun, where it allows 49 | one of two runs at 1505b09d |
| A return that is given up may leave the protections of the deputy's shared memory wrong | by reading |
| Under `--patch-libc`, `getrusage` fell below the CPU clock; under `STICKY_TIMEOUTS`, a move changed the timeout of `select` | once each |
| A signal during a move's freeze can wake a thread whose call [stands](standing-calls.md) | by reading |

## From the tests at 93e5b235
None of these has a case.
- `tests/outside/commands U13` fails often, at 1505b09d too: `roam why --job` blames round trips at 2.3 cores. Its four nodes of 0.7 cores share three cores, so the lab may be at fault.
- `roam run` aborts under `ulimit -s 64`, and does not start under a filter that kills for `readlink` or `wait4`, as it did at 1505b09d.
- `server & sleep 1; client` was refused once in three runs in a crowded job. `mpirun -n 3` lacks slots under `--cpus 37`.
- A recursive `make` with `simulate >$@` left three empty targets once, and one worker outlived `roam kill` in five runs.
- An overtaken `connect` on loopback got EINTR nine times where 1505b09d had three, in one run. A guest's `/dev/kmsg` is taken never to block.
- Root's `ps e` on a host seems to show a guest's environment. The doctor passes `hosts` with no such node, `confine = ["$HOME"]` and a missing `ca.key`.
- A user's CPU metrics lacked 14 of 72 s across a reload. A node that changes protocol just after `drain --shutdown` may open again.
- `roam events --follow` still ends at an upgrade once it has printed some 8,000 losses.

## From the tests at 06973583
None of these has a case.
- Ctrl-Z can leave `make -j4` running and its terminal stuck, probably when a child stops before its exec. Of 150 tries, none did natively, 3 under roam and 45 under `--on`. With `-j40`, 17 did natively and 62 under roam.
- Dask had printed its result but not ended after 60 to 90 s, three times in a crowded lab. Later runs ended.
- A second signal that overtakes a wait inside a handler overwrites `Overtaken`, so the outer wait may sleep on. A stale order from a shutdown may restart a replay.
- A child that is forked under home's runner, and then waits, probably has a guest's limit on memory once its parent has gone.
- Changing `state` with a restart probably drops a drain. Jobs of an older protocol seem to hold no lock against a suspend. `guests_cgroup = "guests/.."` seems to pass the check.
