//! What daemons ask of each other over TLS, where each knows for certain who the other is.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use roam_net::link::{self, Door, Stream};
use roam_net::{frame, proof};
use roam_protocol::cpu::Class;
use roam_protocol::listing::JobRow;
use roam_protocol::local::JobLabel;
use roam_protocol::placement::{Claim, Grant, Refusal, Report};
use roam_protocol::{JobKey, NodeId, Peer};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;

use crate::{Daemon, cluster_jobs};

const MESSAGE_LIMIT_BYTES: usize = 16 << 10;
/// An unused connection is closed by the asker after this long, and by the other end after twice as long.
const IDLE_LIFE: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every request is for room")]
pub enum Request {
    /// With the home's report, and the CPU that the job is shown.
    Room { key: JobKey, label: JobLabel, wanted: Wanted, report: Report, cpu: Class },
    /// For `roam doctor`: whether the asker is heard, and can be reached where its gossip says that it is.
    CallBack,
    /// For `roam jobs --cluster`.
    Jobs { limit_bytes: usize },
    /// For `roam nodes`: the class that the tag in its reports stands for.
    Cpu,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Room(Result<Granted, Refusal>, Report),
    CalledBack { by_tcp: bool, is_heard: bool },
    Jobs(Vec<JobRow>),
    Cpu(Class),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Wanted {
    Grant(Claim),
    Reservation { memory_bytes: u64, yields_to_owner: bool },
    Link,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Granted {
    Grant(Grant),
    Reservation(u64),
    Link { is_draining: bool },
}

pub struct Peers {
    /// One to each node that was asked lately. Requests take turns on it.
    connections: RefCell<HashMap<NodeId, Connection>>,
    /// For the connections that `roam jobs --cluster` makes besides.
    pub listings: Semaphore,
}

impl Default for Peers {
    fn default() -> Self {
        Self { connections: RefCell::default(), listings: Semaphore::new(cluster_jobs::CONNECTION_LIMIT) }
    }
}

struct Connection {
    stream: Rc<Mutex<Option<Stream>>>,
    last_used: Duration,
}

impl Peers {
    pub fn close_idle(&self, now: Duration) {
        self.connections.borrow_mut().retain(|_, connection| now < connection.last_used + IDLE_LIFE);
    }

    pub fn close(&self, node: &NodeId) {
        self.connections.borrow_mut().remove(node);
    }

    pub fn close_all(&self) {
        self.connections.borrow_mut().clear();
    }

    fn stream_to(&self, node: &NodeId, now: Duration) -> Rc<Mutex<Option<Stream>>> {
        let mut connections = self.connections.borrow_mut();
        let connection =
            connections.entry(node.clone()).or_insert(Connection { stream: Rc::default(), last_used: now });
        connection.last_used = now;
        connection.stream.clone()
    }
}

impl Daemon {
    /// A request may be carried out without its response coming back, so each must be harmless to lose or repeat.
    pub async fn ask_peer(&self, peer: &Peer, request: &Request, patience: Duration) -> io::Result<Response> {
        let exchange = async |stream: &mut Stream| {
            frame::write(stream, request).await?;
            frame::read::<Response>(stream, MESSAGE_LIMIT_BYTES).await
        };
        let shared = self.peers.stream_to(&peer.node, self.now());
        let asking = async {
            let mut kept = shared.lock().await;
            // The stream is taken out meanwhile, so that one left in mid-message by the timeout is never used again.
            if let Some(mut stream) = kept.take()
                && let Ok(response) = exchange(&mut stream).await
            {
                *kept = Some(stream);
                return Ok(response);
            }
            let mut stream = link::dial(&self.identity, peer, Door::Daemon).await?;
            let response = exchange(&mut stream).await?;
            *kept = Some(stream);
            Ok(response)
        };
        let late = |_| io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {patience:?}"));
        timeout(patience, asking).await.map_err(late)?
    }

    pub async fn serve_peer(self: Rc<Self>, node: NodeId, mut stream: Stream) -> io::Result<()> {
        loop {
            let response = match timeout(2 * IDLE_LIFE, frame::read(&mut stream, MESSAGE_LIMIT_BYTES)).await?? {
                Request::Room { key, label, wanted, report, cpu } => {
                    self.note_label(key, label);
                    self.hear_reports(vec![report]);
                    Response::Room(self.make_room(&node, key, wanted, cpu).await, self.own_report())
                }
                Request::Jobs { limit_bytes } => Response::Jobs(self.jobs_for(&node, limit_bytes).await),
                Request::Cpu => Response::Cpu(self.spec.cpu.class()),
                Request::CallBack => {
                    let is_heard = self.gossip.members.borrow().is_up(&node);
                    let by_tcp = match self.find_member(&node).await {
                        // The asker has chosen the address, and can time the reply.
                        Ok(peer) if proof::prove(&self.identity, peer.address).await.is_ok() => {
                            link::dial(&self.identity, &peer, Door::Charter).await.is_ok()
                        }
                        _ => false,
                    };
                    Response::CalledBack { by_tcp, is_heard }
                }
            };
            timeout(IDLE_LIFE, frame::write(&mut stream, &response)).await??;
        }
    }
}
