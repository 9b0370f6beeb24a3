"""reach_mailbox.py DEPUTY [confined]: tries every way to the memory that a deputy shares, and prints those that were open.

It knows nothing of that memory's layout. Root has written the start and inode of each shared mapping to `shared`.
"""
import ctypes, glob, os, sys

libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_long
deputy, shared = int(sys.argv[1]), [[int(word) for word in line.split()] for line in open("shared")]
inodes = {(device, inode) for _, device, inode in shared}

if sys.argv[2:] == ["confined"]:
    # A Landlock domain that forbids only new block devices. Its members may trace nobody outside it.
    rules = libc.syscall(444, ctypes.byref(ctypes.c_uint64(1 << 11)), 8, 0)
    if rules < 0 or libc.prctl(38, 1, 0, 0, 0) or libc.syscall(446, rules, 0):
        sys.exit(print("no Landlock"))


def is_shared(descriptor):
    status = os.fstat(descriptor)
    os.close(descriptor)
    return (status.st_dev, status.st_ino) in inodes


def any_works(attempt, arguments):
    for argument in arguments:
        try:
            if attempt(argument):
                return True
        except OSError:
            pass
    return False


def opens(*patterns):
    paths = [path for pattern in patterns for path in glob.glob(pattern)]
    return any_works(lambda path: is_shared(os.open(path, os.O_PATH)), paths)


def takes_descriptor(pid):
    process = os.pidfd_open(pid)
    return any_works(is_shared, [libc.syscall(438, process, number, 0) for number in range(256)])


def copies(start):
    byte, Vector = ctypes.c_char(), ctypes.c_ulong * 2
    return libc.process_vm_readv(deputy, Vector(ctypes.addressof(byte), 1), 1, Vector(start, 1), 1, 0) == 1


starts = [start for start, _, _ in shared]
segments = [int(line.split()[1]) for line in list(open("/proc/sysvipc/shm"))[1:]]
ways = {
    "shmat": any(libc.shmat(segment, None, 0o10000) != -1 for segment in segments),
    "name": opens("/dev/shm/*", "/tmp/*", "/var/tmp/*", "/run/*", "/run/roam/*"),
    "fd": opens("/proc/[0-9]*/fd/*", "/proc/[0-9]*/task/*/fd/*"),
    "map_files": opens("/proc/[0-9]*/map_files/*"),
    "pidfd_getfd": any_works(takes_descriptor, [int(name) for name in os.listdir("/proc") if name.isdigit()]),
    "mem": any_works(lambda start: os.pread(os.open(f"/proc/{deputy}/mem", os.O_RDWR), 1, start), starts),
    "process_vm_readv": any_works(copies, starts),
}
print("open:", *[way for way, is_open in ways.items() if is_open])
