"""flood_daemon.py COUNT WORD...: sends the request of `roam WORD...` COUNT times, and reads no reply but a refusal."""
import os, resource, socket, subprocess, sys

resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
with socket.socket(socket.AF_UNIX) as listener:
    listener.bind(f"/tmp/listener{os.getpid()}")
    listener.listen()
    client = subprocess.Popen(["roam", *sys.argv[2:]], env={**os.environ, "ROAM_SOCKET": listener.getsockname()})
    with listener.accept()[0] as line:
        request = line.recv(4096)
        client.kill()

lines = [socket.socket(socket.AF_UNIX) for _ in range(int(sys.argv[1]))]
for line in lines:
    try:
        line.connect("/run/roam/daemon.sock")
        line.sendall(request)
    except ConnectionError:
        pass
print("last reply", ascii(lines[-1].recv(4096)), flush=True)
sys.stdin.readline()
