"""Asks the daemon for its program 100 times, as a command of another protocol would, and reads none of the answers."""
import select, socket, struct

lines = [socket.socket(socket.AF_UNIX) for _ in range(100)]
for line in lines:
    line.connect("/run/roam/daemon.sock")
    # A greeting, with a protocol and the mark of a command, and then an empty request.
    line.sendall(struct.pack("<I4s?I", 5, b"none", True, 0))
    line.shutdown(socket.SHUT_WR)
select.select(lines, [], [])
print("asked", flush=True)
input()
print("holds", len(select.select(lines, [], [], 0)[0]), flush=True)
