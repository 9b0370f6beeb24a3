# Workers that grow at home by other means than `mmap` can be killed

This is mended for `mremap` and for a large `mprotect`, and still open for the rest.

## How it shows
Three workers take 500 MB each in huge pages, on a home of 1 GB beside an idle host. The kernel killed one when they got that memory by `brk`, `mremap` or `mprotect`.

## Cause
Only a plain `mmap` was [granted before it was used](bug-home-filled-at-once.md). Huge pages fill faster than samples come.

## Fix
The job's filter now also stops an `mremap` to 2 MB or more. If that adds 2 MB or more, it is granted like an `mmap`. This is how `realloc` grows a large array.

An `mprotect` that makes 16 MB or more writable is granted too. With that, the workers ended well in 8 runs of 8, and without it in 1 of 8.

## What is left
| way | why it is not granted |
|---|---|
| `brk` | A filter cannot tell by how much the heap grows, so every step of `malloc`, which is 128 KB, would need a stop. See below |
| `mprotect` of under 16 MB | Each new thread's stack would count as 8 MB that are about to be touched, and threaded programs would be held for nothing |
| `MAP_NORESERVE` | Runtimes reserve gigabytes with it that they never touch |
| one large `read` into memory that was allocated earlier | It would need a stop at every `read`, or at least a filter that the kernel cannot cache |

A stop at every `brk` with an argument has been tried. The keeper remembered the end that was last asked for, began from `start_brk` in `/proc/PID/stat` after a fork or an exec,
and granted steps of 2 MB or more. The workers then ended well in 8 runs of 8, against 1 of 8. A loop of small `malloc`s took up to 70% longer, and a loop of short commands 10 to 50%, on a noisy machine.
It is not in yet, since it adds a stop to the start of every program and has not been through the whole suite. It is the next thing to do.

## Test
`tests/cases/late-sampled-growth` names the ways with which a worker was killed, and is expected to fail. `home_stops_only_what_the_keeper_must_see` in `crates/abi` checks the stops.

## Cost
A stop for each `mremap` of a mapping of 2 MB or more at home. A buffer that `realloc` grew to 200 MB a page at a time took 1.3 s, against 0.3 s natively.

A stop for each such `mprotect`. The keeper cannot tell that the memory is already in use, so on a nearly full home the process is held for a moment.
One that protected and unprotected 830 MB three times, on a home of 1 GB, took 3.3 s in place of 1.5 s.

## Attacks
A second reader tried the stop at `mremap`. Three threads that `realloc` up to 25 MB at random under a timer's signals gave the native result at home, on a host, under `--shuffle 100` and four at once.
So did, at home, requests that are too large for any machine, and a file's mapping that was grown to 80 GB. The workers that grow by `mremap` ended well in 12 runs of 12.

The filter's unit test is as strict as before: it still demands an exact verdict for every call, and only `mremap` to 2 MB or more had changed sides. The stop at `mprotect` is the second reader's, and nobody else has attacked it.

The case tried each way natively just after the job of the way before. A job that failed could leave home full or use up the time, and the set-up would then have been called broken. The native runs now come first.
