//! `roam trace`: the timeline is true, well formed, bounded, and its user's alone.

use std::collections::HashMap;

use roam_tests::{Lab, Node, Value};

use super::{ALICE, MALLORY};

fn trace(home: Node) -> Value {
    serde_json::from_str(&home.exec(&["roam", "trace"]).ok()).expect("JSON")
}

/// The slices in the order of time. Viewers drop those that overlap in a lane, so none may.
fn slices(trace: &Value) -> Vec<&Value> {
    let slices: Vec<_> = trace["traceEvents"].as_array().expect("events").iter().filter(|it| it["ph"] == "X").collect();
    let mut free_from = HashMap::new();
    for slice in &slices {
        let [start, length, lane] = ["ts", "dur", "tid"].map(|key| slice[key].as_u64().expect("a number"));
        assert!(free_from.insert(lane, start + length) <= Some(start), "{slice} overlaps another");
    }
    slices
}

#[test]
fn it_follows_a_process_from_node_to_node_while_it_runs_and_afterwards() {
    let lab = Lab::with_nodes(3);
    let home = lab.node(0);
    let (job, pid) = home.start_program("", "hold_memory 1");
    ["n1", "n2"].into_iter().for_each(|node| drop(home.move_to(pid, node)));
    let timeline = || {
        let trace = trace(home);
        let own = slices(&trace).into_iter().filter(|slice| slice["args"]["command"] == "hold_memory 1");
        own.map(|slice| format!("{} {}", slice["cat"], slice["args"]["node"]).replace('"', "")).collect::<Vec<_>>()
    };
    let expected = ["running n0", "moving n0", "running n1", "moving n1", "running n2"];
    assert_eq!(timeline(), expected);
    job.close_input();
    job.wait().ok();
    assert_eq!(timeline(), expected);
    home.last_travel();
    assert_eq!(timeline(), expected);
}

#[test]
fn a_process_that_moves_without_end_has_a_timeline_of_limited_size() {
    let lab = Lab::with_nodes(2);
    let home = lab.node(0);
    home.run("--shuffle 0", "bash -c 'for i in {1..200}; do echo; done'").wait().ok();
    let trace = trace(home);
    assert!(slices(&trace).len() <= 256 && trace["otherData"]["left_out"].as_u64() > Some(0), "{}", trace["otherData"]);
}

#[test]
fn only_its_user_and_root_may_trace_a_job() {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    let job = home.command_as(ALICE, &["roam", "run", "sh", "-c", "echo ready $$; read line"]).spawn();
    job.ready();
    let by = |uid, words: &[&str]| home.command_as(uid, &[&["roam", "trace"], words].concat()).finish();
    for is_over in [false, true] {
        if is_over {
            job.close_input();
            home.last_travel();
        }
        assert!(by(ALICE, &[]).ok().contains("read line") && by(0, &["1"]).ok().contains("read line"));
        assert!(by(MALLORY, &["1"]).failure().contains("another user"));
        assert!(by(MALLORY, &[]).failure().contains("roam jobs"));
    }
}
