//! What a released version has left on the disk still opens. The files in `tests/stored` are its own, but for their boot ID.

use std::fs;

use roam_tests::{Lab, PATIENCE, Value, wait_until};

use super::in_repository;
use super::restoring::{has_stored_revocation, refusal_to_move, restart_after};
use crate::enrolment::{assert_can_host, wait_to_see};
use crate::membership::restart_daemon;

struct Release {
    folder: &'static str,
    /// One failed, one lost its process, one was recovered, and one outlived the daemon that had started it.
    ended: [u64; 4],
    /// Its keeper was killed.
    killed: Option<u64>,
    /// Its home went down, with so many processes on its roll.
    cut_short: (u64, usize),
}

impl Release {
    fn stored(&self, name: &str) -> String {
        fs::read_to_string(in_repository(&format!("tests/stored/{}/{name}", self.folder))).expect("a stored file")
    }

    fn entries(&self, job: u64, kind: &str) -> Vec<Value> {
        let of_kind = |line: &str| serde_json::from_str::<Value>(line).ok()?.get(kind).cloned();
        self.stored(&format!("jobs/{job}")).lines().filter_map(of_kind).collect()
    }

    fn last_entry(&self, job: u64, kind: &str) -> Value {
        self.entries(job, kind).pop().expect("such an entry")
    }
}

#[track_caller]
fn assert_keeps(shown: &Value, old: &Value) {
    if let Some(fields) = old.as_object() {
        for (name, value) in fields {
            assert_keeps(shown.get(name).unwrap_or_else(|| panic!("no {name} in {shown}")), value);
        }
    } else {
        assert_eq!(shown, old);
    }
}

#[test]
fn job_records_and_settings_of_the_first_release_open_whole() {
    assert_opens_whole(&Release { folder: "0.1.0", ended: [1, 3, 4, 6], killed: None, cut_short: (5, 0) });
}

#[test]
fn job_records_and_settings_of_the_second_release_open_whole() {
    assert_opens_whole(&Release { folder: "b1890f55", ended: [1, 2, 3, 4], killed: Some(5), cut_short: (6, 2) });
}

fn assert_opens_whole(release: &Release) {
    let lab = Lab::with_nodes(1);
    let home = lab.node(0);
    home.write("old.toml", release.stored("roam.toml"));
    home.shell("roam daemon --check --config old.toml").ok();

    let (with_ends, (cut_short, on_roll)) = (release.ended.into_iter().chain(release.killed), release.cut_short);
    let files = with_ends.clone().chain([cut_short]).map(|job| format!("jobs/{job}"));
    for name in files.chain((on_roll > 0).then(|| format!("rolls/{cut_short}"))) {
        home.write("sample", release.stored(&name));
        home.shell(&format!("install -D -m 600 sample /var/lib/roam/{name}")).ok();
    }
    restart_daemon(home);

    let rows = home.jobs();
    let row = |job: u64| rows.iter().find(|row| row["job"] == job).expect("the job's row");
    let losses = home.shell("roam events --lost --json").ok();
    let losses = losses.lines().map(|line| serde_json::from_str::<Value>(line).expect("an event"));
    let losses_of = |job: u64| Vec::from_iter(losses.clone().filter(|loss| loss["job"] == job));
    for job in with_ends {
        let end = release.last_entry(job, "job");
        assert_keeps(row(job), &end);
        assert_eq!(end["status"], home.exec(&["roam", "wait", &job.to_string()]).code);
        let (shown, old) = (losses_of(job), ["loss", "unfinished"].map(|kind| release.entries(job, kind)).concat());
        assert_eq!(shown.len(), old.len());
        shown.iter().zip(&old).for_each(|(shown, old)| assert_keeps(shown, old));
    }
    for job in release.ended {
        let spans = release.last_entry(job, "timeline").to_string().matches("since_us").count();
        assert_eq!(home.exec(&["roam", "trace", &job.to_string()]).ok().matches("why_there").count(), spans);
    }
    assert!(row(cut_short)["state"] == "ended" && row(cut_short)["status"].is_null(), "{rows:?}");
    assert_eq!(losses_of(cut_short).iter().filter(|loss| loss["command"].is_string()).count(), on_roll);
    assert_eq!(home.events().iter().filter(|event| event["kind"] == "lost").count(), 1);
}

/// In each of these clusters n3 was revoked while n2 was off. Their keys have never guarded anything.
#[test]
fn identities_and_charters_of_earlier_versions_open_with_their_revocations() {
    for version in ["0.1.0", "b1890f55"] {
        let lab = Lab::with_nodes(4);
        for node in lab.nodes() {
            node.install(&in_repository(&format!("tests/stored/{version}/identities.tar.gz")));
            let clear = "find /etc/roam -mindepth 1 ! -name roam.toml -delete";
            restart_after(
                node,
                &format!("{clear} && tar -C /etc/roam -xf identities.tar.gz --strip 1 {}", node.name()),
            );
        }
        let (first, sleeper) = (lab.node(0), lab.node(2));
        (0..3).for_each(|index| wait_to_see(lab.node(index), &["n0", "n1", "n2"]));
        wait_until("n2 to catch up", PATIENCE, || has_stored_revocation(sleeper, 3));
        wait_to_see(lab.node(3), &["n3"]);
        assert_can_host(sleeper, 1);
        assert_eq!(first.exec(&["roam", "revoke", "n1"]).ok(), "n1 is revoked.\nThese have heard: n2.");
        assert!(refusal_to_move(sleeper, 1).contains("revoked"));
    }
}
