//! The job's logs on home's disk: one file without a name, written by a thread of its own.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak, mpsc};

use parking_lot::Mutex;
use roam_abi::cpu::PAGE;
use roam_os::credentials::as_node;
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate, fstatvfs};

/// What may wait in memory for the disk. Beyond that, a log is given up rather than its process held up.
const MOST_QUEUED_BYTES: u64 = 128 << 20;
/// What a full disk has refused stays in memory, up to this much. So a short log outlasts an image that cannot be stored.
const MOST_REFUSED_BYTES: u64 = 16 << 20;
/// Logs leave this part of the disk free, or this much if that is less.
const SPARED_DIVISOR: u64 = 10;
const SPARED_BYTES: u64 = 1 << 30;

pub struct Store {
    disk: Arc<Disk>,
    work: mpsc::Sender<Work>,
    is_failure_taken: AtomicBool,
}

struct Disk {
    file: File,
    end: AtomicU64,
    used_bytes: AtomicU64,
    queued_bytes: AtomicU64,
    refused_bytes: AtomicU64,
    /// Why a part of a log was first lost.
    failure: OnceLock<String>,
}

/// Some bytes of a log, which the store keeps for as long as this lasts.
pub struct Segment {
    place: Mutex<Place>,
    len: u64,
    store: Arc<Store>,
}

#[derive(Clone)]
enum Place {
    Memory(Arc<Vec<u8>>),
    Refused(Arc<Vec<u8>>),
    Disk(u64),
    Lost(io::ErrorKind),
}

enum Work {
    Write(Weak<Segment>, u64),
    Free { offset: u64, len: u64 },
}

impl Store {
    pub fn open(folder: &Path) -> io::Result<Arc<Self>> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let file = as_node(|| rustix::fs::open(folder, flags, Mode::empty()))?.into();
        let (end, used_bytes, queued_bytes, refused_bytes, failure) = Default::default();
        let disk = Arc::new(Disk { file, end, used_bytes, queued_bytes, refused_bytes, failure });
        let ((work, queue), own) = (mpsc::channel(), disk.clone());
        let serve = move || queue.into_iter().for_each(|work| own.serve(work));
        std::thread::Builder::new().name("roam-logs".to_owned()).spawn(serve)?;
        Ok(Arc::new(Self { disk, work, is_failure_taken: false.into() }))
    }

    /// Why a part of a log has been lost. It is given only once, so that the job is told only once.
    pub fn take_failure(&self) -> Option<&str> {
        self.disk.failure.get().filter(|_| !self.is_failure_taken.swap(true, Relaxed)).map(String::as_str)
    }

    /// Never waits for the disk. If that fails later, so does a read of the segment.
    pub fn keep(self: &Arc<Self>, bytes: Vec<u8>) -> io::Result<Arc<Segment>> {
        let len = bytes.len() as u64;
        if self.disk.queued_bytes.load(Relaxed) > MOST_QUEUED_BYTES {
            return Err(self.disk.note_failure(io::Error::other("home's disk is too slow")));
        }
        self.disk.queued_bytes.fetch_add(len, Relaxed);
        let segment = Arc::new(Segment { place: Place::Memory(bytes.into()).into(), len, store: self.clone() });
        let _ = self.work.send(Work::Write(Arc::downgrade(&segment), len));
        Ok(segment)
    }

    /// Waits for the disk.
    pub fn write(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Arc<Segment>> {
        let place = Place::Disk(self.disk.write(bytes).map_err(|error| self.disk.note_failure(error))?).into();
        Ok(Arc::new(Segment { place, len: bytes.len() as u64, store: self.clone() }))
    }
}

impl Disk {
    fn note_failure(&self, error: io::Error) -> io::Error {
        self.failure.get_or_init(|| error.to_string());
        error
    }

    fn serve(&self, work: Work) {
        match work {
            Work::Write(segment, len) => {
                if let Some(segment) = segment.upgrade()
                    && let Place::Memory(bytes) = segment.place()
                {
                    let place = match self.write(&bytes) {
                        Ok(offset) => Place::Disk(offset),
                        Err(_) if self.refused_bytes.load(Relaxed) + len <= MOST_REFUSED_BYTES => {
                            self.refused_bytes.fetch_add(len, Relaxed);
                            Place::Refused(bytes)
                        }
                        Err(error) => Place::Lost(self.note_failure(error).kind()),
                    };
                    *segment.place.lock() = place;
                }
                self.queued_bytes.fetch_sub(len, Relaxed);
            }
            Work::Free { offset, len } => {
                let _ = fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len);
                self.used_bytes.fetch_sub(len, Relaxed);
            }
        }
    }

    /// A job takes no more than it leaves for others, so several jobs share the disk without knowing of each other.
    fn write(&self, bytes: &[u8]) -> io::Result<u64> {
        let (len, status) = ((bytes.len() as u64).next_multiple_of(PAGE), fstatvfs(&self.file)?);
        let spared_bytes = SPARED_BYTES.min(status.f_blocks * status.f_frsize / SPARED_DIVISOR);
        let free_bytes = (status.f_bavail * status.f_frsize).saturating_sub(spared_bytes);
        if self.used_bytes.load(Relaxed) + len > free_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let offset = self.end.fetch_add(len, Relaxed);
        self.file.write_all_at(bytes, offset)?;
        self.used_bytes.fetch_add(len, Relaxed);
        Ok(offset)
    }
}

impl Segment {
    /// Waits for the disk.
    pub fn read(&self) -> io::Result<Vec<u8>> {
        match self.place() {
            Place::Memory(bytes) | Place::Refused(bytes) => Ok(bytes.to_vec()),
            Place::Disk(offset) => {
                let mut bytes = vec![0; self.len as usize];
                self.store.disk.file.read_exact_at(&mut bytes, offset).map(|()| bytes)
            }
            Place::Lost(kind) => Err(kind.into()),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.len
    }

    pub fn check(&self) -> io::Result<()> {
        if let Place::Lost(kind) = self.place() { Err(kind.into()) } else { Ok(()) }
    }

    fn place(&self) -> Place {
        self.place.lock().clone()
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        match self.place() {
            Place::Disk(offset) => {
                _ = self.store.work.send(Work::Free { offset, len: self.len.next_multiple_of(PAGE) })
            }
            Place::Refused(_) => _ = self.store.disk.refused_bytes.fetch_sub(self.len, Relaxed),
            Place::Memory(_) | Place::Lost(_) => {}
        }
    }
}
