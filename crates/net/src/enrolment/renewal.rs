//! Certificates that expire, in a cluster that has chosen so, and their renewal by the first machine.
//!
//! A renewed certificate has the same name and key, so a revocation covers all that a node has ever had.

use std::os::fd::OwnedFd;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow, ensure};
use roam_protocol::{NodeId, Peer};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::task::spawn_blocking;

use super::Authority;
use super::credentials::{PUBLIC, write_file};
use crate::charter::{Fingerprint, Holder};
use crate::frame;
use crate::identity::{CERTIFICATE_FILE, Identity, read_pem};
use crate::link::{self, Door, in_time};

const SCHEME: &str = "roam-term:";
const ANSWER_LIMIT_BYTES: usize = 16 << 10;

/// How long a certificate lasts, and who renews it. It is written in the certificate, as a URI among its names.
#[derive(Clone, Debug, PartialEq)]
pub struct Term {
    pub expires: SystemTime,
    pub lifetime: Duration,
    pub first_node: NodeId,
}

impl Term {
    pub(crate) fn of(certificate: &CertificateDer) -> Option<Term> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let mut words = certificate.valid_uri_names().find_map(|uri| uri.strip_prefix(SCHEME))?.split(':');
        let mut seconds = || words.next()?.parse().ok().map(Duration::from_secs);
        let (expires, lifetime) = (UNIX_EPOCH.checked_add(seconds()?)?, seconds()?);
        Some(Term { expires, lifetime, first_node: NodeId(words.next()?.to_owned()) })
    }

    pub(super) fn uri(&self) -> String {
        let expires = self.expires.duration_since(UNIX_EPOCH).unwrap_or_default();
        format!("{SCHEME}{}:{}:{}", expires.as_secs(), self.lifetime.as_secs(), self.first_node)
    }

    pub fn left(&self) -> Duration {
        self.expires.duration_since(SystemTime::now()).unwrap_or_default()
    }

    /// How often a renewal is tried.
    pub fn check_period(&self) -> Duration {
        (self.lifetime / 40).min(Duration::from_hours(1))
    }

    /// From half way, so that either machine may be off for nearly half a lifetime.
    pub fn is_due(&self) -> bool {
        self.left() < self.lifetime / 2
    }
}

/// Gets this node a new certificate: from `first`, or by itself if it is the first machine.
pub async fn renew(identity: &Identity, first: Option<&Peer>) -> Result<()> {
    let pem = match first {
        Some(first) => {
            let mut stream = link::dial(identity, first, Door::Renewal).await?;
            let answer = in_time(frame::read::<Result<String, String>>(&mut stream, ANSWER_LIMIT_BYTES)).await?;
            answer.map_err(|refusal| anyhow!(refusal))?
        }
        None => reissue(identity, None).await?,
    };
    let (path, new) = (identity.folder.join(CERTIFICATE_FILE), CertificateDer::from_pem_slice(pem.as_bytes())?);
    let install = move || {
        ensure!(Fingerprint::of(&new) == Fingerprint::of(&read_pem(&path)?), "the new certificate is another node's");
        ensure!(Term::of(&new).is_some_and(|term| !term.is_due()), "the first machine's clock is behind this one's");
        Ok(write_file(&path, PUBLIC, pem.as_bytes())?)
    };
    spawn_blocking(install).await?
}

/// Answers a member that has knocked for a renewal.
pub async fn grant_renewal(identity: &Identity, socket: OwnedFd) -> Result<()> {
    let (mut stream, _) = link::accept(identity, socket).await?;
    let renewed = reissue(identity, Some(link::holder_of(&stream)?)).await.map_err(|error| format!("{error:#}"));
    Ok(in_time(frame::write(&mut stream, &renewed)).await?)
}

/// For `asker`, or else for the first machine itself. Not on the daemon's thread, since it waits for the disk.
async fn reissue(first: &Identity, asker: Option<Holder>) -> Result<String> {
    let folder = first.folder.clone();
    let renew = move || {
        let authority = Authority::open(&folder)?;
        authority.renew(&asker.map_or_else(|| authority.own_holder(), Ok)?)
    };
    spawn_blocking(renew).await?
}
