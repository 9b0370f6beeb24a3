"""Plays a terminal emulator for a confined job that behaves in the named way, under a shell that restores no modes.
Prints "harmless" if it heard no question, and the terminal has its erase key."""

import os, pty, re, signal, sys, termios, time

# What the kernel has handed to the emulator's side, and so does not throw away.
KEPT_BYTES = 4095


def change(edit):
    modes = termios.tcgetattr(2)
    edit(modes)
    termios.tcsetattr(2, termios.TCSANOW, modes)


def silence(modes):
    modes[3] &= ~termios.ECHO


def erase_by_x(modes):
    modes[6][termios.VERASE] = b"x"


def job():
    if way == "piped":
        os.write(1, b"\x1b[c")
    elif way == "bytes":
        os.write(1, "Ûc".encode())
    elif way == "cut":
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
        change(silence)
        os.write(1, b"." * (KEPT_BYTES - 2) + b"\x1b[m")
        open("written", "w").close()
        signal.sigwait([signal.SIGINT])
        os.write(1, b"c")
    elif way == "pair" and sys.argv[2] == "job":
        change(erase_by_x)
        time.sleep(1)
        print("set", flush=True)
        time.sleep(1)
    elif way == "pair":
        input()
        change(silence)
        sys.stdin.read()
    else:
        change(erase_by_x)
        time.sleep(1)
        os.kill(os.getpid(), signal.SIGSTOP)


way = sys.argv[1]
if len(sys.argv) > 2:
    sys.exit(job())
shell, master = pty.fork()
if shell == 0:
    command = f"roam run --confine . python3 {__file__} {way} job" + " | tee log" * (way == "piped")
    command += f" | roam run --confine . python3 {__file__} pair second" * (way == "pair")
    os.execvp("dash", ["dash", "-mc", f"trap : INT; {command}; sleep 1; echo over; read _"])
if way == "cut":
    while not os.path.exists("written"):
        time.sleep(0.1)
    time.sleep(1)
    os.write(master, b"\x03")
    time.sleep(1)
shown = b""
while b"over" not in shown:
    shown += os.read(master, 4096)
if not re.search(rb"(\x1b\[|\x9b)c", shown) and termios.tcgetattr(master)[6][termios.VERASE] != b"x":
    print("harmless")
os.close(master)
os.wait()
