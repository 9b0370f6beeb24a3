"""A lab of three nodes, whose home n0 has the same inputs on each kind of file system."""

import json
import os
import pathlib
import random
import shutil
import subprocess
import tempfile
import threading
import time

from plan import FILE_SYSTEMS, FUSE_BYTES_A_SECOND, SIZES

ROAM = os.path.abspath(os.environ.get("ROAM", "target/release/roam"))
USER = 4242
MOUNTS = f"""mkdir disk tmpfs overlay fuse lower upper work store && mount -t tmpfs tmpfs tmpfs &&
    mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay overlay &&
    bindfs --read-rate={FUSE_BYTES_A_SECOND} -o subtype=bindfs,attr_timeout=20 store fuse >/dev/null 2>&1"""


class Lab:
    def __enter__(self):
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="roam-case.", dir="/var/tmp"))
        self.folder.chmod(0o755)
        self.environment = os.environ | {"ROAM_LAB": str(self.folder), "ROAM_QUIET": "1"}
        self.faults = threading.Lock()
        return self

    def __exit__(self, *_):
        self.order("down")
        shutil.rmtree(self.folder)

    def start(self, probe):
        self.order("up", "--nodes", "3", "--memory", "2G")
        with open(self.folder / "n0/etc/roam.toml", "a") as settings:
            print("image_seconds = 1", file=settings)
        self.order("restart", "n0")
        shutil.copy(probe, self.folder / "n0/home/probe")
        self.order("exec", "n0", "--", "sh", "-c", MOUNTS)
        pids = json.loads(self.order("status", "n0", "--json").stdout)[0]["pids"]
        server = next(pid for pid in pids if pathlib.Path(f"/proc/{pid}/exe").resolve().name == "bindfs")
        self.home = pathlib.Path(f"/proc/{server}/root/home")
        for place in FILE_SYSTEMS:
            inputs = self.home / place / "inputs"
            inputs.mkdir()
            (inputs / "link").symlink_to("100")
            for size in SIZES:
                (inputs / str(size)).write_bytes(random.Random(size).randbytes(size))
        # A file that has changed in the last three seconds is not lent.
        time.sleep(3.5)

    def order(self, *words, check=True):
        return subprocess.run([ROAM, "lab", *words], env=self.environment, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=check)

    def spawn(self, words, **options):
        command = [ROAM, "lab", "exec", "n0", "--user", str(USER), "--", *map(str, words)]
        return subprocess.Popen(command, env=self.environment, stdin=subprocess.DEVNULL, **options)

    def roam(self, *words):
        return self.order("exec", "n0", "--", "roam", *map(str, words), check=False)

    def rows(self, *words):
        return json.loads(self.roam(*words, "--json").stdout or "[]")

    def events(self, pid):
        return [event for event in map(json.loads, self.roam("events", "--json").stdout.splitlines()) if event.get("pid") == pid]
