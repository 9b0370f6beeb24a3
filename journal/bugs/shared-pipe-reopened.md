# The writer of a pipe that a confined job shares cannot open it again

**Looked at again:** see [cause-relayed-terminal](../cause-relayed-terminal.md).

## How it showed
See [confined-input-pipe](confined-input-pipe.md), whose fix has this cost.

## Cause
The writer and the job open the same pipe through `/proc/self/fd`, with the same user and groups. So no owner or mode admits one and refuses the other.

## Not fixed
Something else would have to refuse the job alone. These ways were rejected, on paper:

| way | why not |
|---|---|
| Landlock | it does not look at pipes without a name |
| seccomp, or a check by the keeper | a filter sees no path, and another thread can change a path after the keeper has read it |
| no `/proc`, or one mounted with `nosymfollow` | `/dev/stdout`, `<(...)` and `/proc/self/exe` would fail in every confined job |
| another user ID for the job | its results would not belong to its user |
| a relay | it was tried, and gave two readers the same bytes |

## What was tried
**An extra group was built, and undone.** The pipe got mode 0446 and a group that nobody has. The keeper wrote the job's `gid_map` with `CAP_SETGID`, and the job added that group to its own. So the user could open the pipe for writing, and the job could not.
`shared-pipe-reopened` and `confined-input-pipe` both passed.

But `setgroups` then has to be allowed in a user namespace that the user owns. From outside the job, an ordinary user entered it with `setns`, dropped all his groups, and read a file of mode 0604 that barred his group.
That gives every user of the machine a right that the kernel withholds on purpose, which is worse than an error with a message. It cannot be closed: `setgroups` can be denied only before `gid_map` is written, and a process can enter only a namespace that its user controls.
A set-uid helper that only adds the group would be safe, but roam has none, and it would not work under `no_new_privs`.

**fanotify** could let the keeper refuse the job's opens alone. A mark with `FAN_OPEN_PERM` can be put on a pipe, but on Linux 7.3 the open succeeded without an event.

## Test
`tests/cases/shared-pipe-reopened`, which is expected to fail.

## A hook in the kernel
One way was missing from these lists, and from [the later one](../cause-relayed-terminal.md), which says that BPF's security module is the administrator's to turn on.
A BPF program of the kind `fmod_ret` can be attached to `security_file_open` without that module, if the kernel has the function tracer. It sees both the inode and the opener, so it could refuse the job alone.
This is from memory of the kernel's rules: it was not built or tried.

What stands against it is its lifetime. A mode belongs to the pipe, and lasts exactly as long. A program lasts as long as somebody holds it:

| held by | what goes wrong |
|---|---|
| the job's keeper | a keeper that dies closes its descriptors before Linux kills its tracees, so a job that tries in a loop can get its open. A job can also pass the pipe, over a socket in a common folder, to another confined job that outlives it. Either way a host's commands reach the user's shell |
| the node, pinned for good | it is exact. But then roam is a security module: it runs in every open of the desktop's owner, also after roam has been stopped. roam's other BPF programs touch only a job's own processes, and go with the job |

So without a policy in the kernel, one of these has to give way, for a confined job whose input pipe another process holds:

| given up | who notices |
|---|---|
| that the job cannot write to its input | everybody: it is the hole that `--confine` closes |
| that such a job starts | every `prog \| timeout 60 roam run --confine ...`, and jobs that share a queue |
| the job's `io_uring`, or its `/proc/self/fd` | those jobs that use them, which work today |
| **that the writer can open the pipe by name** | a writer that opens `/dev/stdout` after the job has started |

The last is what 6ea925e gives up, and its documents say so. It is a refusal with an error, never a wrong byte. It stays a stated limit.

## Second reading of the hook
By reading; nothing was built. **It is a choice, and no proof**, as the section says. The table of what must give way holds: the writer and the job are the same user to every check that a pipe's open makes.
One reason against the hook is weaker than it reads, since a keeper's programs for [signals](../cause-unseen-senders.md) also run for the whole machine. They do go with the job, which this one could not.
A hook that the daemon pins, and drops once the pipe has no holder, would be exact and not for good. So this is an open refusal with a likely cure, on kernels that allow such a hook.

## The hook was built, and could not be tried
It is in the history ("Try a BPF hook that guards a confined job's shared pipe"). It has no state, which settles the question of lifetime: it refuses an open for writing if the pipe has the stranger as owner and mode 0460,
and the opener has `no_new_privs`. The first keeper that needs it pins it under `/sys/fs/bpf`, where it stays until the machine restarts.

The only kernel at hand, Linux 7.3, answers `BPF_PROG_LOAD` for it with EPERM, although root asks and roam's other programs load. That refusal was taken as the machine's policy, and no other kind of hook was tried.
A guard that has never run must not replace a mode that works, so it was taken out. **The case stays marked.** To go on, try that commit on a kernel that allows `fmod_ret`.
