#!/usr/bin/env python3
"""judge.py FOLDER [PROCESS]: holds a kept record against the promises, or tells all that is known of one process.
Times are seconds on the wall clock, which a lab's nodes share. Of roam's own words it reads only its events."""
# ruff: noqa: B023 - evidence is a lambda that is called at once, or never
import bisect, collections, json, pathlib, re, struct, sys, zlib
from types import SimpleNamespace as Facts

PATIENCE = 120  # for all jobs to end, once the faults are over and they have been told to stop
LOST, KILLED, NEVER = -30, -9, float("inf")
PROMISES = re.findall(r"^\| ([A-Z]\d+) \|", (pathlib.Path(__file__).resolve().parents[2] / "docs/promise-list.md").read_text(), re.M)
# The habits that recovery.md does not promise to recover, and the reasons that it gives for each.
UNRECOVERED = {"handler": "replay", "entropy": "replay", "races": "replay", "timers": "replay|timer", "unknown": "replay|timer|changed",
               "reader": "changed", "browses": "changed", "table": "changed", "rewrites": "changed"}
RULES = []
rule = RULES.append


class Process:
    def __init__(self, name, job):
        self.name, self.job, self.home = name, job, job.home
        self.pid = self.born = self.end = None
        self.habit, self.megabytes, self.parent = "unknown", 0, job.processes.get(name.rpartition(".")[0])
        self.lines, self.about = [], []  # its own, and others' about it
        self.sights, self.runs, self.reruns = [], [], []  # of any copy; of beats that were new; of beats that another copy had run

    def said(self, kind):
        return [line for line in self.lines if line.kind == kind]

    def told(self, kind):
        return [line for line in self.about if line.kind == kind]

    def nodes(self, start, end):
        return {sight.node for sight in self.sights if start <= sight.at <= end}

    def ended(self):
        return self.end.real if self.end else NEVER

    def events(self, kind):
        return [it for it in self.job.events if it.pid == self.pid and it.kind == kind and it.time < self.ended() + 5]


class Record:
    def __init__(self, folder):
        self.tried, self.broken, notes = collections.Counter(), collections.defaultdict(list), collections.defaultdict(list)
        for note in map(json.loads, open(folder / "record")):
            notes[note["kind"]].append(Facts(**note))
        self.notes, self.run, self.faults, self.scans = notes, notes["run"][0], notes["fault"], notes["scan"]
        self.jobs = [self.read_job(job, folder / job.home / job.name) for job in notes["job"] if (folder / job.home / job.name / "piped").exists()]
        self.processes = {name: process for job in self.jobs for name, process in job.processes.items()}
        first = {}
        for scan in self.scans:
            for name, node, pid, since, at, returned, size, newest, fresh in scan.copies:
                if process := self.processes.get(name):
                    sight = Facts(node=node, pid=pid, since=since or 0, at=at, returned=returned, size=size, newest=newest)
                    process.sights.append(sight)
                    new = [beat for beat in fresh if beat not in first.setdefault((name, beat >> 32), {})]
                    rivals = [other for beat in new for other in first[name, beat >> 32].values()]
                    for beat in new:
                        first[name, beat >> 32][beat] = sight
                    process.runs += [sight] * bool(new)
                    process.reruns += [(rivals[-1], sight)] if rivals else []

    def read_job(self, job, folder):
        job.folder, job.lines, job.processes, job.writers, offset = folder, [], {}, collections.defaultdict(list), 0
        for text in (folder / "log").read_bytes().split(b"\n")[:-1]:
            offset += len(text) + 1
            if not (parts := re.fullmatch(r"([\w./-]+) (\d+) (\d+) (\d+) (\d{19}) ([a-z]+)( [ -~]*)?", text.decode("latin1"))):
                self.check("B3", False, job, f"a torn line at byte {offset}: {text[:80]}")
                continue
            writer, number, past, mono, real, kind, rest = parts.groups("")
            values = {key: int(value) if value.lstrip("-").isdigit() else value for key, value in re.findall(r" (\w+)=(\S*)", rest)}
            line = Facts(**values | dict(writer=writer, index=int(number), past=int(past), mono=int(mono), real=int(real) / 1e9, kind=kind, text=text, offset=offset))
            job.lines.append(line), job.writers[writer].append(line)
            if name := line.child if kind == "born" else writer != "user" and writer.split("/")[0]:
                process = job.processes[name] = job.processes.get(name) or Process(name, job)
                if kind == "born":
                    process.pid, process.born, (process.habit, process.megabytes, _) = line.pid, line, line.spec.split(":")
            if writer != "user":
                process = job.processes[writer.split("/")[0]]
                process.lines.append(line)
                process.pid = process.pid or kind == "step" and line.pid
        by_pid = {process.pid: process for process in job.processes.values()}
        for line in job.lines:
            if line.kind not in ("step", "born") and (process := by_pid.get(getattr(line, "pid", None))):
                process.about.append(line)
                process.end = process.end or line.kind == "ended" and line or None
        job.user, last = job.lines[0], job.writers["user"][-1]
        job.crash = None if last.kind == "over" else next((it for it in self.struck("crash", job.home) if it.end > last.real), None)
        job.is_automatic = not {"--on", "--shuffle", "--max-cores"} & set(job.flags)
        events = {json.dumps(note.event): note.event for note in self.notes["event"] if note.home == job.home}.values()
        job.events = [Facts(**it, node=it["from"]) for it in events if job.at <= it["time"] <= (job.crash.sure if job.crash else NEVER)]
        for event in job.events:  # these are no losses of a host's
            event.kind = "unfinished" if event.reason.startswith("it was unfinished") else event.kind
        return job

    def check(self, promise, holds, who, evidence=""):
        self.tried[promise] += 1
        if not holds:
            self.broken[promise].append((who, f"{who.name}{f' ({who.habit})' if hasattr(who, 'habit') else ''}: {evidence() if callable(evidence) else evidence}"))
        return holds

    def when(self, moment):
        return "never" if moment == NEVER else f"at {moment - self.run.at:.2f} s"

    def struck(self, what, node, start=0, end=NEVER):
        return [it for it in self.faults if it.what in what.split() and it.node == node and it.start <= end and it.end >= start]

    def harms(self, node, home, start=0, end=NEVER):
        """The faults of a host, and the cuts between it and home."""
        cuts = [it for one, other in [(node, home), (home, node)] for it in self.struck("cut", one, start, end) if other in it.others]
        return cuts + self.struck("runners" if node == home else "crash pause runners", node, start, end)

    def later(self, moment, seconds, *nodes):
        """A deadline, which starts afresh when one of these nodes wakes from a pause."""
        for pause in sorted((it for node in nodes for it in self.struck("pause", node)), key=lambda it: it.start):
            moment = max(moment, pause.end) if pause.start < moment + seconds else moment
        return moment + seconds

    def awake(self, moment, seconds, node):
        """A deadline, which stands still while this node is paused."""
        for pause in sorted(self.struck("pause", node, moment), key=lambda it: it.start):
            seconds += (pause.end - max(pause.start, moment)) * (pause.start < moment + seconds)
        return moment + seconds

    def troubled(self, process, start, end):
        """Whether any fault touched its home or a node on which it was. A drain is none: it only makes moves."""
        nodes = process.nodes(start - 1, end + 1) | {process.home}
        return any(it.what not in ("drain", "shutdown") and it.start <= end and it.end + 3 >= start and (it.node in nodes or nodes & set(getattr(it, "others", []))) for it in self.faults)


