# Upgrades and the command line at 8b984cf8

A model testing the operator's tools ran the real builds of 6ea925e and b1890f55 in labs, and upgraded them to 8b984cf8.
The three speak different protocols. A lab has no systemd, so SIGHUP stood for a reload and SIGTERM for a restart. `make check-package` was not run.

## Upgrades under running jobs
There were four runs on six nodes: from each release, once by reloads alone and once with restarts of home and two hosts.
The old build first made four ended jobs (failed, shuffled, lost and recovered), a revocation, a drain, an unused token and four settings.
Four jobs then ran through the installation, one of them with `--recover` and one with inner `roam run` commands. Five processes wrote numbered lines.

| check | result |
|---|---|
| the running jobs | each ended with its own status. No line was missing, doubled or out of order |
| `roam run true` and `roam jobs` in a loop | none of 263 rounds failed |
| `roam jobs --json` of the ended jobs | equal from b1890f55. From 6ea925e it only gains five fields |
| `roam events --lost` | equal |
| timelines | 15 of 16 were equal. In a repeat with 25 jobs of 6ea925e, two differed, and only in the last digit of `started` |
| the revocation, the drain and the token | held. A further node was revoked during the upgrade, and joined again with the old token |
| the settings | accepted unchanged |
| the switch, by reloads alone | about 30 s after the last job |
| a `roam wait` from before | gave the job's status after reloads. After a restart it exits 125, and asks to be run again |

These held too, each in one run:

- With certificates of 24 s, members of b1890f55 renewed at an upgraded first machine for 40 s under a job.
- A home went back to b1890f55, with ten reloads while it waited. Its job went on, its 1,000 records kept their statuses, and a revoked node stayed out.
- A backup of 6ea925e, and one of 8b984cf8, were restored on a member at another address. A job between other nodes went on, a later revocation held, and revoking and joining worked.

**Restarts did not hold** for jobs that then need a daemon: see [growth](bugs/growth-after-upgrade.md) and [recovery](bugs/recovery-after-upgrade.md).
Nor did [a repeated revocation](bugs/revoked-twice-in-upgrade.md) beside a daemon that waits.
Even with reloads alone, [a reboot of a host](bugs/shutdown-in-upgrade.md) loses a guest that does not fit its home.

## The command line
One script ran 121 commands under b1890f55, under 8b984cf8, and with the new command over the old daemon. It covered the commands for researchers and
administrators with their options and refusals, exit statuses, the names and types of JSON fields, the names of metrics, and the help. Varying numbers were masked.
It drove the lab by `up`, `exec`, `pause`, `resume`, `partition`, `heal`, `crash`, `restart --wipe`, `status` and `down`. It left out `make demo`, `make test`, `make bench` and the live screen of `roam top`.

| difference from b1890f55 | meant |
|---|---|
| under `--cpus`, `OPENBLAS_NUM_THREADS` is 0 | yes, see the changelog |
| `roam revoke` names those that have heard | yes |
| the help of `--yield-to` and `--manual` | yes |

## Other checks
| what | held | did not |
|---|---|---|
| packages, by `dpkg --root` | upgrades from both releases keep settings and identity. A purge leaves only the first machine's identity. The RPM builds | |
| 28 variants of the settings' file | 21 were accepted, and 7 refused with a message | |
| 59 lines as people type them, reloaded under a job | the job survived all | [`metrics`](bugs/reload-loses-metrics.md) |
| reloads that move `cache`, `state`, `guests_cgroup` or `socket` | guests still leave for a shutdown after the first three | [`socket`](bugs/reload-moves-socket.md) |
| 1,099 short jobs, then a killed daemon | the latest 1,000 had true statuses. The log and the metrics counted all | |
| 12 joins at once with a token for three | three joined | |
| enrolment after a fault | nodes that were off or cut off met a name's new holder | [a reused key](bugs/revoked-pending-key.md), [an unmet member](bugs/unmet-member-not-revoked.md) |
| the doctor | finds a closed TCP or UDP port 326 from both sides | [a hung daemon](bugs/doctor-waits-for-daemon.md), [settings](bugs/doctor-passes-wrong-settings.md), [ports 288 to 307](bugs/doctor-misses-answer-ports.md), [an old backup](bugs/restored-doctor-passes.md) |

## Seen once, and not followed up
- A reload ends `roam events --follow` with status 1.
- After a reload that moves `state`, earlier jobs are not listed, and the running one gets no timeline.
- After a restart into another protocol, a host's load leaves out its older guests.
- `guests_cgroup = "/"` is accepted. Afterwards `roam lab exec` no longer found the node's cgroups.
- `address = "127.0.0.1"` is accepted, and takes the node out of the cluster.
- `roam daemon --check` resolves a relative `state` or `cache` from the caller's folder, and the daemon from its own.
