//! How `roam drain --shutdown` reaches the node's runners, whether or not they have a daemon.
//!
//! Each runner has a socket in a folder that is root's alone. A connection tells it of the shutdown, and is answered by a [`Stake`].
//! Runners outlive upgrades and changes of settings, so all that must stay the same in every protocol, and is no setting.
//! Only where that folder is read-only do the sockets lie beside the daemon's.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::Access;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::frame;

const FOLDER: &str = "/run/roam/daemon.runners";
const STAKE_LIMIT_BYTES: usize = 64;
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);

/// What a job would lose if the machine went down now.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stake {
    pub guests: u64,
    pub images: u64,
    /// The guests' memory.
    pub bytes: u64,
    /// How long ago its home has said that they are on their way.
    pub since_sign: Option<Duration>,
}

pub struct Door {
    listener: UnixListener,
    path: PathBuf,
}

impl Door {
    pub fn open(daemon_socket: &Path) -> io::Result<Self> {
        Self::open_in(&if is_read_only() { spare_folder(daemon_socket) } else { FOLDER.into() })
    }

    fn open_in(folder: &Path) -> io::Result<Self> {
        let path = folder.join(std::process::id().to_string());
        // The folder above may be that of the daemon's socket, which every user must reach.
        fs::DirBuilder::new().recursive(true).mode(0o755).create(folder.with_file_name(""))?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        // A runner that was killed has left its socket.
        let _ = fs::remove_file(&path);
        Ok(Self { listener: UnixListener::bind(&path)?, path })
    }

    pub async fn answer(&self, heed: impl FnOnce() -> Stake) -> io::Result<()> {
        let (mut caller, _) = self.listener.accept().await?;
        frame::write(&mut caller, &heed()).await
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// Tells every runner. One that does not answer is taken to have a guest.
pub async fn give(daemon_socket: Option<&Path>) -> io::Result<Vec<Stake>> {
    let usual = match fs::read_dir(FOLDER) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        doors => Some(doors?),
    };
    let is_another = |folder: &PathBuf| fs::canonicalize(folder).ok() != fs::canonicalize(FOLDER).ok();
    let spare = daemon_socket.map(spare_folder).filter(is_another).and_then(|folder| fs::read_dir(folder).ok());
    let doors = usual.into_iter().chain(spare).flatten();
    let answers = JoinSet::from_iter(doors.flatten().map(|door| timeout(ANSWER_PATIENCE, ask(door.path()))));
    let unknown = Stake { guests: 1, ..Stake::default() };
    Ok(answers.join_all().await.into_iter().map(|answer| answer.ok().and_then(Result::ok).unwrap_or(unknown)).collect())
}

pub fn is_read_only() -> bool {
    let nearest = Path::new(FOLDER).ancestors().find(|folder| folder.exists());
    nearest.is_some_and(|folder| rustix::fs::access(folder, Access::WRITE_OK) == Err(Errno::ROFS))
}

fn spare_folder(daemon_socket: &Path) -> PathBuf {
    daemon_socket.with_extension("runners")
}

async fn ask(door: PathBuf) -> io::Result<Stake> {
    match UnixStream::connect(door).await {
        Err(error) if matches!(error.kind(), ErrorKind::ConnectionRefused | ErrorKind::NotFound) => {
            Ok(Stake::default())
        }
        runner => frame::read(&mut runner?, STAKE_LIMIT_BYTES).await,
    }
}