# ---- Output ----

@rule
def each_line_once_and_in_order(r):
    for job in r.jobs:
        piped, unread = collections.defaultdict(list), []
        for words in map(str.split, (job.folder / "piped").read_text().split("\n")[:-1]):
            if words[0] == "@":
                for writer, _, lines, mono, *_ in unread:
                    r.check("B8", int(mono) <= int(words[1]), job, f"{writer} read {mono}, and home later read {words[1]}")
                    r.check("B3", int(lines) <= len(job.writers[writer]), job, f"{writer} had written {lines} lines, and the log has fewer")
                unread = []
            else:
                piped[words[0]].append(int(words[1])), unread.append(words)
        bulk, appended = (job.folder / "bulk").read_bytes() if (job.folder / "bulk").exists() else b"", collections.defaultdict(list)
        for head in re.finditer(rb"(n\d+-[\d.-]+) (\d+) (\d+) (\d+)\0 {40}", bulk):
            if zlib.adler32(bulk[head.start() + 128:head.start() + 128 + int(head[3])]) == int(head[4]):
                appended[head[1].decode()].append(int(head[2]))
        logged = {writer: [line.index for line in lines] for writer, lines in job.writers.items()}
        for where, numbered in ("log", logged), ("pipe", piped), ("file of large appends", appended):
            for writer, numbers in numbered.items():
                who = job.processes.get(writer.split("/")[0], job)
                for place, (before, number) in enumerate(zip([-1] + numbers, numbers, strict=False)):
                    r.check("B2", number > before or number not in numbers[:place], who, lambda: f"{writer}'s write {number} is twice in the {where}")
                    r.check("B4", number in (before, before + 1), who, lambda: f"{writer}'s write {number} follows {before} in the {where}")
        for writer, lines in job.writers.items():
            who, kinds = job.processes.get(writer.split("/")[0], job), collections.Counter(line.kind for line in lines)
            for before, line in zip(lines, lines[1:], strict=False):
                if line.index == before.index + 1:
                    r.check("V5" if r.run.recover else "B13", line.past == zlib.adler32(before.text), who, lambda: f"line {line.index} follows from another line than the one in the log")
            told = sum(line.kind == "note" for line in lines[:-1]) + (writer in job.processes and len(lines) > 1)  # each follows a note or the first step
            r.check("B3", len(appended[writer]) >= kinds["appended"], who, "a large append that had returned is missing or torn")
            r.check("B3", job.crash or len(piped[writer]) >= told, who, "a write to the pipe that had returned never came")
            if saved := [line for line in lines if line.kind == "saved"][-1:]:
                content = (job.folder / saved[0].file).read_bytes()[:8] if (job.folder / saved[0].file).exists() else b""
                r.check("B3", content and int.from_bytes(content, "little") >= saved[0].number, who, "its last checkpoint is not there")


