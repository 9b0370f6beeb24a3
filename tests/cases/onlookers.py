"""onlookers.py PART PREFIX...: starts a guest with that prefix, and uses its files from outside its job. Prints what was wrong."""
import contextlib, ctypes, mmap, os, resource, select, subprocess, sys, time

libc = ctypes.CDLL(None)
SERVANT = "import ctypes, mmap, os, sys, time\nfor line in sys.stdin: print(repr(eval(line)), flush=True)"
DELETE_SELF, PIDFD_GETFD = 0x400, 438
guest = subprocess.Popen([*sys.argv[2:], sys.executable, "-c", SERVANT], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def tell(expression):
    print(expression, file=guest.stdin, flush=True)


def ask(expression):
    tell(expression)
    return eval(guest.stdout.readline())


def make(size=10000, is_read=True):
    """Only a file that has been read since it was written is cached."""
    name = f"input{time.time_ns()}"
    with open(name, "wb") as file:
        file.write(b"x" * size)
    time.sleep(0.03)
    if is_read:
        open(name, "rb").read(1)
    return name


def cache(name):
    ask(f"[len(open({name!r}, 'rb').read()) for _ in range(5)]")


def is_status_old(name, change):
    times = f"[(it.st_atime_ns, it.st_blocks) for it in map(os.stat, [{name!r}] * 5)][0]"
    ask(times)
    change()
    return ask(times) != eval(times)


def mapped():
    file = os.open(name := make(is_read=False), os.O_RDONLY)
    return is_status_old(name, lambda: mmap.mmap(file, 1, prot=mmap.PROT_READ)) and "stat missed the time that mmap had set"


def written_back(then=lambda file: None):
    """On ext4 a file with many holes gets a further block, for the list of its parts, when it is written back."""
    with open(name := make(), "r+b") as file:
        for part in range(20):
            os.pwrite(file.fileno(), b"x", part << 20)
    time.sleep(0.03)
    os.read(file := os.open(name, os.O_RDONLY), 1)
    return is_status_old(name, lambda: (os.fsync(file), then(file))) and "stat missed a block"


def written_back_and_closed():
    return written_back(os.close)


def deletion_seconds():
    cache(name := make())
    ask("time.sleep(0.25)")
    events = libc.inotify_init()
    libc.inotify_add_watch(events, name.encode(), DELETE_SELF)
    os.unlink(name)
    start = time.monotonic()
    seconds = 0 if select.select([events], [], [], 0)[0] else select.select([events], [], [], 5) and time.monotonic() - start
    os.close(events)
    return seconds


def deleted_soon():
    return sum(deletion_seconds() < 0.15 for _ in range(5)) < 2 and "most deleted files were held for over 0.15 s"


def deleted_at_once():
    return deletion_seconds() > 0 and "a deleted file was still held when unlink returned"


def position():
    pid, number = ask(f"os.getpid(), os.open({make()!r}, os.O_RDONLY)")
    ask(f"[os.read({number}, 1) for _ in range(5)]")
    os.lseek(libc.syscall(PIDFD_GETFD, os.pidfd_open(pid), number, 0), 1000, os.SEEK_SET)
    return ask(f"os.lseek({number}, 0, os.SEEK_CUR)") != 1000 and "the position was not shared"


def early_news():
    """A truncation sets the length first, and raises its event when it has freed the pages."""
    name = make(200 << 20)
    length = f"[os.stat({name!r}).st_size for _ in range(5)][0]"
    ask(length)
    if not (cutter := os.fork()):
        os.truncate(name, 0)
        os._exit(0)
    while os.stat(name).st_size:
        pass
    seen = ask(length)
    os.waitpid(cutter, 0)
    return seen and "a guest that had been told of a truncation got the old length"


def linked_news():
    """`link` unlocks the file before it raises its event. The new name is in a folder that no guest has looked at."""
    os.mkdir(folder := make() + ".d")
    count = f"[os.stat({(name := make())!r}).st_nlink for _ in range(5)][0]"
    for links in range(1, 30):
        ask(count)
        if not (linker := os.fork()):
            os.link(name, f"{folder}/{links}")
            os._exit(0)
        while os.stat(name).st_nlink == links:
            pass
        seen = ask(count)
        os.waitpid(linker, 0)
        if seen == links:
            return "a guest that had been told of a link got the old count"


def repeat(step):
    """The guest runs that for a second, or until it fails. Yields meanwhile, and the guest's next answer is the error's name."""
    loop = f"end, error = time.time() + 1, None\ntry:\n while time.time() < end: {step}\nexcept Exception as it: error = type(it).__name__"
    tell(f"exec({loop!r}, globals())")
    while not select.select([guest.stdout], [], [], 0)[0]:
        yield
    guest.stdout.readline()


def cut_in_read():
    name = make(size := 1 << 17)
    ask(f"globals().update(file=os.open({name!r}, 0), pread=ctypes.CDLL(None).pread, buffer=(ctypes.c_byte * {size})())")
    for _ in repeat(f"buffer[0] = 63; assert pread(file, buffer, {size}, None) or buffer[0] == 63"):
        time.sleep(0.1)
        os.truncate(name, 0)
        time.sleep(0.01)
        os.truncate(name, size)
    return ask("error") and "a read that returned 0 had changed its buffer"


def renamed_in_open():
    pid, name, spare = ask("os.getpid()"), make(), [make() for _ in range(20)]
    next_change = 0
    for _ in repeat(f"file = os.open({name!r}, 0); sum(range(1_000_000)); os.close(file)"):
        if spare and time.time() > next_change:
            os.symlink(spare.pop(), "link")
            os.rename("link", name)
            next_change = time.time() + 0.1
        for number in 3, 4:
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{pid}/fd/{number}").startswith("socket"):
                    return "the process was shown with a socket that it never had"


def limited_in_open():
    pid, limited = ask("os.getpid()"), False
    for _ in repeat(f"file = os.open({make()!r}, 0); sum(range(50_000 if time.time() % 0.1 < 0.09 else 1_000_000)); os.close(file)"):
        time.sleep(0.15)
        limited = limited or resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, 3))
    guest.stdin.close()
    sys.exit(print("a lowered limit ended the guest" if guest.wait() else ""))


def direct_read():
    read = f"(lambda it: (it.write(b'?' * 4096), os.readv(os.open({make(100)!r}, os.O_DIRECT), [it]), it[100]))(mmap.mmap(-1, 4096, mmap.MAP_PRIVATE))"
    try:
        native = eval(read)
    except OSError:
        return None  # This file system has no direct reads.
    return ask(read) != native and "a direct read left other bytes past its count than natively"


tries = 1 if sys.argv[2] == "env" else 3
print(next(filter(None, (globals()[sys.argv[1]]() for _ in range(tries))), ""))
guest.stdin.close()
guest.wait()
