//! A node's charter as one of its processes holds it, and the files in which it outlasts them.
//!
//! The daemon tells its keepers and runners of each change. They also look at the file, in case they have no daemon.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, MutexGuard};
use roam_os::credentials::as_node;
use roam_protocol::NodeId;
use rustls::pki_types::CertificateDer;

use crate::charter::{Branches, Charter, Fingerprint, SignedCharter};
use crate::enrolment::credentials::{SECRET, write_file};
use crate::identity::{AUTHORITY_FILE, CHARTER_FILE, KEY_FILE, read_pem};
use crate::reread::Rereader;
use crate::terms::Terms;

/// How long a process may act on its copy before it looks at the file again.
const FRESH: Duration = Duration::from_millis(250);
/// Room that is taken in advance, and overwritten in place when the disk is full.
const RESERVE_FILE: &str = "charter.reserve";
/// For over a hundred more revocations.
const RESERVE_BYTES: usize = 16 << 10;

pub struct Register {
    folder: PathBuf,
    pub(crate) authority: CertificateDer<'static>,
    copy: Arc<Mutex<Copy>>,
    pub(crate) terms: Terms,
    pub(crate) rereader: Rereader,
}

struct Copy {
    branches: Branches,
    /// When the file was last looked at, and its inode and length then.
    looked: Instant,
    version: Option<(u64, u64)>,
    edition_in_file: u16,
}

impl Register {
    pub(crate) fn open(folder: &Path) -> Result<Self> {
        let (authority, path) = (read_pem(&folder.join(AUTHORITY_FILE))?, folder.join(CHARTER_FILE));
        let (version, stored) = (version_of(&path), load(&path)?);
        let register = Self::new(folder, authority, stored, version)?;
        // As a rule it is blank.
        let _ = load(&folder.join(RESERVE_FILE)).and_then(|reserved| register.hold(reserved));
        Ok(register)
    }

    /// `stored` has one branch at least. `version` is that of the file from which it is, if any.
    pub(crate) fn new(
        folder: &Path,
        authority: CertificateDer<'static>,
        stored: Vec<SignedCharter>,
        version: Option<(u64, u64)>,
    ) -> Result<Self> {
        let mut branches = Branches::none_of(&stored[0])?;
        if let Err(error) = branches.add(stored, &authority) {
            tracing::warn!(
                "{}: {error:#}; the next member that is met replaces it",
                folder.join(CHARTER_FILE).display()
            );
        }
        let edition_in_file = branches.union().edition();
        let copy = Arc::new(Mutex::new(Copy { branches, looked: Instant::now(), version, edition_in_file }));
        Ok(Self { folder: folder.to_owned(), authority, copy, terms: Terms::default(), rereader: Rereader::default() })
    }

    /// Tells this cluster from any other.
    pub fn cluster(&self) -> Fingerprint {
        Fingerprint::of(&self.authority)
    }

    /// The node that keeps the authority, if the authority's certificate names it.
    pub fn first_node(&self) -> Option<NodeId> {
        crate::identity::named_in(&self.authority).ok()
    }

    pub fn current(&self) -> Arc<Charter> {
        self.fresh().branches.union().clone()
    }

    /// The longest branch, which as a rule is the only one.
    pub fn signed(&self) -> SignedCharter {
        self.branches().into_iter().next().unwrap_or_default()
    }

    pub fn branches(&self) -> Vec<SignedCharter> {
        self.fresh().branches.signed()
    }

    /// Adds the revocations of these charters, if they are genuine. Returns the edition that they make by themselves.
    pub fn hold(&self, branches: Vec<SignedCharter>) -> Result<u16> {
        self.copy.lock().branches.add(branches, &self.authority)
    }

    /// Holds a charter and saves it. It holds here even if it cannot be saved. This waits for the disk.
    pub fn adopt(&self, signed: SignedCharter) -> Result<()> {
        self.hold(vec![signed]).and_then(|_| self.save())
    }