@rule
def a_write_that_has_returned_is_there(r):
    for process in r.processes.values():
        lines = process.job.writers[process.name]
        for sight in process.sights:
            if sight.returned:
                r.check("B3", sight.returned <= len(lines) and lines[sight.returned - 1].offset <= sight.size, process,
                        lambda: f"{r.when(sight.at)} write {sight.returned - 1} had returned on {sight.node}, and was not in the log")


@rule
def counters_add_up(r):
    for job in r.jobs:
        for name, habit, promise in ("flock-counter", "locks", "A1"), ("shared-counter", "shared", "C2"), ("pool-counter", "turns", "C15"):
            values = collections.Counter(line.value for line in job.lines if line.kind == "counted" and line.file == name)
            total, = struct.unpack_from("Q", (job.folder / name).read_bytes()) if values else [0]
            cut_short = sum(process.habit in (habit, "unknown") and not process.said("exit") for process in job.processes.values())
            for value, times in values.items():
                r.check(promise, times == 1 and value <= total, job, f"{name} reached {value} {times} times, and ends at {total}")
            if values:
                r.check("B2", total <= values.total() + cut_short, job, f"{name} holds {total} after {values.total()} additions")


@rule
def answers_are_right(r):
    for job in r.jobs:
        r.check("R4", job.name not in job.processes or not job.processes[job.name].lines or not (job.folder / "errors").read_text(), job, "the job's error output has roam's words")
        r.tried["F4"] += len(list(job.folder.glob("input.*"))) * any(process.habit == "reader" for process in job.processes.values())
        for writer, lines in job.writers.items():
            for before, line in zip(lines[:1] + lines, lines, strict=False):
                r.tried.update(line.tried.split(",")[:-1] if line.kind == "step" else [])
                if line.kind == "wrong":  # the lab's own pause cuts some calls short, with or without roam
                    is_lab = line.id in ("P2", "P19") and re.search(b"errno 4$|pipe gave", line.text) and r.struck("pause crash", job.home, before.real, line.real)
                    r.check(line.id, is_lab, job.processes.get(writer.split("/")[0], job), f"{r.when(line.real)} {line.text.decode().split(' ', 7)[7]}")


# ---- Identity, signals and clocks ----

@rule
def identity_is_homes(r):
    for process in r.processes.values():
        job, parent = process.job, process.parent
        for writer in {line.writer for line in process.lines}:
            lines = job.writers[writer]
            steps = [(before, line) for before, line in zip(lines[:1] + lines, lines, strict=False) if line.kind == "step"]
            for before, line in steps:
                is_orphan = not parent or parent.end and parent.end.offset < before.offset and before is not line
                parents = [job.user.pid] if is_orphan else [parent.pid] + [job.user.pid] * (not parent.said("exit"))
                tid = process.pid if writer == process.name else steps[0][1].tid
                r.check("B5", (line.pid, line.tid, line.uid, line.host) == (process.pid, tid, job.user.uid, job.home) and line.ppid in parents, process,
                        lambda: f"it has the PID {process.pid} and a parent in {parents}, and said: {line.text.decode()}")
        for look in process.told("listed"):  # an exec or an exit hides the arguments for a moment
            is_hidden = not look.right and (getattr(look, "as") == "nothing" or process.habit not in ("execs", "unknown"))
            r.check("B7", not is_hidden or process.lines[-1].real < look.real, process, lambda: f"{r.when(look.real)} /proc showed {getattr(look, 'as')}")


@rule
def time_is_homes_and_runs_forward(r):
    """A line's readings were taken after its writer's previous line was in the log, and so after all the readings above that."""
    for job in r.jobs:
        latest, known = {"mono": job.user, "real": job.user}, {}
        for line in job.lines:
            who = job.processes.get(line.writer.split("/")[0], job)
            for clock in "mono", "real":
                other = known.get(line.writer, latest if line is job.user else {clock: job.user})[clock]
                r.check("B8", getattr(line, clock) >= getattr(other, clock), who, lambda: f"`{other.text.decode()[:80]}` was in the log before `{line.text.decode()[:80]}` was begun")
                latest = latest | {clock: max(latest[clock], line, key=lambda it: getattr(it, clock))}
            known[line.writer] = latest
        for writer, lines in job.writers.items():
            who, steps = job.processes.get(writer.split("/")[0], job), [line for line in lines if line.kind == "step"]
            for clock, some in ("mono", lines), ("real", lines), ("cpu", steps), ("own_cpu", steps):
                for before, line in zip(some, some[1:], strict=False):
                    r.check("B9", getattr(before, clock) <= getattr(line, clock), who, lambda: f"{clock} went from {getattr(before, clock)} to {getattr(line, clock)} {r.when(line.real)}")
            for used in who.told("used") if steps and who.said("exit") else []:
                r.check("R3", steps[-1].cpu <= used.cpu + 2000, who, f"it had used {steps[-1].cpu} ns, and its parent was told {used.cpu}")
            if steps and who.habit not in ("threads", "team", "rain", "races"):
                r.check("R3", steps[-1].cpu - steps[0].cpu <= 1.01 * (steps[-1].mono - steps[0].mono) + 1e8, who, "it used more CPU time than has passed")


