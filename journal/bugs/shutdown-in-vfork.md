# A clean shutdown loses a large guest that is in a long `vfork`

Found by a model testing the operator's tools, at 1505b09d. Still open; no fix has been tried.

## How it shows
A guest of 360 MB, whose home has 300, calls `posix_spawn` with a named pipe as the child's input. No writer has come yet. Its host is shut down beside an idle one of 2 GB.
`roam drain --shutdown` gives up after 50 s, saying that no node has the memory, and the guest ends by SIGPWR. A small guest goes home and survives.

It breaks P16.

## Cause
A move to another host is refused with "it is in the middle of a vfork". Only a return home can undo that call, and `rescue` in `home/src/placement/evacuation.rs` orders none to a home without room.

## Test
`tests/cases/shutdown-in-vfork`, which is expected to fail. It ends the wait after 12 s. It failed 3 of 3 runs, and passes with `CONTROL=1`.
