# What is known of a job the next morning

A job had no status or times, a lost process was only a PID, and all of it went with the daemon. Only the chosen options were built; the others were rejected by reasoning.

## Who writes the record
| option | why not |
|---|---|
| the daemon saves what keepers tell it | a job that ends while the daemon is stopped tells nobody, and would be recorded as killed. A wrong status is worse than none |
| the keeper waits for a daemon before it exits | for how long? A keeper of another protocol would wait for ever |
| one log or database for the node | two kinds of writer need a lock that a stopped keeper could hold, and forgetting one user's oldest job needs compaction |
| **a file for each job, opened by the daemon and written by the keeper** | |

The keeper gets the file as its standard input, so it needs no path and no privilege. The daemon locks it first, and the lock goes with the keeper. That tells a new daemon
whether a job without an end is still running, which a PID could not after a reboot. Timelines are now only on the disk, and are read when somebody asks.

The entries are JSON although messages are postcard, because the version that reads them is often not the one that wrote them. The first attempt put the encoder
in `protocol`. `serde_json` compares numbers with its own values, which broke type inference in two unrelated crates, so only the type is there.

## The last line
Written when the keeper finishes, it would follow the shell's next prompt, and the terminal would have to be found when no process has it any more. So the keeper holds
the terminal open while it controls one of the job's processes, and writes just before it lets the first process be reaped. It is the terminal at which the job began:
one that the job has made itself, with `script` or `tmux`, is part of its output.

## Killing a job that forks
Signalling each listed process misses a child whose fork is under way. A shell blocks SIGTERM around `fork`, so it can even have one after the signal was sent.
Signalling every later child as well would kill the `rm` of a `trap`. The kernel knows the difference: a child gets the signal if its parent still has that pending, or has died.

## Command lines across the cluster
A home cannot check who is asking at another node, and root on any desktop can say that it is anybody. Hiding all command lines would leave an administrator with numbers.
So they go to the nodes that could read them anyway: the job's hosts, and the first node, whose name the authority's certificate now has.

## CPU time by user
It is counted at home, which knows the user and sees all of the job. A scrape must not ask keepers, so each reports every 5 s. A new daemon counts a running job from its first report on;
otherwise Prometheus would see the whole night's use again after each restart.

## Marked cases for what is left
`tests/cases/metrics-miss-time` shows that the metrics lack the CPU time that was used while no daemon ran.
