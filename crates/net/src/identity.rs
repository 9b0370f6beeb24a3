//! Who a node is: its certificate, and the means to check those of others.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use roam_protocol::NodeId;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::charter::{Fingerprint, Holder, SignedCharter};
use crate::enrolment::Term;
use crate::register::Register;

pub(crate) const AUTHORITY_FILE: &str = "ca.pem";
pub(crate) const CERTIFICATE_FILE: &str = "node.pem";
pub(crate) const KEY_FILE: &str = "node.key";
pub(crate) const CHARTER_FILE: &str = "charter";
pub(crate) const SEEDS_FILE: &str = "seeds";

/// Certificates hold DNS names. The suffix makes one of any node name, also of one that looks like an address.
const NAME_SUFFIX: &str = ".node.roam";

/// A node's name, and the means to prove it and to check those of others.
#[derive(Clone)]
pub struct Identity {
    node: NodeId,
    tls: Arc<Mutex<Tls>>,
    pub(crate) register: Arc<Register>,
    pub(crate) folder: PathBuf,
}

#[derive(Clone)]
pub(crate) struct Tls {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    /// For those who come with an invitation, and have no certificate yet.
    pub for_newcomers: Arc<ServerConfig>,
    certificate: CertificateDer<'static>,
    key: Arc<PrivateKeyDer<'static>>,
    term: Option<Term>,
}

/// What a daemon tells its keepers and runners about who belongs.
#[derive(Serialize, Deserialize)]
pub enum Notice {
    Charter(Vec<SignedCharter>),
    /// It has seen a certificate of that node which is good until then.
    Renewed(Fingerprint, SystemTime),
}

impl Notice {
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a notice is plain data")
    }
}

/// The time by which certificates are judged. They all begin in 1975, and a clock that has been reset says 1970.
#[derive(Debug)]
struct Clock;

impl Clock {
    fn now() -> UnixTime {
        const IN_1975: Duration = Duration::from_hours(6 * 365 * 24);
        UnixTime::since_unix_epoch(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().max(IN_1975))
    }
}

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::now())
    }
}

impl Identity {
    /// Reads what enrolment wrote.
    pub fn load(folder: &Path) -> Result<Self> {
        let register = Arc::new(Register::open(folder)?);
        let certificate: CertificateDer = read_pem(&folder.join(CERTIFICATE_FILE))?;
        let (node, tls) = (named_in(&certificate)?, Arc::new(Mutex::new(Tls::new(folder, certificate)?)));
        Ok(Self { node, tls, register, folder: folder.to_owned() })
    }

    /// All that a keeper or a runner needs to take it up without the disk. It has the node's key.
    pub fn to_bytes(&self) -> Vec<u8> {
        let (tls, branches) = (self.tls(), self.register.branches());
        let parts = ([&*self.register.authority, &*tls.certificate, tls.key.secret_der()], branches);
        postcard::to_stdvec(&parts).expect("it is plain data")
    }

    /// Takes those bytes from the file that the daemon has made this process's output, and closes that. Only later changes are read
    /// from `folder`, unless the node has yet to get a genuine charter.
    pub fn inherit(folder: &Path) -> Result<Self> {
        let mut bytes = Vec::new();
        File::from(rustix::stdio::stdout().try_clone_to_owned()?).read_to_end(&mut bytes)?;
        rustix::stdio::dup2_stdout(File::options().write(true).open("/dev/null")?)?;
        let ([authority, certificate, key], branches): ([Vec<u8>; 3], Vec<_>) = postcard::from_bytes(&bytes)?;
        if branches.is_empty() {
            return Self::load(folder);
        }
        let register = Arc::new(Register::new(folder, authority.into(), branches, None)?);
        let key = PrivateKeyDer::try_from(key).map_err(|error| anyhow!(error))?;
        let tls = Tls::of(register.authority.clone(), certificate.into(), key)?;
        Ok(Self { node: named_in(&tls.certificate)?, tls: Arc::new(tls.into()), register, folder: folder.to_owned() })
    }

    /// Whether other nodes would accept this one's certificate now, as far as it knows.
    pub fn check(&self) -> Result<()> {
        let certificate: CertificateDer = read_pem(&self.folder.join(CERTIFICATE_FILE))?;
        let mut roots = RootCertStore::empty();
        roots.add(read_pem(&self.folder.join(AUTHORITY_FILE))?)?;
        let verifier = WebPkiClientVerifier::builder_with_provider(Arc::new(roots), provider()).build()?;
        verifier.verify_client_cert(&certificate, &[], Clock::now()).context("the node's certificate is not good")?;
        ensure!(!self.register.current().bars(&Holder::of(&certificate)?), "this node has been revoked");
        Ok(())
    }

    /// None if the certificate never expires.
    pub fn term(&self) -> Option<Term> {
        self.tls().term
    }

