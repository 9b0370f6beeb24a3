# A private mapping missed stores through a shared one

## How it showed
A process mapped one file both ways. Away, the untouched pages of the private mapping kept the old contents.

## Cause
The body has a copy of the file, and inotify does not tell of stores.

## Fix
The job's filter shows each `mmap` of a file that is shared and writable. The keeper then counts that file as changed, so whoever has a copy comes home. While a process of the job still has such a mapping,
no copy of the file is made (`home/src/files/stores.rs`). Once it has gone, as after a linker has written a program, the file is copied as any other.

## Test
`tests/programs/regressions/mapped-both-ways.c`.

## Cost
Two stops for such an `mmap`. A process with a private mapping of a file stays at home while its job also has that mapped for writing.

## What is left
The keeper does not hear of a mapping outside the job, nor of one that `mprotect` makes writable, [until it has gone](stored-from-outside.md). A guard on every mapped file would hear of those, but it would keep at home every process whose file
is merely open for writing, and its looks for writers [can fail others' opens](nonblocking-open.md).

## Attacks
A program that gold had just linked still spread, and so did workers that mapped with numpy's modes `c` and `r` a file that their parent had filled in mode `w+` and closed.
If the parent keeps that mapping, those in mode `c` stay at home, as the cost says. So do the readers in `stale-mapping`, whose task [another case](stale-mapping.md) has taken over.
