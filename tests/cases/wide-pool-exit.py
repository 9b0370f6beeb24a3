"""300 workers with 8,000 descriptors each wait while one more is moved and computes for a second. Then all end."""

import os
import resource
import sys
import time


def cpu_seconds(stat):
    fields = os.pread(stat, 1024, 0).rpartition(b")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def keeper_seconds():
    with open(f"/proc/{keeper}/stat") as stat:
        return cpu_seconds(stat.fileno())


def start(work):
    pid = os.fork()
    if pid == 0:
        os.close(closing)
        work()
        os.read(closed, 1)
        os._exit(0)
    return pid


def compute_once_moved():
    while not os.path.exists("moved"):
        time.sleep(0.1)
    end = time.process_time() + 1
    while time.process_time() < end:
        sum(range(100_000))
    os.write(telling, b".")


# Once the job has spread, this line says 0.
with open("/proc/self/status") as status:
    keeper = next(line.split()[1] for line in status if line.startswith("TracerPid:"))
_, most = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
(closed, closing), (told, telling) = os.pipe(), os.pipe()
leaver = start(compute_once_moved)
for _ in range(min(8000, most - 100)):
    os.dup(closed)
workers = [start(lambda: None) for _ in range(300)]
kept = os.open(f"/proc/{leaver}/stat", os.O_RDONLY)
before = keeper_seconds()
with open("leaver", "w") as file:
    print(leaver, file=file)

os.read(told, 1)
# The keeper may follow a process's first few calls for other reasons.
for _ in range(1000):
    os.getppid()
shown = cpu_seconds(kept)
os.close(closing)
for pid in [leaver, *workers]:
    os.waitpid(pid, 0)
spent = keeper_seconds() - before
print(f"the first move and the pool's end took the keeper {spent:.1f} s of CPU time, and 1 s away showed as {shown:.1f} s")
sys.exit(spent > 6 or shown < 0.7)
