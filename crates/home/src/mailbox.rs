//! The memory through which a deputy's threads get their calls, so that they need no descriptor of roam's.
//!
//! Each deputy maps its own, shared and anonymous, and the keeper maps it too. It has no name, ID or descriptor, so the
//! only way in is through the deputy's address space, which the kernel opens only to those who may trace it.

use std::cell::{Cell, LazyCell, OnceCell, RefCell};
use std::io;
use std::rc::{Rc, Weak};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, mpsc};

use roam_abi::cpu::{Registers, words_of};
use roam_image::script;
use roam_os::shared::{SharedWords, WaitSet};
use roam_os::tracee::{Tracee, Wakeup};
use roam_stub::code;
use roam_stub::layout::{CODE, mailbox, segment};
use tokio::sync::Notify;
use tokio::task::spawn_local;

/// So many deputies to be woken at once.
const CROWD: usize = 4;
/// The deputies for which one thread waits. The kernel allows 127, but each wait costs time for every one of them.
const GROUP_SIZE: usize = 16;

/// Wakes the job's deputies, and is woken by them.
#[derive(Default)]
pub struct PostOffice {
    waker: OnceCell<Rc<Waker>>,
    groups: RefCell<Vec<Rc<Group>>>,
}

/// One deputy's copy of the stub, its doorbell, and a mailbox for each of its threads.
pub struct Segment {
    words: Arc<SharedWords>,
    wakeup: Wakeup,
    /// The doorbell's count when the wake-up was last rung.
    answered: Cell<u32>,
    group: Rc<Group>,
    waker: Rc<Waker>,
}

pub struct Mailbox {
    segment: Rc<Segment>,
    offset: u64,
}

/// Deputies whose doorbells one thread waits for, since a futex cannot be waited for together with descriptors.
struct Group {
    doorbells: Arc<WaitSet>,
    members: RefCell<Vec<Weak<Segment>>>,
}

#[derive(Default)]
struct Waker {
    /// The futexes of deputies that have a call and have not been woken yet.
    unwoken: RefCell<Vec<(Arc<SharedWords>, u64)>>,
    posted: Notify,
}

impl PostOffice {
    /// Gives a parked process a new segment, in the place of any that it has inherited. `site` is a `syscall`
    /// instruction outside the stub, and `wakeup` is rung when one of its calls has finished.
    pub async fn install(&self, thread: &Tracee, site: u64, wakeup: &Wakeup) -> io::Result<Rc<Segment>> {
        let protection = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
        let flags = libc::MAP_SHARED | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED;
        let args = [CODE, segment::LEN, protection as u64, flags as u64, u64::MAX, 0];
        script::call_at(thread, site, libc::SYS_mmap, args).await?;
        let segment = self.join(thread, wakeup);
        if segment.is_err() {
            script::call_at(thread, site, libc::SYS_munmap, [CODE, segment::LEN, 0, 0, 0, 0]).await?;
        }
        segment
    }

    fn join(&self, thread: &Tracee, wakeup: &Wakeup) -> io::Result<Rc<Segment>> {
        let words = Arc::new(SharedWords::of_tracee(thread, CODE..CODE + segment::LEN)?);
        for (offset, word) in (0..).step_by(8).zip(words_of(&[code::bytes(), &[0; 7]].concat())) {
            words.word(offset).store(word, Relaxed);
        }
        let (group, waker) = (self.group_with_room()?, self.waker.get_or_init(Waker::start).clone());
        let segment = Rc::new(Segment { words, wakeup: wakeup.clone(), answered: Cell::new(0), group, waker });
        segment.group.members.borrow_mut().push(Rc::downgrade(&segment));
        segment.group.doorbells.insert(segment.words.clone());
        Ok(segment)
    }

    fn group_with_room(&self) -> io::Result<Rc<Group>> {
        let mut groups = self.groups.borrow_mut();
        if let Some(group) = groups.iter().find(|group| group.members.borrow().len() < GROUP_SIZE) {
            return Ok(group.clone());
        }
        let group = Group::start()?;
        groups.push(group.clone());
        Ok(group)
    }
}

impl Group {
    fn start() -> io::Result<Rc<Self>> {
        let (doorbells, rang) = (Arc::new(WaitSet::new(segment::DOORBELL)), Arc::new(Notify::new()));
        let (group, ring) = (Rc::new(Self { doorbells: doorbells.clone(), members: RefCell::default() }), rang.clone());
        std::thread::Builder::new().spawn(move || doorbells.watch(|| ring.notify_one()))?;
        spawn_local(group.clone().answer_doorbells(rang));
        Ok(group)
    }

    async fn answer_doorbells(self: Rc<Self>, rang: Arc<Notify>) {
        loop {
            rang.notified().await;
            for segment in self.members.borrow().iter().filter_map(Weak::upgrade) {
                let count = segment.words.futex(segment::DOORBELL).load(Acquire);
                if segment.answered.replace(count) != count {
                    segment.wakeup.notify_one();
                }
            }
        }
    }
}

impl Waker {
    fn start() -> Rc<Self> {
        let waker = Rc::<Self>::default();
        spawn_local(waker.clone().wake_deputies());
        waker
    }

    /// A deputy that wakes often takes its waker's core, so a crowd of them is left to a thread that has no other work.
    async fn wake_deputies(self: Rc<Self>) {
        let wake = |(words, futex): (Arc<SharedWords>, u64)| words.wake(futex);
        let thread = LazyCell::new(|| {
            let (thread, crowds) = mpsc::channel::<Vec<_>>();
            std::thread::spawn(move || crowds.into_iter().flatten().for_each(wake));
            thread
        });
        loop {
            self.posted.notified().await;
            let mut unwoken = self.unwoken.borrow_mut();
            if unwoken.len() < CROWD {
                unwoken.drain(..).for_each(wake);
            } else {
                thread.send(std::mem::take(&mut unwoken)).expect("the thread lasts as long as its channel");
            }
        }
    }
}

impl Segment {
    /// The empty mailbox of the thread that has this scratch area.
    pub fn mailbox(self: &Rc<Self>, number: u64) -> Mailbox {
        let mailbox = Mailbox { segment: self.clone(), offset: segment::MAILBOXES + number * mailbox::LEN };
        mailbox.clear();
        mailbox
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.group.members.borrow_mut().retain(|member| member.strong_count() > 0);
        self.group.doorbells.remove(&self.words);
    }
}

impl Mailbox {
    pub fn post(&self, nr: u64, args: [u64; 6]) {
        let Segment { words, waker, .. } = &*self.segment;
        for (offset, word) in (self.offset + mailbox::CALL..).step_by(8).zip([nr].into_iter().chain(args)) {
            words.word(offset).store(word, Relaxed);
        }
        words.futex(self.offset + mailbox::STATE).store(mailbox::POSTED, Release);
        waker.unwoken.borrow_mut().push((words.clone(), self.offset + mailbox::STATE));
        waker.posted.notify_one();
    }

    pub fn result(&self) -> Option<i64> {
        let words = &self.segment.words;
        let is_done = words.futex(self.offset + mailbox::STATE).load(Acquire) == mailbox::DONE;
        is_done.then(|| words.word(self.offset + mailbox::RESULT).load(Relaxed) as i64)
    }

    /// Only for a thread that is stopped, or has finished its call.
    pub fn clear(&self) {
        self.segment.words.futex(self.offset + mailbox::STATE).store(mailbox::EMPTY, Release);
    }

    /// Registers with which a thread waits on this mailbox.
    pub fn serving(&self, registers: Registers) -> Registers {
        Registers { rbx: CODE + self.offset, ..registers.at(code::serve()) }
    }
}