    /// Whether the charter's own file has all that is held.
    pub fn is_filed(&self) -> bool {
        let copy = self.fresh();
        copy.edition_in_file == copy.branches.union().edition()
    }

    /// Makes what is held outlast a restart. This waits for the disk.
    pub fn save(&self) -> Result<()> {
        // The daemon and `roam revoke` take turns, by a file that no user can open and so lock.
        let turn = File::open(self.folder.join(KEY_FILE)).context("opening the node's key")?;
        turn.lock()?;
        self.check_cluster()?;
        let (path, reserve) = (self.folder.join(CHARTER_FILE), self.folder.join(RESERVE_FILE));
        let [filed, reserved] = [&path, &reserve].map(|path| load(path).and_then(|stored| self.hold(stored)).ok());
        let (edition, bytes) = self.stored_form()?;
        if filed != Some(edition)
            && let Err(error) = write_file(&path, SECRET, &bytes)
        {
            let overwrite = |file: File| file.write_all_at(&bytes, 0).and_then(|()| file.sync_data());
            let is_reserved =
                reserved == Some(edition) || File::options().write(true).open(reserve).and_then(overwrite).is_ok();
            return if is_reserved { Ok(()) } else { Err(error.into()) };
        }
        self.copy.lock().edition_in_file = edition;
        Ok(())
    }

    pub(crate) fn check_cluster(&self) -> Result<()> {
        let authority: CertificateDer = read_pem(&self.folder.join(AUTHORITY_FILE))?;
        ensure!(authority == self.authority, "this machine is in another cluster now; restart its daemon");
        Ok(())
    }

    /// Takes the room that [`Self::save`] needs on a full disk. This waits for the disk.
    pub fn reserve_room(&self) -> Result<()> {
        let mut file = File::options().append(true).create(true).mode(SECRET).open(self.folder.join(RESERVE_FILE))?;
        let wanted_bytes = 2 * self.stored_form()?.1.len() + RESERVE_BYTES;
        Ok(file.write_all(&vec![0; wanted_bytes.saturating_sub(file.metadata()?.len() as usize)])?)
    }

    /// The longest branch, and then the list of the others.
    fn stored_form(&self) -> Result<(u16, Vec<u8>)> {
        let copy = self.copy.lock();
        let branches = copy.branches.signed();
        let parts = branches.split_first().context("this node has no genuine charter")?;
        Ok((copy.branches.union().edition(), postcard::to_stdvec(&parts)?))
    }

    fn fresh(&self) -> MutexGuard<'_, Copy> {
        let mut copy = self.copy.lock();
        if copy.looked.elapsed() < FRESH {
            return copy;
        }
        copy.looked = Instant::now();
        let (known, path) = (copy.version, self.folder.join(CHARTER_FILE));
        let (shared, authority) = (self.copy.clone(), self.authority.clone());
        drop(copy);
        self.rereader.run(move || {
            let version = version_of(&path);
            if version != known
                && let Ok(stored) = load(&path)
            {
                let mut copy = shared.lock();
                copy.version = version;
                copy.edition_in_file = copy.branches.add(stored, &authority).unwrap_or(copy.edition_in_file);
            }
        });
        self.copy.lock()
    }
}

/// One branch at least, and none of them verified. The list of the others may be absent.
fn load(path: &Path) -> Result<Vec<SignedCharter>> {
    let load = || {
        let bytes = as_node(|| fs::read(path))?;
        let (longest, rest) = postcard::take_from_bytes(&bytes)?;
        anyhow::Ok([vec![longest], postcard::from_bytes(rest).unwrap_or_default()].concat())
    };
    load().with_context(|| format!("reading {}", path.display()))
}

fn version_of(path: &Path) -> Option<(u64, u64)> {
    as_node(|| fs::metadata(path)).ok().map(|status| (status.ino(), status.len()))
}
