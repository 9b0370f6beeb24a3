//! New threads and children, and the end of threads. The deputy goes first in each, and gives the ID.

use anyhow::Context;
use roam_abi::cpu::{Registers, words_of};
use roam_faults::point;
use roam_image::script::Script;
use roam_image::{signal_stack, thread};
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::{News, Request};
use roam_protocol::marshal::Packet;
use roam_protocol::usage::Usage;
use roam_stub::code;

use super::Then;
use crate::body::{Body, Phase, Thread};
use crate::runner::TakenOver;
use crate::session::BodyHandle;

const VM: u64 = libc::CLONE_VM as u64;
const VFORK: u64 = libc::CLONE_VFORK as u64;
const THREAD: u64 = libc::CLONE_THREAD as u64;
const SET_TLS: u64 = libc::CLONE_SETTLS as u64;
const FILES: u64 = libc::CLONE_FILES as u64;
const PARENT: u64 = libc::CLONE_PARENT as u64;
const SIGHAND: u64 = libc::CLONE_SIGHAND as u64;
const EXIT_SIGNAL: u64 = 0xff;
/// The flags that have the kernel write the new ID to memory.
const TID_WORDS: u64 = (libc::CLONE_PARENT_SETTID | libc::CLONE_CHILD_SETTID | libc::CLONE_CHILD_CLEARTID) as u64;
/// Those that only the deputy acts on. `PARENT` is not among them: only a child's parent can undo a birth that is refused here.
const AT_HOME: u64 = FILES | SIGHAND | (libc::CLONE_FS | libc::CLONE_SYSVSEM) as u64 | 1 << 32;

/// The arguments of any of the four calls.
#[derive(Default)]
pub struct Birth {
    flags: u64,
    child_tid: u64,
    parent_tid: u64,
    stack_top: u64,
    tls: u64,
}

impl Birth {
    /// `None` for whatever is unusual, errors included.
    fn read(thread: &Tracee, nr: u64, args: [u64; 6]) -> Option<Self> {
        let birth = match nr as i64 {
            libc::SYS_fork => Self { flags: libc::SIGCHLD as u64, ..Self::default() },
            libc::SYS_vfork => Self { flags: VM | VFORK | libc::SIGCHLD as u64, ..Self::default() },
            libc::SYS_clone => {
                let [flags, stack_top, parent_tid, child_tid, tls, _] = args;
                Self {
                    flags: flags as u32 as u64 & !(libc::CLONE_DETACHED as u64),
                    child_tid,
                    parent_tid,
                    stack_top,
                    tls,
                }
            }
            _ => {
                let bytes = thread.read(args[0], matches!(args[1], 64 | 80 | 88).then_some(args[1] as usize)?).ok()?;
                let words: Vec<_> = words_of(&bytes).collect();
                let [flags, _, child_tid, parent_tid, signal, stack, len, tls] = *words.first_chunk()?;
                let is_plain =
                    words[8..].iter().all(|word| *word == 0) && flags & EXIT_SIGNAL == 0 && (stack == 0) == (len == 0);
                (is_plain && signal <= 64 && (signal == 0 || flags & THREAD == 0)).then_some(())?;
                Self { flags: flags | signal, child_tid, parent_tid, stack_top: stack.wrapping_add(len), tls }
            }
        };
        let is_known = birth.flags & !(VM | VFORK | THREAD | SET_TLS | EXIT_SIGNAL | TID_WORDS | AT_HOME) == 0;
        let kind = birth.flags & (VM | VFORK | THREAD);
        let has_sound_tls = birth.flags & SET_TLS == 0 || birth.tls < roam_abi::cpu::USER_END;
        (is_known && has_sound_tls && [0, VM | THREAD, VM | VFORK].contains(&kind)).then_some(birth)
    }
}

