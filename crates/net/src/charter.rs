//! The charter: which certificates are revoked, and the keys of gossip. The authority signs it, and any member may
//! pass it on to any other that it does not shut out.
//!
//! Each revocation makes a new edition with a new key, since the revoked node knows the old one.
//!
//! An authority that was restored from a backup may sign a charter that lacks what it has signed before. So a node keeps
//! every *branch* that no other contains, and heeds their union. That is the same in whatever order they came.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use rcgen::{KeyPair, SigningKey};
use roam_protocol::NodeId;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::enrolment::Term;

const REVOCATION_LIMIT: usize = 4096;
/// Each takes a restore of the first machine, which makes one of them again as soon as it sees several.
const BRANCH_LIMIT: usize = 64;
/// A signed charter with the most revocations fits in this.
pub const LIMIT_BYTES: usize = 1 << 20;
/// Keeps a charter's signature from ever being a certificate's.
const PURPOSE: &[u8] = b"roam charter\0";
/// Begins the URI, among a certificate's names, that has [`Holder::enrolled`].
pub(crate) const ENROLLED_SCHEME: &str = "roam-enrolled:";

pub type GossipKey = [u8; 32];

/// Names a member by its name and key. The bytes of its certificate would not do: they change when it is renewed, and
/// anyone can turn a signature into another that is as good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint([u8; 32]);

impl Fingerprint {
    const UNKNOWN: Self = Self([0; 32]);

    pub fn of(certificate: &CertificateDer) -> Self {
        let read = webpki::EndEntityCert::try_from(certificate).ok();
        let parts = read.map(|read| [read.subject(), &read.subject_public_key_info()].concat());
        Self(blake3::hash(parts.as_deref().unwrap_or(certificate)).into())
    }
}

/// What a certificate says of its node. Whether to believe it is for the handshake to say.
pub struct Holder {
    pub node: NodeId,
    pub fingerprint: Fingerprint,
    pub term: Option<Term>,
    /// Orders the holders of one name and its revocations. A renewal keeps it. It is 0 if the certificate does not say.
    pub(crate) enrolled: u64,
    pub(crate) certificate: CertificateDer<'static>,
}

