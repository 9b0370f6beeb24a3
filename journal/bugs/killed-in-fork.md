# A child was killed with a parent that was making it

## How it showed
Away, a parent that was killed in its `fork` took the child with it. A child of `posix_spawn` died even after it had emptied its output file.

## Cause
The deputy's child was taken for a stray with no program to run. A vfork child lost its memory when its parent's body was destroyed.

## Fix
When a deputy dies in its fork, the keeper looks for the child and finishes the fork before it ends the body. The body of a parent that leaves a vfork child
is only stopped, and ends when that child execs or exits. Such an orphan cannot come home or be replayed before its exec, and ends by SIGPWR if it has to.

## Test
`tests/programs/regressions/killed-in-fork.c`.

## Cost
The death of a parent that is killed in a fork which made no child is reported 0.3 s later.

## Attacks
A threaded parent was killed while its child of `posix_spawn` waited to open a FIFO. The child ran its command, also after a drain and after `roam move`, which is refused.
When its host crashed it was lost with a reason, and the rest of the job was recovered. Until its exec `roam ps` lists it under its dead parent's PID.
