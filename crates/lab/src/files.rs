//! A node's files: the folders that it has on the machine, and the file system that it sees.

use std::ffi::CString;
use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use roam_net::PORT;
use roam_net::enrolment::Authority;
use roam_os::cgroup::format_cores;
use roam_os::namespaces::{DetachedMount, make_read_only};
use roam_protocol::NodeId;
use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags, mount_bind, mount_change, unmount};

use crate::lab::{Lab, Node};
use crate::network;

/// Where a node finds `roam`.
pub const BIN: &str = "/run/lab/bin";
const OWN_IN_ETC: [&str; 3] = ["hosts", "hostname", "profile.d/roam-lab.sh"];

/// Gives the lab its own name for this binary, so that a rebuild does not change a running lab.
pub fn install_binary(lab: &Lab) -> Result<()> {
    make_folder(&lab.path("bin"), 0o755)?;
    let (binary, copy) = (std::env::current_exe()?, lab.path("bin/roam"));
    let for_everyone = fs::metadata("/proc/self/exe")?.permissions().mode() & 0o005 == 0o005;
    if !for_everyone || fs::hard_link(binary, &copy).is_err() {
        fs::copy("/proc/self/exe", &copy).context("copying roam into the lab")?;
        fs::set_permissions(copy, Permissions::from_mode(0o755))?;
    }
    Ok(())
}

/// Nodes share a copy of the machine's `/etc`. An overlay would be unlike a desktop's, in that no path through it can be leased.
pub fn copy_etc(lab: &Lab) -> Result<()> {
    remove_folder(&lab.path("machine"))?;
    make_folder(&lab.path("machine"), 0o700)?;
    let copy = lab.path("machine/etc");
    copy_tree("/etc".as_ref(), &copy).context("copying /etc")?;
    ["roam", "profile.d"].iter().try_for_each(|folder| fs::create_dir_all(copy.join(folder)))?;
    for name in OWN_IN_ETC {
        // It may be a link to one of the machine's files.
        let _ = fs::remove_file(copy.join(name));
        fs::File::create_new(copy.join(name))?;
    }
    Ok(())
}

/// A `cp` would go on after this process was killed, and get in the way of `down`.
fn copy_tree(from: &Path, to: &Path) -> std::io::Result<()> {
    let status = fs::symlink_metadata(from)?;
    if status.is_dir() {
        fs::create_dir(to)?;
        // What cannot be read here could not be read on a node either.
        fs::read_dir(from)?.flatten().for_each(|entry| drop(copy_tree(&entry.path(), &to.join(entry.file_name()))));
        fs::set_permissions(to, status.permissions())?;
    } else if status.is_symlink() {
        symlink(fs::read_link(from)?, to)?;
    } else if status.is_file() {
        fs::copy(from, to)?;
    }
    lchown(to, Some(status.uid()), Some(status.gid()))
}

/// Founds the lab's cluster on `node`, which is thus where `roam invite` and `roam revoke` work.
pub fn found_cluster(node: Node) -> Result<Authority> {
    remove_folder(&node.path("etc"))?;
    Authority::found(&NodeId(node.name()), node.path("etc"))
}

/// Makes a node's folders, identity and settings. An existing `/home` is kept.
pub fn install_node(node: Node, authority: &Authority, manual: bool) -> Result<()> {
    make_folder(&node.path("home"), 0o777)?;
    make_folder(&node.path("etc"), 0o755)?;
    wipe(node)?;
    if node.index != 0 {
        authority.issue(&NodeId(node.name()), node.path("etc"))?;
    }
    fs::write(node.path("etc/roam.toml"), settings(node, manual))?;
    Ok(fs::write(node.path("log"), "")?)
}

fn settings(node: Node, manual: bool) -> String {
    // The first nodes, as an administrator would choose; and both neighbours, for when those are off.
    let nodes = node.lab.nodes();
    let seeds = [0, 1, 2, node.index + 1, node.index + nodes.len() - 1].map(|index| index % nodes.len());
    let seeds = nodes.iter().filter(|other| other.index != node.index && seeds.contains(&other.index));
    let peers: Vec<String> = seeds.map(|&seed| format!("{}:{PORT}", network::address(seed))).collect();
    let (name, machine, guests) = (node.name(), node.machine(), node.programs_cgroup("guests"));
    let (slots, memory) = (machine.cpus.slots(), machine.memory_bytes);
    format!(
        "name = \"{name}\"\npeers = {peers:?}\nslots = {slots}\nmemory = {memory}\nmanual = {manual}\n\
         guests_cgroup = \"/{guests}\"\n{}",
        machine.cpu_settings
    )
}

/// Empties roam's cache and state.
pub fn wipe(node: Node) -> Result<()> {
    ["state", "cache"].iter().map(|name| node.path(name)).try_for_each(|path| {
        remove_folder(&path)?;
        make_folder(&path, 0o755)
    })
}

