# A signal killed held processes that would have handled it

## How it showed
A script started twenty simulations and sent them SIGUSR1 five seconds later. Natively all saved their state. Under roam, all that were held died.

## Cause
A process is held at its birth, at its exec, or as it wakes in a pool. Natively it passes such a point in microseconds, so programs
need not be ready for a signal there. A hold stretched that to minutes. [ctrl-c-lost](ctrl-c-lost.md) and
[ctrl-c-hangs-pool](ctrl-c-hangs-pool.md) have the same cause.

## Fix
The keeper puts the signal aside, lets the process *catch up*, and sends the signal again with its own `siginfo` (`home/src/process/stops/catching_up.rs`).
The process has caught up when it has computed for 10 ms without loading anything, and at the latest after 0.9 s, or as long as it was held.

Delaying a signal must not reorder it, so the thread's calls are traced meanwhile:
- At a call that listens to other processes (a pipe, a socket, a futex, `poll`, a sleep) the signal comes as if the call had blocked. Otherwise
  the process could read a message that was sent after the signal, before its handler had run.
- At a fork it comes first, since a signal for the process group would miss the child. One that is known to be for the group [now goes to the child too](ctrl-c-misses-shells-child.md).

Only as many processes catch up at once as home has cores (`home/src/turns.rs`). One that the signal would kill as things stand waits for 1 s,
and for longer only if a turn has saved another process from that signal. Ctrl-C never waits longer to kill.

The first version looked only at processes that were held just then, and lost 1 to 3 of the 20 in most runs. The first victims of a `kill` loop
free their cores, so their siblings are let go or moved microseconds before their own signal comes. A process now counts as behind for its first 10 ms of
CPU time at home, or its first 50 ms away. In the second case it comes home to catch up.

What remains: a process that reads a pipe or sleeps before it sets its handler, that loads for over 0.9 s first, or that gets a real-time signal, still takes the signal
too early ([slow-start-killed](slow-start-killed.md) mends short sleeps). While it catches up, a process can see a file or shared memory that was changed just after the signal. For files that was [narrowed later](../cause-news-while-catching-up.md).

## Test
`tests/cases/signal-kills-held`. `signals-for-held` checks the sender, the order against a pipe, SIGTERM for Python, and that Ctrl-C ends 300 wrappers with their children.

## Cost
A signal for a held process is late by its turn and those before it: about 10 ms for each process, divided by home's cores. A process that is killed may first do up to 0.9 s of its work.

## Attacks
Five things were worse than before the fix, and are mended (`tests/cases/several-signals-held`):
- Two signals of a kind, sent 0.3 s apart, were merged. Two different ones could change places. SIGTERM overtook the handler of a SIGUSR1 before it.
  Signals now come one by one, with a step of catching up after each, up to 32 in a turn.
- Workers that kept opening files, or blocked on a full pipe, each used all of their 0.9 s, so 40 of them got a signal half a minute late. Once no signal
  is fatal, a turn now ends after 30 ms of CPU time, or when the process sleeps or is held for memory.
- `sigwait` and a signalfd named the keeper as the sender. They now name the right one, but with the code `SI_QUEUE`.

`signals-for-held` lost one script in about 20 runs: a process that had just been let go took its signal at once. By the code, one that has just listed a folder passed
for one that was asleep in a call. That is mended, but was not seen directly.

Nothing was found with SIGSTOP, Ctrl-Z, threads, a fast timer, `timeout` or `--recover`, or by Ctrl-C at various moments on concurrent.futures, joblib, `make -j` and
2,000 children of xargs. Ctrl-C while `make -j` is still starting commands misses a shell's child, as it does natively.

[slow-kill-loop](slow-kill-loop.md) was mended later: when 60 scripts are signalled one by one, those that were let go just before catch up side by side. Between 2 and 38 of them were killed, before and
after these repairs, probably because their 0.9 s ran out while they shared two cores.
