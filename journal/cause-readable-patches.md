# Patches in the C library could be read

## The problem
Frequent calls were [answered inside the process](in-process.md) by patching their `syscall` instruction in the C library. A program that reads that code found the patch,
and a copy of it, as a library for hooking makes one, jumped to nowhere ([copied-library](bugs/copied-library.md)). So code may be patched by default only where a read of it can be caught.

## Options
| way | verdict |
|---|---|
| Make the patched pages execute-only, and take the patches out at the first read | Needs protection keys, which the machine that runs the tests lacks. **Not built**; see below. |
| Redirect the program's table of imports instead | That can be read too, and a saved entry leads nowhere after a move. It also misses the library's calls of itself. |
| A SIGSYS handler, user dispatch, or a hardware breakpoint | Each is a stop of a traced thread, so it costs a trip, as the runner's answer does. |
| Delete the patches | Exact, and some 900 lines less. But the CPU clocks would be slow too, and users of Quantum ESPRESSO would have no remedy. |
| Patch only the stub by default, and the library on request | **Chosen.** The stub is roam's own code, which no native run has. The vDSO leads there, so `clock` and `clock_gettime` of CPU time stay fast. |

### What protection keys would take
`mprotect(PROT_EXEC)` puts a page under a key that denies reads, and the fault can take the patches out. But that is not the only reader, by reading:
- The runner copies a call's buffers with `process_vm_readv`, which fails on such a page. `write(1, getuid, 16)` would have to take the patches out and try again, in every path that marshals.
- The kernel reads for the calls that stay in the body, such as `futex`, and would give EFAULT with no stop.
- The program's own `mprotect` makes the page readable again, and is not seen.
- The mapping splits, and shows as `--xp` in `/proc/self/maps`. A fork has to undo that too.
- A trampoline reads its target from its own page.

Each is a new way to a wrong answer, on just those desktops on which no test runs. It is worth building once the tests have a CPU with keys.

## Cost beside 6ea925e
`make bench BENCH=cpu-time`, which was the case `cpu-time-cost`: 3 s of work with 20,000 calls of `getrusage` a second. Lab on a busy machine, three pairs of runs, as multiples of the native time.

| | runs |
|---|---|
| at home | 1.01, 0.98, 1.09 |
| away | **3.39, 3.26, 3.93** |
| away with `--patch-libc`, which is what 6ea925e always did | 1.13, 1.12, 1.16 |

Quantum ESPRESSO was 2.4 times slower away before there were patches, and was not run again. Cached reads, seeks and `stat`s take a trip to the runner again, of 25 µs or so.

Two tests that passed at 6ea925e failed under the new default, in one run each on a busy machine.

| test | under the default |
|---|---|
| `spreading::a_reader_of_a_lent_file...` | It failed. Its processes read every 20 µs, and a trip to the runner takes 30. So one does leave, but runs at under half speed, and placement rightly brings it home after some seconds, at times before the 50,000 reads that the test waits for. **It now gives `--patch-libc`**, the condition in which it had always run. That is a cost of exactness, and is not mended. |
| `neighbours::runners_that_answer_calls...` | Beside ten jobs that only call `getrusage`, another user's guest had 0.16 of the host, where the bar is 0.25. The patches had kept those calls from the runners, so the test had not been trying their pacing. By reading, a static program could do the same at 6ea925e, and the cause is that only the runner's half of each trip is paced. **Mended:** a runner now gets half of its job's part, and the other guest had 0.39 and 0.40. The test is as it was. |

The default is exact, but not yet the fastest exact way. `getrusage` takes three trips: the notification, the parking of the thread, and a script that asks the host's kernel.
If the body's filter stopped that call by ptrace, and the runner sent the thread on into the stub, it would take one. That was not tried.
