"""user.py JOB COMMAND...: the person at home, outside roam. Starts one job in the folder JOB, reads its pipe, signals its processes,
looks for them in /proc, changes their input, and waits for all that are orphaned. Writes to the job's log as the job does."""
import contextlib, ctypes, glob, itertools, os, random, select, shutil, signal, struct, sys, threading, time, zlib

job, *command = sys.argv[1:]
libc, dice = ctypes.CDLL(None), random.Random(" ".join(sys.argv))
os.mkdir(job), os.chdir(job)
log = os.open("log", os.O_WRONLY | os.O_CREAT | dice.choice([0, os.O_APPEND]), 0o644)  # as with > or >>
lines = past = news = 0
habits, sent, stopped, gates = {}, {}, {}, {}


def say(text):
    global lines, past
    line = f"user {lines} {past} {time.monotonic_ns()} {time.time_ns()} {text}".encode()
    os.write(log, line + b"\n")
    lines, past = lines + 1, zlib.adler32(line)


def put(name, content):
    with open(name, "wb") as file:
        file.write(content)


def change_inputs():
    """See `news` in client.c."""
    if news % 2 == 0:
        put(f"input.{news // 2}", bytes(4096))
    else:
        try:
            file = os.open(f"input.{news // 2}", os.O_WRONLY | os.O_NONBLOCK)
        except BlockingIOError:
            say("wrong id=F4 an open at home gave EAGAIN")
            file = os.open(f"input.{news // 2}", os.O_WRONLY)
        os.pwrite(file, struct.pack("Q", 1).ljust(4097, b"\0"), 0), os.close(file)
    put("next", struct.pack("Q", news) + bytes(news)), os.rename("next", "current")
    os.pwrite(news_file, struct.pack("Q", news), 0)


def change_shelf(step):
    """See `shelved` in client.c."""
    book, fate = divmod(step, 6)
    new, old = f"shelf/{book}.new", f"shelf/{book}.old"
    if fate == 0:
        put("book", bytes(8192) + struct.pack("Q", book) * 512), os.rename("book", new)
    elif fate == 1:
        with open(new, "r+b") as file:
            file.write(b"\1")
    elif fate < 4:
        os.chmod(new, 0o644 * (fate - 2))
    else:
        os.rename(new, old) if fate == 4 else os.unlink(old)
    os.pwrite(shelved_file, struct.pack("Q", step), 0)


def revise_table(number):
    """See `table` in client.c."""
    for name, word in ("table", number * 331999 % (1 << 20)), ("revised", 0):
        file = os.open(name, os.O_WRONLY)
        os.pwrite(file, struct.pack("Q", number), 8 * word), os.close(file)


def look(pid):
    try:
        status = dict(line.split(":\t", 1) for line in open(f"/proc/{pid}/status") if ":\t" in line)
        words = open(f"/proc/{pid}/cmdline").read().split("\0") + [""]
    except OSError:
        return habits.pop(pid), say(f"listed pid={pid} right=0 as=nothing")
    right = status["Name"] == "client\n" and int(status["Uid"].split()[0]) == os.getuid() and words[0] == "/home/client" and words[1].startswith(job)
    say(f"listed pid={pid} right={int(right)} as={status['Name'].strip()},{status['State'][0]},{words[0]}")
    if int(status["TracerPid"]):
        put("keeper.new", status["TracerPid"].encode()), os.rename("keeper.new", "keeper")  # `run` may read it at any time


def disturb(pid, habit):
    if habit in ("handler", "sigwaits") and dice.random() < 0.15 and not os.path.exists("/home/stop"):
        if libc.sigqueue(pid, signal.SIGRTMIN, ctypes.c_long(sent.get(pid, 0))) == 0:
            say(f"sent pid={pid} value={sent.get(pid, 0)}")
            sent[pid] = sent.get(pid, 0) + 1
    elif habit in ("sleeps", "threads", "source", "sink") and pid % 2 and dice.random() < 0.1:
        libc.kill(pid, signal.SIGWINCH)
    elif pid in stopped:
        if time.time() > stopped[pid]:
            say(f"continuing pid={pid}"), libc.kill(pid, signal.SIGCONT), stopped.pop(pid)
    elif habit in ("compute", "chatty", "locks", "shared", "checkpoint", "grow", "execs", "heap", "team", "spawns") and dice.random() < 0.001:
        say(f"stopping pid={pid}"), libc.kill(pid, signal.SIGSTOP)
        stopped[pid] = time.time() + dice.choice([0.1, 0.3, 1, 3, 14])
    elif dice.random() < 0.0001:
        number = dice.choice([signal.SIGKILL, signal.SIGTERM])
        say(f"killing pid={pid} signal={number}"), libc.kill(pid, number)


