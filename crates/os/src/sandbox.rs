//! Starts a program as the first process of new namespaces: no files, no network, a uid of its own.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::ptr::null;

use rustix::process::{Pid, Resource, Rlimit};

use crate::tracee::{Tracee, Wakeup};
use crate::tracer::Tracer;

/// Far above the uids that people and containers are given.
const FIRST_GUEST_UID: u32 = 2_000_000_000;
/// Lets a process choose its children's PIDs, inside the sandbox only.
const CAP_CHECKPOINT_RESTORE: u64 = 40;
/// The kernel keeps new mappings this far below the top of memory, where every guest's stack has to grow.
const STACK_ROOM: u64 = 256 << 30;
const NAMESPACES: i32 = libc::CLONE_NEWUSER
    | libc::CLONE_NEWPID
    | libc::CLONE_NEWNET
    | libc::CLONE_NEWNS
    | libc::CLONE_NEWIPC
    | libc::CLONE_NEWUTS;

/// Runs the ELF file `program` with `descriptors` as its 0, 1 and so on, traced from before its exec.
/// It joins the cgroups whose join files are given, and yields to everything else on the machine.
/// If `is_repeatable`, the kernel chooses the same addresses for its new mappings on every node.
pub fn start(
    tracer: &Tracer,
    wakeup: &Wakeup,
    program: &[u8],
    descriptors: &[BorrowedFd],
    cgroups: &[PathBuf],
    most_tasks: u64,
    is_repeatable: bool,
) -> io::Result<Tracee> {
    let mut file = File::from(rustix::fs::memfd_create("roam-guest", rustix::fs::MemfdFlags::CLOEXEC)?);
    file.write_all(program)?;
    let open = |path| File::options().write(true).open(path);
    let cgroups = cgroups.iter().map(open).collect::<io::Result<Vec<_>>>()?;
    let (wait, go) = rustix::pipe::pipe_with(rustix::pipe::PipeFlags::CLOEXEC)?;

    // SAFETY: this is a fork, and the child makes only raw system calls until it execs or exits.
    let pid = crate::check(unsafe { libc::syscall(libc::SYS_clone, NAMESPACES | libc::SIGCHLD, 0, 0, 0, 0) })? as i32;
    if pid == 0 {
        drop(go);
        let _ = confine(&wait, &cgroups, most_tasks).and_then(|()| exec(&file, descriptors, is_repeatable));
        // SAFETY: leaves without running any of the parent's clean-up.
        unsafe { libc::_exit(1) };
    }
    // If any of this fails, the child sees the pipe close and exits.
    let tracee = tracer.seize(pid, wakeup)?;
    for map in ["uid_map", "gid_map"] {
        fs::write(format!("/proc/{pid}/{map}"), format!("0 {} 1", FIRST_GUEST_UID + pid as u32))?;
    }
    fs::write(format!("/proc/{pid}/oom_score_adj"), "1000")?;
    rustix::io::write(go, b"!")?;
    Ok(tracee)
}

fn confine(wait: &OwnedFd, cgroups: &[File], most_tasks: u64) -> io::Result<()> {
    use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags};
    use rustix::process::{Gid, Uid};

    if rustix::io::read(wait, &mut [0u8; 1])? == 0 {
        return Err(io::ErrorKind::BrokenPipe.into());
    }
    for cgroup in cgroups {
        rustix::io::write(cgroup, b"0")?;
    }
    rustix::thread::set_thread_groups(&[])?;
    rustix::thread::set_thread_res_gid(Gid::ROOT, Gid::ROOT, Gid::ROOT)?;
    rustix::thread::set_thread_res_uid(Uid::ROOT, Uid::ROOT, Uid::ROOT)?;

    rustix::mount::mount_change(c"/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    rustix::mount::mount(c"empty", c"/proc", c"tmpfs", MountFlags::RDONLY, None)?;
    rustix::process::chdir(c"/proc")?;
    rustix::process::pivot_root(c".", c".")?;
    rustix::mount::unmount(c".", UnmountFlags::DETACH)?;
    rustix::process::chdir(c"/")?;
    // With its root covered it counts as chrooted, and the kernel refuses it a user namespace with new capabilities.
    rustix::mount::mount(c"empty", c"/", c"tmpfs", MountFlags::RDONLY, None)?;

    let maximum = rustix::process::getrlimit(Resource::Stack).maximum;
    let current = Some(maximum.map_or(STACK_ROOM, |maximum| maximum.min(STACK_ROOM)));
    rustix::process::setrlimit(Resource::Stack, Rlimit { current, maximum })?;
    // The runner's limit on its own memory is not for guests.
    let maximum = rustix::process::getrlimit(Resource::Data).maximum;
    rustix::process::setrlimit(Resource::Data, Rlimit { current: maximum, maximum })?;
    rustix::process::setrlimit(Resource::Nproc, Rlimit { current: Some(most_tasks), maximum: Some(most_tasks) })?;
    // Timers count against this, and what guests hold of it is counted against the host's root too.
    let most = Some(rustix::process::getrlimit(Resource::Sigpending).maximum.unwrap_or(u64::MAX).min(2 * most_tasks));
    rustix::process::setrlimit(Resource::Sigpending, Rlimit { current: most, maximum: most })?;
    rustix::process::setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    for capability in (0..64).filter(|capability| *capability != CAP_CHECKPOINT_RESTORE) {
        // SAFETY: the arguments are numbers. It fails, harmlessly, for capabilities that do not exist.
        unsafe { libc::prctl(libc::PR_CAPBSET_DROP, capability) };
    }
    Ok(rustix::thread::set_no_new_privs(true)?)
}

fn exec(program: &File, descriptors: &[BorrowedFd], is_repeatable: bool) -> io::Result<()> {
    let (arguments, environment) = ([c"roam-guest".as_ptr(), null()], [null::<u8>()]);
    // SAFETY: every pointer is to a live, terminated value, and no descriptor is used after it is replaced.
    unsafe {
        if is_repeatable {
            crate::check(libc::personality(libc::ADDR_NO_RANDOMIZE as u64).into())?;
        }
        // The exec then leaves an empty signal stack, which no call could give to a guest that needs it.
        let stack = libc::stack_t { ss_sp: std::ptr::null_mut(), ss_flags: 0, ss_size: 1 << 20 };
        crate::check(libc::sigaltstack(&stack, std::ptr::null_mut()).into())?;
        let idle = libc::sched_param { sched_priority: 0 };
        crate::check(libc::sched_setscheduler(0, libc::SCHED_IDLE, &idle).into())?;
        for (number, descriptor) in (0..).zip(descriptors) {
            crate::check(libc::dup2(descriptor.as_raw_fd(), number).into())?;
        }
        crate::check(libc::syscall(libc::SYS_close_range, descriptors.len(), u32::MAX, libc::CLOSE_RANGE_CLOEXEC))?;
        let (file, flags) = (program.as_raw_fd(), libc::AT_EMPTY_PATH);
        crate::check(libc::syscall(libc::SYS_execveat, file, c"".as_ptr(), &arguments, &environment, flags)).map(drop)
    }
}

/// Sets a soft limit of a guest. Its hard limits stay the sandbox's, so that the soft one can be raised again.
pub fn set_soft_limit(guest: &Tracee, resource: Resource, soft: u64) -> io::Result<()> {
    let maximum = rustix::process::getrlimit(resource).maximum;
    let current = Some(soft.min(maximum.unwrap_or(u64::MAX)));
    rustix::process::prlimit(Pid::from_raw(guest.live_tid()?), resource, Rlimit { current, maximum })?;
    Ok(())
}
