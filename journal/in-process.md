# Answering inside the process

## The problem
A call that the runner answers cost 24 to 76 µs, where the kernel takes 0.1 to 0.6. That is nothing to most programs, but Quantum ESPRESSO asks
for its CPU time 74,000 times in 4 s, and was 2.4 times slower away. The time is not in the runner's code. It is two switches between
processes, each of which may have to wake an idle core.

## Getting control without a trip
| way | verdict |
|---|---|
| A SIGSYS handler, or syscall user dispatch | A body is traced, so every signal is a ptrace stop: 8 to 70 µs. |
| Let the host's kernel answer, from real descriptors | A filter only ever gets stricter, so nothing could be taken back. And CPU time starts at zero in each body. |
| Preload a library | Misses static programs, and would have to be there from the exec, at home too. |
| `call *%rax` in place of `syscall`, as zpoline does | Needs page 0 mapped, so that null pointers no longer fault, and overwrites the red zone. |
| A five-byte jump over `syscall` and the next instruction, as rr does | The next instruction may be a jump's target, and the jump needs a mapping within 2 GB. A body's anonymous `mmap` and `brk` are not seen, so the program could map over that, or be refused its heap. |
| A two-byte jump into a nearby NOP, and from there to the unused end of the code's last page | **Chosen.** |

Only the `syscall` itself changes its meaning. The NOP stays a NOP: an eight-byte one has five bytes that the processor ignores, and a
seven-byte one begins with a jump over the rest. So nothing has to be known about where the program jumps, and no instruction is decoded.
With NOPs of seven bytes or more, two of the ten sites that we tried in glibc 2.36 (`pread`, `tcgetattr`) had none within reach. Passing
through shorter NOPs on the way reaches all ten.

An instruction is patched after 16 answers, not at its first: patching stops all threads, and most sites are used once.

## One kind of entry
The stub knows nothing of files or credentials. The runner answers a call as before, and then publishes "this thread, this call, these
arguments: answer so". That keeps every decision in one place, and the old path is a complete fallback. Under `--recover` it is the only one, since every answer
has to be logged.

- **No lock.** The runner cannot wait for a guest, who may be starved or hostile. An entry is rewritten only while its thread is stopped. At other times
  one store makes it invalid: the cache's generation, or the guard word that it names. A file's position lives in that same word, so one
  compare-and-swap both checks the entry and moves the position, for any number of threads.
- **Reads are a real `pread`** on a sparse file in memory. Mapping the cache would have counted towards the program's resident memory and its
  limit of address space, and the kernel's copy fails on a bad pointer just as a native one does.
- **Leaving the stub.** It saves what it changes in [a frame of its own](bugs/tiny-stack.md). A thread that is stopped in it is put back before the `syscall`, or after it if
  the swap has happened. That is done wherever a thread is parked, so no other code knows of patches.

## User and system time
The runner used to split CPU time itself, by the ticks that it can see from outside. The stub gets the kernel's split, which differs a little. With
both in use, either part could run backward. Sharing the last answer would have needed a lock. So now there is one source: the runner too has
the body call `getrusage`. Its own estimate is kept for reports.

## Figures
Lab, two nodes with two cores, a busy machine, `call_cost`. Microseconds:

| call | natively | by the runner | in the process |
|---|---|---|---|
| `getrusage` | 0.32 | 76 | 0.49 |
| `lseek` | 0.11 | 23 | 0.41 |
| `read` of 256 bytes | 0.31 | 28 | 0.62 |
| `stat` | 0.34 | 34 | 0.45 |

Half of a cached answer is a reading of the host's clock, to see that the lease still holds even if the runner has been stopped.

**A clock reading stays at 2.15 times `getppid`** (181 and 84 ns). The bare call for the host's clock is 1.62 times, and the filter is
most of the rest. Only `rdtsc` is faster, and that has to trap.

## What a forwarded call costs
Twelve appenders on a four-core host, 1 ms from home. Of the runner's 55 µs for each call, 22 are in user code, in which no function has more than a
twentieth. Sending takes 14, `epoll` 7, receiving 4, the notification 4 and copying from the body 3. Each call finds the caches cold.

- **Gathering calls did not pay.** Pausing up to 0.8 ms whenever two more bodies than cores were runnable cut home's cost from 78 to 54 µs with sixteen processes, and the
  runner's not at all. It would also have delayed every other call, so it was taken out.
- **The hosts were a quarter idle.** Callers come back at random, so a four-core host is 80% busy with eight of them, and 94% with twelve. The scheduler counted their
  queueing as load, and stopped too soon. It now discounts three quarters of the time that they wait for home, and that loss fell from 24% to 9%.
