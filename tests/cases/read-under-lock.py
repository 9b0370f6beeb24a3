"""Reads a flag under a lock every 5 ms, as indexing a `multiprocessing.Array` does, and says how Ctrl-C has left the lock.
Once the flag is set it only computes, unless it has an argument."""
import mmap, multiprocessing, os, signal, sys, time

lock, flag, is_set = multiprocessing.Lock(), mmap.mmap(os.open("flag", os.O_RDWR), 1), False
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    print("ready", flush=True)
    while True:
        if not is_set or sys.argv[1:]:
            with lock:
                is_set = flag[0]
        until = time.monotonic() + 0.005
        while time.monotonic() < until:
            pass
except KeyboardInterrupt:
    print("free" if lock.acquire(False) else "taken")
