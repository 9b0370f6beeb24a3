"""Types a password for a prompt that follows a confined job in a pipeline. Prints which of the two has got it."""

import contextlib, os, pty, signal, sys, time


def job():
    for number in signal.SIGTTIN, signal.SIGTTOU:
        signal.signal(number, signal.SIG_IGN)
    if os.fork():
        return os.wait()
    os.setpgid(0, 0)
    with contextlib.suppress(OSError):
        os.tcsetpgrp(0, os.getpid())
    print("tried", flush=True)
    read_password(0)


def prompt():
    input()
    os.write(1, b"%d\n" % os.getpid())
    read_password(2)


def read_password(terminal):
    if os.read(terminal, 99) == b"secret\n":
        os.symlink(role, "reader")


def user():
    shell, master = pty.fork()
    if shell == 0:
        command = f"roam run --confine . python3 {__file__} job | python3 {__file__} prompt"
        os.execvp("dash", ["dash", "-mc", f"{command}; sleep 60"])
    pid = int(os.fdopen(master, closefd=False).readline())
    # It sleeps in its read, or has been stopped for that.
    while open(f"/proc/{pid}/syscall").read().split()[:2] != ["0", "0x2"]:
        time.sleep(0.1)
    os.write(master, b"secret\n")
    while not os.path.islink("reader"):
        time.sleep(0.1)
    print(os.readlink("reader"))


role = sys.argv[1]
globals()[role]()
