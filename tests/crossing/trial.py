"""One run of the probe, natively or under roam with its plan's events."""

import collections
import concurrent.futures
import contextlib
import fcntl
import hashlib
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time

from lab import USER

PATIENCE_SECONDS = 60
Outcome = collections.namedtuple("Outcome", "status results files received")


def connect(kind):
    """Two descriptors, of which the first can write to the second."""
    if kind == "pipe":
        return os.pipe()[::-1]
    if kind == "tcp":
        with socket.create_server(("127.0.0.1", 0)) as server:
            ends = socket.create_connection(server.getsockname()), server.accept()[0]
        ends[0].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
    else:
        ends = socket.socketpair()
    return [end.detach() for end in ends]


def out_of_the_way(descriptor):
    """The numbers that the probe's opens get must not depend on those that it inherits."""
    moved = fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, 100)
    os.close(descriptor)
    return moved


class Trial:
    def __init__(self, lab, plan, is_native):
        self.lab, self.plan, self.is_native = lab, plan, is_native
        self.dice = random.Random(plan.seed)
        self.input = lab.home / plan.place / "inputs" / str(plan.size)
        self.outputs = lab.home / plan.place / f"outputs-{plan.seed}"
        self.first_byte = self.true_first_byte = random.Random(plan.size).randbytes(plan.size)[:1]
        self.has_ended, self.is_in_rounds = threading.Event(), False
        self.pid = self.pidfd = self.times = None
        # Each event that is known to have taken effect, with its time.
        self.happened = []

    def run(self):
        plan = self.plan
        self.outputs.mkdir()
        os.chown(self.outputs, USER, USER)
        self.control, theirs = socket.socketpair()
        self.control.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
        self.control.settimeout(PATIENCE_SECONDS)
        channel, peer = connect(plan.channel)[:: -1 if plan.call.startswith("get") else 1]
        passed = [out_of_the_way(theirs.detach()), out_of_the_way(channel)]
        words = ["./probe", plan.call, f"/home/{plan.place}/inputs", f"/home/{plan.place}/{self.outputs.name}", plan.size]
        words += [plan.warm_up, plan.rounds, ",".join(plan.habits), *passed]
        with tempfile.TemporaryFile() as results, concurrent.futures.ThreadPoolExecutor(4) as threads, self.control:
            prefix = [] if self.is_native else ["roam", "run", *plan.flags]
            job = self.lab.spawn(prefix + words, pass_fds=passed, stdout=results, stderr=results)
            for descriptor in passed:
                os.close(descriptor)
            received = threads.submit(self.pump, peer)
            try:
                self.direct(threads)
                status = job.wait(PATIENCE_SECONDS)
            except (TimeoutError, subprocess.TimeoutExpired):
                status = "hung"
            finally:
                self.has_ended.set()
                self.send(signal.SIGKILL)
                job.kill()
                job.wait()
            threads.shutdown()
            results.seek(0)
            files = {path.name: hashlib.sha256(self.unthrottled(path).read_bytes()).hexdigest() for path in self.outputs.iterdir()}
            outcome = Outcome(status, results.read().decode(errors="replace").splitlines(), files, received.result())
        for event in self.events:
            event.result()
        if self.pidfd:
            os.close(self.pidfd)
        if self.first_byte != self.true_first_byte:
            self.first_byte = self.true_first_byte
            self.revocation()
        shutil.rmtree(self.outputs)
        return outcome

    def unthrottled(self, path):
        return self.lab.home / "store" / self.outputs.name / path.name if self.plan.place == "fuse" else path

    def direct(self, threads):
        self.events = []
        said, credentials, _, _ = self.control.recvmsg(4, 64)
        if not said:
            return
        (self.pid,) = struct.unpack("i", said)
        self.pidfd = os.pidfd_open(struct.unpack("iii", credentials[0][2])[0])
        if not self.is_native and self.plan.start != "n0":
            self.lab.roam("move", self.pid, self.plan.start)
        with contextlib.suppress(ConnectionError):
            self.control.send(b"g")
            self.control.recv(4)
            self.began = time.time()
            for event in self.plan.events:
                # The probe is told of this change, so it must see it. But pages that `sendfile` has queued would show it too.
                if event.delay is None and event.kind == "revocation" and self.plan.call != "put_file":
                    self.first_byte = bytes([self.true_first_byte[0] ^ 1])
                if event.delay is None and (event.kind == "revocation" or not self.is_native):
                    getattr(self, event.kind)()
            self.is_in_rounds = True
            self.control.send(b"g")
            self.events = [threads.submit(self.stage, event) for event in self.plan.events if event.delay is not None and not self.is_native]
            if len(said := self.control.recv(24)) == 24:
                self.times = [ns / 1e9 for ns in struct.unpack("3q", said)]

    def pump(self, peer):
        """Plays the other end of the channel, so slowly that the probe waits in its calls for about a second in all."""
        plan, received = self.plan, bytearray()
        step = plan.size * plan.rounds // 250 + 1
        rest = memoryview(random.Random(0).randbytes(plan.size * (plan.warm_up + plan.rounds + 1) * plan.call.startswith("get")))
        with open(peer, "wb" if rest else "rb", buffering=0) as end, contextlib.suppress(ConnectionError):
            while (rest := rest[end.write(rest[:step]) :]) if end.writable() else (piece := end.read(step)):
                received += b"" if end.writable() else piece
                if self.is_in_rounds and not self.is_native:
                    time.sleep(0.004)
        return bytes(received)

    def stage(self, event):
        self.has_ended.wait(event.delay)
        end = time.monotonic() + 2
        while not self.has_ended.is_set():
            getattr(self, event.kind)()
            if not event.repeats or time.monotonic() > end:
                return
            time.sleep(self.dice.random() * 0.01)

    def note(self, kind):
        self.happened.append((kind, time.time()))

    def send(self, number, kind=None):
        with contextlib.suppress(ProcessLookupError):
            if self.pidfd:
                signal.pidfd_send_signal(self.pidfd, number)
            if kind:
                self.note(kind)

    def listed(self, field):
        return next((row[field] for row in self.lab.rows("ps") if row["pid"] == self.pid), None)

    # The events. Moves are noted afterwards, from roam's own record.

    def move(self):
        for node in self.dice.sample(["n0", "n1", "n2"], 2):
            self.lab.roam("move", self.pid, node)

    def stop(self):
        self.send(signal.SIGSTOP, "stop")
        time.sleep(self.dice.random() * 0.002)
        self.send(signal.SIGCONT)

    def handler(self):
        self.send(signal.SIGUSR1, "handler")

    def fork(self):
        self.send(signal.SIGUSR2, "fork")

    def revocation(self):
        with open(self.input, "r+b", buffering=0) as file:
            file.write(self.first_byte)
        self.note("revocation")

    def hold(self):
        job, end = self.listed("job"), time.monotonic() + 2
        self.lab.roam("set", job, "--max-cores", 1)
        while time.monotonic() < end and not self.has_ended.wait(0.05):
            if self.listed("state") == "held":
                self.note("hold")
                break
        self.lab.roam("set", job, "--max-cores", "all")

    def image(self):
        """Under `--recover` a process leaves an image whenever it leaves home."""
        self.lab.roam("move", self.pid, "n0")
        if self.lab.roam("move", self.pid, "n2").returncode == 0:
            self.note("image")

    def crash(self):
        with self.lab.faults:
            if (host := self.listed("node")) in ("n1", "n2"):
                self.lab.order("crash", host)
                self.note("crash")
                self.lab.order("restart", host)

    def outage(self):
        """Without `--recover` it is shorter than the lease."""
        with self.lab.faults:
            if self.listed("node") in ("n1", "n2") and not any(kind == "outage" for kind, _ in self.happened):
                self.lab.order("partition", "n0", "n1,n2")
                self.note("outage")
                time.sleep(9 if "--recover" in self.plan.flags else 1.5)
                self.lab.order("heal")
