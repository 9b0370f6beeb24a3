# What a process reads about itself

Figures are from a lab on a 32-core VM whose load average was about 160 at the time, so they are high and only their
ratios mean much. Each is from one run of a Python process of 800 MB that opens, reads and closes the file.

## The problem
Most of `/proc/self` is about identity, and the deputy has that right. A few files are about memory and CPU time, and those
are the ones that programs read: `pthread_getattr_np` reads `maps`, and monitors poll `stat` and `status`. At first, opening one
brought the process home. One read of `stat` then took **1.75 s**, and still lacked the CPU time used away.

## Away: amend the read
| option | verdict |
|---|---|
| go home | exact for memory, but two whole moves for each look. Kept for `mem`, `pagemap` and other rare files |
| put a snapshot in a memfd in the descriptor's place | a monitor that rewinds gets the same text for ever, and `fstat` and `/proc/self/fd` give it away |
| write the text from roam's own records | every new kernel's fields would be missing |
| **let the deputy make the real read, then replace bytes, result and position** | chosen |

The kernel has then checked the descriptor and the rights. The keeper asks the host for the same file of the body and merges
two kernels' texts: identity from home, memory from the host, file names from the deputy's mappings at the same addresses.
The rest of a text is kept until it has been read, as the kernel does, even across a move. One hook serves a deputy and a native
thread, and the views of the job's other processes came for free.

| | native | away | one forwarded call, for scale |
|---|---|---|---|
| `stat` | 13 µs | 1.3 ms | 0.26 ms |
| `maps` | 0.21 ms | 5.0 ms | |

## At home: follow within an allowance
A process that has come home still lacks its time away, and the job's filter cannot stop every open: it sees no path.

| option | verdict |
|---|---|
| a lease on the file, to be told of opens | tried: `F_SETLEASE` gives `EINVAL` on `/proc` (kernel 7.3) |
| fanotify's permission events | tried: `EINVAL` too |
| a FUSE file mounted over each view | not tried. It would put `top` right as well, but takes thousands of mounts in the owner's `/proc`, and a stuck keeper would hang `ps` |
| a second filter on return, which stops opens | not tried. It is for ever and inherited, so one shell's trip would slow all its later commands |
| **stop at every call, while that is cheap** | chosen |

A followed call cost 68 µs against 0.4 µs. A process earns one for each 5 ms of its life and 100 for each move, so one that
computes is always followed and loses under 2%. One that came home for its I/O is soon let go: a million calls averaged 0.8 µs.
A process that never left pays nothing. The price is that a busy or never-moved reader sees what `ps` sees.

## Titles
`cmdline` needs no amending if the deputy's argument page is current, and then `ps` is right too. The runner compares the
arguments before each call that it forwards, since that call may be what tells another process to look, and at each report.

## What was guessed wrongly
- That a body's `maps` would match line for line. Neighbours that differ only in the kernel's accounting, such as a library's
  constants and its relocated data, are one region after a move. The test now compares page by page.
- That following changes nothing but speed. A test of pending signals failed once with 3 of 9 handled. By the code, a process
  could be frozen between two deliveries and its body run on first, and more stops widen that window. It now takes its signals
  before it leaves. The failure did not come back in 25 runs without the fix, so the cause is inferred.
