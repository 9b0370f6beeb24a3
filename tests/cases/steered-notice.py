"""Runs a confined job whose terminal has the number of another, and a link to that in its /dev. Prints what the other is told."""

import ctypes, fcntl, os, signal, subprocess, sys, termios

CLONE_NEWUSER, CLONE_NEWNS, MS_BIND = 0x10000000, 0x20000, 0x1000


def job(other):
    while not os.path.exists(other):
        os.set_inheritable(os.openpty()[0], True)
    os.setsid()
    fcntl.ioctl(os.open(other, os.O_RDWR), termios.TIOCSCTTY, 0)
    # For the keeper, which has another root, this leads to the machine's /dev/pts.
    os.mkdir("pts")
    os.symlink(other, f"pts/{os.path.basename(other)}")
    libc = ctypes.CDLL(None)
    assert libc.unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0 and libc.mount(b"pts", b"/dev/pts", None, MS_BIND, None) == 0
    # The exec drops the capabilities that would keep it at home.
    os.execlp("sh", "sh", "-c", "echo $$ >pid; exec sleep 100")


if len(sys.argv) > 1:
    job(sys.argv[1])
master, slave = os.openpty()
status = subprocess.run(["roam", "run", "--confine", ".", "--any-links", "python3", __file__, os.ttyname(slave)]).returncode
os.write(slave, b"\0")
with open(master, "rb", 0) as terminal:
    sys.stdout.buffer.write(b"".join(iter(lambda: terminal.read(1), b"\0")))
sys.exit(status != -signal.SIGPWR)
