//! What a released version has left on the disk still opens. The files in `tests/stored` are its own, but for their boot ID.

use std::fs;

use roam_tests::{Lab, Value};

use super::in_repository;
use crate::membership::restart_daemon;

/// One failed, one lost its process, one was recovered, and one outlived the daemon that had started it.
const ENDED: [u64; 4] = [1, 3, 4, 6];
const CUT_SHORT: u64 = 5;

fn stored(name: &str) -> String {
    fs::read_to_string(in_repository(&format!("tests/stored/0.1.0/{name}"))).expect("a stored file")
}

fn last_entry(job: u64, kind: &str) -> Value {
    let of_kind = |line: &str| serde_json::from_str::<Value>(line).ok()?.get(kind).cloned();
    stored(&format!("jobs/{job}")).lines().rev().find_map(of_kind).expect("such an entry")
}

#[track_caller]
fn assert_keeps(shown: &Value, old: &Value) {
    if let Some(fields) = old.as_object() {
        for (name, value) in fields {
            assert_keeps(shown.get(name).unwrap_or_else(|| panic!("no {name} in {shown}")), value);
        }
    } else {
        // The parser may miss a fraction's last bit.
        let is_close = shown.as_f64().zip(old.as_f64()).is_some_and(|(shown, old)| (shown - old).abs() < 1e-5);
        assert!(is_close || shown == old, "{old} is shown as {shown}");
    }
}

#[test]
fn job_records_and_settings_of_the_first_release_open_whole() {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    home.write("old.toml", stored("roam.toml"));
    home.shell("roam daemon --check --config old.toml").ok();

    for job in ENDED.into_iter().chain([CUT_SHORT]) {
        home.write(&job.to_string(), stored(&format!("jobs/{job}")));
    }
    home.shell("install -D -m 600 -t /var/lib/roam/jobs [0-9]").ok();
    restart_daemon(home);

    let rows = home.jobs();
    let row = |job: u64| rows.iter().find(|row| row["job"] == job).expect("the job's row");
    for job in ENDED {
        let (end, number) = (last_entry(job, "job"), job.to_string());
        assert_keeps(row(job), &end);
        assert_eq!(end["status"], home.exec(&["roam", "wait", &number]).code);
        let spans = last_entry(job, "timeline")["lives"][0]["spans"].as_array().map(Vec::len);
        assert_eq!(Some(home.exec(&["roam", "trace", &number]).ok().matches("why_there").count()), spans);
    }
    assert!(row(CUT_SHORT)["state"] == "ended" && row(CUT_SHORT)["status"].is_null(), "{rows:?}");
    let losses: Vec<_> = home.events().into_iter().filter(|event| event["kind"] == "lost").collect();
    assert_eq!(losses.len(), 1);
    assert_keeps(&losses[0], &last_entry(3, "loss"));
}
