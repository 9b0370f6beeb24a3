# A guest is killed on a host that is near its limit under strict overcommit

**Open.**

## How it shows
A guest has nowhere to go when the owner's memory grows. It is not put on the disk, and the kernel kills it.

## Cause
Memory that goes to the disk is unmapped, and under strict overcommit the kernel may refuse to map it again. So [no step is made](bug-no-disk-kills.md) with less than 256 MB left to commit.

## Why it is not mended
A refusal in the middle of a step loses the memory, and the guest with it. A cure has to keep the memory committed while it is on the disk, and that cannot be tried in the lab, whose nodes share the setting with the whole machine.

## Test
`tests/cases/strict-overcommit`, which is expected to fail. It covers the host's `overcommit_memory` and `meminfo` with files, so roam believes in the limit and the kernel does not enforce it.