/// Removes all but the nodes' homes and logs.
pub fn uninstall(lab: &Lab) -> Result<()> {
    for node in lab.nodes() {
        ["etc", "state", "cache"].iter().try_for_each(|name| remove_folder(&node.path(name)))?;
        let _ = fs::remove_file(node.init().pid_file);
    }
    let _ = fs::remove_file(lab.switch().pid_file);
    ["bin", "machine"].iter().try_for_each(|name| remove_folder(&lab.path(name)))
}

/// Turns the caller's new mount namespace into the node's file system, all but `/proc`. The caller must have the node's
/// network already, since `/sys` shows that of whoever mounts it.
pub fn mount_all(node: Node) -> Result<()> {
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC).context("making mounts private")?;
    let lab_folder = node.lab.folder.0.canonicalize()?;
    let own = [("home", "/home"), ("etc", "/etc/roam"), ("state", "/var/lib/roam"), ("cache", "/var/cache/roam")];
    let mut sources: Vec<(PathBuf, PathBuf)> = own.map(|(name, place)| (node.path(name), place.into())).into();
    sources.push((node.lab.path("bin"), BIN.into()));
    // The machine's ptys, so that the terminal of `lab exec` keeps its name.
    sources.push(("/dev/pts".into(), "/dev/pts".into()));
    sources.extend(node.cgroup().folders().map(|(folder, place)| (folder.into(), place.into())));
    // Taken now, while they are writable and in sight.
    let detach = |(source, place): (PathBuf, PathBuf)| {
        Ok((DetachedMount::of(&source).with_context(|| format!("binding {}", source.display()))?, place))
    };
    let writable = sources.into_iter().map(detach).collect::<Result<Vec<_>>>()?;

    mount_bind(node.lab.path("machine/etc"), "/etc").context("mounting /etc")?;
    make_read_only("/".as_ref()).context("making the machine's folders read-only")?;
    mount("tmpfs", "/run", "mode=755")?;
    add_system_files(node)?;
    for place in ["/tmp", "/var/tmp", "/dev/shm"] {
        mount("tmpfs", place, "mode=1777")?;
    }
    if lab_folder.exists() {
        mount("tmpfs", &lab_folder, "mode=755,ro")?;
    }
    mount_sys(node)?;
    for (source, place) in writable {
        let attached = fs::create_dir_all(&place).and_then(|()| source.attach(&place));
        attached.with_context(|| format!("mounting {}", place.display()))?;
    }
    Ok(make_read_only("/run/lab".as_ref())?)
}

/// For the node's first process: `/proc` shows the PID namespace of whoever mounts it.
pub fn mount_proc() -> Result<()> {
    unmount("/proc", UnmountFlags::DETACH).context("unmounting the machine's /proc")?;
    mount("proc", "/proc", "")
}

/// Lays the node's own files, and the places for its mounts, over `/etc` and `/var`, which must not be changed.
fn add_system_files(node: Node) -> Result<()> {
    fs::create_dir("/run/lab")?;
    mount("tmpfs", "/run/lab", "mode=755")?;
    for folder in ["etc/profile.d", "var/lib/roam", "var/cache/roam"] {
        fs::create_dir_all(Path::new("/run/lab").join(folder))?;
    }
    let hosts: String =
        node.lab.nodes().iter().map(|&node| format!("{} {}\n", network::address(node), node.name())).collect();
    fs::write("/run/lab/etc/hosts", format!("127.0.0.1 localhost\n::1 localhost\n{hosts}"))?;
    fs::write("/run/lab/etc/hostname", node.name() + "\n")?;
    fs::write("/run/lab/etc/profile.d/roam-lab.sh", format!("PATH={BIN}:$PATH\n"))?;
    for name in OWN_IN_ETC {
        mount_bind(format!("/run/lab/etc/{name}"), format!("/etc/{name}"))?;
    }
    make_read_only("/etc".as_ref())?;
    mount("overlay", "/var", "lowerdir=/run/lab/var:/var")
}

fn mount_sys(node: Node) -> Result<()> {
    unmount("/sys", UnmountFlags::DETACH).context("unmounting the machine's /sys")?;
    mount("sysfs", "/sys", "")?;
    // What `sysconf` and Python's `cpu_count` read, where `nproc` asks for the affinity.
    let online = Path::new("/run/lab/online");
    fs::write(online, format_cores(&node.machine().cores) + "\n")?;
    DetachedMount::of(online)?.attach("/sys/devices/system/cpu/online".as_ref())?;
    make_read_only("/sys".as_ref())?;
    mount("tmpfs", "/sys/fs/cgroup", "mode=755")
}

fn mount(kind: &str, place: impl AsRef<Path>, options: &str) -> Result<()> {
    let (place, options) = (place.as_ref(), CString::new(options)?);
    let mounted = rustix::mount::mount(kind, place, kind, MountFlags::NOSUID | MountFlags::NODEV, options.as_c_str());
    mounted.with_context(|| format!("mounting {kind} on {}", place.display()))
}

fn make_folder(path: &Path, mode: u32) -> Result<()> {
    let made = fs::create_dir_all(path).and_then(|()| fs::set_permissions(path, Permissions::from_mode(mode)));
    made.with_context(|| format!("making {}", path.display()))
}

fn remove_folder(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome.with_context(|| format!("removing {}", path.display())),
    }
}
