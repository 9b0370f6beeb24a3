"""`ask_paths.py make` builds a tree of awkward names and many small files, and `ask_paths.py once` says all that calls tell of it.

`ask_paths.py serve N` prints `ready` and its PID. Then for each line of the pipe `ordersN` it writes the same to `answersN`, and prints `done`."""
import ctypes
import os
import sys
import zlib

FILES, FILE_BYTES = 300, 20_000
LINKS = {"link": "file", "far": "/home/tree/folder", "dangling": "nowhere", "loop": "loop", "slashed": "file/", "up": "..", "device": "/dev/null"}
NAMES = ["file", "closed", "folder", "sealed", "unlisted", "missing", "chain0", "chain9", ".", *LINKS]
libc = ctypes.CDLL(None, use_errno=True)


def make():
    for folder in ["folder", "sealed", "unlisted", "many"]:
        os.makedirs(f"tree/{folder}")
    os.chdir("tree")
    for name in ["file", "closed", "folder/inner", "sealed/inner", "unlisted/inner", *(f"many/{n}" for n in range(FILES))]:
        with open(name, "wb") as file:
            file.write(os.urandom(FILE_BYTES))
    # Linux follows 40 links at most.
    for name, target in [*LINKS.items(), ("chain45", "file"), *((f"chain{n}", f"chain{n + 1}") for n in range(45))]:
        os.symlink(target, name)
    for name, mode in [("closed", 0o600), ("sealed", 0o744), ("unlisted", 0o711)]:
        os.chmod(name, mode)


def statx(path, flags, mask):
    status = ctypes.create_string_buffer(256)
    return status.raw.hex() if libc.statx(-100, path.encode(), flags, mask, status) == 0 else ctypes.get_errno()


def status(path, follows):
    found = os.stat(path, follow_symlinks=follows)
    return found, found.st_atime_ns, found.st_mtime_ns, found.st_ctime_ns


def short_target(path):
    target = ctypes.create_string_buffer(b"xxxxx")
    return libc.readlink(path.encode(), target, 3), target.raw


def contents(path, flags):
    file = os.open(path, flags)
    try:
        return zlib.crc32(os.read(file, 2 * FILE_BYTES))
    finally:
        os.close(file)


def outcome(call, *arguments):
    try:
        return f"{call.__name__}{arguments}: {call(*arguments)}\n"
    except OSError as error:
        return f"{call.__name__}{arguments}: {error.strerror}\n"


def survey():
    calls = [(status, True), (status, False), (statx, 0, 0xFFF), (statx, 0x100, 0x7FF), (statx, 0x40000, 1), (os.readlink,), (short_target,)]
    calls += [*((os.access, mode) for mode in [0, 1, 2, 4, 6, 8]), (os.listdir,), (contents, 0), (contents, os.O_NOFOLLOW)]
    paths = [start + name + end for start in ["", "/home/tree/"] for name in NAMES for end in ["", "/", "/.", "/inner", "/../file"]]
    # The times of what lies outside the tree change.
    lines = [outcome(call, path, *rest) for path in paths for call, *rest in calls if not path.rstrip("/.").endswith(("up", "device"))]
    for number in range(FILES):
        lines += [outcome(status, f"many/{number}", True), outcome(contents, f"many/{number}", 0)]
    return outcome(os.getcwd) + "".join(lines)


if sys.argv[1] == "make":
    make()
elif sys.argv[1] == "once":
    os.chdir(sys.argv[2])
    print(survey())
else:
    os.chdir("tree")
    with open(f"../orders{sys.argv[2]}", "r+b", 0) as orders:
        os.write(1, f"ready {os.getpid()} {sys.argv[2]}\n".encode())
        while orders.readline() == b"survey\n":
            with open(f"../answers{sys.argv[2]}", "w") as answers:
                answers.write(survey())
            print("done", flush=True)
