//! A deputy's descriptors as they were at an image, and putting them back so.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::{self, Read};

use anyhow::ensure;
use roam_image::script::Script;
use roam_os::procfs::Fields;
use roam_os::task::{Task, borrow_descriptor};
use roam_protocol::fscache::MOST_DESCRIPTORS;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::FileType;

use super::inputs::{OwedRead, cached_version, is_made_up, position};
use super::own_pipes::{Balance, Channel};
use crate::files::mapped::Version;

/// An epoll set has a line of some 100 bytes for each descriptor.
const INFO_LIMIT_BYTES: u64 = 1 << 20;
/// A counter that works as a semaphore takes a read for each unit.
const MOST_DRAINING_READS: usize = 1024;

#[derive(Default)]
pub struct Descriptors {
    kinds: BTreeMap<i32, Kind>,
    files: BTreeMap<i32, PlainFile>,
    /// POSIX locks, which the close of any descriptor for their file gives up.
    pub has_locks: bool,
}

struct PlainFile {
    version: Option<Version>,
    is_read_only: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// A plain file, at a position that no other descriptor shares.
    OwnFile(u64),
    File,
    /// An empty pipe or event counter that no other process has. Runtimes wake their own threads through these.
    OwnChannel(Channel),
    /// An epoll set that reports a descriptor for as long as that is ready.
    LevelPoll,
    Other,
}

/// The pipes and event counters that a process may share with others, by the names of their links. By default that is all.
#[derive(Default)]
pub struct SharedChannels(Option<HashSet<String>>);

impl SharedChannels {
    /// For a program that has yet to run. This holds until it has a child, or a socket by which it could pass descriptors on.
    pub fn at_exec(process: &Task) -> Self {
        let names = || -> Option<HashSet<_>> { numbers(process)?.iter().map(|it| name(process, *it).ok()).collect() };
        Self(names().filter(|names| !names.iter().any(|name| name.starts_with("socket:"))))
    }

    fn include(&self, name: &str) -> bool {
        self.0.as_ref().is_none_or(|names| names.contains(name))
    }
}

impl Descriptors {
    /// For a process that stands still, and shares the positions of `unshared` with no other.
    pub fn of(process: &Task, unshared: &[i32], shared: &SharedChannels) -> Option<Self> {
        let (mut all, mut pipe_ends) = (Self::default(), Vec::new());
        for number in numbers(process)? {
            let text = process.read_as_its_user(&format!("fdinfo/{number}"), INFO_LIMIT_BYTES).ok()?;
            let (info, name) = (Fields::from_text(&text), name(process, number).ok()?);
            let is_empty = || match name.as_str() {
                "anon_inode:[eventfd]" => info.all("eventfd-count").eq(["0"]),
                _ if name.starts_with("pipe:") => {
                    borrow_descriptor(process.tid(), number).is_ok_and(|pipe| rustix::io::ioctl_fionread(pipe) == Ok(0))
                }
                _ => false,
            };
            let kind = match file_type(process, number)? {
                _ if name == "anon_inode:[eventpoll]" && has_only_levels(&text) => Kind::LevelPoll,
                _ if !shared.include(&name) && is_empty() => {
                    Kind::OwnChannel(if name.starts_with("pipe:") { Channel::Pipe } else { Channel::Counter })
                }
                _ if !name.starts_with('/') || is_made_up(name.as_ref()) => Kind::Other,
                FileType::RegularFile if unshared.contains(&number) => Kind::OwnFile(info.number("pos", 10)),
                FileType::RegularFile => Kind::File,
                _ => Kind::Other,
            };
            all.has_locks |= String::from_utf8_lossy(&text).contains(" POSIX ");
            all.kinds.insert(number, kind);
            let mode = info.number("flags", 8) as i32 & libc::O_ACCMODE;
            if matches!(kind, Kind::OwnFile(_) | Kind::File) {
                let version = cached_version(process, number).ok();
                all.files.insert(number, PlainFile { version, is_read_only: mode == libc::O_RDONLY });
            } else if name.starts_with("pipe:") {
                pipe_ends.push((number, name, mode));
            }
        }
        // It may have opened a single end of another's pipe under /proc.
        for (number, name, mode) in &pipe_ends {
            if !pipe_ends.iter().any(|(_, other, other_mode)| other == name && other_mode != mode) {
                all.kinds.insert(*number, Kind::Other);
            }
        }
        Some(all)
    }

    /// `None` for one that has been opened since.
    pub fn kind(&self, number: i32) -> Option<Kind> {
        self.kinds.get(&number).copied()
    }

