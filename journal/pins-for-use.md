# Pinning for the use of a feature, not for having it

No Julia process left home, and on CPUs with AMX neither did PyTorch or JAX.

## What Julia does
By `strace` of 1.12.5: it makes a polled ring that it never uses, and a plain one through which libuv makes its `epoll_ctl` calls. It reads that ring's counters at each turn of its event loop.
It opens `/proc/self/mem`, and a script of two lines made 55 `pwrite`s there. Stand-ins with an unused ring or descriptor pass long before Julia does. These turned up one after another:

| obstacle | cure |
|---|---|
| `io_uring_setup` pinned | it pins only with flags that put the ring in the process's memory or share its workers. `io_uring_register` pins instead |
| a ring is no plain file | its mapping stays at home as shared memory. Loads are served there; a store brings the process home, since a polled ring needs no call |
| SIGBUS after the first return | emptying the deputy dropped the ring's pages, for which Linux has no fault handler |
| "a thread that cannot be traced" | the kernel's own `iou-` threads are allowed, and their rights checked |
| marks for truncations were limited to 64 MB, and `sys.so` has 157 MB of writable data | an eighth of home's free memory, from 64 MB to 1 GB |

## When is a ring idle?
| test | why not |
|---|---|
| nothing was ever submitted | Julia's first `sleep` submits |
| as many completions as submissions | a request that completes twice hides one that is in flight |
| the same, and only harmless requests in its array | the array is overwritten |
| **the same, and the keeper has seen each submission to be an `epoll_ctl`** | |

libuv waits for its requests, and such calls stop for the keeper already. An unseen submission leaves the counts unequal, so the process stays, and no further call had to be stopped.
A ring that was closed may live on elsewhere, so that keeps the process too.

## `/proc/self/mem`
Any call that names the descriptor is made at home. So is any that could hand it on: a fork, `sendmsg`, `pidfd_getfd`. The process stays while a forked relative lives, or a descendant has the descriptor.
One that was sent over a socket, or left to an orphan through an exec, before the departure is not found. Its holder is like one that has opened `/proc/PID/mem` from outside. That was [mended later](cause-portals-given-away.md).

Letting the runner write into the body would save the moves. It was not built: it needs the host's kernel to allow forced writes as home's does, and a place in the log for replays.
The cost shows in short runs. Six Julias with three stages of about a second, each compiling, had 33% of their CPU time away on three nodes, and came home 11 times.
With one stage of some 8 s they had 54%, where 67% is the most on three nodes.
`Distributed` with one worker compiles for most of its 22 s. Under `--on`, its two processes came home 22 times in 40 s and sent 5 GB, and had not finished. So writing in the body is the next step.

## AMX
Home makes the request, and the body never gets the permission, so its first use of a tile raises SIGILL there. That brings it home to repeat the instruction, and pins it.
Giving bodies the permission fails by reading: ptrace cannot put tiles into a thread that has never used them, so such a body could not return. Refusing the request would change results in bfloat16.

The permission shows in two more places, and both go home: a signal stack under 16 kB, which home may refuse; and a return from a handler whose frame has tiles.
**No CPU with AMX was at hand.** The test takes these paths with an undefined instruction, except that of the frame, and uses real tiles where there are any.

## The other pins
| call | why it still pins |
|---|---|
| a shadow stack, `mseal`, `mlockall`, `PR_SET_MDWE`, `PR_SET_TSC`, `ARCH_SET_CPUID`, speculation control, tagged addresses, seccomp, Landlock, `personality`, a NUMA binding, a protection key, segments, ports, a second vDSO | the call is the use: it changes what later instructions or calls do |
| `io_setup`, `userfaultfd`, `perf_event_open`, `memfd_secret` | an unused one could be treated like a ring. None of the programs that were tried makes one |
| any of these that fails | the pin is set at the call's entry. Setting it at the exit would help a program that only probes |

## Real programs
`make check-physics`: six copies on three nodes of one core, so about 67% away is the most. One run each, on a busy machine without AMX. All results were the native ones.

| | away | shuffled every 500 ms |
|---|---|---|
| Julia 1.12.5 | 54% | 63% |
| PyTorch 2.14, eight copies of three times the length on four nodes | 75% | 75% |
| JAX 0.10 | 65% | 84% |
| ROOT 6.40 | 46% | 78% |
| Apptainer 1.4.5 | 63% | 75% |

The run of `Distributed` was never completed, and rootless Podman was not tried.
