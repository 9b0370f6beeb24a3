# Bugs that have been worked on

Each file says how a bug showed, its cause, the fix, its test and its cost. Bugs that nobody has worked on yet are in the [README](../README.md#known-issues).
[The outside check](outside-check.md) and [the cost of the fixes](cost-of-fixes.md) have files of their own.

| bug | what it was |
|---|---|
| [aimed-signals](bug-aimed-signals.md) | A signal for one thread went to the first |
| [attach-in-return](bug-attach-in-return.md) | Pages on their way home landed in a System V segment |
| [big-reads](bug-big-reads.md) | Large calls filled home's memory |
| [big-results](bug-big-results.md) | Blocked writes filled home's memory |
| [blocked-but-killed](bug-blocked-but-killed.md) | A process died of a signal that it had blocked |
| [blocked-runner](bug-blocked-runner.md) | A guest that kept blocking its runner took the owner's core |
| [body-beside-replay](bug-body-beside-replay.md) | A body woke from its host's pause and ran beside its replay |
| [cached-input-kills](bug-cached-input-kills.md) | Runners' file caches filled a host |
| [cancelled-cpu-timer](bug-cancelled-cpu-timer.md) | A CPU timer's signal came after the timer was cancelled |
| [child-signal-thread](bug-child-signal-thread.md) | SIGCHLD went to an idle thread |
| [confined-in-tmp](bug-confined-in-tmp.md) | A confined job lost what it wrote in its working folder |
| [confined-input-pipe](bug-confined-input-pipe.md) | A confined job could write to its input |
| [confined-outsiders](bug-confined-outsiders.md) | A confined job had a hold on its user's other processes |
| [continued-twice](bug-continued-twice.md) | A process that was stopped just after a SIGCONT ran on |
| [covered-mapping](bug-covered-mapping.md) | Private memory that was mapped over a file left it mapped at home |
| [cpu-timer-twice](bug-cpu-timer-twice.md) | A one-shot CPU timer fired twice |
| [ctrl-c-hangs-pool](bug-ctrl-c-hangs-pool.md) | Ctrl-C hung a Python pool |
| [ctrl-c-lost](bug-ctrl-c-lost.md) | Held Python workers did not hear Ctrl-C |
| [ctrl-c-miscounted](bug-ctrl-c-miscounted.md) | A delayed Ctrl-C was lost or doubled |
| [cut-source-set-up](bug-cut-source-set-up.md) | `matrix::cut::source` failed while it was setting up (**open**) |
| [deleted-scratch](bug-deleted-scratch.md) | The keeper held every mapped file until the job ended |
| [exec-adds-time](bug-exec-adds-time.md) | User and system time exceeded the CPU clock after an exec away |
| [exec-cpu-timer](bug-exec-cpu-timer.md) | CPU timers were lost in an exec |
| [exec-takes-registers](bug-exec-takes-registers.md) | A set-uid program got the registers of the thread that it replaced |
| [fork-after-kill](bug-fork-after-kill.md) | A child outlived a signal to its group |
| [held-outruns-kill](bug-held-outruns-kill.md) | A held process with threads outran a fatal signal |
| [held-state-lock](bug-held-state-lock.md) | Any user could keep the daemon from starting |
| [home-filled-at-once](bug-home-filled-at-once.md) | Processes that fill their home at one instant were killed |
| [interruptible-server](bug-interruptible-server.md) | A move or an ignored signal made a FUSE server give a write or a close up |
| [keeper-descriptors](bug-keeper-descriptors.md) | A keeper without descriptors dropped calls |
| [kept-on-server](bug-kept-on-server.md) | A folder on a file server could not be removed |
| [killed-but-succeeds](bug-killed-but-succeeds.md) | A process that had been sent SIGTERM exited with 0 |
| [last-memory-hang](bug-last-memory-hang.md) | One large simulation was held for ever on an idle home |
| [late-child-handler](bug-late-child-handler.md) | A threaded parent never got its SIGCHLD |
| [late-growth](bug-late-growth.md) | A guest that grew fast was killed |
| [main-thread-signal](bug-main-thread-signal.md) | A process's signal went to another thread than Linux would have chosen |
| [nested-confine](bug-nested-confine.md) | Confinement or a list of hosts was dropped without a word |
| [no-body-on-disk](bug-no-body-on-disk.md) | Two tests of `placement::disk` found no body (**open**) |
| [pidfd-waitpid](bug-pidfd-waitpid.md) | `waitpid` found nothing although the child's pidfd was readable |
| [planted-link](bug-planted-link.md) | A link that a confined job has left leads its user's shell outside (**open**) |
| [poisoned-cache](bug-poisoned-cache.md) | One home could change a library that another home's job had mapped |
| [profile-wrong-thread](bug-profile-wrong-thread.md) | A profiler's signals all went to the main thread |
| [recvmmsg-hangs](bug-recvmmsg-hangs.md) | A `recvmmsg` that had timed out was made again |
| [regrown-map](bug-regrown-map.md) | Changed pages of a private mapping outlived a truncation |
| [replaced-mapping](bug-replaced-mapping.md) | A process could not come home after it had mapped one file over another |
| [replay-after-many-maps](bug-replay-after-many-maps.md) | One process's many files made all others unrecoverable |
| [replay-after-reset](bug-replay-after-reset.md) | A reset link started a replay beside the old body |
| [replay-beside-dying-runner](bug-replay-beside-dying-runner.md) | A replay could begin before a dying runner's bodies were killed |
| [replay-later-limit](bug-replay-later-limit.md) | A replay began under the limits that the process had later |
| [replay-on-slower-host](bug-replay-on-slower-host.md) | A replay on a slower host stopped a worker that had finished in time |
| [replay-skips-work](bug-replay-skips-work.md) | A replay left out work that a signal or another thread had ended |
| [resized-window](bug-resized-window.md) | The first ignored signal cut a threaded process's call short |
| [return-at-limit](bug-return-at-limit.md) | A process at its `ulimit -v` could not come home |
| [rewritten-input](bug-rewritten-input.md) | A program that overwrote its mapped input left it empty |
| [sanitizer-lost](bug-sanitizer-lost.md) | A program built with a sanitizer was lost |
| [sibling-left-behind](bug-sibling-left-behind.md) | One of three processes on two cores could fall far behind |
| [signal-kills-held](bug-signal-kills-held.md) | A signal killed held processes that would have handled it |
| [signalled-too-late](bug-signalled-too-late.md) | A test signalled a process that had already ended |
| [stale-cpu-listing](bug-stale-cpu-listing.md) | Fair shares looked unfair in `roam jobs` |
| [stale-mapping](bug-stale-mapping.md) | A file that was written through a mapping kept its old hash |
| [starved-calls](bug-starved-calls.md) | A runner with a small part of the CPU never took up a call again |
| [starved-guests-lost](bug-starved-guests-lost.md) | A busy owner cost honest guests their lease |
| [stuck-guest](bug-stuck-guest.md) | A guest could take the owner's CPU time |
| [terminal-read](bug-terminal-read.md) | An ignored signal cut a raw terminal's read short |
| [truncated-map](bug-truncated-map.md) | A process could not come home to a file that had shrunk |
| [twin-files](bug-twin-files.md) | Home served a file from its overwritten twin |
| [typed-after-prompt](bug-typed-after-prompt.md) | A confined job read what was typed after it had ended |
| [unfinished-calls](bug-unfinished-calls.md) | Four calls were not resumed exactly |
| [unmap-and-fork](bug-unmap-and-fork.md) | A child had a mapping that its deputy lacked |
| [untraced-child](bug-untraced-child.md) | An untraced child could not write, sleep or exec |
| [workers-go-back-and-forth](bug-workers-go-back-and-forth.md) | Workers that run commands went back and forth |
| [write-under-timer](bug-write-under-timer.md) | A large write under a timer never returned |
| [young-workers-killed](bug-young-workers-killed.md) | Workers that filled their home in their first moments were killed |