def waited_for_a_core(r, process, start, end):
    """For how long it had one copy, which stood still on a node where others computed, and no sibling there had got 20 beats ahead of it.
    The kernel would not let that happen to a runnable process. So the rest of the time it was moving, held or computing."""
    waited, lead = 0, collections.Counter()
    for before, scan in zip(r.scans, r.scans[1:], strict=False):
        if start <= before.at and scan.at <= end:
            own = [(node, fresh) for name, node, *_, fresh in scan.copies if name == process.name]
            if len(own) == 1 and not own[0][1]:
                others = [(name, fresh) for name, node, _, since, *_, fresh in scan.copies if node == own[0][0] and since and fresh]
                lead.update({(own[0][0], name): len(fresh) for name, fresh in others if name in process.job.processes})
                waited += (scan.at - before.at) * (bool(others) and all(beats < 20 for (node, _), beats in lead.items() if node == own[0][0]))
    return waited


@rule
def signals_arrive(r):
    for process in r.processes.values():
        sent, caught = process.told("sent"), process.said("caught")
        for place, line in enumerate(caught):
            r.check("B6", (line.value, line.sender) == (place, process.job.user.pid), process, f"signal {place} came as `{line.text.decode()}`")
            if process.habit == "handler" and place < len(sent) and sent[place].real > process.said("step")[:2][-1].real and not r.troubled(process, sent[place].real - 15 * r.run.recover, line.at / 1e9):
                delay = line.at / 1e9 - sent[place].real
                waited = delay > 3 and waited_for_a_core(r, process, sent[place].real, line.at / 1e9)
                r.check("P11", delay - waited * (r.run.weather == "crowd") <= 3, process,
                        f"a signal sent {r.when(sent[place].real)} was handled {r.when(line.at / 1e9)}, and it waited for a core for {waited:.1f} s of that")
        for start, end in zip(process.said("draining"), process.said("drained"), strict=False):
            due, got = sum(line.offset < start.offset for line in sent), sum(line.offset < end.offset for line in caught)
            r.check("B6", got >= due, process, f"{r.when(end.real)} it had taken all its signals, and had {got} of {due}")
        for kill in process.told("killing")[:1]:
            sure = next((line.real for line in process.job.writers["user"] if line.offset > kill.offset), NEVER)  # by then `kill` had returned
            r.check("B6", process.lines[-1].real <= r.later(sure, 1, process.home), process, f"it outlived signal {kill.signal}, sent {r.when(kill.real)}: it began a write {r.when(process.lines[-1].real)}")
        for number, stop in enumerate(process.told("stopped")):
            asked = [line for line in process.about if line.kind in ("stopping", "continuing")]
            place = bisect.bisect([line.real for line in asked], stop.real)
            if place % 2 and place < len(asked) and stop.real > asked[place - 1].real:
                end = asked[place]
                own = process.lines if number == place // 2 else []  # or the parent may be speaking of an earlier stop
                deeds = ["wrote" for line in own if stop.offset < line.offset < end.offset]
                deeds += [f"read the clock {line.real - stop.real:.4f} s later" for line in own if stop.real < line.real < end.real]
                deeds += [f"computed on {run.node} {run.since - stop.real:.4f} s later" for run in reversed(process.runs) if stop.real < run.since and run.at < end.real]
                r.check("R2", not deeds, process, lambda: f"its parent saw it stop {r.when(stop.real)}, and then it {deeds[0]}")


# ---- Copies, losses and ends ----

@rule
def one_copy_runs(r):
    for process in r.processes.values():
        r.tried["B1"] += len({run.pid for run in process.runs}) > 1
        for old, new in process.reruns:
            beside = [run for run in process.runs if run.pid == old.pid != new.pid and run.since > new.at and run.node != process.home]
            if not r.check("B1", r.run.recover and not beside, process, f"{r.when(new.at)} a copy on {new.node} ran beats that one on {old.node} ran too" + " and went on with" * bool(beside)):
                break


@rule
def nothing_runs_after_its_end(r):
    for process in r.processes.values():
        crash, end = process.job.crash, process.end
        if end:
            r.check("P1", not process.lines or process.lines[-1].offset < end.offset, process, f"it wrote after its end, which was seen {r.when(end.real)}")
            for run in process.runs[-1:]:  # promises.md gives a host 10 s if it was paused, or if the process was killed
                grace = 10 * (LOST != end.status < 0 or bool(r.struck("pause", run.node, end.real - 10, run.at)))
                r.check("P1", run.since <= r.later(end.real, grace, run.node, process.home), process, f"it ended {r.when(end.real)}, and computed on {run.node} {r.when(run.since)}")
        elif crash and process.runs and process.runs[-1].node != process.home:
            r.check("P8", process.runs[-1].since <= r.later(crash.sure, 10, process.runs[-1].node), process, f"it computed {r.when(process.runs[-1].since)}, long after its home crashed")
        if (end or crash) and process.sights and process.job.writers["user"][-1].real < r.scans[-1].at - 30:
            r.check("P8" if crash else "A2", process.sights[-1].at < r.scans[-1].at, process, f"a copy is still on {process.sights[-1].node} at the end")


