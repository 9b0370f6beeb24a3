"""Computes for ever. Each second it prints its part of all the CPU time that its node has used since it began."""

import pathlib
import time


def node_seconds():
    for folder in pathlib.Path("/sys/fs/cgroup").glob("*cpuacct*"):
        return int((folder / "cpuacct.usage").read_text()) / 1e9
    return int(pathlib.Path("/sys/fs/cgroup/cpu.stat").read_text().split()[1]) / 1e6


own_start, node_start, due = time.process_time(), node_seconds(), time.monotonic()
while True:
    due += 1
    while time.monotonic() < due:
        pass
    print((time.process_time() - own_start) / (node_seconds() - node_start), flush=True)
