# A process that is killed while its host is silent lacks its last CPU time (**partly open**)

What follows is the earlier state: see [cause-time-that-home-lacks](../cause-time-that-home-lacks.md).

## How it shows
A child's host is cut off, and the child is killed 3 s later. Its parent's `wait4` lacks what it has used since the cut. It also lacked up to a quarter of a second from before the cut, and so could be less than a reading that the child had itself sent.

## Cause
Only the host knows that time. The keeper waits a second for its last account, and then took its last report.

## Fix
Each call now carries the process's CPU clock, and a process that ends or is lost counts with at least that of its last call. Nothing that it does can be seen except by a call. So what its parent is told agrees with all that anybody at home has seen:
it is what Linux would say of a process that got no core after the cut.

## Why the rest cannot be mended
Take two children that are alike until the cut, after which one computes and the other waits for a futex of its own. Home receives the same bytes from both. The cut may last for ever, and a killed child has to be reported, so one of the two answers
is wrong whatever home does. The difference could only be made smaller, by freezing guests sooner, and then every late packet would stop them. At most the 5 s of a lease are missing, and only an observer on the host can tell.

## Test
`tests/cases/silent-host-told-time` for the fix. `tests/cases/silent-host-time` is such an observer, and is expected to fail.

## Cost
Protocol: a call has a new field, of some five bytes. The runner reads one more clock for each call that goes home.

## Second reading
`tests/cases/silent-host-time` is unchanged, and still marked. The fix was only read, and no defect was found.
