# A core stayed granted twice on a wide host

## Cause
A node [lends a core that its job leaves idle](bugs/granted-core-idle.md), until it sees that job use it. With nine cores granted of eight, the kernel gives the first job 7.1, which still looks like an idle core.

## Options
| option | |
|---|---|
| hold the job's use against its part by weight | it cannot tell 7.0 from 7.1. Not built |
| **the claim says how many cores the job would keep busy** | the job knows that from its guests' wait for a core. One that lies gains only what it could have by spinning |

So the second grant ends at the next claim, within about 2 s. Guests that wait for home for longer than they compute do not count as busy.
The test is `crates/sched/tests/lent_cores.rs`.
