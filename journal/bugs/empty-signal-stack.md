# A signal stack of all zeros is refused after a move

**Mended:** see [cause-stored-stack-flags](../cause-stored-stack-flags.md#the-cure). What follows is from before that.

## How it showed
In [a sweep of all calls with odd arguments](../outside-check.md#at-a224000), `sigaltstack` with an address, a size and flags of 0 succeeded natively, and gave ENOMEM away.

## Cause
Linux returns early if the new stack equals the stored one, and otherwise refuses a size of 0. A thread without a signal stack has stored flags of either 0 or `SS_DISABLE`, as its ancestors left them, since an exec keeps them.
It is shown `SS_DISABLE` in both cases, so that is what a move captures and sets.

## Why it is open
In an attempt each capture tried the call itself, which tells the two states apart. The sandbox's first process set a signal stack before its exec, so that bodies begin with zeros, and a restore of zeros was allowed to fail. The case passed 5 times in 5.
It was left out because it changes each thread's capture and restore in every move, and had only that case's testing. Nor is it exact: only an exec can take a thread from `SS_DISABLE` back to zeros, so it does nothing for a body or a deputy that has once had those flags.

A program cannot rely on either answer: natively it gets ENOMEM too if a thread other than the first has started one of its ancestors.

## Test
`tests/cases/empty-signal-stack`, which is expected to fail.
