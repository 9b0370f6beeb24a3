# Ctrl-C missed the commands of held shells

**Found by** a model repeating `signals-for-held`, which failed 4 of 33 runs, and none of 24 before f497a882. The cause was found by pressing Ctrl-C earlier.

**How it showed.** One second into a job of 300 shells, Ctrl-C left 204 processes. It left 126 at 8b984cf8, with tracing on, so f497a882 had not brought it. After 3 s most runs have no shell left to start.

**Causes.** There were two.
- [Catching up](signal-kills-held.md) gave a shell its signal just before its fork, so that no child would miss it. But a shell only notes a signal there, and forks all the same. So every held dash was driven into a race that natively lasts microseconds.
- The test had that native race too. Without roam, on the same two cores, only 112 to 127 of the 300 commands had started after 3 s. Of four native rounds one left a shell with its command, at a Ctrl-C after 1 s.

**Fix.** A process that would survive a SIGINT or SIGQUIT for its group now goes on through its forks, and each child *inherits* the signal. The child catches up too, but takes it before it has any effect, and not at all if it has left the group.
A `vfork` child inherits at its exec, since dash's handler drops a signal before that. A key is known to be for a group by its details, and a `kill` by [the program that sees signals being sent](../cause-unseen-senders.md).

| option | verdict |
|---|---|
| shells do not catch up | a wrapper would die before its `trap` |
| take a signal that several processes got for one to their group | `pkill` of the shells would end their commands |
| heirs get as long as any process whose sibling has survived | tried. Their parents count as survivors, and 200 heirs took over 4 s to end |

**Tests.** `tests/cases/ctrl-c-misses-shells-child` has shells that are held at the signal. The two forms are back in `signals-for-held`, where Ctrl-C now also waits until all 300 commands have started. It allows the same 10 s, and no process.

**Cost.** The program on signals is now attached once a job holds a newborn, and its table is twice as large. A shell may start a command after Ctrl-C, which dies before its first effect.

**What is left.** A shell that is inside its fork just then still loses the signal, as it does natively. Without BPF, a `kill` for a group still misses the commands: `tests/cases/group-kill-without-bpf`.
