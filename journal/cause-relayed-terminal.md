# A confined job's terminal and input are not quite its user's

A confined job gets a terminal of its own and a sealed input pipe, so that it has no say in what its user's shell reads. Five cases came from that.

## Removing the cause was weighed
A job could get no keyboard by default, and with a flag a controlling terminal of its own, as under `ssh`. A shared pipe could be refused. That would delete most of the relay. But prompts, Ctrl-Z and shells work in a confined job at 6ea925e,
and `confined-type-ahead`, `confined-job-control` and `confined-input-pipe` pass there. All would fail, so it was not built.

## Mended: `confined-background-modes`
The keeper stops each call that sets the modes of the job's terminal. If the caller is in the background and would hear SIGTTOU, it asks the relay, which has the user's rights and knows the job's groups.
That meets the three objections to the [earlier attempt](bugs/confined-background-modes.md): an orphaned group gets EIO, the signal goes to the whole group, and nothing is stopped in a pipeline, where a shell is refused the foreground.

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
The writer and the job open one inode with the same credentials, and neither Landlock nor a read-only mount covers a pipe without a name. The [earlier attempts](bugs/shared-pipe-reopened.md) stand. Two more were weighed:

| way | why not |
|---|---|
| leave the pipe alone if its other holders are programs like `timeout`, which never read | the search cannot see a descriptor in a message, or a process that hides, and a shell is the usual holder |
| the keeper makes every open for writing itself | a stop at a frequent call, and the job could no longer have `io_uring` |

The failure is an error that the writer reports, and no wrong bytes.

## No cure: `piped-question`
The case asks that `tee`, which is outside the job, not show bytes that the job wrote. Those bytes are the job's result: `| sha256sum` gives `roam run` the same descriptors and must get them unchanged.
So roam can only change a result or refuse every pipeline. Without roam, `printf '\033[c' | tee log` has the emulator answer in the same way.

## Second reading
The probes were native, on Linux 7.3.

**`piped-question`: the argument holds.** The bytes are the job's result, and without roam `tee` passes `ESC [ c` on unchanged. The case asks for more than Linux gives.

**`refused-type-ahead`: no cure serves every job.**
1. Nothing shows a terminal's line without taking it. `tee` and `pread` are refused, `splice` takes it, and so does a `read` that ends in EFAULT.
2. A terminal is readable just if a `read` would get bytes. So the job's own shows input only once the line has left the user's.
3. Take two jobs that wait for input through a polled `io_uring`. Told of it, one reads and the other exits. Neither makes a call in between, so both must be given the line, and the second loses it.
4. Only `TIOCSTI` and the emulator's own end can put it back. Using either would undo the administrator's setting.
5. The job cannot have the user's terminal itself, since only a hang-up takes a descriptor for that away, and the shell's with it.

The case's own job never polls, and would be served by passing lines only to a job that sleeps in `read`. But a job that polls would then miss its input, and the shell would run that as a command, which is worse.
Nor can roam refuse at the start: every confined job at a terminal would be refused, wherever that setting is 0. With `</dev/null` nothing is lost.

**`shared-pipe-reopened`: the kernel cannot tell the two opens apart, and only a costly filter could.** Both open one inode, and these are all that Linux consults:

| check | why it does not part them |
|---|---|
| owner, groups and mode | the same for both. Another group for the job [opens a hole](bugs/shared-pipe-reopened.md) |
| an access list | a pipe has none: EOPNOTSUPP |
| the mount's flags and its map of IDs | a pipe's mount cannot be copied: `open_tree` gives EINVAL |
| Landlock | under a rule that refused `/dev/null`, the pipe was opened for writing |
| other security modules, BPF's too | they are the administrator's to turn on |
| following the link in `/proc` | a process may always follow its own. `nosymfollow` would take all of `/proc/self` |

That leaves seccomp. A stop for the keeper would not do, since a filter of the job's own can overrule it. So every open for writing would have to be refused and then made by the keeper, with the job's rights and view, and `io_uring` refused altogether.
That is a cure, by taking something that works from the same jobs, and it was not built. Refusing a shared pipe at the start would refuse every `prog | timeout 60 roam run --confine ...`, for the few writers that open their output by name. Those get an error, and `| cat` mends it.

## Third reading of `refused-type-ahead`: the argument holds
Four ways around step 2 were weighed, without a probe.

| way | why not |
|---|---|
| make the job's terminal readable with a dummy line, and fetch the real one at its `read` | a polled `io_uring` reads without a call, and gets the dummy |
| serve the job's input from FUSE or CUSE, whose server sees each poll and each read | that does part the two jobs of step 3. But it is no terminal to the kernel, so job control, `ttyname` and the confined shells that work today would go |
| give the line back through the emulator, by a sequence that makes it type | few emulators have one, and it is the very hole that the relay closes |
| keep the line, and hand it to the shell later | the shell reads its own terminal, and step 4 stands |

The relay cannot choose by the kind of job either: whether a job will poll is known only once it does.

## Marked cases for what is left
`tests/cases/modes-outlast-stop` shows that a caller finds the job's modes just after a stop.
