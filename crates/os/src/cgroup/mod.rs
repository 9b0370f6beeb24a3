//! Control groups, the same on v1, v2 and machines that mix them.
//!
//! A [`Cgroup`] is one name in every hierarchy that roam uses: one folder on v2, up to six on v1. This file owns the
//! tree and its members; `limits` owns what they may use and have used, and `freezer` stopping and ending them.

mod freezer;
mod limits;
mod mounts;

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

pub use limits::{MOST_WEIGHT, format_cores, parse_cores};
use serde::{Deserialize, Serialize};

/// On v2 a cgroup cannot have both processes and children with limits, so its processes move to a child of this name.
const LEAF: &str = "roam-leaf";
const BALANCING: &str = "cpuset.sched_load_balance";
const V2_CONTROLLERS: [&str; 4] = ["cpu", "cpuset", "memory", "pids"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Controller {
    Cpu,
    CpuAccount,
    Cpuset,
    Memory,
    Freezer,
    Pids,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Version {
    V1,
    V2,
}

/// A cgroup's place in one hierarchy.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Folder {
    version: Version,
    controllers: Vec<Controller>,
    mount: PathBuf,
    path: PathBuf,
}

/// Names a cgroup, which need not exist.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cgroup {
    folders: Vec<Folder>,
}

impl Cgroup {
    /// The cgroup of the calling process.
    pub fn own() -> io::Result<Cgroup> {
        let mut folders = mounts::own_folders(&read("/proc/self/mountinfo")?, &read("/proc/self/cgroup")?);
        if folders.is_empty() {
            return Err(io::Error::new(ErrorKind::NotFound, "no cgroups are mounted; mount them at /sys/fs/cgroup"));
        }
        for folder in folders.iter_mut().filter(|folder| folder.path.ends_with(LEAF)) {
            folder.path.pop();
        }
        Ok(Cgroup { folders })
    }

    /// The top of what this process can see: the machine, or in a cgroup namespace its part of the machine.
    pub fn root(&self) -> Cgroup {
        self.map(|folder| folder.mount.clone())
    }

    /// A descendant, by its relative path. A path that starts with `/` is taken from the [root](Cgroup::root).
    pub fn child(&self, path: impl AsRef<Path>) -> Cgroup {
        match path.as_ref().strip_prefix("/") {
            Ok(below_root) => self.map(|folder| folder.mount.join(below_root)),
            Err(_) => self.map(|folder| folder.path.join(&path)),
        }
    }

    /// The names of the children that exist.
    pub fn children(&self) -> Vec<String> {
        let folders = self.folders.iter().flat_map(|folder| subfolders(&folder.path));
        let mut names: Vec<String> = folders.filter_map(|path| Some(path.file_name()?.to_str()?.to_owned())).collect();
        names.sort();
        names.dedup();
        names
    }

    /// Its folder in each hierarchy, with the place where that hierarchy is mounted.
    pub fn folders(&self) -> impl Iterator<Item = (&Path, &Path)> {
        self.folders.iter().map(|folder| (folder.path.as_path(), folder.mount.as_path()))
    }

    /// Whether the machine has a controller, named as the kernel names it.
    pub fn offers(&self, name: &str) -> bool {
        let controller = mounts::V1_NAMES.iter().find(|(_, known)| *known == name);
        controller.and_then(|(controller, _)| self.folder(*controller).ok()).is_some_and(|folder| {
            let listed = || read(folder.mount.join("cgroup.controllers")).unwrap_or_default();
            folder.version == Version::V1 || listed().split_whitespace().any(|word| word == name)
        })
    }

