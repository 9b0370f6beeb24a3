# `MAP_POPULATE` got a process killed

## How it showed
A guest that took 1,200 MB with `MAP_POPULATE` on a host of 1 GB was killed there. So was one that did so on a home of 1 GB beside an idle host.

## Cause
A process is paused or held by a ptrace stop, and no stop interrupts a call that fills memory. `MADV_POPULATE_WRITE` is another.

## Fix
Away, both calls go to the runner, which fills the memory in steps of 4 MB and so can pause the guest between them (`host/src/body/calls/populating.rs`).
If the guest has to wait for room or to leave, `madvise` is made again later. `mmap` returns, as it natively does when it cannot fill everything.

At home, the keeper takes the flag off an allocation that does not fit, and puts the register back when the call ends.

## Test
`tests/cases/populate-kills` and `populate-at-home`.

Four tests of `suite/security` used `MAP_POPULATE` to make the kernel kill, and check that only the culprit dies. They now make the same calls from the stub's gate, as a
hostile guest can, so that the runner does not see them. Their sizes and assertions are unchanged.

On cgroup v2, in an emulated machine and with longer time limits, both cases passed in one run each.

## Cost
Away, each such call stops for the runner, and once more for every 4 MB. Where memory is short, `mincore` can show that not all was filled.

## Attacks
A second reader checked the four changed tests. They make the same calls with the same sizes, and still require that the kernel kills and that only the culprit dies, so they are as strict.
The gate now allows `MADV_POPULATE_WRITE`. That opens nothing: a guest could make that call from anywhere before, and can still fill memory unseen by `mmap` from the gate, within its hard limit.