def excuse(r, process, node, moment):
    """The faults that may have cost it its body on that node."""
    elsewhere = max((run.since for run in process.runs if run.node != node and run.at < moment), default=0)
    faults = r.harms(node, process.home, elsewhere - 1, moment)
    faults = [it for it in faults if moment <= r.later(it.end, 10, process.home) and (it.what in ("pause", "cut") or it.sure + 1 >= elsewhere)]
    def length(pause):  # two that leave no time to renew a lease are one
        near = r.struck("pause", node, pause.start - 0.5, pause.end + 0.5)
        return max(it.end for it in near) - min(it.start for it in near)
    return [it for it in faults if it.what != "pause" or length(it) > 3]


@rule
def every_end_has_a_cause(r):
    for process in r.processes.values():
        job, end, keepers = process.job, process.end, [it for it in r.struck("keeper", process.home) if it.job == process.job.name]
        why = next((note.why for note in r.notes["left"] if (note.home, note.row["pid"]) == (job.home, process.pid)), "")
        is_held_up = any(other.parent is process and not other.end for other in job.processes.values())
        r.check("B11", end or job.crash or is_held_up, process, f"it has no end {PATIENCE} s after the last fault; its last line was {r.when(process.lines[-1].real if process.lines else NEVER)}. {why}")
        for keeper in keepers[:1] if process.lines and keepers and process.lines[0].real < keepers[0].start < process.ended() and not (job.crash and job.crash.start < r.later(keepers[0].sure, 10, job.home)) else []:
            r.check("P5", process.ended() <= r.later(keeper.sure, 10, job.home), process, f"its keeper was killed {r.when(keeper.sure)}, and it ended {r.when(process.ended())}")
        for event in process.events("recovering") + process.events("lost")[:not process.events("recovering")]:
            faults = [] if r.run.weather == "routine" else excuse(r, process, event.node, event.time)
            r.check("P4", faults, process, f"it was lost on {event.node} {r.when(event.time)} with no fault there: {event.reason}")
            if faults and all(getattr(it, "announced", False) for it in faults) and not [it for it in r.faults if it.what in ("cut", "pause") and it.start < event.time < it.end + 40 and job.home in [it.node, *getattr(it, "others", [])]]:
                r.check("P16", False, process, f"it was lost {r.when(event.time)} to a shutdown of {event.node}")
        if not end:
            continue
        codes, is_begun = [line.code for line in process.said("exit")], process.lines or process.parent
        if end.status == LOST:
            r.check("R4", process.events("lost") or job.crash, process, f"it ended by SIGPWR {r.when(end.real)}, and `roam events` has no word of that")
        elif end.status == KILLED:
            r.check("P4", any(line.signal == 9 for line in process.told("killing")) or any(it.start < end.real for it in keepers), process,
                    lambda: f"it was killed {r.when(end.real)}, last seen on {process.sights and process.sights[-1].node}; kills for memory: {r.notes['end'][0].kills}")
        elif is_begun or not r.struck("daemon crash", job.home, job.at - 3, end.real):
            r.check("P3" if process.parent else "R1", end.status in codes + [-line.signal for line in process.told("killing")], process,
                    f"it ended with {end.status} {r.when(end.real)}, and had exited with {codes}. {'' if is_begun else (job.folder / 'errors').read_text()}")
        r.tried["P4"] += end.status >= 0
    r.tried["P16"] += sum(getattr(it, "announced", False) for it in r.faults)


@rule
def a_loss_is_seen_in_time(r):
    for process in r.processes.values():
        parent = process.parent
        for fault in [it for node in process.nodes(0, NEVER) - {process.home} for it in r.harms(node, process.home)]:
            nodes, deadline = process.nodes(fault.start - 0.3, fault.sure), r.awake(fault.sure, 10, process.home)
            is_deadly = fault.what in ("crash", "runners") or fault.until - fault.sure > 10
            if not is_deadly or len(nodes) != 1 or fault not in r.harms(*nodes, process.home) or nodes == {process.home} or process.ended() < fault.start or process.job.crash and process.job.crash.start < deadline:
                continue
            if r.run.recover:
                is_shown = any(fault.start - 10 <= it.time <= deadline for it in process.events("recovering")) or process.nodes(fault.sure, deadline) - nodes
                began, ended = (max((it.time for kind in kinds for it in process.events(kind) if it.time < fault.start), default=0) for kinds in (["recovering"], ["recovered", "rejoined"]))
                is_shown = is_shown or began > ended  # it is listed so already, as in an outage
                is_shown = is_shown or any(it.time <= deadline for it in process.events("lost")) or any(it.real <= deadline for it in process.said("exit")) or process.ended() <= deadline
                r.check("V2", is_shown or r.struck("daemon", process.home, fault.start - 1, deadline) or any(it.real <= deadline for it in process.told("killing")), process, f"{nodes} died {r.when(fault.sure)}, and for 10 s nothing came of it")
            elif not parent or parent.habit == "leader" and parent.said("born")[-1].real < fault.start and not any(r.harms(node, process.home, fault.start - 10, deadline) for node in parent.nodes(fault.start - 10, deadline) - {process.home}):
                has_escaped = process.nodes(fault.sure, deadline) - nodes or fault.what in ("pause", "cut") and fault.until < deadline
                r.check("B10", process.ended() <= deadline or has_escaped and process.lines and process.lines[-1].real > deadline - 4, process, f"{nodes} died by {fault.what} {r.when(fault.sure)}, and the end was seen {r.when(process.ended())}")


