//! `--confine`, `--hosts` and root's jobs. Root on a host can have a deputy make any call, which a guest's own calls stand for here.

use roam_tests::{Job, Lab, Node, Outcome, PATIENCE, program, wait_until};

use crate::administration::set;

const ADA: u32 = 1000;
const OUTSIDER: &str = r#"
import ctypes, os, socket, sys
sockets = [socket.socket(socket.AF_UNIX) for _ in range(2)]
for listener, name in zip(sockets, ["/tmp/agent", "\0bus"]):
    listener.bind(name)
    listener.listen()
open("/dev/shm/secret", "w").close()
ctypes.CDLL(None).shmget(4242, 4096, 0o1600)
print("ready", os.getpid(), flush=True)
sys.stdin.read()
"#;

/// Ada has a key, a folder `work`, and a process with what a desktop session has.
fn set_up(home: Node) -> (Job, i32) {
    ["escape.py", "pools.py"].into_iter().for_each(|name| home.install(&program(name)));
    home.shell("mkdir -p ada/.ssh ada/work && echo secret >ada/.ssh/key && mv *.py ada/work && chown -R 1000:1000 ada")
        .ok();
    let outsider = home.command_as(ADA, &["python3", "-c", OUTSIDER]).spawn();
    let pid = outsider.ready();
    (outsider, pid)
}

fn as_ada(home: Node, script: &str) -> Outcome {
    home.command_as(ADA, &["bash", "-c", &format!("export HOME=/home/ada; cd ~/work && {script}")]).finish()
}

#[test]
fn a_confined_job_has_no_way_out_at_home_or_through_its_deputy() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (_outsider, pid) = set_up(home);
    let open = as_ada(home, &format!("roam run --on n1 ./escape.py {pid} 3<../.ssh/key && rm linked ../.profile")).ok();
    assert!(open.lines().count() >= 18, "the attempts prove nothing: {open}");
    assert_eq!(as_ada(home, "{ read -n 3; roam run --confine . cat; } <../.ssh/key").ok(), "ret");
    for options in ["", "--on n1"] {
        assert_eq!(as_ada(home, &format!("roam run --confine . {options} ./escape.py {pid} 3<../.ssh/key")).ok(), "");
    }
    assert!(home.last_travel().calls_forwarded > 100);
    let as_root = format!("cd /home/ada/work && roam run --confine . --on n1 ./escape.py {pid} 3</etc/passwd");
    assert_eq!(home.shell(&as_root).ok(), "");
    let settings = "roam run --confine . sh -c 'test -w /proc/sys/kernel/core_pattern || test -w /etc/passwd'";
    assert_eq!(home.shell(settings).code, 1);
}

#[test]
fn a_pool_and_a_build_run_confined() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let _outsider = set_up(home);
    let native = as_ada(home, "./pools.py multiprocessing").ok();
    assert_eq!(as_ada(home, "roam run --confine . --on n1 ./pools.py multiprocessing").ok(), native);
    assert!(home.last_travel().share_away() > 0.8);

    let build =
        "echo \"int main() { return 7; }\" >a.c && cc a.c && chmod 700 a.out && echo >/tmp/own >/dev/null && ./a.out";
    assert_eq!(as_ada(home, &format!("roam run --confine . --on n1 sh -c '{build}'")).code, 7);
    home.shell("test -x ada/work/a.out && test ! -e /tmp/own").ok();
}

#[test]
fn confined_programs_that_look_at_each_other_and_share_memory_give_their_native_results() {
    let lab = Lab::builder(3).cpus(2).up();
    let home = lab.node(0);
    let _outsider = set_up(home);
    for name in ["polled_children", "proc_self", "segments", "shared_file_mappings", "file_io", "terminal", "positions"]
    {
        home.install(&program(name));
        let native = as_ada(home, &format!("cp /home/{name} . && ./{name}")).ok();
        for options in ["--on n1", "--shuffle 10"] {
            assert_eq!(as_ada(home, &format!("roam run --confine . {options} ./{name}")).ok(), native);
            assert!(home.last_travel().moves > 0);
        }
    }
}

