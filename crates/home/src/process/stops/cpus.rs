//! Answers the calls by which a job with `--cpus` counts them. A filter shows those of native threads and deputies alike.
//!
//! The keeper answers the affinity calls itself. An open of a file that lists CPUs becomes a `memfd_create`, and the keeper
//! fills that file. A call for the status of its descriptor is turned to the real file. `/proc/PID/status` has to stay current, so it is amended as it is read, like the other views.

use std::ffi::{CStr, OsStr};
use std::fs::{File, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use roam_abi::cpu::Registers;
use roam_image::script::call_at;
use roam_os::procfs;
use roam_os::task::{Task, borrow_descriptor};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;

use crate::cpus::ShownCpus;
use crate::process::Process;
use crate::trace::substitution::Substitution;

/// A longer path is none of those that matter here.
const PATH_BYTES: usize = 64;
/// A native process that opens a status, or another file with counters, is followed for this many calls, and again after each read of it.
pub const CALLS_TO_READ: u32 = 32;
/// Tells the files that the keeper has filled from a program's own.
const LIST_MODE: u16 = 0o444;
const ONE_THREAD: &[u8] = b"OMP_NUM_THREADS=1\0";

impl Process {
    /// For a thread that is entering a watched call.
    pub async fn show_cpus(&mut self, tid: Pid, registers: Registers) -> io::Result<()> {
        let job = self.job.clone();
        let Some(cpus) = &job.cpus else { return Ok(()) };
        let args = registers.args();
        match registers.orig_rax as i64 {
            libc::SYS_sched_getaffinity | libc::SYS_sched_setaffinity => {
                self.answer_affinity(cpus, tid, registers).await
            }
            libc::SYS_open => self.replace_list(cpus, tid, registers, [libc::AT_FDCWD as u64, args[0], args[1]]).await,
            libc::SYS_openat => self.replace_list(cpus, tid, registers, [args[0], args[1], args[2]]).await,
            libc::SYS_fstat | libc::SYS_newfstatat | libc::SYS_statx => self.show_real_status(tid, registers).await,
            _ => Ok(()),
        }
    }

    async fn answer_affinity(&mut self, cpus: &ShownCpus, tid: Pid, registers: Registers) -> io::Result<()> {
        let [target, room_bytes, address, ..] = registers.args();
        let (target, room_bytes) =
            (if target as i32 == 0 { tid } else { Pid(target as i32) }, room_bytes as u32 as usize);
        if target != tid && Task::of(target.0).is_err() {
            return Ok(());
        }
        let (thread, len) = (self.thread(tid)?, room_bytes.min(cpus.set_bytes()));
        thread.tracee.fault_in(address, len as u64).await;
        let result = if registers.orig_rax == libc::SYS_sched_setaffinity as u64 {
            thread.tracee.read(address, len).map(|asked| cpus.set(target, &asked).then_some(0))
        } else {
            let set = cpus.get(target, room_bytes, thread.grows_cpu_set);
            thread.grows_cpu_set = set.is_none();
            set.map(|set| thread.tracee.write(address, &set).map(|()| set.len() as i64)).transpose()
        };
        // Memory that the keeper cannot reach is left to the kernel, which knows whether that is EFAULT.
        let Ok(result) = result else { return Ok(()) };
        let rax = result.unwrap_or(-i64::from(libc::EINVAL)) as u64;
        thread.tracee.set_registers(Registers { rax, ..registers.outside_call() })
    }

    async fn replace_list(
        &mut self,
        cpus: &ShownCpus,
        tid: Pid,
        open: Registers,
        [folder, address, flags]: [u64; 3],
    ) -> io::Result<()> {
        let tracee = self.thread(tid)?.tracee.clone();
        let Some(path) = short_path(&tracee, address).await else { return Ok(()) };
        if path.starts_with("/proc") && path.ends_with("status") {
            self.views.calls_to_follow = CALLS_TO_READ;
        }
        let text = ShownCpus::path_of(&path).and_then(|_| cpus.list(&absolute(&tracee, folder as i32, path)?));
        let may_hold =
            |text: &String| procfs::limits(tid.0, [libc::RLIMIT_FSIZE]).is_ok_and(|[it]| it.soft >= text.len() as u64);
        let Some(text) = text.filter(may_hold) else { return Ok(()) };
        let flags = if flags as i32 & libc::O_CLOEXEC == 0 { 0 } else { libc::MFD_CLOEXEC.into() };
        tracee.set_registers(Registers {
            orig_rax: libc::SYS_memfd_create as u64,
            rdi: address,
            rsi: flags,
            ..open
        })?;
        let thread = self.thread(tid)?;
        (thread.opens_cpu_list, thread.needs_exit_stop) = (Some(Box::new((open, text))), true);
        Ok(())
    }

    /// For a thread that is leaving a call.
    pub async fn fill_cpu_list(&mut self, tid: Pid) -> io::Result<()> {
        let thread = self.thread(tid)?;
        let Some((open, text)) = thread.opens_cpu_list.take().map(|list| *list) else { return Ok(()) };
        let (tracee, result) = (&thread.tracee, thread.tracee.registers()?.result());
        tracee.set_registers(Registers { rax: result as u64, ..open })?;
        if result < 0 {
            return Ok(());
        }
        // The memory is charged to whoever allocates it, which must not be the keeper.
        let site = open.before_call(0).rip;
        let filled = call_at(tracee, site, libc::SYS_fallocate, [result as u64, 0, 0, text.len() as u64, 0, 0]).await;
        let file =
            || borrow_descriptor(tid.0, result as i32).or_else(|_| borrow_descriptor(thread.group.0, result as i32));
        let fill = |file: File| {
            file.write_all_at(text.as_bytes(), 0)?;
            file.set_permissions(Permissions::from_mode(LIST_MODE.into()))
        };
        if filled.and_then(|_| fill(file()?.into())).is_err() {
            call_at(tracee, site, libc::SYS_close, [result as u64, 0, 0, 0, 0, 0]).await?;
            tracee.set_registers(Registers { rax: -i64::from(libc::ENOMEM) as u64, ..open })?;
        }
        // The calls have used up any trap that was due.
        tracee.interrupt()
    }

    /// Programs such as `cp` check that the file which they have opened is the one that they had looked at.
    async fn show_real_status(&mut self, tid: Pid, call: Registers) -> io::Result<()> {
        let thread = self.thread(tid)?;
        let Some(path) = list_behind(&thread.tracee, call.rdi as i32) else { return Ok(()) };
        let is_fstat = call.orig_rax == libc::SYS_fstat as u64;
        if !is_fstat && call.rsi != 0 && short_path(&thread.tracee, call.rsi).await != Some(PathBuf::new()) {
            return Ok(());
        }
        let by_path = |path| match is_fstat {
            true => Registers { orig_rax: libc::SYS_newfstatat as u64, rsi: path, rdx: call.rsi, r10: 0, ..call },
            false => Registers { rsi: path, ..call },
        };
        let path = [path.as_os_str().as_bytes(), b"\0"].concat();
        thread.substitution = Substitution::make(&thread.tracee, &path, by_path)?;
        Ok(())
    }

    /// For a process at its exec. `nproc` is asked how many processes to start, but it obeys the OMP_NUM_THREADS=1 that keeps
    /// libraries to one thread, and turns to `sysconf` only if its `cpu_set_t` is refused.
    pub fn let_nproc_count(&mut self, command: &str) -> io::Result<()> {
        if self.job.cpus.is_none() || !Path::new(command.split(' ').next().unwrap_or_default()).ends_with("nproc") {
            return Ok(());
        }
        let thread = self.thread(self.pid)?;
        thread.grows_cpu_set = true;
        let (tracee, stack) = (&thread.tracee, thread.tracee.registers()?.rsp);
        let [argument_count] = tracee.read_words(stack)?;
        let pointers = (stack.saturating_add(argument_count.saturating_add(2).saturating_mul(8))..).step_by(8);
        let mut variables =
            pointers.map_while(|at| tracee.read_words(at).ok()).map(|[it]| it).take_while(|it| *it != 0);
        // Zero means that it is not set.
        match variables.find(|at| tracee.read(*at, ONE_THREAD.len()).is_ok_and(|text| text == ONE_THREAD)) {
            Some(at) => tracee.write(at + ONE_THREAD.len() as u64 - 2, b"0"),
            None => Ok(()),
        }
    }
}

pub async fn short_path(thread: &Tracee, address: u64) -> Option<PathBuf> {
    thread.fault_in(address, PATH_BYTES as u64).await;
    let mut bytes = [0; PATH_BYTES];
    let len = thread.read_some(address, &mut bytes);
    Some(OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes[..len]).ok()?.to_bytes()).into())
}

/// The file that a descriptor stands in for. Its name is the path by which that was opened.
fn list_behind(thread: &Tracee, descriptor: i32) -> Option<PathBuf> {
    let task = thread.task().ok()?;
    let link = task.read_link(&format!("fd/{descriptor}")).ok()?;
    let path = ShownCpus::path_of(Path::new(link.to_str()?.strip_prefix("/memfd:")?.strip_suffix(" (deleted)")?))?;
    (task.descriptor_status(descriptor).ok()?.stx_mode & 0o777 == LIST_MODE).then_some(path)
}

fn absolute(thread: &Tracee, folder: i32, path: PathBuf) -> Option<PathBuf> {
    let link = if folder == libc::AT_FDCWD { "cwd".to_owned() } else { format!("fd/{folder}") };
    Some(if path.is_absolute() { path } else { thread.task().ok()?.read_link(&link).ok()?.join(path) })
}
