# Two readings of CPU time that cannot be made whole

Both cases stay marked. Each argument ends with what would refute it.

## `silent-host-time`
A child computes on a host that is cut off, and is killed 3 s later. Its parent is told of none of those 3 s.

Take two children that are alike until the cut, after which one computes and the other waits for a futex of its own. Home gets the same bytes from both. The cut may last for ever, and a killed child has to be reported.
So home gives both the same figure, and an observer on the host finds one of them wrong.

| way out | why not |
|---|---|
| wait for the host's account | it may never come. The keeper already waits a second |
| charge the time since the cut | the child that slept is then given time that no native run gives it. The present answer is one that a native run does give: that of a child that got no core after the cut |
| let no body run beyond what home has heard of | it would compute only between an acknowledgement and the next, and still be one grant ahead. To pass the case's 0.3 s, any late packet would stop every guest |

Nothing at home can contradict the figure, since a body has effects only through calls, and each call carries its clock (`silent-host-told-time`).

To refute this, show how home can tell the two children apart, or an observer at home who can see the missing time.

## `ring-read-time`
A process reads `/proc/PID/stat` through an `io_uring`, and gets the home kernel's text, without the time used away.

A cure has to make the kernel's text right, change it before the program sees it, or keep the read from happening.

| way | why not |
|---|---|
| make the text right | no call adds to a task's CPU time. Only computing at home does |
| amend it at a stop | a ring's request and result pass through shared memory. With `IORING_SETUP_SQPOLL` the program makes no call at all between them, and the ring can open the file too. The case's own plain submission could be caught, by reading the queue at each `io_uring_enter` and holding every thread until the result is in. That stops a frequent call, and leaves the others wrong |
| mount other files over the views, in a namespace of the job's | not tried. It takes several mounts for each thread, from its birth. They show in `mountinfo` and `statfs`, and keep a sandbox in the job from mounting `/proc`. A `signalfd` has no path to mount on |
| keep a job at home once it has a ring | the time may have been used before, as in the case. And libuv makes a ring in every Node.js process |
| refuse `io_uring_setup` to every job | exact, since a kernel may refuse it too. But programs that need a ring, and run rightly now, would fail |
| refuse it once the job has spread, and spread no job that has one | exact too. But whether a program starts would depend on the load, and one idle ring would keep a whole job at home |

So a cure exists only by refusal, and it costs more right answers than it saves wrong ones. An administrator who wants it can set `kernel.io_uring_disabled` to 2 at home.

To refute this, show a point at which a tracer can act between a polled ring's result and the program's load of it.

## Second reading
By reading. **`silent-host-time`: the argument holds.** No packet crosses the cut, and the host's own clock cannot be asked.

**`ring-read-time`: it holds for a polled ring.** BPF could change the text only by `bpf_probe_write_user`, which needs `CAP_SYS_ADMIN` and which a locked-down kernel refuses. Either refusal would end what 6ea925e documents, that a guest which makes a ring comes home and goes on.
The case's own plain submission could be caught, as is said, so the case itself is not proved impossible.
