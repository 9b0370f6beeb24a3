//! The cluster's root of trust: the key that signs certificates and charters, and the record of who holds which name.

use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair};
use rcgen::{PublicKeyData, SanType, SignatureAlgorithm};
use roam_protocol::NodeId;
use rustls::pki_types::CertificateDer;

use super::Term;
use super::credentials::{Credentials, PUBLIC, SECRET, check_room, flush, is_member, write_file};
use crate::charter::{Charter, Fingerprint, SignedCharter};
use crate::identity::{self, AUTHORITY_FILE, CERTIFICATE_FILE, CHARTER_FILE, read_pem};

/// Inside the first node's identity folder.
const FOLDER: &str = "authority";
const KEY_FILE: &str = "ca.key";
/// Has the certificate of each member, under its name.
const MEMBERS: &str = "members";
pub(super) const INVITATIONS: &str = "invitations";
const NAME_LIMIT: usize = 63;
const LIFETIMES: Range<Duration> = Duration::from_secs(10)..Duration::from_hours(101 * 365 * 24);
pub(super) const POINT_BYTES: usize = 65;

pub struct Authority {
    /// The identity folder of the node that keeps it.
    pub(super) identity: PathBuf,
    issuer: Issuer<'static, KeyPair>,
    /// That of the first node's own certificate, which all others follow.
    term: Option<Term>,
}

/// A node's public key, as a point of P-256.
pub(super) struct PublicKey<'a>(pub &'a [u8]);

impl Authority {
    /// Founds a new cluster, whose first member is `node` with its identity in `folder`.
    pub fn found(node: &NodeId, folder: impl AsRef<Path>) -> Result<Self> {
        Self::found_with(node, folder.as_ref(), None)
    }

    /// With a `lifetime`, its members' certificates expire unless they are renewed.
    pub fn found_with(node: &NodeId, folder: &Path, lifetime: Option<Duration>) -> Result<Self> {
        ensure!(lifetime.is_none_or(|time| LIFETIMES.contains(&time)), "a lifetime must be from 10 s to 100 years");
        check_name(node)?;
        ensure!(!is_member(folder), "this machine is in a cluster already; its identity is in {}", folder.display());
        let (key, own) = (new_key()?, folder.join(FOLDER));
        check_room(folder)?;
        for part in [MEMBERS, INVITATIONS].map(|name| own.join(name)) {
            // Either may be left from an earlier cluster.
            let _ = fs::remove_dir_all(&part);
            let made = DirBuilder::new().recursive(true).mode(0o700).create(&part);
            made.with_context(|| format!("making {}", part.display()))?;
        }
        write_file(&own.join(KEY_FILE), SECRET, key.serialize_pem().as_bytes())?;
        let mut root = parameters();
        root.subject_alt_names.push(SanType::DnsName(identity::server_name(node)?.to_str().as_ref().try_into()?));
        write_file(&folder.join(AUTHORITY_FILE), PUBLIC, root.self_signed(&key)?.pem().as_bytes())?;
        write_file(&folder.join(CHARTER_FILE), SECRET, &Charter::first().sign(&key)?.to_bytes())?;
        let term = lifetime.map(|lifetime| Term { expires: SystemTime::now(), lifetime, first_node: node.clone() });
        let authority = Self { identity: folder.to_owned(), issuer: Issuer::new(parameters(), key), term };
        authority.issue(node, folder)?;
        [own.join(MEMBERS), own, folder.to_owned()].iter().try_for_each(|folder| flush(folder)).map(|()| authority)
    }

    /// `folder` is the identity folder of the node on which the cluster was founded.
    pub fn open(folder: &Path) -> Result<Self> {
        let path = folder.join(FOLDER).join(KEY_FILE);
        let key = fs::read_to_string(&path).map_err(|error| match error.kind() {
            ErrorKind::NotFound if !is_member(folder) => {
                anyhow!("there is no cluster here; start one with `roam init`")
            }
            ErrorKind::NotFound => {
                anyhow!("this node lacks the cluster's authority; do this where `roam init` was run")
            }
            _ => anyhow!("reading {}: {error}", path.display()),
        })?;
        let key = KeyPair::from_pem(&key).with_context(|| format!("reading {}", path.display()))?;
        let term = Term::of(&read_pem(&folder.join(CERTIFICATE_FILE))?);
        Ok(Self { identity: folder.to_owned(), issuer: Issuer::new(parameters(), key), term })
    }

    /// Writes into `folder` all that `node` needs to be a member.
    pub fn issue(&self, node: &NodeId, folder: impl AsRef<Path>) -> Result<()> {
        let key = new_key()?;
        self.check_vacancy(node)?;
        self.certify(node, &PublicKey(key.der_bytes()))?.install(&key, folder.as_ref())
    }

