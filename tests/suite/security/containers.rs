//! Processes in user namespaces of their own, with `roam run` outside.

use roam_tests::{Lab, Node, Outcome, machine_has, program};

const ADA: u32 = 1000;
const BUBBLEWRAP: &str = "bwrap --ro-bind /usr /usr --symlink usr/bin /bin --symlink usr/lib /lib --symlink usr/lib64 /lib64 \
    --ro-bind /etc /etc --proc /proc --dev /dev --tmpfs /tmp --bind /home/ada /work --chdir /work";

/// Ada is in a second group, which a user namespace does not show.
fn as_ada(home: Node, script: &str) -> Outcome {
    let script = format!("cd /home/ada && {script}");
    home.exec(&["setpriv", "--reuid=1000", "--regid=1000", "--groups=1000,1234", "bash", "-c", &script])
}

fn set_up(home: Node) -> bool {
    home.shell("mkdir ada && echo secret >ada/key && chown -R 1000:1000 ada").ok();
    machine_has(
        "user namespaces for ordinary users",
        home.command_as(ADA, &["unshare", "-U", "true"]).finish().code == 0,
    )
}

#[test]
fn programs_under_bubblewrap_give_their_native_results_away() {
    let lab = Lab::builder(3).cpus(2).up();
    let home = lab.node(0);
    if !set_up(home) {
        return;
    }
    for name in ["polled_children", "proc_self", "segments", "shared_file_mappings", "file_io", "positions"] {
        home.install(&program(name));
        let native = as_ada(home, &format!("cp /home/{name} . && {BUBBLEWRAP} ./{name}")).ok();
        for options in ["--on n1", "--shuffle 10"] {
            assert_eq!(as_ada(home, &format!("roam run {options} {BUBBLEWRAP} ./{name}")).ok(), native);
            let travel = home.last_travel();
            assert!(travel.moves > 0, "{name} {options}");
        }
    }
}

#[test]
fn a_guest_sees_ids_as_its_namespace_names_them() {
    const LOOK: &str = r#"import os
for _ in range(300):
    owner = os.stat("/etc/passwd").st_uid
print(owner, os.getgroups(), [line for line in open("/proc/self/status") if line.startswith(("Uid", "Gid", "Groups"))])"#;
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    if !set_up(home) {
        return;
    }
    home.write("ada/look.py", LOOK);
    // Both have the same root, so only their namespaces tell their answers apart.
    let both = "sh -c 'python3 look.py; unshare -c python3 look.py; python3 look.py'";
    let native = as_ada(home, both).ok();
    assert!(native.contains("\n65534 [1000, 65534]"), "{native}");
    assert_eq!(as_ada(home, &format!("roam run --on n1 {both}")).ok(), native);
    as_ada(home, "roam run --on n1 unshare -c python3 -c 'sum(range(30_000_000))'").ok();
    assert!(home.last_travel().share_away() > 0.5);
}

#[test]
fn a_process_that_a_namespace_makes_more_than_its_user_stays_at_home() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    if !set_up(home) {
        return;
    }
    home.install(&program("spin"));
    for (uid, options, reason) in [
        (ADA, "--map-root-user", "it has capabilities"),
        (ADA, "--map-current-user --keep-caps", "it has capabilities"),
        (0, "--map-root-user", "it has capabilities"),
        (ADA, "--user", "no IDs yet"),
        (ADA, "--map-user=7 --map-group=7", "other IDs"),
    ] {
        let job = home.command_as(uid, &["sh", "-c", &format!("exec roam run unshare {options} spin")]).spawn();
        let refusal = home.mover(job.ready(), "n1").finish().failure();
        assert!(refusal.contains(reason), "{options}: {refusal}");
        job.kill(libc::SIGKILL);
    }
}

#[test]
fn a_guest_gets_no_file_that_its_container_hides() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    if !set_up(home) {
        return;
    }
    // What the host has been told outside the container must not answer inside it.
    let look = "for i in $(seq 50); do test -e /home/ada/key; done && cat /home/ada/key || echo hidden";
    home.write("ada/look", look);
    let script = format!("roam run --on n1 sh -c 'sh look; {BUBBLEWRAP} sh look'");
    assert_eq!(as_ada(home, &script).ok(), "secret\nhidden");
}
