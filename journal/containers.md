# Letting containers spread

## The problem
Four `apptainer exec` beside an idle node had 0 of 8.6 CPU seconds away. Any user namespace but a confined job's kept a process at home.

## The decision
The deputy stays in the namespace, so its calls are right by themselves. The rule was replaced by a look at each thing that the keeper does in a process's place:

| the keeper | in a user namespace | now |
|---|---|---|
| lets a host remember `stat` for threads with equal rights | owners have other numbers there, under the same root | the namespace is among the rights |
| reads `status` for a process | the kernel names IDs for the opener, so other groups would not show as `nogroup` | the keeper translates them. Confined jobs had this fault too |
| lets a host remember `getuid` | the maps can be written later | it stays until they are |
| sends a signal again, with its details | the kernel would translate the sender's uid twice | it stays unless the maps change no ID |
| writes and follows paths with a thread's credentials | in root's job, the namespace's capabilities would be real | it stays if it has any |
| decides whether a file is public | a bind mount can give a private file a public path | that was already checked by the inode, in the keeper's own tree |

PID namespaces were left out. A body would need the inner PIDs, and every PID in the protocol two meanings. So rootless Podman, which also has capabilities and other IDs by default, still stays.

## Real runtimes
In a lab of two nodes, a script computed for 0.5 s and ran `id`, `grep` of its `status`, `ls -ln` and `sha256sum`. One run each; the times include the runtime's start.

| CPU seconds away, of all | `--on n1` | `--shuffle 10` | `--shuffle 0` | output |
|---|---|---|---|---|
| bubblewrap | 0.48 of 0.51 | 0.28 of 0.53 | 0.64 of 0.98, 1,436 moves | native |
| Apptainer 1.4.5, a folder | 0.51 of 0.73 | 0.31 of 0.82 | 1.08 of 2.46, 3,345 moves | native |
| Apptainer 1.4.5, a SIF file | 0.54 of 0.87 | 0.34 of 0.86 | 1.12 of 2.73, 3,387 moves | native |

With automatic placement on four nodes of one core, eight `apptainer exec` of the SIF file had 24.3 of 27.9 CPU seconds away, and gave the results that the program gives without roam or a container.

## A wrong guess
A SIF image first hung, with the keeper waiting for `squashfuse`. That server is a process of the job, so a deadlock was suspected. But it was idle: libfuse 3.18.2, as conda-forge builds it, never answers a `statx` that asks for the time of birth,
and Rust's `metadata` asks for it. The keeper no longer calls that on a mapped file.

The server's mount is closed to the keeper, which reaches its files only through the overlay that Apptainer puts on top. Without an overlay the process should stay at home; that was not tried.
