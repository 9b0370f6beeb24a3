# When a host's kernel says no

## The problem
A fork away is a real fork of the deputy, and then one of the body. If the host refused the second, the program got a PID, and the
child died of SIGPWR. An outside test found that with a mapping larger than the machine. A refused *thread* was worse: the whole
process was lost. And `mmap`, `brk` and `mprotect` run in the body unseen, so a host with less memory, strict overcommit, fewer
mappings or a hard limit gave its own ENOMEM to a program that would have had none at home.

## Births
| option | verdict |
|---|---|
| fork the body first | impossible: it needs its PID, and only a real fork at home gives one |
| make a trial fork on the host first | not built: it copies the page tables twice (10 to 187 ms for 800 MB), and the real one can still fail |
| keep the deputy's child, and bring its memory home too | not built: a fork that fails at home would then succeed |
| take the deputy's child back, and make the call again at home | chosen |

The keeper now waits for the host's verdict before it lets the child's deputy run. Without that wait, a signal or a freeze could
reach a thread that exists at only one end. The parent's thread has to wait for the host's fork in any case. The price is that the calls of
its other threads wait too, for a round trip and the fork.

A refused child exits without having run. With the parent's other threads stopped, the keeper has the parent reap it and take
its SIGCHLD. If a real child has ended meanwhile the two signals may have merged, so one is raised again.

**Found on the way:** the process of that test could not have come home. The kernel refuses one allocation that is larger than
the machine, but merges smaller ones into such a mapping. A rebuild made it in one call. It now does so in pieces of 1 GiB.

## Allocations
Seccomp cannot see a result, so a call whose failure matters has to be stopped beforehand.

| option | verdict |
|---|---|
| stop every allocation | no: a trip to the runner costs 24 µs, and `malloc` moves the break every 128 kB |
| refuse hosts that are stricter than home | no: every desktop with less memory is stricter |
| stop only the calls that could get another answer | chosen |

Under Linux's default, an allocation is refused only if it alone is larger than RAM and swap. So a body gets one more filter, for
calls above the smaller of the two machines' sizes, and none if they are equal. It is made for each body, since `brk` takes an address and
only the body's own heap gives that a size. A host with strict overcommit, a lower `max_map_count` or a hard limit on memory can refuse
anything, so there every such call is stopped. The runner makes the call. ENOMEM sends the process home, and so does a request
that home would refuse and the host would not.

A stack grows by a fault. On a host that may refuse that, a fault near the stack pointer sends the process home, where it grows or
faults for good.

The lab's nodes share one kernel. The tests give a daemon hard limits, and cover a node's `overcommit_memory` with a file. Strict overcommit, a lower
`max_map_count` and machines of different sizes take the same paths, but have not been tried for real, and the cost has not been measured.

What is still open shows in `tests/cases/fewer-mappings-away`, which is expected to fail.
