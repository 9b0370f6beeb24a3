//! The one exchange between a stranger and the cluster: a token and a public key, for a certificate.
//!
//! The stranger knocks with the token's tag, without which it gets not a byte. It gives up the token's secret only over
//! TLS to the holder of the certificate that the token names.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rcgen::PublicKeyData;
use roam_protocol::NodeId;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, SignatureScheme};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_rustls::client::TlsStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::authority::{Authority, check_name, new_key};
use super::credentials::{Credentials, SECRET, check_room, cluster_of, flush, is_member, write_file};
use super::token::{Secret, Token};
use crate::charter::{self, Fingerprint};
use crate::frame;
use crate::identity::{self, Identity};
use crate::link::{self, Knock, Tag, in_time};

const APPLICATION_LIMIT_BYTES: usize = 512;
const WELCOME_LIMIT_BYTES: usize = charter::LIMIT_BYTES + (16 << 10);

#[derive(Serialize, Deserialize)]
pub struct Application {
    pub(super) secret: Secret,
    pub(super) node: NodeId,
    pub(super) public_key: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct Welcome {
    credentials: Credentials,
    /// Some other members, so that the newcomer can find the cluster while the first machine is off.
    seeds: Vec<SocketAddr>,
}

/// Whether `folder` has the identity of `node` in the token's cluster. Nobody is asked, so the node may have been revoked.
pub fn has_joined(token: &Token, node: &NodeId, folder: &Path) -> bool {
    let is_node = Identity::load(folder).is_ok_and(|identity| identity.node() == node);
    is_node && cluster_of(folder).is_ok_and(|cluster| token.cluster == Some(cluster))
}

/// Makes this machine the member `node`, with its identity in `folder`.
pub async fn join(token: &Token, node: &NodeId, folder: &Path) -> Result<()> {
    check_name(node)?;
    ensure!(
        !is_member(folder),
        "this machine is in a cluster already, but not as {node} of this one; to enrol it anew, first remove {}",
        folder.join(identity::CERTIFICATE_FILE).display()
    );
    check_room(folder)?;
    let mut failures = Vec::new();
    for address in &token.addresses {
        match in_time(connect(token, address)).await {
            Ok(stream) => return apply(stream, address, token, node, folder).await,
            Err(error) => failures.push(explain(address, &error)),
        }
    }
    bail!("{}", failures.join("\n  and "))
}

async fn connect(token: &Token, address: &str) -> io::Result<TlsStream<TcpStream>> {
    let mut tcp = TcpStream::connect(address).await?;
    link::knock(&mut tcp, Knock::Invitation(token.secret.tag())).await?;
    let provider = identity::provider();
    let pin = Pin { certificate: token.inviter, algorithms: provider.signature_verification_algorithms };
    let config = ClientConfig::builder_with_provider(provider).with_protocol_versions(&[&rustls::version::TLS13]);
    let config = config.map_err(io::Error::other)?.dangerous().with_custom_certificate_verifier(Arc::new(pin));
    let name = ServerName::from(tcp.peer_addr()?.ip());
    TlsConnector::from(Arc::new(config.with_no_client_auth())).connect(name, tcp).await
}

fn explain(address: &str, error: &io::Error) -> String {
    if link::hung_up(error) {
        format!("the node at {address} never gave out this token; get one with `roam invite` on the first machine")
    } else if error.kind() == io::ErrorKind::InvalidData {
        format!("the machine at {address} is not the one that made this token, so nothing was told to it")
    } else {
        format!("no daemon answers at {address} ({error}); it must be running on the machine that made the token")
    }
}

async fn apply(mut stream: TlsStream<TcpStream>, inviter: &str, token: &Token, node: &NodeId, to: &Path) -> Result<()> {
    let key = new_key()?;
    let application = Application { secret: token.secret, node: node.clone(), public_key: key.der_bytes().to_vec() };
    let answer = in_time(async {
        frame::write(&mut stream, &application).await?;
        frame::read::<Result<Welcome, String>>(&mut stream, WELCOME_LIMIT_BYTES).await
    });
    let welcome = answer.await.context("asking to join; try again")?.map_err(|refusal| anyhow!(refusal))?;
    let spent = || format!("keeping the certificate; `roam revoke {node}`, and join with a new token");
    let seeds = welcome.seeds.iter().fold(format!("{inviter}\n"), |lines, seed| format!("{lines}{seed}\n"));
    write_file(&to.join(identity::SEEDS_FILE), SECRET, seeds.as_bytes()).with_context(spent)?;
    welcome.credentials.install(&key, to).and_then(|()| flush(to)).with_context(spent)
}

/// Answers a connection that knocked with an invitation's `tag`. Returns the new member.
pub async fn admit(identity: &Identity, tag: Tag, socket: OwnedFd, seeds: Vec<SocketAddr>) -> Result<NodeId> {
    // Anyone can ask for this, so a disk that hangs must not take a thread for each.
    static TURN: Mutex<()> = Mutex::const_new(());
    let (turn, folder) = (TURN.lock().await, identity.folder.clone());
    let look = move || (Authority::open(&folder).map(|it| it.has_invited(tag).then_some(it)), turn).0;
    let authority = tokio::task::spawn_blocking(look).await??.context("its token is unknown")?;
    let mut stream = in_time(TlsAcceptor::from(identity.tls().for_newcomers).accept(link::adopt(socket)?)).await?;
    let application: Application = in_time(frame::read(&mut stream, APPLICATION_LIMIT_BYTES)).await?;
    let node = application.node.clone();
    let credentials = tokio::task::spawn_blocking(move || authority.redeem(&application)).await?;
    let answer = credentials.map(|credentials| Welcome { credentials, seeds }).map_err(|error| format!("{error:#}"));
    in_time(frame::write(&mut stream, &answer)).await?;
    answer.map(|_| node).map_err(|refusal| anyhow!(refusal))
}

/// Trusts one certificate, and whoever proves that it holds its key.
#[derive(Debug)]
struct Pin {
    certificate: Fingerprint,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Pin {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let is_pinned = Fingerprint::of(shown) == self.certificate;
        is_pinned.then(ServerCertVerified::assertion).ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
