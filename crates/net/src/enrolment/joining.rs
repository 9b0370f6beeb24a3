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

use super::application::{Application, PendingKey, REVOKED_KEY};
use super::authority::{Authority, check_name};
use super::credentials::{Credentials, SECRET, check_room, cluster_of, flush, is_member, write_file};
use super::token::Token;
use crate::charter::{self, Fingerprint, SignedCharter};
use crate::frame;
use crate::identity::{self, Identity};
use crate::link::{self, Knock, Tag, in_time};

const APPLICATION_LIMIT_BYTES: usize = 512;
const WELCOME_LIMIT_BYTES: usize = charter::LIMIT_BYTES + (16 << 10);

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

/// For a machine that [has joined](has_joined). Fails if it has been shut out since, and returns whether the first machine
/// could be asked.
pub async fn confirm_membership(token: &Token, folder: &Path) -> Result<bool> {
    let (identity, certificate) = (Identity::load(folder)?, folder.join(identity::CERTIFICATE_FILE));
    let node = identity.node();
    let advice = format!("to enrol it anew, `roam revoke {node}`, remove {} and join again", certificate.display());
    identity.check().map_err(|fault| anyhow!("{fault:#}; {advice}"))?;
    for address in &token.addresses {
        let Ok(mut stream) = in_time(connect(token, address, Some(&identity))).await else { continue };
        // A member is given the charter, and a revoked node not a word.
        let Err(error) = in_time(frame::read::<SignedCharter>(&mut stream, charter::LIMIT_BYTES)).await else {
            return Ok(true);
        };
        ensure!(
            !link::hung_up(&error) && error.kind() != io::ErrorKind::InvalidData,
            "the first machine turns {node} away, as it does a node that has been revoked; {advice}"
        );
    }
    Ok(false)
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
        match in_time(connect(token, address, None)).await {
            Ok(stream) => return apply(stream, address, token, node, folder).await,
            Err(error) => failures.push(explain(address, &error)),
        }
    }
    bail!("{}", failures.join("\n  and "))
}

async fn connect(token: &Token, address: &str, member: Option<&Identity>) -> io::Result<TlsStream<TcpStream>> {
    let mut tcp = TcpStream::connect(address).await?;
    let knock = member.map_or(Knock::Invitation(token.secret.tag()), |member| Knock::Charter(Tag::of_cluster(member)));
    link::knock(&mut tcp, knock).await?;
    let provider = identity::provider();
    let pin = Pin { certificate: token.inviter, algorithms: provider.signature_verification_algorithms };
    let config = ClientConfig::builder_with_provider(provider).with_protocol_versions(&[&rustls::version::TLS13]);
    let config = config.map_err(io::Error::other)?.dangerous().with_custom_certificate_verifier(Arc::new(pin));
    let name = ServerName::from(tcp.peer_addr()?.ip());
    let config = match member {
        Some(member) => config.with_client_cert_resolver(member.tls().client.client_auth_cert_resolver.clone()),
        None => config.with_no_client_auth(),
    };
    TlsConnector::from(Arc::new(config)).connect(name, tcp).await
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
    let pending = PendingKey::open(node, to)?;
    let application = Application::new(token.secret, node, &pending.key)?;
    let answer = in_time(async {
        frame::write(&mut stream, &application).await?;
        frame::read::<Result<Welcome, String>>(&mut stream, WELCOME_LIMIT_BYTES).await
    });
    let answer = answer.await.context("asking to join; try again")?;
    if answer.as_ref().is_err_and(|refusal| pending.is_new || refusal == REVOKED_KEY) {
        pending.remove();
    }
    let welcome = answer.map_err(|refusal| anyhow!(refusal))?;
    let unkept = "keeping the certificate; try again";
    let seeds = welcome.seeds.iter().fold(format!("{inviter}\n"), |lines, seed| format!("{lines}{seed}\n"));
    write_file(&to.join(identity::SEEDS_FILE), SECRET, seeds.as_bytes()).context(unkept)?;
    welcome.credentials.install(&pending.key, to).context(unkept)?;
    pending.remove();
    flush(to).context(unkept)
}

/// Answers a connection that knocked with an invitation's `tag`. Returns the new member.
/// `was_met` asks the members about its name, which may have been given out after the backup that this machine was restored from.
pub async fn admit(
    identity: &Identity,
    tag: Tag,
    socket: OwnedFd,
    seeds: Vec<SocketAddr>,
    was_met: impl AsyncFnOnce(&NodeId) -> bool,
) -> Result<NodeId> {
    // Anyone can ask for this, so a disk that hangs must not take a thread for each.
    static TURN: Mutex<()> = Mutex::const_new(());
    let (turn, folder) = (TURN.lock().await, identity.folder.clone());
    let look = move || (Authority::open(&folder).map(|it| it.has_invited(tag).then_some(it)), turn).0;
    let authority = tokio::task::spawn_blocking(look).await??.context("its token is unknown")?;
    let mut stream = in_time(TlsAcceptor::from(identity.tls().for_newcomers).accept(link::adopt(socket)?)).await?;
    let application: Application = in_time(frame::read(&mut stream, APPLICATION_LIMIT_BYTES)).await?;
    let node = application.node.clone();
    let was_met = was_met(&node).await;
    let credentials = tokio::task::spawn_blocking(move || authority.redeem(&application, was_met)).await?;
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
