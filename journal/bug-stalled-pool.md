# A pool of 600 workers stood still on idle nodes

## How it showed
Twenty tasks that natively take a second had not ended after 30 s.

## Cause
When a pool wakes, all its sleepers are held, and with them the one that is next at the queue's lock. They were let go in the order of their births, about seven a second.
More generally, placement guesses which processes can wait, and nothing stood behind a wrong guess. [chains-never-start](bug-chains-never-start.md) and
[timeout-while-held](bug-timeout-while-held.md) have that cause too.

## Fix
Every held process gets *turns* (`sched/src/job/turns.rs`). For the rest of placement it stays held, so it keeps its place in the queue and can get a core at any time.

- The first turn comes after a second. Then they go round, within 4 s if turns of 3 ms allow that. They take a quarter of home's cores, or all that are idle.
- A turn is measured in CPU time, so a sleeper keeps its turn and asks for no core. Each that falls asleep makes room for one more turn at a time. So the number doubles
  until a process uses up its turn, and hundreds of sleepers are through in a few samples.
- A child or a new program that begins in a turn does not wait another second.
- Memory is what limits turns. One ends after 16 MB of growth. Those that grow may take a quarter of home's spare memory together. While the queue moves, all that they take
  will have to cross the link, so they get only 4 MB a second, the youngest first.

So a process that grows can still go without turns: when that quarter is used up, or while the queue moves towards it.

## Test
`tests/cases/stalled-pool`, and `held_processes_get_turns_` in `sim/tests/placement.rs`.

The simulated sweep's test allowed 300 MB of moves. That was within the chance of its last wave: without turns, twelve seeds gave 143 to 393 MB, and with them 176 to 415 MB.
It now allows 150 MB before the last wave, which is what shows that processes leave young, and 500 MB in all.

## Cost
While processes are held, those with a core at home lose up to a quarter of it to them. Some leave larger: the simulated sweep sends 40 MB more on average, or 16%.
A job with `--max-cores` can use a tenth of a core more.
