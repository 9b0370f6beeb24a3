# A confined job's terminal and input are not quite its user's

A confined job gets a terminal of its own and a sealed input pipe, so that it has no say in what its user's shell reads. Five cases came from that.

## Removing the cause was weighed
A job could get no keyboard by default, and with a flag a controlling terminal of its own, as under `ssh`. A shared pipe could be refused. That would delete most of the relay. But prompts, Ctrl-Z and shells work in a confined job at 6ea925e,
and `confined-type-ahead`, `confined-job-control` and `confined-input-pipe` pass there. All would fail, so it was not built.

## Mended: `confined-background-modes`
The keeper stops each call that sets the modes of the job's terminal. If the caller is in the background and would hear SIGTTOU, it asks the relay, which has the user's rights and knows the job's groups.
That meets the three objections to the [earlier attempt](bug-confined-background-modes.md): an orphaned group gets EIO, the signal goes to the whole group, and nothing is stopped in a pipeline, where a shell is refused the foreground.

The first version ended the call with ERESTARTSYS and asked for a trap. It looped for ever: at a trap the keeper puts a thread back inside its call, so the pending signal was never taken.
Now the call is wound back if the signal stops the process, and is skipped with ERESTARTSYS if there is a handler. The case compares five ways with their native outcomes, at home and away.

**Left:** in a process with several threads and a handler for SIGTTOU, the call gives EINTR even under `SA_RESTART`. The signal's sender is the relay, not the kernel.

## Mended: `confined-plain-bytes`
Well-formed UTF-8 is now always passed on. If the modes do not say that the emulator takes it, a character with the byte 0x9a comes after `ESC % G`, which is ISO 2022's switch to UTF-8. The locale is no longer consulted.
No real emulator was tried. The cost: an 8-bit emulator that obeys stays in UTF-8, and one that does not may type its fixed identity. The unit test that expected `?` now expects the character.

## Not mended: `refused-type-ahead`
A terminal cannot show a line without giving it up, and without `TIOCSTI` nothing can put one back. So the relay would have to take a line only when the job is going to read it. But a job that polls reads only after it has been shown that there is input.

| way | why not |
|---|---|
| pass a line on only to a job that sleeps in `read`, `poll` or `select` | a loop that computes and polls without waiting would never get its input, as it does at 6ea925e |
| have the keeper stop every `poll`, `select`, `epoll_ctl` and non-blocking read | a stop at frequent calls, and `io_uring` passes none. A job that has polled, and then ends without reading, still loses the line |
| have the keeper put the line back with its privilege | the administrator has turned that off |

So some job loses either its input or the shell's. This is no proof that the case's own job, which never polls, could not be served.

## Not mended: `shared-pipe-reopened`
The writer and the job open one inode with the same credentials, and neither Landlock nor a read-only mount covers a pipe without a name. The [earlier attempts](bug-shared-pipe-reopened.md) stand. Two more were weighed:

| way | why not |
|---|---|
| leave the pipe alone if its other holders are programs like `timeout`, which never read | the search cannot see a descriptor in a message, or a process that hides, and a shell is the usual holder |
| the keeper makes every open for writing itself | a stop at a frequent call, and the job could no longer have `io_uring` |

The failure is an error that the writer reports, and no wrong bytes.

## No cure: `piped-question`
The case asks that `tee`, which is outside the job, not show bytes that the job wrote. Those bytes are the job's result: `| sha256sum` gives `roam run` the same descriptors and must get them unchanged.
So roam can only change a result or refuse every pipeline. Without roam, `printf '\033[c' | tee log` has the emulator answer in the same way.
