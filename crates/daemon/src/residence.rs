//! While the node has keepers or runners, their program stays in memory. A page fault on a disk that hangs would otherwise stop a
//! whole job, or cost its guests their lease.

use std::rc::Rc;
use std::time::Duration;

use roam_os::program::LockedProgram;
use tokio::task::spawn_blocking;

use crate::Daemon;

const PAUSE: Duration = Duration::from_secs(1);

impl Daemon {
    pub async fn keep_program_in_memory(self: Rc<Self>) {
        let mut locked: Option<LockedProgram> = None;
        loop {
            tokio::time::sleep(PAUSE).await;
            if self.keepers.borrow().is_empty() && self.runners.borrow().is_empty() {
                locked = None;
                continue;
            }
            let renewal = spawn_blocking(move || {
                let mut program = locked.map_or_else(LockedProgram::map, Ok)?;
                program.renew().map(|()| program)
            });
            match renewal.await.unwrap_or_else(|error| Err(error.into())) {
                Ok(program) => locked = Some(program),
                Err(error) => return tracing::info!(%error, "the program is not locked in memory"),
            }
        }
    }
}