impl Holder {
    pub(crate) fn of(certificate: &CertificateDer) -> io::Result<Self> {
        let read = webpki::EndEntityCert::try_from(certificate).map_err(io::Error::other)?;
        let enrolled = read.valid_uri_names().find_map(|uri| uri.strip_prefix(ENROLLED_SCHEME)?.parse().ok());
        Ok(Self {
            node: crate::identity::named_in(certificate)?,
            fingerprint: Fingerprint::of(certificate),
            term: Term::of(certificate),
            enrolled: enrolled.unwrap_or(0),
            certificate: certificate.clone().into_owned(),
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Charter {
    first_key: GossipKey,
    revocations: Vec<Revocation>,
    /// The latest key, in a union of several branches. Each of theirs may be known to a node that another has revoked.
    #[serde(skip)]
    joint_key: Option<GossipKey>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Revocation {
    node: NodeId,
    certificate: Fingerprint,
    /// Being random, it also tells this entry from all others.
    next_key: GossipKey,
    /// All that were enrolled under the name before this are barred too, for the authority may have lost their record.
    /// These are written after the rest of the charter, and may be absent.
    #[serde(skip)]
    enrolled_before: u64,
}

impl Charter {
    pub(crate) fn first() -> Self {
        Self::with_key(crate::random_bytes())
    }

    fn with_key(first_key: GossipKey) -> Self {
        Self { first_key, revocations: Vec::new(), joint_key: None }
    }

    /// It grows with each change of a node's charter. Two nodes with the same number may still differ.
    pub fn edition(&self) -> u16 {
        self.revocations.len() as u16
    }

    pub fn is_branched(&self) -> bool {
        self.joint_key.is_some()
    }

    /// The name may have a new holder since.
    pub fn has_revoked(&self, node: &NodeId) -> bool {
        self.last_revocation_of(node).is_some()
    }

    pub fn revoked_after(&self, edition: u16) -> impl Iterator<Item = &NodeId> {
        self.revocations.iter().skip(edition.into()).map(|revocation| &revocation.node)
    }

    pub fn revoked_since(&self, earlier: &Charter) -> impl Iterator<Item = &NodeId> {
        let whom = |revocation: &Revocation| (revocation.certificate, revocation.enrolled_before);
        let mut known: HashSet<_> = earlier.revocations.iter().map(whom).collect();
        self.revocations.iter().filter(move |it| known.insert(whom(it))).map(|revocation| &revocation.node)
    }

    /// In the order of [`Holder::enrolled`].
    pub(crate) fn last_revocation_of(&self, node: &NodeId) -> Option<u64> {
        self.revocations.iter().filter(|it| it.node == *node).map(|revocation| revocation.enrolled_before).max()
    }

    pub(crate) fn bars(&self, holder: &Holder) -> bool {
        self.revocations.iter().any(|revocation| {
            let is_earlier = revocation.node == holder.node && holder.enrolled < revocation.enrolled_before;
            // A certificate that does not say when it was given may be that of the name's next holder.
            revocation.certificate == holder.fingerprint
                || is_earlier && (holder.enrolled > 0 || revocation.certificate == Fingerprint::UNKNOWN)
        })
    }

    pub(crate) fn first_key(&self) -> &GossipKey {
        &self.first_key
    }

    /// The key of this edition or an earlier one.
    pub(crate) fn key(&self, edition: u16) -> Option<&GossipKey> {
        let Some(index) = edition.checked_sub(1) else { return Some(&self.first_key) };
        let joint = self.joint_key.as_ref().filter(|_| edition == self.edition());
        joint.or(self.revocations.get(usize::from(index)).map(|revocation| &revocation.next_key))
    }

    /// Whether a node with this charter can read the gossip of one with that, and so tell it that it is behind.
    pub fn follows(&self, earlier: &Charter) -> bool {
        self.key(earlier.edition()) == earlier.key(earlier.edition())
    }

    /// `certificate` is that of the name's holder, if it is known.
    pub(crate) fn revoking(&self, node: NodeId, certificate: Option<Fingerprint>, now: u64) -> Result<Self> {
        let certificate = certificate.unwrap_or(Fingerprint::UNKNOWN);
        self.followed_by(Revocation { node, certificate, next_key: crate::random_bytes(), enrolled_before: now })
    }

    /// The same revocations under a new key.
    pub(crate) fn rekeyed(&self) -> Result<Self> {
        let last = self.revocations.last().context("no node has been revoked")?;
        self.followed_by(Revocation { next_key: crate::random_bytes(), ..last.clone() })
    }

    fn followed_by(&self, revocation: Revocation) -> Result<Self> {
        ensure!(self.revocations.len() < REVOCATION_LIMIT, "the cluster can revoke no more nodes; found a new one");
        Ok(Self { revocations: [&self.revocations[..], &[revocation]].concat(), ..Self::with_key(self.first_key) })
    }

    fn keys(&self) -> impl Iterator<Item = GossipKey> {
        self.revocations.iter().map(|revocation| revocation.next_key)
    }

    /// Of signed ones. Each is a whole earlier union and one new entry, so whoever has that entry has the rest.
    fn contains(&self, other: &Charter) -> bool {
        other.revocations.last().is_none_or(|last| self.keys().any(|key| key == last.next_key))
    }

    pub(crate) fn sign(&self, key: &KeyPair) -> Result<SignedCharter> {
        let bounds: Vec<_> = self.revocations.iter().map(|revocation| revocation.enrolled_before).collect();
        let text = postcard::to_stdvec(&(self, bounds))?;
        Ok(SignedCharter { signature: key.sign(&[PURPOSE, &text].concat())?, text })
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SignedCharter {
    text: Vec<u8>,
    signature: Vec<u8>,
}

impl SignedCharter {
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a charter is plain data")
    }

    fn read_unverified(&self) -> Result<Charter> {
        let (mut charter, rest): (Charter, _) =
            postcard::take_from_bytes(&self.text).context("the charter is malformed")?;
        let bounds: Vec<u64> = postcard::from_bytes(rest).unwrap_or_default();
        charter.revocations.iter_mut().zip(bounds).for_each(|(revocation, bound)| revocation.enrolled_before = bound);
        Ok(charter)
    }

    pub(crate) fn verify(&self, authority: &CertificateDer) -> Result<Charter> {
        let (signer, signed) = (webpki::EndEntityCert::try_from(authority)?, [PURPOSE, &self.text].concat());
        let verdict = signer.verify_signature(webpki::ring::ECDSA_P256_SHA256, &signed, &self.signature);
        verdict.map_err(|_| anyhow!("the charter is not signed by this cluster's authority"))?;
        self.read_unverified()
    }
}

/// Genuine charters of which none contains another, the longest first.
pub(crate) struct Branches {
    each: Vec<(SignedCharter, Charter)>,
    union: Arc<Charter>,
}

impl Branches {
    /// Takes only the first key from this node's own stored charter. That is enough to ask a member for a genuine one.
    pub fn none_of(stored: &SignedCharter) -> Result<Self> {
        Ok(Self { each: Vec::new(), union: Arc::new(Charter::with_key(stored.read_unverified()?.first_key)) })
    }

    pub fn union(&self) -> &Arc<Charter> {
        &self.union
    }

    pub fn signed(&self) -> Vec<SignedCharter> {
        self.each.iter().map(|(signed, _)| signed.clone()).collect()
    }

    /// Adds all or none. Returns the edition that they make by themselves.
    pub fn add(&mut self, offered: Vec<SignedCharter>, authority: &CertificateDer) -> Result<u16> {
        ensure!(offered.len() <= BRANCH_LIMIT, "the charter has too many branches");
        let charters = offered.iter().map(|signed| signed.verify(authority)).collect::<Result<Vec<_>>>()?;
        let edition = charters.iter().flat_map(Charter::keys).collect::<HashSet<_>>().len() as u16;
        for (signed, charter) in offered.into_iter().zip(charters) {
            if !self.each.iter().any(|(_, held)| held.contains(&charter)) {
                self.each.retain(|(_, held)| !charter.contains(held));
                self.each.push((signed, charter));
                self.unite();
            }
        }
        Ok(edition)
    }

    fn unite(&mut self) {
        self.each.sort_by_key(|(_, charter)| (Reverse(charter.edition()), charter.keys().last()));
        let (mut union, mut seen) = (Charter::with_key(self.each[0].1.first_key), HashSet::new());
        let all = self.each.iter().flat_map(|(_, charter)| &charter.revocations);
        union.revocations = all.filter(|revocation| seen.insert(revocation.next_key)).cloned().collect();
        if self.each.len() > 1 {
            let keys: Vec<_> = union.keys().flatten().collect();
            union.joint_key = Some(blake3::derive_key("roam joint gossip key", &keys));
        }
        self.union = Arc::new(union);
    }
}
