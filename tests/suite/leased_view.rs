//! The job's one view of home's files: its answers are the native ones, and home gives them once for all hosts.

use roam_tests::{Job, Lab, Node};

const USER: u32 = 4242;

/// A job with a process of `ask_paths.py` on each host.
struct Surveyors<'a> {
    home: Node<'a>,
    job: Job,
}

impl<'a> Surveyors<'a> {
    fn start(home: Node<'a>, hosts: usize) -> Self {
        home.write("ask_paths.py", include_str!("../scripts/ask_paths.py"));
        let each = format!("for n in $(seq {hosts}); do");
        home.shell(&format!("python3 ask_paths.py make; umask 0; {each} mkfifo orders$n; touch answers$n; done")).ok();
        let script = format!("{each} python3 -I ask_paths.py serve $n & done; wait");
        let job = home.command_as(USER, &["roam", "run", "bash", "-c", &script]).spawn();
        for _ in 0..hosts {
            let line = job.next_line();
            let [_, pid, host] = line.split(' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
            home.move_to(pid.parse().unwrap(), &format!("n{host}"));
        }
        Self { home, job }
    }

    /// The first survey sets the times of last access.
    fn native(&self, tree: &str) -> String {
        let once = format!("python3 -I ask_paths.py once {tree}");
        self.home.command_as(USER, &["sh", "-c", &format!("{once} >/dev/null; {once}")]).finish().ok()
    }

    /// Returns the trips home that they took.
    #[track_caller]
    fn survey(&self, hosts: &[usize], native: &str) -> u64 {
        let trips = || self.home.jobs()[0]["calls_forwarded"].as_u64().unwrap();
        let before = trips();
        self.home.shell(&hosts.iter().map(|host| format!("echo survey >orders{host};")).collect::<String>()).ok();
        hosts.iter().for_each(|_| assert_eq!(self.job.next_line(), "done"));
        for host in hosts {
            let away = self.home.read(&format!("answers{host}"));
            away.lines().zip(native.lines()).for_each(|(away, native)| assert_eq!(away, native, "on n{host}"));
            assert_eq!(away.lines().count(), native.lines().count());
        }
        trips() - before
    }

    fn finish(self) {
        self.home.shell("for pipe in orders*; do echo 1<>$pipe; done").ok();
        self.job.wait().ok();
        self.home.last_travel().assert_was_away(&[]);
    }
}

#[test]
fn answers_are_the_native_ones_on_every_host_and_after_every_change() {
    let lab = Lab::with_nodes(3);
    let surveyors = Surveyors::start(lab.node(0), 2);
    for (change, tree) in [
        ("true", "tree"),
        (
            "ln -sfn folder link; touch nowhere missing; chmod 644 closed; chmod 600 file; echo >>many/7; mv many/8 many/9",
            "tree",
        ),
        ("chmod 755 sealed; chmod 700 folder; touch -h far; rm chain20; ln many/1 other", "tree"),
        ("mv ../tree ../moved", "moved"),
    ] {
        lab.node(0).shell(&format!("cd tree; {change}")).ok();
        surveyors.survey(&[1, 2], &surveyors.native(tree));
    }
    surveyors.finish();
}

/// Each child waits at its own pipe, asks about every file, and says how many there are.
const COUNTERS: &str = "import os, sys
for child in range(4):
    if os.fork() == 0:
        os.mkfifo(f'go{os.getpid()}'); pipe = os.open(f'go{os.getpid()}', os.O_RDWR)
        os.write(1, b'ready %d\\n' % os.getpid()); os.read(pipe, 1)
        os.write(1, b'%d\\n' % sum(os.path.exists(f'many/{n}') for n in range(3000))); sys.stdin.read(); os._exit(0)
for child in range(4): os.wait()";

#[test]
fn later_hosts_get_the_view_from_earlier_ones_or_else_from_home() {
    let lab = Lab::with_nodes(5);
    let home = lab.node(0);
    home.shell("mkdir many; cd many; seq 0 1999 | xargs touch").ok();
    let job = home.command(&["roam", "run", "python3", "-Ic", COUNTERS]).spawn();
    let pids = [(); 4].map(|()| job.ready());
    (1..).zip(pids).for_each(|(host, pid)| drop(home.move_to(pid, &format!("n{host}"))));
    let count_on = |host: usize, expected| {
        let before = [home.bytes_sent(), home.bytes_received()];
        home.shell(&format!("echo >go{}", pids[host - 1])).ok();
        assert_eq!(job.next_line(), expected);
        [home.bytes_sent() - before[0], home.bytes_received() - before[1]]
    };
    let ([_, first_asked], [second_sent, second_asked]) = (count_on(1, "2000"), count_on(2, "2000"));
    assert!(
        second_asked < first_asked / 3,
        "{second_asked} bytes came from the second, and {first_asked} from the first"
    );

    // The pieces now have entries that are void.
    home.shell("rm many/5 many/1500; touch many/2500").ok();
    let [third_sent, _] = count_on(3, "1999");
    assert!(third_sent < second_sent / 2, "{third_sent} bytes went to the third, and {second_sent} to the second");

    [2, 3].into_iter().for_each(|host| lab.node(host).crash());
    count_on(4, "1999");
}

/// Forbids reading under /home, and then runs its arguments.
const LANDLOCK: &str = "import ctypes, os, struct, sys
c, READ_FILE = ctypes.CDLL(None), 4
rules = c.syscall(444, struct.pack('Q', READ_FILE), 8, 0)
if rules < 0: sys.exit(3)
for name in set(os.listdir('/')) - {'home'}:
    if os.path.isdir('/' + name): c.syscall(445, rules, 1, struct.pack('=Qi', READ_FILE, os.open('/' + name, os.O_PATH)), 0)
assert c.syscall(446, rules, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])";

#[test]
fn the_view_opens_nothing_that_landlock_forbids() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.write("file", "secret");
    let (landlock, run) = (["python3", "-c", LANDLOCK], ["roam", "run", "--on", "n1", "--"]);
    if !roam_tests::machine_has("Landlock", home.exec(&[&landlock[..], &["true"]].concat()).code != 3) {
        return;
    }
    let reader = ["bash", "-c", "for n in 1 2 3 4; do read <file; echo $REPLY; done; echo refused"];
    for words in [[&landlock[..], &run, &reader], [&run, &landlock, &reader]] {
        assert_eq!(home.exec(&words.concat()).ok().trim(), "refused");
        assert!(home.last_travel().calls_forwarded > 0);
    }
}

#[test]
fn a_process_with_stricter_rules_than_its_job_never_shares_a_hosts_sandbox() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    if !roam_tests::machine_has("Landlock", home.exec(&["python3", "-c", LANDLOCK, "true"]).code != 3) {
        return;
    }
    let waiter = "echo ready $$; read line";
    let spawner = "import subprocess, sys; subprocess.run(sys.argv[1:])";
    for starter in [&["env"][..], &["sh", "-c", "(\"$@\"); true", "-"], &["python3", "-c", spawner]] {
        let run = ["roam", "run", "--on", "n1", "--", "python3", "-c", LANDLOCK];
        let job = home.command(&[&run, starter, &["sh", "-c", waiter]].concat()).spawn();
        let pid = job.ready();
        assert_ne!(home.exec(&["roam", "move", &pid.to_string(), "n1"]).code, 0);
        assert!(lab.node(1).body(pid).is_none());
        assert!(home.exec(&["roam", "why", &pid.to_string()]).ok().contains("Landlock"));
    }
}
