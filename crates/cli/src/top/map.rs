//! The map of the nodes. It has as much detail as there is room for: a named bar for each node, a symbol for each, or
//! a symbol for several neighbours.

use std::collections::HashMap;

use ratatui::text::{Line, Span};
use roam_protocol::NodeId;
use roam_protocol::listing::{NodeRow, NodeState, Overview};

use super::look::{Look, Tone, fit};

const NAME_LIMIT: usize = 12;
const BAR_WIDTH: usize = 8;
/// Symbols stand in groups of ten, so that they can be counted.
const GROUP: usize = 10;
/// A node with less load than this part of its cores is idle, and one with more than `FULL` is full.
const IDLE: f32 = 0.1;
const FULL: f32 = 0.75;

pub struct Map<'a> {
    look: Look,
    nodes: &'a [NodeRow],
    /// The processes of the jobs on show.
    yours: HashMap<&'a NodeId, u32>,
    /// What the legend calls those.
    whose: &'static str,
    name_width: usize,
}

impl<'a> Map<'a> {
    pub fn new(look: Look, overview: &'a Overview, whose: &'static str) -> Self {
        let mut yours = HashMap::new();
        for (node, count) in overview.jobs.iter().filter(|job| job.running).flat_map(|job| &job.progress.places) {
            *yours.entry(node).or_default() += count;
        }
        let longest = overview.nodes.iter().map(|node| node.name.0.chars().count()).max();
        Self { look, nodes: &overview.nodes, yours, whose, name_width: longest.unwrap_or(0).min(NAME_LIMIT) }
    }

    /// At most `height` lines, of which the last is the legend.
    pub fn lines(&self, width: usize, height: usize) -> Vec<Line<'static>> {
        let rows = height.saturating_sub(1).max(1);
        let bars = ((width + 2) / (self.name_width + BAR_WIDTH + 3)).max(1);
        if self.nodes.len() <= bars * rows {
            let line = |nodes: &[NodeRow]| nodes.iter().flat_map(|node| self.bar(node)).collect();
            let legend =
                [("█", Tone::Yours, self.whose), ("▒", Tone::Others, "other work"), ("·", Tone::Faint, "idle")];
            return self.nodes.chunks(bars).map(line).chain([self.legend(&legend, String::new())]).collect();
        }
        let groups = (width.saturating_sub(self.name_width) / (GROUP + 1)).max(1);
        let per_symbol = self.nodes.len().div_ceil(groups * GROUP * rows);
        // Rows of 50 or 100 are easier to find a node in.
        let is_enough = |groups: &usize| groups * GROUP * per_symbol * rows >= self.nodes.len();
        let groups = [10, 5].into_iter().filter(|round| *round <= groups).find(is_enough).unwrap_or(groups);
        let line = |nodes: &[NodeRow]| {
            let name = self.look.span(Tone::Faint, self.name(&nodes[0]));
            let groups = nodes.chunks(GROUP * per_symbol).flat_map(|group| {
                [Span::raw(" ")].into_iter().chain(group.chunks(per_symbol).map(|nodes| self.symbol(nodes)))
            });
            [name].into_iter().chain(groups).collect()
        };
        let legend = [
            ("▂▄▆█", Tone::Yours, self.whose),
            ("░▒", Tone::Others, "other"),
            ("·", Tone::Faint, "idle"),
            ("o", Tone::Notice, "owner"),
            ("d", Tone::Notice, "draining"),
            ("x", Tone::Alarm, "down"),
        ];
        let scale = if per_symbol > 1 { format!("{per_symbol} nodes each") } else { String::new() };
        self.nodes.chunks(groups * GROUP * per_symbol).map(line).chain([self.legend(&legend, scale)]).collect()
    }

    fn bar(&self, node: &NodeRow) -> Vec<Span<'static>> {
        let name = self.look.span(if node.this_node { Tone::Heading } else { Tone::Plain }, self.name(node) + " ");
        let word = |tone, word: &str| vec![self.look.span(tone, format!("{word:BAR_WIDTH$}"))];
        let (slots, yours) = (f64::from(node.slots.max(1)), f64::from(self.yours_on(node)));
        let bar = match node.state {
            NodeState::Down => word(Tone::Alarm, "down"),
            NodeState::Draining => word(Tone::Notice, "draining"),
            NodeState::OwnerActive if yours == 0.0 => word(Tone::Notice, "owner"),
            _ => {
                let others = (f64::from(node.load).round().min(slots) - yours).max(0.0);
                let idle = (slots - yours - others).max(0.0);
                let parts = [(yours, Tone::Yours, "█"), (others, Tone::Others, "▒"), (idle, Tone::Faint, "·")];
                self.look.bar(BAR_WIDTH, parts).into()
            }
        };
        [name].into_iter().chain(bar).chain([Span::raw("  ")]).collect()
    }

    /// One node that is down shows among any number. Next come the user's own processes.
    fn symbol(&self, nodes: &[NodeRow]) -> Span<'static> {
        let count = |state| nodes.iter().filter(|node| node.state == state).count();
        let slots = nodes.iter().map(|node| node.slots as f32).sum::<f32>().max(1.0);
        let load = nodes.iter().map(|node| node.load).sum::<f32>() / slots;
        let yours = nodes.iter().map(|node| self.yours_on(node) as f32).sum::<f32>() / slots;
        let (tone, symbol) = match () {
            () if count(NodeState::Down) > 0 => (Tone::Alarm, "x"),
            () if yours > 0.0 => (Tone::Yours, ["▂", "▄", "▆", "█"][((yours * 4.0).ceil() as usize).clamp(1, 4) - 1]),
            () if 2 * count(NodeState::Draining) >= nodes.len() => (Tone::Notice, "d"),
            () if 2 * count(NodeState::OwnerActive) >= nodes.len() => (Tone::Notice, "o"),
            () if load >= FULL => (Tone::Others, "▒"),
            () if load >= IDLE => (Tone::Others, "░"),
            () => (Tone::Faint, "·"),
        };
        self.look.span(tone, symbol)
    }

    fn legend(&self, entries: &[(&'static str, Tone, &str)], note: String) -> Line<'static> {
        let entry = |&(symbols, tone, meaning): &(&'static str, Tone, &str)| {
            [self.look.span(tone, symbols), self.look.span(Tone::Faint, format!(" {meaning}  "))]
        };
        entries.iter().flat_map(entry).chain([self.look.span(Tone::Faint, note)]).collect()
    }

    fn name(&self, node: &NodeRow) -> String {
        format!("{:1$}", fit(&node.name.0, self.name_width), self.name_width)
    }

    fn yours_on(&self, node: &NodeRow) -> u32 {
        self.yours.get(&node.name).copied().unwrap_or(0)
    }
}
