# New reasons to come home kill a large guest

Found by a model trying to break the fixes in 49cf4ddc and 6c8870e4.

## How it showed
A guest of 500 MB whose home has 300 MB dies of SIGKILL, with no event, when it does any of these. At b1890f55 it runs to its end.

| what it does | what brings it home |
|---|---|
| under `--recover`, maps, unmaps and deletes a file of 2 MB | `free_removed` |
| under `--recover`, unmaps a file on a disk with under 1 GB free | `forget_copies` |
| has an `mmap` of a file refused, with `MAP_FIXED` or for ENOMEM | `may_fail_otherwise` |
| execs while another thread is in `posix_spawn` | `send_exec` |

## Cause
Each of these fixes ends in a return home, which copies all the memory whether it fits or not (`needed-home-too-small`). For the first two a new image would do. An exec needs none of that memory.

## Fix of the first three
A log is ended by a return only if home has room, and otherwise by a later image. An `mmap` that fails with EBADF or EACCES has unmapped nothing, and needs no return. Other failures of `MAP_FIXED`, and ENOMEM, still do.

## Fix of the exec
The runner puts the exec off until the children that other threads are starting have exec'd or ended, and lets no further one begin. A child that takes more than 2 s may be waiting for that very exec, so the process then comes home, [unless it would not fit](exec-beside-slow-spawn.md).

## Test
`tests/cases/needless-return-kills`.