    /// Shuts out the present holder of the name, which is then free again. The daemons spread the news.
    pub fn revoke(&self, node: &NodeId) -> Result<()> {
        let _turn = self.take_turn()?;
        let (record, mut charter) = (self.record_of(node), self.charter()?.read()?);
        if check_name(node).is_err() || !record.exists() {
            ensure!(charter.revoked().all(|revoked| revoked != node), "{node} has been revoked already");
            bail!("no member is called {node}; `roam nodes` lists those that there are");
        }
        let certificate = Fingerprint::of(&read_pem(&record)?);
        ensure!(certificate != self.own_certificate()?, "{node} keeps the cluster's authority, and cannot be revoked");
        charter.revoke(node.clone(), certificate)?;
        write_file(&self.identity.join(CHARTER_FILE), SECRET, &charter.sign(self.issuer.key())?.to_bytes())?;
        fs::remove_file(&record).with_context(|| format!("removing {}", record.display()))
    }

    /// A member's latest certificate, made now if the one on record is due.
    pub(super) fn renew(&self, node: &NodeId) -> Result<String> {
        let _turn = self.take_turn()?;
        let (path, record): (_, CertificateDer) = (self.record_of(node), read_pem(&self.record_of(node))?);
        // The asker's clock may be a little ahead.
        if Term::of(&record).is_none_or(|term| term.left() > term.lifetime / 4 * 3) {
            return Ok(fs::read_to_string(path)?);
        }
        let key = webpki::EndEntityCert::try_from(&record)?.subject_public_key_info();
        let point = key.last_chunk::<POINT_BYTES>().context("the key on record is not of the kind that roam uses")?;
        Ok(self.certify(node, &PublicKey(point))?.certificate_pem)
    }

    /// Two certificates with one name would let either node pass for the other.
    pub(super) fn check_vacancy(&self, node: &NodeId) -> Result<()> {
        check_name(node)?;
        ensure!(
            !self.record_of(node).exists(),
            "the cluster has a node called {node} already; choose another --name, or `roam revoke {node}` first"
        );
        Ok(())
    }

    pub(super) fn certify(&self, node: &NodeId, key: &PublicKey) -> Result<Credentials> {
        let mut params = CertificateParams::new([identity::server_name(node)?.to_str().into_owned()])?;
        params.distinguished_name.push(DnType::CommonName, node.0.as_str());
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        if let Some(term) = &self.term {
            // Its start stays far in the past, so that only a clock which is ahead can do harm.
            let term = Term { expires: SystemTime::now() + term.lifetime, ..term.clone() };
            params.subject_alt_names.push(SanType::URI(term.uri().try_into()?));
            // X.509 names the last second in which it is good.
            params.not_after = (term.expires - Duration::from_secs(1)).into();
        }
        let certificate_pem = params.signed_by(key, &self.issuer).context("signing the node's certificate")?.pem();
        // On record before it exists anywhere else, so that it can always be revoked.
        write_file(&self.record_of(node), PUBLIC, certificate_pem.as_bytes())?;
        let authority_pem = fs::read_to_string(self.identity.join(AUTHORITY_FILE))?;
        Ok(Credentials { authority_pem, certificate_pem, charter: self.charter()? })
    }

    pub(super) fn own_certificate(&self) -> Result<Fingerprint> {
        Ok(Fingerprint::of(&read_pem(&self.identity.join(CERTIFICATE_FILE))?))
    }

    /// Commands and the daemon change the records one at a time.
    pub(super) fn take_turn(&self) -> Result<File> {
        let folder = File::open(self.identity.join(FOLDER))?;
        folder.lock().context("locking the authority's folder").map(|()| folder)
    }

    pub(super) fn path(&self, name: &str) -> PathBuf {
        self.identity.join(FOLDER).join(name)
    }

    pub(super) fn record_of(&self, node: &NodeId) -> PathBuf {
        self.path(MEMBERS).join(format!("{node}.pem"))
    }

    fn charter(&self) -> Result<SignedCharter> {
        SignedCharter::load(&self.identity.join(CHARTER_FILE))
    }
}

pub(super) fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn parameters() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "roam cluster");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params
}

/// No capitals, because TLS would take `N1` for `n1`.
pub(super) fn check_name(node: &NodeId) -> Result<()> {
    let is_plain = node.0.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.'));
    ensure!(
        is_plain && node.0.len() <= NAME_LIMIT && node.0 != "home" && identity::server_name(node).is_ok(),
        "{:?} cannot name a node; give a --name of small letters, digits and hyphens, other than `home`",
        node.0
    );
    Ok(())
}

impl PublicKeyData for PublicKey<'_> {
    fn der_bytes(&self) -> &[u8] {
        self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}
