//! A trial: the bytes of a pipe between two bodies of one host stay on that host (journal/private-pipes.md).
//!
//! It is only good for measuring, under `--on`. Bytes in the pipe are lost if its reader moves, and nobody at home can read them.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::rc::{Rc, Weak};

use roam_os::seccomp::Notice;
use roam_protocol::Pid;
use roam_protocol::input::{Answer, Question};

use super::reads::Verdict;
use crate::body::Body;
use crate::transfer::Inputs;

const CAPACITY_BYTES: usize = 64 << 10;
const LONGEST_WRITE_BYTES: u64 = 1 << 20;
const CALLS_BEFORE_ASKING: u32 = 8;

thread_local! {
    static BY_INODE: RefCell<HashMap<u64, Weak<Pipe>>> = RefCell::default();
}

#[derive(Default)]
struct Pipe {
    has_reader: Cell<bool>,
    is_reader_at_home: Cell<bool>,
    is_local: Cell<bool>,
    /// Home's pipe has been read to its end since then.
    is_home_empty: Cell<bool>,
    bytes: RefCell<VecDeque<u8>>,
}

/// The pipe's inode and how many bytes it has at home, if it is one that only two hold.
type Asked = Rc<OnceCell<Option<(u64, u64)>>>;

pub struct End {
    inputs: Rc<Inputs>,
    reads: bool,
    calls: u32,
    asked: Option<Asked>,
    pipe: Option<Rc<Pipe>>,
}

impl Drop for End {
    fn drop(&mut self) {
        self.pipe.iter().for_each(|pipe| if self.reads { &pipe.has_reader } else { &pipe.is_local }.set(false));
        self.inputs.wake_waiters();
    }
}

impl Body {
    pub fn note_reply_for_pipes(&self) {
        self.pipes
            .values()
            .filter(|end| end.reads)
            .flat_map(|end| &end.pipe)
            .for_each(|it| it.is_reader_at_home.set(false));
    }

    pub fn try_pipe(&mut self, tid: Pid, notice: &Notice) -> anyhow::Result<Verdict> {
        let ([descriptor, address, len, ..], nr, thread) = (notice.args, notice.nr as i64, self.tracee(tid)?);
        if [libc::SYS_close, libc::SYS_dup2, libc::SYS_exit_group, libc::SYS_execve, libc::SYS_clone].contains(&nr) {
            let mut written = self.pipes.values().filter(|end| !end.reads).flat_map(|end| &end.pipe);
            if written.any(|pipe| pipe.has_reader.get() && !pipe.bytes.borrow().is_empty()) {
                return Ok(Verdict::Stall);
            }
            self.pipes.retain(|_, end| end.reads);
        }
        let (reads, inputs, epoch) = (nr == libc::SYS_read, self.session.inputs.clone(), self.handle.epoch);
        if (nr, descriptor) != (libc::SYS_read, 0) && (nr, descriptor) != (libc::SYS_write, 1) || self.session.is_logged
        {
            return Ok(Verdict::Forward);
        }
        let new = || End { inputs: inputs.clone(), reads, calls: 0, asked: None, pipe: None };
        let end = self.pipes.entry(descriptor).or_insert_with(new);
        let mut ask = || {
            let asked = end.asked.get_or_insert_with(|| {
                let (asked, answer) = (Asked::default(), inputs.supply.ask(epoch, Question::Pipe(descriptor as i32)));
                let (answered, inputs) = (asked.clone(), inputs.clone());
                tokio::task::spawn_local(async move {
                    let _ = answered.set(if let Answer::Pipe(inode, len) = answer.await {
                        Some((inode, len))
                    } else {
                        None
                    });
                    inputs.wake_waiters();
                });
                asked
            });
            asked.get().copied().inspect(|_| end.asked = None)
        };
        if end.pipe.is_none() {
            if end.calls >= CALLS_BEFORE_ASKING && end.calls.is_power_of_two() {
                let Some(answer) = ask() else { return Ok(Verdict::Stall) };
                end.pipe = answer.map(|(inode, _)| pipe_with(inode));
            }
            end.calls = end.calls.wrapping_add(1);
        }
        let Some(pipe) = &end.pipe else { return Ok(Verdict::Forward) };
        let mut bytes = pipe.bytes.borrow_mut();
        let count = if reads {
            pipe.has_reader.set(true);
            if pipe.is_local.get() && !pipe.is_home_empty.get() {
                let Some(answer) = ask() else { return Ok(Verdict::Stall) };
                pipe.is_home_empty.set(answer.is_none_or(|(_, len)| len == 0));
            }
            if !pipe.is_local.get() || !pipe.is_home_empty.get() {
                pipe.is_reader_at_home.set(true);
                return Ok(Verdict::Forward);
            } else if bytes.is_empty() {
                return Ok(Verdict::Stall);
            }
            let count = bytes.len().min(len as usize);
            thread.write(address, &bytes.make_contiguous()[..count])?;
            bytes.drain(..count).len()
        } else {
            if pipe.has_reader.get() && !pipe.is_reader_at_home.get() && !pipe.is_local.replace(true) {
                pipe.is_home_empty.set(false);
            }
            if !pipe.is_local.get() || !pipe.has_reader.get() {
                return Ok(Verdict::Forward);
            } else if bytes.len() >= CAPACITY_BYTES {
                return Ok(Verdict::Stall);
            }
            let count = len.min(LONGEST_WRITE_BYTES) as usize;
            bytes.extend(thread.read(address, count)?);
            count
        };
        inputs.wake_waiters();
        Ok(Verdict::Answer(count as i64))
    }
}

fn pipe_with(inode: u64) -> Rc<Pipe> {
    BY_INODE.with_borrow_mut(|pipes| {
        pipes.retain(|_, pipe| pipe.strong_count() > 0);
        let pipe = pipes.get(&inode).and_then(Weak::upgrade).unwrap_or_default();
        pipes.insert(inode, Rc::downgrade(&pipe));
        pipe
    })
}
