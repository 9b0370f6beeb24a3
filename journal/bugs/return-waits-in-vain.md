# A return waited for ever for jobs that could make no room

## How it showed
In a test of the scheduler, a guest of 200 MB had a call to make on a home with 100 MB left, where another job had 20 MB. It was not ordered home for as long as a sibling computed, which may be one that spins for it.

## Cause
Since [packed-home-kills](packed-home-kills.md), a return that does not fit waits whenever another job has over 16 MB at home. That was meant to last 60 s, but those were counted only while all of the job slept.
Before, such a process came at once, and a home with swap would have taken it.

## Fix
If the other jobs' memory would not be enough, the 60 s are counted from the first request (`Process::comes_by` in `crates/sched`).

## Test
`a_guest_for_which_other_jobs_could_make_no_room_waits_a_minute_although_its_sibling_spins` in `crates/sched/tests/full_home.rs`.

## Cost
On a home without swap, the kernel may then kill a process, as it would without roam.

## Attacks
A second reader only read this fix, and found nothing.

## What is left
If the other jobs' memory would be enough, the process waits for it for as long as a sibling computes, since to come would kill one of them.
