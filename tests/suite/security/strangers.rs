//! What a machine without a certificate can do on the cluster's network.

use roam_tests::Lab;

/// Keeps 900 connections open and silent, and makes another for each that is closed.
const HOLD: &str = "
import selectors, socket, sys
watch = selectors.DefaultSelector()
def connect(): watch.register(socket.create_connection((sys.argv[1], 326)), selectors.EVENT_READ)
for _ in range(900): connect()
print('ready 0', flush=True)
while True:
    for key, _ in watch.select():
        watch.unregister(key.fileobj).fileobj.close()
        connect()
";

#[test]
fn silent_connections_from_one_address_keep_no_member_out() {
    let lab = Lab::with_nodes(3);
    let (home, host) = (lab.node(0), lab.node(1));
    let (job, pid) = home.start_program("", "hold_memory 1");
    let holder = lab.node(2).command(&["python3", "-c", HOLD, &host.address()]).spawn();
    holder.ready();
    // The move makes three connections in turn, and silence is put up with for 8 s.
    assert!(home.move_to(pid, "n1")["total_ms"].as_f64() < Some(8000.0));
    job.assert_intact();
    assert!(holder.is_running());
}
