//! Finds the answer to one query, after leasing all that it depends on.

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use roam_os::disk::HeldFile;
use roam_os::file_facts;
use roam_os::task::reopen;
use roam_protocol::fscache::{CacheLease, CachedFile};
use roam_protocol::leased_view::{Fact, HeldId, Topic, Want, first_bytes};
use rustix::fs::{FileType, OFlags, StatVfsMountFlags, fstat, fstatvfs};

use crate::fscache::files::{LONGEST_LISTING_BYTES, status_of, unmarked_until_s};
use crate::fscache::paths::{End, Origins, Place, Walk};
use crate::fscache::watcher::{Aspect, Watcher};

/// The calling thread has the asker's credentials.
pub struct Inquiry<'a> {
    pub watcher: &'a mut Watcher,
    pub origins: &'a Origins,
    /// Whether the kernel answers the keeper as it would the asker, and whether it does so for `open` too.
    pub is_alike: bool,
    pub opens_alike: bool,
    /// For the file, if one is opened.
    pub held: HeldId,
}

pub struct Finding {
    pub leases: Vec<CacheLease>,
    pub fact: Fact,
    pub file: Option<Arc<HeldFile>>,
}

fn failure(errno: i32) -> Fact {
    Fact::Answer(-i64::from(errno), Default::default())
}

impl Inquiry<'_> {
    /// Fails if it is worth trying again later.
    pub fn find(mut self, topic: &Topic) -> anyhow::Result<Finding> {
        match topic {
            Topic::Path { path, follows_link, want } => self.find_path(path, *follows_link, *want),
            Topic::WorkingFolder => self.find_working_folder(),
            Topic::Copy(_) => bail!("a copy takes more than a look"),
        }
    }

    fn find_working_folder(&mut self) -> anyhow::Result<Finding> {
        let mut path = self.origins.folder_name()?;
        let Walk { leases, end, has_followed_link } = self.origins.walk(self.watcher, &path, false)?;
        let leads_there = matches!(end, End::Found { place, .. } if place.inode == self.origins.folder.inode);
        ensure!(path.starts_with(b"/") && leads_there && !has_followed_link);
        path.push(0);
        Ok(Finding { leases, fact: Fact::Answer(path.len() as i64, path.into()), file: None })
    }

    fn find_path(&mut self, path: &[u8], follows_link: bool, want: Want) -> anyhow::Result<Finding> {
        let unwatched = |leases| Ok(Finding { leases, fact: Fact::Unwatched, file: None });
        // A file system or a subvolume can become read-only without an event.
        let is_about_writing = matches!(want, Want::Access(mode) if mode as i32 & libc::W_OK != 0);
        if is_about_writing || want == Want::Open && !self.opens_alike {
            return unwatched(Vec::new());
        }
        let walk = self.origins.walk(self.watcher, path, follows_link)?;
        let is_watched = match &walk.end {
            // The times of other kinds change unreported.
            End::Found { place, .. } => {
                matches!(place.inode.kind, FileType::Directory | FileType::RegularFile)
                    || place.inode.kind == FileType::Symlink && want != Want::Open
            }
            End::Missing => true,
            End::Unwatched => false,
        };
        if !is_watched {
            return unwatched(walk.leases);
        }
        let is_alike = self.is_alike && self.origins.confirms(&walk, path, follows_link);
        let mut finding = Finding { leases: walk.leases, fact: Fact::Covered, file: None };
        let End::Found { place, has_name } = walk.end else {
            return Ok(if is_alike { Finding { fact: failure(libc::ENOENT), ..finding } } else { finding });
        };
        if !has_name {
            // A folder's removal is reported only to the one above it.
            finding.leases.push(place.look_up(b"..")?.lease(self.watcher, Aspect::AllNames)?);
            ensure!(fstat(&place.file)?.st_nlink > 0);
        }
        let lease = self.lease_itself(&place, want)?;
        finding.leases.push(lease);
        if is_alike {
            finding.fact = self.ask_kernel(&place, want, lease, &mut finding.file)?;
        }
        Ok(finding)
    }

    fn lease_itself(&mut self, place: &Place, want: Want) -> anyhow::Result<CacheLease> {
        // Whoever follows a link may set its time of last access, and no event tells of that.
        if want != Want::Open && place.inode.kind != FileType::Symlink {
            return place.lease(self.watcher, Aspect::Status);
        }
        let atime = self.watcher.atime(&place.inode)?;
        // The first look spares a file the watch, and the second is the one that the lease covers.
        let lease = self.watcher.lease_contents(&place.file, &place.inode, unmarked_until_s(atime, &place.file)?)?;
        unmarked_until_s(atime, &place.file).map(|_| lease)
    }

    fn ask_kernel(
        &self,
        place: &Place,
        want: Want,
        lease: CacheLease,
        opened: &mut Option<Arc<HeldFile>>,
    ) -> anyhow::Result<Fact> {
        let file = &place.file;
        Ok(match want {
            Want::Status => Fact::Answer(0, status_of(file)?.map(u64::to_le_bytes).concat().into()),
            Want::ExtendedStatus(mask) => Fact::Answer(0, file_facts::extended_status(file, mask)?.into()),
            Want::Access(mode) => match file_facts::access(file, mode).map_err(|error| error.raw_os_error()) {
                Ok(()) => Fact::Answer(0, Default::default()),
                Err(errno) => failure(
                    errno.filter(|errno| [libc::EACCES, libc::EROFS].contains(errno)).context("it may not last")?,
                ),
            },
            Want::Target if place.inode.kind != FileType::Symlink => failure(libc::EINVAL),
            Want::Target => place.target().map(|target| Fact::Answer(target.len() as i64, target.into()))?,
            // A host takes it that what it has opened can be mapped.
            Want::Open if fstatvfs(file)?.f_flag.contains(StatVfsMountFlags::NOEXEC) => Fact::Unwatched,
            Want::Open => {
                let file = opened.insert(Arc::new(reopen(file, OFlags::RDONLY | OFlags::NONBLOCK)?.into()));
                let status = status_of(file)?;
                let len = if place.inode.is_file() { status[6] } else { 0 };
                let file = Box::new(CachedFile { lease, len, position: 0, status, start: Default::default() });
                Fact::Opened { held: self.held, file, listing: (!place.inode.is_file()).then(Default::default) }
            }
        })
    }
}

/// Puts a folder's listing or a file's first bytes into its fact. They may be of any moment at which its leases stood.
/// This can wait for a disk.
pub fn fill_in(fact: &mut Fact, opened: &HeldFile) -> std::io::Result<()> {
    match fact {
        Fact::Opened { listing: Some(listing), .. } => {
            *listing = file_facts::listing(reopen(opened, OFlags::RDONLY)?, LONGEST_LISTING_BYTES)?.into();
        }
        Fact::Opened { file, .. } => {
            file.start.resize(first_bytes(file.len) as usize, 0);
            opened.read_exact_at(&mut file.start, 0)?;
        }
        _ => {}
    }
    Ok(())
}
