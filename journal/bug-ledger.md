# Every bug since b1890f55

| bugs | mended | open, with a marked test | open, with none |
|---|---|---|---|
| the 88 cases that failed at b1890f55 | 88 | 0 | 0 |
| found since, or second forms of those; fixes' own regressions included | 286 | 121 | the last lines of `tests/cases/unshown.txt` |
| known before | 17, and 29 in part | 85 | 31 |

"Mended" means that the bug's own test passes. Where a fix left a remainder, its file says so, and that has a row or a line of its own.
What it takes to meet a bug, in the README's list, is model-labelled.
What was tried for the rows with no test: [deaths and hangs](unreproduced-deaths.md), [wrong answers](unreproduced-answers.md), [security and other promises](unreproduced-promises.md).

## The cases that failed at b1890f55
| bug | state | test |
|---|---|---|
| [moved-read-drops-write](bugs/moved-read-drops-write.md) | mended | `tests/cases/moved-read-drops-write` |
| [stopped-write-doubled](bugs/stopped-write-doubled.md) | mended | `tests/cases/stopped-write-doubled` |
| [confined-drops-lock](bugs/confined-drops-lock.md) | mended | `tests/cases/confined-drops-lock` |
| [rewound-folder-empty](bugs/rewound-folder-empty.md) | mended | `tests/cases/rewound-folder-empty` |
| [lent-file-stale](bugs/lent-file-stale.md) | mended | `tests/cases/lent-file-stale` |
| [rewound-other-input](bugs/rewound-other-input.md) | mended | `tests/cases/rewound-other-input` |
| [rewound-past-watcher](bugs/rewound-past-watcher.md) | mended | `tests/cases/rewound-past-watcher` |
| [grant-overtakes-mapping](bugs/grant-overtakes-mapping.md) | mended | `tests/cases/grant-overtakes-mapping` |
| [confined-input-splits](bugs/confined-input-splits.md) | mended | `tests/cases/confined-input-splits` |
| [deleted-input-keeps-room](bugs/deleted-input-keeps-room.md) | mended | `tests/cases/deleted-input-keeps-room` |
| [kept-input-fills-disk](bugs/kept-input-fills-disk.md) | mended | `tests/cases/kept-input-fills-disk` |
| [remapped-not-writable](bugs/remapped-not-writable.md) | mended | `tests/cases/remapped-not-writable` |
| [removal-never-told](bugs/removal-never-told.md) | mended | `tests/cases/removal-never-told` |
| [memory-written-from-home](bugs/memory-written-from-home.md) | mended | `tests/cases/memory-written-from-home` |
| [written-in-outage](bugs/written-in-outage.md) | mended | `tests/cases/written-in-outage` |
| [reached-in-outage](bugs/reached-in-outage.md) | mended | `tests/cases/reached-in-outage` |
| [memory-by-creat](bugs/memory-by-creat.md) | mended | `tests/cases/memory-by-creat` |
| [half-stored](bugs/half-stored.md) | mended | `tests/cases/half-stored` |
| [held-gets-old-value](bugs/held-gets-old-value.md) | mended | `tests/cases/held-gets-old-value` |
| [lost-command-altered](bugs/lost-command-altered.md) | mended | `tests/cases/lost-command-altered` |
| [begun-on-full-disk](bugs/begun-on-full-disk.md) | mended | `tests/cases/begun-on-full-disk` |
| [reload-forgets-long-job](bugs/reload-forgets-long-job.md) | mended | `tests/cases/reload-forgets-long-job` |
| [read-only-loses-to-default](bugs/read-only-loses-to-default.md) | mended | `tests/cases/read-only-loses-to-default` |
| [read-only-moved-aside](bugs/read-only-moved-aside.md) | mended | `tests/cases/read-only-moved-aside` |
| [confined-root-uncovers](bugs/confined-root-uncovers.md) | mended | `tests/cases/confined-root-uncovers` |
| [restored-at-new-address](bugs/restored-at-new-address.md) | mended | `tests/cases/restored-at-new-address` |
| [revoked-after-restore](bugs/revoked-after-restore.md) | mended | `tests/cases/revoked-after-restore` |
| [revoked-beside-full-disk](bugs/revoked-beside-full-disk.md) | mended | `tests/cases/revoked-beside-full-disk` |
| [revoke-by-old-authority](bugs/revoke-by-old-authority.md) | mended | `tests/cases/revoke-by-old-authority` |
| [expired-host-goes-on](bugs/expired-host-goes-on.md) | mended | `tests/cases/expired-host-goes-on` |
| [reload-awaiting-upgrade](bugs/reload-awaiting-upgrade.md) | mended | `tests/cases/reload-awaiting-upgrade` |
| [one-use-handler-in-outage](bugs/one-use-handler-in-outage.md) | mended | `tests/cases/one-use-handler-in-outage` |
| [shutdown-from-disk](bugs/shutdown-from-disk.md) | mended | `tests/cases/shutdown-from-disk` |
| [shutdown-in-arrival](bugs/shutdown-in-arrival.md) | mended | `tests/cases/shutdown-in-arrival` |
| [suspend-in-large-write](bugs/suspend-in-large-write.md) | mended | `tests/cases/suspend-in-large-write` |
| [stopped-daemon-kills](bugs/stopped-daemon-kills.md) | mended | `tests/cases/stopped-daemon-kills` |
| [daemon-restart-in-outage](bugs/daemon-restart-in-outage.md) | mended | `tests/cases/daemon-restart-in-outage` |
| [held-dies-at-core-limit](bugs/held-dies-at-core-limit.md) | mended | `tests/cases/held-dies-at-core-limit` |
| [reload-moves-port](bugs/reload-moves-port.md) | mended | `tests/cases/reload-moves-port` |
| [second-reload-kills](bugs/second-reload-kills.md) | mended | `tests/cases/second-reload-kills` |
| [exec-kills-spawned](bugs/exec-kills-spawned.md) | mended | `tests/cases/exec-kills-spawned` |
| [crash-kills-spawned](bugs/crash-kills-spawned.md) | mended | `tests/cases/crash-kills-spawned` |
| [ignored-twice-kills](bugs/ignored-twice-kills.md) | mended | `tests/cases/ignored-twice-kills` |
| [ignored-behind-shield](bugs/ignored-behind-shield.md) | mended | `tests/cases/ignored-behind-shield` |
| [limited-deferred-map](bugs/limited-deferred-map.md) | mended | `tests/cases/limited-deferred-map` |
| [refused-map-strands](bugs/refused-map-strands.md) | mended | `tests/cases/refused-map-strands` |
| [restart-faults-blocked](bugs/restart-faults-blocked.md) | mended | `tests/cases/restart-faults-blocked` |
| [paused-replay-hangs](bugs/paused-replay-hangs.md) | mended | `tests/cases/paused-replay-hangs` |
| [container-crash-spins](bugs/container-crash-spins.md) | mended | `tests/cases/container-crash-spins` |
| [outage-without-address](bugs/outage-without-address.md) | mended | `tests/cases/outage-without-address` |
| [pause-loses-call](bugs/pause-loses-call.md) | mended | `tests/cases/slow/pause-loses-call` |
| [unreachable-feeder](bugs/unreachable-feeder.md) | mended | `tests/cases/unreachable-feeder` |
| [image-on-drained-holder](bugs/image-on-drained-holder.md) | mended | `tests/cases/image-on-drained-holder` |
| [quit-in-outage](bugs/quit-in-outage.md) | mended | `tests/cases/quit-in-outage` |
| [ignored-twice-hangs](bugs/ignored-twice-hangs.md) | mended | `tests/cases/ignored-twice-hangs` |
| [trap-like-exit](bugs/trap-like-exit.md) | mended | `tests/cases/trap-like-exit` |
| [brake-undoes-stop](bugs/brake-undoes-stop.md) | mended | `tests/cases/brake-undoes-stop` |
| [confined-link-lock](bugs/confined-link-lock.md) | mended | `tests/cases/confined-link-lock` |
| [cluster-jobs-omits-home](bugs/cluster-jobs-omits-home.md) | mended | `tests/cases/cluster-jobs-omits-home` |
| [cpus-without-cores](bugs/cpus-without-cores.md) | mended | `tests/cases/cpus-without-cores` |
| [own-thread-count-ignored](bugs/own-thread-count-ignored.md) | mended | `tests/cases/own-thread-count-ignored` |
| [advised-neighbours](bugs/advised-neighbours.md) | mended | `tests/cases/advised-neighbours` |
| [remap-in-precopy](bugs/remap-in-precopy.md) | mended | `tests/cases/remap-in-precopy` |
| [answer-across-shared-edge](bugs/answer-across-shared-edge.md) | mended | `tests/cases/answer-across-shared-edge` |
| [stat-breaks-lease](bugs/stat-breaks-lease.md) | mended | `tests/cases/stat-breaks-lease` |
| [kept-input-refuses-lease](bugs/kept-input-refuses-lease.md) | mended | `tests/cases/kept-input-refuses-lease` |
| [loan-sets-atime](bugs/loan-sets-atime.md) | mended | `tests/cases/loan-sets-atime` |
| [parents-signal-kills-child](bugs/parents-signal-kills-child.md) | mended | `tests/cases/parents-signal-kills-child` |
| [empty-wait-writes](bugs/empty-wait-writes.md) | mended | `tests/cases/empty-wait-writes` |
| [own-reads-uncounted](bugs/own-reads-uncounted.md) | mended | `tests/cases/own-reads-uncounted` |
| [own-cpu-refused](bugs/own-cpu-refused.md) | mended | `tests/cases/own-cpu-refused` |
| [named-threads-forgotten](bugs/named-threads-forgotten.md) | mended | `tests/cases/named-threads-forgotten` |
| [ignored-seen-pending](bugs/ignored-seen-pending.md) | mended | `tests/cases/ignored-seen-pending` |
| [rehearsed-own-link](bugs/rehearsed-own-link.md) | mended | `tests/cases/rehearsed-own-link` |
| [rehearsal-outlives-term](bugs/rehearsal-outlives-term.md) | mended | `tests/cases/rehearsal-outlives-term` |
| [moved-waiter-unrecovered](bugs/moved-waiter-unrecovered.md) | mended | `tests/cases/moved-waiter-unrecovered` |
| [joined-threads-unrecovered](bugs/joined-threads-unrecovered.md) | mended | `tests/cases/joined-threads-unrecovered` |
| [drained-keeps-images](bugs/drained-keeps-images.md) | mended | `tests/cases/drained-keeps-images` |
| [suspend-awaiting-upgrade](bugs/suspend-awaiting-upgrade.md) | mended | named in its file |
| [any-address-setting](bugs/any-address-setting.md) | mended | `tests/cases/any-address-setting` |
| [unforced-memory](bugs/unforced-memory.md) | mended | `tests/cases/slow/unforced-memory` |
| [clock-at-1970](bugs/clock-at-1970.md) | mended | `tests/cases/slow/clock-at-1970` |
| [parents-pass-max-cores](bugs/parents-pass-max-cores.md) | mended | `tests/cases/parents-pass-max-cores` |
| [sleepers-cost-owner](bugs/sleepers-cost-owner.md) | mended | `tests/cases/sleepers-cost-owner` |
| [preloaded-thread-refused](bugs/preloaded-thread-refused.md) | mended | `tests/cases/preloaded-thread-refused` |
| [nested-on-home](bugs/nested-on-home.md) | mended | `tests/cases/nested-on-home` |
| [confined-link-loop](bugs/confined-link-loop.md) | mended | `tests/cases/confined-link-loop` |
| [confined-in-latin-folder](bugs/confined-in-latin-folder.md) | mended | `tests/cases/confined-in-latin-folder` |

