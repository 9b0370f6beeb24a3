"""SIGNAL AUDIENCE COMMAND...: takes every core, starts the command twelve times, and signals their group 0.8 s later.

If the audience is "parent", this process first handles the signal itself."""

import contextlib
import os
import signal
import sys
import time

name, audience, *worker = sys.argv[1:]
number, group = signal.Signals["SIG" + name], 0
signal.signal(number, signal.SIG_DFL)


def start(*command):
    if pid := os.fork():
        with contextlib.suppress(PermissionError):
            os.setpgid(pid, group)
        return pid
    os.setpgid(0, group)
    if command:
        os.execvp(command[0], command)
    signal.signal(number, signal.SIG_IGN)
    while True:
        pass


group = start()
spinners = [group] + [start() for _ in range(5)]
time.sleep(0.5)
workers = [start(*worker) for _ in range(12)]
time.sleep(0.8)
if audience == "parent":
    signal.signal(number, lambda *_: None)
    signal.raise_signal(number)
os.killpg(group, number)
for pid in workers:
    os.waitpid(pid, 0)
for pid in spinners:
    os.kill(pid, signal.SIGKILL)
