//! Where one job's bodies live: namespaces with nothing in them, under a filter that lets almost nothing through.
//!
//! Its first process, the zygote, is only the stub and never runs by itself. A new body is a fork of it. All of them
//! share one descriptor table, in which there are only read-only copies of the job's own mapped files.

mod intake;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::rc::{Rc, Weak};
use std::time::Duration;

use anyhow::{Context, ensure};
use roam_abi::cpu::PAGE;
use roam_abi::filter;
use roam_image::memory;
use roam_image::script::{self, Script};
use roam_os::maps::Region;
use roam_os::seccomp::{Listener, Notice};
use roam_os::tracee::{Status, Tracee, Wakeup};
use roam_protocol::Pid;
use roam_protocol::cpu::Cpu;
use roam_protocol::image::{FileId, Rights};
use roam_stub::answer::cache;
use roam_stub::layout::CLOCKS;
use roam_stub::{code, elf};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::net::{
    AddressFamily, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketFlags, SocketType, socketpair,
};
use tokio::sync::{Mutex, OnceCell};

use crate::limits;
use crate::runner::Runner;

/// A body has handlers for only these two signals, and neither ever runs: see `body::signals`.
pub const PROXY_SIGNAL: i32 = libc::SIGUSR1;
pub const PROXY_SIGNAL_ON_SIGNAL_STACK: i32 = libc::SIGUSR2;

const SOCKET: u64 = 0;
const CLOCK_PAGE: u64 = 1;
const CACHE_STATE: u64 = cache::CONTENTS + 1;
const MOST_FILES_OPEN: usize = 512;
/// An earlier body with the same PID may still be giving its memory back.
const PID_RETRY: Duration = Duration::from_millis(1);
const PID_TRIES: u32 = 5000;

pub struct Sandbox {
    runner: Rc<Runner>,
    zygote: Tracee,
    /// Held while the zygote runs a script.
    turn: Mutex<()>,
    pub listener: Listener,
    socket: OwnedFd,
    callers: RefCell<HashMap<i32, Weak<Caller>>>,
    open: RefCell<HashMap<FileId, Rc<OnceCell<i32>>>>,
    /// Every file that a body may have mapped, by the name that `/proc` shows for it.
    names: RefCell<HashMap<String, FileId>>,
    stand_in: OnceCell<StandIn>,
}

/// What the runner writes and every body's stub reads, through these read-only descriptors.
pub struct Published {
    pub clocks: OwnedFd,
    pub cache_contents: OwnedFd,
    pub cache_state: OwnedFd,
}

/// The file that bodies map in place of shared memory. It is sealed, and so empty for good.
struct StandIn {
    inode: u64,
    read_only: i32,
    writable: i32,
}

/// Where a thread's call waits for its body's task.
pub struct Caller {
    pub tracee: Tracee,
    pub notice: Cell<Option<Notice>>,
}

/// A file's descriptor in the sandbox, which stays open while this is held.
pub struct OpenFile(Rc<OnceCell<i32>>);

impl OpenFile {
    pub fn descriptor(&self) -> i32 {
        self.0.get().copied().unwrap_or(-1)
    }
}

impl Sandbox {
    pub async fn start(
        runner: &Rc<Runner>,
        published: Published,
        shown: &Cpu,
        is_logged: bool,
    ) -> anyhow::Result<Self> {
        // The pair belongs to the host's network, so it must be of a kind that can never be given another address.
        let (socket, inner) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        runner.make_cgroups().context("making the job's cgroup")?;
        let descriptors =
            [&inner, &published.clocks, &published.cache_contents, &published.cache_state].map(AsFd::as_fd);
        let zygote = roam_os::sandbox::start(
            &runner.tracer,
            &Wakeup::default(),
            &elf::program(),
            &descriptors,
            &runner.cgroup.join_files(),
            limits::most_tasks(),
            is_logged,
        )?;
        let listener = set_up(&zygote, shown.must_fault_on(&runner.spec.node.cpu), is_logged)
            .await
            .inspect_err(|_| drop(zygote.signal_process(libc::SIGKILL)))?;
        // Job control acts on deputies, so bodies can have the signal that no guest can block.
        if let Err(error) = runner.tracer.brake.fit(&zygote, libc::SIGSTOP) {
            tracing::warn!(%error, "only the runner's looks keep these guests within their memory");
        }
        let (turn, callers, open, names, stand_in) = Default::default();
        Ok(Self { runner: runner.clone(), zygote, turn, listener, socket, callers, open, names, stand_in })
    }

