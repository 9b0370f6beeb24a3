# A child dies of a signal that was sent to its threaded parent during the fork

Found by a model testing the core.

**How it showed.** A subreaper saw orphans end by a SIGTERM that only their parent had been sent: 31 in 2,959 kills.

**Cause.** A traced thread can fork while another has stopped for a fatal signal. So that such a child [does not escape a signal to its group](fork-after-kill.md), `adopt` and `take_in_orphan` passed on every such signal.
Its details do not say whether it was for the group.

**Fix.** The BPF program in `os/src/sendings` looks at the sender's call, and notes which it was. A signal for the process alone is not passed on: the fork may as well have come first.
A second signal counts even if it merges with the first, since `timeout` signals the process and then its group.

Our first try noted only signals that were not blocked when they were sent, and 74 of 930 orphans still died: a thread blocks all while it starts another. The second overlooked `take_in_orphan`, and 7 of 564 died.

Two other ways were weighed and not built. A check at the fork's entry leaves the time from there to the kernel's own check. Undoing the birth needs a parent to reap the child, and that may be dead already.

**Tests.** `tests/cases/parents-signal-kills-child`, and `threads-fork-after-kill` for the other side.

**Cost.** Two look-ups at such a birth. On a kernel that does not describe its types, the signal is passed on as before.

**What is left.** The fix has since been [narrowed](late-child-survives.md) to senders who cannot tell that the child was late.
