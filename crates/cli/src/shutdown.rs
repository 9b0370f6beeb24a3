//! `roam drain --shutdown`: has the daemon close the node, tells the runners, and waits until they have nothing left.

use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roam_net::local::last_call::{self, Stake};
use roam_protocol::local::Request;

use crate::client::{self, Client, DaemonAway};

const PAUSE: Duration = Duration::from_millis(100);
/// A shutdown waits this long for a sign that guests are leaving, and for a daemon that hangs.
const PATIENCE: Duration = Duration::from_secs(20);
/// Large guests may have to wait for room elsewhere. So even without a sign they get as much longer as their memory takes on a
/// link of 100 Mbit/s.
const SLOW_BYTES_PER_SECOND: u64 = 12 << 20;
/// Signs come from other machines, so they hold this one up only for so long after the last departure.
const LONGEST_STANDSTILL: Duration = Duration::from_mins(5);

pub fn vacate() -> Result<()> {
    ensure!(rustix::process::geteuid().is_root(), "only root can drain or undrain a node; use sudo");
    let (sender, answers) = mpsc::channel();
    std::thread::spawn(move || tell_each_daemon(&sender));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // The disk with the settings may hang, so they are read only if runners cannot be found without them.
    let socket = client::socket_in_variable().or_else(|| last_call::is_read_only().then(roam_daemon::named_socket)?);
    let began = Instant::now();
    let (mut is_closed, mut last_sign, mut fewest) = (false, began, (u64::MAX, began));
    loop {
        for answer in answers.try_iter() {
            answer.or_else(|error| if error.is::<DaemonAway>() { Ok(()) } else { Err(error) })?;
            is_closed = true;
        }
        let stakes = runtime.block_on(last_call::give(socket.as_deref())).context("telling the guests")?;
        let sum = |part: fn(&Stake) -> u64| stakes.iter().map(part).sum::<u64>();
        let (guests, images, now) = (sum(|stake| stake.guests), sum(|stake| stake.images), Instant::now());
        if guests + images > 0 {
            let signs = stakes.iter().filter_map(|stake| now.checked_sub(stake.since_sign?));
            let sign_due = began + Duration::from_secs(sum(|stake| stake.bytes) / SLOW_BYTES_PER_SECOND);
            last_sign = signs.fold(last_sign.max(sign_due), Instant::max);
            fewest = fewest.min((guests + images, now));
            let left = if guests > 0 { format!("{guests} guests") } else { format!("{images} images for --recover") };
            ensure!(now < fewest.1 + LONGEST_STANDSTILL, "{left} have not finished leaving in {LONGEST_STANDSTILL:?}");
            ensure!(
                now < last_sign + PATIENCE,
                "{left} are still here: their homes are out of reach, or no node has the memory"
            );
        } else if is_closed || now >= began + PATIENCE {
            return Ok(());
        }
        std::thread::sleep(PAUSE);
    }
}

/// A daemon that is started or reloaded meanwhile knows nothing of the shutdown.
fn tell_each_daemon(answers: &Sender<Result<()>>) {
    while answers.send(Client::ask(Request::Vacate).and_then(|mut client| client.reply()).map(drop)).is_ok() {
        std::thread::sleep(PAUSE);
    }
}
