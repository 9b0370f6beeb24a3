# A large parent whose writable mapping was stale saw a lost child late

## How it showed
A parent had to come home because a file that it maps had changed. If the mapping was writable or executable, the parent was frozen for the whole copy, and heard of a lost child only then.

## Cause
It must not read its old copy of the file. A read-only mapping is [covered with guard regions](recalled-parent.md), so that the process can run meanwhile. Those would discard the pages that the process has written.

## Fix
The runner saves those pages, covers the whole mapping, and puts them back at the next freeze (`host/src/body/moves/stale.rs`). They travel with the last image. They cannot stay readable, since a truncation may have taken them.

Whatever could change or copy a saved page meanwhile waits for the end of the move: `munmap`, `mmap` and `madvise` that reach into the mapping, a fork or a new thread, and a thread's exit, at which the kernel marks robust mutexes.
The file cache leaves a read into the mapping to home. No reply can find its buffer covered, since a freeze withdraws every call.

The process is still frozen if the kernel may write to the mapping without a call, as for a stack, or if the runner's bodies have more than 8 MB of such pages, or before Linux 6.15.

## Test
`tests/cases/recalled-writer`, whose mapping is now also executable and has a written page. `written-during-return` checks that page after a load, a `readv`, an `madvise` and a fork.
`recalled-large-writer` has written 16 MB, and is expected to fail.

## A failed attempt for large mappings
A mapping with too many written pages to save was given `PROT_NONE` instead of guards. Its pages then stay in the body, and can be copied while it runs. `recalled-large-writer` passed with that, also with 256 MB written.
But it gave two wrong answers where the freeze gives none. An `mprotect` across the mapping runs in the body unseen, and the process then read the file's old contents. And `/proc/self/maps` showed the mapping as `---p`.
A further filter and a corrected view would mend those two, but every other use of a mapping's protection would have to be found as well. A late loss is the lesser evil, so this was dropped.

Saving more in the runner is no cure either. That memory is outside the guests' cgroup, and all of it would travel in the last freeze.

## Cost
Up to 8 MB in a runner, and a second filter on a body for each stale mapping.

## Attacks
**A process with two stale mappings could never come home.** If the first was covered and the second could not be, the frozen image was sent with the first one's written pages still under guards. Each return failed, and the process ended by SIGPWR.
The guards now come off whenever no round begins. `written-during-return` has this as its way `second`, and now waits until home knows the process's size: see [recalled-grower](recalled-grower.md).

These gave what they gave before the fix: a written page that had been made read-only, or inherited by a fork; `mremap` onto and across the mapping; `mprotect` and `mincore` across it; a truncation and regrowth; and timeouts, masks and clock readings in it.
One differed, and [has been mended](random-into-stale.md): `getrandom` into a buffer that begins before the mapping and ends in it gave only the bytes before it.

## Second reading
`recalled-writer` is stricter than it was: the limit and the sizes are the same, and the mapping is also executable and written.
It allows 9 to 10 s, and the loss was seen after 6.8 s beside a compiler. Nearly all of that is the fixed 7 s of silence, so load takes little of the margin. Its one race was [the size](recalled-grower.md).

A further reader, who did not run them, found `written-during-return` stricter with its way `second` and its wait for the size, and likewise the two tests of `escapes` that now choose their encoding.
