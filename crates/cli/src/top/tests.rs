//! Screens of an imagined institute, which is larger than a test's lab can be.

use roam_protocol::listing::{Event, EventKind, JobRow, NodeRow, NodeState, Overview, Progress};
use roam_protocol::{NodeId, Pid};

use super::look::Look;
use super::screen::Screen;

fn name(number: usize) -> NodeId {
    NodeId(format!("desk{number}"))
}

fn institute(nodes: usize, jobs: u64) -> Screen {
    let node = |number: usize| NodeRow {
        name: name(number),
        address: ([10, 0, 0, 1], 1).into(),
        state: match number {
            777 => NodeState::Down,
            _ if number % 17 == 5 => NodeState::OwnerActive,
            _ => NodeState::Up,
        },
        slots: 8,
        load: (number / 100 % 3 * 4) as f32,
        guests: 0,
        free_memory_bytes: 0,
        this_node: number == 0,
        other_protocol: Default::default(),
        cpu: None,
        fits: true,
        baselines: Vec::new(),
        twin: None,
    };
    let job = |job| {
        let places = (200..240).map(|number| (name(number), 8)).collect();
        let (seconds_left, cores) = (Some(1500.0), 318.2);
        let progress =
            Progress { done: 500, working: 320, held: 1179, places, cores, seconds_left, ..Progress::default() };
        JobRow { job, command: "./job.sh \x1b[2J".repeat(30), lost: 1, running: true, progress, ..JobRow::default() }
    };
    let event = |number: i32| Event {
        time: 0.0,
        kind: if number == 0 { EventKind::Lost } else { EventKind::Moved },
        job: 1,
        pid: Pid(4000 + number),
        from: Some(name(777)),
        to: None,
        reason: "it was so \x07".repeat(30),
        command: None,
        directory: None,
    };
    let (nodes, jobs, events) = ((0..nodes).map(node), (1..=jobs).map(job), (0..100).map(event));
    let overview =
        Overview { home: Default::default(), nodes: nodes.collect(), jobs: jobs.collect(), events: events.collect() };
    Screen { overview, everyone: false, look: Look { colour: true, unicode: true }, trouble: None }
}

fn text(screen: &Screen, width: usize, height: usize) -> Vec<String> {
    screen.lines(width, height).iter().map(|line| line.to_string().trim_end().to_owned()).collect()
}

#[test]
fn a_thousand_nodes_fit_with_the_one_that_is_down_the_jobs_and_the_loss() {
    for (width, height, per_symbol) in [(80, 24, 2), (200, 60, 1)] {
        let lines = text(&institute(1000, 2), width, height);
        let all = lines.join("\n");
        let map = || lines.iter().filter(|line| line.starts_with("desk")).flat_map(|line| line.split(' ').skip(1));
        assert_eq!(map().flat_map(str::chars).count(), 1000 / per_symbol, "{all}");
        assert_eq!(map().flat_map(str::chars).position(|symbol| symbol == 'x'), Some(777 / per_symbol), "{all}");
        for words in ["1 down: desk777", "500/2000", "~25m", "lost    4000", "moved   4099"] {
            assert!(all.contains(words), "no {words:?} in\n{all}");
        }
    }
}

#[test]
fn nothing_overflows_or_drives_the_terminal_at_any_size() {
    for (nodes, jobs) in [(1, 0), (30, 1), (600, 40), (2000, 3)] {
        let screen = institute(nodes, jobs);
        for (width, height) in [(0, 0), (1, 1), (20, 5), (80, 24), (110, 30), (200, 60), (500, 3)] {
            let lines = text(&screen, width, height);
            assert!(lines.len() <= height && !lines.concat().contains(char::is_control));
            assert!(width < 80 || lines.iter().all(|line| line.chars().count() <= width), "{}", lines.join("\n"));
        }
    }
}

#[test]
fn without_utf_8_it_is_ascii() {
    for nodes in [10, 1000] {
        let screen = Screen { look: Look { colour: false, unicode: false }, ..institute(nodes, 2) };
        assert!(text(&screen, 80, 24).concat().is_ascii());
    }
}
