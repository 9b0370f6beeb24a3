# An ignored signal made a FUSE server give up the close that `exec` makes

## How it showed
A file that was open for writing with `O_CLOEXEC` was not stored, if an ignored signal came while the server was at it and the server honours interruptions.

## Cause
[A close is made with the ignored signals blocked](interruptible-server.md). An exec hands the mask to the new program, and so was not.

## Fix
In a job that can write to FUSE, each exec stops at its entry. If it is going to close such a file, or the process has over 32 descriptors, it is made as a close is.
Every exec that succeeds, by any thread, deputy or child of `vfork`, stops again before the new program's first instruction. The keeper puts the mask back there, or at the exit of one that fails.

## Test
`tests/cases/interruptible-exec`. `tests/cases/exec-keeps-mask` checks the mask after each kind of exec, at home, away and shuffled.

## Cost
On a home with a writable FUSE mount, one more stop for each exec, and a look at up to 32 descriptors. Other homes pay nothing.

## What is left
By reading, a move or a hold can still interrupt that close if a thread other than the first makes the exec. The kernel has given it the first one's ID by then, and the keeper does not know that yet.

## Attacks
Under a SIGWINCH every 10 ms, execs by a fork, a second thread and a child of `vfork` each had their file stored: at home, away, with `--recover`, and with `--shuffle 0` and `50`. At a224000 it was lost in all five. No second reader has tried this fix.

What is still open shows in `tests/cases/interrupted-on-late-mount`, which is expected to fail.
