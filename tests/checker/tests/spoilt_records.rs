//! The rules that have no planted bug can fail too: each catches the record of a real run in which one entry is changed.
//! The unit tests spoil a record that is made up, so they cannot show that the clients write what these rules look for.

use std::fs;
use std::path::Path;
use std::process::Command;

/// As in `clients/entry.h`: the words of an entry, the places of some of them, and some kinds.
type Entry = [u64; 16];
const KIND: usize = 0;
const TOKEN: usize = 1;
const NUMBER: usize = 3;
const PARENT: usize = 5;
const VALUE: usize = 14;
const HELLO: u64 = 1;
const STEP: u64 = 2;
const WAITED: u64 = 4;
const GOT: u64 = 6;
const COMPLAINT: u64 = 8;

fn check(arguments: &str, record: &Path) -> String {
    let output =
        Command::new(env!("CARGO_BIN_EXE_roam-check")).args(arguments.split(' ')).arg(record).output().unwrap();
    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into()
}

/// Changes the last entry of a kind that a witness wrote.
#[track_caller]
fn is_caught(record: &Path, rule: &str, kind: u64, spoil: fn(&mut Entry)) {
    let log = record.join("n0-0-lane1.log");
    let original = fs::read(&log).unwrap();
    let mut words: Vec<u64> = original.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect();
    let entry = words.as_chunks_mut::<16>().0.iter_mut().rfind(|entry| entry[KIND] == kind && entry[TOKEN] != 0);
    spoil(entry.expect("an entry of that kind"));
    fs::write(&log, words.into_iter().flat_map(u64::to_ne_bytes).collect::<Vec<_>>()).unwrap();
    let verdict = check("judge", record);
    assert!(verdict.contains(&format!("BROKEN {rule},")), "{verdict}");
    fs::write(&log, original).unwrap();
}

#[test]
fn one_wrong_entry_in_a_real_record_is_caught() {
    let folder = tempfile::tempdir_in("/var/tmp").unwrap();
    let record = folder.path().join("record");
    let verdict = check("run daemon-restarts --nodes=3 --workers=2 --seconds=8 --record", &record);
    assert!(!verdict.contains("BROKEN"), "{verdict}");
    is_caught(&record, "NoFalseDeath", WAITED, |entry| entry[VALUE] = 128 + libc::SIGPWR as u64);
    is_caught(&record, "TrueStatus", WAITED, |entry| entry[VALUE] = 125);
    is_caught(&record, "NeverHangs", WAITED, |entry| entry[KIND] = HELLO);
    is_caught(&record, "SignalsArrive", GOT, |entry| entry[NUMBER] += 1);
    is_caught(&record, "NoSurprises", STEP, |entry| entry[KIND] = COMPLAINT);
    is_caught(&record, "HomesIdentity", STEP, |entry| entry[PARENT] = 1);
}
