# A program on a private FUSE mount stayed at home

## How it showed
Two busy copies of a program on a FUSE mount without `allow_other` shared one core beside an idle node.

## Cause
The kernel admits only callers whose real, effective and saved IDs are all the user's. The keeper has only his file-system IDs, so it could
neither `stat`, open nor watch the file.

## Fix
When FUSE refuses one of those three calls, a *proxy* makes it again (`os/src/private_mounts.rs`). That is a process with all of the user's IDs, which shares the keeper's memory and descriptors
as after `vfork`, and lasts for one system call. Reading what it has opened needs no such IDs. The file's device and inode are found without a proxy, so the tracing thread never waits for one.

| danger | why it does not arise |
|---|---|
| Through a *thread* with his IDs, the user could signal the whole keeper and lower its limits | A proxy is a process. He can stop or kill it, which fails a move, as his own server could |
| He could read or trace the proxy, and so the keeper's memory | It is not dumpable, and keeps its permitted capabilities. Either makes the kernel refuse |
| He could run a handler of the keeper's in it, or kill it while it holds a lock | It blocks every signal first, and neither allocates nor locks |
| `check_traced` took any child for a tracee, so a stale PID that was steered onto a proxy would have had its memory opened with privilege | A proxy has no exit signal. Only a wait with `__WALL` sees such a child, and tracees have not needed that flag since Linux 4.7 |

## Test
`tests/cases/private-mount`. `tests/cases/private-mount-proxy` has the user attack a proxy, and checks that a write to a mapped file is noticed.

## Cost
A short-lived process for each look at such a file. The file cache and direct writes still leave those files to the deputy. Before Linux 5.14, `fdinfo` has no inode, and the process stays at home as before.
So does one whose mount was made with `allow_other` inside a user namespace, or whose server wants a key from the user's session keyring.

## Attacks
- **No status is missed without `__WALL`.** The flag matters only for children that are not traced, and the keeper has none but proxies. A program made 194 children with SIGCHLD, SIGUSR1 or no exit signal. They stopped, were killed,
  left threads or orphans behind, or ran `exec` from a thread, the last 50 beside 200 other threads. All were reaped at home, away and confined. That did find [an older bug](exit-signal.md).
- **Signals for proxies.** The user sent SIGKILL, SIGSEGV, SIGQUIT or SIGSTOP to each new process while a shell from the mount was moved to and fro. The keeper lived and the job ended well.
  A stopped proxy counts as a hung server until it is continued. One that is killed just after its `open` leaves a descriptor in the keeper.
- bash with a library, `sha256sum` and Python ran rightly from the mount, under `--shuffle 0` and `--recover`.
