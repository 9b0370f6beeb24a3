//! The page that Prometheus scrapes. It is made when asked for, from what the daemon knows anyway, and names no command.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use roam_net::version::Protocol;
use roam_protocol::listing::{Event, EventKind, JobRow, NodeState, printable};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::server::{FilteredListener, accept_all};
use crate::{Daemon, trouble};

const REQUEST_LIMIT_BYTES: u64 = 16 << 10;
const PATIENCE: Duration = Duration::from_secs(10);
const DISK_PATIENCE: Duration = Duration::from_secs(1);

/// What has happened since the daemon started.
#[derive(Default)]
pub struct Totals {
    moves: u64,
    refusals: u64,
    losses: u64,
    jobs: u64,
    /// The sums of the jobs that have ended.
    ended: JobRow,
    /// The CPU seconds of each user's jobs, at home and away.
    by_user: BTreeMap<String, [f64; 2]>,
}

impl Totals {
    pub fn count(&mut self, event: &Event) {
        self.moves += u64::from(event.kind == EventKind::Moved);
        self.refusals += u64::from(event.kind == EventKind::Refused);
        self.losses += u64::from(event.kind == EventKind::Lost);
    }

    pub fn charge(&mut self, user: &str, [at_home, away]: [f64; 2]) {
        let sums = self.by_user.entry(user.to_owned()).or_default();
        *sums = [sums[0] + at_home, sums[1] + away];
    }

    pub fn add(&mut self, job: &JobRow) {
        self.jobs += 1;
        self.ended.processes += job.processes;
        self.ended.cpu_seconds += (job.cpu_seconds - job.cpu_seconds_away).max(0.0);
        self.ended.cpu_seconds_away += job.cpu_seconds_away;
        self.ended.calls_local += job.calls_local;
        self.ended.calls_forwarded += job.calls_forwarded;
    }
}

impl Daemon {
    pub async fn serve_metrics(self: Rc<Self>, listener: FilteredListener) {
        let accept = async || listener.accept().await;
        let disk = Arc::new(Mutex::new(self.settings.cache()));
        accept_all(accept, |socket, place| {
            let (daemon, disk) = (self.clone(), disk.clone());
            async move { timeout(PATIENCE, daemon.answer_scraper(socket, disk)).await.inspect(|_| drop(place))? }
        })
        .await;
    }

    async fn answer_scraper(&self, mut socket: TcpStream, cache: Arc<Mutex<PathBuf>>) -> io::Result<()> {
        let mut lines = BufReader::new((&mut socket).take(REQUEST_LIMIT_BYTES)).lines();
        let request = lines.next_line().await?.unwrap_or_default();
        while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}
        let (status, body) = match request.split([' ', '?']).collect::<Vec<_>>()[..] {
            ["GET", "/metrics", ..] => ("200 OK", self.metrics(free_bytes(cache).await)),
            _ => ("404 Not Found", "Try GET /metrics\n".to_owned()),
        };
        let headers = "Content-Type: text/plain; version=0.0.4; charset=utf-8\r\nConnection: close";
        let response = format!("HTTP/1.1 {status}\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        socket.write_all(response.as_bytes()).await
    }

    fn metrics(&self, cache_free_bytes: Option<u64>) -> String {
        let mut page = Page::default();
        self.describe_node(&mut page, cache_free_bytes);
        self.describe_jobs(&mut page);
        // The page asks for no password, so only the administrator can choose to show this.
        if self.settings.metrics_by_user {
            self.describe_users(&mut page);
        }
        page.text
    }

