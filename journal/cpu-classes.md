# CPU classes

## The problem
A program picks its code once, by CPUID, and sizes its XSAVE buffers by it. A weaker CPU then gives SIGILL, and a stronger one
overruns the buffer. At first a host was refused unless eight CPUID words were equal, which would split an institute's desktops
into a pool for each purchase.

## One CPU for life
The host gets home's whole CPUID table and shows that, not just a mask over its own. Otherwise a library loaded on a host
would choose by the host's features or cache sizes. CPUID is made to fault only where the tables differ, so a uniform
cluster pays nothing. With a baseline it faults at home too.

In a lab on a 32-core VM at a load average of about 160:

| | no baseline | baseline |
|---|---|---|
| one CPUID at home | 9 µs (the hypervisor's own trap) | 165 µs |
| one CPUID on a host | not measured | 68 µs |
| 500 runs of `/bin/true` at home, three times | 1.8, 1.2, 1.6 s | 4.2, 4.2, 4.5 s |

That is why there is no baseline by default. `GLIBC_TUNABLES` would cost nothing, but reaches only the C library and changes
the environment.

## What hiding a bit does not hide
- **XCR0.** XSAVE stores what the real CPU has. So the XSAVE leaf is not masked but *padded*, to the largest layout with
  AVX-512 and protection keys, 2,696 bytes, and `AT_MINSIGSTKSZ` grows to match. AMX would add 8 kB to every lazy symbol
  lookup's stack, so a host with AMX serves only homes that have it.
- **Live signal frames.** Given a frame from a CPU with a larger area, the kernel restores the SSE registers and silently
  clears the rest; the test shows it natively with a forged frame. Keeper and runner spot such a frame at `rt_sigreturn` and set
  the registers themselves.
- **Programs that never ask.** SIGILL on a host that is weaker than home sends the process home to try again. But an old CPU
  takes LZCNT for BSR and TZCNT for BSF without a fault, so no baseline hides those two. That makes `x86-64-v2` of little use
  on a newer home; the alternative was a wrong answer.
- **The make.** Approximate reciprocals differ between Intel and AMD, so they never mix.

## The forced SIGSEGV
In a body it harms nothing, since handlers and masks live in the deputy. At home the kernel resets the action and unblocks the
signal if it was blocked or ignored. Stopping every `rt_sigprocmask` to know the old mask would slow every shell, and would
still miss handlers' masks. So a job with a baseline stops only at `rt_sigaction` for SIGSEGV. A handler that has vanished
proves that the signal was blocked. Where that says too little, the mask's other fault signals decide.

## Telling placement
A class takes about 27 bytes, as much as the rest of a node's report. So gossip carries a 4-byte tag. The job's class goes
with each request for room, the host says why it does not fit, and that one refusal rules out every node with its tag.

## Not tried
All the lab's nodes are one AMD CPU that reports less. Moves between really different XSAVE layouts are covered only by unit
tests and the forged frame, and no real SIGILL from a missing instruction has been seen: the test uses `ud2`.