@rule
def what_can_be_recovered_is(r):
    for process in r.processes.values() if r.run.recover else []:
        r.tried["V1"] += len(process.events("recovered"))
        for event in process.events("lost"):
            why, start = event.reason.partition("could not be recovered")[2], process.job.at
            is_listed = (process.habit in UNRECOVERED and re.search(UNRECOVERED[process.habit], why) or "3 times" in why
                         or re.search("storage|disk|log|image", why) and r.struck("full", process.home, start, event.time)
                         or "image" in why and sum(bool(r.harms(node, process.home, start, event.time)) for node in r.run.nodes if node != process.home) > 1)
            r.check("V1", why and is_listed, process, f"{r.when(event.time)}: {event.reason}")


@rule
def an_outage_loses_nothing(r):
    """V1 lets a third loss pass, and an image whose holders were struck. Here the outages of home's own link do not count towards either."""
    for process in r.processes.values() if r.run.recover else []:
        home, start = process.home, process.job.at
        if not any(hasattr(it, "outage") and process.nodes(it.start - 0.3, it.sure) - {home} for it in r.struck("cut", home, start, process.ended())):
            continue
        r.tried["V10"] += 1
        for event in process.events("lost"):
            others = {node: [it for it in r.harms(node, home, start, event.time) + r.struck("daemon", node, start, event.time) if not hasattr(it, "outage")] for node in r.run.nodes}
            why = event.reason.partition("could not be recovered")[2]
            if "3 times" in why:
                r.check("V10", sum(map(len, others.values())) >= 3, process, f"{r.when(event.time)}: {event.reason}")
            elif "image" in why and not re.search("replay|timer|changed", why) and not r.struck("full", home, start, event.time):
                r.check("V10", sum(bool(faults) for node, faults in others.items() if node != home) > 1, process, f"{r.when(event.time)}: {event.reason}")


def bodies_at(process, outage):
    return {(it.node, it.pid) for it in process.sights if outage.start - 1 <= it.at <= outage.sure + 1}


def check_rejoining(r, promise, process, outage, is_alike):
    home, end, bodies = process.home, outage.end + 10, bodies_at(process, outage)
    if not r.run.recover or len(bodies) != 1 or (node := min(bodies)[0]) == home or outage.until < outage.sure + 7:
        return
    others = [it for it in r.harms(node, home, outage.start - 10, end) if not is_alike(it)]
    whole = max((it.time for it in process.events("recovered") if it.time < outage.sure), default=0)
    losses, returns = (sum(whole < it.time < outage.sure for it in process.events(kind)) for kind in ("recovering", "rejoined"))  # more, if this body is a replay
    if others or r.struck("crash pause daemon keeper", home, outage.start - 10, end) or losses > returns:
        return
    signs = [f"was {it.kind} {r.when(it.time)}: {it.reason}" for it in process.events("recovered") + process.events("lost") if outage.sure < it.time < end]
    signs += [f"computed again on {new.node} {r.when(new.at)}" for old, new in process.reruns if outage.sure < new.at < end and (old.node, old.pid) in bodies]
    r.check(promise, not signs, process, lambda: f"it was on {node} when that was cut off from its home {r.when(outage.sure)} for {outage.until - outage.sure:.0f} s, and {signs[0]}")


@rule
def bodies_sit_out_an_outage(r):
    for outage in [it for it in r.faults if hasattr(it, "outage")]:
        for process in (it for it in r.processes.values() if it.home == outage.node and it.ended() > outage.sure):
            home = process.home
            if any(node != home for node, _ in bodies_at(process, outage)) and outage.until > outage.sure + 7:
                late = [it for it in process.runs if it.node != home and outage.sure + 6 < it.since and it.at < outage.until and (r.run.recover or not r.struck("pause", it.node, outage.start, it.at))]
                r.check("V14", not late, process, lambda: f"its home was cut off {r.when(outage.sure)}, and it computed on {late[-1].node} {r.when(late[-1].since)}")
            check_rejoining(r, "V12", process, outage, lambda it: hasattr(it, "outage") and it.node == home)


@rule
def bodies_sit_out_an_outage_of_half_the_hosts(r):
    """A job's hosts cannot be seen from outside. But if it has bodies on all that are cut off, those are three or more, and half."""
    for outage in [it for it in r.faults if len(getattr(it, "behind", [])) >= 3]:
        for job in r.jobs:
            frozen = {it: nodes for it in job.processes.values() if len(nodes := {node for node, _ in bodies_at(it, outage)}) == 1 and it.ended() > outage.sure + 7}
            is_alone = all(hasattr(it, "behind") and it.end > outage.start > it.start - 1 for node in outage.behind for it in r.harms(node, job.home, outage.start - 10, outage.end))
            if is_alone and all({node} in frozen.values() for node in outage.behind):
                for process in (it for it, nodes in frozen.items() if nodes == {outage.node}):
                    check_rejoining(r, "V16", process, outage, lambda it: it is outage)


