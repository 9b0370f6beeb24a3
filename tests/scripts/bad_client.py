"""Asks the daemon for a job as `roam run` would, but from the wrong process or without its precautions."""
import os, socket, subprocess, sys

DAEMON = "/run/roam/daemon.sock"


def request():
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"/tmp/listener{os.getpid()}")
        listener.listen()
        client = subprocess.Popen(["roam", "run", "true"], env={**os.environ, "ROAM_SOCKET": listener.getsockname()})
        with listener.accept()[0] as line:
            words = line.recv(4096)
            client.kill()
            client.wait()
            return words


words, line = request(), socket.socket(socket.AF_UNIX)
if sys.argv[1] == "for-another":
    # The daemon will take the child's PID for the caller's, whoever has it by then.
    child = os.fork()
    if child == 0:
        line.connect(DAEMON)
        os._exit(0)
    os.waitpid(child, 0)
    print("ready", child, flush=True)
    sys.stdin.readline()
else:
    line.connect(DAEMON)
line.sendall(words)
print("answer", ascii(line.recv(4096)), flush=True)
sys.stdin.readline()
