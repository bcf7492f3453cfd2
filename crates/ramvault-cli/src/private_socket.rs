//! The listening socket, which only its owner can open.

use std::fs;
use std::io::ErrorKind;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use rustix::fs::Mode;
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

const LISTEN_BACKLOG: i32 = 128;

/// Removes the socket's file when dropped, unless another file has taken its path.
pub struct SocketFile {
    path: PathBuf,
    inode: u64,
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        if fs::symlink_metadata(&self.path).is_ok_and(|metadata| metadata.ino() == self.inode) {
            // A file that stays behind is replaced at the next start.
            let _ = fs::remove_file(&self.path);
        }
    }
}

/// Creates a non-blocking listener at `path` with mode 0600, whatever the umask.
pub fn bind_private_socket(path: &Path) -> anyhow::Result<(UnixListener, SocketFile)> {
    bind_socket(path).with_context(|| format!("cannot listen on {}", path.display()))
}

fn bind_socket(path: &Path) -> anyhow::Result<(UnixListener, SocketFile)> {
    // An empty path would bind an abstract address, which has no permissions.
    ensure!(!path.as_os_str().is_empty(), "the path is empty");
    let address = SocketAddrUnix::new(path).context("a socket's path is at most 107 bytes")?;
    remove_stale_socket(path, &address)?;
    let socket = create_socket()?;
    // Linux creates the file with the mode of the unbound socket, so it never has a wider one.
    rustix::fs::fchmod(&socket, Mode::RUSR | Mode::WUSR)?;
    rustix::net::bind(&socket, &address)?;
    let metadata = fs::symlink_metadata(path)?;
    let file = SocketFile { path: path.to_owned(), inode: metadata.ino() };
    // Some file systems ignore modes. Nobody can connect before `listen`, so this check leaves no window.
    let mode = metadata.mode() & 0o777;
    ensure!(mode & 0o077 == 0, "the file system gave the socket mode {mode:o}, expected 600");
    rustix::net::listen(&socket, LISTEN_BACKLOG)?;
    Ok((socket.into(), file))
}

fn create_socket() -> rustix::io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)
}

/// Removes the socket that a killed server left at `path`, and refuses to remove anything else.
fn remove_stale_socket(path: &Path, address: &SocketAddrUnix) -> anyhow::Result<()> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        metadata => ensure!(metadata?.file_type().is_socket(), "the path exists and is not a socket"),
    }
    match rustix::net::connect(create_socket()?, address) {
        // `AGAIN` is the full backlog of a hung server.
        Ok(()) | Err(Errno::AGAIN) => bail!("another server is listening there"),
        Err(Errno::CONNREFUSED) => Ok(fs::remove_file(path)?),
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_with_a_full_backlog_counts_as_listening() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let (_server, address) = (bind_private_socket(&path).unwrap(), SocketAddrUnix::new(&path).unwrap());
        while rustix::net::connect(create_socket().unwrap(), &address).is_ok() {}
        let error = bind_private_socket(&path).err().unwrap();
        assert!(format!("{error:#}").contains("another server is listening there"), "{error:#}");
    }
}
