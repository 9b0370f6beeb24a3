# A guest that grows while its host's daemon hangs is sent home and killed

Found by a model trying to break the fix.

## How it showed
A guest grows to 800 MB on a host of 2 GB whose daemon is paused by SIGSTOP. It is moved to its home of 600 MB, since "its node was short of memory", and the kernel kills it there. With `CONTROL=1` it runs to its end.

## Cause
By reading: `unattended::grow` acts only when the daemon's socket has closed. A daemon that is there but does not answer still counts as a refusal.

## Fix
The runner asks for its terms each second, and with each request for memory. While the answer is late it does not report its bodies as paused, nor put them on the disk. After a second it acts as it does without a daemon, which includes watching the owner's memory.
A first try only held back the report. The body then went to the disk after a second, and was sent home for that.

## Cost
A message each way each second, for each runner.

## Test
`tests/cases/growth-beside-hung-daemon`.
