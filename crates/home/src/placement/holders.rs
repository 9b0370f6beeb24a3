//! Which nodes keep the copies of a later image.

use std::sync::Arc;

use anyhow::{Context, ensure};
use roam_protocol::NodeId;
use roam_protocol::image::FileId;

use crate::hosts;
use crate::job::Job;
use crate::link::{Host, ImageCopy, StoredPages};
use crate::record::Record;

const COPIES: usize = 2;
/// Other hosts that are asked for a copy, before home keeps it.
const MOST_ASKED: usize = 4;

/// Adds to `copies` until they are enough. Only hosts that the job already has are asked, those with the fewest images first,
/// and not the one on which the process runs. One copy at home is as good as two.
pub async fn spread(
    job: &Arc<Job>,
    source: &ImageCopy,
    file: FileId,
    own_host: &NodeId,
    mut copies: Vec<Arc<ImageCopy>>,
) -> anyhow::Result<Vec<Arc<ImageCopy>>> {
    let taken = Vec::from_iter(copies.iter().map(|copy| copy.node()).chain([source.node(), own_host, job.home()]));
    let is_other = |host: &&Arc<Host>| !taken.contains(&&host.peer.node) && !host.holder.is_draining();
    let mut others: Vec<_> = job.hosts.borrow().values().filter(is_other).cloned().collect();
    others.sort_by_key(|host| host.holder.image_count());
    others.truncate(if copies.len() + others.len() < COPIES { 0 } else { MOST_ASKED });
    for host in others {
        let mut copy = source.copy_to(&host, file);
        if copy.confirmed(file.len).await.is_ok() {
            copies.push(copy.into());
        }
        if copies.len() >= COPIES {
            return Ok(copies);
        }
    }
    ensure!(source.node() != job.home(), "it is on its way home");
    let home = hosts::reserve(job, Some(job.home().clone()), None, 0).await.context("no room at home")?;
    let mut copy = source.copy_to(&home.host, file);
    copy.confirmed(file.len).await.map(|_| vec![copy.into()])
}

/// Puts another copy in the place of the one on `leaving`, if there is one. Failing that, it stays only if it is the last.
pub async fn replace(job: &Arc<Job>, record: &Record, stored: &StoredPages, leaving: &NodeId) -> anyhow::Result<()> {
    let _turn = stored.replacing.lock().await;
    let (old, rest): (Vec<_>, Vec<_>) = stored.left().into_iter().partition(|copy| copy.node() == leaving);
    let Some(old) = old.first() else { return Ok(()) };
    match spread(job, old, stored.file, &job.node_of(record), rest.clone()).await {
        Ok(copies) => stored.set_copies(copies),
        Err(_) if rest.iter().any(|copy| copy.is_safe()) => old.forget(),
        Err(error) => return Err(error),
    }
    Ok(())
}
