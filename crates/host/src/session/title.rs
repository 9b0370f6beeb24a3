//! Notices when a body rewrites its arguments, which is how a program changes what `ps` shows for it.

use roam_abi::cpu::PAGE;
use roam_os::procfs::Stat;
use roam_os::tracee::Tracee;
use roam_protocol::link::News;

/// Fields of /proc/PID/stat.
const ARGUMENTS: usize = 48;
const ENVIRONMENT_END: usize = 51;

#[derive(Default)]
pub struct Title {
    /// The values of those fields.
    bounds: Option<[u64; 2]>,
    told: Vec<u8>,
}

impl Title {
    pub fn change(&mut self, leader: &Tracee) -> Option<News> {
        if self.bounds.is_none() {
            let stat = Stat::of_thread(leader.live_tid().ok()?).ok()?;
            self.bounds = Some([ARGUMENTS, ENVIRONMENT_END].map(|field| stat.field(field)));
        }
        // A body is not told where its arguments end, and a title may go on into the environment in any case.
        let [address, end] = self.bounds?;
        let title = leader.read(address, end.checked_sub(address)?.min(PAGE) as usize).ok()?;
        (title != self.told).then(|| {
            self.told.clone_from(&title);
            News::Title { address, title: title.into() }
        })
    }
}
