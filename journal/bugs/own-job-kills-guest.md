# A job's process took its home's last memory from a guest

## How it showed
A process of 600 MB was started on a home of 1 GB that had a guest of 500 MB. The guest was killed, though another node had room for either.

## Cause
A job's only worker was let into home's last memory as soon as it had been held, before any host had answered. And guests were asked to leave only once the reserve was in use.

## Fix
A large process now waits for 2 s before it may use the last memory, in which a host can take it. While guests have memory on its home, it waits for up to 30 s (`sched/src/job/room.rs`).
If nothing else of its job computes, the job tells its daemon so. The guests are then asked to leave, and go to the disk if they are still there after 8 s.

## Test
`tests/cases/own-job-kills-guest`.

## Cost
A process of over 16 MB that needs its home's last memory gets it 2 s later. `Claim` and `Grant` each have two more fields, with [jobs-fill-home](jobs-fill-home.md).

## Attacks
A second reader only read this fix, and found nothing.
