# An untraced child of `clone3` got ENOSYS

## How it showed
Its sleeps and other watched calls failed, as those of [`clone`'s](untraced-child.md) had.

## Cause
A filter cannot read the flags of `clone3`, so the keeper did not clear `CLONE_UNTRACED`.

## Fix
Every `clone3` stops. If it has that flag, the kernel is handed a copy of the arguments without it.

## Test
`tests/programs/regressions/untraced-clone3.c`.

## Cost
One more stop (some 60 µs) for each thread or `posix_spawn` at home.

## Attacks
Children with each mix of `CLONE_UNTRACED`, `CLONE_CLEAR_SIGHAND` and `CLONE_VFORK`, and threads, were made under a rain of signals at home, away and with moves. Bad addresses and sizes gave the native errors. Nothing was found.
