# What hidden masks had left

[Hidden masks](cause-vain-wakes.md) left three wrong answers. Each has a program in `tests/programs/regressions`, which fails at f980341.

## A SIGCONT with no stop before it (`bare-sigcont`)
Linux makes every seized thread trap for it, whatever its mask. All six shielded calls of the test came up short or started their timeout again.

| option | verdict |
|---|---|
| attach without seizing, for which SIGCONT wakes nobody | such a tracee can be stopped only by a signal, and cannot be left in a job-control stop |
| change over for each shielded call | the attach sends SIGSTOP, which discards a pending SIGCONT, and the thread is untraced meanwhile |
| call it a stop's effect | no native run of the same programs gives it |
| **take the call up again, but only after that trap** | chosen (`home/src/trace/whole.rs`) |

The repairs that were deleted had to guess from a short result that there had been a wake-up. Here there is proof: a trap that the keeper has not asked for. So a call that ends short by itself is not doubted.
A `recvmsg` goes on through its own header, so that descriptors and several buffers need no care.

**Wrong guesses.** That the pending SIGCONT could be taken as usual: the shield stepped the resumed call back for it, and so lost its count. A copy within one file then never ended. Such a process now gets hidden masks.
And that a call is new only if it is not being resumed: one for which a guest has come home is entered as a resumed one.

**What is left.** A call other than a plain transfer, whose descriptor another thread has closed, still looks it up again after a SIGCONT. So does a FUSE server still hear of the wake-up. A `recvmsg` with `MSG_PEEK`,
or a message of a `recvmmsg` with `MSG_WAITALL`, can still be short, and a ring's timeout in a registered region starts again. None of these is argued to be impossible.

## An ignored signal that has a signalfd (`ignored-beside-signalfd`)
It cannot be hidden, or the signalfd would find it. So it woke one thread while another took it, and 27 of 30 long writes came up short.
A thread that does not block such a signal now stops at each call's exit, where a cut call is taken up again as after a move. That costs it two stops for each call.
A program that uses a signalfd as intended blocks the signal everywhere, and pays nothing.

**What is left.** The signalfd can still be read in the moment before a thread takes the signal. Linux queues it because the thread that is named is traced, and wakes the signalfd's readers in the same step, so a tracer comes too late.
Only a stop at every read and poll could hide that. Such a signal can also still cut a shielded call.

## The mask under `/proc` (`shown-mask`)
A job's reads of `/proc` were amended only once it had spread or been held. Its first hidden mask now starts that too. **The cost** is a stop at each open for reading, some 100 µs, in a job with threads that never spreads.

A reader outside the job wears no filter, and sees the kernel's text, with the tracer and the real mask. Only a mount over `/proc/PID` in the owner's namespace could change that.

## Which of the rest can be cured
By reading; nothing was built for these.

| what is left | verdict |
|---|---|
| a FUSE server hears of the SIGCONT | **no cure while the thread is seized.** Linux wakes it inside the sender's `kill`, and it queues the interruption before it reaches any stop. Letting it go for the call would fail the calls that its filter shows, and lose it if the keeper died |
| a signalfd finds an ignored signal | **no cure for a tracer alone.** The same `kill` queues the signal and makes the signalfd ready. A reader can be in an `epoll` set, a polled ring or another process's copy of that set, and so need make no call that could be stopped. A plain `read` could be amended, at a stop for each |
| a short `MSG_PEEK` or last message, a registered timeout, a closed descriptor | curable, each by a repair of its own: repeat the peek unless `SO_PEEK_OFF` is set; shorten the message's header; follow `io_uring_register`; keep the file. **Open** |

## The peek
A peek with `MSG_WAITALL` is now made again from its start, or goes on if `SO_PEEK_OFF` is set (`tests/programs/regressions/whole-peek.c`).
The test showed more than was known. A `recv` of that kind was not shielded at all, and an ignored signal cut it too. All eight of its peeks had got four bytes of eight.
The cost is that a guest comes home for such a `recv`, as it did for the `recvmsg`.

The last message of a `recvmmsg`, the registered timeout and the closed descriptor stay open. The first needs two further calls in turn, and bytes may already have gone to the next message.

## Second reading
By reading.

**The signalfd: refuted.** The argument takes the signalfd's set as given. But the keeper sees every call that changes an action or a mask, and can change that set through a duplicate. It could leave out a signal while that is ignored and no thread blocks it,
and then hide it as usual. No reader would find it, however it reads. The argument holds only while some threads block the signal and others do not, or for a signalfd that two processes share.
It was not built, since the keeper would have to follow each signalfd through `dup`, forks and messages. So this is open, and no limit.

**The FUSE server: it holds for a `close`, an exit and an exec**, which only the thread can make. A read or a write could be made by an untraced thread of the keeper's, as is done for a pipe whose descriptor has been closed.
That would stop each such call, and show the server another PID. For those it is a choice.

What is still open shows in `tests/cases/sigcont-in-close`, which is expected to fail.
