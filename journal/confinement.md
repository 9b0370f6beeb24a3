# Confining a job

## The problem
Root on a host can have a deputy make any call, so each desktop's root had the accounts of all whose work it hosted. In a trial from outside, one wrote a key into a user's `.ssh` at home.

## The options
| design | verdict |
|---|---|
| the keeper checks the paths in a host's calls | a host can also send a process home with any code in it, and that runs natively. Only home's kernel sees everything |
| Landlock's rules for files | they do not cover `chmod`, `chown`, times or extended attributes, nor named sockets before recent kernels. Refusing those calls altogether breaks `cp -p`, `tar` and the linker. It cannot give the job a `/dev/shm` of its own |
| a root of its own, in a user and a mount namespace | what does not exist cannot be changed or connected to, by any call, present or future. **Chosen**, with Landlock's scopes for signals and abstract sockets, and a seccomp filter for `TIOCSTI` and keys |

A network namespace would close abstract sockets on older kernels too, but would cut the job off from licence servers and data. A PID namespace would break the promise that PIDs are home's.

`roam run` does all this to itself, without privilege, after the keeper has seized it and before the command starts.

## What we had not expected
The first confined jobs passed every test of their walls, and never left home. The kernel lets a user look into a user namespace that he owns, but knows the owner by the effective uid, and the keeper takes on only
the file-system uid. So the keeper raises `CAP_SYS_PTRACE` for those few links under `/proc`, and only for a tracee that is dumpable and the user's own. The test now also demands that the job's calls went through a deputy.

## What a reviewer found
Someone who had not written it read the code as an attacker. `prlimit` on another process asks only for the same user, and could have made the user's shell dump core into the confined folder. An inherited input file could be
opened again for writing through `/proc/self/fd`. A job of root's could read the node's keys as their owner. All three are closed, and are now among the test's attempts. Later attacks found [the terminal](bugs/typed-after-prompt.md),
[input pipes](bugs/confined-input-pipe.md) and [links](bugs/planted-link.md).

## Marked cases for what is left
`tests/cases/confined-reaches-loopback` shows a job that gets an outside file from its user's server on the loopback.
