//! Taking turns. With 30 equal processes for 24 cores, the last six would run alone, where one machine shares its cores
//! evenly and is done in five eighths of the time. So a process that is far ahead lends its core to one that is behind.

use std::time::Duration;

use super::dealing::may_move;
use super::process::{LINK_BYTES_PER_SECOND, Process, State};
use super::queue::{Links, Waiting};
use super::{Order, Policy, Reason};
use crate::NodeId;
use crate::local::{Destination, Grant};
use crate::placement::Claim;

/// With more waiting processes than this for each core, the last wave is full enough as it is.
const MOST_WAITING: f32 = 0.6;
/// A process makes way once it is ahead by this part of a process's length.
const TURNS: u32 = 4;
/// Until one has ended the job may be endless, and a balanced cluster should make no moves.
const BLIND_TURN: Duration = Duration::from_secs(120);
/// A turn is at least this many times as long as the move that it may cost.
const TURN_PER_MOVE: f32 = 10.0;
const LEAST_MOVE_SECONDS: f32 = 0.05;
/// So many hosts are named, in case some refuse.
const CHOICES: usize = 8;

impl Policy {
    /// Lets a process take its turn at home. Returns the host to ask if it should take it elsewhere.
    pub(super) fn plan_turn(
        &mut self,
        now: Duration,
        queue: &mut Vec<Waiting>,
        links: &mut Links,
    ) -> Option<(Claim, Vec<NodeId>)> {
        let (behind, ahead) = self.next_turn(now, queue, links)?;
        let places = ahead.iter().map(|birth| &self.processes[birth].place);
        let hosts: Vec<NodeId> = places
            .map_while(|place| if let Destination::Node(host) = place { Some(host.clone()) } else { None })
            .collect();
        if hosts.is_empty() {
            self.swap(now, queue.remove(behind), ahead[0], None, links);
            return None;
        }
        Some((Claim::Turn, hosts))
    }

    pub(super) fn take_turn(&mut self, now: Duration, grant: Grant, queue: &mut Vec<Waiting>, links: &mut Links) {
        let host = Destination::Node(grant.host.node.clone());
        let turn = self.next_turn(now, queue, links).and_then(|(behind, ahead)| {
            Some((behind, ahead.into_iter().find(|birth| self.processes[birth].place == host)?))
        });
        match turn {
            Some((behind, ahead)) => self.swap(now, queue.remove(behind), ahead, Some(grant), links),
            None => self.orders.push(Order::Return(grant)),
        }
    }

    /// The place in the queue of the process that is furthest behind, and a few that should make way for it, best first.
    fn next_turn(&self, now: Duration, queue: &[Waiting], links: &Links) -> Option<(usize, Vec<u64>)> {
        let computes = |process: &Process| process.worker && process.is_busy() && !process.polling;
        let running = || self.processes.iter().filter(|(_, process)| computes(process));
        if !self.automatic || queue.is_empty() || queue.len() as f32 > MOST_WAITING * running().count() as f32 {
            return None;
        }
        let can_go = |process: &Process| may_move(now, process) && links.has_room_for(process);
        let waiting = queue.iter().map(|waiting| &self.processes[&waiting.birth]).enumerate();
        let (index, behind) =
            waiting.filter(|(_, process)| can_go(process)).min_by_key(|(_, process)| process.last.cpu)?;
        let fits_at_home = self.fits_at_home(behind, self.spare_home_bytes());
        let is_ahead = |process: &Process| {
            let blind = (process.last.cpu / TURNS).max(BLIND_TURN);
            let turn = self.lengths.mean().map_or(blind, |mean| mean.max(process.last.cpu) / TURNS);
            let move_seconds = LEAST_MOVE_SECONDS + process.last.memory_bytes as f32 / LINK_BYTES_PER_SECOND;
            process.last.cpu >= behind.last.cpu + turn.max(Duration::from_secs_f32(TURN_PER_MOVE * move_seconds))
                && now >= process.stays_until.max(process.awake_until)
                && (behind.held_for().is_some() || behind.place != process.place)
                && (fits_at_home || !process.is_home())
        };
        let mut ahead: Vec<_> = running().filter(|(_, process)| is_ahead(process) && !process.pinned).collect();
        ahead.sort_by_key(|(_, process)| (process.place != behind.place, std::cmp::Reverse(process.last.cpu)));
        (!ahead.is_empty()).then(|| (index, ahead.into_iter().take(CHOICES).map(|(birth, _)| *birth).collect()))
    }

    fn swap(&mut self, now: Duration, behind: Waiting, ahead: u64, grant: Option<Grant>, links: &mut Links) {
        if let Some(process) = self.processes.get_mut(&ahead) {
            process.state = State::Held { since: now, reason: Reason::Turn, announced: false };
            self.orders.push(Order::Hold(process.pid));
        }
        self.start(now, behind, grant, links);
    }
}
