# Guests were lifted for up to 16 s, where 8 are promised

**Found by** a model mending [a blocked runner's lifts](blocked-runner.md). It saw 11.6 s.

**Cause.** Slow steps and blocked runners had 8 s each. Also, `rush` lifted before it looked at the runner's ration. If that was spent, the watchdog neither charged nor ended that lift.

**Fix.** All lifts are charged to one ration. Slow steps stop at 5 s. Beyond 5.5 s the guests rest, and only a lease at stake gets a lift. A rush lifts only within the ration, and the watchdog takes that lift over.

**Rejected.** One sum with the old thresholds would make guests rest after 4 s of honest freezing. A limit of 4 s for steps would leave no lift for parking the guests of a blocked runner.

**Test.** `slow_steps_and_a_blocked_runner_share_one_burst_of_which_some_is_kept_for_the_lease` checks the rule. No case measures the sum on a running host, or the rush.

**Cost.** Slow steps have 5 s where they had 8, so some hundreds of starved guests leave more slowly. The reserve for a lease is 2.5 s at worst, where it was 4 s.