    /// The kernel kills the whole PID namespace with its first process, but not before that has been given a core.
    pub fn destroy(&self) {
        for caller in self.callers.borrow().values().filter_map(Weak::upgrade) {
            let _ = caller.tracee.signal_process(libc::SIGKILL);
        }
        let _ = self.zygote.signal_process(libc::SIGKILL);
    }

    pub async fn listen(&self) -> io::Result<()> {
        intake::run(&self.listener, |notice| {
            if let Some(caller) = self.callers.borrow().get(&notice.tid).and_then(Weak::upgrade) {
                caller.notice.set(Some(notice));
                caller.tracee.ring();
            }
        })
        .await
    }

    /// Whether it has as many threads and processes as a job should have on one host.
    pub fn is_full(&self) -> bool {
        let (mut callers, usual) = (self.callers.borrow_mut(), limits::usual_tasks() as usize);
        if callers.len() >= usual {
            callers.retain(|_, caller| caller.strong_count() > 0);
        }
        callers.len() >= usual
    }

    /// An empty body, parked.
    pub async fn fork_body(&self, pid: Pid, wakeup: &Wakeup) -> anyhow::Result<Rc<Caller>> {
        let args = [libc::CLONE_FILES as u64, 0, 0, 0, libc::SIGCHLD as u64];
        self.clone_task(&self.zygote, args, pid, wakeup).await
    }

    /// Has the parked `parent` make a thread or process whose ID is `tid`. `args` are the first words of `clone3`'s.
    pub async fn clone_task(
        &self,
        parent: &Tracee,
        args: [u64; 5],
        tid: Pid,
        wakeup: &Wakeup,
    ) -> anyhow::Result<Rc<Caller>> {
        for _ in 0..PID_TRIES {
            let mut script = Script::default();
            let wanted = script.data(&[tid.0 as u64]);
            let args = script.data(&[args.as_slice(), &[0, 0, 0, wanted, 1]].concat());
            let asked = script.attempt(libc::SYS_clone3, &[args, 80]);
            let turn = if parent.tid() == self.zygote.tid() { Some(self.turn.lock().await) } else { None };
            let results = self.runner.watchdog.hurry_script(script, parent).await?;
            drop(turn);
            match results.born {
                Some(born) => return Ok(self.admit(self.runner.tracer.claim(born, wakeup)).await?),
                None if results.result(asked) == -i64::from(libc::EEXIST) => tokio::time::sleep(PID_RETRY).await,
                None => anyhow::bail!("clone3: {}", io::Error::from_raw_os_error(-results.result(asked) as i32)),
            }
        }
        anyhow::bail!("its PID is still in use")
    }

    async fn admit(&self, tracee: Tracee) -> io::Result<Rc<Caller>> {
        self.runner.watchdog.hurry(tracee.stop()).await?;
        tracee.set_mask(0)?;
        let caller = Rc::new(Caller { tracee, notice: Cell::new(None) });
        let mut callers = self.callers.borrow_mut();
        if callers.len() == callers.capacity() {
            callers.retain(|_, caller| caller.strong_count() > 0);
        }
        callers.insert(caller.tracee.tid(), Rc::downgrade(&caller));
        Ok(caller)
    }

    /// `open` is awaited only if the file is not in the sandbox yet.
    pub async fn open_file(
        &self,
        id: FileId,
        open: impl Future<Output = anyhow::Result<impl Deref<Target = File>>>,
    ) -> anyhow::Result<OpenFile> {
        let opened = OpenFile(self.open.borrow_mut().entry(id).or_default().clone());
        let pass_in = async || {
            let file = open.await?;
            let path = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
            self.names.borrow_mut().insert(last_name(&path.to_string_lossy()).to_owned(), id);
            self.pass_in(&file).await
        };
        opened.0.get_or_try_init(pass_in).await?;
        Ok(opened)
    }