    pub fn own_channels(&self) -> impl Iterator<Item = i32> {
        self.kinds.iter().filter(|(_, kind)| matches!(kind, Kind::OwnChannel(_))).map(|(number, _)| *number)
    }

    pub fn read_only_files(&self) -> impl Iterator<Item = i32> {
        self.files.iter().filter(|(_, file)| file.is_read_only).map(|(number, _)| *number)
    }

    /// What has been read from the plain files among these. `None` if one of those could not be looked at.
    pub fn reads(&self, process: &Task, numbers: &HashSet<i32>) -> Option<Vec<OwedRead>> {
        let read = |(&descriptor, file): (&i32, &PlainFile)| {
            let until = match self.kind(descriptor) {
                Some(Kind::OwnFile(before)) => Some(position(process, descriptor)).filter(|now| *now > before),
                _ => None,
            };
            Some(OwedRead { descriptor, version: file.version?, until })
        };
        self.files.iter().filter(|(number, _)| numbers.contains(number)).map(read).collect()
    }

    pub fn unshared(&self) -> Vec<i32> {
        self.kinds.iter().filter(|(_, kind)| matches!(kind, Kind::OwnFile(_))).map(|(number, _)| *number).collect()
    }

    pub fn opened_since(&self, process: &Task) -> io::Result<Vec<i32>> {
        Ok(process.descriptors()?.filter(|number| !self.kinds.contains_key(number)).collect())
    }

    /// What may have to wait for a file server is left to the deputy, in `script`.
    pub fn put_back(&self, process: &Task, mut balance: Balance, script: &mut Script) -> anyhow::Result<()> {
        for number in self.opened_since(process)? {
            script.attempt(libc::SYS_close, &[number as u64]);
        }
        for (number, kind) in &self.kinds {
            match kind {
                Kind::OwnFile(position) => {
                    script.call(libc::SYS_lseek, &[*number as u64, *position, libc::SEEK_SET as u64]);
                }
                Kind::OwnChannel(channel) => {
                    drain(borrow_descriptor(process.tid(), *number)?.into(), |bytes| balance.subtract(*channel, bytes))?
                }
                Kind::File | Kind::LevelPoll | Kind::Other => {}
            }
        }
        ensure!(balance.is_even(), "another process has used one of its pipes or event counters");
        Ok(())
    }
}

/// Whether opening and reading it is nothing to anybody else, as it would be for a named pipe or a device.
pub fn is_plain(process: &Task, number: i32) -> bool {
    // These give each line only once.
    const STREAMS: [&str; 3] = ["/proc/kmsg", "/sys/kernel/tracing/", "/sys/kernel/debug/"];
    matches!(file_type(process, number), Some(FileType::RegularFile | FileType::Directory))
        && name(process, number).is_ok_and(|name| !STREAMS.iter().any(|start| name.starts_with(start)))
}

fn file_type(process: &Task, number: i32) -> Option<FileType> {
    Some(FileType::from_raw_mode(process.descriptor_status(number).ok()?.stx_mode.into()))
}

/// `None` if it has too many.
fn numbers(process: &Task) -> Option<Vec<i32>> {
    let numbers: Vec<_> = process.descriptors().ok()?.take(MOST_DESCRIPTORS + 1).collect();
    (numbers.len() <= MOST_DESCRIPTORS).then_some(numbers)
}

fn name(process: &Task, number: i32) -> io::Result<String> {
    Ok(process.read_link(&format!("fd/{number}"))?.to_string_lossy().into_owned())
}

fn has_only_levels(info: &[u8]) -> bool {
    const ONCE: u32 = (libc::EPOLLET | libc::EPOLLONESHOT | libc::EPOLLEXCLUSIVE) as u32;
    let events = |rest: &str| u32::from_str_radix(rest.split_whitespace().next()?, 16).ok();
    String::from_utf8_lossy(info).split("events:").skip(1).all(|rest| events(rest).is_some_and(|it| it & ONCE == 0))
}

/// Nobody else can read it, so a read of what is there does not wait.
fn drain(mut channel: File, mut note: impl FnMut(&[u8])) -> anyhow::Result<()> {
    let mut bytes = vec![0; 64 << 10];
    for reads in 0.. {
        let mut asked = [PollFd::new(&channel, PollFlags::IN)];
        poll(&mut asked, Some(&Timespec::default()))?;
        if !asked[0].revents().contains(PollFlags::IN) {
            break;
        }
        let count = channel.read(&mut bytes)?;
        ensure!(reads < MOST_DRAINING_READS && count > 0, "one of its pipes cannot be emptied");
        note(&bytes[..count]);
    }
    Ok(())
}
