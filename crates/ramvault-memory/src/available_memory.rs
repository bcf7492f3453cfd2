//! How much more memory this process and its children may use. Placement, the enclave and the signer share it.
//!
//! `sysinfo` reports no limit at all if one level of the hierarchy lacks the memory controller's files
//! (journal/bugs/nested-cgroup-limit-ignored.md).

use std::fs;
use std::path::Path;

/// Where one version of cgroups keeps a limit and the memory that cannot be reclaimed.
struct Hierarchy {
    /// As listed in `/proc/self/cgroup`.
    controller: &'static str,
    mount_path: &'static str,
    limit_file: &'static str,
    usage_key: &'static str,
}

const HIERARCHIES: [Hierarchy; 2] = [
    Hierarchy { controller: "", mount_path: "sys/fs/cgroup", limit_file: "memory.max", usage_key: "anon" },
    Hierarchy {
        controller: "memory",
        mount_path: "sys/fs/cgroup/memory",
        limit_file: "memory.limit_in_bytes",
        usage_key: "total_rss",
    },
];

/// Memory that another process will use, within the limits of the machine and of its cgroups.
pub struct CgroupCharge {
    /// The text of its `/proc/PID/cgroup`.
    pub memberships: String,
    pub bytes: u64,
}

/// Returns the least of the machine's available memory and the unused limit of each cgroup that contains
/// this process.
pub fn read_available_bytes() -> Option<u64> {
    read_available_bytes_under(Path::new("/"))
}

/// Returns the result of [`read_available_bytes`], and what is left of it once `charges` are resident.
pub fn read_uncharged_bytes(charges: &[&CgroupCharge]) -> Option<(u64, u64)> {
    read_uncharged_bytes_under(Path::new("/"), charges)
}

fn read_available_bytes_under(root: &Path) -> Option<u64> {
    read_uncharged_bytes_under(root, &[]).map(|(available_bytes, _)| available_bytes)
}

impl Hierarchy {
    fn find_cgroup<'a>(&self, memberships: &'a str) -> Option<&'a Path> {
        memberships.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            controllers.split(',').any(|name| name == self.controller).then_some(Path::new(path))
        })
    }

    fn read_headroom(&self, root: &Path, cgroup: &Path) -> Option<u64> {
        let directory = root.join(self.mount_path).join(cgroup);
        let limit: u64 = fs::read_to_string(directory.join(self.limit_file)).ok()?.trim().parse().ok()?;
        Some(limit.saturating_sub(read_field(&directory.join("memory.stat"), self.usage_key).unwrap_or(0)))
    }
}

fn read_uncharged_bytes_under(root: &Path, charges: &[&CgroupCharge]) -> Option<(u64, u64)> {
    let subtract_charges = |bytes: u64, is_inside: &dyn Fn(&CgroupCharge) -> bool| {
        let inside = charges.iter().filter(|charge| is_inside(charge));
        (bytes, inside.map(|charge| charge.bytes).fold(bytes, u64::saturating_sub))
    };
    let machine_kib = read_field(&root.join("proc/meminfo"), "MemAvailable:");
    let mut levels = Vec::from_iter(machine_kib.map(|kib| subtract_charges(kib * 1024, &|_| true)));
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    for hierarchy in &HIERARCHIES {
        for cgroup in hierarchy.find_cgroup(&memberships).into_iter().flat_map(Path::ancestors) {
            // A path outside this cgroup namespace starts with `..`.
            let is_inside = |charge: &CgroupCharge| {
                let path = hierarchy.find_cgroup(&charge.memberships);
                path.is_some_and(|path| path.starts_with(cgroup) && !path.starts_with(".."))
            };
            levels.extend(
                hierarchy.read_headroom(root, cgroup).map(|bytes| subtract_charges(bytes, &is_inside)),
            );
        }
    }
    levels.into_iter().reduce(|left, right| (left.0.min(right.0), left.1.min(right.1)))
}

/// Returns the number that follows `key` at the start of a line.
fn read_field(path: &Path, key: &str) -> Option<u64> {
    fs::read_to_string(path).ok()?.lines().find_map(|line| {
        let mut words = line.split_whitespace();
        (words.next()? == key).then(|| words.next()?.parse().ok())?
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_from_files(files: &[(&str, &str)]) -> Option<u64> {
        read_available_bytes_under(create_root(files).path())
    }

    fn create_root(files: &[(&str, &str)]) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [("proc/meminfo", "MemTotal: 90 kB\nMemAvailable:  50 kB\n")].iter().chain(files)
        {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        root
    }

    #[test]
    fn a_charge_counts_only_under_the_limits_that_contain_its_process() {
        let root = create_root(&[
            ("proc/self/cgroup", "0::/slice/first\n"),
            ("sys/fs/cgroup/memory.max", "30000\n"),
            ("sys/fs/cgroup/slice/memory.max", "20000\n"),
            ("sys/fs/cgroup/slice/first/memory.max", "9000\n"),
        ]);
        let read_bytes = |cgroup: &str, bytes| {
            let charge = CgroupCharge { memberships: format!("0::{cgroup}\n"), bytes };
            read_uncharged_bytes_under(root.path(), &[&charge]).unwrap()
        };
        assert_eq!(read_bytes("/slice/first", 1000), (9000, 8000));
        assert_eq!(read_bytes("/slice/second", 15000), (9000, 5000));
        assert_eq!(read_bytes("/other", 15000), (9000, 9000));
        assert_eq!(read_bytes("/../outside", 45000), (9000, 6200));
    }

    #[test]
    fn nested_cgroup_limit() {
        let mut files = vec![
            ("proc/self/cgroup", "0::/system.slice/ramvault-host.service/leaf\n"),
            ("sys/fs/cgroup/system.slice/memory.max", "max\n"),
        ];
        assert_eq!(read_from_files(&files), Some(50 << 10));
        files.push(("sys/fs/cgroup/system.slice/ramvault-host.service/memory.max", "9000\n"));
        files.push((
            "sys/fs/cgroup/system.slice/ramvault-host.service/memory.stat",
            "anon_thp 7\nanon 1000\n",
        ));
        assert_eq!(read_from_files(&files), Some(8000));
        // Other services use most of the parent's larger limit.
        files.push(("sys/fs/cgroup/system.slice/memory.max", "20000\n"));
        files.push(("sys/fs/cgroup/system.slice/memory.stat", "anon 17000\n"));
        assert_eq!(read_from_files(&files), Some(3000));
    }

    #[test]
    fn a_container_sees_its_version_1_cgroup_at_the_root() {
        let files = [
            ("proc/self/cgroup", "4:cpu,memory:/docker/1f\n0::/\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "9000\n"),
            ("sys/fs/cgroup/memory/memory.stat", "total_rss 9500\n"),
        ];
        assert_eq!(read_from_files(&files), Some(0));
    }
}
