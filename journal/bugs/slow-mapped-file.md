# A process was deaf to signals while its keeper read a large mapped file

## How it showed
A process that mapped 600 MB of a slow server and was to move saw neither SIGTERM nor its lost child for half a minute.

## Cause
The file is hashed while the process is frozen, and that wait was not one of those that a signal or a loss ends.

## Fix
It now follows the rules of any other long freeze (`check_wait_for_file` in `home/src/process/moving/urgency.rs`). The hashing goes on when the move is given up, so the next try finds it done.
A guest that waits in `mmap` for the same reason is covered too: after a second, a signal or a loss withdraws the call, which is then made at home.

## Test
`tests/cases/slow-mapped-file`.

## Cost
A move or a stay away can be given up for a signal.

## Attacks
Only read, and its case run again. Nothing was found.
