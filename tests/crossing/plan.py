"""What a seed draws: one kind of call, where it is made, and the events that meet it."""

import collections
import random

KB, MB = 1 << 10, 1 << 20
# A page, a mailbox, a pipe, the least that is lent or sent in chunks, a large call, and a chunk.
EDGES = [4 * KB, 16 * KB, 64 * KB, 256 * KB, 2 * MB, 4 * MB]
SIZES = [100, MB] + [edge + step for edge in EDGES for step in (-1, 0, 1)]
FILE_SYSTEMS = ["disk", "tmpfs", "overlay", "fuse"]
FUSE_BYTES_A_SECOND = 2 * MB

READS = ["read_whole", "read_on", "read_at", "read_vectors", "reread"]
OPENS = ["reopen", "list", "map"]
WRITES = ["append", "write_at", "write_vectors"]
FILE_CALLS = [*READS, *OPENS, *WRITES, "look_up", "store", "rename_about", "copy", "nap"]
PIPE_CALLS = ["put_plain", "put_vectors", "put_file", "get_plain", "get_vectors", "get_polled"]
SOCKET_CALLS = ["put_message", "get_message", "get_all"]
# Crashes, outages and holds take seconds, and so are drawn less often.
EVENTS = {"move": 10, "stop": 8, "handler": 4, "fork": 2, "revocation": 3, "hold": 1, "image": 1, "crash": 0.5, "outage": 0.5}

Plan = collections.namedtuple("Plan", "seed call place channel size warm_up rounds habits flags start events")
# `delay` is None for an event before the rounds. One that `repeats` goes on for two seconds.
Event = collections.namedtuple("Event", "kind delay repeats")


def draw_event(dice):
    kind = dice.choices(list(EVENTS), list(EVENTS.values()))[0]
    delay = None if dice.random() < 0.2 else dice.random() ** 2 * 0.7
    return Event(kind, delay, delay is not None and kind in ("move", "stop", "handler", "revocation") and dice.random() < 0.8)


def draw(seed):
    dice = random.Random(seed)
    call = dice.choice(FILE_CALLS + PIPE_CALLS + SOCKET_CALLS)
    # Only on the slow server does a file's call last long enough for events to come inside it.
    place, size = dice.choice(FILE_SYSTEMS + ["fuse"] * 2), dice.choice(SIZES + EDGES)
    channel = None if call in FILE_CALLS else dice.choice(["unix", "tcp"] + ["pipe", "pipe"] * (call in PIPE_CALLS))
    most = max(1, min(200, (2 * MB if place == "fuse" and call != "nap" else 12 * MB) // size))
    events = [draw_event(dice) for _ in range(dice.choice([1, 2, 2, 3, 3, 3]))]
    kinds = {event.kind for event in events}
    habits = [habit for habit in ("restart", "sigcont") if dice.random() < 0.6] + ["rival"] * ("hold" in kinds)
    flags = [flag for flag in ("--patch-libc", "--look-ahead") if dice.random() < 0.25]
    flags += ["--recover"] * bool(kinds & {"image", "crash"} or dice.random() < 0.1)
    flags += ["--shuffle=30"] * any(event.kind == "move" and event.repeats and dice.random() < 0.7 for event in events)
    warm_up = min(most, dice.choice([0, 0, 1, 40]))
    return Plan(seed, call, place, channel, size, warm_up, most, habits, flags, dice.choice(["n0", "n1"] + ["n1"] * 8 * ("move" not in kinds)), events)


def way(plan, job):
    """Who answered the calls. The job's counts tell a host from home, and the rules of docs/file-cache.md the rest."""
    if job["calls_local"] * 2 >= plan.rounds and job["calls_local"] and plan.call in [*READS, *OPENS, "look_up"]:
        is_lent = plan.place in ("overlay", "fuse")
        if is_lent and plan.call not in READS and "--look-ahead" in plan.flags:
            return "look-ahead"
        if is_lent or plan.call == "reread":
            return "loan"
        if plan.call in READS and plan.size > 256 * KB:
            return "chunk"
        if "--recover" in plan.flags:
            return "cache"
        return "patched libc" if "--patch-libc" in plan.flags else "deferred" if plan.call in OPENS else "cache"
    if not job["calls_forwarded"]:
        return "home"
    is_direct = plan.call in WRITES and plan.place in ("disk", "tmpfs") or (plan.call, plan.channel) == ("put_plain", "pipe")
    return "keeper" if is_direct and plan.size <= 4 * KB else "deputy"
