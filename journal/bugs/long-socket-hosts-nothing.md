# A node with a long `socket` takes no guest

Found by a model testing the fix for [shutdowns without a daemon](shutdown-without-host-daemon.md), which brought it.

With a `socket` of 105 bytes, `roam daemon --check` passes and the daemon starts, but no guest arrives. At 8b984cf8 guests did.

**Cause, from reading.** Each runner now listens at `NAME.runners/PID`, and ends if it cannot. The check of the settings allows only for `NAME.new`, which is up to 12 bytes shorter.

**Fix.** At first the check allowed for a runner's socket. That has since got [a place of its own](reload-moves-socket.md).

**Test.** `tests/cases/long-socket-hosts-nothing`.
