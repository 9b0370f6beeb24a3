# A shutdown loses a guest that waits for a stalled file server

**Found by** a model checking a record against the promises.

**How it showed.** A guest read a file from a FUSE server at home, which stalled. `roam drain --shutdown` gave up after 20 s of its five minutes: "their homes are out of reach, or no node has the memory". Neither was so. The guest ended by SIGPWR.

**Cause.** `halt_for_move` needs the deputy out of its call, so each try ends as a `Delay`. `Evacuation::watch_moves` sends `Evacuating` only once a move has begun, so the host takes the wait for hopeless.

**State.** Open. `tests/cases/shutdown-beside-hung-server` shows it, and passes with `CONTROL=1`.
