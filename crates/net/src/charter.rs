//! The charter: which certificates are revoked, and the keys of gossip. The authority signs it, and any member may
//! pass it on to any other that it does not shut out.
//!
//! Each revocation makes a new edition with a new key, since the revoked node knows the old one.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use rcgen::{KeyPair, SigningKey};
use roam_os::credentials::as_node;
use roam_protocol::NodeId;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::enrolment::credentials::{SECRET, write_file};
use crate::reread::Rereader;

const REVOCATION_LIMIT: usize = 4096;
/// A signed charter with that many fits in this.
pub const LIMIT_BYTES: usize = 1 << 20;
/// Keeps a charter's signature from ever being a certificate's.
const PURPOSE: &[u8] = b"roam charter\0";
/// How long a process may act on its copy before it looks at the file again.
const FRESH: Duration = Duration::from_millis(250);

pub type GossipKey = [u8; 32];

/// Names a member by its name and key. The bytes of its certificate would not do: they change when it is renewed, and
/// anyone can turn a signature into another that is as good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 32]);

impl Fingerprint {
    pub fn of(certificate: &CertificateDer) -> Self {
        let read = webpki::EndEntityCert::try_from(certificate).ok();
        let parts = read.map(|read| [read.subject(), &read.subject_public_key_info()].concat());
        Self(blake3::hash(parts.as_deref().unwrap_or(certificate)).into())
    }
}

#[derive(Serialize, Deserialize)]
pub struct Charter {
    first_key: GossipKey,
    revocations: Vec<Revocation>,
}

#[derive(Serialize, Deserialize)]
struct Revocation {
    node: NodeId,
    certificate: Fingerprint,
    next_key: GossipKey,
}

impl Charter {
    pub(crate) fn first() -> Self {
        Self { first_key: crate::random_bytes(), revocations: Vec::new() }
    }

    pub fn edition(&self) -> u16 {
        self.revocations.len() as u16
    }

    /// In the order of the editions.
    pub fn revoked(&self) -> impl Iterator<Item = &NodeId> {
        self.revocations.iter().map(|revocation| &revocation.node)
    }

    pub(crate) fn bars(&self, certificate: Fingerprint) -> bool {
        self.revocations.iter().any(|revocation| revocation.certificate == certificate)
    }

    pub(crate) fn first_key(&self) -> &GossipKey {
        &self.first_key
    }

    /// The key of this edition or an earlier one.
    pub(crate) fn key(&self, edition: u16) -> Option<&GossipKey> {
        let Some(index) = edition.checked_sub(1) else { return Some(&self.first_key) };
        self.revocations.get(usize::from(index)).map(|revocation| &revocation.next_key)
    }

    pub(crate) fn revoke(&mut self, node: NodeId, certificate: Fingerprint) -> Result<()> {
        ensure!(self.revocations.len() < REVOCATION_LIMIT, "the cluster can revoke no more nodes; found a new one");
        self.revocations.push(Revocation { node, certificate, next_key: crate::random_bytes() });
        Ok(())
    }

    pub(crate) fn sign(&self, key: &KeyPair) -> Result<SignedCharter> {
        let text = postcard::to_stdvec(self)?;
        Ok(SignedCharter { signature: key.sign(&[PURPOSE, &text].concat())?, text })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SignedCharter {
    text: Vec<u8>,
    signature: Vec<u8>,
}

impl SignedCharter {
    pub(crate) fn load(path: &Path) -> Result<Self> {
        let load = || anyhow::Ok(postcard::from_bytes(&as_node(|| fs::read(path))?)?);
        load().with_context(|| format!("reading {}", path.display()))
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a charter is plain data")
    }

    /// Only for one from this node's own disk, or that has been verified.
    pub(crate) fn read(&self) -> Result<Charter> {
        postcard::from_bytes(&self.text).context("the charter is malformed")
    }

    fn verify(&self, authority: &CertificateDer) -> Result<Charter> {
        let (signer, signed) = (webpki::EndEntityCert::try_from(authority)?, [PURPOSE, &self.text].concat());
        let verdict = signer.verify_signature(webpki::ring::ECDSA_P256_SHA256, &signed, &self.signature);
        verdict.map_err(|_| anyhow!("the charter is not signed by this cluster's authority"))?;
        self.read()
    }
}

/// A node's charter as one of its processes sees it. They share it through its file, so that keepers and runners need
/// no word from the daemon.
pub struct Register {
    path: PathBuf,
    authority: CertificateDer<'static>,
    copy: Arc<Mutex<Copy>>,
    /// Held while the file is written, so that an earlier edition never replaces a later one.
    saving: Mutex<()>,
    pub(crate) rereader: Rereader,
}

struct Copy {
    signed: SignedCharter,
    charter: Arc<Charter>,
    /// When the file was last looked at, and its inode and length then.
    looked: Instant,
    version: Option<(u64, u64)>,
}

impl Register {
    pub(crate) fn open(path: PathBuf, authority: CertificateDer<'static>) -> Result<Self> {
        let (version, signed) = (version_of(&path), SignedCharter::load(&path)?);
        let copy = Copy { charter: Arc::new(signed.read()?), signed, looked: Instant::now(), version };
        Ok(Self {
            path,
            authority,
            copy: Arc::new(Mutex::new(copy)),
            saving: Mutex::default(),
            rereader: Rereader::default(),
        })
    }

    /// The node that keeps the authority, if the authority's certificate names it.
    pub fn first_node(&self) -> Option<NodeId> {
        crate::identity::named_in(&self.authority).ok()
    }

    pub fn current(&self) -> Arc<Charter> {
        self.fresh().charter.clone()
    }

    pub fn signed(&self) -> SignedCharter {
        self.fresh().signed.clone()
    }

    /// Takes up a charter from another node, if it is genuine and newer. It holds here even if it cannot be saved.
    /// This waits for the disk.
    pub fn adopt(&self, signed: SignedCharter) -> Result<()> {
        let charter = signed.verify(&self.authority)?;
        let is_newer = self.fresh().advance(signed, charter);
        if is_newer {
            let _saving = self.saving.lock().expect("never poisoned");
            write_file(&self.path, SECRET, &self.signed().to_bytes())?;
        }
        Ok(())
    }

    fn fresh(&self) -> MutexGuard<'_, Copy> {
        let lock = || self.copy.lock().expect("never poisoned");
        let mut copy = lock();
        if copy.looked.elapsed() < FRESH {
            return copy;
        }
        copy.looked = Instant::now();
        let (known, path, shared) = (copy.version, self.path.clone(), self.copy.clone());
        drop(copy);
        self.rereader.run(move || {
            let version = version_of(&path);
            if version != known
                && let Ok(signed) = SignedCharter::load(&path)
                && let Ok(charter) = signed.read()
            {
                let mut copy = shared.lock().expect("never poisoned");
                copy.version = version;
                copy.advance(signed, charter);
            }
        });
        lock()
    }
}

impl Copy {
    fn advance(&mut self, signed: SignedCharter, charter: Charter) -> bool {
        let is_newer = charter.edition() > self.charter.edition();
        if is_newer {
            (self.signed, self.charter) = (signed, Arc::new(charter));
        }
        is_newer
    }
}

fn version_of(path: &Path) -> Option<(u64, u64)> {
    as_node(|| fs::metadata(path)).ok().map(|status| (status.ino(), status.len()))
}
