# A race in CPython's own test

`cpython::test_socket::away` once failed in `testSourceAddress`, whose client thread got EBADF from `getsockname`.
That thread adds a clean-up that closes its socket. Clean-ups run last first, so the server thread runs this one before the one that waits for the client. It can thus close the socket before the client has used it.

Linux gives that answer too. Without roam, with the client's `getsockname` delayed by 20 ms and the return from `accept` by 5, the case failed in the same way in three runs of three.
`cpython_cases.py` now has the server of that class wait for its client before any clean-up. The case then passed three times under the same delays. Every assertion is as it was, and no case is excused.

## Another, in `test_active_children`
`cpython::test_multiprocessing_fork_b::shuffled` failed there in one of two runs. The case starts a child that sleeps for 0.1 s, and asserts that it still lives. By reading, any parent that stands still for that long fails it, as one does in a move on busy cores.
That child now sleeps for 3 s. The assertions are as they were.
A model that had not written that change read it, and found it sound.