## Found since
| bug | state | test |
|---|---|---|
| [advice-across-shared](bugs/advice-across-shared.md) | mended | `tests/programs/regressions/advice-across-shared.c` |
| [advice-in-return](bugs/advice-in-return.md) | mended | `tests/cases/advice-in-return` |
| [alarm-in-cut](bugs/alarm-in-cut.md) | mended | `tests/cases/alarm-in-cut` |
| [alarm-just-before-timeout](bugs/alarm-just-before-timeout.md) | open | `tests/cases/alarm-just-before-timeout` |
| [alarm-slept-through-in-cut](bugs/alarm-slept-through-in-cut.md) | open | `tests/cases/alarm-slept-through-in-cut` |
| [allocation-awaits-body](bugs/allocation-awaits-body.md) | mended | `tests/cases/allocation-awaits-body` |
| [allocation-awaits-reserve](bugs/allocation-brings-death.md) | open | `tests/cases/allocation-awaits-reserve` |
| [allocation-brings-death](bugs/allocation-brings-death.md) | mended | `tests/cases/allocation-brings-death` |
| [allocator-stays-home](bugs/allocator-stays-home.md) | mended | `tests/cases/allocator-stays-home` |
| [appending-write-to-server](bugs/flagged-write-cut-short.md) | open | `tests/cases/appending-write-to-server` |
| [arrival-after-drain](bugs/arrival-after-drain.md) | open | `tests/cases/arrival-after-drain` |
| [atomic-beside-script](bugs/atomic-beside-script.md) | mended | `tests/programs/regressions/atomic-beside-script.c` |
| [baseline-change-strands-job](bugs/baseline-change-strands-job.md) | open | `tests/cases/baseline-change-strands-job` |
| [became-read-only](bugs/became-read-only.md) | mended | `tests/cases/became-read-only` |
| [blis-thread-count-ignored](bugs/own-thread-count-ignored.md) | mended | `tests/cases/blis-thread-count-ignored` |
| [born-on-drained-host](bugs/born-on-drained-host.md) | open | `tests/cases/born-on-drained-host` |
| [brake-blocked](bugs/brake-undoes-stop.md) | open | `tests/cases/brake-blocked` |
| [brief-job-between-daemons](bugs/brief-job-between-daemons.md) | mended | `tests/cases/brief-job-between-daemons` |
| [buffer-changed-in-read](bugs/buffer-changed-in-read.md) | mended | `tests/cases/buffer-changed-in-read` |
| [buffer-lost-to-brk](bugs/buffer-lost-to-brk.md) | mended | `tests/cases/buffer-lost-to-brk` |
| [buffer-mapped-in-read](bugs/buffer-changed-in-read.md) | mended | `tests/programs/regressions/buffer-mapped-in-read.c` |
| [cached-input-refuses-lease](bugs/cached-input-refuses-lease.md) | open | `tests/cases/cached-input-refuses-lease` |
| [calls-stand](bugs/evacuated-at-queue.md) | mended | `tests/cases/calls-stand` |
| [closed-folder-hides-link](bugs/closed-folder-hides-link.md) | mended | `tests/cases/closed-folder-hides-link` |
| [closed-input-not-replayed](bugs/closed-input-not-replayed.md) | mended | `tests/cases/closed-input-not-replayed` |
| [closed-read-faults](bugs/closed-read-faults.md) | mended | `tests/programs/regressions/closed-read-faults.c` |
| [confine-in-user-namespace](bugs/confine-in-user-namespace.md) | mended | `tests/cases/confine-in-user-namespace` |
| [confined-doubles-return](bugs/confined-doubles-return.md) | mended | `tests/cases/confined-doubles-return` |
| [confined-lacks-tmpdir](bugs/confined-lacks-tmpdir.md) | mended | `tests/cases/confined-lacks-tmpdir` |
| [confined-late-lock](bugs/confined-late-lock.md) | open | `tests/cases/confined-late-lock` |
| [confined-lengthens-returns](bugs/confined-lengthens-returns.md) | open | `tests/cases/confined-lengthens-returns` |
| [confined-loses-group](bugs/confined-loses-group.md) | mended | `tests/cases/confined-loses-group` |
| [confined-output-overtaken](bugs/confined-output-overtaken.md) | open | `tests/cases/confined-output-overtaken` |
| [confined-pipe-reader-missed](bugs/confined-pipe-reader-missed.md) | mended | `tests/cases/confined-pipe-reader-missed` |
| [confined-root-large-file](bugs/confined-root-large-file.md) | open | `tests/cases/confined-root-large-file` |
| [confined-root-size-limit](bugs/confined-root-size-limit.md) | mended | `tests/cases/confined-root-size-limit` |
| [confined-spawn-renices](bugs/confined-spawn-renices.md) | mended | `tests/cases/confined-spawn-renices` |
| [container-first-stops](bugs/container-first-stops.md) | mended | named in its file |
| [copy-passes-size-limit](bugs/copy-passes-size-limit.md) | mended | `tests/cases/copy-passes-size-limit` |
| [cpu-limit-awaited-twice](bugs/cpu-limit-awaited-twice.md) | mended | `tests/cases/cpu-limit-awaited-twice` |
| [cpu-limit-stays-away](bugs/cpu-limit-awaited-twice.md) | open | `tests/programs/regressions/cpu-limit-stays-away.c` |
| [cpu-limit-warns-twice](bugs/cpu-limit-warns-twice.md) | mended | `tests/cases/cpu-limit-warns-twice` |
| [cpus-outside-cpuset](bugs/cpus-outside-cpuset.md) | open | `tests/cases/cpus-outside-cpuset` |
| [cpus-upset-pytorch](bugs/cpus-upset-pytorch.md) | mended | `tests/cases/cpus-upset-pytorch` |
| [ctrl-c-becomes-broken-pipe](bugs/ctrl-c-becomes-broken-pipe.md) | mended | `tests/cases/ctrl-c-becomes-broken-pipe` |
| [ctrl-c-behind-hung-siblings](bugs/ctrl-c-behind-hung-siblings.md) | mended | `tests/cases/ctrl-c-behind-hung-siblings` |
| [ctrl-c-breaks-pythons-pipe](bugs/ctrl-c-breaks-pythons-pipe.md) | open | `tests/cases/ctrl-c-breaks-pythons-pipe` |
| [ctrl-c-ends-make-late](bugs/ctrl-c-ends-make-late.md) | open | `tests/cases/ctrl-c-ends-make-late` |
| [ctrl-c-kills-helper](bugs/inherited-signal-kills-helper.md) | open | `tests/cases/ctrl-c-kills-helper` |
| [ctrl-c-misses-redirected-command](bugs/ctrl-c-misses-redirected-command.md) | mended | `tests/cases/ctrl-c-misses-redirected-command` |
| [ctrl-c-misses-shells-child](bugs/ctrl-c-misses-shells-child.md) | mended | `tests/cases/ctrl-c-misses-shells-child` |
| [data-replaced-on-server](bugs/library-replaced-on-server.md) | open | `tests/cases/data-replaced-on-server` |
| [data-unspread-without-bpf](bugs/unspread-without-bpf.md) | open | `tests/cases/data-unspread-without-bpf` |
| [deleted-input-closed-soon](bugs/deleted-input-lingers.md) | mended | `tests/cases/deleted-input-closed-soon` |
| [deleted-input-lingers](bugs/deleted-input-lingers.md) | open | `tests/cases/deleted-input-lingers` |
| [detached-worker-dies](bugs/detached-worker-dies.md) | open | `tests/cases/detached-worker-dies` |
| [directed-job-stays-off](bugs/directed-job-stays-off.md) | open | `tests/cases/directed-job-stays-off` |
| [doctor-misses-answer-ports](bugs/doctor-misses-answer-ports.md) | mended | `tests/cases/doctor-misses-answer-ports` |
| [doctor-passes-wrong-settings](bugs/doctor-passes-wrong-settings.md) | mended | `tests/cases/doctor-passes-wrong-settings` |
| [doctor-unseats-first-machine](bugs/doctor-unseats-first-machine.md) | mended | `tests/cases/doctor-unseats-first-machine` |
| [doctor-waits-for-daemon](bugs/doctor-waits-for-daemon.md) | mended | `tests/cases/doctor-waits-for-daemon` |
| [drain-beside-cut](bugs/drain-beside-cut.md) | mended | `tests/cases/drain-beside-cut` |
| [drain-keeps-directed-job](bugs/drain-keeps-directed-job.md) | open | `tests/cases/drain-keeps-directed-job` |
| [drain-kills-large-child](bugs/drain-kills-large-child.md) | mended | `tests/cases/drain-kills-large-child` |
| [dropped-arguments-return](bugs/dropped-arguments-return.md) | mended | `tests/programs/regressions/dropped-arguments-return.c` |
| [dropped-page-returns](bugs/dropped-page-returns.md) | mended | `tests/cases/dropped-page-returns` |
| [dumping-guest-takes-input](bugs/dumping-guest-takes-input.md) | open | `tests/cases/dumping-guest-takes-input` |
| [earlier-filter](bugs/filter-kills-in-move.md) | mended | `tests/cases/earlier-filter` |
| [earlier-filter-ignored](bugs/earlier-filter-ignored.md) | open | `tests/cases/earlier-filter-ignored` |
| [earlier-sigpipe-dropped](bugs/earlier-sigpipe-dropped.md) | open | `tests/cases/earlier-sigpipe-dropped` |
| [early-wait-unrewound](bugs/standing-call-unrewound.md) | open | `tests/cases/early-wait-unrewound` |
| [emulated-step-lost](bugs/emulated-step-lost.md) | mended | `tests/cases/emulated-step-lost` |
| [encrypted-unmap-comes-home](bugs/encrypted-unmap-comes-home.md) | mended | `tests/cases/encrypted-unmap-comes-home` |
| [end-between-daemons](bugs/end-between-daemons.md) | mended | `tests/cases/end-between-daemons` |
| [ended-last-digit](bugs/ended-last-digit.md) | mended | named in its file |
| [enrolled-anew-strands-job](bugs/enrolled-anew-strands-job.md) | mended | `tests/cases/enrolled-anew-strands-job` |
| [evacuated-at-queue](bugs/evacuated-in-fifo-open.md) | mended | `tests/cases/evacuated-at-queue` |
| [evacuated-in-fifo-open](bugs/evacuated-in-fifo-open.md) | mended | `tests/cases/evacuated-in-fifo-open` |
| [exec-beside-slow-spawn](bugs/exec-beside-slow-spawn.md) | mended | `tests/cases/exec-beside-slow-spawn` |
| [fatal-signal-overtakes-handler](bugs/fatal-signal-overtakes-handler.md) | mended | `tests/cases/fatal-signal-overtakes-handler` |
| [filter-ignored-away](bugs/filter-ignored-away.md) | mended | `tests/programs/regressions/filter-ignored-away.c` |
| [filter-kills-in-move](bugs/filter-kills-in-move.md) | mended | `tests/programs/regressions/filter-kills-in-move.c` |
| [filter-trial-ends-namespace](bugs/filter-trial-ends-namespace.md) | mended | `tests/cases/filter-trial-ends-namespace` |
| [first-step-lost](bugs/first-step-lost.md) | mended | `tests/cases/first-step-lost` |
| [flagged-write-cut-short](bugs/flagged-write-cut-short.md) | mended | `tests/cases/flagged-write-cut-short` |
| [flagged-write-to-server](bugs/flagged-write-cut-short.md) | mended | `tests/cases/flagged-write-to-server` |
| [follower-ends-at-reload](bugs/follower-ends-at-reload.md) | mended | `tests/cases/follower-ends-at-reload` |
| [forks-beside-cut](bugs/forks-beside-cut.md) | mended | `tests/cases/forks-beside-cut` |
| [former-state-drains](bugs/former-state-drains.md) | mended | `tests/cases/former-state-drains` |
| [group-kill-without-bpf](bugs/ctrl-c-misses-shells-child.md) | open | `tests/cases/group-kill-without-bpf` |
| [grown-guest-allocates](bugs/allocation-brings-death.md) | mended | `tests/cases/grown-guest-allocates` |
| [growth-after-upgrade](bugs/growth-after-upgrade.md) | mended | `tests/cases/growth-after-upgrade` |
| [growth-beside-hung-daemon](bugs/growth-beside-hung-daemon.md) | mended | `tests/cases/growth-beside-hung-daemon` |
| [growth-without-daemon](bugs/growth-without-daemon.md) | mended | `tests/cases/growth-without-daemon` |
| [guests-allocate](bugs/filled-inside-call.md) | mended | `tests/cases/guests-allocate` |
| [guests-hidden-after-upgrade](bugs/guests-hidden-after-upgrade.md) | open | `tests/cases/guests-hidden-after-upgrade` |
| [handler-cuts-device-read](bugs/handler-cuts-device-read.md) | mended | `tests/programs/regressions/handler-cuts-device-read.c` |
| [handler-fails-ready-calls](bugs/handler-fails-ready-calls.md) | mended | `tests/cases/handler-fails-ready-calls` |
| [handler-in-return-overtaken](bugs/handler-in-return-overtaken.md) | open | `tests/cases/handler-in-return-overtaken` |
| [handler-keeps-target](bugs/ctrl-c-misses-redirected-command.md) | open | `tests/cases/handler-keeps-target` |
| [harmless-filter-pins](bugs/harmless-filter-pins.md) | mended | `tests/cases/harmless-filter-pins` |
| [heir-reads-commands](bugs/heir-reads-commands.md) | mended | `tests/cases/heir-reads-commands` |
| [held-dies-of-real-time](bugs/held-dies-of-real-time.md) | mended | `tests/cases/held-dies-of-real-time` |
| [held-ignorer-terminated](bugs/held-ignorer-terminated.md) | mended | `tests/cases/held-ignorer-terminated` |
| [held-reads-later-input](bugs/held-reads-later-input.md) | open | `tests/cases/held-reads-later-input` |
| [held-takes-other-code](bugs/held-takes-other-code.md) | mended | `tests/cases/held-takes-other-code` |
| [held-worker-outlives-parent](bugs/held-worker-outlives-parent.md) | open | `tests/cases/held-worker-outlives-parent` |
| [holders-without-daemon](bugs/holders-without-daemon.md) | mended | `tests/cases/holders-without-daemon` |
| [hung-folder-stops-node](bugs/hung-folder-stops-node.md) | mended | `tests/cases/hung-folder-stops-node` |
| [hung-lookup-stops-node](bugs/hung-lookup-stops-node.md) | open | `tests/cases/hung-lookup-stops-node` |
| [ignored-outlives-exec](bugs/ignored-outlives-exec.md) | mended | `tests/programs/regressions/ignored-outlives-exec.c` |
| [ignored-twin-dropped](bugs/ignored-twin-dropped.md) | open | `tests/programs/regressions/ignored-twin-dropped.c` |
| [inherited-signal-kills-helper](bugs/inherited-signal-kills-helper.md) | mended | `tests/cases/inherited-signal-kills-helper` |
| [input-beside-lease](bugs/closed-input-not-replayed.md) | mended | `tests/cases/input-beside-lease` |
| [interrupted-direct-read](bugs/interrupted-direct-read.md) | mended | named in its file |
| [interrupted-make-keeps-targets](bugs/interrupted-make-keeps-targets.md) | mended | `tests/cases/interrupted-make-keeps-targets` |
| [join-loses-answer](bugs/join-loses-answer.md) | mended | `tests/cases/join-loses-answer` |
| [kill-after-upgrade](bugs/kill-after-upgrade.md) | mended | `tests/cases/kill-after-upgrade` |
| [kill-behind-stop](bugs/kill-behind-stop.md) | mended | `tests/cases/kill-behind-stop` |
| [kill-hits-later-child](bugs/kill-hits-later-child.md) | mended | `tests/cases/kill-hits-later-child` |
| [kill-misses-shells-command](bugs/kill-misses-shells-command.md) | open | `tests/cases/kill-misses-shells-command` |
| [killed-in-recall-takes-input](bugs/killed-in-recall-takes-input.md) | open | `tests/cases/killed-in-recall-takes-input` |
| [killed-in-return-splices](bugs/killed-in-return-splices.md) | mended | `tests/cases/killed-in-return-splices` |
| [killed-in-return-takes-input](bugs/killed-in-return-takes-input.md) | mended | `tests/cases/killed-in-return-takes-input` |
| [killed-in-short-move-takes-input](bugs/killed-in-short-move-takes-input.md) | open | `tests/cases/killed-in-short-move-takes-input` |
| [killed-leaving-takes-input](bugs/killed-leaving-takes-input.md) | mended | `tests/cases/killed-leaving-takes-input` |
| [killpg-misses-held-worker](bugs/killpg-misses-held-worker.md) | open | `tests/cases/killpg-misses-held-worker` |
| [large-guest-allocates](bugs/filled-inside-call.md) | mended | `tests/cases/large-guest-allocates` |
| [large-private-map-kills](bugs/large-private-map-kills.md) | open | `tests/cases/large-private-map-kills` |
| [large-waiter-recalled](bugs/waiter-killed-at-home.md) | open | `tests/cases/large-waiter-recalled` |
| [large-write-fills-home](bugs/large-write-fills-home.md) | mended | `tests/cases/large-write-fills-home` |
| [larger-guests-allocate](bugs/filled-inside-call.md) | open | `tests/cases/larger-guests-allocate` |
| [late-child-survives](bugs/late-child-survives.md) | mended | `tests/cases/late-child-survives` |
| [late-growers-fill-home](bugs/late-growers-fill-home.md) | mended | `tests/cases/late-growers-fill-home` |
| [late-signal-cuts-sleep](bugs/late-signal-cuts-sleep.md) | open | `tests/cases/late-signal-cuts-sleep` |
| [late-signal-slept-through](bugs/late-signal-slept-through.md) | mended | `tests/cases/late-signal-slept-through` |
| [later-queued-signal-wins](bugs/later-signal-wins.md) | open | `tests/programs/regressions/later-queued-signal-wins.c` |
| [later-signal-wins](bugs/later-signal-wins.md) | mended | `tests/cases/later-signal-wins` |
| [layout-ignored-away](bugs/layout-ignored-away.md) | mended | `tests/programs/regressions/layout-ignored-away.c` |
| [lent-page-left-behind](bugs/lent-page-left-behind.md) | mended | `tests/cases/lent-page-left-behind` |
| [library-replaced-on-server](bugs/library-replaced-on-server.md) | mended | `tests/cases/library-replaced-on-server` |
| [link-awaits-top-link](bugs/link-awaits-top-link.md) | mended | `tests/cases/link-awaits-top-link` |
| [link-in-renamed-folder](bugs/confined-link-lock.md) | open | `tests/cases/link-in-renamed-folder` |
| [linked-upgrade-ignored](bugs/linked-upgrade-ignored.md) | mended | `tests/cases/linked-upgrade-ignored` |
| [locked-folder-still-read](bugs/locked-folder-still-read.md) | mended | `tests/cases/locked-folder-still-read` |
| [locked-memory-kills](bugs/locked-memory-kills.md) | mended | `tests/cases/locked-memory-kills` |
| [locked-zeros-not-resident](bugs/locked-zeros-not-resident.md) | mended | `tests/cases/locked-zeros-not-resident` |
| [logging-worker-dies-unready](bugs/logging-worker-dies-unready.md) | open | `tests/cases/logging-worker-dies-unready` |
| [long-losses-forgotten](bugs/long-losses-forgotten.md) | mended | `tests/cases/long-losses-forgotten` |
| [long-socket-hosts-nothing](bugs/long-socket-hosts-nothing.md) | mended | `tests/cases/long-socket-hosts-nothing` |
| [loss-between-daemons](bugs/loss-untold-after-upgrade.md) | mended | `tests/cases/loss-between-daemons` |
| [loss-hidden-by-reload](bugs/loss-hidden-by-reload.md) | mended | `tests/cases/loss-hidden-by-reload` |
| [loss-told-in-output](bugs/loss-told-in-output.md) | mended | `tests/cases/loss-told-in-output` |
| [loss-untold-after-upgrade](bugs/loss-untold-after-upgrade.md) | mended | `tests/cases/loss-untold-after-upgrade` |
| [losses-left-out](bugs/losses-left-out.md) | mended | `tests/cases/losses-left-out` |
| [losses-on-full-disk](bugs/losses-on-full-disk.md) | mended | `tests/cases/losses-on-full-disk` |
| [lost-command-misnamed](bugs/lost-command-misnamed.md) | open | `tests/cases/lost-command-misnamed` |
| [lost-command-misread](bugs/lost-command-misread.md) | mended | `tests/cases/lost-command-misread` |
| [lost-fork-reruns-job](bugs/lost-fork-reruns-job.md) | mended | `tests/cases/lost-fork-reruns-job` |
| [low-water-cut-short](bugs/low-water-cut-short.md) | mended | `tests/cases/low-water-cut-short` |
| [low-water-recvmsg](bugs/low-water-recvmsg.md) | mended | `tests/cases/low-water-recvmsg` |
| [low-water-through-stop](bugs/low-water-through-stop.md) | mended | `tests/cases/low-water-through-stop` |
| [low-water-with-control](bugs/low-water-recvmsg.md) | open | `tests/programs/regressions/low-water-with-control.c` |
| [machine-preloads-thread](bugs/machine-preloads-thread.md) | open | `tests/cases/machine-preloads-thread` |
| [manual-commands-crawl](bugs/manual-commands-crawl.md) | open | `tests/cases/manual-commands-crawl` |
| [manual-short-tasks-pass-limit](bugs/manual-short-tasks-pass-limit.md) | mended | `tests/cases/manual-short-tasks-pass-limit` |
| [many-losses](bugs/many-losses.md) | mended | `tests/cases/many-losses` |
| [many-small-maps-on-server](bugs/many-small-maps-on-server.md) | open | `tests/cases/many-small-maps-on-server` |
| [mapped-files-unlisted](bugs/mapped-files-unlisted.md) | open | `tests/programs/regressions/mapped-files-unlisted.c` |
| [mapping-pool-stays-home](bugs/reading-pool-stays-home.md) | open | `tests/cases/mapping-pool-stays-home` |
| [memory-holder-leaves](bugs/memory-holder-leaves.md) | mended | `tests/cases/memory-holder-leaves` |
| [memory-holder-leaves-first](bugs/memory-holder-leaves-first.md) | mended | `tests/cases/memory-holder-leaves-first` |
| [memory-holder-unsearched](bugs/memory-holder-unsearched.md) | mended | `tests/cases/memory-holder-unsearched` |
| [memory-reached-unseen](bugs/memory-reached-unseen.md) | mended | `tests/cases/memory-reached-unseen` |
| [mergeable-hangs-move](bugs/mergeable-hangs-move.md) | mended | `tests/cases/mergeable-hangs-move` |
| [metrics-miss-users](bugs/metrics-miss-users.md) | mended | `tests/cases/metrics-miss-users` |
| [mincore-into-shared](bugs/mincore-into-shared.md) | mended | `tests/programs/regressions/mincore-into-shared.c` |
| [more-cores-than-cpus](bugs/topology-not-copied.md) | open | `tests/cases/more-cores-than-cpus` |
| [move-undoes-requeue](bugs/move-undoes-requeue.md) | open | `tests/cases/move-undoes-requeue` |
| [moved-cuts-linger](bugs/moved-cuts-linger.md) | mended | `tests/cases/moved-cuts-linger` |
| [moved-identity-expires-job](bugs/moved-identity-expires-job.md) | open | `tests/cases/moved-identity-expires-job` |
| [moved-in-fifo-open](bugs/moved-in-fifo-open.md) | mended | `tests/cases/moved-in-fifo-open` |
| [moved-in-populate](bugs/populated-map-kills.md) | mended | `tests/cases/moved-in-populate` |
| [moved-loses-message](bugs/moved-loses-message.md) | mended | `tests/cases/moved-loses-message` |
| [moved-read-skips-call](bugs/moved-read-skips-call.md) | mended | named in its file |
| [moved-state-ends-job](bugs/moved-state-ends-job.md) | mended | `tests/cases/moved-state-ends-job` |
| [moved-state-forgets-loss](bugs/moved-state-forgets-loss.md) | open | `tests/cases/moved-state-forgets-loss` |
| [moved-state-undrains](bugs/moved-state-undrains.md) | mended | `tests/cases/moved-state-undrains` |
| [name-twice-after-restore](bugs/name-twice-after-restore.md) | mended | `tests/cases/name-twice-after-restore` |
| [name-twice-among-many](bugs/name-twice-among-many.md) | mended | `tests/cases/name-twice-among-many` |
| [name-twice-with-no-witness](bugs/name-twice-after-restore.md) | open | `tests/cases/name-twice-with-no-witness` |
| [narrow-pool-mkl-threads](bugs/cpus-upset-pytorch.md) | open | `tests/cases/narrow-pool-mkl-threads` |
| [needless-return-kills](bugs/needless-return-kills.md) | mended | `tests/cases/needless-return-kills` |
| [nested-run-stays-home](bugs/nested-run-stays-home.md) | mended | `tests/cases/nested-run-stays-home` |
| [nested-site-defaults](bugs/nested-site-defaults.md) | mended | `tests/cases/nested-site-defaults` |
| [nested-without-environment](bugs/nested-without-environment.md) | mended | `tests/cases/nested-without-environment` |
| [noexec-map-kills](bugs/noexec-map-kills.md) | mended | `tests/cases/noexec-map-kills` |
| [numexpr-thread-count-ignored](bugs/own-thread-count-ignored.md) | open | `tests/cases/numexpr-thread-count-ignored` |
| [old-address-taken](bugs/old-address-taken.md) | mended | `tests/cases/old-address-taken` |
| [old-daemon-keeps-names](bugs/old-daemon-keeps-names.md) | mended | `tests/cases/old-daemon-keeps-names` |
| [old-names-after-refounding](bugs/old-names-after-refounding.md) | mended | `tests/cases/old-names-after-refounding` |
| [old-roster-keeps-names](bugs/old-roster-keeps-names.md) | mended | `tests/cases/old-roster-keeps-names` |
| [one-use-handler-at-image](bugs/one-use-handler-at-image.md) | mended | `tests/cases/one-use-handler-at-image` |
| [outgrown-part-without-daemon](bugs/growth-without-daemon.md) | open | `tests/cases/outgrown-part-without-daemon` |
| [own-groups-miss-interrupt](bugs/own-groups-miss-interrupt.md) | open | `tests/cases/own-groups-miss-interrupt` |
| [own-sigio-late](bugs/own-sigio-late.md) | mended | `tests/cases/own-sigio-late` |
| [owner-without-daemon](bugs/owner-without-daemon.md) | mended | `tests/cases/owner-without-daemon` |
| [paused-guest-gets-no-image](bugs/paused-guest-gets-no-image.md) | mended | `tests/cases/paused-guest-gets-no-image` |
| [paused-in-populate](bugs/moved-in-populate.md) | mended | `tests/cases/paused-in-populate` |
| [paused-in-populate-logged](bugs/moved-in-populate.md) | open | `tests/cases/paused-in-populate-logged` |
| [paused-link-seems-idle](bugs/paused-link-seems-idle.md) | mended | named in its file |
| [pinned-by-sibling](bugs/pinned-by-sibling.md) | open | `tests/cases/pinned-by-sibling` |
| [playbook-skips-failed-install](bugs/playbook-skips-failed-install.md) | mended | `tests/cases/slow/playbook-skips-failed-install` |
| [populated-map-changes](bugs/populated-map-changes.md) | mended | `tests/cases/populated-map-changes` |
| [populated-map-kills](bugs/populated-map-kills.md) | mended | `tests/cases/populated-map-kills` |
| [preload-lost-in-upgrade](bugs/preload-lost-in-upgrade.md) | mended | none; checked by hand |
| [protection-in-return](bugs/protection-in-return.md) | mended | `tests/cases/protection-in-return` |
| [purge-beside-mounted-cache](bugs/purge-beside-mounted-cache.md) | mended | `tests/cases/purge-beside-mounted-cache` |
| [purge-leaves-named-folders](bugs/purge-leaves-named-folders.md) | open | `tests/cases/purge-leaves-named-folders` |
| [queued-signal-kills-child](bugs/late-child-survives.md) | open | `tests/programs/regressions/queued-signal-kills-child.c` |
| [quick-owner-without-daemon](bugs/owner-without-daemon.md) | open | `tests/cases/quick-owner-without-daemon` |
| [random-threads-differ](bugs/random-threads-differ.md) | open | none |
| [random-under-timer](bugs/random-under-timer.md) | mended | `tests/cases/random-under-timer` |
| [read-only-run-takes-no-guest](bugs/read-only-run-takes-no-guest.md) | mended | `tests/cases/read-only-run-takes-no-guest` |
| [read-only-second-link](bugs/read-only-second-link.md) | mended | `tests/cases/read-only-second-link` |
| [read-over-own-vectors](bugs/read-over-own-vectors.md) | mended | `tests/programs/regressions/read-over-own-vectors.c` |
| [read-past-mapped-end](bugs/read-past-mapped-end.md) | mended | `tests/cases/read-past-mapped-end` |
| [reader-goes-to-and-fro](bugs/reader-goes-to-and-fro.md) | open | `tests/cases/reader-goes-to-and-fro` |
| [reader-stays-on-slow-host](bugs/reader-stays-on-slow-host.md) | mended | `tests/suite/placement/spreading.rs` |
| [reading-pool-stays-home](bugs/reading-pool-stays-home.md) | mended | `tests/cases/reading-pool-stays-home` |
| [real-time-kill-after-upgrade](bugs/kill-after-upgrade.md) | open | `tests/cases/real-time-kill-after-upgrade` |
| [recalled-at-queue](bugs/stand-in-at-new-pipe.md) | open | `tests/cases/recalled-at-queue` |
| [recovered-waiter-stalls](bugs/recovered-waiter-stalls.md) | open | `tests/cases/recovered-waiter-stalls` |
| [recovery-after-upgrade](bugs/recovery-after-upgrade.md) | mended | `tests/cases/recovery-after-upgrade` |
| [recovery-undoes-requeue](bugs/stop-timer-undoes-requeue.md) | open | `tests/cases/recovery-undoes-requeue` |
| [refused-lock-waits](bugs/refused-lock-waits.md) | mended | `tests/cases/refused-lock-waits` |
| [refused-socket-hides-daemon](bugs/refused-socket-hides-daemon.md) | mended | `tests/cases/refused-socket-hides-daemon` |
| [release-guest-lost-in-restart](bugs/release-guest-lost-in-restart.md) | mended | `tests/cases/release-guest-lost-in-restart` |
| [reload-fails-move](bugs/reload-fails-move.md) | open | `tests/cases/reload-fails-move` |
| [reload-hides-refusal](bugs/reload-hides-refusal.md) | mended | `tests/cases/reload-hides-refusal` |
| [reload-hides-silent-job](bugs/reload-hides-silent-job.md) | open | `tests/cases/reload-hides-silent-job` |
| [reload-in-shutdown](bugs/reload-in-shutdown.md) | mended | `tests/cases/reload-in-shutdown` |
| [reload-loses-metrics](bugs/reload-loses-metrics.md) | mended | `tests/cases/reload-loses-metrics` |
| [reload-moves-socket](bugs/reload-moves-socket.md) | mended | `tests/cases/reload-moves-socket` |
| [reload-of-comment-fails](bugs/reload-of-comment-fails.md) | mended | `tests/cases/reload-of-comment-fails` |
| [reload-wakes-guests](bugs/reload-wakes-guests.md) | mended | `tests/cases/reload-wakes-guests` |
| [reload-while-disk-full](bugs/reload-while-disk-full.md) | mended | `tests/cases/reload-while-disk-full` |
| [remounted-run-hides-guest](bugs/remounted-run-hides-guest.md) | open | `tests/cases/remounted-run-hides-guest` |
| [removed-folder-lives](bugs/removed-folder-lives.md) | mended | `tests/programs/regressions/removed-folder-lives.c` |
| [renamed-input-beside-lease](bugs/closed-input-not-replayed.md) | open | `tests/cases/renamed-input-beside-lease` |
| [renamed-input-not-replayed](bugs/renamed-input-not-replayed.md) | mended | `tests/cases/renamed-input-not-replayed` |
| [renewal-after-upgrade](bugs/renewal-after-upgrade.md) | open | `tests/cases/renewal-after-upgrade` |
| [renewed-pool-stays-home](bugs/renewed-pool-stays-home.md) | mended | `tests/cases/renewed-pool-stays-home` |
| [replay-differs-at-fcntl](bugs/replay-differs-at-fcntl.md) | mended | named in its file |
| [replayed-at-home-doubles](bugs/shuffled-return-kills.md) | mended | `tests/cases/replayed-at-home-doubles` |
| [resized-joblib-hangs](bugs/resized-joblib-hangs.md) | open | `tests/cases/resized-joblib-hangs` |
| [restart-moves-socket](bugs/reload-moves-socket.md) | mended | `tests/cases/restart-moves-socket` |
| [restore-revives-token](bugs/restore-revives-token.md) | mended | `tests/cases/restore-revives-token` |
| [restored-doctor-passes](bugs/restored-doctor-passes.md) | mended | `tests/cases/restored-doctor-passes` |
| [restored-under-daemon](bugs/restored-under-daemon.md) | mended | `tests/cases/restored-under-daemon` |
| [restriction-outlives-exec](bugs/filter-ignored-away.md) | mended | `tests/cases/restriction-outlives-exec` |
| [return-shortens-timeout](bugs/return-shortens-timeout.md) | mended | `tests/cases/return-shortens-timeout` |
| [return-to-filled-tmpfs](bugs/return-to-filled-tmpfs.md) | open | `tests/cases/return-to-filled-tmpfs` |
| [return-to-full-tmpfs](bugs/return-to-full-tmpfs.md) | mended | `tests/cases/return-to-full-tmpfs` |
| [revoke-hits-old-key](bugs/revoke-hits-old-key.md) | mended | `tests/cases/revoke-hits-old-key` |
| [revoked-joins-in-vain](bugs/revoked-joins-in-vain.md) | mended | `tests/cases/revoked-joins-in-vain` |
| [revoked-pending-key](bugs/revoked-pending-key.md) | mended | `tests/cases/revoked-pending-key` |
| [revoked-still-missed](bugs/revoked-still-missed.md) | mended | `tests/cases/revoked-still-missed` |
| [revoked-witness](bugs/revoked-witness.md) | mended | `tests/cases/revoked-witness` |
| [rewound-access-list-hides-chmod](bugs/rewound-access-list-hides-chmod.md) | open | `tests/cases/rewound-access-list-hides-chmod` |
| [rewound-after-log-grew](bugs/rewound-after-log-grew.md) | open | `tests/cases/rewound-after-log-grew` |
| [rewound-after-many-stats](bugs/rewound-after-many-stats.md) | mended | `tests/cases/rewound-after-many-stats` |
| [rewound-after-rename](bugs/rewound-after-rename.md) | mended | `tests/cases/rewound-after-rename` |
| [rewound-after-seek](bugs/rewound-after-seek.md) | mended | `tests/cases/rewound-after-seek` |
| [rewound-after-two-lengths](bugs/rewound-after-two-lengths.md) | mended | `tests/cases/rewound-after-two-lengths` |
| [rewound-after-wait](bugs/rewound-after-wait.md) | mended | `tests/cases/rewound-after-wait` |
| [rewound-append-hides-write](bugs/rewound-append-hides-write.md) | mended | `tests/cases/rewound-append-hides-write` |
| [rewound-asked-twice](bugs/rewound-asked-twice.md) | mended | `tests/cases/rewound-asked-twice` |
| [rewound-beside-growing-log](bugs/rewound-beside-growing-log.md) | open | `tests/cases/rewound-beside-growing-log` |
| [rewound-beside-opener](bugs/rewound-beside-opener.md) | open | `tests/cases/rewound-beside-opener` |
| [rewound-cached-miss](bugs/rewound-cached-miss.md) | mended | `tests/cases/rewound-cached-miss` |
| [rewound-dirty-page](bugs/rewound-dirty-page.md) | open | `tests/cases/rewound-dirty-page` |
| [rewound-earlier-holder](bugs/rewound-earlier-holder.md) | open | `tests/cases/rewound-earlier-holder` |
| [rewound-file-appears](bugs/rewound-file-appears.md) | mended | `tests/cases/rewound-file-appears` |
| [rewound-folder-times](bugs/rewound-folder-times.md) | open | `tests/cases/rewound-folder-times` |
| [rewound-in-wait](bugs/rewound-in-wait.md) | open | `tests/cases/rewound-in-wait` |
| [rewound-label-hides-chmod](bugs/rewound-label-hides-chmod.md) | mended | `tests/cases/rewound-label-hides-chmod` |
| [rewound-label-hides-write](bugs/rewound-label-hides-write.md) | open | `tests/cases/rewound-label-hides-write` |
| [rewound-later-holder](bugs/rewound-later-holder.md) | mended | `tests/cases/rewound-later-holder` |
| [rewound-later-length](bugs/rewound-later-length.md) | mended | `tests/cases/rewound-later-length` |
| [rewound-mapping-touched](bugs/rewound-mapping-touched.md) | mended | `tests/cases/rewound-mapping-touched` |
| [rewound-miss-taken-back](bugs/rewound-miss-taken-back.md) | mended | `tests/cases/rewound-miss-taken-back` |
| [rewound-miss-unowed](bugs/rewound-miss-unowed.md) | open | `tests/cases/rewound-miss-unowed` |
| [rewound-opener-at-home](bugs/rewound-opener-at-home.md) | open | `tests/cases/rewound-opener-at-home` |
| [rewound-other-answer](bugs/rewound-other-answer.md) | mended | `tests/cases/rewound-other-answer` |
| [rewound-other-library](bugs/rewound-other-library.md) | mended | `tests/cases/rewound-other-library` |
| [rewound-other-link](bugs/rewound-other-link.md) | mended | `tests/cases/rewound-other-link` |
| [rewound-other-mapping](bugs/rewound-other-mapping.md) | mended | `tests/cases/rewound-other-mapping` |
| [rewound-other-mode](bugs/rewound-other-mode.md) | mended | `tests/cases/rewound-other-mode` |
| [rewound-other-status](bugs/rewound-other-status.md) | mended | `tests/cases/rewound-other-status` |
| [rewound-other-store](bugs/rewound-other-store.md) | mended | `tests/cases/rewound-other-store` |
| [rewound-own-chmod](bugs/rewound-own-chmod.md) | mended | `tests/cases/rewound-own-chmod` |
| [rewound-own-open](bugs/rewound-own-open.md) | open | `tests/cases/rewound-own-open` |
| [rewound-own-rename](bugs/rewound-own-rename.md) | mended | `tests/cases/rewound-own-rename` |
| [rewound-own-tmpfile](bugs/rewound-own-tmpfile.md) | mended | `tests/cases/rewound-own-tmpfile` |
| [rewound-own-utime](bugs/rewound-own-utime.md) | mended | `tests/cases/rewound-own-utime` |
| [rewound-own-write](bugs/rewound-own-write.md) | mended | `tests/cases/rewound-own-write` |
| [rewound-read-again](bugs/rewound-read-again.md) | mended | `tests/cases/rewound-read-again` |
| [rewound-renamed-status](bugs/rewound-renamed-status.md) | mended | `tests/cases/rewound-renamed-status` |
| [rewound-round-unowed](bugs/rewound-round-unowed.md) | open | `tests/cases/rewound-round-unowed` |
| [rewound-shared-output](bugs/rewound-shared-output.md) | mended | `tests/cases/rewound-shared-output` |
| [rewound-stored-file-grows](bugs/rewound-stored-file-grows.md) | mended | `tests/cases/rewound-stored-file-grows` |
| [rewound-stored-file-written](bugs/rewound-stored-file-written.md) | open | `tests/cases/rewound-stored-file-written` |
| [rewound-utime-hides-swap](bugs/rewound-utime-hides-swap.md) | mended | `tests/cases/rewound-utime-hides-swap` |
| [rewound-wait-opens-once](bugs/rewound-wait-opens-once.md) | open | `tests/cases/rewound-wait-opens-once` |
| [rewound-wait-two-flags](bugs/rewound-wait-two-flags.md) | mended | `tests/cases/rewound-wait-two-flags` |
| [second-kill-crawls](bugs/second-kill-crawls.md) | open | `tests/cases/second-kill-crawls` |
| [second-pool-out-of-step](bugs/second-pool-out-of-step.md) | mended | `tests/cases/second-pool-out-of-step` |
| [service-filter-kills-run](bugs/service-filter-kills-run.md) | mended | `tests/cases/service-filter-kills-run` |
| [settings-misread](bugs/settings-misread.md) | mended | `tests/cases/settings-misread` |
| [settings-out-of-reach](bugs/settings-out-of-reach.md) | mended | `tests/cases/settings-out-of-reach` |
| [shared-advice-stays](bugs/shared-advice-stays.md) | mended | `tests/cases/shared-advice-stays` |
| [shared-folder-loses-files](bugs/shared-folder-loses-files.md) | mended | `tests/cases/shared-folder-loses-files` |
| [shared-pages-not-resident](bugs/shared-pages-not-resident.md) | open | `tests/cases/shared-pages-not-resident` |
| [shared-sleep-ends-early](bugs/shared-sleep-ends-early.md) | mended | `tests/cases/shared-sleep-ends-early` |
| [shared-store-keeps-time](bugs/shared-store-keeps-time.md) | mended | `tests/programs/regressions/shared-store-keeps-time.c` |
| [shutdown-asks-unreachable](bugs/shutdown-asks-unreachable.md) | mended | `tests/cases/shutdown-asks-unreachable` |
| [shutdown-beside-cut](bugs/shutdown-beside-cut.md) | mended | `tests/cases/shutdown-beside-cut` |
| [shutdown-beside-dead-server](bugs/shutdown-beside-hung-server.md) | open | `tests/cases/shutdown-beside-dead-server` |
| [shutdown-beside-hung-server](bugs/shutdown-beside-hung-server.md) | mended | `tests/cases/shutdown-beside-hung-server` |
| [shutdown-gives-up-early](bugs/shutdown-gives-up-early.md) | mended | `tests/cases/shutdown-gives-up-early` |
| [shutdown-in-upgrade](bugs/shutdown-in-upgrade.md) | open | `tests/cases/shutdown-in-upgrade` |
| [shutdown-in-vfork](bugs/shutdown-in-vfork.md) | open | `tests/cases/shutdown-in-vfork` |
| [shutdown-misses-room](bugs/shutdown-misses-room.md) | mended | `tests/cases/slow/shutdown-misses-room` |
| [shutdown-of-growing-family](bugs/shutdown-of-growing-family.md) | mended | `tests/cases/shutdown-of-growing-family` |
| [shutdown-of-large-family](bugs/shutdown-of-growing-family.md) | mended | `tests/cases/shutdown-of-large-family` |
| [shutdown-takes-last-image](bugs/shutdown-takes-last-image.md) | mended | `tests/cases/shutdown-takes-last-image` |
| [shutdown-without-home-daemon](bugs/shutdown-without-home-daemon.md) | mended | `tests/cases/shutdown-without-home-daemon` |
| [shutdown-without-host-daemon](bugs/shutdown-without-host-daemon.md) | mended | `tests/cases/shutdown-without-host-daemon` |
| [shutdown-without-small-homes-daemon](bugs/shutdown-without-home-daemon.md) | open | `tests/cases/shutdown-without-small-homes-daemon` |
| [shutdowns-together](bugs/shutdowns-together.md) | mended | `tests/cases/shutdowns-together` |
| [signal-overtakes-waits](bugs/signal-slips-before-poll.md) | mended | `tests/cases/signal-overtakes-waits` |
| [signal-slips-before-futex](bugs/signal-slips-before-poll.md) | open | `tests/cases/signal-slips-before-futex` |
| [signal-slips-before-poll](bugs/signal-slips-before-poll.md) | mended | `tests/cases/signal-slips-before-poll` |
| [signal-slips-before-write](bugs/signal-slips-before-write.md) | open | `tests/programs/regressions/signal-slips-before-write.c` |
| [sigterm-kills-helper](bugs/sigterm-kills-helper.md) | mended | `tests/cases/sigterm-kills-helper` |
| [silent-names-stall-reload](bugs/silent-names-stall-reload.md) | mended | `tests/cases/silent-names-stall-reload` |
| [site-read-only-wins](bugs/site-read-only-wins.md) | mended | `tests/cases/site-read-only-wins` |
| [snapshot-revives-token](bugs/restore-revives-token.md) | open | `tests/cases/snapshot-revives-token` |
| [socket-setting-stops-node](bugs/socket-setting-stops-node.md) | mended | `tests/cases/socket-setting-stops-node` |
| [sparse-map-fills-tmpfs](bugs/sparse-map-fills-tmpfs.md) | mended | `tests/cases/sparse-map-fills-tmpfs` |
| [sparse-map-takes-room](bugs/sparse-map-fills-tmpfs.md) | open | `tests/cases/sparse-map-takes-room` |
| [stack-advice-stays](bugs/advice-in-return.md) | mended | `tests/programs/regressions/stack-advice-stays.c` |
| [stale-evacuation](bugs/stale-evacuation.md) | open | `tests/cases/stale-evacuation` |
| [stand-in-at-first-move](bugs/stand-in-at-first-move.md) | mended | `tests/cases/stand-in-at-first-move` |
| [stand-in-at-new-pipe](bugs/stand-in-at-new-pipe.md) | mended | `tests/cases/stand-in-at-new-pipe` |
| [stand-in-in-shutdown](bugs/stand-in-at-new-pipe.md) | mended | `tests/cases/stand-in-in-shutdown` |
| [stand-in-lacks-descriptors](bugs/stand-in-lacks-descriptors.md) | mended | `tests/cases/stand-in-lacks-descriptors` |
| [stand-in-outlives-reader](bugs/stand-in-outlives-reader.md) | mended | `tests/cases/stand-in-outlives-reader` |
| [standing-call-loses-holder](bugs/standing-call-loses-holder.md) | open | `tests/cases/standing-call-loses-holder` |
| [standing-call-loses-work](bugs/standing-call-loses-work.md) | open | `tests/cases/standing-call-loses-work` |
| [standing-call-unrewound](bugs/standing-call-unrewound.md) | mended | `tests/cases/standing-call-unrewound` |
| [statm-lacks-guest](bugs/statm-lacks-guest.md) | open | `tests/cases/statm-lacks-guest` |
| [stays-on-disk-without-daemon](bugs/stays-on-disk-without-daemon.md) | mended | `tests/cases/stays-on-disk-without-daemon` |
| [stop-timer-undoes-requeue](bugs/stop-timer-undoes-requeue.md) | mended | `tests/cases/stop-timer-undoes-requeue` |
| [stuck-on-full-disk](bugs/stuck-on-full-disk.md) | mended | `tests/cases/stuck-on-full-disk` |
| [third-pool-out-of-step](bugs/third-pool-out-of-step.md) | open | `tests/cases/third-pool-out-of-step` |
| [thread-reads-uncounted](bugs/thread-reads-uncounted.md) | open | `tests/cases/thread-reads-uncounted` |
| [ticks-starve-sleep](bugs/ticks-starve-sleep.md) | open | `tests/cases/ticks-starve-sleep` |
| [too-many-threads-stall](bugs/too-many-threads-stall.md) | mended | `tests/cases/too-many-threads-stall` |
| [topology-not-copied](bugs/topology-not-copied.md) | mended | `tests/cases/topology-not-copied` |
| [turns-leave-too-little](bugs/late-growers-fill-home.md) | open | `tests/cases/turns-leave-too-little` |
| [umask-shuts-out-users](bugs/umask-shuts-out-users.md) | mended | `tests/cases/umask-shuts-out-users` |
| [unawaited-outage-waits](bugs/unawaited-outage-waits.md) | mended | `tests/cases/unawaited-outage-waits` |
| [unfinished-on-full-disk](bugs/unfinished-on-full-disk.md) | mended | `tests/cases/unfinished-on-full-disk` |
| [units-ignore-socket](bugs/units-ignore-socket.md) | mended | `tests/cases/units-ignore-socket` |
| [unmapped-on-server](bugs/server-store-in-private-map.md) | mended | `tests/cases/unmapped-on-server` |
| [unmet-member-not-revoked](bugs/unmet-member-not-revoked.md) | open | `tests/cases/unmet-member-not-revoked` |
| [unprotect-goes-home](bugs/unprotect-goes-home.md) | mended | `tests/cases/unprotect-goes-home` |
| [unprotect-goes-home-in-log](bugs/unprotect-goes-home.md) | open | `tests/cases/unprotect-goes-home-in-log` |
| [unreachable-relay](bugs/unreachable-relay.md) | mended | `tests/cases/unreachable-relay` |
| [unrewound-same-input](bugs/unrewound-same-input.md) | mended | `tests/cases/unrewound-same-input` |
| [unshare-filter-pins](bugs/harmless-filter-pins.md) | open | `tests/cases/unshare-filter-pins` |
| [unshared-table-reads-other-file](bugs/unshared-table-reads-other-file.md) | mended | `tests/programs/regressions/unshared-table-reads-other-file.c` |
| [unspread-without-bpf](bugs/unspread-without-bpf.md) | mended | `tests/cases/unspread-without-bpf` |
| [upgrade-passes-late-keeper](bugs/upgrade-passes-late-keeper.md) | open | `tests/cases/upgrade-passes-late-keeper` |
| [users-limits-overlap](bugs/users-limits-overlap.md) | mended | named in its file |
| [vectored-write-in-pieces](bugs/vectored-write-in-pieces.md) | mended | `tests/cases/vectored-write-in-pieces` |
| [vfork-child-cpu-clock](bugs/vfork-child-cpu-clock.md) | mended | `tests/programs/regressions/vfork-child-cpu-clock.c` |
| [vfork-first-outlives-term](bugs/vfork-first-outlives-term.md) | open | `tests/cases/vfork-first-outlives-term` |
| [vfork-outruns-cpu-limit](bugs/vfork-outruns-cpu-limit.md) | mended | `tests/cases/vfork-outruns-cpu-limit` |
| [vfork-parent-outlives-term](bugs/vfork-parent-outlives-term.md) | mended | `tests/cases/vfork-parent-outlives-term` |
| [wait-fails-at-upgrade](bugs/wait-fails-at-upgrade.md) | mended | `tests/cases/wait-fails-at-upgrade` |
| [waiter-at-filter-stop](bugs/waiter-at-filter-stop.md) | mended | `tests/programs/regressions/waiter-at-filter-stop.c` |
| [waiter-killed-at-home](bugs/waiter-killed-at-home.md) | mended | `tests/cases/waiter-killed-at-home` |
| [waiter-killed-for-neighbour](bugs/waiter-killed-for-neighbour.md) | open | `tests/cases/waiter-killed-for-neighbour` |
| [waiter-scope-unseen](bugs/waiter-scope-unseen.md) | mended | none |
| [waiting-thread-gets-no-image](bugs/waiting-thread-gets-no-image.md) | mended | `tests/cases/waiting-thread-gets-no-image` |
| [waiting-thread-pins](bugs/waiting-thread-pins.md) | open | `tests/cases/waiting-thread-pins` |
| [waiting-thread-stalls-job](bugs/waiting-thread-stalls-job.md) | mended | `tests/cases/waiting-thread-stalls-job` |
| [wake-op-into-shared](bugs/mincore-into-shared.md) | mended | `tests/programs/regressions/wake-op-into-shared.c` |
| [wake-overtakes-signal](bugs/wake-overtakes-signal.md) | mended | `tests/cases/wake-overtakes-signal` |
| [wide-job-writes](bugs/wide-job-writes.md) | mended | `tests/cases/wide-job-writes` |
| [woken-home-leaves-bodies](bugs/woken-home-leaves-bodies.md) | mended | `tests/cases/woken-home-leaves-bodies` |
| [write-through-stop](bugs/low-water-through-stop.md) | mended | `tests/programs/regressions/write-through-stop.c` |
| [writev-sends-changed-vector](bugs/writev-sends-changed-vector.md) | mended | `tests/cases/writev-sends-changed-vector` |
| [wrong-line-ends-upgrade](bugs/wrong-line-ends-upgrade.md) | mended | `tests/cases/wrong-line-ends-upgrade` |