    fn describe_node(&self, page: &mut Page, cache_free_bytes: Option<u64>) {
        let (report, (version, protocol)) = (self.own_report(), (env!("CARGO_PKG_VERSION"), Protocol::own()));
        page.begin("info", "Always 1; the labels say what is running.");
        page.sample(&format!(r#"node="{}",version="{version}",protocol="{protocol}""#, self.node()), 1);
        page.begin("uptime_seconds", "Time since the daemon started.").value(self.now().as_secs());
        page.begin("upgrade_waiting", "1 while an upgrade waits for the jobs here to end.");
        page.value(u8::from(self.versions.awaited.get().is_some()));
        page.begin("outdated_jobs", "Keepers and runners of another protocol.")
            .value(self.versions.orphans.borrow().len());

        page.begin("certificate_life_ratio", "The part of its life that is left. It is renewed at a half.");
        page.value(self.identity.term().map_or(1.0, |term| term.left().div_duration_f32(term.lifetime)));

        page.begin("state", "1 for the state that the node is in.");
        for (name, state) in
            [("up", NodeState::Up), ("draining", NodeState::Draining), ("owner-active", NodeState::OwnerActive)]
        {
            page.sample(&format!(r#"state="{name}""#), u8::from(report.state == state));
        }
        page.begin("slots", "Cores that guests may use.").value(report.slots);
        page.begin("spare_cores", "Cores that would be granted now.").value(report.spare_cores);
        page.begin("load", "Cores in use by the owner and guests, or reserved.").value(report.load);
        page.begin("guests", "Processes of other homes that are here.").value(report.guests);
        let (cpu_time, memory_bytes) = self.placing.guests_use();
        page.begin("guest_cpu_seconds_total", "CPU time given to guests.").value(cpu_time.as_secs_f64());
        page.begin("guest_memory_bytes", "Memory that guests use.").value(memory_bytes);
        page.begin("free_memory_bytes", "Memory that would be granted now.").value(report.free_memory_bytes);
        if let Some(bytes) = cache_free_bytes {
            page.begin("cache_disk_free_bytes", "Free space on the disk with the cache.").value(bytes);
        }

        let (members, foreigners) = (self.gossip.members.borrow(), self.versions.foreigners.borrow());
        let down = members.others().filter(|known| !known.is_up() && !foreigners.contains_key(&known.member.node));
        page.begin("peers", "Other nodes, as this one sees them.");
        page.sample(r#"state="up""#, members.up().count()).sample(r#"state="down""#, down.count());
        page.sample(r#"state="other-protocol""#, foreigners.len());
    }

    fn describe_jobs(&self, page: &mut Page) {
        let ((cores, waiting), history) = (self.placing.node.borrow().cores_and_waiting(), self.history.borrow());
        let Totals { moves, refusals, losses, jobs, ended, .. } = &history.totals;
        page.begin("jobs", "Running jobs whose home this is.").value(self.keepers.borrow().rows().count());
        page.begin("job_cores", "Cores that they use, here and away.");
        page.value(cores);
        page.begin("waiting_processes", "Their processes that lack a core.");
        page.value(waiting);
        page.begin("moves_total", "Moves of this home's processes.").value(moves);
        page.begin("refused_moves_total", "Moves that were refused or failed.").value(refusals);
        page.begin("lost_processes_total", "Processes that were lost with their hosts.").value(losses);
        page.begin("ended_jobs_total", "Jobs that have ended.").value(jobs);
        page.begin("ended_job_processes_total", "The processes that they had.").value(ended.processes);
        page.begin("ended_job_cpu_seconds_total", "Their CPU time.");
        page.sample(r#"place="home""#, ended.cpu_seconds).sample(r#"place="away""#, ended.cpu_seconds_away);
        page.begin("ended_job_calls_total", "Their calls away, by where they were answered.");
        page.sample(r#"place="home""#, ended.calls_forwarded).sample(r#"place="away""#, ended.calls_local);
    }

    fn describe_users(&self, page: &mut Page) {
        page.begin("user_cpu_seconds_total", "CPU time of each user's jobs whose home this is. 3600 make a core-hour.");
        for (user, [at_home, away]) in &self.history.borrow().totals.by_user {
            let user = printable(user).replace('\\', r"\\").replace('"', "\\\"");
            page.sample(&format!(r#"user="{user}",place="home""#), at_home);
            page.sample(&format!(r#"user="{user}",place="away""#), away);
        }
    }
}

/// The lock keeps a disk that does not answer from taking a thread for each scrape.
async fn free_bytes(folder: Arc<Mutex<PathBuf>>) -> Option<u64> {
    let ask = async {
        let folder = folder.lock_owned().await;
        spawn_blocking(move || trouble::free_bytes(&folder)).await.ok()?.ok()
    };
    timeout(DISK_PATIENCE, ask).await.ok()?
}

/// Prometheus's text format.
#[derive(Default)]
struct Page {
    text: String,
    name: &'static str,
}

impl Page {
    fn begin(&mut self, name: &'static str, help: &str) -> &mut Page {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let _ = writeln!(self.text, "# HELP roam_{name} {help}\n# TYPE roam_{name} {kind}");
        self.name = name;
        self
    }

    fn value(&mut self, value: impl Display) {
        let _ = writeln!(self.text, "roam_{} {value}", self.name);
    }

    fn sample(&mut self, labels: &str, value: impl Display) -> &mut Page {
        let _ = writeln!(self.text, "roam_{}{{{labels}}} {value}", self.name);
        self
    }
}
