# One process that waited for a hung server stalled its whole job

## How it showed
While a threaded process at home waited for a server inside `munmap`, a shell of the same job did not see its lost child.

## Cause
`munmap` held the lock on the process's mappings, and another thread's `mmap` queued up for it, behind which every reader waits. The keeper read the memory of a third thread, on its own thread.

## Fix
While a file server is mounted, the keeper looks at the other threads before it deals with a stop. If one sleeps in a call that changes mappings, only that process's task waits until the thread has run.
A fatal signal ends the wait. The arguments of a process that has a thread in the state D are read on another thread, for listings and for the record of a loss.

Trying the lock itself from another thread would not do: it is free for readers until a writer comes, which is often just when the keeper has resumed that writer.

## Test
`tests/cases/hung-server-job`.

## Cost
While a server is mounted, the looks take up to a tenth of the time of a threaded process that stops often. A wait that begins between a look and the read is missed.

## Attacks
The wait froze threads that natively run, and could deadlock with a userfaultfd ([mended](waiting-mapper.md)).