impl Body {
    pub fn on_clone(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> anyhow::Result<()> {
        let is_vfork_child = self.threads[&tid].group != self.pid;
        match Birth::read(&self.tracee(tid)?, nr, args) {
            _ if self.session.sandbox.is_full() => {
                self.refuse_here(tid, nr, "needs more PIDs than its host allows a job")
            }
            Some(birth)
                if birth.flags & TID_WORDS != 0
                    && (self.is_shared(birth.child_tid) || self.is_shared(birth.parent_tid)) =>
            {
                self.refuse(tid, nr, crate::body::shared_memory::AWKWARD)
            }
            Some(birth) if birth.flags & VM == 0 && self.is_too_large_to_fork_at_home(tid) => {
                self.refuse(tid, nr, super::allocations::TOO_LARGE)
            }
            Some(birth) if birth.flags & VM != 0 && !self.has_room_for_thread()? => {
                self.refuse(tid, nr, super::limits::TOO_TIGHT)
            }
            // The child keeps all of memory, of which a replay of its parent could not show that it is the same.
            Some(birth) if birth.flags & VM == 0 && self.log.is_on() => {
                self.refuse(tid, nr, "is made at home under --recover")
            }
            Some(birth) if !is_vfork_child => self.ask(tid, Request::Clone { flags: birth.flags }, Then::Clone(birth)),
            _ => self.refuse(tid, nr, "makes an unusual kind of child"),
        }
    }

    /// Returns `None` if the call is to be made again at home.
    pub async fn finish_clone(
        &mut self,
        tid: Pid,
        birth: Birth,
        born: Pid,
        handle: Option<BodyHandle>,
    ) -> anyhow::Result<Option<i64>> {
        point("forking", self.pid).await;
        self.park(tid).await?;
        let (parent, session, pid) = (self.tracee(tid)?, self.session.clone(), self.pid);
        let mut script = Script::default();
        if birth.flags & THREAD != 0 && self.allocations.show_breaks(&mut script) {
            script.run(&parent).await?;
        }
        session.templates.give_up_pid(&session.fetcher, born);
        // Every body is a child of the zygote, and shares its descriptors.
        let kinship = if birth.flags & THREAD != 0 { VM | THREAD | SIGHAND } else { birth.flags & VM | PARENT };
        let args = [kinship | FILES | birth.flags & TID_WORDS, 0, birth.child_tid, birth.parent_tid, 0];
        let wakeup = handle.as_ref().map_or(&self.handle.wakeup, |handle| &handle.wakeup);
        let caller = match session.sandbox.clone_task(&parent, args, born, wakeup).await {
            Ok(caller) => caller,
            Err(error) if parent.is_dying() || error.is::<TakenOver>() => return Err(error),
            // The deputy has long had this child, so the birth cannot be taken back.
            Err(error) if self.log.is_replayed() => {
                self.log.note_trouble(format_args!("it was refused a thread: {error:#}"));
                return Err(error);
            }
            Err(error) => {
                self.handle.tell(News::Forked { child: born, is_refused: true });
                self.refuse(tid, parent.registers()?.rax, &format!("its host refused ({error:#})"))?;
                return Ok(None);
            }
        };
        self.handle.tell(News::Forked { child: born, is_refused: false });
        let mut child = Thread::new(caller, if birth.flags & THREAD != 0 { pid } else { born }, Usage::default());
        let mut registers = parent.registers()?.after_call(0);
        registers.rsp = if birth.stack_top != 0 { birth.stack_top } else { registers.rsp };
        registers.fs_base = if birth.flags & SET_TLS != 0 { birth.tls } else { registers.fs_base };
        child.tracee().set_registers(registers)?;
        child.told_signal_stack = (birth.flags & VM != 0).then_some(signal_stack::DISABLED);
        if birth.flags & VFORK != 0 {
            self.pass_on_signal_stack(&parent, &mut child).await?;
        }

        point("body-forked", self.pid).await;
        if let Some(handle) = handle {
            self.in_process.clean_child(child.tracee())?;
            child.rseq = self.thread(tid)?.rseq;
            let mut body = Body::new(handle, born, child, self.vdso.clone(), Usage::default())?;
            body.phase = Phase::Running;
            body.page_file = self.page_file.as_mut().map(|page_file| page_file.fork(&body.handle));
            body.has_run_on_disk = self.has_run_on_disk;
            (body.is_suspended, body.template) = (body.must_suspend(), self.template.clone());
            (body.watched, body.allocations) = (self.watched.clone(), self.allocations);
            body.family = self.family.fork();
            body.arguments_end = self.arguments_end;
            body.release(born).await?;
            tokio::task::spawn_local(body.live());
        } else {
            self.thread(tid)?.vfork_child = (birth.flags & VFORK != 0).then_some(born);
            self.threads.insert(born, child);
            if self.allocations.is_limited() {
                self.apply_limits()?;
            }
            self.release(born).await?;
        }
        Ok(Some(born.0.into()))
    }

    /// A vfork child has exec'd or died at home.
    pub async fn take_back_memory(&mut self, child: Pid) -> anyhow::Result<()> {
        let Some(tracee) = self.threads.remove(&child).map(|thread| thread.tracee().clone()) else { return Ok(()) };
        while tracee.stop().await.is_ok() {}
        let (&parent, thread) =
            self.threads.iter_mut().find(|(_, thread)| thread.vfork_child == Some(child)).context("no parent")?;
        thread.vfork_child = None;
        self.release(parent).await
    }

    pub async fn stop_own_threads(&mut self) -> anyhow::Result<()> {
        for tid in self.tids() {
            if self.threads[&tid].group == self.pid {
                self.thread(tid)?.job_stopped = true;
                self.park(tid).await?;
            }
        }
        Ok(())
    }

    pub fn on_exit(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<()> {
        let group = self.thread(tid)?.group;
        if self.threads.values().filter(|thread| thread.group == group).count() == 1 {
            self.ask(tid, Request::Packet(Packet::plain(libc::SYS_exit_group as u64, args)), Then::Nothing)
        } else if tid == group {
            self.refuse(tid, libc::SYS_exit as u64, "ends its first thread before the others")
        } else {
            self.ask(tid, Request::Packet(Packet::plain(libc::SYS_exit as u64, args)), Then::Exit)
        }
    }

    /// A real exit, so that the kernel wakes whoever joins the thread and gives up its robust locks.
    pub async fn finish_exit(&mut self, tid: Pid) -> anyhow::Result<()> {
        self.park(tid).await?;
        let tracee = self.tracee(tid)?;
        tracee.set_mask(u64::MAX)?;
        tracee.set_registers(Registers { rax: libc::SYS_exit as u64, ..tracee.registers()?.at(code::call()) })?;
        while tracee.resume(0).is_ok() && tracee.stop().await.is_ok() {}
        self.threads.remove(&tid);
        self.in_process.forget_thread(tid);
        Ok(())
    }

    pub async fn on_rseq(&mut self, tid: Pid, [area, len, flags, signature, ..]: [u64; 6]) -> anyhow::Result<()> {
        const LEAST_LEN: u64 = 32;
        let (thread, rseq) = (self.thread(tid)?, [area, len as u32 as u64, signature as u32 as u64]);
        let is_sound = area.is_multiple_of(LEAST_LEN) && rseq[1] >= LEAST_LEN;
        match flags as u32 {
            0 if thread.rseq.is_none() && is_sound && thread::suspend_rseq(thread.tracee(), rseq).is_ok() => {
                thread.rseq = Some(rseq)
            }
            1 if thread.rseq == Some(rseq) => thread.rseq = None,
            _ => return self.refuse(tid, libc::SYS_rseq as u64, "is not a plain registration"),
        }
        self.answer_here(tid, 0).await
    }
}
