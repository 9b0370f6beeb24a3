//! Bytes cross links, and moves end. Each way of a node's link is shared equally, and bytes take CPU time at both ends.

use roam_protocol::Pid;

use super::Event;
use super::costs::{self, LEASE};
use super::process::{Input, Move};
use crate::World;

/// Bytes on their way that are not a process's image.
pub struct Flow {
    pub(super) job: usize,
    pub(super) from: usize,
    pub(super) to: usize,
    pub(super) bytes_left: f64,
    pub(super) cargo: Cargo,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cargo {
    /// The job's programs and libraries, and its family's memory, which a host needs once.
    Files,
    Input(Pid),
}

impl World {
    /// Whether any of a job's bytes are on their way.
    pub(crate) fn is_sending(&self, job: usize) -> bool {
        let mut moves = self.jobs[job].processes.values().filter_map(|process| process.moving.as_ref());
        self.flows.iter().any(|flow| flow.job == job) || moves.any(|it| it.bytes_left > 0.0 && it.fails_at.is_none())
    }

    pub(crate) fn begin_move(&mut self, index: usize, pid: Pid, to: usize) {
        let job = &mut self.jobs[index];
        let process = job.processes.get_mut(&pid).expect("a launcher is never moved, nor a process that has ended");
        assert!(to != process.node && process.moving.is_none(), "{pid} was ordered to make a senseless move");
        let mut not_before = self.now + costs::MOVE_LATENCY;
        if to != job.home && self.nodes[to].is_up && self.nodes[to].warm.insert(index) {
            // Hosts pass these on to each other as they come.
            let from = job.last_warmed.replace(to).filter(|&last| last != to && self.nodes[last].warm.contains(&index));
            let input_bytes = if job.workload.shares_input { job.workload.memory_bytes } else { 0 };
            let bytes_left = (job.workload.files_bytes + input_bytes + job.workload.inherited_bytes()) as f64;
            self.flows.push(Flow { job: index, from: from.unwrap_or(job.home), to, bytes_left, cargo: Cargo::Files });
            not_before += costs::RUNNER_START;
            job.cold_until.insert(to, self.now + self.cluster.cold_for);
        }
        let bytes =
            process.image_bytes(&job.workload) + if to == job.home { job.workload.inherited_bytes() } else { 0 };
        let (ticket, fails_at) =
            (job.tracing.ask(costs::MOVE_SECONDS), (!self.nodes[to].is_up).then(|| self.now + LEASE));
        process.moving = Some(Move { to, bytes_left: bytes as f64, not_before, ticket, fails_at });
        self.counts.bytes_moved += bytes;
    }

    pub(crate) fn transfer(&mut self) {
        let World { cluster, nodes, jobs, flows, .. } = self;
        let step = cluster.step.as_secs_f64();
        // Each stream's job, ends, CPU time for a byte at its sender, and bytes.
        let mut streams: Vec<(usize, [usize; 2], f64, &mut f64)> = Vec::new();
        for Flow { job, from, to, bytes_left, cargo } in flows.iter_mut() {
            let factor = if *cargo == Cargo::Files { 1.0 } else { costs::SERVING };
            streams.push((jobs[*job].home, [*from, *to], factor * cluster.byte_seconds, bytes_left));
        }
        for job in jobs.iter_mut() {
            for process in job.processes.values_mut().filter(|process| process.lost_at.is_none()) {
                if let Some(Move { to, bytes_left, fails_at: None, .. }) = &mut process.moving {
                    streams.push((job.home, [process.node, *to], cluster.byte_seconds, bytes_left));
                }
            }
        }
        streams.retain(|(.., bytes_left)| **bytes_left > 0.0);
        let mut sharing = vec![[0.0_f64; 2]; nodes.len()];
        for (_, [from, to], ..) in &streams {
            (sharing[*from][0], sharing[*to][1]) = (sharing[*from][0] + 1.0, sharing[*to][1] + 1.0);
        }
        nodes
            .iter_mut()
            .for_each(|node| (node.copying, node.copying_for_guests, node.link_bytes) = (0.0, 0.0, [0.0; 2]));
        for (home, ends, byte_seconds, bytes_left) in streams {
            let part = |way: usize| nodes[ends[way]].hardware.link_bytes_per_second * step / sharing[ends[way]][way];
            let bytes = part(0).min(part(1)).min(*bytes_left);
            *bytes_left -= bytes;
            for (way, byte_seconds) in [byte_seconds, costs::RECEIVING * cluster.byte_seconds].into_iter().enumerate() {
                let (node, cores) = (&mut nodes[ends[way]], bytes * byte_seconds / step);
                node.link_bytes[way] += bytes;
                node.copying += cores;
                node.copying_for_guests += if ends[way] == home { 0.0 } else { cores };
            }
        }
        for flow in
            flows.extract_if(.., |flow| flow.bytes_left <= 0.0 || jobs[flow.job].ended.is_some()).collect::<Vec<_>>()
        {
            if let Cargo::Input(pid) = flow.cargo {
                jobs[flow.job].processes.entry(pid).and_modify(|process| process.input = Input::Read);
            }
        }
        self.end_moves();
    }

    fn end_moves(&mut self) {
        for (index, job) in self.jobs.iter_mut().enumerate() {
            let crowded_out = job.crowded_out(&mut self.nodes);
            for (pid, process) in job.processes.iter_mut().filter(|(_, process)| process.lost_at.is_none()) {
                let lacks_files =
                    |to| self.flows.iter().any(|flow| (flow.job, flow.to, flow.cargo) == (index, to, Cargo::Files));
                let is_ready = |it: &Move| {
                    it.bytes_left <= 0.0
                        && self.now >= it.not_before
                        && it.ticket <= job.tracing.done
                        && !lacks_files(it.to)
                };
                let is_over = |it: &mut Move| it.fails_at.map_or_else(|| is_ready(it), |at| self.now >= at);
                let Some(Move { to, fails_at, .. }) = process.moving.take_if(is_over) else { continue };
                let is_unlucky = self.cluster.failing_moves > 0.0 && self.random.f64() < self.cluster.failing_moves;
                let is_refused = is_unlucky || fails_at.is_none() && crowded_out.contains(pid);
                if fails_at.is_some() || is_refused {
                    job.events.push((*pid, if is_refused { Event::MoveFailed(to) } else { Event::Unreachable(to) }));
                    self.counts.failed_moves += 1;
                    continue;
                }
                if to == job.home && std::mem::take(&mut process.needs_home) {
                    self.counts.forced_returns += 1;
                }
                if process.input == Input::Crossing {
                    // The call is withdrawn, and made again in the new place.
                    process.input = Input::Unread;
                    self.flows.retain(|flow| (flow.job, flow.cargo) != (index, Cargo::Input(*pid)));
                }
                (process.node, process.paused_since, process.is_on_disk) = (to, None, false);
                (process.served, process.waited, process.queued) = (0.0, 0.0, 0.0);
                job.events.push((*pid, Event::Arrived(to)));
                (job.moves, self.counts.moves) = (job.moves + 1, self.counts.moves + 1);
            }
        }
    }
}
