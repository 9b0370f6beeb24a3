"""Polls a flag in a mapped file, and says whether SIGINT or the store came first. With an argument, it also uses a lock."""
import mmap, multiprocessing, os, signal, sys, time

lock = multiprocessing.Lock() if sys.argv[1:] else None
flag, signals = mmap.mmap(os.open("flag", os.O_RDWR), 1), []
signal.signal(signal.SIGINT, lambda *_: signals.append(1))
print("ready", flag[0], flush=True)
while not flag[0]:
    if lock:
        lock.acquire(), lock.release()
    until = time.monotonic() + 0.015
    while time.monotonic() < until:
        pass
# Python runs a pending handler as it enters a function.
print((lambda: "signal" if signals else "store")())
