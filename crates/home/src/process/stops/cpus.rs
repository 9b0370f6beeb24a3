//! Answers the calls by which a job with `--cpus` counts them. A filter shows those of native threads and deputies alike.
//!
//! The keeper answers the affinity calls itself. If an open turns out to be of a file that lists CPUs, the thread closes that and makes
//! a memfd, which the keeper fills. A call for the status of its descriptor is turned to the real file. `/proc/PID/status` has to stay current, so it is amended as it is read, like the other views.
//! An added CPU has no folder, so a call for a file of its topology is turned to the first CPU's.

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
use crate::process::at_exit::AtExit;
use crate::trace::substitution::Substitution;

/// A longer path is none of those that matter here.
pub const PATH_BYTES: usize = 64;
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
        match registers.orig_rax as i64 {
            libc::SYS_sched_getaffinity | libc::SYS_sched_setaffinity => {
                self.answer_affinity(cpus, tid, registers).await
            }
            libc::SYS_open | libc::SYS_openat | libc::SYS_openat2 => self.follow_open(cpus, tid, registers).await,
            libc::SYS_access | libc::SYS_faccessat | libc::SYS_faccessat2 => {
                self.turn_to_first_cpu(cpus, tid, registers).await
            }
            libc::SYS_fstat | libc::SYS_newfstatat | libc::SYS_statx => {
                self.show_real_status(cpus, tid, registers).await
            }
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

    /// Only its result tells which file a path leads to.
    async fn follow_open(&mut self, cpus: &ShownCpus, tid: Pid, call: Registers) -> io::Result<()> {
        let path = short_path(&self.thread(tid)?.tracee, call.args()[path_argument(&call)]).await;
        if path.is_some_and(|path| path.starts_with("/proc") && path.ends_with("status")) {
            self.program.views.calls_to_follow = CALLS_TO_READ;
        }
        self.thread(tid)?.at_exit.add(AtExit::Stop);
        self.turn_to_first_cpu(cpus, tid, call).await
    }

    async fn turn_to_first_cpu(&mut self, cpus: &ShownCpus, tid: Pid, call: Registers) -> io::Result<()> {
        let thread = self.thread(tid)?;
        let Some((Some(path), _)) = named_topology(cpus, &thread.tracee, &call).await else { return Ok(()) };
        let by_path = |path| match path_argument(&call) {
            0 => Registers { rdi: path, ..call },
            _ => Registers { rsi: path, ..call },
        };
        let path = [path.as_os_str().as_bytes(), b"\0"].concat();
        thread.at_exit.undo(Substitution::make(&thread.tracee, &path, by_path)?);
        Ok(())
    }

    /// For a thread that is leaving a call.
    pub async fn fill_cpu_list(&mut self, tid: Pid) -> io::Result<()> {
        let job = self.job.clone();
        let (Some(cpus), thread) = (&job.cpus, self.thread(tid)?) else { return Ok(()) };
        let (tracee, open) = (&thread.tracee, thread.tracee.registers()?);
        let Some((path, flags)) = opened_to_read(tracee, &open) else { return Ok(()) };
        let may_hold =
            |text: &String| procfs::limits(tid.0, [libc::RLIMIT_FSIZE]).is_ok_and(|[it]| it.soft >= text.len() as u64);
        let text = match cpus.topology(&path) {
            Some(opened) => Some(named_topology(cpus, tracee, &open).await.unwrap_or(opened).1),
            None => cpus.list(&path),
        };
        let Some(text) = text.filter(may_hold) else { return Ok(()) };
        let name = [path.as_os_str().as_bytes(), b"\0"].concat();
        let Some(borrowed) = Substitution::make(tracee, &name, |_| open)? else { return Ok(()) };
        let call = async |nr, [first, second, fourth]: [u64; 3]| {
            call_at(tracee, open.before_call(0).rip, nr, [first, second, 0, fourth, 0, 0]).await
        };
        let flags = if flags & libc::O_CLOEXEC == 0 { 0 } else { libc::MFD_CLOEXEC.into() };
        call(libc::SYS_close, [open.rax, 0, 0]).await?;
        let mut made = call(libc::SYS_memfd_create, [open.spare_stack(name.len() as u64), flags, 0]).await.ok();
        borrowed.undo(tracee)?;
        if let Some(number) = made {
            // The memory is charged to whoever allocates it, which must not be the keeper.
            let filled = call(libc::SYS_fallocate, [number, 0, text.len() as u64]).await;
            let file = || {
                borrow_descriptor(tid.0, number as i32).or_else(|_| borrow_descriptor(thread.group.0, number as i32))
            };
            let fill = |file: File| {
                file.write_all_at(text.as_bytes(), 0)?;
                file.set_permissions(Permissions::from_mode(LIST_MODE.into()))
            };
            if filled.and_then(|_| fill(file()?.into())).is_err() {
                made = call(libc::SYS_close, [number, 0, 0]).await.map(|_| None)?;
            }
        }
        tracee.set_registers(Registers { rax: made.unwrap_or(-i64::from(libc::ENOMEM) as u64), ..open })?;
        // The calls have used up any trap that was due.
        tracee.interrupt()
    }

    /// Programs such as `cp` check that the file which they have opened is the one that they had looked at.
    async fn show_real_status(&mut self, cpus: &ShownCpus, tid: Pid, call: Registers) -> io::Result<()> {
        let thread = self.thread(tid)?;
        let Some(path) = list_behind(cpus, &thread.tracee, call.rdi as i32) else { return Ok(()) };
        let is_fstat = call.orig_rax == libc::SYS_fstat as u64;
        if !is_fstat && call.rsi != 0 && short_path(&thread.tracee, call.rsi).await != Some(PathBuf::new()) {
            return Ok(());
        }
        let by_path = |path| match is_fstat {
            true => Registers { orig_rax: libc::SYS_newfstatat as u64, rsi: path, rdx: call.rsi, r10: 0, ..call },
            false => Registers { rsi: path, ..call },
        };
        let path = [path.as_os_str().as_bytes(), b"\0"].concat();
        thread.at_exit.undo(Substitution::make(&thread.tracee, &path, by_path)?);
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

/// Of a call that opens a file or asks for access to one. Any argument before it is a folder.
fn path_argument(call: &Registers) -> usize {
    usize::from(!matches!(call.orig_rax as i64, libc::SYS_open | libc::SYS_access))
}

/// [`ShownCpus::topology`] for the path that such a call names.
async fn named_topology(cpus: &ShownCpus, thread: &Tracee, call: &Registers) -> Option<(Option<PathBuf>, String)> {
    let path = short_path(thread, call.args()[path_argument(call)]).await?;
    path.parent()?.ends_with("topology").then_some(())?;
    let has_folder = path_argument(call) > 0 && call.rdi as i32 != libc::AT_FDCWD && path.is_relative();
    let link = if has_folder { format!("fd/{}", call.rdi as i32) } else { "cwd".to_owned() };
    cpus.topology(&thread.task().ok()?.read_link(&link).ok()?.join(path))
}

/// The file that a descriptor stands in for. Its name is that file's path.
fn list_behind(cpus: &ShownCpus, thread: &Tracee, descriptor: i32) -> Option<PathBuf> {
    let task = thread.task().ok()?;
    let link = task.read_link(&format!("fd/{descriptor}")).ok()?;
    let path = PathBuf::from(link.to_str()?.strip_prefix("/memfd:")?.strip_suffix(" (deleted)")?);
    (cpus.is_replaced(&path) && task.descriptor_status(descriptor).ok()?.stx_mode & 0o777 == LIST_MODE).then_some(path)
}

/// The file that a finished call has opened only to read it, and the call's flags.
fn opened_to_read(thread: &Tracee, call: &Registers) -> Option<(PathBuf, i32)> {
    let flags = match call.call().filter(|_| call.is_64_bit() && call.result() >= 0)? as i64 {
        libc::SYS_open => call.rsi,
        libc::SYS_openat => call.rdx,
        libc::SYS_openat2 => thread.read_words::<1>(call.rdx).ok()?[0],
        _ => return None,
    } as i32;
    (flags & (libc::O_ACCMODE | libc::O_PATH) == 0).then_some(())?;
    Some((thread.task().ok()?.read_link(&format!("fd/{}", call.rax)).ok()?, flags))
}
