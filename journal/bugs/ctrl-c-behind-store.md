# A delayed SIGINT was overtaken by its sender's later stores

## How it showed
A process that was away polled a flag in a shared mapping. A process outside its job sent it SIGINT, and set the flag 0.2 s later. It saw the flag first.

## Cause
The signal is delayed so that it does not find a pool's worker [as it takes a lock](ctrl-c-hangs-pool.md). A call's result [ended the delay](ctrl-c-overtaken.md), but no access to shared memory did,
since any might have been part of taking a lock.

## Fix
The locks with which Python dies are named semaphores, and each of those is a mapping of its own, of one page, whose file's name gives it away (`home/src/process/serving/ctrl_c.rs`).
A process that maps none gets the signal at once, like any other signal.

In one that does, any access to other memory at first ended the delay too. That [left locks taken](ctrl-c-under-lock.md), and has been undone.

## Test
`tests/cases/ctrl-c-behind-store`. `ctrl-c-overtaken` and `ctrl-c-miscounted` would no longer have met the delay, so each now runs a second time with a semaphore for its counter.

## Cost
Each Ctrl-C for a body with shared memory has the keeper read its deputy's list of mappings. Locks of other kinds, such as a mutex in a shared mapping, have no delay, so a handler finds a body at one more often than natively.

## What is left
A process with semaphores can still hear of something later through one of them, through other shared memory, or through a pipe whose older bytes another reader has taken.
`tests/cases/ctrl-c-behind-semaphore` and `ctrl-c-beside-lock` show the first two, and are expected to fail. A post by the sender looks just like a pool's lock that a sibling has given back, and a signal that comes with the sight of that is the one that hangs the pool.

## Attacks
A second reader found [ctrl-c-under-lock](ctrl-c-under-lock.md), and [ctrl-c-busy-lock](ctrl-c-busy-lock.md), which is older. These were made after the first had been mended, with 1 ms of delay on busy cores:

- Six workers of `fork`, `spawn` and `forkserver` pools, `ProcessPoolExecutor`, joblib, and pools with an `Array`, a `Value` or `shared_memory`, under ordinary placement and `--on`, plain, with `--confine` and with `--recover`.
  Ctrl-C ended all of 127 runs, and left no shared lock taken. Without roam, one run of 11 hung.
- Under `--on`, the executor is counted apart. Its parent took over 3 s to submit its tasks, and a Ctrl-C in that time cancels none, so some runs went on for over 10 s. With Ctrl-C after the submission, all of 38 ended.
- A process that kept indexing an `Array`, with one thread or two, or undumpable, got six SIGINTs 0.1 to 1.4 s apart, one of them just before a stop. In 12 runs, away and shuffled, each was handled once, and at most 1.05 s late.
