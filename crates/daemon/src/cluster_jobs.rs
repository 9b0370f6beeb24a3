//! `roam jobs --cluster`: asking every home for its jobs, and answering that question.
//!
//! A home cannot tell who asks at another node. So it gives a command line only to a node that could read it anyway: one
//! that has hosted the job, and the first node, which keeps the authority. That node shows it to its root and the job's user.

use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use roam_net::frame;
use roam_net::link::{self, Door};
use roam_protocol::listing::JobRow;
use roam_protocol::local::Reply;
use roam_protocol::{NodeId, Peer};
use tokio::time::timeout;

use crate::Daemon;
use crate::commands::{Caller, HIDDEN};
use crate::peers::{Request, Response};

/// For all listings together.
pub const CONNECTION_LIMIT: usize = 64;
/// A home waits 3 s for a keeper that does not answer.
const PATIENCE: Duration = Duration::from_secs(6);
/// The homes share this equally. One that has more to tell leaves out the oldest of its jobs that have ended.
const LISTING_LIMIT_BYTES: usize = 32 << 20;
const HOME_LIMIT_BYTES: usize = 4 << 20;
/// Room for what a response has besides its rows.
const ENVELOPE_BYTES: usize = 16;

impl Daemon {
    pub async fn cluster_jobs(&self, caller: Caller) -> Reply {
        let members = || self.gossip.members.borrow();
        let homes: Vec<_> = members().up().map(|member| member.peer()).collect();
        let mut silent = self.roster.names();
        silent.retain(|node| node != self.node() && !members().is_up(node));
        let limit_bytes = (LISTING_LIMIT_BYTES / homes.len().max(1)).min(HOME_LIMIT_BYTES);
        let (own, answers, name) = tokio::join!(
            self.jobs(Some(caller.uid)),
            join_all(homes.iter().map(|home| self.ask_for_jobs(home, limit_bytes))),
            self.users.name(caller.account)
        );
        let mut jobs: Vec<_> = own.into_iter().map(|job| caller.view_job(job)).collect();
        for (Peer { node, .. }, answer) in homes.into_iter().zip(answers) {
            let Ok(rows) = answer else {
                silent.push(node);
                continue;
            };
            // Nodes share no user IDs. As in fair shares, a researcher is known by name.
            let may_see = |row: &JobRow| caller.uid == 0 || (caller.uid == caller.account && row.user == name);
            jobs.extend(rows.into_iter().map(|row| {
                let command = if may_see(&row) { row.command } else { HIDDEN.to_owned() };
                JobRow { home: Some(node.clone()), command, ..row }
            }));
        }
        jobs.sort_by(|one, other| one.started.total_cmp(&other.started));
        Reply::ClusterJobs { jobs, silent }
    }

    /// On a connection of its own, since claims must not queue behind it.
    async fn ask_for_jobs(&self, home: &Peer, limit_bytes: usize) -> io::Result<Vec<JobRow>> {
        let _turn = self.peers.listings.acquire().await;
        let ask = async {
            let mut stream = link::dial(&self.identity, home, Door::Daemon).await?;
            frame::write(&mut stream, &Request::Jobs { limit_bytes }).await?;
            match frame::read(&mut stream, limit_bytes + ENVELOPE_BYTES).await? {
                Response::Jobs(rows) => Ok(rows),
                _ => Err(io::Error::other("it answered out of turn")),
            }
        };
        timeout(PATIENCE, ask).await?
    }

    pub async fn jobs_for(&self, asker: &NodeId, limit_bytes: usize) -> Vec<JobRow> {
        let is_first_node = self.identity.register().first_node().as_ref() == Some(asker);
        let mut rows: Vec<_> = self.jobs(None).await.into_iter().map(|(_, row)| row).collect();
        let last_of_namesake = self.last_job_of_namesake(asker);
        let has_hosted = |row: &JobRow| row.job > last_of_namesake && row.hosts.contains(asker);
        rows.iter_mut()
            .filter(|row| !is_first_node && !has_hosted(row))
            .for_each(|row| row.command = HIDDEN.to_owned());
        rows.sort_by_key(|row| std::cmp::Reverse((row.running, row.job)));
        let mut bytes = 0;
        rows.retain(|row| {
            bytes += frame::encode(row).map_or(0, |frame| frame.len());
            bytes <= limit_bytes.min(HOME_LIMIT_BYTES)
        });
        rows
    }
}
