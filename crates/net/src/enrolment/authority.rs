//! The cluster's root of trust: the key that signs certificates and charters, and the record of who holds which name.

use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair};
use rcgen::{PublicKeyData, SanType, SignatureAlgorithm};
use roam_protocol::NodeId;

use super::Term;
use super::credentials::{Credentials, PUBLIC, SECRET, check_room, flush, is_member, write_file};
use crate::charter::{Charter, ENROLLED_SCHEME, Holder, SignedCharter};
use crate::identity::{self, AUTHORITY_FILE, CERTIFICATE_FILE, CHARTER_FILE, read_pem};
use crate::register::Register;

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
        ensure!(
            Charter::first().sign(&key)?.verify(&read_pem(&folder.join(AUTHORITY_FILE))?).is_ok(),
            "the authority in {} is that of an earlier cluster; do this where `roam init` was run for the present one",
            folder.join(FOLDER).display()
        );
        let term = Term::of(&read_pem(&folder.join(CERTIFICATE_FILE))?);
        Ok(Self { identity: folder.to_owned(), issuer: Issuer::new(parameters(), key), term })
    }

    /// Writes into `folder` all that `node` needs to be a member.
    pub fn issue(&self, node: &NodeId, folder: impl AsRef<Path>) -> Result<()> {
        let key = new_key()?;
        self.check_vacancy(node, false)?;
        self.certify(node, &PublicKey(key.der_bytes()))?.install(&key, folder.as_ref())
    }

    /// Shuts out a member that is on record, and saves the charter.
    pub fn revoke(&self, node: &NodeId) -> Result<()> {
        let register = Register::open(&self.identity)?;
        self.revoke_in(&register, node, false).and_then(|()| register.save())
    }

    /// Shuts out all that have held the name so far, which is then free again. The new charter is only held in `register`.
    /// `was_met` vouches for a name that is not on record, since it may have been given out after a backup was made.
    pub fn revoke_in(&self, register: &Register, node: &NodeId, was_met: bool) -> Result<()> {
        let _turn = self.take_turn()?;
        ensure!(*node != self.own_holder()?.node, "{node} keeps the cluster's authority, and cannot be revoked");
        let charter = register.current();
        let holder = self.member(node, &charter);
        ensure!(
            check_name(node).is_ok() && (holder.is_some() || was_met || charter.has_revoked(node)),
            "no member is called {node}; `roam nodes` lists those that there are"
        );
        let next = charter.revoking(node.clone(), holder.map(|it| it.fingerprint), self.now_for(node, &charter))?;
        register.hold(vec![next.sign(self.issuer.key())?])?;
        // If it stays, it counts for nothing.
        let _ = fs::remove_file(self.record_of(node));
        Ok(())
    }

    /// One charter with all the revocations that `register` holds. It is signed now if they are in several branches.
    pub fn united(&self, register: &Register) -> Result<SignedCharter> {
        match &register.branches()[..] {
            [only] => Ok(only.clone()),
            _ => register.current().rekeyed()?.sign(self.issuer.key()),
        }
    }

    /// The names on record whose holders have been neither revoked nor left to expire.
    pub fn members(&self, charter: &Charter) -> Vec<NodeId> {
        let files = fs::read_dir(self.path(MEMBERS)).into_iter().flatten().flatten();
        let names = files.filter_map(|file| Some(NodeId(file.file_name().to_str()?.strip_suffix(".pem")?.to_owned())));
        names.filter(|node| self.good_member(node, charter).is_some()).collect()
    }

    /// Puts a certificate that a member has shown on record, if the record is older, as after a restore.
    pub fn note(&self, shown: &Holder) -> Result<()> {
        let _turn = self.take_turn()?;
        let age = |holder: &Holder| (holder.enrolled, holder.term.as_ref().map(|term| term.expires));
        let is_recorded = self.recorded(&shown.node).is_some_and(|recorded| {
            age(&recorded) > age(shown) || (age(&recorded), recorded.fingerprint) == (age(shown), shown.fingerprint)
        });
        if !is_recorded {
            let text = STANDARD.encode(&shown.certificate);
            let pem = format!("-----BEGIN CERTIFICATE-----\n{text}\n-----END CERTIFICATE-----\n");
            write_file(&self.record_of(&shown.node), PUBLIC, pem.as_bytes())?;
        }
        Ok(())
    }

    /// The successor of a certificate that a member has shown. It needs neither a record nor room for one.
    pub(super) fn renew(&self, holder: &Holder) -> Result<String> {
        let key = webpki::EndEntityCert::try_from(&holder.certificate)?.subject_public_key_info();
        let point = key.last_chunk::<POINT_BYTES>().context("the node's key is not of the kind that roam uses")?;
        let renewed = self.sign(&holder.node, &PublicKey(point), holder.enrolled)?;
        let _ = self.note(&Holder::of(renewed.der())?);
        Ok(renewed.pem())
    }

    /// Two certificates with one name would let either node pass for the other.
    pub(super) fn check_vacancy(&self, node: &NodeId, was_met: bool) -> Result<()> {
        check_name(node)?;
        ensure!(
            !was_met && self.member(node, &Register::open(&self.identity)?.current()).is_none(),
            "the cluster has a node called {node} already; choose another --name, or `roam revoke {node}` first"
        );
        Ok(())
    }

    pub(super) fn has_revoked(&self, node: &NodeId, key: &PublicKey) -> Result<bool> {
        let holder = Holder::of(self.sign(node, key, u64::MAX)?.der())?;
        Ok(Register::open(&self.identity)?.current().bars(&holder))
    }

    pub(super) fn certify(&self, node: &NodeId, key: &PublicKey) -> Result<Credentials> {
        let register = Register::open(&self.identity)?;
        let charter = self.united(&register)?;
        let certificate_pem = self.sign(node, key, self.now_for(node, &register.current()))?.pem();
        // On record before it exists anywhere else, so that it can always be revoked.
        write_file(&self.record_of(node), PUBLIC, certificate_pem.as_bytes())?;
        let authority_pem = fs::read_to_string(self.identity.join(AUTHORITY_FILE))?;
        Ok(Credentials { authority_pem, certificate_pem, charter })
    }

    /// The credentials of the name's present holder, if that is the one who asks.
    pub(super) fn given_before(&self, node: &NodeId, asks: impl Fn(&Holder) -> bool) -> Result<Option<Credentials>> {
        let register = Register::open(&self.identity)?;
        if self.good_member(node, &register.current()).filter(asks).is_none() {
            return Ok(None);
        }
        Ok(Some(Credentials {
            authority_pem: fs::read_to_string(self.identity.join(AUTHORITY_FILE))?,
            certificate_pem: fs::read_to_string(self.record_of(node))?,
            charter: self.united(&register)?,
        }))
    }

    fn sign(&self, node: &NodeId, key: &PublicKey, enrolled: u64) -> Result<rcgen::Certificate> {
        let mut params = CertificateParams::new([identity::server_name(node)?.to_str().into_owned()])?;
        params.distinguished_name.push(DnType::CommonName, node.0.as_str());
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.subject_alt_names.push(SanType::URI(format!("{ENROLLED_SCHEME}{enrolled}").try_into()?));
        if let Some(term) = &self.term {
            // Its start stays far in the past, so that only a clock which is ahead can do harm.
            let term = Term { expires: SystemTime::now() + term.lifetime, ..term.clone() };
            params.subject_alt_names.push(SanType::URI(term.uri().try_into()?));
            // X.509 names the last second in which it is good.
            params.not_after = (term.expires - Duration::from_secs(1)).into();
        }
        params.signed_by(key, &self.issuer).context("signing the node's certificate")
    }

    /// Later than each enrolment and revocation of the name. Only for those that a restore has lost does it take the clock.
    fn now_for(&self, node: &NodeId, charter: &Charter) -> u64 {
        let last = charter.last_revocation_of(node).max(self.recorded(node).map(|holder| holder.enrolled));
        let microseconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        microseconds.max(last.unwrap_or(0) + 1)
    }

    /// The name's latest holder, revoked or not.
    fn recorded(&self, node: &NodeId) -> Option<Holder> {
        check_name(node).ok()?;
        Holder::of(&read_pem(&self.record_of(node)).ok()?).ok()
    }

    fn member(&self, node: &NodeId, charter: &Charter) -> Option<Holder> {
        self.recorded(node).filter(|holder| !charter.bars(holder))
    }

    fn good_member(&self, node: &NodeId, charter: &Charter) -> Option<Holder> {
        self.member(node, charter).filter(|holder| holder.term.as_ref().is_none_or(|term| !term.left().is_zero()))
    }

    pub(super) fn own_holder(&self) -> Result<Holder> {
        Ok(Holder::of(&read_pem(&self.identity.join(CERTIFICATE_FILE))?)?)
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
pub fn check_name(node: &NodeId) -> Result<()> {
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
