#!/usr/bin/python3
"""Uses its terminal in the way that the argument names."""
import getpass
import os
import select
import signal
import sys
import termios
import tty


def asks():
    os.ttyname(0)
    print("got", len(getpass.getpass("password: ")))
    print([select.select([0], [], []) and os.read(0, 99) for _ in range(2)])
    modes = termios.tcgetattr(0)
    tty.setraw(0)
    os.write(1, b"key: ")
    key = os.read(0, 99)
    termios.tcsetattr(0, termios.TCSADRAIN, modes)
    print(key)


def resized():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGWINCH])
    print(flush=True)
    while signal.sigwait([signal.SIGWINCH]) and os.get_terminal_size(0).columns != 132:
        pass
    print("columns 132")


def stays():
    if os.fork() == 0:
        terminal = os.open("/dev/tty", os.O_RDONLY)
        os.setsid()
        print("left behind read", os.read(terminal, 99))


def take_foreground(group):
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)
    os.setpgid(0, group)
    try:
        os.tcsetpgrp(0, os.getpgrp())
    except PermissionError:
        pass
    return "done" if os.tcgetpgrp(0) == os.getpgrp() else "refused"


def leads():
    print("leads:", take_foreground(0))


def joins():
    print("joins:", take_foreground(int(sys.argv[2])))


globals()[sys.argv[1]]()
