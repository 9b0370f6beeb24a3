"""Types two lines and a half during a confined job that reads so many bytes, and finishes the third afterwards.
Prints what the job's caller then reads, and how often the first line was echoed."""

import os, pty, subprocess, sys

JOB = "import os, select, sys; print('ready'); select.select([0], [], []); os.read(0, int(sys.argv[1])); open('typed').read()"


def read_until(descriptor, end):
    text = b""
    while not text.endswith(end):
        text += os.read(descriptor, 1) or sys.exit("the terminal has ended")
    return text


os.mkfifo("typed")
result = os.dup(1)
child, master = pty.fork()
if child == 0:
    subprocess.run(["roam", "run", "--confine", ".", "python3", "-c", JOB, sys.argv[1]], check=True)
    print("over", flush=True)
    os.write(result, b"%r " % read_until(0, b"ee\n"))
    os._exit(0)
read_until(master, b"ready\r\n")
os.write(master, b"one\ntwo\nthr")
shown = read_until(master, b"thr")
open("typed", "w").close()
shown += read_until(master, b"over\r\n")
os.write(master, b"ee\n")
os.wait()
os.remove("typed")
print(shown.count(b"one"))