    /// A descriptor from which `mprotect` can get as much as it could at home.
    pub async fn stand_in(&self, rights: Rights) -> anyhow::Result<i32> {
        let make = async || {
            let file = File::from(memfd_create("shared", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
            fcntl_add_seals(&file, SealFlags::GROW | SealFlags::SEAL)?;
            let (inode, read_only) =
                (file.metadata()?.ino(), File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?);
            anyhow::Ok(StandIn {
                inode,
                read_only: self.pass_in(&read_only).await?,
                writable: self.pass_in(&file).await?,
            })
        };
        let stand_in = self.stand_in.get_or_try_init(make).await?;
        Ok(if rights.may_write { stand_in.writable } else { stand_in.read_only })
    }

    pub fn is_stand_in(&self, region: &Region) -> bool {
        // The cache's files are on another device, but nothing sensible is mapped from this far into one.
        const FAR: u64 = 1 << 40;
        region.shared && self.stand_in.get().is_some_and(|own| own.inode == region.inode) && region.offset >= FAR
    }

    pub fn file_of(&self, region: &Region) -> Option<FileId> {
        self.names.borrow().get(last_name(&region.name)).copied()
    }

    /// Returns its descriptor there, which stays open until a body closes it.
    pub async fn pass_in(&self, file: &File) -> anyhow::Result<i32> {
        let (_turn, mut script) = (self.turn.lock().await, Script::default());
        if self.open.borrow().len() > MOST_FILES_OPEN {
            for (_, unused) in self.open.borrow_mut().extract_if(|_, opened| Rc::strong_count(opened) == 1) {
                if let Some(descriptor) = unused.get() {
                    script.call(libc::SYS_close, &[*descriptor as u64]);
                }
            }
        }
        let (descriptors, mut space) = ([file.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        rustix::net::sendmsg(&self.socket, &[IoSlice::new(&[])], &mut control, SendFlags::DONTWAIT)?;

        let control = script.room(3);
        let message = script.data(&[0, 0, 0, 0, control, 24, 0]);
        script.call(libc::SYS_recvmsg, &[SOCKET, message, libc::MSG_DONTWAIT as u64]);
        let [len, _, descriptor] = script.run(&self.zygote).await?.words(control);
        ensure!(len != 0, "the sandbox has too many files open");
        Ok(descriptor as i32)
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        self.destroy();
    }
}

/// For a file that was never linked, the kernel makes one up from its inode.
fn last_name(path: &str) -> &str {
    path.trim_end_matches(" (deleted)").rsplit('/').next().unwrap_or(path)
}

/// Takes the zygote from its exec to an address space with only the stub, and puts the filter on it.
async fn set_up(zygote: &Tracee, faults_cpuid: bool, is_logged: bool) -> anyhow::Result<Listener> {
    const SA_RESTORER: u64 = 0x0400_0000;
    const LISTEN_AND_WAIT_KILLABLE: u64 = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | 1 << 5;
    while zygote.stop().await.is_ok() {
        zygote.resume(0)?;
    }
    ensure!(
        zygote.take_status() == Some(Status::Exec),
        "its first process did not start; are user namespaces enabled?"
    );
    zygote.resume_to_trap(0)?;
    zygote.stop().await?;

    if faults_cpuid {
        let args = [roam_os::cpu::ARCH_SET_CPUID, 0, 0, 0, 0, 0];
        script::call_at(zygote, code::call(), libc::SYS_arch_prctl, args).await?;
    }
    // Without the filter a script could not stop, so the filter goes on by a single call.
    let program: Vec<u64> =
        filter::body(code::filter_sites(), is_logged).iter().map(filter::Instruction::word).collect();
    let start = roam_stub::layout::SCRIPT_DATA;
    zygote.write_words(start, &[&[program.len() as u64, start + 16], program.as_slice()].concat())?;
    let flags = LISTEN_AND_WAIT_KILLABLE | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    let args = [libc::SECCOMP_SET_MODE_FILTER.into(), flags, start, 0, 0, 0];
    let number = script::call_at(zygote, code::call(), libc::SYS_seccomp, args).await?;
    let listener = roam_os::task::borrow_descriptor(zygote.tid(), number as i32).context("taking the listener")?;

    let mut script = Script::default();
    script.call(libc::SYS_close, &[number]);
    memory::unmap_all_but(&mut script, std::iter::empty());
    let flags = (libc::MAP_SHARED | libc::MAP_FIXED) as u64;
    for (address, len, descriptor) in [(CLOCKS, PAGE, CLOCK_PAGE), (cache::ADDRESS, cache::LEN, CACHE_STATE)] {
        script.call(libc::SYS_mmap, &[address, len, libc::PROT_READ as u64, flags, descriptor, 0]);
        script.call(libc::SYS_close, &[descriptor]);
    }
    script.call(libc::SYS_prctl, &[libc::PR_SET_TSC as u64, libc::PR_TSC_SIGSEGV as u64]);
    let flags = (libc::SA_SIGINFO | libc::SA_NODEFER) as u64 | SA_RESTORER;
    for (signal, action) in [
        (PROXY_SIGNAL, [code::halt(), flags, code::halt(), 0]),
        (PROXY_SIGNAL_ON_SIGNAL_STACK, [code::halt(), flags | libc::SA_ONSTACK as u64, code::halt(), 0]),
        // Dead bodies are reaped by the kernel.
        (libc::SIGCHLD, [libc::SIG_IGN as u64, 0, 0, 0]),
    ] {
        let action = script.data(&action);
        script.call(libc::SYS_rt_sigaction, &[signal as u64, action, 0, 8]);
    }
    script.run(zygote).await?;
    Ok(Listener::new(listener)?)
}
