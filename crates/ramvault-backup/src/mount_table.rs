//! Finds a configured disk that is not mounted (`journal/bugs/export-wrote-below-an-unmounted-disk.md`).

use std::fs;
use std::path::{Component, Path, PathBuf};

/// Returns an ancestor of `directory` that `/etc/fstab` lists as a mount point, and that has no mount.
pub(crate) fn find_unmounted_ancestor(directory: &Path) -> Option<PathBuf> {
    let read_table = |path| Some(String::from_utf8_lossy(&fs::read(path).ok()?).into_owned());
    compare_tables(directory, &read_table("/etc/fstab")?, &read_table("/proc/self/mounts")?)
}

fn compare_tables(directory: &Path, configured: &str, mounted: &str) -> Option<PathBuf> {
    let (directory, mounted) = (resolve_links(directory), Vec::from_iter(iter_mount_points(mounted)));
    let configured = Vec::from_iter(iter_mount_points(configured).map(|path| resolve_links(&path)));
    // Only the innermost mount point holds the directory. The kernel omits the root of a chroot.
    let mut ancestors = directory.ancestors().filter(|path| path.parent().is_some()).map(Path::to_path_buf);
    ancestors
        .find(|path| mounted.contains(path) || configured.contains(path))
        .filter(|path| !mounted.contains(path))
}

/// Both tables have the format of fstab(5).
fn iter_mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    let lines = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let fields =
        lines.filter_map(|line| line.split_whitespace().nth(1)).filter(|field| field.starts_with('/'));
    fields.map(|field| field.replace(r"\040", " ").replace(r"\011", "\t").replace(r"\134", r"\").into())
}

/// Like `canonicalize`, for a `path` whose directories need not exist.
fn resolve_links(path: &Path) -> PathBuf {
    path.components().fold(PathBuf::new(), |mut resolved, component| {
        match component {
            Component::ParentDir => _ = resolved.pop(),
            _ => resolved.push(component),
        }
        resolved.canonicalize().unwrap_or(resolved)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_configured_mount_point_without_a_mount_is_found() {
        let temporary = tempfile::tempdir().unwrap();
        let root = temporary.path().canonicalize().unwrap();
        fs::create_dir(root.join("disk 1")).unwrap();
        std::os::unix::fs::symlink("disk 1", root.join("link")).unwrap();
        let create_line = |path: &str| format!("/dev/sdb1 {}/{path} ext4 defaults 0 2\n", root.display());
        let configured = format!(
            "/dev/sda1 / ext4\n/dev/sda2 none swap\n#{}{}",
            create_line("old"),
            create_line(r"disk\0401/")
        );
        let cases = [
            ("disk 1/backups", String::new(), true),
            ("link/backups", String::new(), true),
            ("missing/../link/backups", String::new(), true),
            ("disk 1/backups", create_line(""), true),
            ("link/backups", create_line(r"disk\0401"), false),
            ("disk 1/backups", create_line(r"disk\0401/backups"), false),
            ("disk 10/backups", String::new(), false),
            ("old/backups", String::new(), false),
        ];
        for (directory, mounted, is_unmounted) in cases {
            let actual = compare_tables(&root.join(directory), &configured, &mounted);
            assert_eq!(actual, is_unmounted.then(|| root.join("disk 1")), "{directory} beside {mounted}");
        }
    }
}