#[test]
fn confinement_has_defaults_and_refuses_what_it_cannot_hold() {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    let _outsider = set_up(home);
    let reads_key =
        |before: &str, options: &str| as_ada(home, &format!("{before} roam run {options} cat ../.ssh/key")).code == 0;
    assert!(reads_key("", "") && !reads_key("ROAM_CONFINE=.", "") && reads_key("ROAM_CONFINE=.:~/.ssh", ""));
    as_ada(home, "cp $(command -v roam) . && ROAM_CONFINE=. ROAM_HOSTS=n0 roam run ./roam run true").ok();
    set(home, r#"confine = ["~/work"]"#);
    assert!(!reads_key("", "") && reads_key("", "--no-confine"));

    for (command, complaint) in [
        ("roam run --confine missing true", "cannot confine the job to missing"),
        ("roam run --confine ../.ssh true", "working folder"),
        ("roam run --confine . true 3</home/ada", "open folder /home/ada"),
        ("roam run --no-confine roam run --confine . true", "inside a job"),
        ("roam run --no-confine env ROAM_CONFINE=. roam run true", "inside a job, $ROAM_CONFINE"),
        ("ROAM_CONFINE=. roam run --no-confine roam run true", "inside a job, $ROAM_CONFINE"),
        ("ROAM_HOSTS=all roam run --no-confine env ROAM_HOSTS=n0 roam run true", "inside a job, $ROAM_HOSTS"),
        (r"ROAM_HOSTS=$'n\xff' roam run true", "$ROAM_HOSTS should be like"),
        ("ROAM_HOSTS=, roam run true", "$ROAM_HOSTS should be like"),
    ] {
        let outcome = as_ada(home, command);
        assert!(outcome.code == 125 && outcome.stderr.contains(complaint), "{outcome:?}");
    }
}

#[test]
fn a_confined_job_takes_from_a_pipe_only_what_it_reads() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let _outsider = set_up(home);
    for job in ["roam run --confine .", "roam run --confine . --on n1"] {
        let lines = format!("seq 5 | {{ {job} true; {job} sh -c 'read a; read b; echo $b'; cat; }}");
        assert_eq!(as_ada(home, &lines).ok(), "2\n3\n4\n5");
        as_ada(home, &format!("seq 300000 | {job} cmp /dev/stdin <(seq 300000)")).ok();
        assert_eq!(as_ada(home, &format!("yes | {job} head -n 1; echo ${{PIPESTATUS[0]}}")).ok(), "y\n141");
        let named = format!(
            "rm -f ../f; mkfifo ../f; echo a >../f & {{ {job} dd if=/etc/passwd of=/dev/fd/3 oflag=nonblock 3<&0; cat; }} <../f"
        );
        assert_eq!(as_ada(home, &named).ok(), "a");
        let deleted = format!("echo abc >../d; {{ rm ../d; read -n 1; {job} cat; }} <../d");
        assert_eq!(as_ada(home, &deleted).ok(), "bc");
    }
}

#[test]
fn confined_jobs_share_a_pipe_exactly_and_cannot_write_to_it() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let _outsider = set_up(home);
    // The writer begins when all are reading, and each write and read is of one whole line.
    let queue = r#"
        worker() { $1 sh -c "touch $2; exec dd bs=7 status=none of=$2" <&3 & }
        { until test -e a -a -e b -a -e c; do sleep 0.05; done; seq 100000 104999 | dd obs=7 status=none; } |
            { worker 'roam run --confine .' a; worker 'roam run --confine . --on n1' b; worker '' c; wait; } 3<&0
        sort a b c | cmp - <(seq 100000 104999)"#;
    as_ada(home, queue).ok();

    let job = "roam run --confine . sh -c 'chmod 666 /dev/stdin; echo theirs >/dev/stdin; echo ran'";
    let script = format!("echo mine | {{ {job}; cat /dev/stdin; }}");
    assert_eq!(as_ada(home, &script).ok(), "ran\nmine");
    assert_eq!(home.shell(&format!("cd /home && {script}")).ok(), "ran\nmine");
    let reopened = format!("echo mine | {{ {job} </dev/stdin; cat; }}");
    assert_eq!(as_ada(home, &reopened).ok(), "ran\nmine");

    let job = "roam run --confine . sh -c 'mkdir d && echo ran >f && ln f d && cat d/f >/dev/stdout; echo theirs >/dev/stdin'";
    let named = format!("mkfifo ../f; echo mine >../f & {{ {job} >../log; cat ../log -; }} <../f");
    assert_eq!(as_ada(home, &named).ok(), "ran\nmine");

    let late = "{ until test -e begun; do sleep 0.05; done; echo late >/dev/stdout; }";
    assert_eq!(as_ada(home, &format!("{late} | roam run --confine . sh -c 'touch begun; cat'")).ok(), "late");
    set(home, r#"confine = ["."]"#);
    assert_eq!(as_ada(home, &script.replace(" --confine .", "")).ok(), "ran\nmine");
}

