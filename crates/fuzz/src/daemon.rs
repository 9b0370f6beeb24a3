//! What a daemon hears from a member that has turned hostile, and from any user of its own machine.

use std::time::Duration;

use roam_daemon::wire::{Datagram, Request, Response, Wanted};
use roam_protocol::local::Hello;
use roam_protocol::membership::{Member, Members};
use roam_protocol::placement::{Need, Report};
use roam_protocol::{JobKey, NodeId};
use roam_sched::node::{Limits, Node};

use crate::take;

const TURN: Duration = Duration::from_millis(300);

fn member(name: u8) -> Member {
    Member { node: NodeId(char::from(name).into()), address: ([0; 4], 0).into(), generation: 1 }
}

fn cluster() -> Members {
    let mut members = Members::new(member(0), 1);
    members.heard_from(&member(1));
    members.heard_from(&member(2));
    members
}

/// A series of messages, to a node that is also home to a job that wants cores.
pub fn messages(mut input: &[u8]) -> Option<()> {
    let _ = roam_net::frame::decode::<Hello>(input);
    let limits = Limits { slots: 2, reserve_cores: 0, total_bytes: 8 << 30, reserve_bytes: 1 << 30 };
    let (mut placer, mut members, mut now) = (Node::new(member(0).node, limits, 0, 1, 1), cluster(), Duration::ZERO);
    placer.set_need(JobKey([9; 16]), "ada", Need { cores: 2, waiting: 9, ..Need::default() });
    while let Some(reports) = hear(&mut input, now, &mut placer, &mut members) {
        now += TURN;
        reports.into_iter().for_each(|report| placer.hear(now, report));
        placer.tick(now, TURN, 0.0);
        placer.poll(now);
        placer.peer_reports.digest(1200);
        members.round(4 * now);
        members.take_changes();
    }
    (!now.is_zero()).then_some(())
}

fn hear(input: &mut &[u8], now: Duration, placer: &mut Node, members: &mut Members) -> Option<Vec<Report>> {
    Some(match take::<u8>(input)? % 3 {
        0 => match take(input)? {
            Datagram::Hints(hints) => {
                members.heard_from(&hints.from);
                hints.summary.iter().for_each(|summary| members.differences(summary).for_each(drop));
                hints.reports
            }
            Datagram::Records(entries) => {
                for (record, report) in entries {
                    members.merge(record);
                    report.into_iter().for_each(|report| placer.meet(now, report));
                }
                Vec::new()
            }
            _ => Vec::new(),
        },
        1 => match take(input)? {
            Request::Room { key, wanted, report, cpu, .. } => {
                let _ = cpu.fits(&cpu);
                let _ = match wanted {
                    Wanted::Grant(claim) => placer.ledger.claim(now, key, &report.node, claim).map(drop),
                    Wanted::Link => Ok(()),
                    Wanted::Reservation { memory_bytes, .. } => {
                        placer.ledger.reserve(now, key, &report.node, memory_bytes).map(drop)
                    }
                };
                vec![report]
            }
            _ => Vec::new(),
        },
        _ => match take(input)? {
            Response::Room(_, report) => vec![report],
            _ => Vec::new(),
        },
    })
}