    /// A job may outlast its node's certificate, so each process looks for the next by itself.
    pub(crate) fn tls(&self) -> Tls {
        let current = || self.tls.lock().expect("never poisoned").clone();
        if current().term.is_some_and(|term| term.is_due()) {
            self.look_for_next_certificate();
        }
        current()
    }

    /// Takes up one of the same name and cluster, also if it has a new key.
    fn look_for_next_certificate(&self) {
        let Self { node, tls, register, folder } = self.clone();
        self.register.rereader.run(move || {
            let known = tls.lock().expect("never poisoned").certificate.clone();
            if let Ok(certificate) = read_pem(&folder.join(CERTIFICATE_FILE))
                && certificate != known
                && named_in(&certificate).is_ok_and(|named| named == node)
                && register.check_cluster().is_ok()
                && let Ok(next) = Tls::new(&folder, certificate)
            {
                *tls.lock().expect("never poisoned") = next;
            }
        });
    }

    /// From now on the current runtime's blocking threads look for a new charter or certificate.
    pub fn read_files_in_background(&self) {
        self.register.rereader.use_threads(tokio::runtime::Handle::current());
    }

    /// Acts on the bytes of a [`Notice`] from this node's daemon.
    pub fn heed(&self, notice: &[u8]) {
        let heed = || match postcard::from_bytes(notice)? {
            Notice::Charter(branches) => {
                // This node itself may have been revoked, and enrolled anew.
                self.look_for_next_certificate();
                self.register.hold(branches).map(drop)
            }
            Notice::Renewed(holder, expires) => {
                self.register.terms.extend(holder, expires);
                Ok(())
            }
        };
        heed().unwrap_or_else(|error| tracing::warn!("the daemon's word on who is a member: {error:#}"));
    }

    /// Keeps this process's links from ending with the certificates that they were made with. `ask` is to get it a
    /// [`Notice::Renewed`] about that node. Returns at once if certificates do not expire.
    pub async fn follow_renewals(self, ask: impl Fn(NodeId)) {
        let Some(term) = self.term() else { return };
        loop {
            tokio::time::sleep(term.check_period().min(Duration::from_mins(1))).await;
            self.register.terms.due().into_iter().for_each(&ask);
        }
    }

    pub fn register(&self) -> &Register {
        &self.register
    }

    pub fn node(&self) -> &NodeId {
        &self.node
    }
}

impl Tls {
    fn new(folder: &Path, certificate: CertificateDer<'static>) -> Result<Tls> {
        Self::of(read_pem(&folder.join(AUTHORITY_FILE))?, certificate, read_pem(&folder.join(KEY_FILE))?)
    }

    fn of(authority: CertificateDer, certificate: CertificateDer<'static>, key: PrivateKeyDer<'static>) -> Result<Tls> {
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);
        let term = Term::of(&certificate);

        let provider = provider();
        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(Clock))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())
            .context("the node's key does not go with its certificate")?;
        let server = ServerConfig::builder_with_details(provider.clone(), Arc::new(Clock));
        let server = server.with_protocol_versions(&[&rustls::version::TLS13])?;
        let mut for_newcomers =
            server.clone().with_no_client_auth().with_single_cert(vec![certificate.clone()], key.clone_key())?;
        let mut server = server
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        // Each job's links end in processes of their own, so a ticket would never be used.
        client.resumption = rustls::client::Resumption::disabled();
        (server.send_tls13_tickets, for_newcomers.send_tls13_tickets) = (0, 0);
        // The node's name would travel in the clear.
        client.enable_sni = false;
        let (client, server, for_newcomers) = (Arc::new(client), Arc::new(server), Arc::new(for_newcomers));
        Ok(Tls { client, server, for_newcomers, certificate, key: key.into(), term })
    }
}

pub(crate) fn provider() -> Arc<CryptoProvider> {
    // Images are bulk data, so the fastest cipher comes first.
    let cipher_suites =
        vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256, ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
    #[expect(deprecated, reason = "ring has no post-quantum key exchange, which these links do without")]
    Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() })
}

pub(crate) fn read_pem<T: PemObject>(path: &Path) -> Result<T> {
    roam_os::credentials::as_node(|| T::from_pem_file(path))
        .map_err(|error| anyhow!("reading {}: {error}", path.display()))
}

pub(crate) fn server_name(node: &NodeId) -> io::Result<ServerName<'static>> {
    ServerName::try_from(format!("{node}{NAME_SUFFIX}")).map_err(|_| {
        io::Error::new(io::ErrorKind::InvalidInput, format!("'{node}' cannot name a node: use a host name"))
    })
}

/// The node that a certificate was issued to. Whether to believe it is for the handshake to say.
pub(crate) fn named_in(certificate: &CertificateDer) -> io::Result<NodeId> {
    let certificate = webpki::EndEntityCert::try_from(certificate).map_err(io::Error::other)?;
    let name = certificate.valid_dns_names().find_map(|name| name.strip_suffix(NAME_SUFFIX));
    name.map(|name| NodeId(name.to_owned())).ok_or_else(|| io::Error::other("the certificate names no node"))
}
