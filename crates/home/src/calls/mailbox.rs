//! The memory through which a deputy's threads get their calls, so that they need no descriptor of roam's.
//!
//! Each deputy maps its own, shared and anonymous, and the keeper maps it too. It has no name, ID or descriptor, so the
//! only way in is through the deputy's address space, which the kernel opens only to those who may trace it.

use std::io;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roam_abi::cpu::{Registers, signal_bit, words_of};
use roam_image::script;
use roam_os::locked::Locked;
use roam_os::shared::{SharedWords, WaitSet};
use roam_os::tracee::{Tracee, Wakeup};
use roam_protocol::access::Sequel;
use roam_protocol::marshal::Memory;
use roam_stub::code;
use roam_stub::layout::{CODE, mailbox, segment};

/// The deputies for which one thread waits. The kernel allows 127, but each wait costs time for every one of them.
const GROUP_SIZE: usize = 16;

/// Makes the segments of the job's deputies, and listens to their doorbells.
#[derive(Default)]
pub struct Mailboxes {
    groups: Locked<Vec<Arc<Group>>>,
}

/// One deputy's copy of the stub, its doorbell, and a mailbox for each of its threads.
pub struct Segment {
    words: Arc<SharedWords>,
    /// That of the process's task, which hears of finished calls unless `listener` is set.
    wakeup: Wakeup,
    listener: Mutex<Option<Listener>>,
    /// The doorbell's count when somebody was last told.
    answered: AtomicU32,
    /// The signals for which a `sigaction` has been posted, by the task or by a link thread.
    changed_actions: AtomicU64,
    /// The same for a call that sets `ITIMER_REAL`.
    has_set_timer: AtomicBool,
    group: Arc<Group>,
}

pub type Listener = Box<dyn Fn() + Send>;

pub struct Mailbox {
    segment: Arc<Segment>,
    number: u64,
}

/// Deputies whose doorbells one thread waits for, since a futex cannot be waited for together with descriptors.
struct Group {
    doorbells: WaitSet,
    members: Mutex<Vec<Weak<Segment>>>,
}

impl Mailboxes {
    /// Gives a parked process a new segment, in the place of any that it has inherited. `site` is a `syscall`
    /// instruction outside the stub, and `wakeup` is woken when one of its calls has finished.
    pub async fn install(&self, thread: &Tracee, site: u64, wakeup: &Wakeup) -> io::Result<Arc<Segment>> {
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

    fn join(&self, thread: &Tracee, wakeup: &Wakeup) -> io::Result<Arc<Segment>> {
        let words = Arc::new(SharedWords::of_tracee(thread, CODE..CODE + segment::LEN)?);
        for (offset, word) in (0..).step_by(8).zip(words_of(&[code::bytes(), &[0; 7]].concat())) {
            words.word(offset).store(word, Relaxed);
        }
        let (group, wakeup) = (self.group_with_room()?, wakeup.clone());
        let segment = Arc::new(Segment {
            words,
            wakeup,
            listener: Mutex::default(),
            answered: 0.into(),
            changed_actions: 0.into(),
            has_set_timer: false.into(),
            group,
        });
        segment.group.members.lock().push(Arc::downgrade(&segment));
        segment.group.doorbells.insert(segment.words.clone());
        Ok(segment)
    }

    fn group_with_room(&self) -> io::Result<Arc<Group>> {
        let mut groups = self.groups.borrow_mut();
        if let Some(group) = groups.iter().find(|group| group.members.lock().len() < GROUP_SIZE) {
            return Ok(group.clone());
        }
        let group = Arc::new(Group { doorbells: WaitSet::new(segment::DOORBELL), members: Mutex::default() });
        let watched = group.clone();
        let watch = move || watched.doorbells.watch(|| watched.answer_doorbells());
        std::thread::Builder::new().name("roam-doorbells".to_owned()).spawn(watch)?;
        groups.push(group.clone());
        Ok(group)
    }
}

impl Group {
    fn answer_doorbells(&self) {
        // Dropping the last reference to a segment takes the lock.
        let members: Vec<_> = self.members.lock().iter().filter_map(Weak::upgrade).collect();
        for segment in members {
            let count = segment.words.futex(segment::DOORBELL).load(SeqCst);
            if segment.answered.swap(count, Relaxed) != count {
                segment.listener.lock().as_ref().map_or_else(|| segment.wakeup.notify_one(), |listener| listener());
            }
        }
    }
}

impl Segment {
    /// The empty mailbox of the thread that has this scratch area.
    pub fn mailbox(self: &Arc<Self>, number: u64) -> Mailbox {
        let mailbox = Mailbox { segment: self.clone(), number };
        mailbox.clear();
        mailbox.set_polled(false);
        mailbox
    }

