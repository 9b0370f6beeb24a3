# A suspend left a node draining while its upgrade from 0.1.0 was awaited

Found by a model testing the operator's tools.

## How it showed
After `roam drain --shutdown` and `roam undrain --resume`, which the package runs around a suspend, the node took no guests until it switched.

## Cause
Both commands are handed to the daemon's program, and 0.1.0 has no `--resume`.

## Fix
What is handed over is `drain` if the state folder says that root has drained the node, and otherwise `undrain` (`cli/src/client.rs`). Other commands that the old program lacks still fail with its usage error.

## Test
`administration::upgrade::a_suspend_while...`. It needs no old build: it edits a copy of the program so that it speaks another protocol and lacks the flag. The fix costs nothing.