# ---- What users are told ----

@rule
def unfinished_processes_are_listed(r):
    for job in r.jobs:
        keepers = [it for it in r.struck("keeper", job.home) if it.job == job.name]
        if not keepers and not r.struck("crash", job.home, job.at, job.lines[-1].real + 30):
            r.check("U14", not any(it.events("unfinished") for it in job.processes.values()), job, "it has processes that are listed as unfinished, though its keeper and its home lived")
        for keeper in keepers[:1]:
            if r.struck("crash", job.home, job.at) or r.struck("daemon pause full stall", job.home, job.at, keeper.end + 3):
                continue
            for process in job.processes.values():
                if process.lines and process.lines[0].real < keeper.start - 3 and keeper.start < process.ended() < NEVER and process.end.status == KILLED and not process.told("killing"):
                    r.check("U14", process.events("unfinished"), process, f"it died with its keeper {r.when(keeper.sure)}, and is not listed")
                elif process.ended() < keeper.start - 3:
                    r.check("U14", not any((it.pid, it.kind) == (process.pid, "unfinished") for it in job.events), process, f"it ended {r.when(process.ended())}, and is listed as unfinished {r.when(keeper.sure)}")


@rule
def questions_are_answered(r):
    limits = "too-few-processes cluster share pinned round-trips home-link home-cpu home-memory none".split()
    for asked in r.notes["asked"]:
        if not r.struck("crash pause daemon keeper", asked.name, asked.at - 3, asked.end):
            is_why = asked.words[0] == "why"
            is_right = (not is_why or json.loads(asked.said)["limit"] in limits) if asked.status == 0 else asked.status == 1 and re.search("ended|--on|--shuffle", asked.said)
            r.check("U12" if is_why else "U13", is_right and asked.end < asked.at + 10, asked,
                    f"{r.when(asked.at)} `{' '.join(map(str, asked.words))}` gave {asked.status} after {asked.end - asked.at:.1f} s: {asked.said.strip()[:200]}")


# ---- Placement ----

@rule
def no_work_waits_beside_an_idle_node(r):
    """In each second: a node is idle if no beat ran there, and work waits if a process that only computes had no node to itself."""
    ran, streaks = collections.defaultdict(set), collections.Counter()
    for process in r.processes.values():
        for run in process.runs:
            ran[int(run.at), run.node].add(process)
    hungry = [it for it in r.processes.values() if it.habit == "compute" and it.job.is_automatic and not it.job.crash
              and int(it.megabytes) + it.job.inherited < r.run.memory / 2]
    for second in range(int(r.run.at), int(r.notes["calm"][0].at)):
        alone = {it for node in r.run.nodes if len(busy := ran[second, node] & set(hungry)) == 1 for it in busy}
        waiting = [it for it in hungry if it.born.real < second < it.ended() - 1 and it not in alone and not it.told("stopping")]
        r.tried["B12"] += bool(waiting)
        for node in r.run.nodes:
            near = [it for it in waiting if not r.harms(node, it.home, second, second + 1) and not r.struck("crash pause daemon", it.home, second, second + 1)]
            is_idle = not ran[second, node] and not r.struck("crash pause daemon drain shutdown owner", node, second, second + 1)
            streaks[node] = streaks[node] + 1 if is_idle and near else 0
            if streaks[node] == 31:
                r.check("B12", False, near[0], f"{node} had been idle for 31 s {r.when(second)}, while work waited")
    for probe in r.notes["probe"]:
        r.check("B12", not probe.refusals, probe, f"30 s after all was over, an idle node still took no work: {probe.refusals.strip()}")
    r.tried["B14"] += sum(any(run.node != it.home for run in it.runs) for it in hungry)
    for drain in (it for it in r.faults if it.what == "drain"):
        comers = [it for it in r.processes.values() if it.home != drain.node for old, new in zip(it.runs, it.runs[1:], strict=False)
                  if old.node != new.node == drain.node and drain.sure + 5 < old.since and new.at < drain.until]
        r.check("M1", not comers, (comers or [None])[0], f"it came to {drain.node}, which had been drained since {r.when(drain.sure)}")


