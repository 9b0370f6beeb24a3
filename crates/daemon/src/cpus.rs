//! The kinds of CPU in the cluster, and which of them can take this home's processes.
//!
//! Gossip carries only a tag for each node's class. A listing asks one node of each new tag what that stands for.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use roam_protocol::Peer;
use roam_protocol::cpu::{Class, Cpu, Features};

use crate::Daemon;
use crate::peers::{Request, Response};

/// From the one that hides least.
pub const BASELINES: [&str; 5] = ["native", "x86-64-v4", "x86-64-v3", "x86-64-v2", "x86-64"];
const PATIENCE: Duration = Duration::from_secs(2);
/// How many tags one listing asks about.
const MOST_ASKED: usize = 64;

pub struct Cpus {
    classes: RefCell<HashMap<u32, Class>>,
    /// What this home's jobs would be shown under each baseline, if it can have one.
    shown_under: Vec<(&'static str, Class)>,
}

impl Cpus {
    pub fn new(own: &Cpu) -> Cpus {
        let shown = |baseline| (baseline, own.clone().shown(Some(features(baseline))).class());
        Cpus {
            classes: RefCell::new([(own.class().tag(), own.class())].into()),
            shown_under: BASELINES.into_iter().filter(|_| own.faults).map(shown).collect(),
        }
    }

    pub fn class(&self, tag: u32) -> Option<Class> {
        self.classes.borrow().get(&tag).copied()
    }

    /// Those under which this home's processes could run on `host`.
    pub fn baselines_for(&self, host: &Class) -> Vec<String> {
        let fitting = self.shown_under.iter().filter(|(_, shown)| shown.fits(host).is_ok());
        fitting.map(|(baseline, _)| baseline.to_string()).collect()
    }
}

/// Like `AMD x86-64-v4`.
pub fn describe(class: &Class) -> String {
    let level = BASELINES[1..].iter().find(|level| class.features.includes(features(level)));
    format!("{} {}", class.make(), level.unwrap_or(&"x86-64"))
}

fn features(baseline: &str) -> Features {
    baseline.parse().expect("it is a level")
}

impl Daemon {
    pub async fn learn_cpus(&self) {
        let answers = join_all(self.nodes_of_new_tags().into_iter().take(MOST_ASKED).map(async |(tag, peer)| {
            match self.ask_peer(&peer, &Request::Cpu, PATIENCE).await {
                Ok(Response::Cpu(class)) => Some((tag, class)),
                _ => None,
            }
        }));
        let answers = answers.await;
        self.cpus.classes.borrow_mut().extend(answers.into_iter().flatten());
    }

    /// Any one for each tag, since some may not answer. Forgets the tags that no node has any more.
    fn nodes_of_new_tags(&self) -> HashMap<u32, Peer> {
        let (members, placer) = (self.gossip.members.borrow(), self.placing.node.borrow());
        let tagged =
            members.up().filter_map(|member| Some((placer.peer_reports.get(&member.node)?.cpu, member.peer())));
        let mut tagged: Vec<_> = tagged.collect();
        tagged.shuffle(&mut self.gossip.random.borrow_mut());
        let (mut peers, own): (HashMap<_, _>, _) = (tagged.into_iter().collect(), self.spec.cpu.class().tag());
        self.cpus.classes.borrow_mut().retain(|tag, _| peers.remove(tag).is_some() || *tag == own);
        peers
    }
}
