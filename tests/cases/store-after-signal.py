"""Starts a command, sends it SIGINT after its first line, and then sets a flag in a mapped file. Prints its other lines."""
import mmap, signal, subprocess, sys, time

with open("flag", "wb+", 0) as file:
    file.write(b"\0")
    flag = mmap.mmap(file.fileno(), 1)
job = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE, text=True)
job.stdout.readline()
time.sleep(0.6)
job.send_signal(signal.SIGINT)
time.sleep(0.2)
flag[0] = 1
print(job.communicate()[0].strip())
