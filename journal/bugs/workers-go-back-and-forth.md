# Workers that run commands went back and forth

## How it showed
`spreading::workers_that_run_a_command...` failed in 13 of 120 runs on slow virtual machines, and in 1 of 68 with four labs on six cores.
Traces of the scheduler showed a move every two or three seconds, for as long as the job ran.

## Cause
Three things kept the workers from being on three nodes at once.
- Away, a worker keeps about a third of its speed, since each command needs home's only core. After the least stay of 2 s it came back for half of that core.
  Home then had too much to run and sent another away, sometimes in the same decision.
- A job hears of idle cores only once it has asked for them. Before that it took its queue for the last wave, and put a second worker
  on a host that it had already, while another node was idle.
- If a process vforked just as it was halted for a move, the child was parked. The parent cannot stop until the child has exec'd, so both stood
  still for 2 s, and then the move failed.

## Fix
- A process that its calls only slow stays away for 10 s before it takes part of a core at home. An idle core there, or a process that mostly reads and writes, is as before.
- A running process shares another place's cores only after its job has asked for idle ones for half a second.
- A halt for a move is given up as soon as there is a vfork child, and the move is tried again as usual.

## Test
`a_slowed_caller_returns_to_a_full_home_but_not_at_once` in `crates/sched`, and `races::a_move_that_meets_a_vfork_...`. The second rule has only the spreading test.
That then passed 112 of 112 runs with six labs on four or six cores, and a replica 76 of 76. The slowest took 14 s of the 30 allowed.

## Cost
Speed: in a last wave, a caller can be slow for 8 s longer before it shares home, and a move to a shared core begins half a second later.
