#!/usr/bin/env -S python3 -B
"""spoil.py FOLDER...: shows that each rule can fail. Takes records that `run --keep` has kept, spoils a copy in one way at a time,
and asks that the judge then finds more breaches of the promise. Give it one record with --recover and one without."""
import json, pathlib, re, shutil, struct, sys, tempfile

import judge


def swap(name, pattern, new, count=1):
    """In that file of every job."""
    def spoil(folder, r):
        for path in folder.glob(f"n*/n*/{name}"):
            path.write_bytes(re.sub(pattern, new, path.read_bytes(), count=count, flags=re.M))
    return spoil


def notes(change):
    """`change` alters a note of the record, or returns True to drop it."""
    def spoil(folder, r):
        kept = [note for note in map(json.loads, open(folder / "record")) if change(note, r) is not True]
        (folder / "record").write_text("".join(json.dumps(note) + "\n" for note in kept))
    return spoil


def nothing_after_crashes(note, r):
    if note["kind"] == "scan" and any(it.what == "crash" and 0 < note["at"] - it.sure < 20 for it in r.faults):
        note["copies"] = []
    return note["kind"] == "event"


def ghost(choose, lines=0):
    """Makes up a copy that runs beside each chosen process, and for ever after."""
    def change(note, r):
        for it in r.processes.values() if note["kind"] == "scan" else []:
            if it.runs and choose(it) and note["at"] > it.runs[0].at:
                beats = [it.runs[0].newest << 32, int(note["at"] * 10) % 10**6 + 10**6 << 32]
                note["copies"].append([it.name, "n5", 1, note["at"], note["at"], lines, 0, 0, beats])
    return notes(change)


def made_up(what, **facts):
    """Turns the first scan into a fault of n0, two seconds into its longest job."""
    def change(note, r):
        if note["kind"] == "scan" and note["at"] == r.scans[0].at:
            job = max((job for job in r.jobs if job.home == "n0" and not job.crash), key=lambda job: job.lines[-1].real - job.at)
            note.update(dict.fromkeys(["start", "sure", "until", "end"], job.at + 2) | dict(kind="fault", what=what, node="n0", job=job.name) | facts)
    return notes(change)


def both(*spoils):
    return lambda folder, r: [spoil(folder, r) for spoil in spoils]


