//! Who a node is: the cluster's certificate authority, and the files that it issues to each node.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair};
use roam_protocol::NodeId;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::seal;

const AUTHORITY_FILE: &str = "ca.pem";
const CERTIFICATE_FILE: &str = "node.pem";
const KEY_FILE: &str = "node.key";
pub(crate) const GOSSIP_KEY_FILE: &str = "gossip.key";

/// Certificates hold DNS names. The suffix makes one of any node name, also of one that looks like an address.
const NAME_SUFFIX: &str = ".node.roam";

/// A cluster's root of trust.
pub struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    gossip_key: [u8; seal::KEY_BYTES],
}

impl Authority {
    /// Founds a new cluster.
    pub fn new() -> Result<Self> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "roam cluster");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate()?).context("making the authority")?;
        Ok(Self { issuer, gossip_key: crate::random_bytes() })
    }

    /// Writes into `folder` all that `node` needs to be a member.
    pub fn issue(&self, node: &NodeId, folder: impl AsRef<Path>) -> Result<()> {
        let folder = folder.as_ref();
        let mut params = CertificateParams::new([server_name(node)?.to_str().into_owned()])?;
        params.distinguished_name.push(DnType::CommonName, node.0.as_str());
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &self.issuer).context("signing the node's certificate")?;

        fs::create_dir_all(folder).with_context(|| format!("making {}", folder.display()))?;
        write_file(&folder.join(AUTHORITY_FILE), 0o644, self.issuer.pem().as_bytes())?;
        write_file(&folder.join(CERTIFICATE_FILE), 0o644, certificate.pem().as_bytes())?;
        write_file(&folder.join(KEY_FILE), 0o600, key.serialize_pem().as_bytes())?;
        write_file(&folder.join(GOSSIP_KEY_FILE), 0o600, &self.gossip_key)
    }
}

fn write_file(path: &Path, mode: u32, contents: &[u8]) -> Result<()> {
    // A file that is already there would keep its old mode.
    let _ = fs::remove_file(path);
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(contents)).with_context(|| format!("writing {}", path.display()))
}

/// A node's name, and the means to prove it and to check those of others.
#[derive(Clone)]
pub struct Identity {
    node: NodeId,
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
}

impl Identity {
    /// Reads what [`Authority::issue`] wrote.
    pub fn load(folder: &Path) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(read_pem(&folder.join(AUTHORITY_FILE))?)?;
        let roots = Arc::new(roots);
        let certificate: CertificateDer = read_pem(&folder.join(CERTIFICATE_FILE))?;
        let key: PrivateKeyDer = read_pem(&folder.join(KEY_FILE))?;
        let node = named_in(&certificate)?;

        // Images are bulk data, so the fastest cipher comes first.
        let cipher_suites =
            vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256, ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
        #[expect(deprecated, reason = "ring has no post-quantum key exchange, which these links do without")]
        let provider = Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() });
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())
            .context("the node's key does not go with its certificate")?;
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_single_cert(vec![certificate], key)?;
        // Each job's links end in processes of their own, so a ticket would never be used.
        client.resumption = rustls::client::Resumption::disabled();
        server.send_tls13_tickets = 0;
        Ok(Self { node, client: Arc::new(client), server: Arc::new(server) })
    }

    pub fn node(&self) -> &NodeId {
        &self.node
    }
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T> {
    T::from_pem_file(path).map_err(|error| anyhow!("reading {}: {error}", path.display()))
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
