# A process reads back what it has written

## The problem
No file that had a writer was cached. So a scratch file that was written once and read three times crossed home's link four times.

## What was weighed
| way | why not, or why |
|---|---|
| apply each write to the host's copy, and keep the lease | the host would have to be exact about short writes, `O_APPEND`, holes and truncation, and home would have to tell the process's own events from others' |
| **guess, and let the hash decide** | exactness rests on nothing new |

The host collects what a guest writes in order into [chunks](input-chunks.md), taking each call to succeed. When the guest turns to reading, home gives a [loan](loans.md) on the file, if that descriptor is its only writer and is not shared.
Home names each chunk from the real file. If the host has one with that hash, nothing is sent. A wrong guess is simply not found.

Only files that were opened on that host with `O_RDWR` are collected. Outputs are mostly `O_WRONLY`, and would wear the host's disk for nothing.

## Results
Eight processes wrote 335 MB in all and read it three times, on four one-core nodes. In one run, 65% of the work was away, and 273 MB crossed home's link.
`what_a_process_has_written_is_not_sent_back_to_it` counts the bytes, and the next test in `tests/suite/input.rs` changes the file in five ways.

## What is left
Each write ends the loan, so a program that alternates reads and writes, as with Fortran's direct access, gains nothing. It asks for loans ever more rarely. That needs the first way above.
