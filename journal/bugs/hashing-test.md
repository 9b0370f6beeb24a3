# A test of hashing keepers no longer made them hash

## How it showed
`security::neighbours::keepers_that_hash_large_files_do_not_starve_another_users` failed once among all the other tests, and in 25 runs of 60 with 14 side by side: a keeper was gone when its threads were counted.

## Cause
Its processes mapped new sparse memfds of 2 GB. Since [written-memfd](written-memfd.md), such a process comes home, and nothing is hashed. The jobs ended well within a second,
and the test passed only if it happened to see 40 more threads before that.

## Fix
The test was wrong, and now maps sparse files in `/tmp`, which are hashed. Its counts, sizes and limits are as before. It also checks that none of the processes that are still listed is at home.

A second reader, who did not run it, found it as strict as the old one. The added check can miss a process that has come home and already ended.

## Test
That test. With the files it passed 42 times in 42, with 14 side by side.
