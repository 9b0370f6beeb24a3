# Upgrades, shutdowns and the unit

Only the chosen options were built; the others were rejected by reasoning. Figures are from a lab on a machine at a load of 200 or more.

## Knowing that two programs differ
Messages are postcard, which does not describe itself: one of another layout is misread, not refused. The knock had a version
byte, "raised whenever a message changes". It was still 1 after a dozen commits to the messages, and gossip and the local socket had none.

| option | why not |
|---|---|
| a number raised by hand | that was it |
| the same, with a test that pins the layouts | every change of a message then conflicts with every other, in that test |
| self-describing messages, kept compatible | costs bytes on the path of every call, and says nothing of the stub or the call table |
| a hash of the program | any fix would split the cluster |
| **a digest of the types that can be sent, the call table, the stub and the marshalling** | |

It errs on the safe side: a renamed field is a new protocol. A change of meaning alone still needs a hand. The digest is made
by the build script of `cli`, which is rebuilt anyway; in `net`, a change to the daemon would have rebuilt every crate.

The first plan bound the protocol into every link. That would have kept revocations from the half of a cluster that is not yet
upgraded, so the charter and renewals have doors of their own.

## Old keepers under a new daemon
A keeper cannot be upgraded: it is the tracer, and its job dies with it. Restarting under it loses nothing, but with another
protocol the job can get no more hosts, so 2,000 processes would finish on home's cores. Keeping the old daemon beside the new
needs two ports and two ledgers for one set of cores. So the daemon waits until it has no keeper and no runner. Hosts that have
a job's guests stay with it; idle ones switch. The price: a home that is never without a job never switches by itself.

Meanwhile the file is new and the daemon old, and `roam run` must work. The daemon answers a command of another protocol with
the descriptor of its own program, and the command execs that. A copy in `/run` would not do, since Debian mounts it `noexec`.

**Wrong guess:** that the moment of the exec was too short to matter. With `roam run true` in a loop, 30 reloads failed 24 of 974
jobs. A command cannot simply ask again, since a keeper may be about to seize it. Now a daemon that is going stops reading
commands and finishes those it has read. A socket closed with unread bytes is *reset*, so the command knows that nothing happened.
The same loop then failed 1 of 501 at a load of 2,600, while the daemon waited 2 s at most for those; with 10 s, none of 922.

## Shutdown
`roam drain` waits for an idle core elsewhere, so in a full cluster a shutdown after it would lose every guest, and jobs with
`--on` have no policy to hear it at all. The last call is therefore handled beside the policy, like a user's move: any host with
the memory, else home. Home takes them one at a time and keeps an eighth of its memory, because 600 desktops that shut down
together would otherwise all empty into it. The daemon cannot tell a shutdown from a restart, so the unit asks systemd.

Suspend is not handled. A hook in `system-sleep` runs when the network is down already, and logind's delay lock lasts 5 s.

## What only real systemd showed
The lab's stand-in for `loginctl` passed, and the feature did nothing: `--property=A,B` is a list to `systemctl`, but to
`loginctl` one unknown name, for which it prints nothing and succeeds. It also gives up at a session that has just ended. And on
an emulated CPU without XSAVE every move failed with "No such device" while `roam doctor` found nothing; that is a check now.
One node never switched protocols: each of the check's own logins made its owner busy, and word of that counted as work for an idle runner.

logind is polled through `loginctl`, and only if the settings ask. A client of D-Bus would be in every daemon, and would have to
poll as well: a console's idleness is the time of its last use, and no signal tells of it.

## Metrics
The page is written by hand, in 20 lines. `prometheus-client` writes OpenMetrics, in which a counter's `# TYPE` line lacks the
`_total`, and `promtool check metrics` reads the older format. A scrape asks no keeper, so a stuck job cannot stall it; jobs' CPU
time and calls are thus counted when they end. With all of this an idle daemon in a lab of 3 had one thread, 10 MB resident (0.7 MB
of it its own) and used 0.37% of a core.

## What 0.1.0 has stored
New fields were given defaults by reading, and no real file of `6ea925e` had been opened. So that binary made some in a lab of five nodes, and `f1cf9f2` then took each daemon's place.

| made by `6ea925e` | under the new daemon |
|---|---|
| four ended jobs: one failed, one with 105 moves, one with a loss, one recovered | every old field is equal, and so are `roam events --lost` and the four timelines, byte for byte |
| a job that a crash of home cut short | status 137, as before |
| a job that ran while the daemon was replaced | it went on, and `roam wait` gave its status. Until its end its counts were those on the disk, since its keeper has another protocol |
| identities, a revocation, a drain, settings | all held. No file changed but one charter, which caught up with the revocation |
| a token that had not been used | a node joined with it |

Nothing had to be mended. Old jobs show 0 bytes sent and received, which were not counted. `tests/stored` keeps five of the records and the settings, for `administration::stored`. Identities were added later, from labs that were made for the purpose.
