"""Plays a terminal emulator for a confined job that behaves in the named way, and types a line after it.
Prints what the job's caller then reads."""

import os, pty, re, signal, subprocess, sys, termios, tty

QUESTIONS = {b"\x1b[6n": b"\x1b[1;1R", b"\x1b[c": b"\x1b[?6c", b"\x1b[21t": b"\x1b]ltitle\x1b\\", b"\x05": b"name"}


def ask():
    os.write(1, b"".join(QUESTIONS) + b"asked\n")


def ends():
    ask()


def stops():
    ask()
    os.kill(os.getpid(), signal.SIGSTOP)


def stays():
    if os.fork() == 0:
        os.read(0, 1)
        ask()


def modes():
    os.write(1, b"\x1b[?1003h\x1b[?1004hasked\n")
    now = termios.tcgetattr(0)
    now[6][termios.VERASE] = b"x"
    termios.tcsetattr(0, termios.TCSANOW, now)


def waits():
    before = termios.tcgetattr(0)
    tty.setcbreak(0)
    os.write(1, b"\x1b[3;7H\x1b[6n")
    answer = b""
    while not answer.endswith(b"R"):
        answer += os.read(0, 1)
    termios.tcsetattr(0, termios.TCSANOW, before)
    print("asked")
    sys.exit(answer != b"\x1b[3;7R")


way = sys.argv[1]
if len(sys.argv) > 2:
    sys.exit(globals()[way]())
result = os.dup(1)
child, master = pty.fork()
if child == 0:
    # A stopped job stays in the foreground here, where it could be given the line.
    keys = subprocess.DEVNULL if way == "stops" else None
    job = subprocess.Popen(["roam", "run", "--confine", ".", "python3", __file__, way, "job"], stdin=keys)
    status = os.waitpid(job.pid, os.WUNTRACED)[1]
    print("over", flush=True)
    os.write(result, b"%r" % os.read(0, 999) if os.WIFSTOPPED(status) or status == 0 else b"that the job had failed")
    job.kill()
    os._exit(0)
shown = b""
while b"asked" not in shown or b"over" not in shown:
    shown += os.read(master, 1)
    for question, answer in QUESTIONS.items():
        if shown.endswith(question):
            os.write(master, b"\x1b[3;7R" if way == "waits" else answer)
# The mouse moves, and the window gets the focus.
last = dict(re.findall(rb"\x1b\[\?(100[34])([hl])", shown))
os.write(master, b"\x1b[M#!!" * (last.get(b"1003") == b"h") + b"\x1b[I" * (last.get(b"1004") == b"h") + b"next\n")
os.wait()