#[test]
fn a_link_that_a_job_has_left_gives_the_next_job_no_file() {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    let _outsider = set_up(home);
    let links = "ln -s ../.profile log && ln -s /dev/stdout own && mkdir in && ln -s ../../.ssh/key in/put";
    as_ada(home, &format!("roam run --confine . --any-links sh -c '{links}'")).ok();
    for (command, complaint) in [
        ("roam run --confine . echo evil >log", "work/log"),
        ("roam run --confine . cat <in/put", "work/in/put"),
        ("chmod 300 in; roam run --confine . cat <in/put", "looking for links in /home/ada/work/in"),
    ] {
        let outcome = as_ada(home, command);
        assert!(outcome.code == 125 && outcome.stderr.contains(complaint), "{outcome:?}");
    }
    let outside = "chmod 700 in; roam run --confine . --any-links echo fine >../log; cat ../log ../.profile";
    assert_eq!(as_ada(home, outside).ok(), "fine");

    as_ada(
        home,
        "roam run --confine . --any-links sh -c 'rm in/put; ln -s ../.ssh data; ln -s in inner' && ln -s work ../w",
    )
    .ok();
    for command in [
        "roam run --confine . echo evil >data/config",
        "roam run --confine . cat <data/key",
        "roam run --confine . --confine ./data/ cat ../.ssh/key",
    ] {
        let outcome = as_ada(home, command);
        assert!(outcome.code == 125 && outcome.stderr.contains("work/data"), "{outcome:?}");
    }
    let above = as_ada(home, "ln -s .. up; roam run --confine up cat ../.ssh/key; s=$?; rm up; exit $s");
    assert!(above.code == 125 && above.stderr.contains("work/up"), "{above:?}");
    as_ada(home, "cd ../w && roam run --confine ~/w --confine inner true >../log").ok();
}

#[test]
fn a_confined_job_makes_only_links_that_cannot_lead_its_user_astray() {
    const HARMLESS: &str = r#"
        python3 -m venv --without-pip env && env/bin/python -c 'import sys; print(sys.prefix)'
        mkdir lib other && echo one >lib/a.so.1 && echo two >lib/a.so.2
        ln -s a.so.1 lib/a.so && ln -sf a.so.2 lib/a.so && mv lib/a.so lib/../lib/b.so
        tar cf lib.tar lib && tar xf lib.tar -C other && cat other/lib/b.so
        mv lib/b.so lib/a.so.2 other && cat other/b.so
        ln -s ../etc/passwd /tmp/own && mv /tmp/own /tmp/renamed && test -s /tmp/renamed
        ln -s a.so.1 other/b.so 2>&1 || find . -type l -printf '%p %l\n' | sort"#;
    const HARMFUL: &str = r#"
        for target in ../.profile /home/ada/.profile $PWD/data data ./data/ data/key . /usr /etc/roam/../../home/ada/.ssh/key \
            /usr/..$PWD/escape.py /proc/self/environ /dev/stdout /proc/self/cwd/escape.py /home/hidden; do
            ln -s $target log || ln -s $target /tmp/own && mv /tmp/own log
            test -L log && echo made $target
            rm -f log /tmp/own
        done
        mv data log || ln -P data log || ln -s x /usr/log || ln -s x ../log || ln -s x /proc/self/root/home/ada/log || echo refused"#;
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let _outsider = set_up(home);
    home.write("ada/harmless", HARMLESS);
    home.write("ada/harmful", HARMFUL);
    home.write("hidden", "no confined job can read this");
    let make = |launcher: &str| as_ada(home, &format!("rm -rf env lib* other; {launcher} sh -e <../harmless")).ok();
    let native = make("");
    assert!(native.contains("two\ntwo") && native.contains("./env/lib64 lib"), "{native}");
    as_ada(home, "ln -s ../.ssh data").ok();
    for job in ["roam run --confine .", "roam run --confine . --on n1"] {
        assert_eq!(make(job).replace("./data ../.ssh\n", ""), native);
        assert_eq!(as_ada(home, &format!("{job} sh <../harmful")).ok(), "refused");
    }
    assert!(home.last_travel().calls_forwarded > 0);
    let told = as_ada(home, "ROAM_QUIET=0 script -qec 'roam run --confine . ln -s .. up' /dev/null; test ! -L up").ok();
    assert!(told.contains("add --any-links"), "{told}");
    let in_tmp = "mkdir /tmp/work && cd /tmp/work && roam run --confine . sh -c 'ln -s a b; ln -s ../a c'; ls";
    assert_eq!(as_ada(home, in_tmp).ok(), "b");
}

