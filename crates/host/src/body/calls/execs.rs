//! An exec, which the deputy makes once it has all of the body's state that the new program is to keep.

use roam_abi::cpu::bytes_of;
use roam_faults::point;
use roam_image::script::Script;
use roam_image::signal_stack::{self, DISABLED, EMPTY};
use roam_os::clock::monotonic_ns;
use roam_os::tracee::Tracee;
use roam_protocol::Pid;
use roam_protocol::link::{BESIDE_SPAWN, Request};
use roam_protocol::marshal::Packet;

use super::{Outstanding, Then, refusal};
use crate::body::{Body, Thread};

fn is_birth(call: &Outstanding) -> bool {
    matches!(call.then, Then::Clone(_))
}

/// How long an exec waits for the children that other threads are starting. One that takes longer may be waiting for that exec.
const SPAWN_PATIENCE_NS: u64 = 2_000_000_000;
/// The same for a process that would not fit home, and so has no other way.
const LAST_SPAWN_PATIENCE_NS: u64 = 60_000_000_000;

impl Body {
    fn is_beside_birth(&self, tid: Pid) -> bool {
        let is_starting = |thread: &Thread| thread.group != self.pid || thread.call().is_some_and(is_birth);
        self.is_own_thread(tid) && self.threads.values().any(is_starting)
    }

    /// Whether this thread's exec has to wait for a child that is being started. That spares the process a return home.
    pub(super) fn exec_awaits_births(&mut self, tid: Pid) -> bool {
        let now_ns = monotonic_ns();
        let patience_ns = if self.is_too_large_for_home { LAST_SPAWN_PATIENCE_NS } else { SPAWN_PATIENCE_NS };
        self.is_own_thread(tid)
            && self.threads.len() > 1
            && now_ns < *self.exec_due_ns.get_or_insert(now_ns + patience_ns)
            && self.is_beside_birth(tid)
    }

    /// No further one is begun meanwhile.
    pub(super) fn births_await_exec(&self) -> bool {
        self.exec_due_ns.is_some_and(|due_ns| monotonic_ns() < due_ns)
    }

    /// An exec keeps the flags of the thread's signal stack, so the deputy thread is given them first.
    pub(super) async fn on_exec(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> anyhow::Result<()> {
        self.park(tid).await?;
        let mut stack = self.signal_stack_of(self.threads[&tid].tracee()).await?;
        // An empty one has been so since the last exec, and so has the deputy's.
        if stack == EMPTY {
            return self.send_exec(tid, nr, args).await;
        }
        if stack == DISABLED && self.threads[&tid].lacks_empty_signal_stack {
            stack = EMPTY;
        }
        // A replay may begin between two tries, and has to make the same calls.
        let is_told = !self.log.is_on() && self.thread(tid)?.told_signal_stack == Some(stack);
        if is_told {
            return self.send_exec(tid, nr, args).await;
        }
        let words = signal_stack::with_flags_of(stack);
        let packet = Packet::with_input(libc::SYS_sigaltstack as u64, [0; 6], 0, &bytes_of(&words));
        self.ask(tid, Request::Packet(packet), Then::Exec(stack))
    }

    /// Linux does this only for a vfork child that it waits for. Both threads are parked.
    pub(super) async fn pass_on_signal_stack(&self, parent: &Tracee, child: &mut Thread) -> anyhow::Result<()> {
        let (stack, mut script) = (self.signal_stack_of(parent).await?, Script::default());
        child.lacks_empty_signal_stack = stack == EMPTY;
        if stack == EMPTY {
            // This shows the runner each `sigaltstack`, which only home can answer for such a child.
            script.wear(&roam_abi::filter::watch(&[], roam_stub::layout::CODE));
        } else if stack != DISABLED {
            signal_stack::restore(&mut script, stack);
        }
        let restored = async { Ok(script.run(child.tracee()).await.map(drop)?) };
        self.session.runner.watchdog.hurry_in(child.tracee(), restored).await
    }

    async fn signal_stack_of(&self, thread: &Tracee) -> anyhow::Result<signal_stack::Stack> {
        self.session.runner.watchdog.hurry_in(thread, async { Ok(signal_stack::of(thread).await?) }).await
    }

    pub(super) async fn send_exec(&mut self, tid: Pid, nr: u64, args: [u64; 6]) -> anyhow::Result<()> {
        if self.is_own_thread(tid) {
            self.exec_due_ns = None;
        }
        if self.threads.len() > 1 && self.is_own_thread(tid) {
            if self.is_beside_birth(tid) && self.is_too_large_for_home {
                return self.refuse(tid, nr, "has waited in vain for a child that another thread is starting");
            } else if self.is_beside_birth(tid) {
                let request = Request::GoHome { reason: refusal(nr, BESIDE_SPAWN), is_call: true, buffer: None };
                return self.ask(tid, request, Then::AwaitBirths);
            }
            self.park_all().await?;
            self.execing = Some(tid);
        }
        self.measure(tid).await?;
        self.tell_last_readings(tid)?;
        point("exec-called", self.pid).await;
        self.forward(tid, nr, args, Then::Unpack)
    }
}
