//! Work on a disk that may hang, which must not stop the daemon's thread.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// How long a job or a command waits for the disk before it goes on without.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Disk {
    /// Keeps writes in order, and a disk that hangs from taking more than one thread.
    turn: Arc<Mutex<()>>,
}

impl Disk {
    /// Has another thread do the work. `None` if the disk is too slow, and then the work may or may not be done.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let in_turn = async {
            let turn = self.turn.clone().lock_owned().await;
            spawn_blocking(move || (work(), turn).0).await.ok()
        };
        timeout(PATIENCE, in_turn).await.ok()?
    }
}

/// Looks at all these paths at once, and leaves out those whose disk is too slow. This blocks, for a limited time.
pub fn look_at<T: Send + 'static>(paths: &[PathBuf], look: fn(&Path) -> T) -> Vec<(&PathBuf, T)> {
    let begin = |path: PathBuf| {
        let (sender, answer) = mpsc::channel();
        let _ = std::thread::Builder::new().spawn(move || _ = sender.send(look(&path)));
        answer
    };
    let (answers, start) = (Vec::from_iter(paths.iter().cloned().map(begin)), Instant::now());
    let await_answer = |answer: mpsc::Receiver<T>| answer.recv_timeout(PATIENCE.saturating_sub(start.elapsed())).ok();
    paths.iter().zip(answers).filter_map(|(path, answer)| Some((path, await_answer(answer)?))).collect()
}
