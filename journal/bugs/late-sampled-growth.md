# Workers that grew at home by other means than `mmap` were killed

## How it showed
Three workers take 500 MB each in huge pages, on a home of 1 GB beside an idle host. The kernel killed one when they got that memory by `brk`, `mremap` or `mprotect`, or filled it with one `read`.

## Cause
Only a plain `mmap` was [granted before it was used](home-filled-at-once.md). Huge pages fill faster than samples come, and no hold interrupts the `read` of a file.

## Fix
The job's filter stops these calls too, and what they add is granted like an `mmap` (`home/src/process/stops/allocations.rs`).

| call | stops | what counts, if it is 2 MB or more |
|---|---|---|
| `mremap` | to 2 MB or more | what it adds. This is how `realloc` grows a large array |
| `mmap` with `MAP_NORESERVE` | like any other | its length. One that is only reserved counts for 20 ms of CPU time, as any does |
| `mprotect` | if it makes 2 MB or more writable | the untouched pages. A thread's stack, which is under 16 MB and lies above one guard page, does not count |
| `brk` | always, except to ask for the end | the distance from the heap's present end. The keeper looks that up only after a step of 2 MB or more from the last request |
| `read`, `pread64` | of 16 MB or more | the untouched pages that the rest of the file would fill, if those are 16 MB or more, and not in a shared mapping |

Such a read has to fit in full, even after a long wait. If it does not, the thread steps back to before the call and is held there. Once begun, it goes before all other allocations.
A process that has [come home for that read](big-reads-fill-home.md) has room already. A first version counted that room twice, and two workers went back and forth for ever.

## What is left
| way | why it is not granted |
|---|---|
| one large `readv` | A filter cannot see its length, and some C libraries use it for every read. It has [since been granted](vectored-read-kills.md) |
| memory that is touched long after it was allocated, and copies on write | No call comes before that. The allocation counts again from the first sample that shows growth |

`tests/cases/unseen-growth` tries the first two, and is expected to fail.

## Test
`tests/cases/late-sampled-growth` tries seven ways. `home_stops_only_what_the_keeper_must_see` in `crates/abi` checks the stops, and
`a_read_has_to_fit_in_full_although_its_buffer_was_left_alone` in `crates/sched` the rule for reads.
`the_kernel_can_cache_what_is_always_allowed` had `read` among its examples, and now has `readv`, since the filter has to look at a `read`'s length.

The case passed 10 times in 10. On cgroup v2, in an emulated machine and with longer time limits, each way passed its one round.

## Cost
Each program that calls `malloc` stops once more as it starts, and again for each 128 KB by which its heap grows or shrinks. The kernel runs the filter for every `read`. Each new thread's stack is a stop.

| at home, in the lab; the range of three runs on a busy machine | before | after |
|---|---|---|
| 500 runs of `ls` | 0.94 s | 0.97 to 1.14 s |
| four million small `malloc`s | 0.28 to 0.29 s | 0.34 to 0.35 s |
| three million `read`s of one byte | 0.77 to 0.81 s | 0.90 to 0.95 s |
| making 1,000 threads | 0.24 to 0.29 s | 0.31 to 0.42 s |
| protecting and unprotecting 830 MB three times, on a home of 1 GB | 2.3 to 2.4 s | 0.42 to 0.44 s |

A stop for each `mremap` of a mapping of 2 MB or more at home. A buffer that `realloc` grew to 200 MB a page at a time took 1.3 s, against 0.3 s natively.

## Attacks
A second reader tried the stop at `mremap`. Three threads that `realloc` up to 25 MB at random under a timer's signals gave the native result at home, on a host, under `--shuffle 100` and four at once.
So did, at home, requests that are too large for any machine, and a file's mapping that was grown to 80 GB. The workers that grow by `mremap` ended well in 12 runs of 12.

The filter's unit test is as strict as before: it still demands an exact verdict for every call, and only `mremap` to 2 MB or more had changed sides. The first stop at `mprotect`, from 16 MB on, is the second reader's.

The case tried each way natively just after the job of the way before. A job that failed could leave home full or use up the time, and the set-up would then have been called broken. The native runs now come first.

A third reader tried the stop at `mprotect`. It took the whole length for new memory, so a process that protected and unprotected 830 MB on a home of 1 GB was held each time. Only untouched pages count now.
With that, these gave the native results at home: lengths and addresses that Linux refuses, 4 GB of a file's private mapping, and four threads that protect and unprotect 32 to 64 MB under a timer's signals, one of them in a handler of SIGSEGV.
A second reader found that change as strict: the same native runs and the same jobs, with the same verdicts. The filter's unit test stayed as strict with its line for a large `mprotect`, since that verdict is exact.

Another reader checked the later changes. The case has its four ways as before and three more, so it is stricter. `the_kernel_can_cache_what_is_always_allowed` is weaker: it names `readv` in place of `read`,
whose verdict the kernel can no longer cache. That is a cost of the fix, in speed alone.

The stops at `brk` and `read` were then tried on a lone node of 1 GB. These gave the native results in about the native time: three Java programs with `-Xmx4g`, Node.js, R's `mclapply`, 40 programs with
AddressSanitizer, pipelines of `sort -S 2G` and `xz -9`, `numpy.fromfile` of 700 MB four times over, one read of 960 MB, and three threads that read 200 MB each under a timer's signals.
But the fix made [a read into a file's shared mapping hang beside a busy sibling](read-into-mapping.md), which is mended. [A process that fills home hangs there too](full-beside-spinner.md), as it did before.
That reader agrees on the two tests, and found `home_stops_only_what_the_keeper_must_see` as strict as before: it still demands an exact verdict for every call.
