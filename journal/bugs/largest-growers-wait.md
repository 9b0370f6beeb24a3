# Held processes waited although their home had room for all of them

Found by models testing placement, and by CI, where `growers-wait` and `large-growers-wait` took 23 to 26 s and failed by chance.

## How it showed
Twelve servers fill 100 or 150 MB each, and a script waits until all are ready. That takes 3 s natively. Under roam the smaller ones needed 23 s, and the larger ones never got ready.

## Cause
Three limits on [turns](stalled-pool.md) held them without saving any memory.
- The queue counted as moving for 15 s, in which it could grow by 4 MB a second.
- Turns then had a quarter of a core, and needed 8 s more.
- A turn needed memory of the ordinary grant, which leaves a fifth of home free. The rest was only for a job in which nothing computes.

## Fix
All in `sched/src/job/turns.rs`.
- A queue counts as moving for half the time that its growth would take on the link, within 5 s and a minute.
- If it is short and has not moved for a second, each process has its first second of CPU time without rests, side by side with the others.
- If all of a standing queue fits, and the running processes at home have stopped growing, turns may use home's last memory.

At first only the servers had that last right. In one run under load all twelve got ready and the job did not end. By reading, its shell or a `sleep` had been held for memory meanwhile, so processes of up to 16 MB now have it too.

More turns at once means more large reads at once, which no hold stops. So an allocation in a turn now needs room beside the reads that have begun in other turns.

## Test
`tests/cases/largest-growers-wait` takes 10 s of its 30. `large-growers-wait` went from 23 s to 8 s of its 25, and `growers-wait` takes 9 s of its 30.

## Cost
A queue that fits its home grows there sooner, and its processes then leave at their full size. It can fill fifteen sixteenths of home instead of four fifths.
While a short queue sets itself up, the processes with a core at home share that with it, for up to 16 s.

A short queue was first one of 32 for each core. On overloaded cores `ctrl-c-hangs-pool`, with its 40 workers, then hung in one run of five. Workers that crowd one core hang there natively too, so it is now 16. That this was the cause was not shown.

## What is left
A queue that does not fit, or that outgrows its siblings, still gets a quarter of the spare memory.

## A wrong guess
`placement::starts::so_are_many_if_hosts_cannot_serve_them` failed on overloaded cores, so heavy starts were left out of the new rule. But with six labs on four cores it fails without the fix too: 3 runs of 8, against 2 of 9 with it.
Not counting a runnable start as asleep made that 7 of 7, and was not kept.

## Partly undone
Turns that grew into home's last memory [got workers killed](late-growers-fill-home.md), so they no longer do. `largest-growers-wait` is open again, and the other two cases stay quick.
The second of CPU time for a short queue has since given way to [a general rule](../cause-rationed-turns.md).

## A bound on the wait, which failed
A queue that fitted could grow into the last memory once it had stood still for 15 s. This case then passed in 18 to 20 s, and so did `late-growers-fill-home`, whose workers grow again after 14 s.
With 20 s in place of those 14, none of its twelve workers had ended well after 55 s, and the kernel had killed one. Any bound has such a job, so none was kept.
Growth into that memory is safe only if it can be taken back, as it could if home put held processes on its disk.
