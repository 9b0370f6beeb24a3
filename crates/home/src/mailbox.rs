//! The shared memory through which deputy threads get their calls, so that they need no descriptor of roam's.

use std::cell::{LazyCell, OnceCell, RefCell};
use std::io;
use std::rc::Rc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, mpsc};

use roam_abi::cpu::{Registers, words_of};
use roam_os::shared::SharedWords;
use roam_os::tracee::Bell;
use roam_stub::code;
use roam_stub::layout::{CODE, mailbox, segment};
use tokio::sync::Notify;

/// So many deputies to be woken at once.
const CROWD: usize = 4;

/// Makes the job's segment when its first process leaves.
pub struct PostOffice {
    uid: u32,
    segment: OnceCell<Rc<Segment>>,
}

struct Segment {
    id: i32,
    words: Arc<SharedWords>,
    /// For each mailbox in use, the bell of its process.
    bells: RefCell<Vec<Option<Bell>>>,
    free: RefCell<Vec<usize>>,
    /// The futexes of deputies that have a call and have not been woken yet.
    unwoken: RefCell<Vec<u64>>,
    posted: Notify,
}

pub struct Mailbox {
    segment: Rc<Segment>,
    index: usize,
}

impl PostOffice {
    pub fn new(uid: u32) -> Self {
        Self { uid, segment: OnceCell::new() }
    }

    /// What a deputy passes to `shmat` to get the stub and the mailboxes.
    pub fn segment_id(&self) -> io::Result<i32> {
        Ok(self.segment()?.id)
    }

    pub fn mailbox(&self, bell: &Bell) -> io::Result<Mailbox> {
        let segment = self.segment()?.clone();
        let index = segment.free.borrow_mut().pop().unwrap_or_else(|| segment.bells.borrow().len());
        if index as u64 == segment::MAILBOX_COUNT {
            return Err(io::Error::other("the job has too many threads away"));
        }
        let mut bells = segment.bells.borrow_mut();
        let len = bells.len().max(index + 1);
        bells.resize(len, None);
        bells[index] = Some(bell.clone());
        drop(bells);
        let mailbox = Mailbox { segment, index };
        mailbox.clear();
        Ok(mailbox)
    }

    fn segment(&self) -> io::Result<&Rc<Segment>> {
        if let Some(segment) = self.segment.get() {
            return Ok(segment);
        }
        let (words, id) = SharedWords::segment(segment::LEN as usize, self.uid)?;
        for (offset, word) in (0..).step_by(8).zip(words_of(&[code::bytes(), &[0; 7]].concat())) {
            words.word(offset).store(word, Relaxed);
        }
        let (bells, free, unwoken, posted) = Default::default();
        let segment = Rc::new(Segment { id, words: Arc::new(words), bells, free, unwoken, posted });
        tokio::task::spawn_local(segment.clone().wake_deputies());
        tokio::task::spawn_local(segment.clone().answer_doorbell());
        Ok(self.segment.get_or_init(|| segment))
    }
}

impl Segment {
    /// A deputy that wakes often takes its waker's core, so a crowd of them is left to a thread that has no other work.
    async fn wake_deputies(self: Rc<Self>) {
        let waker = LazyCell::new(|| {
            let (words, (waker, crowds)) = (self.words.clone(), mpsc::channel::<Vec<u64>>());
            std::thread::spawn(move || crowds.into_iter().flatten().for_each(|futex| words.wake(futex)));
            waker
        });
        loop {
            self.posted.notified().await;
            let mut unwoken = self.unwoken.borrow_mut();
            if unwoken.len() < CROWD {
                unwoken.drain(..).for_each(|futex| self.words.wake(futex));
            } else {
                waker.send(std::mem::take(&mut unwoken)).expect("the thread lasts as long as its channel");
            }
        }
    }

    /// A futex cannot be waited for together with descriptors, so a thread waits for it and passes the word on.
    async fn answer_doorbell(self: Rc<Self>) {
        let rang = Arc::new(Notify::new());
        let (words, ring) = (self.words.clone(), rang.clone());
        std::thread::spawn(move || {
            loop {
                let seen = words.futex(segment::DOORBELL).load(Acquire);
                ring.notify_one();
                words.wait(segment::DOORBELL, seen);
            }
        });
        loop {
            rang.notified().await;
            for (offset, bells) in (segment::FINISHED..).step_by(8).zip(self.bells.borrow().chunks(64)) {
                let word = self.words.word(offset);
                let finished = if word.load(Relaxed) == 0 { continue } else { word.swap(0, Acquire) };
                let rung = bells.iter().enumerate().filter(|(bit, _)| finished >> bit & 1 != 0);
                rung.filter_map(|(_, bell)| bell.as_ref()).for_each(|bell| bell.notify_one());
            }
        }
    }
}

impl Mailbox {
    pub fn post(&self, nr: u64, args: [u64; 6]) {
        let words = &self.segment.words;
        for (offset, word) in (self.at(mailbox::CALL)..).step_by(8).zip([nr].into_iter().chain(args)) {
            words.word(offset).store(word, Relaxed);
        }
        words.futex(self.at(mailbox::STATE)).store(mailbox::POSTED, Release);
        self.segment.unwoken.borrow_mut().push(self.at(mailbox::STATE));
        self.segment.posted.notify_one();
    }

    pub fn result(&self) -> Option<i64> {
        let words = &self.segment.words;
        let is_done = words.futex(self.at(mailbox::STATE)).load(Acquire) == mailbox::DONE;
        is_done.then(|| words.word(self.at(mailbox::RESULT)).load(Relaxed) as i64)
    }

    /// Only for a thread that is stopped, or has finished its call.
    pub fn clear(&self) {
        self.segment.words.futex(self.at(mailbox::STATE)).store(mailbox::EMPTY, Release);
    }

    /// Registers with which a thread waits on this mailbox.
    pub fn serving(&self, registers: Registers) -> Registers {
        let (word, bit) = (self.index as u64 / 64, self.index % 64);
        let (rbx, r13, r14) = (CODE + self.at(0), CODE + segment::FINISHED + 8 * word, 1 << bit);
        Registers { rbx, r13, r14, ..registers.at(code::serve()) }
    }

    fn at(&self, offset: u64) -> u64 {
        segment::MAILBOXES + self.index as u64 * mailbox::LEN + offset
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.segment.bells.borrow_mut()[self.index] = None;
        self.segment.free.borrow_mut().push(self.index);
    }
}
