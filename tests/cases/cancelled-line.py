"""Types a line during a confined job, which does not read it, and then disturbs it in the named way.
Prints the first line that the job's caller reads afterwards."""

import os, pty, select, signal, subprocess, sys, termios


def job(way):
    signal.pthread_sigmask(signal.SIG_BLOCK, KEYS)
    print("ready")
    select.select([0], [], [])
    print("passed")
    if way == "modes":
        modes = termios.tcgetattr(0)
        modes[0] |= termios.ISTRIP
        termios.tcsetattr(0, termios.TCSANOW, modes)
    else:
        signal.sigwait(KEYS)


def read_until(descriptor, end):
    text = b""
    while not text.endswith(end):
        text += os.read(descriptor, 1) or sys.exit("the terminal has ended")
    return text


KEYS = {signal.SIGINT: b"\x03", signal.SIGQUIT: b"\x1c", signal.SIGTSTP: b"\x1a"}
way = sys.argv[1]
if len(sys.argv) > 2:
    sys.exit(job(way))
result = os.dup(1)
child, master = pty.fork()
if child == 0:
    for key in KEYS:
        signal.signal(key, lambda *_: None)
    subprocess.run(["roam", "run", "--confine", ".", "python3", __file__, way, "job"], check=True)
    print("over", flush=True)
    os.write(result, read_until(0, b"\n"))
    os._exit(0)
read_until(master, b"ready\r\n")
# Without its eighth bit, the quotation mark ends in a semicolon.
os.write(master, "echo »false\n".encode())
read_until(master, b"passed\r\n")
if way != "modes":
    os.write(master, KEYS[signal.Signals[way]])
read_until(master, b"over\r\n")
os.write(master, b"next\n")
os.wait()
