# Two tests of `placement::disk` found no body

## How it showed
Each failed once, under load, in `Stranded::wait_for_disk`. No log was kept.

## Cause
Not found. 116 runs of four of these tests, four or five at a time beside other labs, all passed on Linux 7.3.
The tests take a process whose `VmRSS` is 0 for no body. Before Linux 6.16 that figure is approximate, and a body on the disk has very few pages, so it might read as 0 there.
That is only a guess. A guest that is killed for memory would usually fail the test a step earlier, at `roam why`.

## Fix
The tests now tell a body from a zombie by whether it has a `VmRSS` at all. If the guess is wrong, nothing is fixed.

## Test
`placement::disk`.

## Cost
None.

## Second reading
A zombie has no `VmRSS` line, so it is still not taken for a body. A test that waits for a body to be gone is slightly stricter now.
