"""Sets the terminal's modes from the background in five ways, and prints what became of each call."""

import errno
import os
import signal
import termios
import time


def attempt(way):
    os.setpgid(0, 0)
    parent = os.getpid()
    if way == "orphan":
        if os.fork():
            return
        while os.getppid() == parent:
            time.sleep(0.05)
    elif way == "ignore":
        signal.signal(signal.SIGTTOU, signal.SIG_IGN)
    elif way != "stop":
        signal.signal(signal.SIGTTOU, lambda *_: None)
        signal.siginterrupt(signal.SIGTTOU, way == "interrupt")
        signal.set_wakeup_fd(handled)
    try:
        termios.tcsetattr(0, termios.TCSANOW, termios.tcgetattr(0))
        os.write(writer, b"set")
    except termios.error as error:
        os.write(writer, errno.errorcode[error.args[0]].encode())


def outcome(way):
    global handled, writer
    (reader, writer), (signals, handled), seen = os.pipe(), os.pipe2(os.O_NONBLOCK), []
    if not (child := os.fork()):
        attempt(way)
        os._exit(0)
    os.close(writer)
    if way == "restart":
        os.set_blocking(signals, True)
        seen.append("handled" * len(os.read(signals, 1)))
        os.tcsetpgrp(0, child)
    while os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1]):
        seen.append("stopped")
        os.tcsetpgrp(0, child)
        os.kill(child, signal.SIGCONT)
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)
    os.tcsetpgrp(0, os.getpgrp())
    signal.signal(signal.SIGTTOU, signal.SIG_DFL)
    return " ".join([*seen, os.read(reader, 99).decode()])


print(", ".join(outcome(way) for way in ["stop", "ignore", "interrupt", "restart", "orphan"]))