    pub fn take_changed_actions(&self) -> u64 {
        self.changed_actions.swap(0, Relaxed)
    }

    pub fn take_timer_change(&self) -> bool {
        self.has_set_timer.swap(false, Relaxed)
    }

    /// Whoever listens from now on has to look for the calls that have finished already.
    pub fn set_listener(&self, listener: Option<Listener>) {
        *self.listener.lock() = listener;
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.group.members.lock().retain(|member| member.strong_count() > 0);
        self.group.doorbells.remove(&self.words);
    }
}

impl Mailbox {
    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn post(&self, nr: u64, args: [u64; 6], sequel: Option<Sequel>) {
        match nr as i64 {
            libc::SYS_rt_sigaction if args[1] != 0 => self.note_changed_action(args[0] as i32),
            libc::SYS_alarm | libc::SYS_setitimer => self.segment.has_set_timer.store(true, Relaxed),
            _ => {}
        }
        let sequel = match sequel {
            None => 0,
            Some(Sequel::Take) => mailbox::TAKE,
            Some(Sequel::Look(address)) => address,
        };
        self.segment.words.word(self.offset() + mailbox::SEQUEL).store(sequel, Relaxed);
        self.segment.words.word(self.offset() + mailbox::LOOK).store(u64::MAX, Relaxed);
        for (offset, word) in (self.offset() + mailbox::CALL..).step_by(8).zip([nr].into_iter().chain(args)) {
            self.segment.words.word(offset).store(word, Relaxed);
        }
        self.state().store(mailbox::POSTED, Release);
        self.segment.words.wake(self.offset() + mailbox::STATE);
    }

    pub fn note_changed_action(&self, signal: i32) {
        self.segment.changed_actions.fetch_or(signal_bit(signal), Relaxed);
    }

    /// Whoever turns this off has to look for the result once more.
    pub fn set_polled(&self, is_polled: bool) {
        self.segment.words.futex(self.offset() + mailbox::POLLED).store(is_polled.into(), SeqCst);
    }

    pub fn result(&self) -> Option<i64> {
        let is_done = self.state().load(SeqCst) == mailbox::DONE;
        is_done.then(|| self.segment.words.word(self.offset() + mailbox::RESULT).load(Relaxed) as i64)
    }

    /// The answer to the `Sequel::Look` of the last call, if the thread got that far.
    pub fn found_zero(&self) -> Option<bool> {
        let answer = self.segment.words.word(self.offset() + mailbox::LOOK).load(Relaxed);
        (answer != u64::MAX).then_some(answer == 0)
    }

    /// Only for a thread that is stopped, or has finished its call.
    pub fn clear(&self) {
        self.state().store(mailbox::EMPTY, Release);
    }

    /// Where in the deputy the thread's buffer in the segment is, if it has one that holds so many bytes.
    pub fn buffer_for(&self, bytes: u64) -> Option<u64> {
        let fits = self.number < segment::BUFFER_COUNT && bytes <= segment::BUFFER_LEN;
        fits.then_some(CODE + segment::BUFFERS + self.number * segment::BUFFER_LEN)
    }

    /// Registers with which a thread waits on this mailbox.
    pub fn serving(&self, registers: Registers) -> Registers {
        Registers { rbx: CODE + self.offset(), ..registers.at(code::serve()) }
    }

    fn offset(&self) -> u64 {
        segment::MAILBOXES + self.number * mailbox::LEN
    }

    fn state(&self) -> &AtomicU32 {
        self.segment.words.futex(self.offset() + mailbox::STATE)
    }
}

/// For a packet that is laid out at `buffer_for`, and so touches nothing beyond that buffer.
impl Memory for Mailbox {
    fn read(&self, address: u64, into: &mut [u8]) -> usize {
        self.segment.words.read(address - CODE, into);
        into.len()
    }

    fn write(&self, address: u64, bytes: &[u8]) -> usize {
        self.segment.words.write(address - CODE, bytes);
        bytes.len()
    }

    fn writable(&self, _address: u64, len: u64) -> u64 {
        len
    }
}
