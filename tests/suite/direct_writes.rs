//! Writes that the keeper makes itself. `small_programs::files::steady_writes` checks what a program can see of them.

use roam_tests::{Job, Lab, Node, program};

const USER: u32 = 4242;

/// Prints its PID. For each line of input: 1,000 writes to standard error, and then the count of its writes as it sees it.
const WRITER: &str = r#"$| = 1;
    print "$$\n";
    while (<STDIN>) {
        chmod 04755, "out";
        syswrite(STDERR, "x") or die for 1 .. 1000;
        open my $io, "/proc/self/io";
        print map /^syscw: (\d+\n)/, <$io>;
    }"#;

fn start_writer(home: Node, redirection: &str) -> (Job, String) {
    home.write("writer.pl", WRITER);
    home.shell(&format!("touch out; chown {USER} out")).ok();
    let script = format!("exec 4>&1; roam run --on n1 perl writer.pl {redirection}");
    let writer = home.command_as(USER, &["bash", "-c", &script]).spawn();
    let pid = writer.next_line();
    (writer, pid)
}

fn write_more(writer: &Job) -> u64 {
    writer.send("\n");
    writer.next_line().parse().expect("a count")
}

#[test]
fn steady_writes_do_not_wake_the_deputy_and_are_still_counted() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    for redirection in ["2>>out", "2>&1 >&4 | cat >/dev/null", "2>/dev/null"] {
        let (writer, pid) = start_writer(home, redirection);
        let (first, second) = (write_more(&writer), write_more(&writer));
        assert_eq!(second - first, 1001, "with {redirection}");
        let by_deputy = home.shell(&format!("awk '/syscw/ {{ print $2 }}' /proc/{pid}/io")).ok();
        assert!(by_deputy.parse::<u64>().unwrap() < 100, "the deputy made {by_deputy} writes with {redirection}");
        writer.close_input();
        writer.wait().ok();
    }
    assert_eq!(home.read("out").len(), 2000);
}

#[test]
fn nor_do_they_between_cached_reads_whose_position_home_is_given() {
    const READER: &str = r#"$| = 1;
        for my $name ("one", "other") {
            open INPUT, $name;
            sysread(INPUT, $_, 1) and syswrite(STDERR, "x") or die for 1 .. 1000;
            print "$$ ", fileno(INPUT), "\n";
            <STDIN>;
            close INPUT;
        }"#;
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.write("reader.pl", READER);
    home.shell("seq 1000 | tee one >other; cat one other").ok();
    let reader = home.command(&["bash", "-c", "roam run --on n1 perl reader.pl 2>out"]).spawn();
    for _ in 0..2 {
        let line = reader.next_line();
        let (pid, descriptor) = line.split_once(' ').expect("two numbers");
        assert_eq!(home.shell(&format!("awk '/^pos/ {{ print $2 }}' /proc/{pid}/fdinfo/{descriptor}")).ok(), "1000");
        let by_deputy = home.shell(&format!("awk '/syscw/ {{ print $2 }}' /proc/{pid}/io")).ok();
        assert!(by_deputy.parse::<u64>().unwrap() < 500, "the deputy made {by_deputy} writes");
        reader.send("\n");
    }
    reader.wait().ok();
}

/// Root's write would leave the bit, as it would pass the user's quota.
#[test]
fn a_users_write_clears_the_set_uid_bit() {
    let lab = Lab::with_nodes(2);
    let (writer, _) = start_writer(lab.node(0), "2>>out");
    for _ in 0..2 {
        write_more(&writer);
        assert_eq!(lab.node(0).shell("stat -c %a out").ok(), "755");
    }
}

/// Its capabilities there give it no power over the machine's files.
#[test]
fn a_deputy_in_a_user_namespace_gains_nothing_by_a_writer_thread() {
    const SPINNER: &str = r#"$SIG{USR1} = sub { $go = 1 };
        syswrite STDOUT, "ready $$\n";
        1 until $go;
        for (1 .. 100) { chmod 04755, "out"; syswrite STDERR, "x" }"#;
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let unshare = home.command_as(USER, &["unshare", "--user", "true"]).finish();
    if !roam_tests::machine_has("user namespaces for ordinary users", unshare.code == 0) {
        return;
    }
    home.install(&program("empower_deputy"));
    home.write("spinner.pl", SPINNER);
    home.shell(&format!("touch out; chown {USER} out")).ok();
    let job = home.command_as(USER, &["bash", "-c", "exec roam run --on n1 perl spinner.pl 2>>out"]).spawn();
    let pid = job.ready();
    home.exec(&["empower_deputy", &pid.to_string()]).ok();
    home.shell(&format!("kill -USR1 {pid}")).ok();
    job.wait().ok();
    assert_eq!(home.shell("stat -c '%a %s' out").ok(), "755 100");
}
