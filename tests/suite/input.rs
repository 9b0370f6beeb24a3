//! Large files that guests read: hosts pass them on in chunks, and keep them. `tests/cases/input-on-mounts` has servers and images.

use roam_tests::{Job, Lab, PATIENCE, program, wait_until};

const MB: u64 = 1 << 20;
/// Not a whole number of chunks.
const LEN: u64 = 22 * MB + 8;

/// A process on each host.
struct Readers<'lab> {
    lab: &'lab Lab,
    job: Job,
    pids: Vec<i32>,
}

impl<'lab> Readers<'lab> {
    fn start(lab: &'lab Lab, options: &str, len: u64, piece: u64) -> Self {
        let (home, hosts) = (lab.node(0), lab.nodes().count() - 1);
        home.install(&program("read_input"));
        home.shell(&format!("head -c {len} /dev/urandom >input")).ok();
        let job = home.run(options, &format!("./read_input input {piece} {hosts}"));
        let pids: Vec<_> = (0..hosts).map(|_| job.next_line().parse().unwrap()).collect();
        pids.iter().zip(1..).for_each(|(pid, host)| drop(home.move_to(*pid, &format!("n{host}"))));
        Self { lab, job, pids }
    }

    fn begin(&self, host: usize) {
        self.lab.node(0).shell(&format!("kill -USR1 {}", self.pids[host - 1])).ok();
    }

    fn check(&self, count: usize) {
        let sums: Vec<_> = (0..count).map(|_| self.job.next_line()).collect();
        assert_eq!(sums, vec![self.lab.node(0).shell("./read_input input 65536 0").ok(); count]);
    }

    /// Returns the bytes that home has sent for it.
    fn read_on(&self, hosts: &[usize]) -> u64 {
        let (home, before) = (self.lab.node(0), self.lab.node(0).bytes_sent());
        hosts.iter().for_each(|host| self.begin(*host));
        self.check(hosts.len());
        hosts.iter().for_each(|host| assert_eq!(home.place_of(self.pids[host - 1]), Some(format!("n{host}"))));
        home.bytes_sent() - before
    }
}

#[test]
fn a_new_file_that_all_hosts_read_leaves_home_once() {
    let lab = Lab::with_nodes(4);
    for (options, piece) in [("", LEN), ("", 16 << 10), ("--patch-libc", 16 << 10), ("--recover", 16 << 10)] {
        let readers = Readers::start(&lab, options, LEN, piece);
        let sent = [readers.read_on(&[1, 2]), readers.read_on(&[1, 2, 3])];
        assert!((LEN..LEN + 4 * MB).contains(&sent[0]) && sent[1] < 4 * MB, "{sent:?} for {piece} under `{options}`");
        readers.job.close_input();
        readers.job.wait().ok();
    }
}

#[test]
fn of_a_file_that_has_changed_only_the_changed_chunk_is_sent_again() {
    let lab = Lab::with_nodes(3);
    let readers = Readers::start(&lab, "", LEN, LEN);
    readers.read_on(&[1, 2]);
    lab.node(0).shell("printf changed! | dd of=input bs=1M seek=9 conv=notrunc status=none; cat input >/dev/null").ok();
    let sent = readers.read_on(&[1, 2]);
    assert!((4 * MB..6 * MB).contains(&sent), "{sent}");
}

#[test]
fn the_death_of_a_feeder_costs_only_time() {
    let lab = Lab::builder(4).link("50mbit").up();
    let readers = Readers::start(&lab, "", LEN, LEN);
    for host in 1..=3 {
        let before = lab.node(host).bytes_received();
        readers.begin(host);
        wait_until("the input to start coming", PATIENCE, || lab.node(host).bytes_received() > before + MB);
    }
    lab.node(1).crash();
    readers.check(2);
}

#[test]
fn a_feeder_with_wrong_bytes_costs_only_time() {
    let lab = Lab::with_nodes(4);
    let readers = Readers::start(&lab, "", LEN, LEN);
    readers.read_on(&[1]);
    // Its shelf is the only large file there that has no name.
    let spoil = "for file in $(find /proc/[0-9]*/fd -lname '/var/cache/roam/*(deleted)' 2>/dev/null); do
        [ $(stat -Lc %s $file) -lt 20000000 ] || dd if=/dev/urandom of=$file bs=1M count=22 conv=notrunc status=none; done";
    lab.node(1).shell(spoil).ok();
    readers.read_on(&[2, 3]);
    assert!([2, 3].iter().any(|host| lab.node(*host).log().contains("wrong copy")));
}

#[test]
fn a_disk_that_is_small_or_full_costs_only_time() {
    let lab = Lab::with_nodes(4);
    for (host, size) in [(1, "200m"), (2, "16m"), (3, "1g")] {
        lab.node(host).shell(&format!("mount -t tmpfs -o size={size} disk /var/cache/roam")).ok();
    }
    let readers = Readers::start(&lab, "", 2 * LEN, MB);
    let used =
        || lab.node(1).shell("df -B1 --output=used /var/cache/roam | tail -1").ok().trim().parse::<u64>().unwrap();
    readers.read_on(&[1, 2]);
    assert!((28 * MB..40 * MB).contains(&used()), "{}", used());
    // This one fills up after room has been granted.
    lab.node(0).shell("mv input later; head -c 2M /dev/urandom >input").ok();
    readers.read_on(&[3]);
    lab.node(3).shell("mount -o remount,size=12m /var/cache/roam").ok();
    lab.node(0).shell("mv later input").ok();
    readers.read_on(&[3, 1]);
}

#[test]
fn what_a_process_has_written_is_not_sent_back_to_it() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("read_back"));
    let before = home.bytes_sent();
    home.run_on(1, "./read_back .").wait().ok();
    let (sent, travel) = (home.bytes_sent() - before, home.last_travel());
    travel.assert_was_away(&[]);
    assert!(sent < 6 * MB && travel.calls_local > 250, "{sent} bytes, {travel:?}");
}

#[test]
fn a_scratch_file_reads_back_as_it_is_after_any_change() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.install(&program("read_back"));
    for command in ["./read_back . changes", "./read_back /dev/shm changes"] {
        home.shell(command).ok();
        home.run_on(1, command).wait().ok();
        let travel = home.last_travel();
        assert!(travel.calls_local > 1000, "{travel:?}");
    }
}
