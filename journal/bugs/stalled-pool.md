# A pool of 600 workers stood still on idle nodes

## How it showed
Twenty tasks that natively take a second had not ended after 30 s.

## Cause
When a pool wakes, all its sleepers are held, and with them the one that is next at the queue's lock. They were let go in the order of their births, about seven a second.
More generally, placement guesses which processes can wait, and nothing stood behind a wrong guess. [chains-never-start](chains-never-start.md) and
[timeout-while-held](timeout-while-held.md) have that cause too.

## Fix
Every held process gets *turns* (`sched/src/job/turns.rs`). For the rest of placement it stays held, so it keeps its place in the queue and can get a core at any time.

- The first turn comes after a second. Then they go round, within 4 s if turns of 3 ms allow that. They take a quarter of home's cores, or all that are idle.
- A turn is measured in CPU time, so a sleeper keeps its turn and asks for no core. Each that falls asleep makes room for one more turn at a time. So the number doubles
  until a process uses up its turn, and hundreds of sleepers are through in a few samples.
- A child or a new program that begins in a turn does not wait another second.
- Memory is what limits turns. One ends after 16 MB of growth. Those that grow may take a quarter of home's spare memory together. While the queue moves, all that they take
  will have to cross the link, so they get only 4 MB a second, the youngest first. It counts as moving until it has stood still for 5 s, or for a minute
  if it would take over 1 GB. A free core at home goes to the one of a kind that has grown most.

So a process that grows can still go without turns: when that quarter is used up, or while the queue moves towards it. Both limits were [eased later](growers-wait.md).

## Test
`tests/cases/stalled-pool`, which passed ten times in ten, and `held_processes_get_turns_` in `sim/tests/placement.rs`.

## Cost
While processes are held, those with a core at home lose up to a quarter of it to them. A job with `--max-cores` can use a tenth of a core more.
Some processes leave larger. Over five seeds the simulator's small night sends 14% more bytes than without turns, and its median efficiency falls from 0.913 to 0.906.
The simulated sweep sends no more: 238 MB on average over twelve seeds, against 248 MB.

## Attacks
The first version made the small night fall to 0.89, and the sweep send 16% more. Both had one cause: the youngest grew in their turns, and so the last wave had to wait for the link.
A queue of long processes also counted as stuck during its first wave, in which all of it then grew. Now home's cores go first to those that have grown (`refill.rs`),
and a queue that would take over 1 GB counts as moving for a minute. Sending the grown ones early to any host did not help. The sweep's test, which that version had
loosened, has its old limits again. One seed of the night varies by about 0.01, so its limit of 0.9 is near: one of the five seeds misses it, with turns and without.

By reading, several turns at once could each have filled an allocation for which there was room only once. A turn now needs room for its allocation once for each of home's cores,
beside what others have allocated. No test shows that. Twenty-three processes of 70 and 120 MB on nodes of 400 MB, after one of 300 MB, all ended well.

`tests/cases/short-read-waits` showed a new bug: a newborn that allocated more in its turn than any node had was never tried, and stayed held. Trials now leave such an allocation out.

A second reader checked the new test of the memory for turns, which went from 30 to 90 simulated seconds: its upper limit is stricter, since the peak is taken over longer, but its lower limit now allows turns three times as long to fill a tenth of home, as the minute's wait requires.