#[test]
fn a_confined_job_cannot_put_a_link_of_its_users_on_another_path() {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    let _outsider = set_up(home);
    for (link, command) in [("a/log", "ln -s a out"), ("a/b/log", "mv a/b out")] {
        as_ada(home, &format!("rm -rf a out; echo mine >../.profile; mkdir -p a/b; ln -s ../../.profile {link}")).ok();
        let outcome = as_ada(home, &format!("roam run --confine . {command}"));
        assert_eq!(as_ada(home, "echo >out/log; cat ../.profile").ok(), "mine");
        assert!(outcome.code == 125 && outcome.stderr.contains(link), "{outcome:?}");
        as_ada(home, &format!("roam run --confine . --any-links {command}")).ok();
    }
    let harmless = "rm -rf a out; ln -s ../.ssh data; python3 -m venv --without-pip env";
    as_ada(home, &format!("{harmless} && roam run --confine . mv env other")).ok();
}

#[test]
fn a_confined_job_can_be_given_folders_to_read() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let _outsider = set_up(home);
    as_ada(home, "mkdir ../software inputs && cp /bin/cat ../software && echo data >inputs/one && ln -s ../.ssh up")
        .ok();
    let script = "sh -c '../software/cat inputs/one; touch ../software/new || chmod 700 ../software || rm inputs/one || touch out'";
    let flags = "--read-only ../software --read-only inputs";
    assert_eq!(as_ada(home, &format!("roam run --confine . {flags} --on n1 {script} && rm out")).ok(), "data");
    assert!(home.last_travel().calls_forwarded > 0);
    assert_eq!(as_ada(home, "roam run --confine . ../software/cat inputs/one").code, 127);
    for (options, complaint) in [
        ("--read-only inputs", "for a job with --confine"),
        ("--confine . --read-only missing", "missing"),
        ("--confine . --read-only up", "work/up"),
    ] {
        let outcome = as_ada(home, &format!("roam run {options} true"));
        assert!(outcome.code == 125 && outcome.stderr.contains(complaint), "{outcome:?}");
    }
    set(home, r#"read_only = ["/home/ada/software", "/missing"]"#);
    assert_eq!(as_ada(home, &format!("roam run --confine . --read-only inputs {script} && rm out")).ok(), "data");
    as_ada(home, "roam run touch ../software/a && roam run --confine . --confine ../software touch ../software/b").ok();
}

#[test]
fn a_write_above_a_folder_in_tmp_fails_and_is_not_lost() {
    let lab = Lab::with_nodes(1);
    let job = "roam run --confine . sh -c 'echo >kept && echo >/tmp/own && echo >../result'";
    let outcome = lab.node(0).shell(&format!("mkdir -p /tmp/run/1/work && cd /tmp/run/1/work && {job}"));
    assert!(outcome.failure().contains("../result: Read-only"), "{outcome:?}");
    lab.node(0).shell("test -e /tmp/run/1/work/kept").ok();
}

#[test]
fn a_job_uses_only_its_hosts() {
    let lab = Lab::builder(4).automatic().up();
    let home = lab.node(0);
    home.install(&program("spin"));
    set(home, r#"groups = ["trusted=n2,n9"]"#);
    let job = home.run("--hosts trusted,n3", "bash -c 'for i in 1 2 3 4 5 6; do spin & done; wait'");
    let pid = job.ready();
    let is_used = |node: &str| home.ps().iter().any(|row| row["node"] == node);
    wait_until("it to spread", PATIENCE, || is_used("n2") && is_used("n3"));
    assert!(home.mover(pid, "n1").finish().failure().contains("not among the job's hosts"));
    assert!(!lab.node(1).processes().iter().any(|process| process.command_line == "roam runner"));

    for (command, complaint) in
        [("roam run --hosts n7 true", "unknown node n7"), ("ROAM_HOSTS=n2 roam run --on n1 true", "not among")]
    {
        assert!(home.shell(command).failure().contains(complaint), "{command}");
    }
}

#[test]
fn a_site_can_refuse_roots_jobs() {
    let lab = Lab::with_nodes(1);
    set(lab.node(0), "root_jobs = false");
    assert!(lab.node(0).shell("roam run true").failure().contains("root_jobs = true"));
    lab.node(0).command_as(ADA, &["roam", "run", "true"]).finish().ok();
}