def rain():
    """See `rain` in client.c."""
    file = os.open("rained", os.O_WRONLY)
    for number in itertools.count():
        pids = [pid for pid, habit in habits.copy().items() if habit == "rain"]
        for pid in pids:
            libc.kill(pid, (signal.SIGWINCH, signal.SIGURG, signal.SIGCHLD, signal.SIGUSR2)[number % 4])
            libc.sigqueue(pid, signal.SIGUSR1, ctypes.c_long(number))
        os.pwrite(file, struct.pack("Q", number + 1), 0)
        time.sleep(0.005 if pids else 0.1)


def child_at_gate(pid, name):
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(OSError):
            for child in open(path).read().split():
                if os.readlink(f"/proc/{child}/fd/20").endswith(f"{name}.mark"):
                    return child


def tend_gates():
    """Kills each parent whose child waits in `posix_spawn`, and lets the child go on later. See `doomed` in client.c."""
    for name, (pid, deadline) in list(gates.items()):
        if pid and (child := child_at_gate(pid, name)):
            say(f"born child={name}.0 pid={child} spec=compute:1:5 orphan=1")
            say(f"killing pid={pid} signal=9"), libc.kill(pid, signal.SIGKILL)
            gates[name] = None, time.time() + dice.choice([0, 0.3, 2, 6])
        elif time.time() > deadline:
            os.open(f"{name}.gate", os.O_RDWR), gates.pop(name)


for name in "news", "shelved", "revised", "rained", "flock-counter", "shared-counter":
    put(name, bytes(4096))
put("pool-counter", (bytes(64) + struct.pack("QI", 1, 128)).ljust(4096, b"\0"))  # glibc's shared semaphore, with the value 1
revisions = any(word.startswith("table:") for word in command) and shutil.copy("/home/data", "table") and itertools.count(1)
news_file = os.open("news", os.O_WRONLY)
change_inputs()
os.makedirs("shelf/lasting")
for number in range(8):
    put(f"shelf/lasting/{number}", struct.pack("2Q", number, number + 1))
shelved_file, shelf_steps = os.open("shelved", os.O_WRONLY), itertools.count()
change_shelf(next(shelf_steps))
libc.prctl(36, 1)  # PR_SET_CHILD_SUBREAPER
pipe, far_end = os.pipe()
errors = os.open("errors", os.O_WRONLY | os.O_CREAT, 0o644)
say(f"user pid={os.getpid()} uid={os.getuid()}")
leader = os.posix_spawnp(command[0], command, os.environ, setsigdef=[signal.SIGPIPE],
                         file_actions=[(os.POSIX_SPAWN_DUP2, *pair) for pair in [(log, 1), (errors, 2), (far_end, 3)]])
say(f"born child={job} pid={leader} spec=leader:0:0")
os.close(far_end)
threading.Thread(target=rain, daemon=True).start()
piped, partial, tick, is_open = open("piped", "wb", buffering=0), b"", 0, True
while True:
    if select.select([pipe] * is_open, [], [], max(0, tick - time.time()))[0]:
        chunk = os.read(pipe, 1 << 16)
        *whole, partial = (partial + chunk).split(b"\n")
        piped.write(b"".join(line + b"\n" for line in whole) + b"@ %d\n" % time.monotonic_ns())
        habits.update((int(line.split()[4]), line.split()[5].decode()) for line in whole if not line.endswith((b" note", b" gate")))
        gates.update((line.split()[0].decode(), (int(line.split()[4]), time.time() + 3)) for line in whole if line.endswith(b" gate"))
        is_open = bool(chunk)
        time.sleep(0.002)
    if time.time() < tick:
        continue
    tick = time.time() + 0.025
    try:
        while (child := os.waitpid(-1, os.WNOHANG))[0]:
            say(f"ended pid={child[0]} status={os.waitstatus_to_exitcode(child[1])}")
    except ChildProcessError:
        if not is_open:
            break
    tend_gates()
    for pid, habit in list(habits.items()):
        look(pid) if dice.random() < 0.05 else disturb(pid, habit)
    if dice.random() < 0.05:
        news += 1
        change_inputs()
    if dice.random() < 0.08:
        change_shelf(next(shelf_steps))
    if revisions and dice.random() < 0.02:
        revise_table(next(revisions))
say("over")