## Known before
| ID | what goes wrong | state | test | journal |
|---|---|---|---|---|
| K1 | Under `--recover`, a process with racing threads stood still, listed as recovering, 120 s after the last fault. Its fifth replay's host had been paused for 3.9 s | mended | `paused-replay-hangs` | [entry](outside-check.md) |
| K2 | A replay under a flood of stops had not ended after 35 s; such a flood can also cost the recovery | open; not reproduced | none yet | [entry](bugs/stopped-replay.md) |
| K3 | A racing process that cannot be rewound is replayed for up to many minutes before it ends | mended in part; the known issues have the rest | `printing-threads-lost`, `racing-replay-gives-up` | [entry](cause-racing-threads.md) |
| K4 | A wide joblib pool prints its result and never ends | open; an attempt failed | `joblib-exit-hangs` | [entry](bugs/joblib-exit-hangs.md) |
| K5 | A Python pool of 4,800 workers had not ended 250 s after its result. The likely cause is mended, and that size not tried again | open; not reproduced | none yet | [entry](bugs/wide-pool-exit.md) |
| K6 | A held process that grows gets few turns or none, and whatever waits for it waits too | mended in part; the known issues have the rest | `largest-growers-wait` | [entry](bugs/large-growers-wait.md) |
| K7 | A process that needs more than home grants is held for as long as siblings of over 64 MB compute | mended | `full-beside-large-spinner` | [entry](bugs/full-beside-spinner.md) |
| K8 | A process that must come home for a call waits long if the siblings that fill home cannot leave | open; no new attempt | `pinned-sibling-fills-home` | [entry](bugs/no-changing-places.md) |
| K9 | On a full home a held process runs a handler only for a repeated signal, and acts on it only once released | mended in part; the known issues have the rest | `repeated-signal-while-held`, `fourth-signal-while-held` | [entry](bugs/slow-ctrl-c.md) |
| K10 | Ctrl-C can hang a Python pool whose workers wait for its lock; a survivor takes its next semaphore a second late | open; no new attempt | `ctrl-c-delays-survivor` | [entry](cause-delayed-interrupts.md) |
| K11 | A fatal signal waits for a hung server or disk if the parent is outside the job, in another PID namespace, or a vfork parent | open; argued incurable | `hung-first-process` | [entry](cause-fatal-signals-wait-for-the-tracer.md) |
| K12 | The same if the parent has an `io_uring` | open; argued incurable | `hung-child-ring` | [entry](cause-fatal-signals-wait-for-the-tracer.md) |
| K13 | A return home waits for a hung server for a page that the process has already changed | open; no new attempt | `hung-server-return` | [entry](bugs/hung-server-return.md) |
| K14 | The keeper's read of `/proc/PID` waits for a lock that a process holds while its server hangs, and the whole job with it | open; not reproduced | none yet | [entry](bugs/look-memory-hangs.md) |
| K15 | A snapshot's closes wait for a hung FUSE server, and so do the forks that are about to leave | open; no new attempt | `hung-server-snapshot` | [entry](families.md) |
| K16 | A hung local disk at home stops a whole job, by a symbolic link that the cache follows or a page of roam's program | mended | `hung-disk-link`, `hung-program-at-home` | [entry](bugs/stalled-home-disk.md) |
| K17 | A runner waits for its host's disk through a page fault | mended | `hung-program-on-host` | [entry](bugs/host-disk-stall.md) |
| K18 | A hung disk under `/etc/roam` lets no job begin | mended | `hung-identity-at-start` | [entry](daemon-limits.md) |
| K19 | Under `--on` or `--shuffle` a new program waits 15 s if home's daemon is killed while it asks for room. So can a recovery | mended | `start-waits-for-daemon` | [entry](outside-check.md) |
| K20 | If every other node goes down at once, home takes that for its own outage and replays nothing for `outage_seconds` | open; no new attempt | `all-hosts-crash` | [entry](rejoining.md) |
| K21 | While a crashed home stays down, its frozen bodies stay on hosts for 16 hours and delay an upgrade | open; no new attempt | `crashed-home-leaves-bodies` | [entry](rejoining.md) |
| K22 | On an overloaded host with some fifty jobs the daemon answers nothing for 10 s, and a move fails | open; not reproduced | none yet | [entry](bugs/cut-source-set-up.md) |
| K23 | An owner who takes memory faster than the disk writes gets guests killed, on a host without swap | open; argued incurable | `fast-owner` | [entry](cause-owner-outruns-disk.md) |
| K24 | A guest dies for any owner who fills a host whose disk is full, whose cache and state are on tmpfs, or whose overcommit is strict | open; no new attempt | `owner-beside-full-disk` | [entry](bugs/strict-overcommit.md) |
| K25 | Several jobs of one user that grow faster than the daemon reacts get another of his guests killed | open; not reproduced | none yet | [entry](memory.md) |
| K26 | Several jobs' calls of over 16 MB at one moment, or a replay, fill a host, and a guest is killed | mended in part; the known issues have the rest | `big-call-in-replay`, `big-calls-at-once` | [entry](bugs/big-call-kills.md) |
| K27 | Guests grow into the room of a template or an image that is on its way, and one is killed | open; not reproduced | none yet | [entry](bugs/crowded-arrival.md) |
| K28 | A host of 1 GB ran out of memory in 1 of 240 simulated storms. Not looked into | mended | `siblings_that_grow_into_the_room_of_an_arrival_do_not_fill_their_host` | [entry](bugs/simulated-host-overfilled.md) |
| K29 | Memory that is filled inside a call (reads under 16 MB, `mlock`, `MADV_POPULATE_WRITE`, tmpfs) is not braked, and can fill home. Nor is any without BPF, after a set-uid program or with SIGCONT pending | mended in part; the known issues have the rest | `filled-inside-call`, `written-fills-home`, `populated-inside-call` | [entry](cause-unbraked-growth.md) |
| K30 | Three jobs that grow at once beside late keepers fill their home | open; no new attempt | `late-keepers` | [entry](cause-unbraked-growth.md) |
| K31 | Jobs that have filled their home wait a minute for each other, and then the kernel may kill a process | open; no new attempt | `second-job-kills-later` | [entry](bugs/packed-home-kills.md) |
| K32 | An ordered return, one that ends a replay, and one to a home that other programs have filled do not wait for room; nor is room sought for growth during a return | mended in part; the known issues have the rest | `ordered-return-kills`, `shuffled-return-kills`, `forced-return-kills` | [entry](bugs/grown-in-return.md) |
| K33 | A process whose call works only at home comes there whatever its size | mended in part; the known issues have the rest | `needed-home-too-small`, `return-beside-other-programs` | [entry](cause-signal-storm-away.md) |
| K34 | A guest's stores and small reads fill home with shared memory unseen | open; no new attempt | `shared-reads-fill-home` | [entry](bugs/shared-growth-kills.md) |
| K35 | Blocked writes of up to 2 MB, `sendmsg`, and writes to a terminal keep whole copies at home | open; no new attempt | `blocked-messages-fill-home` | [entry](bugs/blocked-writes-fill-home.md) |
| K36 | The keeper's memory has no limit for a whole job: 64 MB for each process that is moved in a read | open; no new attempt | `moved-reads-fill-home` | [entry](bugs/big-reads.md) |
| K37 | A hard limit on memory that is lowered from outside ends a guest by SIGPWR, if root lacks `CAP_SYS_RESOURCE` | open; argued incurable | `limited-from-shell` | [entry](cause-limits-of-two-kernels.md) |
| K38 | So does a hard limit on descriptors at or below a number that the host has just given | open; no new attempt | `limit-below-deferred-open` | [entry](cause-opens-seen-from-outside.md) |
| K39 | A guest can pass home's `max_map_count` or strict overcommit, and then cannot come back | open; no new attempt | `mappings-pass-home` | [entry](cause-limits-of-two-kernels.md) |
| K40 | A held process dies of a signal that it would natively have handled, if it needs over 100 ms of CPU time to set the handler, first sleeps or reads a pipe or a new file, or the signal is a real-time one | mended in part; the known issues have the rest | `held-sleeper-dies`, `held-in-long-queue-dies`, `held-under-limit-dies` | [entry](cause-debt-by-the-clock.md) |
| K41 | A child's exit signal can end or stop its own job's keeper | mended | `exit-signal-kills` | [entry](bugs/exit-signal.md) |
| K42 | When a node's address changes, the processes on it or away from it are lost | mended | `address-change-kills`, `old-address-taken` | [entry](desktops.md) |
| K43 | A home that is suspended for over 10 minutes loses its guests, without `--recover` | mended in part; the known issues have the rest | `long-suspend`, `unannounced-suspend` | [entry](desktops.md) |
| K44 | Under `--recover` a starved runner digests a large call in one go, and could be taken for silent | mended | `large-digest` | [entry](cause-large-calls-copied-whole.md) |
| K45 | A store from outside the job shows only once its writer has closed the file: on overlayfs, under `/usr`, without BPF, or in a large file on tmpfs | mended in part; the known issues have the rest | none: two tries on overlayfs did not show it, `stored-on-overlay`, `stored-under-usr`, `stored-without-bpf`, `stored-through-same-descriptor`, `stored-to-installed-library`, `stored-to-tmpfs-code-without-bpf` | [entry](cause-changes-without-events.md) |
| K46 | Changed pages outlive a truncation that has been undone, on a server or after an `mprotect` away | mended in part; the known issues have the rest | `regrown-after-mprotect`, `regrown-by-job-on-server`, `regrown-on-server` | [entry](cause-changes-without-events.md) |
| K47 | A library on a server that is rewritten in place shows old bytes for 250 ms more; so does data if the server takes over a second, or on FUSE without `allow_other` | mended in part; the known issues have the rest | `library-changed-on-server`, `changed-on-slow-server`, `changed-on-private-mount` | [entry](cause-changes-without-events.md) |
| K48 | A private mapping misses `FUSE_NOTIFY_STORE`; so does any read if the daemon bears a trusted name | mended in part; the known issues have the rest | `server-store-in-private-map`, `server-store-in-small-map` | [entry](cause-stores-by-fuse-daemons.md) |
| K49 | A guest misses a change that it has just been told of, if the teller saw it before the changing call returned | mended in part; the known issues have the rest | `told-before-event`, `told-before-link-event` | [entry](file-cache.md) |
| K50 | `stat` on a host lacks what inotify does not report: a time of access set by `mmap`, blocks after writing back, `chattr` | mended in part; the known issues have the rest | `status-without-event`, `written-back-unseen` | [entry](leased-view.md) |
| K51 | `/proc/PID/fd` lacks a guest's newest file, and `maps` its newest mapping, to a reader outside the job | mended in part; the known issues have the rest | `newest-mapping-unseen`, `newest-library-unseen` | [entry](cause-opens-seen-from-outside.md) |
| K52 | `lsof` and `fdinfo` show an old position; an outsider's `pidfd_getfd` does not share it | mended in part; the known issues have the rest | `old-position-shown`, `position-not-shared` | [entry](file-cache.md) |
| K53 | A read changes its buffer past the count that it returns, in a race with another read or a truncation | mended in part; the known issues have the rest | `read-past-count`, `cut-in-cached-read` | [entry](file-cache.md) |
| K54 | Two sockets of roam's show in the deputy for a moment, if a deferred open's name has changed | open; no new attempt | `deputy-shows-sockets` | [entry](cause-opens-seen-from-outside.md) |
| K55 | An untold guest reads old bytes or status for a trip, 250 ms after a mount, and 5 s in a cut; for 0.15 s on NFS under `--look-ahead` | open; the exact way was measured, and not taken | `old-bytes-in-cut` | [entry](file-cache.md) |
| K56 | A file system cannot be unmounted for 20 s after the last guest; watchers see the keeper's opens and reads | mended in part; the known issues have the rest | `cache-blocks-unmount`, `idle-mount-let-go` | [entry](file-cache.md) |
| K57 | A direct read at a file's end does not fill the rest of its last block as natively | open; no new attempt | `direct-read-tail` | [entry](call-table.md) |
| K58 | A threaded process that has just been held gets a queued signal, or its value, that was sent while it ignored that signal (P19) | mended | `held-gets-old-value` | [entry](outside-check.md) |
| K59 | A held process runs and writes for up to 0.9 s of CPU time after a fatal signal, and can act on names, folders, `/proc`, shared memory or clocks that are newer (B6) | mended in part; the known issues have the rest | `held-writes-after-signal` | [entry](cause-news-while-catching-up.md) |
| K60 | After a bare SIGCONT a closed descriptor is looked up again, a `recvmmsg` message is short, a registered timeout starts again, and a FUSE read or write is interrupted | open; no new attempt | `sigcont-shortens-message` | [entry](cause-bare-sigcont.md) |
| K61 | A FUSE server hears of a bare SIGCONT during a close | open; argued incurable | `sigcont-in-close` | [entry](cause-bare-sigcont.md) |
| K62 | A FUSE server is told to give up a close, an `fsync` or a `mkdir`: at exit, in a thread's exec, or if mounted after the job began | open; no new attempt | `interrupted-on-late-mount` | [entry](bugs/interruptible-exec.md) |
| K63 | After a move a blocked call looks up again a closed descriptor of 1024 or more; so does a wait for a file's lock | open; no new attempt | `high-descriptor-closed` | [entry](cause-vain-wakes.md) |
| K64 | A signalfd finds an ignored signal that is not blocked, which can also cut a wait | open; no new attempt | `signalfd-finds-ignored` | [entry](cause-bare-sigcont.md) |
| K65 | An ignored but blocked signal never cuts another thread's call short, as natively it does | open; no new attempt | `blocked-ignored-cuts-nothing` | [entry](attacks-on-the-causes.md) |
| K66 | A second signal for a shielded thread is discarded along with a stale ignored one | open; no new attempt | `second-signal-dropped` | [entry](attacks-on-the-causes.md) |
| K67 | A resumed timed wait borrows 64 bytes below the red zone | open; no new attempt | `borrowed-by-many` | [entry](bugs/borrowed-stack.md) |
| K68 | `SO_RCVTIMEO` and `VTIME` can last twice as long after a move; `epoll_wait` and `sigtimedwait` give no EINTR after a stop | mended in part; the known issues have the rest | `stop-without-eintr`, `timeout-doubled-by-move`, `stop-in-move` | [entry](cause-vain-wakes.md) |
| K69 | A job that has never been held or spread can see the state `t`; a sleeper can show `R` | open; no new attempt | `traced-state-shown` | [entry](cause-states-and-queues.md) |
| K70 | An `EPOLLEXCLUSIVE` event wakes a second waiter during a move | mended in part; the known issues have the rest | `exclusive-in-move` | [entry](cause-states-and-queues.md) |
| K71 | A signal for one thread goes to the first: without BPF, by `sigqueue` to a stopped thread, or after a signalfd took one | open; no new attempt | `queued-for-stopped-thread` | [entry](cause-unseen-senders.md) |
| K72 | Before Linux 6.13, without BPF, or once the first thread has exited, threads run on for 100 µs after a fatal signal | open; not reproduced | none yet | [entry](cause-unseen-senders.md) |
| K73 | A guest takes a semaphore, or sees a store, before it handles an earlier SIGINT | open; no new attempt | `ctrl-c-from-past-holder` | [entry](cause-delayed-interrupts.md) |
| K74 | A few writes that the keeper makes can follow another process's `kill` | mended | `writes-after-kill` | [entry](direct-writes.md) |
| K75 | A SIGCONT at the brake's page fault names the keeper as its sender, or is lost | mended | `brake-loses-sigcont` | [entry](cause-unbraked-growth.md) |
| K76 | A guest that is larger than its home sees only two signals of a storm for each call or 20 ms | open; no new attempt | `large-guest-loses-ticks` | [entry](cause-signal-storm-away.md) |
| K77 | A process that is killed for a hung server shows SIGKILL in `/proc/PID/stat`, a pidfd, a 32-bit wait, a later ring and to a subreaper, 4 s late | open; no new attempt | `hung-child-stat` | [entry](cause-fatal-signals-wait-for-the-tracer.md) |
| K78 | A pidfd is readable before a wait succeeds, for a parent inside the job | open; no new attempt | `early-pidfd-in-job` | [entry](cause-zombies-through-the-tracer.md) |
| K79 | The same for a parent outside the job | open; argued incurable | `early-pidfd-of-first` | [entry](cause-zombies-through-the-tracer.md) |
| K80 | A child that is killed while its host is silent is reported without its last CPU time | open; argued incurable | `silent-host-time` | [entry](cause-time-that-home-lacks.md) |
| K81 | `/proc/PID/stat` through a polled ring lacks time used away | open; argued incurable | `polled-ring-time` | [entry](cause-rings-read-unseen.md) |
| K82 | So do linked, flagged or registered reads, a signalfd's SIGCHLD through a ring, and an inherited signalfd | open; no new attempt | `flagged-ring-time` | [entry](cause-rings-read-unseen.md) |
| K83 | A CPU timer does not count the time that moves take | open; no new attempt | `timer-misses-moves` | [entry](cause-late-timer-signals.md) |
| K84 | Outside the job `ps`, `top`, `time` and profilers show a guest asleep, without memory or CPU time; `/proc/PID/mem` and `io` miss it (B7) | open; no new attempt | `guest-looks-idle` | [entry](self-views.md) |
| K85 | An `mremap` over two neighbours works where natively it fails; one that natively works can fail near a limit or with an unstoppable thread | open; no new attempt | `neighbours-joined-by-move` | [entry](cause-seams.md) |
| K86 | An inherited `/proc/PID/mem` misses a guest's memory, and a write through it is lost, if the holder is an orphan or a distant descendant | mended | `orphan-writes-memory` | [entry](cause-portals-given-away.md) |
| K87 | A limit that is set from outside reaches a guest up to 2 s late | open; no new attempt | `limit-comes-late` | [entry](cause-limits-of-two-kernels.md) |
| K88 | A body meets `max_map_count` sooner; `madvise` can give EAGAIN, and a stack find no room, for a host's limits | open; no new attempt | `fewer-mappings-away` | [entry](host-limits.md) |
| K89 | A vfork child born away with its own filter leaves `SS_DISABLE` | open; no new attempt | `filtered-vfork-stack` | [entry](cause-stored-stack-flags.md) |
| K90 | During a replay `/proc/PID` shows the deputy's memory; on the disk, `maps` shows a file | open; not reproduced | none yet | [entry](recovery.md) |
| K91 | Spare threads can get a process outside the job refused a fork | open; no new attempt | `spare-refuses-outsider` | [entry](cause-roams-own-children.md) |
| K92 | Work that a timer ends gets less far in a slowed replay | open; no new attempt | `replay-samples-in-race` | [entry](cause-unseen-wake.md) |
| K93 | A rewinding does not notice a process that reached into its pipes through `/proc` | mended in part; the known issues have the rest | `rewound-reached-pipe`, `rewound-taken-pipe`, `rewound-returned-token` | [entry](cause-racing-threads.md) |
| K94 | A program that asks with a `cpu_set_t` finds 1,024 CPUs; `/proc/PID/fd` shows a memfd; a kept `status` shows the real affinity | open; no new attempt | `cpu-list-in-memory` | [entry](cause-cpu-lists-by-name.md) |
| K95 | Open MPI fails about one replay in twenty that includes its start | open; no new attempt | `replay-lock-order` | [entry](bugs/replay-lock-order.md) |
| K96 | Racing threads are lost if the host fails between an effect and the next image; Go rarely recovers after a child or a Unix socket | open; no new attempt | `printing-threads-lost` | [entry](cause-racing-threads.md) |
| K97 | Leftover bytes in padding or an output buffer differ in the replay | mended in part; the known issues have the rest | `replay-stale-output`, `replay-stale-padding` | [entry](bugs/replay-stale-output.md) |
| K98 | Threads that poll by the cycle counter, or a static OpenBLAS, cost the recovery | open; no new attempt | `replay-of-cycle-poller` | [entry](bugs/replay-numpy-threads.md) |
| K99 | A replay fails if a mapped file on NFS or FUSE has been made unreadable | open; no new attempt | `replay-after-served-chmod` | [entry](cause-replay-after-chmod.md) |
| K100 | An outage of one or two hosts, one past `outage_seconds`, or a host with a new address costs the work since the image, though the body lives | open; no new attempt | `one-host-cut-redoes-work` | [entry](rejoining.md) |
| K101 | A job whose logs cannot be written fills its hosts' disks with early images | not reproduced; its test passes | `unwritten-log-images` | [entry](bugs/log-unwritten.md) |
| K102 | Lines typed ahead are lost if the kernel refuses `TIOCSTI`, or the job was stopped or edited them | open; argued incurable | `refused-type-ahead` | [entry](cause-relayed-terminal.md) |
| K103 | The writer of a shared input pipe cannot open `/dev/stdout` again | open; no new attempt | `shared-pipe-reopened` | [entry](bugs/shared-pipe-reopened.md) |
| K104 | A shell in a pipeline has no job control; a background read is stopped 200 ms late; a threaded one gets EINTR for setting modes | open; no new attempt | `piped-shell-job-control` | [entry](bugs/confined-job-control.md) |
| K105 | Through a pipe to `tee` a confined job can have the emulator type into the user's shell | open; argued incurable | `piped-question` | [entry](cause-relayed-terminal.md) |
| K106 | Its modes outlast a stop by 20 ms; without `IUTF8` the byte 0x9a makes an 8-bit emulator answer | open; no new attempt | `modes-outlast-stop` | [entry](cause-relayed-terminal.md) |
| K107 | A link that the user makes in a subfolder after the start can be reached under any name that the job chooses | open; no new attempt | `late-link-renamed`, `link-awaits-free-name` | [entry](cause-planted-links.md) |
| K108 | It has the network and home's loopback, reads typed keys, and can lower its user's other processes' priority (S8) | mended in part; the known issues have the rest | `confined-renices`, `confined-reaches-loopback` | [entry](confinement.md) |
| K109 | Without `--confine`, root on any host acts as the user at home (stated, and the default) | the stated boundary of trust | none yet | [entry](security.md) |
| K110 | A user's guests are lifted for up to 11.6 s, where 8 are promised | mended | named in [its file](bugs/two-rations-of-lifts.md) | [entry](bugs/blocked-runner.md) |
| K111 | A guest that takes over the stub can refuse to stop, read all its job's cache in spite of Landlock, and map a sibling's file on the disk | mended in part; the known issues have the rest | `contained-guest-reads-siblings` | [entry](security.md) |
| K112 | Subordinate IDs from a directory server, and each of a person's accounts, have shares of their own | open; no new attempt | `accounts-take-all-jobs` | [entry](daemon-limits.md) |
| K113 | A user can take the metrics' port, or a node's port of 1024 or more, while the unit is stopped | open; no new attempt | `metrics-port-taken` | [entry](daemon-limits.md) |
| K114 | Floods from over 256 addresses, from local users or from low ports cost a host its core; without TCP Fast Open a flooded host is hardly reached | open; no new attempt | none yet | [entry](daemon-limits.md) |
| K115 | Before Linux 6.16 a lingering socket stalls a daemon in its reload | open; no new attempt | none yet | [entry](bugs/lingering-socket.md) |
| K116 | A member can forge gossip, take every reservation, or fill a keeper's memory | open; no new attempt | none yet | [entry](security.md) |
| K117 | Only a runner's calls are paced, not its moves and hashing | open; not reproduced | none yet | [entry](daemon-limits.md) |
| K118 | A threaded or away parent with many lost children sees them late on a machine that is short of CPU time. Storms failed by up to 8.3 s; the cure proves no bound | open; no new attempt | `threaded-slow-reaper` | [entry](cause-turns-before-a-parent.md) |
| K119 | A large parent that is recalled for a changed file is frozen for the whole copy | open; no new attempt | `recalled-large-writer` | [entry](bugs/recalled-writer.md) |
| K120 | Parents that wake for lost children on a full home are held again | open; no new attempt | `woken-parents-held` | [entry](bugs/hungry-parents.md) |
| K121 | A guest on the disk gets only so far with a handler or a lost child | open; no new attempt | `handler-stalls-on-disk` | [entry](bugs/parent-on-disk.md) |
| K122 | Queued signals back up for seconds in a crowd under `--on` or `--shuffle` | open; no new attempt | `queued-in-crowd` | [entry](bugs/queued-in-crowd.md) |
| K123 | Large calls from two slow hosts delay a third's calls and handlers | open; no new attempt | `slow-neighbours-no-room` | [entry](bugs/two-slow-neighbours.md) |
| K124 | A process that cannot be copied while it runs is frozen for a whole move; a large parent for 4 s at its second fork | open; no new attempt | `second-signal-waits` | [entry](prompt-signals.md) |
| K125 | A guest that leaves a busy owner gets almost no CPU time for handlers; one that uses `sigwait` is not sped up | open; no new attempt | `leaver-handles-late` | [entry](prompt-signals.md) |
| K126 | On a flooded link a guest may run nothing but handlers; under saturation signals took 22.7 s | open; no new attempt | `only-handlers-run` | [entry](long-checks.md) |
| K127 | On a crowded home with a fraction of a core a move takes a minute to begin, and signals wait. Cause unknown | open; no new attempt | none yet |  |
| K128 | A move to a host with a slow link is not called off: 18 of 240 simulated storms | open; an attempt failed | `work_never_waits_behind_a_slow_move` | [entry](cause-stuck-moves.md) |
| K129 | A job that appends 1,000 times a CPU second kept 25 cores of 500 machines. Cause unknown | open; no new attempt | none yet | [entry](night-on-machines.md) |
| K130 | Newborns fill some hosts twice and leave others empty; a job's last processes stay on a slow host | open; not reproduced | none yet | [entry](five-hundred-cores.md) |
| K131 | One home took 96 s to fill 1,000 nodes; a night on 300 broke promises 4 and 5. The machine was overloaded | open; no new attempt | none yet | [entry](earlier-benchmarks.md) |
| K132 | Guests on another job's home are nearly starved | open; no new attempt | `guest-starves-on-home` | [entry](bugs/starved-on-a-home.md) |
| K133 | A granted core that is half idle runs no other job | open; no new attempt | `half-idle-core` | [entry](bugs/granted-core-idle.md) |
| K134 | A family that has been on the disk no longer fits, and takes turns; a spinner makes way after five minutes | open; no new attempt | `family-on-disk` | [entry](bugs/family-on-disk.md) |
| K135 | Chatty workers are sent away, and the job is slower than at home alone | open; no new attempt | `callers-slower` | [entry](futile-guests.md) |
| K136 | Processes that share memory (SQLite, `mpirun`) take 1.7 times as long once some leave | open; no new attempt | `sharers-slower` | [entry](shared-memory.md) |
| K137 | A process with more threads than any host has cores changes hosts every 20 s | mended | `wide-process-wanders` | [entry](placement.md) |
| K138 | An owner's memory was free only after 149 s, where the aim is 60 | open; not reproduced | none yet | [entry](night-on-machines.md) |
| K139 | A body that home has given up can run for up to 10 s after its host's pause (B1) | open; an attempt failed | `lost-body-runs-on` | [entry](leases.md) |
| K140 | After home's suspend a host's clocks are up to a lease ahead (B8) | mended in part; the known issues have the rest | `clock-after-suspend`, `clock-after-stopped-machine` | [entry](clock.md) |
| K141 | A job passes `--max-cores` for a moment; a `manual` node ignores it | mended in part; the known issues have the rest | `manual-ignores-max-cores`, `start-passes-max-cores` | [entry](placement.md) |
| K142 | The list of unfinished processes trails by 2 s, by 30 s after a power cut, and while no daemon runs | open; no new attempt | `newest-not-listed` | [entry](unfinished-processes.md) |
| K143 | After a power cut a job has no timeline and old counts | open; no new attempt | `power-cut-timeline` | [entry](bugs/power-cut-status.md) |
| K144 | `roam why --job` sees one second and first threads only | open; no new attempt | `why-blames-trips` | [entry](what-limits-a-job.md) |
| K145 | Running jobs' files do not count against the 256 MB; metrics miss CPU time while no daemon runs | open; no new attempt | `metrics-miss-time` | [entry](job-records.md) |
| K146 | Until a user's name is looked up, his job counts as another user's; a host holds unmapped files against his share | open; no new attempt | `unmapped-files-fill-share` | [entry](daemon-limits.md) |
| K147 | A cluster with an old authority shows root only the command lines of hosted jobs | open; no new attempt | `old-authority-hides-commands` | [entry](enrolment.md) |
| K148 | Two tests of `placement::disk` each once found no body | open; no new attempt | none yet | [entry](bugs/no-body-on-disk.md) |
| K149 | `crash-floods-link` failed 1 of 7: one host worked for 54% of the time | open; no new attempt | none yet | [entry](tracing-threads.md) |
| K150 | `precopy::no_change_to_memory_is_missed` failed once. Causes were mended, but it is not known that the test met one of them | open; no new attempt | none yet | [entry](pre-copy.md) |
| K151 | `threads-fork-after-kill` failed 1 of 80; which race its repair closed is not known | open; no new attempt | none yet | [entry](cause-zombies-through-the-tracer.md) |
| K152 | `unfinished_messages` and `hot_calls` failed once, and `closed-in-accept` 1 of 84; each was repaired by reading alone | open; no new attempt | none yet | [entry](tracing-threads.md) |
| K153 | `home-filled-at-once` is rarer, and not mended | open; no new attempt | none yet | [entry](bugs/trusted-allocation-kills.md) |
| K154 | `processes_that_would_fill_their_home_at_once_take_turns` failed once with the brake: all three were held half grown | open; no new attempt | none yet | [entry](cause-unbraked-growth.md) |
| K155 | One hang of a pool after Ctrl-C was never explained | open; no new attempt | none yet | [entry](cause-delayed-interrupts.md) |
| K156 | A rejoining took 7 s after an outage of 10 s; relays timed out when pieces were fetched side by side. Neither cause is known | open; no new attempt | none yet | [entry](rejoining.md) |
| K157 | A runner was blocked once; the cause is not proved | open; no new attempt | none yet | [entry](bugs/blocked-runner.md) |
| K158 | `thread_churn` ended once by SIGPWR under a load of 450 | open; no new attempt | none yet | [entry](bugs-found-by-faults.md) |
| K159 | CPython's `testSendmsgDontWait`, `testSendmsgTimeout` and a `test_reset` each failed once | open; no new attempt | none yet | [entry](outside-suites.md) |
| K160 | `replay-slow-phase` fails 1 of 8 on shared cores | open; no new attempt | none yet | [entry](bugs/replay-slow-phase.md) |
| K161 | Some 60 guests still slept after 50 s on 500 cores | open; no new attempt | none yet | [entry](five-hundred-cores.md) |
| K162 | The simulated storm fails at `STORMS=10`; the test has the first eight seeds | open; no new attempt | `work_never_waits_behind_a_slow_move` | [entry](cause-stuck-moves.md) |
| K163 | Under `--recover` it excuses a loss beside another node's crash, a lingering body, a late SIGPWR, and a step that is run twice in a short cut. It allows signals 10 s | mended in part; the known issues have the rest | none yet | [entry](stricter-checks.md) |
