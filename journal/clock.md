# Home's clock on a host

## The problem
A reading away must lie between readings at home before and after it, and never run backward, across moves and between
processes that talk through home. Programs read clocks millions of times, through the vDSO, where no filter sees it.

## The options
Best of five, in a lab, on an overloaded machine. Natively a reading takes 28 ns.

| where the reading is made | cost | exact? |
|---|---|---|
| at home, as a forwarded call (measured with `getppid`) | 123 µs | yes |
| in the runner | 25 µs | yes |
| in the stub, from a page that the runner publishes | 0.30 µs | yes |
| in the host's vDSO, with a time namespace | not built | no: it cannot shift the wall clock, nor follow drift |

An *estimate* of home's clock, as NTP makes, is ahead half of the time. A program could then write a file whose time is
earlier than its last reading. So the stub computes a *lower bound*: the last stamp from home, plus the host's raw time since,
less one part in 512. The price is a lag of one trip from home, and up to 0.5 ms more between the lease's renewals.

All these lines have the same slope, so the best so far is a single number that only rises. The stub needs no lock and
keeps no state. It reads the host's clock by a real call, because `rdtsc` is trapped, and that call is most of the 0.30 µs.

## Details that took thought
- **Coarse clocks** trail the fine ones by a tick, but by up to five when the timekeeping core is stalled. Their line is six
  ticks behind, and never below the last stamp.
- **A move or a signal inside the stub.** Stepping out of it takes a stop for each instruction. The stub's functions save
  their arguments first instead, so the runner can roll a thread back to the vDSO's entry, which means the same everywhere.
- **A move inside the real vDSO** has no such way back, so there the keeper does step.
- **Futex deadlines** are in home's time but sleep in the host's kernel. The runner converts them, and a wait that ends
  early by home's clock is made again.
- **CPU time** is the sum of what the home kernel and each host counted. Reading it at home takes two ptrace stops, 32 µs
  against 0.5 µs natively, even in a process that has never left. That is the dearest thing that roam does at home.

## Marked cases for what is left
`tests/cases/clock-after-stopped-machine` shows a reading that is over 3 s ahead after all of home's clocks have stood still.
