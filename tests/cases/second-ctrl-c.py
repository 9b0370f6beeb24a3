"""Grows until it is held. Ends at its second SIGINT, as programs do that first try to stop gracefully."""
import mmap, os, signal, sys, time


def on_first(*_):
    signal.signal(signal.SIGINT, lambda *_: os._exit(0))
    print("stopping", flush=True)


signal.signal(signal.SIGINT, on_first)
memory = mmap.mmap(-1, int(sys.argv[1]) << 20, mmap.MAP_PRIVATE)
memory.madvise(mmap.MADV_NOHUGEPAGE)
print(os.getpid(), flush=True)
while not os.path.exists("go"):
    time.sleep(0.01)
for at in range(0, len(memory), mmap.PAGESIZE):
    memory[at] = 1
    sum(range(1000))
sys.exit(1)
