//! How much more memory this process and its children may use. Placement and the enclave's own check share it.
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

/// Returns the least of the machine's available memory and the unused limit of each cgroup that contains
/// this process.
pub fn read_available_bytes() -> Option<u64> {
    read_available_bytes_under(Path::new("/"))
}

/// Ignores cgroups.
pub fn read_machine_available_bytes() -> Option<u64> {
    read_machine_bytes_under(Path::new("/"))
}

fn read_machine_bytes_under(root: &Path) -> Option<u64> {
    read_field(&root.join("proc/meminfo"), "MemAvailable:").map(|kib| kib * 1024)
}

fn read_available_bytes_under(root: &Path) -> Option<u64> {
    let machine_bytes = read_machine_bytes_under(root);
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let read_headroom = |hierarchy: &Hierarchy| {
        let cgroup = memberships.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            controllers.split(',').any(|name| name == hierarchy.controller).then_some(path)
        })?;
        let headrooms =
            Path::new(cgroup).ancestors().filter_map(|cgroup| {
                let directory = root.join(hierarchy.mount_path).join(cgroup);
                let limit: u64 =
                    fs::read_to_string(directory.join(hierarchy.limit_file)).ok()?.trim().parse().ok()?;
                Some(limit.saturating_sub(
                    read_field(&directory.join("memory.stat"), hierarchy.usage_key).unwrap_or(0),
                ))
            });
        headrooms.min()
    };
    HIERARCHIES.iter().filter_map(read_headroom).chain(machine_bytes).min()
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
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [("proc/meminfo", "MemTotal: 90 kB\nMemAvailable:  50 kB\n")].iter().chain(files)
        {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        read_available_bytes_under(root.path())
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