    pub fn versions(&self) -> &'static str {
        let has = |version| self.folders.iter().any(|folder| folder.version == version);
        match (has(Version::V1), has(Version::V2)) {
            (true, true) => "v1 and v2",
            (true, false) => "v1",
            _ => "v2",
        }
    }

    /// Makes it, unless it exists. Its parent must exist.
    pub fn create(&self) -> io::Result<()> {
        self.folders.iter().try_for_each(Folder::create)
    }

    /// Removes it and its descendants, which must have no processes. It is not an error if it is gone already.
    pub fn remove(&self) -> io::Result<()> {
        for path in self.folders.iter().flat_map(|folder| tree(&folder.path).into_iter().rev()) {
            match fs::remove_dir(&path) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(failed("removing", &path, error)),
                _ => {}
            }
        }
        Ok(())
    }

    /// Once its last child is removed, undoes what making children did to its own processes.
    pub fn take_back_processes(&self) -> io::Result<()> {
        for folder in self.folders.iter().filter(|folder| subfolders(&folder.path) == [folder.path.join(LEAF)]) {
            for name in folder.read("cgroup.subtree_control")?.split_whitespace() {
                folder.write("cgroup.subtree_control", format!("-{name}"))?;
            }
            move_processes(&folder.path.join(LEAF), &folder.path)?;
            fs::remove_dir(folder.path.join(LEAF))?;
        }
        Ok(())
    }

    /// A single-threaded process joins by writing `0` to each of these.
    pub fn join_files(&self) -> Vec<PathBuf> {
        // Moving only the calling thread needs no lock that holds up every fork on the machine.
        let name = |folder: &Folder| if folder.version == Version::V1 { "tasks" } else { "cgroup.procs" };
        self.folders.iter().map(|folder| folder.path.join(name(folder))).collect()
    }

    /// Moves the caller, which must have one thread, into it.
    pub fn join(&self) -> io::Result<()> {
        self.join_files().iter().try_for_each(|file| write(file, "0"))
    }

    /// Moves all the caller's threads into a child that it makes if need be, and that has as much CPU time as any one of
    /// its siblings however many threads it holds. That waits some milliseconds for the kernel.
    pub fn join_cpu_group(&self, name: &str) -> io::Result<()> {
        let child = self.child(name);
        let folder = child.folder(Controller::Cpu)?;
        folder.create()?;
        folder.write("cgroup.procs", 0)
    }

    /// The processes in it and its descendants, in order.
    pub fn processes(&self) -> Vec<i32> {
        // A process that is joining is in some hierarchies before others.
        sorted(self.folders.iter().flat_map(|folder| folder.members("cgroup.procs")).collect())
    }

    /// The threads in it and its descendants, in order.
    pub fn threads(&self) -> Vec<i32> {
        let folder = &self.folders[0];
        sorted(folder.members(if folder.version == Version::V1 { "tasks" } else { "cgroup.threads" }))
    }

    fn map(&self, path: impl Fn(&Folder) -> PathBuf) -> Cgroup {
        Cgroup { folders: self.folders.iter().map(|folder| Folder { path: path(folder), ..folder.clone() }).collect() }
    }

    fn folder(&self, controller: Controller) -> io::Result<&Folder> {
        let folder = self.folders.iter().find(|folder| folder.controllers.contains(&controller));
        folder.ok_or_else(|| io::Error::new(ErrorKind::NotFound, format!("no {controller:?} cgroups are mounted")))
    }
}

impl Folder {
    fn create(&self) -> io::Result<()> {
        let parent = self.path.parent().unwrap_or(&self.mount);
        if self.version == Version::V2 {
            self.hand_down_controllers(parent)?;
        }
        make_folder(&self.path)?;
        // A new v1 cpuset is empty, and nothing can join it.
        if self.version == Version::V1 && self.controllers.contains(&Controller::Cpuset) {
            // Unless it leaves the balancing of load to an ancestor, each change has the kernel go through all cpusets.
            let balances = |folder: &Path| read(folder.join(BALANCING)).is_ok_and(|flag| flag.trim() == "1");
            if parent.ancestors().take_while(|folder| folder.starts_with(&self.mount)).any(balances) {
                self.write(BALANCING, "0")?;
            }
            for file in ["cpuset.cpus", "cpuset.mems"] {
                if self.read(file)?.trim().is_empty() {
                    self.write(file, read(parent.join(file))?)?;
                }
            }
        }
        Ok(())
    }

