//! Scripts depend on the names of commands and fields, and on output that is plain when it is not a terminal.

use std::time::Instant;

use roam_tests::{Lab, PATIENCE, Value, millis, wait_until};

#[test]
fn every_listing_has_its_fields_and_is_plain_in_a_pipe() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let (_job, pid) = home.start_program("", "hold_memory 1");
    let has = |row: &Value, fields: &str| {
        fields.split(' ').for_each(|field| assert!(!row[field].is_null(), "no {field} in {row}"));
    };
    has(&home.move_to(pid, "n1"), "pid from to total_ms frozen_ms bytes_sent");
    has(&home.ps()[0], "pid job user command node state cpu_seconds memory_bytes moves");
    has(&home.jobs()[0], "job user command processes finished lost moves cpu_seconds cpu_seconds_away");
    has(&home.jobs()[0], "calls_local calls_forwarded running progress");
    has(&home.nodes()[0], "name address state slots load guests free_memory_bytes");
    has(&home.events()[0], "time kind pid from to reason");
    has(&home.json(&["top"]), "nodes jobs events");
    assert_eq!(home.json(&["slots"]), 2);

    for command in ["ps", "jobs", "nodes", "slots", "events", "top", "trace", "--help", &format!("why {pid}")] {
        let text = home.shell(&format!("roam {command}")).ok();
        assert!(!text.is_empty() && !text.contains('\x1b'), "roam {command}: {text:?}");
        // As in `roam ps | head -0`, but with the reader certainly gone.
        let closed = home.shell(&format!("exec 3> >(:); wait $!; roam {command} >&3"));
        assert_eq!(closed.stderr, "", "roam {command}");
    }
}

#[test]
fn a_listing_has_newer_cpu_times_than_the_hosts_last_report() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    let _job = home.start_program("--on n1", "spin");
    let away = || home.jobs()[0]["cpu_seconds_away"].as_f64().expect("a number");
    // Reports come 250 ms apart.
    wait_until("three different readings between two reports", PATIENCE, || {
        let (start, mut readings) = (Instant::now(), Vec::new());
        while let Some(reading) = Some(away()).filter(|_| start.elapsed() < millis(200)) {
            readings.push(reading);
        }
        readings.dedup();
        readings.len() >= 3
    });
}
