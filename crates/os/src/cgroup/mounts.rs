//! Finding a process's cgroup in the file system, from its `mountinfo` and `cgroup` files in `/proc`.

use std::path::{Path, PathBuf};

use super::{Controller, Folder, Version};

pub(super) const V1_NAMES: [(Controller, &str); 6] = [
    (Controller::Freezer, "freezer"),
    (Controller::Cpu, "cpu"),
    (Controller::CpuAccount, "cpuacct"),
    (Controller::Cpuset, "cpuset"),
    (Controller::Memory, "memory"),
    (Controller::Pids, "pids"),
];

/// Each controller is taken from v1 if it is bound there, and from v2 otherwise.
pub(super) fn own_folders(mountinfo: &str, membership: &str) -> Vec<Folder> {
    let mut folders: Vec<Folder> = Vec::new();
    for (controller, name) in V1_NAMES {
        let found = locate(mountinfo, membership, Version::V1, name);
        let Some(found) = found.or_else(|| locate(mountinfo, membership, Version::V2, "")) else { continue };
        match folders.iter_mut().find(|folder| folder.mount == found.mount) {
            Some(folder) => folder.controllers.push(controller),
            None => folders.push(Folder { controllers: vec![controller], ..found }),
        }
    }
    folders
}

fn locate(mountinfo: &str, membership: &str, version: Version, name: &str) -> Option<Folder> {
    let names = |list: &str| list.split(',').any(|word| word == name);
    let own = membership.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        names(controllers).then_some(Path::new(path))
    })?;
    // A later mount may hide an earlier one.
    mountinfo.lines().rev().find_map(|line| {
        let (place, source) = line.split_once(" - ")?;
        let (place, source): (Vec<_>, Vec<_>) = (place.split(' ').collect(), source.split(' ').collect());
        let fits = match version {
            Version::V1 => source[0] == "cgroup" && names(source.get(2)?),
            Version::V2 => source[0] == "cgroup2",
        };
        let mount = PathBuf::from(place.get(4)?);
        let path = mount.iter().chain(own.strip_prefix(place[3]).ok()?).collect();
        fits.then_some(Folder { version, controllers: Vec::new(), mount, path })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn paths(mountinfo: &str, membership: &str) -> Vec<(String, usize)> {
        let folders = own_folders(mountinfo, membership);
        folders.iter().map(|folder| (folder.path.display().to_string(), folder.controllers.len())).collect()
    }

    #[test]
    fn v2_has_every_controller_in_one_folder() {
        let mountinfo = "35 24 0:30 / /sys/fs/cgroup rw,nosuid shared:9 - cgroup2 cgroup2 rw,nsdelegate\n";
        assert_eq!(paths(mountinfo, "0::/user.slice/a.scope\n"), [("/sys/fs/cgroup/user.slice/a.scope".into(), 6)]);
    }

    #[test]
    fn v1_wins_where_it_is_bound_also_when_only_a_part_is_mounted() {
        let mountinfo = "1 0 0:1 /box /c/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct\n\
                         2 0 0:2 / /c/memory rw - cgroup cgroup rw,memory\n\
                         3 0 0:3 / /c/unified rw - cgroup2 cgroup2 rw\n";
        let expected = [("/c/unified".into(), 3), ("/c/cpu,cpuacct/a".into(), 2), ("/c/memory/b".into(), 1)];
        assert_eq!(paths(mountinfo, "3:memory:/b\n2:cpu,cpuacct:/box/a\n0::/\n"), expected);
    }
}
