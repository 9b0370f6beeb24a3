//! Notices when a body rewrites its arguments, which is how a program changes what `ps` shows for it.

use roam_abi::cpu::PAGE;
use roam_os::procfs::Stat;
use roam_os::tracee::Tracee;
use roam_protocol::link::News;

/// Fields of /proc/PID/stat.
const ARGUMENTS: usize = 48;
const ARGUMENTS_END: usize = 49;
const ENVIRONMENT_END: usize = 51;

#[derive(Default)]
pub struct Title {
    /// The values of those fields.
    bounds: Option<[u64; 3]>,
    told: Vec<u8>,
}

impl Title {
    pub fn change(&mut self, leader: &Tracee) -> Option<News> {
        if self.bounds.is_none() {
            let stat = Stat::of_thread(leader.live_tid().ok()?).ok()?;
            self.bounds = Some([ARGUMENTS, ARGUMENTS_END, ENVIRONMENT_END].map(|field| stat.field(field)));
        }
        let [address, end, environment_end] = self.bounds?;
        let read_to = |end: u64| leader.read(address, end.checked_sub(address)?.min(PAGE) as usize).ok();
        let mut title = read_to(end)?;
        // The kernel takes a title that has overrun the arguments' last zero to go on into the environment.
        if title.last() != Some(&0) {
            title = read_to(environment_end)?;
        }
        (title != self.told).then(|| {
            self.told.clone_from(&title);
            News::Title { address, title: title.into() }
        })
    }
}
