# A program on a private FUSE mount stays at home

## How it showed
Two busy copies of a program on a FUSE mount without `allow_other` shared one core beside an idle node.

## Cause
The kernel admits only callers whose real, effective and saved IDs are all the user's. The keeper has only his file-system IDs, so it can
neither `stat`, open nor watch the file.

## Not fixed
Two ways were worked out on paper, and each would open a hole that is worse than the bug.

- **A thread of the keeper with all the user's IDs.** He could then signal the whole keeper and lower its limits, which docs/security.md rules out.
  His own server decides how long that thread lives.
- **A child of the keeper with those IDs.** `check_traced` takes any child for a tracee. A user who steers a stale PID onto that child would have
  the keeper open its memory with privilege.

What remains is a process of the user's that is no child of the keeper and shares nothing with it, and is passed descriptors over a socket.
It would have to make each `statx`, `open` and `inotify_add_watch` of `home/src/files`.

## Test
`tests/cases/private-mount`, which is expected to fail.