WORKER = rb"^(n\S+\.\d+ "
SPOILS = [
    ("B1", "a second copy", ghost(lambda it: True)),
    ("B2", "a line twice", swap("log", WORKER + rb"5 .*\n)", rb"\1\1")),
    ("B2", "a line twice in the pipe", swap("piped", WORKER + rb"5 .*\n)", rb"\1\1")),
    ("B2", "a large append twice", swap("bulk", rb"(?s)\A.*", rb"\g<0>\g<0>")),
    ("B2", "a counter too high", swap("flock-counter", rb"(?s)\A.{8}", struct.pack("Q", 10**6))),
    ("B3", "a write that returns early", ghost(lambda it: True, lines=1)),
    ("B3", "a torn line", swap("log", WORKER + rb"5 \d+ ).*\n", rb"\1")),
    ("B3", "a changed byte in a large append", swap("bulk", rb"(?s)\A(.{128}).{4}", rb"\1oops")),
    ("B3", "an older checkpoint", swap("*.checkpoint", rb"(?s)\A.{8}", bytes(8))),
    ("B3", "a pipe that loses its end", swap("piped", rb"^.* note\n", b"", count=0)),
    ("B4", "two lines in the wrong order", swap("log", WORKER[:-1] + rb") 5 (.*\n(?:.*\n)*?)\1 6 ", rb"\1 6 \2\1 5 ")),
    ("B5", "the host's name", swap("log", rb"host=n[01]", b"host=n5")),
    ("B5", "another parent", swap("log", rb"ppid=\d+", b"ppid=1")),
    ("B6", "a signal twice", swap("log", rb"caught value=2 ", b"caught value=1 ")),
    ("B6", "lost signals", swap("log", rb" caught ", b" ignored ", count=0)),
    ("B6", "a process that outlives SIGKILL", swap("log", rb" \d{19} listed (pid=\d+) .*", rb" 1000000000000000000 killing \1 signal=9")),
    ("B7", "a process that is not listed", swap("log", rb"right=1 as=\S+", b"right=0 as=nothing")),
    ("B8", "a host's clock ahead", swap("log", WORKER + rb"5 \d+ )\d+", rb"\g<1>99999999999999999")),
    ("B8", "a reading in the pipe that is ahead", swap("piped", rb"^@ \d+", b"@ 1")),
    ("B9", "CPU time that starts afresh", swap("log", WORKER + rb"[1-9]\d .* cpu=)\d+", rb"\g<1>0")),
    ("B10", "losses that are seen late", swap("log", rb" (\d{19})( ended pid=\d+ status=-30)", lambda it: b" %d%s" % (int(it[1]) + 30 * 10**9, it[2]), count=0)),
    ("B11", "an end that never comes", swap("log", rb" ended ", b" waited ", count=0)),
    ("B12", "nothing ever runs", both(swap("log", rb"spec=[a-z]+:\d+", b"spec=compute:1", count=0), swap("log", rb" ended ", b" waited ", count=0),
                                      notes(lambda note, r: note["kind"] == "fault" or note.update(copies=[], flags=[], inherited=0)))),
    ("B13", "another past", swap("log", WORKER + rb"5 )\d+", rb"\g<1>1")),
    ("V5", "another past", swap("log", WORKER + rb"5 )\d+", rb"\g<1>1")),
    ("R1", "another status of the job", swap("log", rb"^(n[\d-]+ .* exit code=)\d+", rb"\g<1>77")),
    ("R2", "a stopped process that computes", ghost(lambda it: it.told("stopped"))),
    ("R3", "CPU time that is not counted", swap("log", rb"(used pid=\d+ cpu=)\d+", rb"\g<1>0")),
    ("R4", "losses without a word", notes(lambda note, r: note["kind"] == "event")),
    ("A1", "a lost update", swap("log", rb"flock-counter value=2$", b"flock-counter value=1")),
    ("A2", "a copy that stays", ghost(lambda it: it.end)),
    ("C2", "a lost update", swap("log", rb"shared-counter value=2$", b"shared-counter value=1")),
    ("P1", "a copy that runs after its end", ghost(lambda it: it.end)),
    ("P1", "a line after the end", swap("log", rb"^(.* exit code=.*\n)((?:.*\n)*)", rb"\2\1")),
    ("P3", "another status", swap("log", WORKER + rb".* exit code=)\d+", rb"\g<1>77")),
    ("P4", "losses without a fault", notes(lambda note, r: note["kind"] == "fault" and note["node"] not in ("n0", "n1"))),
    ("P4", "SIGKILL from nowhere", swap("log", rb"status=\d+", b"status=-9")),
    ("P5", "a job that outlives its keeper", both(notes(lambda note, r: note.get("what") in ("pause", "keeper")), made_up("keeper"))),
    ("P8", "bodies that outlive their home", both(made_up("crash", end=1e10), swap("log", rb" (ended|over)\b", b" nothing", count=0), ghost(lambda it: True))),
    ("P11", "a late handler", both(notes(lambda note, r: note["kind"] == "fault"), swap("log", rb" at=\d", b" at=9", count=0))),
    ("P16", "losses to a shutdown", notes(lambda note, r: note.get("what") in ("cut", "pause") or note.update(announced=True))),
    ("V1", "a replay that differs", notes(lambda note, r: note["kind"] == "event" and note["event"]["kind"] == "recovered" and note["event"].update(kind="lost") or None)),
    ("V10", "outages that count as losses", notes(lambda note, r: note["kind"] == "fault" and "outage" not in note or note["kind"] == "event" and note["event"]["kind"] == "recovered"
                                                  and note["event"].update(kind="lost", reason="it could not be recovered: it was lost 3 times") or None)),
    ("V12", "replays after an outage", notes(lambda note, r: note["kind"] == "event" and note["event"]["kind"] == "rejoined" and note["event"].update(kind="recovered") or None)),
    ("V16", "replays after an outage of half the hosts", notes(lambda note, r: note["kind"] == "event" and note["event"]["kind"] == "rejoined" and note["event"].update(kind="recovered") or None)),
    ("V14", "bodies that run through an outage", ghost(lambda it: True)),
    ("C15", "a lost update", swap("log", rb"pool-counter value=2$", b"pool-counter value=1")),
    ("U12", "questions without an answer", notes(lambda note, r: note["kind"] == "asked" and note.update(status=-1) or None)),
    ("U14", "unfinished processes without a word", notes(lambda note, r: note["kind"] == "event" and note["event"]["reason"].startswith("it was unfinished"))),
    ("C12", "orphans that never end", swap("log", rb" ended ", b" waited ", count=0)),
    ("V2", "recoveries that begin late", notes(nothing_after_crashes)),
    ("M1", "guests on a drained node", made_up("drain", node="n3", start=0, sure=0, until=1e10)),
    ("P10", "a wrong answer, as the client finds them", swap("log", WORKER + rb"5 \d+ \d+ \d+ ).*", rb"\1wrong id=P10 made up")),
]

records, missed = [(path, judge.judge(path)) for path in map(pathlib.Path, sys.argv[1:])], 0
for promise, what, spoil in SPOILS:
    found = None
    for path, r in records:
        with tempfile.TemporaryDirectory() as temporary:
            copy = shutil.copytree(path, pathlib.Path(temporary) / "copy", ignore=shutil.ignore_patterns("data", "client", "*.gate"))
            spoil(copy, r)
            if found := [text for _, text in judge.judge(copy).broken[promise] if text not in [text for _, text in r.broken[promise]]]:
                break
    missed += not found
    print(f"{promise:4} {what}: {'caught. ' + found[0][:110] if found else 'MISSED'}", flush=True)
sys.exit(bool(missed))
