//! The runner: one process for each job that has guests on this node. It traces their bodies in a sandbox, and answers
//! or forwards their calls.
//!
//! Everything but the waits for a disk runs on one thread, since only the thread that seized a tracee may make requests of it.
//! Each body has a task, and so does the link to the keeper. A module uses only those below it in this list:
//!
//! | module | owns |
//! |---|---|
//! | `link` | connections: it reads the keeper's messages, and hands each to the part that it is for |
//! | `growth` | pausing bodies that outgrow the job's memory |
//! | `swaps` | which bodies go to the disk so that another can come back from it |
//! | `body` | one process: its threads, its calls, its arrival and its departure |
//! | `session` | what the bodies of one link share: the lease, home's clocks, a slot for each body's orders |
//! | `transfer` | bytes from other nodes: mapped files and templates |
//! | `fscache` | file contents and answers that home has leased |
//! | `sandbox` | the namespaces and the filter, and forking new bodies |
//! | `runner` | what outlasts a link: the line to the daemon, the cgroups, the tracer |

mod body;
mod fscache;
mod growth;
pub mod instruction;
mod limits;
mod link;
mod runner;
mod sandbox;
mod session;
mod swaps;
mod transfer;
mod unattended;

use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;
use roam_net::local::last_call::Door;
use roam_net::local::{Incoming, Line, runner_line};
use roam_protocol::lease::IMAGES_KEPT_NS;
use roam_protocol::local::{FromRunner, RunnerSpec, ToRunner};
use tokio::time::Instant;

use crate::link::Links;
use crate::runner::Runner;

/// A runner that has had no link for this long exits, unless it keeps images for a home that has fallen silent.
const LINGER: Duration = Duration::from_secs(30);

/// Serves the job's keeper, and returns some time after it has gone.
pub fn runner(spec: RunnerSpec) -> anyhow::Result<()> {
    limits::confine_runner().context("limiting the runner's memory")?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = tokio::task::LocalSet::new().block_on(&runtime, async {
        let Line { sender: daemon, mut receiver } = runner_line(&spec);
        let runner = Rc::new(Runner::new(spec, daemon)?);
        let links = Rc::new(Links::new(runner.clone()));
        // A failure is reported when the sandbox is made.
        let _ = runner.make_cgroups();
        let (identity, line) = (runner.identity.clone(), runner.daemon.clone());
        tokio::task::spawn_local(identity.follow_renewals(move |node| line.send(FromRunner::AskRenewal(node))));
        tokio::task::spawn_local(unattended::watch_owners_memory(runner.clone()));
        // A replay under home's own runner shares home's fate.
        if !runner.is_at_home() {
            let door = Door::open(&runner.spec.node.daemon_socket).context("listening for a shutdown")?;
            tokio::task::spawn_local(links.clone().answer_last_calls(door));
        }
        let serve = async {
            let mut needed = Instant::now();
            let linger =
                || if links.images.are_awaiting_home() { Duration::from_nanos(IMAGES_KEPT_NS) } else { LINGER };
            while needed.elapsed() < linger() {
                let incoming = tokio::time::timeout(LINGER / 10, receiver.recv()).await;
                let session = links.session();
                // An owner who comes and goes must not keep it alive, and with it the daemon from its upgrade.
                if session.is_some()
                    || !matches!(incoming, Err(_) | Ok(Incoming::Message(ToRunner::Terms(_) | ToRunner::Notice(_), _)))
                {
                    needed = Instant::now();
                }
                match incoming {
                    Ok(Incoming::Connected) => session.iter().for_each(|session| session.list_guests()),
                    Ok(Incoming::Message(ToRunner::Connection, Some(socket))) => {
                        tokio::task::spawn_local(links.clone().greet(socket));
                    }
                    Ok(Incoming::Message(ToRunner::Notice(notice), _)) => runner.identity.heed(&notice),
                    Ok(Incoming::Message(ToRunner::Terms(terms), _)) => {
                        runner.transport.set_gentle(terms.is_gentle);
                        runner.terms.send_replace(terms);
                        runner.unanswered_since.set(None);
                    }
                    _ => {}
                }
            }
        };
        tokio::select! {
            outcome = runner.tracer.run() => outcome.context("waiting for guests"),
            () = serve => Ok(()),
        }
    });
    // A thread may be waiting for the disk.
    runtime.shutdown_background();
    outcome
}