    /// Lets the children of `parent` have limits. A controller that the machine does not offer is left out, and is
    /// reported when a limit needs it.
    fn hand_down_controllers(&self, parent: &Path) -> io::Result<()> {
        let lists = |file: &str, name: &str| {
            read(parent.join(file)).map(|list| list.split_whitespace().any(|word| word == name))
        };
        for name in V2_CONTROLLERS {
            if !lists("cgroup.controllers", name)? {
                let above: Vec<&Path> =
                    parent.ancestors().skip(1).filter(|path| path.starts_with(&self.mount)).collect();
                for path in above.iter().rev() {
                    let _ = write(path.join("cgroup.subtree_control"), format!("+{name}"));
                }
            }
            if lists("cgroup.controllers", name)? && !lists("cgroup.subtree_control", name)? {
                // Only the machine's real root, which has no type, may keep its processes.
                if parent.join("cgroup.type").exists() && !read(parent.join("cgroup.procs"))?.is_empty() {
                    make_folder(&parent.join(LEAF))?;
                    move_processes(parent, &parent.join(LEAF))?;
                }
                write(parent.join("cgroup.subtree_control"), format!("+{name}"))?;
            }
        }
        Ok(())
    }

    fn members(&self, file: &str) -> Vec<i32> {
        tree(&self.path).iter().flat_map(|path| read_ids(&path.join(file))).collect()
    }

    fn read(&self, file: &str) -> io::Result<String> {
        read(self.path.join(file))
    }

    fn write(&self, file: &str, value: impl ToString) -> io::Result<()> {
        write(self.path.join(file), value)
    }
}

fn move_processes(from: &Path, to: &Path) -> io::Result<()> {
    // Processes fork and end while they are being moved, so it takes several passes.
    for _ in 0..100 {
        let pids = read_ids(&from.join("cgroup.procs"));
        if pids.is_empty() {
            return Ok(());
        }
        for pid in pids {
            let _ = write(to.join("cgroup.procs"), pid);
        }
    }
    Err(failed("moving the processes of", from, ErrorKind::ResourceBusy.into()))
}

/// A cgroup that has just been removed has no members. Those of other PID namespaces, shown as 0, are left out.
fn read_ids(file: &Path) -> Vec<i32> {
    read(file).unwrap_or_default().lines().filter_map(|line| line.parse().ok()).filter(|&id| id > 0).collect()
}

fn sorted(mut ids: Vec<i32>) -> Vec<i32> {
    ids.sort_unstable();
    ids.dedup();
    ids
}

fn subfolders(path: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir())).map(|entry| entry.path()).collect()
}

/// A folder and all below it, parents first.
fn tree(top: &Path) -> Vec<PathBuf> {
    std::iter::once(top.to_owned()).chain(subfolders(top).iter().flat_map(|path| tree(path))).collect()
}

fn make_folder(path: &Path) -> io::Result<()> {
    match fs::create_dir(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(failed("making", path, error)),
        _ => Ok(()),
    }
}

fn read(path: impl AsRef<Path>) -> io::Result<String> {
    fs::read_to_string(&path).map_err(|error| failed("reading", path.as_ref(), error))
}

fn write(path: impl AsRef<Path>, value: impl ToString) -> io::Result<()> {
    let value = value.to_string();
    let written = fs::OpenOptions::new().write(true).open(&path).and_then(|mut file| file.write_all(value.as_bytes()));
    written.map_err(|error| failed(&format!("writing {:?} to", value.trim()), path.as_ref(), error))
}

fn failed(doing: &str, path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{doing} {}: {error}", path.display()))
}
