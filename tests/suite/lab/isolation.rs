//! What a node has of its own, and what it may use.

use roam_tests::{Lab, Node, PATIENCE, SIGKILL, wait_until};

use super::python;

#[test]
fn nodes_have_their_own_namespaces_and_names() {
    let lab = Lab::with_nodes(2);
    let script = "readlink /proc/self/ns/{cgroup,ipc,mnt,net,pid,time,uts}";
    let mut namespaces = vec![lab.outside(script).finish().ok()];
    for node in lab.nodes() {
        namespaces.push(node.shell(script).ok());
        assert_eq!(node.exec(&["hostname"]).ok(), node.name());
        assert_eq!(node.exec(&["ls", "/sys/class/net"]).ok().lines().filter(|name| *name == "eth0").count(), 1);
        assert_eq!(node.nodes().iter().filter(|row| row["state"] == "up").count(), 2);
    }
    let distinct: std::collections::HashSet<&str> = namespaces.iter().flat_map(|list| list.lines()).collect();
    assert_eq!(distinct.len(), 3 * 7);
}

#[test]
fn clocks_are_hours_apart() {
    let lab = Lab::with_nodes(3);
    for clock in ["MONOTONIC", "BOOTTIME"] {
        let program = format!("import time; print(time.clock_gettime(time.CLOCK_{clock}))");
        let read = |node: Node| node.exec(&["python3", "-c", &program]).ok().parse().unwrap();
        let readings: Vec<f64> = lab.nodes().map(read).collect();
        assert!(readings[1] - readings[0] > 7200.0 && readings[0] - readings[2] > 7200.0, "{readings:?}");
    }
}

#[test]
fn files_stay_on_their_node_and_the_machine_is_read_only() {
    let lab = Lab::with_nodes(2);
    let own = "/home /tmp /var/tmp /run /dev/shm /etc/roam /var/lib/roam /var/cache/roam";
    lab.node(0).shell(&format!("set -e; for folder in {own}; do echo n0 > $folder/lab-test-mark; done")).ok();
    assert_eq!(lab.node(0).read("lab-test-mark"), "n0\n");

    let search = format!("for folder in {own}; do cat $folder/lab-test-mark 2>/dev/null; done; true");
    assert_eq!(lab.node(1).shell(&search).ok(), "");
    assert_eq!(lab.outside(&search).finish().ok(), "");
    lab.node(1).shell("ls $ROAM_LAB/n0").failure();
    for folder in ["", "/usr", "/etc", "/var/lib", "/dev"] {
        assert!(lab.node(0).exec(&["mkdir", &format!("{folder}/lab-test-mark")]).failure().contains("Read-only"));
    }
}

#[test]
fn a_node_has_no_way_out_of_the_lab() {
    let lab = Lab::with_nodes(1);
    assert_eq!(lab.node(0).shell("ip -4 route | cut -d' ' -f1; ip -6 route").ok(), "10.63.0.0/16");
}

#[test]
fn whole_cores_are_a_nodes_own_while_there_are_enough() {
    let lab = Lab::builder(2).node_cpus(1, 2).up();
    let machine: usize = lab.outside("nproc").finish().ok().parse().unwrap();
    for (node, wanted) in [(0, 1), (1, machine.min(2))] {
        assert_eq!(lab.node(node).shell("nproc; getconf _NPROCESSORS_ONLN").ok(), format!("{wanted}\n{wanted}"));
    }
    let cores = |node| lab.node(node).exec(&["python3", "-c", "import os; print(*os.sched_getaffinity(0))"]).ok();
    assert_eq!(cores(1).split(' ').any(|core| core == cores(0)), machine < 3);
}

#[test]
fn cpu_time_is_counted_on_the_node_that_used_it_and_a_fraction_caps_it() {
    let lab = Lab::builder(2).node_cpus(1, 0.25).up();
    let before = [0, 1].map(|node| lab.node(node).cpu_seconds());
    let program = "import time\nwall, cpu = time.monotonic(), time.process_time()\n\
                   while time.process_time() < cpu + 0.5: pass\nprint(time.monotonic() - wall)";
    let took: f64 = lab.node(1).exec(&["python3", "-c", program]).ok().parse().unwrap();
    assert!(took > 1.7, "half a second at a quarter of a core took {took} s");
    assert!(lab.node(1).cpu_seconds() - before[1] >= 0.5);
    assert!(lab.node(0).cpu_seconds() - before[0] < 0.25);
    assert_eq!(lab.node(1).exec(&["nproc"]).ok(), "1");
}

#[test]
fn memory_is_limited() {
    let lab = Lab::builder(1).memory("256M").up();
    let fill = |megabytes: u32| lab.node(0).exec(&["python3", "-c", &format!("b'x' * ({megabytes} << 20)")]);
    fill(100).ok();
    assert_eq!(fill(300).signal(), Some(SIGKILL));
    assert_eq!(lab.node(0).status()["out_of_memory_kills"], 1);
}

#[test]
fn a_link_is_shaped_each_way() {
    let lab = Lab::builder(3).link("80mbit").up();
    let server = "server = socket.create_server(('', 9000)); print()
while True:
    peer, _ = server.accept()
    if os.fork() == 0:
        peer.sendall(bytes(5_000_000)); os._exit(0)
    peer.close()";
    let _servers: Vec<_> = lab.nodes().map(|node| python(node, server)).collect();
    // Two transfers of half a second each meet only at n0: first on their way out, then on their way in.
    for pairs in [[(0, 1), (0, 2)], [(1, 0), (2, 0)]] {
        let start = std::time::Instant::now();
        let transfers = pairs.map(|(from, to)| lab.node(to).spawn(&format!("wc -c < /dev/tcp/n{from}/9000")));
        assert_eq!(transfers.map(|transfer| transfer.wait().ok()), ["5000000"; 2]);
        assert!(start.elapsed().as_secs_f64() > 0.95, "{pairs:?} took {:?}", start.elapsed());
    }
}

#[test]
fn init_reaps_orphans_and_restarts_only_the_daemon() {
    let lab = Lab::with_nodes(1);
    let node = lab.node(0);
    let orphan = node.shell("sleep 1000 >/dev/null & echo $!").ok();
    let daemon = || node.shell("pgrep --parent 1 --full --exact 'roam daemon'").stdout;
    let first = daemon();
    node.shell(&format!("kill -KILL {first}")).ok();
    wait_until("a new daemon", PATIENCE, || daemon() != first && node.exec(&["roam", "nodes"]).code == 0);
    assert!(node.log().contains("init: the daemon was ended by signal 9"));

    node.exec(&["kill", &orphan]).ok();
    wait_until("the orphan to be reaped", PATIENCE, || node.shell(&format!("test -e /proc/{orphan}")).code != 0);
}

#[test]
fn root_on_a_node_may_not_set_the_machines_clock() {
    const SYS_TIME: u64 = 1 << 25;
    let lab = Lab::with_nodes(1);
    let held = lab.node(0).shell("awk '/^CapPrm/ { print $2 }' /proc/self/status").ok();
    assert_eq!(u64::from_str_radix(&held, 16).expect("capabilities") & SYS_TIME, 0);
}
