//! `roam doctor`: everything that a node needs, checked in turn, with the remedy for whatever is amiss. It changes nothing.

mod cluster;
mod machine;

use std::path::PathBuf;

use anyhow::Result;
use roam_net::enrolment::is_member;
use roam_protocol::listing::NodeRow;
use serde::Serialize;

use crate::{Settings, preflight};

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    Ok,
    /// roam works, but less well than it could.
    Warning,
    Failure,
}

#[derive(Serialize)]
pub struct Finding {
    pub check: &'static str,
    pub verdict: Verdict,
    pub text: String,
}

#[derive(Default)]
struct Findings {
    all: Vec<Finding>,
    check: &'static str,
}

/// `nodes` is what the daemon said when asked for them.
pub fn examine(config: Option<PathBuf>, nodes: Result<Vec<NodeRow>>) -> Result<Vec<Finding>> {
    let (mut found, flags) = (Findings::default(), Settings { config, ..Settings::default() });
    let read = flags.clone().with_file();
    match &read {
        Ok(settings) => match is_member(&settings.identity()).then(|| preflight::check(settings)) {
            Some(Err(error)) => found.about("settings").fail(format!("{error:#}")),
            _ => found.about("settings").ok(format!("{} has no mistake", settings.file().display())),
        },
        Err(error) => found.about("settings").fail(format!("{error:#}")),
    }
    let settings = read.unwrap_or(flags);
    machine::kernel(found.about("kernel"));
    machine::cgroups(found.about("cgroups"), &settings);
    machine::disks(found.about("disks"), &settings);
    machine::swap(found.about("swap"));
    machine::confinement(found.about("confinement"), &settings);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        machine::owner(found.about("owner"), &settings).await;
        machine::ports(found.about("ports"), &settings, nodes.is_ok()).await;
        let identity = cluster::certificate(found.about("certificate"), &settings);
        cluster::daemon(found.about("daemon"), &nodes);
        cluster::cpus(found.about("cpus"), nodes.as_deref().unwrap_or_default());
        if let Some(identity) = identity {
            cluster::peers(found.about("peers"), &settings, &identity, &nodes.unwrap_or_default()).await;
        }
    });
    Ok(found.all)
}

impl Findings {
    fn about(&mut self, check: &'static str) -> &mut Findings {
        self.check = check;
        self
    }

    fn ok(&mut self, text: impl Into<String>) {
        self.add(Verdict::Ok, text);
    }

    fn warn(&mut self, text: impl Into<String>) {
        self.add(Verdict::Warning, text);
    }

    fn fail(&mut self, text: impl Into<String>) {
        self.add(Verdict::Failure, text);
    }

    /// Says `text` if this check has found nothing else.
    fn or_ok(&mut self, text: impl Into<String>) {
        if self.all.last().is_none_or(|last| last.check != self.check) {
            self.ok(text);
        }
    }

    fn add(&mut self, verdict: Verdict, text: impl Into<String>) {
        self.all.push(Finding { check: self.check, verdict, text: text.into() });
    }
}