@rule
def special_cases(r):
    """Promises that say of some processes what others say of all."""
    def away(it, fault):
        return it.nodes(fault.start - 0.3, fault.sure) - {it.home}

    def lost_after(it, faults):
        return any(fault.start < it.ended() < fault.end + 15 for fault in faults) or it.end and it.end.status >= 0
    for promise, others, applies in [
        ("B13", "P10", lambda it: len({run.node for run in it.runs}) > 1),
        ("B17", "B1 B11 P4 P10", lambda it: any(getattr(fault, "aimed", 0) and note.at <= fault.start <= note.end for note in r.notes["move"] if (note.home, note.pid) == (it.home, it.pid) and it.job.at < note.at for fault in r.faults)),
        ("A2", "P4", lambda it: any(away(it, fault) and fault.node not in away(it, fault) | {it.home} for fault in r.faults if fault.what in ("crash", "pause"))),
        ("P6", "P4", lambda it: lost_after(it, faults := [fault for fault in r.struck("pause", it.home) if away(it, fault)]) and faults),
        ("P7", "P4", lambda it: lost_after(it, faults := [fault for fault in r.faults if fault.what == "daemon" and away(it, fault) and fault.node in away(it, fault) | {it.home}]) and faults),
        ("P13", "P4 P10", lambda it: it.habit in ("grow", "populate") and r.run.weather == "tight"),
        ("P14", "B11", lambda it: it.events("held")),
        ("C12", "B5 B11 P3 P4 V1", lambda it: hasattr(it.born, "orphan")),
        ("V3", "B2 B3 B4 B5 B6 A1 F3 P10", lambda it: it.events("recovered")),
        ("V4", "B8 B9", lambda it: it.events("recovered")),
        ("V13", "B1 B2 B3 B4 B5 B8 B9 B11 B13 P10 V5", lambda it: any("rewound" in event.reason for event in it.events("recovered"))),
        ("V12", "B1 B2 B3 B4 B5 B6 B8 B9 B11 A1 F1 F3 P1 P2 P10 R2", lambda it: it.events("rejoined")),
        ("V8", "V1", lambda it: it.habit in ("renamed", "imports") and it.events("recovering")),
    ]:
        for process in filter(applies, r.processes.values()):
            breaches = [(other, text) for other in others.split() for who, text in r.broken[other] if who is process]
            r.check(promise, not breaches, process, lambda: f"see {breaches[0][0]}")


def judge(folder):
    r = Record(folder)
    for apply in RULES:
        apply(r)
    return r


def report(folder):
    r = judge(folder)
    for promise in PROMISES:
        broken = r.broken[promise]
        print(f"{promise:4}", f"BROKEN {len(broken)} times. {broken[0][1]}" if broken else f"held in {r.tried[promise]}" if r.tried[promise] else "not tried")
    for line in [line for log in sorted(folder.glob("n*.log")) for line in open(log, errors="replace") if re.search("ERROR|panicked", line)][:3]:
        print("in roam's log, and not judged:", line.strip()[:200])
    ends, everyone = collections.Counter(it.end.status for it in r.processes.values() if it.end), r.processes.values()
    print(f"seed {r.run.seed}, {r.run.weather}{', --recover' * r.run.recover}, {r.run.lab}: {len(r.faults)} faults, {len(everyone)} processes ({max(len(job.processes) for job in r.jobs)} in one job), "
          f"{sum(old.node != new.node for it in everyone for old, new in zip(it.runs, it.runs[1:], strict=False))} moves seen, {ends[LOST]} lost, "
          f"{sum(len(it.events('recovered')) for it in everyone)} recovered, {sum(len(it.events('rejoined')) for it in everyone)} rejoined, {sum(len(job.lines) for job in r.jobs)} lines; cores {r.notes['calm'][0].busy:.0%} busy, "
          f"scans at most {max(new.at - old.at for old, new in zip(r.scans, r.scans[1:], strict=False)):.1f} s apart")
    return any(r.broken.values())


def story(folder, name):
    r = judge(folder)
    process = r.processes[name]
    told = [(it.start, f"FAULT {it.what} {it.node} {getattr(it, 'others', getattr(it, 'job', ''))} for {it.end - it.start:.1f} s") for it in r.faults]
    told += [(it.time, f"event {it.kind} {it.node} {it.to}: {it.reason}") for it in process.job.events if it.pid == process.pid]
    told += [(it.at, f"roam move to {it.to} took {it.end - it.at:.1f} s {it.refusal}") for it in r.notes["move"] if (it.home, it.pid) == (process.home, process.pid)]
    for copy in {(sight.node, sight.pid) for sight in process.sights}:
        sights, runs = ([it for it in some if (it.node, it.pid) == copy] for some in (process.sights, process.runs))
        told += [(sights[0].at, f"copy {copy} is there"), (sights[-1].at, f"copy {copy} is last seen")] + [(it.at, f"copy {copy} ran up to beat {it.newest}") for it in runs[:1] + runs[-1:]]
    lines = [line for line in process.lines + process.about if line.kind not in ("step", "note", "listed", "counted", "saved", "appended")]
    told += [(line.real, line.text.decode()) for line in lines + process.lines[:1] + process.lines[-2:]]
    print(process.habit, process.megabytes, "MB, PID", process.pid, *process.job.flags, *(text for texts in r.broken.values() for who, text in texts if who is process), sep=" | ")
    for moment, text in sorted(set(told)):
        if process.job.at - 15 < moment < process.ended() + 15:
            print(f"{moment - r.run.at:7.2f} {text}")


if __name__ == "__main__":
    sys.exit(story(pathlib.Path(sys.argv[1]), sys.argv[2]) if sys.argv[2:] else report(pathlib.Path(sys.argv[1])))
