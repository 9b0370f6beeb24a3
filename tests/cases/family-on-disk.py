"""Has 200 MB, and forks. Prints its PID. Once the file `go` is there, both make a call that needs their memory back from the disk,
and then wait for each other."""

import mmap
import os
import socket
import time

memory = mmap.mmap(-1, 200 << 20, mmap.MAP_PRIVATE)
for at in range(0, len(memory), mmap.PAGESIZE):
    memory[at] = 1
ends = socket.socketpair()
is_parent = os.fork() != 0
if is_parent:
    print(os.getpid(), flush=True)
while not os.path.exists("go"):
    time.sleep(0.1)
memory.madvise(mmap.MADV_DONTNEED, mmap.PAGESIZE, mmap.PAGESIZE)
ends[is_parent].send(b".")
ends[is_parent].recv(1)
if is_parent:
    os.wait()
    print("ended")
