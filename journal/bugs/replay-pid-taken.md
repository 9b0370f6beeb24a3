# A replay failed on the host where its own child ran

## How it showed
A process that had started a command by `posix_spawn` ended by SIGPWR if it was replayed on the host to which that command had moved.

## Cause
The replay makes the child again, with the same PID, which the real child had there. Any refusal of a thread or a child in a replay was final.

## Fix
The runner tells what its host lacks from a difference in the replay (`Log::note_trouble`): a PID, a file, a mapping, or stack. If a replay fails after such trouble, it begins again on another node.
After three nodes home is asked first. Home's trouble may pass too, so it is tried seven times, with pauses that double, unless a mapped file has changed.

## Test
`tests/cases/replay-pid-taken`.

## Cost
A replay that no node can make ends by SIGPWR after half a minute or more, instead of at once.

## Attacks
The retries [had no bound while home was full, and missed a store through a mapping](replay-of-stored-file.md).
