# A SIGCHLD from a `signalfd` left out the time away

## How it showed
`ssi_utime` and `ssi_stime` were nearly 0 for a child that had computed for a second.

## Cause
The keeper did not look at reads from a signalfd, and at home it did not even see them.

## Fix
The job's filter shows the making of a signalfd. Once the job has spread, a process at home that has one for SIGCHLD gets a filter that stops the calls which read or duplicate that descriptor.
The keeper then adds the time to each record, as it does after a deputy's read (`home/src/trace/signalfd.rs`).

## Test
`tests/programs/regressions/signalfd-cpu-time.c`, and `kept-stat-file` for a duplicate.

## Cost
A filter knows only numbers, and stays for good. So in such a process and its descendants at home, every read from the lowest to the highest such descriptor takes a stop (some 60 µs), whatever has that number later.
Away, its reads go through its task and not just the link thread.

## What is left
A signalfd that was inherited from outside the job is not known, and a process with a seccomp filter of its own can be given none.

## Attacks
A second thread that read a duplicate got the right time away, with moves and under `--recover`. The filter that this fix brought could [be added without limit](many-stat-files.md).

`home_stops_only_what_the_keeper_must_see` has had a second reading. It gained exactly the calls that the job's filter now shows, and still requires all others to pass unseen.
