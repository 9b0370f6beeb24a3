# The test programs and the benchmark

## The problem
Rule 2 lets any process go home, and at home every test passes. A suite that only compares output would therefore pass
on a roam that never moves anything. A benchmark has the like weakness: a native run that is slowed, or a job that does
less work than it claims, flatters the figure.

## Choices
- **Written first.** The programs in `tests/programs` and the tests of the split were written from the promises, and
  passed natively, before there was a keeper.
- **Every test proves the trip.** It reads the job's moves, forwarded calls and CPU time away, and lists the reasons for
  which the program may go home. Any other reason fails it. Whatever may send a program home comes last in it, since all
  that follows would otherwise be checked at home.
- **Timeouts without a tight bound.** Signals and moves go on until the call ends, so a timeout that starts again never
  ends at all. The upper bound can then be seconds wide, and holds on a busy machine.
- **Fixed work.** The benchmark finds the steps for the wanted CPU time once, and both runs do that many. Each process's
  lines must equal the native run's, in order.

## What it found
| fault | shown by |
|---|---|
| a socket's timeout began again at every ignored signal and move | `wait_once socket_read` never ended |
| a CPU timer gained a tick at every move | 100 ms had become 132 ms after a sleep under `--shuffle 10` |
| a thread's CPU time away was lost at exec | 2 ms instead of 160 |
| `/proc/self/stat` showed the deputy's CPU time | 0 instead of 140 ms |
| a restartable sequence was never aborted on a host | the program never ended |
| `times` stepped back a tick on coming home: a body rounds the sum, home rounded each part | 2, then 1 |
| the sandbox held a datagram socket of the host's network | the look at a body's descriptors |

## Guessed wrongly
- That every program could prove a move under `--shuffle 20`. Many end within 10 ms. The proof is now asked of `--on`
  and `--shuffle 0`, and the timed run adds moves between calls for the longer programs.
- That `dprintf` is one call. The append-only workload forwarded 704,406 calls where all its processes together make
  about 240,000 appends. It now calls `write`.
- That a pipeline of `rev` is cheap. With it the script made 84,537 writes.
- That the native machine could stay up while the cluster ran. The two labs then have to share out the cores, so they
  now take turns.
