//! Jobs whose files are on a server that does not trust root, or that hangs. A FUSE daemon plays the server.

use std::fs;
use std::time::Instant;

use roam_tests::{Job, Lab, Node, PATIENCE, program, seconds, wait_until};

const USER: u32 = 4242;

/// Shows `export` at `mounted`. `None` if this machine has no FUSE.
fn serve(home: Node) -> Option<Job> {
    if !roam_tests::machine_has_fuse() {
        return None;
    }
    ["file_server", "needs_server", "hold_memory"].iter().for_each(|name| home.install(&program(name)));
    home.shell("mkdir export mounted; head -c 8192 /dev/zero >export/data; chmod -R a+rX export").ok();
    let server = home.spawn("exec file_server export mounted");
    server.ready();
    Some(server)
}

#[test]
fn a_program_that_only_its_user_may_read_leaves_home() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let Some(_server) = serve(home) else { return };
    home.shell(&format!("install -o {USER} -m 700 hold_memory export/")).ok();
    home.shell("cat mounted/hold_memory").failure();
    let job = home.command_as(USER, &["roam", "run", "mounted/hold_memory", "1"]).spawn();
    home.move_to(job.ready(), "n1");
    job.assert_intact();
}

/// One job with a process that needs the server, and a bystander on `n1` that does not.
struct Scene<'lab> {
    home: Node<'lab>,
    server: Job,
    job: Job,
    needy: i32,
    bystander: i32,
}

impl<'lab> Scene<'lab> {
    fn new(lab: &'lab Lab) -> Option<Self> {
        let home = lab.node(0);
        let server = serve(home)?;
        let script = "mkfifo orders; needs_server mounted/data <>orders >said & exec hold_memory 1";
        let job = home.run("", &format!("bash -c '{script}'"));
        let bystander = job.ready();
        wait_until("the other process", PATIENCE, || home.read("said").ends_with('\n'));
        let needy = home.read("said")["ready ".len()..].trim().parse().expect("a PID");
        home.move_to(bystander, "n1");
        Some(Self { home, server, job, needy, bystander })
    }

    fn order(&self, order: &str) {
        self.home.write("orders", format!("{order}\n"));
    }

    fn wait_until_done(&self, count: usize) {
        wait_until("it to go on", PATIENCE, || self.home.read("said").matches("done").count() == count);
    }

    /// Has the server hang from before `begin` until the bystander has been served for so many seconds, and has moved.
    fn hang<T>(&self, how: &str, for_seconds: u64, begin: impl FnOnce() -> T) -> T {
        self.home.write(how, "");
        let begun = begin();
        self.server.line_starting("hanging");
        let since = Instant::now();
        while since.elapsed() < seconds(for_seconds) {
            self.job.assert_intact();
            assert_eq!(self.home.place_of(self.bystander).as_deref(), Some("n1"));
        }
        for to in ["home", "n1"] {
            self.home.move_to(self.bystander, to);
        }
        self.job.assert_intact();
        assert_eq!(self.home.jobs()[0]["lost"], 0);
        fs::remove_file(self.home.home().join(how)).expect("end the hang");
        begun
    }
}

#[test]
fn a_move_that_meets_a_hung_server_is_given_up_and_no_lease_runs_out() {
    let lab = Lab::with_nodes(2);
    let Some(scene) = Scene::new(&lab) else { return };
    scene.hang("hang", 8, || {
        let refusal = scene.home.mover(scene.needy, "n1").spawn();
        scene.job.assert_intact();
        assert!(refusal.wait().failure().contains("its file server does not answer"));
    });
    scene.home.move_to(scene.needy, "n1");
}

#[test]
fn a_timeout_that_lies_in_a_file_of_a_hung_server_holds_up_no_other_process() {
    let lab = Lab::with_nodes(2);
    let Some(scene) = Scene::new(&lab) else { return };
    scene.hang("hang-reads", 1, || scene.order("sleep"));
    scene.wait_until_done(1);
}

#[test]
fn a_guest_that_maps_a_file_of_a_hung_server_holds_up_no_other_process() {
    let lab = Lab::with_nodes(2);
    let Some(scene) = Scene::new(&lab) else { return };
    scene.home.move_to(scene.needy, "n1");
    scene.hang("hang", 1, || scene.order("map"));
    scene.wait_until_done(1);
}

/// The page that it has changed is copied from the file's before it is overwritten.
#[test]
fn a_return_that_waits_for_a_hung_server_holds_up_no_other_move() {
    let lab = Lab::with_nodes(2);
    let Some(scene) = Scene::new(&lab) else { return };
    scene.home.move_to(scene.needy, "n1");
    scene.order("uncache");
    scene.wait_until_done(1);
    scene.hang("hang-reads", 1, || scene.home.mover(scene.needy, "home").spawn()).wait();
    scene.order("check");
    scene.wait_until_done(2);
}

#[test]
fn a_fetch_that_waits_for_a_hung_server_holds_up_no_other_process() {
    let lab = Lab::builder(2).faulty().up();
    let Some(scene) = Scene::new(&lab) else { return };
    let (home, needy) = (scene.home, scene.needy);
    home.write(&format!("frozen.{needy}"), "");
    let mover = home.mover(needy, "n1").spawn();
    let held = home.home().join(format!("frozen.{needy}.held"));
    wait_until("its files to be named", PATIENCE, || held.exists());
    home.shell("dd if=mounted/data iflag=nocache count=0").ok();
    scene.hang("hang-reads", 1, || fs::remove_file(held).expect("let the move go on"));
    mover.wait();
    scene.order("check");
    scene.wait_until_done(1);
}
