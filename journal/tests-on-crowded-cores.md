# Tests on crowded cores

CI failed on two tests that had passed before. To find such failures sooner, the suite was run twice with 14 tests at once on 16 cores, and the cases with two on every four cores.
Others were seen beside builds, with up to 14 labs on four cores. No limit or workload was changed.

| test | what happened | cause |
|---|---|---|
| `small_programs::ipc::shared_memory`, in CI | a process was lost | [mended](bugs/waiter-at-filter-stop.md) |
| `random_calls::of_threads_..._at_home`, in CI | a transcript differed | [not found](bugs/random-threads-differ.md) |
| `neighbours::users_who_fill_a_host_together...` | another user's guest was killed | [mended](bugs/users-limits-overlap.md) |
| `a_home_paused_for_60_s...` | a guest was lost | [mended](bugs/paused-link-seems-idle.md) |
| `large-growers-wait` | over its 25 s | [mended](bugs/large-growers-wait.md): it takes 9 to 10 s |
| `signals-for-held` | a shell and its child outlived Ctrl-C, in 3 of 24 runs | probably the shell was forking just then |
| `cpython::test_subprocess_a::away` | not over after 540 s, with 4 s of CPU time | not found: a starved guest or a hang. 2,900 like spawns did not hang |
| `why::it_tells_a_process_that_waits_for_home...` | `roam why` never said that the core was shared | not found; 190 more runs passed |
| `shutdown-without-home-daemon` | a guest was lost | [two races](bugs/shutdown-without-home-daemon.md), found in a log and by reading |
| `placement::starts::so_are_many...` | 5 of 17 runs, with six labs on four cores | not found |
| `summary::a_long_job...`, `split::a_program_that_only_home_has...`, `crash-floods-link`, `timer_signals`, `neighbours::runners_that_answer...`, `owner::the_owner_has_the_core...` | once each | they measure a node's share of a core, which other labs took |
| `image-on-drained-holder`, `replay-beside-idle-node`, `parents-pass-max-cores`, `ctrl-c-hangs-pool`, `wide-process-wanders` | once each, the first three in their set-up | not looked into |
| `reserve-kills-guest` | its emulated kernel stalled, once | not looked into |
| `make check-package` | an emulated machine did not wake from its suspend, in the one run at 2a483ff2. The last four steps did not run | not found |
