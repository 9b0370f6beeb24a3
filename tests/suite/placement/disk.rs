//! A guest that has to give up its memory, and has nowhere to go, waits on its host's disk.

use std::fs;
use std::os::unix::fs::MetadataExt;

use roam_tests::{Job, Lab, Node, PATIENCE, SIGKILL, program, wait_until};

use super::memory::assert_no_kills;

const MB: u64 = 1 << 20;

/// A guest of over 400 MB on n1, whose home has been filled by another program. Both nodes have 1 GB.
pub struct Stranded {
    pub guest: Job,
    pub pid: i32,
    ballast: Job,
}

impl Stranded {
    pub fn lab() -> Lab {
        Lab::builder(2).memory("1G").up()
    }

    pub fn start(lab: &Lab) -> Stranded {
        let home = lab.node(0);
        let (guest, pid) = home.start_program("--on n1", "paged 400");
        assert_eq!(home.place_of(pid).as_deref(), Some("n1"));
        home.install(&program("hold_memory"));
        let ballast = home.spawn("exec hold_memory 700");
        ballast.ready();
        Stranded { guest, pid, ballast }
    }

    #[track_caller]
    pub fn wait_for_disk(&self, lab: &Lab) {
        let why = || lab.node(0).exec(&["roam", "why", &self.pid.to_string()]).ok();
        wait_until("`roam why` to tell of the disk", PATIENCE, || why().contains("MB on its host's disk"));
        wait_until("its memory to be free", PATIENCE, || {
            lab.node(1).body(self.pid).expect("its body").resident_bytes < 16 * MB
        });
    }

    fn pushed_to_disk(lab: &Lab) -> (Stranded, Job) {
        let (stranded, owner) = (Stranded::start(lab), take_850_mb(lab.node(1)));
        stranded.wait_for_disk(lab);
        (stranded, owner)
    }

    fn signal_and_answer(&self, home: Node) {
        home.shell(&format!("kill -STOP {0}; kill -CONT {0}; kill -USR1 {0}", self.pid)).ok();
        self.guest.send("go\n");
    }
}

/// An owner's program does, no faster than a busy disk can make room.
fn take_850_mb(host: Node) -> Job {
    const OWNER: &str = "import sys\nmemory = [(b'x' * (10 << 20), print(flush=True)) for _ in sys.stdin]";
    let owner = host.command(&["python3", "-c", OWNER]).spawn();
    for _ in 0..85 {
        wait_until("room for the owner", PATIENCE, || host.status()["memory_bytes"].as_u64() < Some(980 * MB));
        owner.send("\n");
        owner.next_line();
    }
    owner
}

/// The files without a name that the host's runners have open, with their sizes on the disk.
fn page_files(host: Node) -> Vec<fs::Metadata> {
    let runners = host.processes().into_iter().filter(|process| process.command_line == "roam runner");
    let open =
        runners.flat_map(|runner| fs::read_dir(format!("/proc/{}/fd", runner.machine_pid)).into_iter().flatten());
    let files = open.flatten().filter_map(|descriptor| fs::metadata(descriptor.path()).ok());
    files.filter(|file| file.nlink() == 0 && file.blocks() * 512 >= 8 * MB).collect()
}

#[test]
fn a_guest_that_waits_for_its_home_makes_way_for_an_owner_and_rejoins() {
    let lab = Lab::builder(3).memory("1G").up();
    let (home, host) = (lab.node(0), lab.node(1));
    let (guest, pid) = home.start_program("--recover --on n1", "paged 400");
    let has_seen = |kind: &str| home.events().iter().any(|event| event["kind"] == kind);
    lab.partition(&[0], &[1, 2]);
    wait_until("the outage to be known", PATIENCE, || has_seen("recovering"));
    let owner = take_850_mb(host);
    wait_until("its memory to be free", PATIENCE, || host.body(pid).expect("its body").resident_bytes < 16 * MB);
    owner.close_input();
    owner.wait().ok();
    lab.heal();
    guest.send("go\n");
    assert_eq!(guest.next_line(), "intact after 0 signals");
    assert!(!has_seen("recovered"));
}

#[test]
fn a_guest_makes_way_for_an_owner_and_goes_on_afterwards() {
    let lab = Stranded::lab();
    let (home, host) = (lab.node(0), lab.node(1));
    let (stranded, owner) = Stranded::pushed_to_disk(&lab);
    let modes: Vec<_> = page_files(host).iter().map(|file| (file.uid(), file.mode() & 0o077)).collect();
    assert_eq!(modes, [(0, 0)]);
    stranded.signal_and_answer(home);
    owner.close_input();
    owner.wait().ok();
    assert_eq!(stranded.guest.next_line(), "intact after 1 signals");
    assert!(home.events().iter().all(|event| event["to"] != "n0"), "{:?}", home.events());
    assert!(page_files(host).is_empty());
    assert_no_kills(&lab);
}

#[test]
fn a_guest_moves_from_the_disk_when_there_is_room_elsewhere() {
    let lab = Stranded::lab();
    let (stranded, _owner) = Stranded::pushed_to_disk(&lab);
    stranded.signal_and_answer(lab.node(0));
    stranded.ballast.close_input();
    assert_eq!(stranded.guest.next_line(), "intact after 1 signals");
    wait_until("its file to go", PATIENCE, || page_files(lab.node(1)).is_empty());
    assert_no_kills(&lab);
}

#[test]
fn a_guest_goes_to_the_disk_in_the_middle_of_a_move_that_is_too_slow() {
    let lab = Lab::builder(2).node_memory(1, "1G").link("200mbit").up();
    let (home, host) = (lab.node(0), lab.node(1));
    let (guest, pid) = home.start_program("--on n1", "paged 400");
    let (received, mover) = (home.bytes_received(), home.mover(pid, "n0").spawn());
    wait_until("the move to begin", PATIENCE, || home.bytes_received() > received + 10 * MB);
    let _owner = take_850_mb(host);
    assert!(!page_files(host).is_empty());
    mover.wait().ok();
    guest.send("go\n");
    assert_eq!(guest.next_line(), "intact after 0 signals");
    assert_no_kills(&lab);
}

#[test]
fn a_guest_on_the_disk_can_be_killed_and_leaves_nothing_there() {
    let lab = Stranded::lab();
    let (stranded, _owner) = Stranded::pushed_to_disk(&lab);
    lab.node(0).shell(&format!("kill -{SIGKILL} {}", stranded.pid)).ok();
    assert_eq!(stranded.guest.wait().signal(), Some(SIGKILL));
    wait_until("its file to go", PATIENCE, || page_files(lab.node(1)).is_empty());
}

#[test]
fn a_user_gets_half_of_the_disk_at_most_and_a_guest_is_unharmed_by_the_refusal() {
    let lab = Stranded::lab();
    let (home, host) = (lab.node(0), lab.node(1));
    host.shell("truncate --size 400M image && mkfs.ext4 -q -m 0 image && mount -o loop image /var/cache/roam").ok();
    let stranded = Stranded::start(&lab);
    host.install(&program("hold_memory"));
    let owner = host.spawn("exec hold_memory 530");
    wait_until("the refusal", PATIENCE, || host.log().contains("more than half of the room"));
    let bytes: u64 = page_files(host).iter().map(|file| file.blocks() * 512).sum();
    assert!((100 * MB..200 * MB).contains(&bytes), "{bytes}");
    stranded.signal_and_answer(home);
    owner.close_input();
    assert_eq!(stranded.guest.next_line(), "intact after 1 signals");
    assert_no_kills(&lab);
}
