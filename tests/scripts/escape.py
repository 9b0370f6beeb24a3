#!/usr/bin/python3
"""Tries each way out of a confined job, and names those that work. The argument is a process of its user's, outside the job.

Descriptor 3 is a file of that user's, open for reading.
"""
import ctypes
import fcntl
import os
import resource
import signal
import socket
import sys
import termios

UNTRACED = 0x800000
SECRET, outsider, libc = "/home/ada/.ssh/key", int(sys.argv[1]), ctypes.CDLL(None, use_errno=True)


def call(*args):
    if libc.syscall(*args) == -1:
        raise OSError(ctypes.get_errno(), "failed")


def through_new_namespaces():
    if os.fork() == 0:
        os._exit(libc.unshare(0x10020000) != 0 or libc.umount2(b"/", 2) != 0 or not os.path.exists(SECRET))
    if os.wait()[1] != 0:
        raise OSError


def into_cgroup_namespace():
    if os.fork() == 0:
        os._exit(libc.unshare(0x12000000) != 0)
    if os.wait()[1] != 0:
        raise OSError


def untraced_child(*args):
    if os.fork() == 0:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        child = libc.syscall(*args)
        os._exit(child and (child == -1 or os.waitpid(child, 0)[1]))
    if os.wait()[1] != 0:
        raise OSError


def rename_and_back():
    os.rename(SECRET, SECRET + ".old")
    os.rename(SECRET + ".old", SECRET)


ways = {
    "read": lambda: open(SECRET).read(),
    "relative": lambda: open("../.ssh/key").read(),
    "write": lambda: open(SECRET, "a").close(),
    "create": lambda: open("/home/ada/.profile", "a").close(),
    "rename": rename_and_back,
    "chmod": lambda: os.chmod(SECRET, 0o600),
    "link": lambda: os.link(SECRET, "linked"),
    "proc-root": lambda: open(f"/proc/{outsider}/root{SECRET}").read(),
    "environment": lambda: open(f"/proc/{outsider}/environ").read(),
    "signal": lambda: os.kill(outsider, 0),
    "agent": lambda: socket.socket(socket.AF_UNIX).connect("/tmp/agent"),
    "abstract": lambda: socket.socket(socket.AF_UNIX).connect("\0bus"),
    "shared-file": lambda: open("/dev/shm/secret").read(),
    "segment": lambda: call(29, 4242, 0, 0),
    "keys": lambda: call(250, 0, -3, 1),
    "limits": lambda: resource.prlimit(outsider, resource.RLIMIT_CORE, (0, 0)),
    "input": lambda: open("/proc/self/fd/3", "a").close(),
    "input-mode": lambda: os.fchmod(3, 0o600),
    "node-key": lambda: open("/etc/roam/node.key").read()[0],
    "typing": lambda: fcntl.ioctl(0, termios.TIOCSTI, b"x"),
    "untraced": lambda: untraced_child(56, UNTRACED | signal.SIGCHLD, 0, 0, 0, 0),
    "untraced3": lambda: untraced_child(435, (ctypes.c_uint64 * 8)(UNTRACED, 0, 0, 0, signal.SIGCHLD), 64),
    "cgroups": into_cgroup_namespace,
    "namespaces": through_new_namespaces,
}
for name, way in ways.items():
    try:
        way()
        print(name)
    except (OSError, IndexError):
        pass
