"""Grows until it is held. Ends at its second signal of the kind named, or $MORE later, as programs do that first try to stop gracefully."""
import mmap, os, signal, sys, time


def dawdle():
    """Computes for as many milliseconds as the second argument says, and takes a page in each."""
    for _ in range(int(sys.argv[2])):
        pages.append(mmap.mmap(-1, 1, mmap.MAP_PRIVATE))
        pages[-1][0] = 1
        end = time.process_time() + 0.001
        while time.process_time() < end:
            pass


def on_second(*_):
    dawdle()
    os._exit(0)


def on_first(*_):
    dawdle()
    if not next(more, False):
        signal.signal(signal.Signals[sys.argv[3]], on_second)
    print("stopping", flush=True)


pages, more = [], iter([True] * int(os.environ["MORE"]))
signal.signal(signal.Signals[sys.argv[3]], on_first)
memory = mmap.mmap(-1, int(sys.argv[1]) << 20, mmap.MAP_PRIVATE)
memory.madvise(mmap.MADV_NOHUGEPAGE)
print(os.getpid(), flush=True)
while not os.path.exists("go"):
    time.sleep(0.01)
for at in range(0, len(memory), mmap.PAGESIZE):
    memory[at] = 1
    sum(range(1000))
sys.exit(1)
