# The call table and marshalling

## The problem
Three things must agree about each of some 380 calls: the seccomp program that lets it run in the body, the runner that
routes it, and the page that tells users. If the first two disagree, the sandbox leaks or a process hangs. And a
forwarded call must change the caller's memory exactly as the kernel would have, while other threads use the bytes next
to its buffers.

## Rules are data
`ioctl`, `futex`, `mmap`, `prctl` and others are routed by their arguments. A function for each would have been shorter
to write, but cannot be turned into BPF, so the filter would have been a second copy kept by hand. A row is instead a
small tree of three kinds of test (one of these values, any of these bits, null). It is evaluated for `route`, compiled
for the filters and printed for `docs/compatibility.md`. Branches with equal verdicts fold away, so the long lists of
`ioctl` requests and socket options cost the filter nothing. Both programs are about 400 instructions long; `read` is
decided in 9 or 10 of them and the worst call in under 70. A call that is always allowed looks only at the architecture
and the number, which is the kernel's condition for skipping the program.

Sizes are `size_of` the kernel's own structures (`linux-raw-sys`), not numbers to be checked afterwards. The exceptions
are System V IPC, message queues and `timex`, which those bindings lack and which come from `libc`, and a few small
structures written as arrays. Numbers and names are checked against an independent list (the `syscalls` crate).

## What did the kernel write?
| option | verdict |
|---|---|
| Copy whole output buffers back | Wrong: overwrites the rest of a short read, and a neighbouring field that another thread has changed. |
| A rule for each call | Exact for `read` and `stat`, but the tail is long: `waitid` writes six fields of 128 bytes, `nanosleep` writes only when it fails, `recvfrom` with `MSG_TRUNC` on TCP counts bytes that it never writes. |
| Send the old bytes, return those that differ | Exact for any flat buffer with no knowledge of the call, but a `read` would travel both ways. |

Both of the last two are used. `Out` has five rules, for the calls that are frequent or large; everything irregular is an
`Update`. A 4 kB `read` is a packet of 20 bytes, a `newfstatat` of 32, a 64-byte `write` of 79. Packing `read`, `write`
or `openat` visits the caller's memory once, and `newfstatat` twice.

Comparing has one blind spot: two outputs that overlap, where the kernel's second write restores the old value
(`select` with one set for two purposes). Such a call goes home.

The first version trusted `Out` whenever the call succeeded, and wrote nothing when it failed. That is wrong once any
pointer is bad: `recvfrom` delivers its data and then fails on the address. Now a call with a bad pointer is packed again
with every output as an `Update`.

Still inexact, knowingly: a direct read that ends at the end of a file may fill the rest of its last block, and only the
bytes counted in the result come back.

## Bad pointers
Answering `EFAULT` on the host would give the wrong error for `read(bad_fd, bad_pointer)`, and a wrong failure for a
write to `/dev/null`. So a wholly bad pointer becomes an address in page 1, and one above the end of user space stays
as it is, because the kernel treats the two differently. What the kernel does with half a buffer depends on the file,
so that call goes home.

## Evidence
- `crates/protocol/tests/marshal` plays scripts twice in one process, natively and forwarded, and compares each result
  and every byte of memory. 100,000 random calls of 33 kinds with odd lengths and bad pointers (`ROAM_SEEDS=40`) showed
  no difference; about one in nine went home.
- Native `strace` logs were run through `route`, to see who would be sent home:

  | program | calls | home or pinned |
  |---|---|---|
  | Java, compiling and running a source file | 25,454 | none |
  | Python with numpy and a `Pool` | 3,467 | none |
  | gcc | 2,293 | none |
  | a dozen shell tools | 6,692 | none |
  | Node.js 20 | 952 | one `pkey_alloc` |
  | 19 modules of CPython's tests (three had not finished) | 2,363,284 | 13: vsock requests and one invalid `mmap` |
  | 90 stress-ng stressors | 1,522,404 | all go home at least once (`null` and `pipe` only for one `mlock`); `clock`, `prctl` and `pthread` pin |

  In the last two logs, every pointer-like value in an argument that the table calls a number was one that the kernel
  ignores.
- `pkey_alloc` was first meant to pin, which would have kept every Node.js program at home. It need not: the set of keys
  stays in the deputy's address space, and their rights are in a register that moves. Only giving a page a key pins.
