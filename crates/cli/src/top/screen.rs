//! One whole screen: a summary, the map, the jobs, and the latest events in what room is left.

use jiff::tz::TimeZone;
use ratatui::text::Line;
use roam_protocol::listing::{Event, EventKind, NodeState, Overview};

use super::jobs;
use super::look::{Look, Tone, fit};
use super::map::Map;
use crate::table;

/// The lines that are not map, jobs or events: three of summary, and a gap and a heading above both jobs and events.
const FRAME_LINES: usize = 7;
const LEAST_EVENTS: usize = 3;

pub struct Screen {
    pub overview: Overview,
    pub everyone: bool,
    pub look: Look,
    /// Why the overview is out of date.
    pub trouble: Option<String>,
}

impl Screen {
    pub fn lines(&self, width: usize, height: usize) -> Vec<Line<'static>> {
        let room = height.saturating_sub(FRAME_LINES + LEAST_EVENTS);
        let running = self.overview.jobs.iter().filter(|job| job.running).count();
        let map_height = room.saturating_sub(running.clamp(1, (room / 3).max(1))).min(height / 2);
        let map = Map::new(self.look, &self.overview, if self.everyone { "this home's" } else { "yours" });
        let map = map.lines(width, map_height);
        let job_rows = room.saturating_sub(map.len()).max(1);

        let mut lines = vec![self.summary(width), self.work(width), self.exceptions(width)];
        lines.extend(map);
        lines.push(Line::default());
        lines.extend(jobs::lines(self.look, &self.overview.jobs, width, job_rows));
        if !self.overview.events.is_empty() {
            lines.extend([Line::default(), self.look.span(Tone::Heading, "LATEST").into()]);
            lines.extend(self.events(width, height.saturating_sub(lines.len())));
        }
        lines.truncate(height);
        lines
    }

    fn summary(&self, width: usize) -> Line<'static> {
        let nodes = &self.overview.nodes;
        let home = nodes.iter().find(|node| node.this_node).map_or("", |node| &node.name.0);
        let usable = || nodes.iter().filter(|node| node.state == NodeState::Up || node.this_node);
        let slots: u64 = usable().map(|node| u64::from(node.slots)).sum();
        let busy: f32 = usable().map(|node| node.load.min(node.slots as f32)).sum();
        let plural = if nodes.len() == 1 { "" } else { "s" };
        let mut line = Line::from(self.look.span(Tone::Heading, format!("roam on {}", fit(home, 20))));
        line.push_span(format!("   {} node{plural}, {busy:.0} of {slots} cores busy", nodes.len()));
        let gap = width.saturating_sub(line.width());
        line.push_span(
            self.look.span(Tone::Faint, if gap > 8 { format!("{:>gap$}", "q quits") } else { String::new() }),
        );
        line
    }

    /// A core is busy once it is granted. This has what the jobs really get, what that costs, and how full home is.
    fn work(&self, width: usize) -> Line<'static> {
        let (home, jobs) = (self.overview.home, self.overview.jobs.iter().map(|job| &job.progress));
        let (work, overhead) = jobs.fold((0.0, 0.0), |sum, job| (sum.0 + job.cores, sum.1 + job.overhead_cores));
        let [sent, received] = [home.sent_bytes_per_second, home.received_bytes_per_second].map(table::bytes);
        let cpu = home.cpu * 100.0;
        let words = format!(
            "work {work:.1} cores, overhead {overhead:.1}   home: CPU {cpu:.0}%, link {sent}/s out, {received}/s in"
        );
        self.look.span(Tone::Plain, fit(&words, width)).into()
    }

    /// The nodes that take no guests. Those that are down are named, as far as the line goes.
    fn exceptions(&self, width: usize) -> Line<'static> {
        if let Some(trouble) = &self.trouble {
            return self.look.span(Tone::Alarm, fit(trouble, width)).into();
        }
        let names = |state| {
            let nodes = self.overview.nodes.iter().filter(move |node| node.state == state);
            nodes.map(|node| node.name.0.as_str()).collect::<Vec<_>>()
        };
        let mut line = Line::default();
        for (state, words) in [(NodeState::OwnerActive, "with owners at work"), (NodeState::Draining, "draining")] {
            if let count @ 1.. = names(state).len() {
                line.push_span(self.look.span(Tone::Notice, format!("{count} {words}   ")));
            }
        }
        let down = names(NodeState::Down);
        if !down.is_empty() {
            let words = format!("{} down: {}", down.len(), down.join(" "));
            line.push_span(self.look.span(Tone::Alarm, fit(&words, width.saturating_sub(line.width()))));
        }
        line
    }

    /// Newest first, but the latest loss never scrolls away.
    fn events(&self, width: usize, rows: usize) -> Vec<Line<'static>> {
        let (all, zone) = (&self.overview.events, TimeZone::system());
        let mut shown: Vec<&Event> = all.iter().rev().take(rows).collect();
        let is_loss = |event: &&Event| event.kind == EventKind::Lost;
        if let Some(loss) = all.iter().rfind(is_loss).filter(|_| !shown.iter().any(is_loss)) {
            shown.pop();
            shown.push(loss);
        }
        let route = |event: &Event| {
            let ends: Vec<_> = event.from.iter().chain(&event.to).map(|node| fit(&node.0, 20)).collect();
            ends.join(" → ")
        };
        let route_width = shown.iter().map(|event| route(event).chars().count()).max().unwrap_or(0);
        let pid_width = shown.iter().map(|event| event.pid.to_string().len()).max().unwrap_or(0);
        let line = |event: &Event| {
            let tone = match event.kind {
                EventKind::Lost => Tone::Alarm,
                EventKind::Refused | EventKind::Recovering | EventKind::Recovered | EventKind::Rejoined => Tone::Notice,
                _ => Tone::Plain,
            };
            let (kind, pid, route) = (table::word(&event.kind), event.pid.0, route(event));
            let time = table::local_time(event.time, &zone).strftime("%T ").to_string();
            let mut line = Line::from(self.look.span(Tone::Faint, time));
            line.push_span(self.look.span(tone, format!("{kind:7} {pid:>pid_width$}  {route:route_width$}  ")));
            let reason = fit(&event.reason, width.saturating_sub(line.width()));
            line.push_span(self.look.span(if tone == Tone::Plain { Tone::Faint } else { tone }, reason));
            line
        };
        shown.into_iter().map(line).collect()
    }
}
