# A threaded process that was killed from outside its job could still change files

**The stores are [mended](../cause-unseen-senders.md) from Linux 6.13 on.** For what is done otherwise, and why no more can be, see [its cause](../cause-fatal-signals-wait-for-the-tracer.md). What follows is from before that.

**Mended for the calls that change files. Stores to shared memory cannot be stopped.**

## How it showed
A consumer with two threads was sent SIGTERM, and only then was its input closed. Its second thread took that for the end of the data, and renamed its partial output to the final name. The process did die of the signal.

## Cause
As in [killed-but-writes](killed-but-writes.md): a traced process dies only once one of its threads has stopped for the signal and been resumed. That fix stopped only `write` and its kin.

## Fix
A threaded process at home now also stops at each call that changes a file or a name: `pwrite`, `rename`, `link`, `unlink`, `mkdir`, `chmod` and the like (`FILE_CHANGES` in `abi/src/filter/transfers.rs`).
These get the same look for a fatal signal as a write, and so do the opens, truncations and copies, which stopped already.

Calls that change a name used to be [shielded from wake-ups](interrupted-mkdir.md) whenever they stopped, which takes a second stop. Now that is done only if the process has a FUSE mount that needs it.

## Test
`tests/cases/killed-but-renames` tries seven calls, 30 times each. Before, `pwrite`, `rename`, `link`, `unlink` and `fchmod` got through 23 to 29 times, `ftruncate` twice, and `open` never.

The case used to make a store, a `pwrite` and a `rename` in a row. Each round now makes one call, since the first that is stopped would hide the rest. The store has become `tests/cases/killed-but-stores`, with the same 30 rounds.

## Cost
One stop for each such call of a threaded process at home, and of its descendants, which inherit the filter: some 100 µs in the lab, against 1 or 2 µs. Calls made away cost nothing more.

## What is left
**Stores.** `tests/cases/killed-but-stores` is expected to fail: 27 of 30 processes stored after the signal. No tracer can mend that. The sender's `kill` returns as soon as the signal is queued, and the sender may
then set a flag in shared memory at which a running thread stores. No call of the job's lies between the two, so only the kernel could stop that thread, within the `kill`. Linux does so unless
the thread that is named is traced (`complete_signal` tests `p->ptrace`), and a thread that wears the job's filter has to be traced. The keeper first hears of the signal after two wake-ups.

In the case, the thread learns of the kill from a `read`. A stop at the exit of every call that can wait would hide that form, at some 150 µs for each, and leave the form above.

**Other calls** that are not stopped: sends with `MSG_DONTWAIT`, `ioctl`, System V and POSIX messages, and `io_uring`. No call gets the look in a process that has put on a seccomp filter of its own before its second thread, since that can be given no further filter.

## Attacks
A second engineer read the changed case. Each of its three former ways still has its 30 rounds and the same verdict, and the case fails with `a224000`.
The look for a signal [missed those without details](killed-at-signal-limit.md), which is mended.
By reading, a FUSE mount is noticed up to a second late by a process that was already running. No FUSE server was tried beyond those of the cases.
