//! Two members compare their charters, after which each has the revocations of both. It is the same in every protocol.
//!
//! The one that is called gives its longest branch, and either may hang up there. Otherwise the caller gives all its
//! branches, and gets a receipt.

use std::io;

use anyhow::Result;
use roam_protocol::{NodeId, Peer};
use serde::{Deserialize, Serialize};

use super::authority::check_name;
use crate::charter::{Holder, LIMIT_BYTES, SignedCharter};
use crate::frame;
use crate::identity::Identity;
use crate::link::{self, Door, Stream, in_time};

const BRANCHES_LIMIT_BYTES: usize = 4 * LIMIT_BYTES;

#[derive(Serialize, Deserialize)]
pub struct Receipt {
    pub branches: Vec<SignedCharter>,
    /// Whether they would outlast a restart there.
    pub is_saved: bool,
    /// The nodes that it has met, some of which a first machine that was restored may not know.
    pub met: Vec<NodeId>,
}

/// What a caller has found out about the other node.
pub struct Compared {
    pub holder: Holder,
    /// Whether it has all that the caller has.
    pub is_abreast: bool,
    pub is_saved: bool,
    pub met: Vec<NodeId>,
}

/// What this node learns is held, but not saved.
pub async fn compare(identity: &Identity, peer: &Peer) -> Result<Compared> {
    let (register, mut stream) = (identity.register(), link::dial_even_revoked(identity, peer, Door::Charter).await?);
    let holder = link::holder_of(&stream)?;
    let longest = vec![in_time(frame::read(&mut stream, LIMIT_BYTES)).await?];
    // The authority has signed it, and a node that is revoked by now may be the only one to have it.
    register.hold(longest.clone())?;
    let (mut stream, _) = link::identify(stream)?;
    let receipt = in_time(async {
        frame::write(&mut stream, &register.branches()).await?;
        frame::read(&mut stream, BRANCHES_LIMIT_BYTES).await
    });
    let Receipt { branches, is_saved, mut met } = match receipt.await {
        Err(error) if link::hung_up(&error) => Receipt { branches: longest, is_saved: true, met: Vec::new() },
        receipt => receipt?,
    };
    met.retain(|node| check_name(node).is_ok());
    let is_abreast = register.hold(branches)? == register.current().edition();
    Ok(Compared { holder, is_abreast, is_saved, met })
}

/// The part of the node that is called. `take_up` gets the caller's branches.
pub async fn answer_comparison(
    identity: &Identity,
    mut stream: Stream,
    take_up: impl AsyncFnOnce(Vec<SignedCharter>) -> Result<Receipt>,
) -> io::Result<()> {
    in_time(async {
        frame::write(&mut stream, &identity.register().signed()).await?;
        let receipt = take_up(frame::read(&mut stream, BRANCHES_LIMIT_BYTES).await?).await;
        frame::write(&mut stream, &receipt.map_err(io::Error::other)?).await
    })
    .await
}
