//! Writes the table of calls in `docs/compatibility.md`, and checks that it is current.

use std::fmt::Write;
use std::{env, fs};

use super::{Entry, Route, TOPICS};
use crate::rule::Rule;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/compatibility.md");
const START: &str = "<!-- From here on this page is generated: ROAM_WRITE_DOCS=1 cargo test -p roam-abi -->\n";

fn place(route: Route) -> String {
    match route {
        Route::Body => "body".into(),
        Route::Runner(_) => "runner".into(),
        Route::Deputy(_) => "deputy".into(),
        Route::Home(reason) => format!("**home**, as it {reason}"),
        Route::Pin(reason) => format!("**pins**, as it {reason}"),
    }
}

fn describe(rule: &Rule<Entry>) -> String {
    let (cases, otherwise) = match rule {
        Rule::Always(entry) => return place(entry.route),
        Rule::Cases(cases, otherwise) => (cases, describe(otherwise)),
    };
    // Cases that differ only in shape read as one.
    let mut groups: Vec<(String, String)> = Vec::new();
    for (test, rule) in *cases {
        let label = test.label.split_whitespace().collect::<Vec<_>>().join(" ").replace(" | ", " with ");
        let text = match describe(rule) {
            text if text.contains("<br>") => format!("({})", text.replace("<br>", "; ")),
            text => text,
        };
        match groups.last_mut() {
            Some((labels, last)) if *last == text => write!(labels, ", {label}").unwrap(),
            _ => groups.push((label, text)),
        }
    }
    groups.pop_if(|(_, text)| *text == otherwise);
    if groups.is_empty() {
        return otherwise;
    }
    let lines: String = groups.iter().map(|(labels, text)| format!("{labels}: {text}<br>")).collect();
    format!("{lines}otherwise: {otherwise}")
}

fn tables() -> String {
    let mut text = String::new();
    for (topic, rows) in TOPICS {
        let mut groups: Vec<(String, String)> = Vec::new();
        for row in *rows {
            let place = describe(&row.rule);
            match groups.iter_mut().find(|group| group.1 == place) {
                Some((names, _)) => write!(names, ", `{}`", row.name).unwrap(),
                None => groups.push((format!("`{}`", row.name), place)),
            }
        }
        write!(text, "\n### {topic}\n\n| calls | where |\n|---|---|\n").unwrap();
        groups.iter().for_each(|(names, place)| writeln!(text, "| {names} | {place} |").unwrap());
    }
    text
}

#[test]
fn the_compatibility_page_is_current() {
    let page = fs::read_to_string(PAGE).unwrap();
    let (prose, generated) = page.split_once(START).expect("the page has lost its marker");
    if env::var_os("ROAM_WRITE_DOCS").is_some() {
        fs::write(PAGE, [prose, START, &tables()].concat()).unwrap();
    } else {
        assert!(generated == tables(), "docs/compatibility.md is stale: run ROAM_WRITE_DOCS=1 cargo test -p roam-abi");
    }
}
