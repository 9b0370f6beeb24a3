//! Makes and renames the harmless links of a confined job, which can do neither itself: see `roam_os::confine::links`.

use std::ffi::{CStr, OsStr};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Once;

use roam_abi::cpu::Registers;
use roam_os::confine::links::{Name, Verdict, private_folders};
use roam_os::credentials::FileCredentials;
use roam_os::procfs::Fields;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;

use crate::process::Process;

const HERE: u64 = libc::AT_FDCWD as u64;
/// A look begins again if a folder above was renamed during it. A folder that has been removed always seems so.
const MOST_TRIES: u32 = 40;
const REFUSAL: &str =
    "was refused a link that could lead you out of its folders. If you trust its hosts, add --any-links.";

static WARNING: Once = Once::new();

impl Process {
    /// For a thread that is entering a watched call. Whatever is not answered here is left to the kernel.
    pub async fn answer_for_link(&mut self, tid: Pid, registers: Registers) -> io::Result<()> {
        let (job, [a, b, c, d, e, _]) = (self.job.clone(), registers.args());
        let Some(top) = job.top_links.borrow().clone() else { return Ok(()) };
        let (old_folder, old, folder, new, flags) = match registers.orig_rax as i64 {
            libc::SYS_symlink => (None, a, HERE, b, 0),
            libc::SYS_symlinkat => (None, a, b, c, 0),
            libc::SYS_rename => (Some(HERE), a, HERE, b, 0),
            libc::SYS_renameat => (Some(a), b, c, d, 0),
            libc::SYS_renameat2 => (Some(a), b, c, d, e as u32),
            // The keeper would not be held by that policy.
            libc::SYS_landlock_restrict_self => {
                *job.top_links.borrow_mut() = None;
                return Ok(());
            }
            _ => return Ok(()),
        };
        let tracee = self.thread(tid)?.tracee.clone();
        let answer = async || -> io::Result<_> {
            let (task, old, new) = (tracee.task()?, path_at(&tracee, old).await?, path_at(&tracee, new).await?);
            // Those of a namespace that it has made would be real in the keeper.
            if Fields::of(tid.0, "status")?.number("CapEff", 16) != 0 {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            let (rights, new) = (FileCredentials::of(tid.0)?, Name::new(&task, folder as i32, new)?);
            let renamed = old_folder.map(|folder| Name::new(&task, folder as i32, old.clone())).transpose()?;
            let (server, same_rights) = (job.files.servers.of(new.device()?), rights.clone());
            let (private, top) = (private_folders(&job.spec.options.folders()), top.clone());
            let judge = move || match renamed {
                Some(renamed) => renamed.judge_rename(new, &private, &top),
                None => new.judge_link(old, &private, &top),
            };
            let verdict = server.unless_stalled(0, server.run(move || same_rights.exercise(judge)?)).await?;
            if matches!(verdict, Verdict::Harmful) {
                WARNING.call_once(|| job.reports.terminal.warn(&job.processes, REFUSAL));
            }
            server.run(move || rights.exercise(|| verdict.carry_out(flags))).await
        };
        let mut tries = 1..MOST_TRIES;
        let outcome = loop {
            match answer().await {
                Ok(outcome) => break outcome,
                Err(error) if error.kind() == io::ErrorKind::StaleNetworkFileHandle && tries.next().is_some() => {}
                Err(_) => return Ok(()),
            }
        };
        let errno = outcome.err().map_or(0, |error| error.raw_os_error().unwrap_or(libc::EIO));
        tracee.set_registers(Registers { rax: -i64::from(errno) as u64, ..registers.outside_call() })
    }
}

async fn path_at(thread: &Tracee, address: u64) -> io::Result<PathBuf> {
    let mut bytes = vec![0; libc::PATH_MAX as usize];
    thread.fault_in(address, bytes.len() as u64).await;
    let len = thread.read_some(address, &mut bytes);
    Ok(OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes[..len]).map_err(io::Error::other)?.to_bytes()).into())
}
