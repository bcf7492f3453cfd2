//! What ends a signer process, and what does not while that may have the only copy of a sector.

mod cutover;
mod fenced;
mod hangup;
mod standby;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use ramvault::{Error, OnlineMigrationSpec, Options, Volume, block_on};
use ramvault_host::ArrayState;
use serde_json::{Value, json};

use crate::example_signer::process::create_signer_command;
use crate::support::alerts::scrape_address;
use crate::support::{
    Signal, TIMEOUT, TestCluster, assert_success, get_ramvault_path, send_signal, wait_until,
};

const HOME: usize = 0;
const CACHE: usize = 1;
const SECTOR_COUNT: u64 = 64;
const WARNING: &str = "may have the only copy";

struct Server {
    child: Child,
    log: Receiver<String>,
    /// `None` unless standard output is a pipe.
    answers: Option<Receiver<String>>,
}

fn forward_lines(pipe: impl Read + Send + 'static) -> Receiver<String> {
    let (sender, receiver) = mpsc::channel();
    let mut lines = BufReader::new(pipe).lines().map_while(Result::ok);
    std::thread::spawn(move || lines.try_for_each(|line| sender.send(line)));
    receiver
}

impl Server {
    fn spawn(command: &mut Command) -> Self {
        let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
        let log = forward_lines(child.stderr.take().unwrap());
        Self { answers: child.stdout.take().map(forward_lines), child, log }
    }

    fn start(cluster: &TestCluster, subcommand: &str) -> Self {
        let server = Self::spawn(cluster.command(subcommand).arg("--socket").arg(get_socket_path(cluster)));
        server.wait_for_line("Serving");
        server
    }

    #[track_caller]
    fn wait_for_line(&self, text: &str) -> String {
        let log = std::iter::from_fn(|| self.log.recv_timeout(TIMEOUT).ok());
        let mut lines = log.inspect(|line| eprintln!("{line}"));
        lines.find(|line| line.contains(text)).unwrap_or_else(|| panic!("the server did not log `{text}`"))
    }

    /// Returns the example signer's answer.
    #[track_caller]
    fn send_request(&self, request: &Value) -> String {
        writeln!(self.child.stdin.as_ref().unwrap(), "{request}").unwrap();
        self.answers.as_ref().unwrap().recv_timeout(TIMEOUT).expect("the signer did not answer")
    }

    fn terminate(&self) {
        send_signal(self.child.id(), Signal::TERM);
    }

    fn wait_for_exit(&mut self) -> Option<i32> {
        wait_until("the server exits", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap().code()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn get_socket_path(cluster: &TestCluster) -> PathBuf {
    cluster.directory().join("server.sock")
}

/// Returns a signer that has written every sector to the home, and has it in memory.
fn fill_home(cluster: &TestCluster) -> Volume {
    let volume = cluster.attach_for_direct_writes();
    (0..SECTOR_COUNT).for_each(|sector| _ = volume.write(sector, &[sector as u8]).wait().unwrap());
    cluster.wait_until_spares_are_freed();
    volume
}

fn crash_home(cluster: &TestCluster) {
    cluster.kill_members(&[0, 1, 2, 3].map(|slot| (HOME, slot)));
    cluster.wait_for_status(|status| status.arrays[HOME].state == ArrayState::Recoverable);
}

fn recover_home(cluster: &TestCluster) {
    assert_success(cluster.run(&["recover", "--all", "--yes"]));
}

fn pause_cache_array(cluster: &TestCluster) -> [u32; 4] {
    let pids = [0, 1, 2, 3].map(|slot| cluster.get_pid(CACHE, slot));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    pids
}

#[track_caller]
fn assert_no_sector_is_lost(volume: &Volume) {
    for sector in 0..SECTOR_COUNT {
        assert_eq!(volume.read(sector).wait().unwrap().data().unwrap()[0], sector as u8);
    }
}

/// Reads every sector through the socket, so that the server has it in memory.
fn load_nbd_server(cluster: &TestCluster) {
    let uri = format!("nbd+unix:///?socket={}", get_socket_path(cluster).display());
    assert_success(Command::new("qemu-io").args(["-f", "raw", &uri, "-c", "read 0 256k"]).output().unwrap());
}

fn start_loaded_nbd_server(cluster: &TestCluster) -> Server {
    let server = Server::start(cluster, "nbd");
    load_nbd_server(cluster);
    server
}

#[track_caller]
fn wait_for_metric(address: SocketAddr, sample: &str) {
    wait_until(sample, || scrape_address(address).lines().any(|line| line == sample));
}

/// Returns a `serve` that has every sector in memory, and the address of its metrics.
fn start_loaded_serve(cluster: &TestCluster) -> (Server, SocketAddr) {
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut command = cluster.command("serve");
    command.arg("--socket").arg(get_socket_path(cluster)).arg(format!("--metrics-address={address}"));
    let server = Server::spawn(&mut command);
    server.wait_for_line("Serving");
    wait_for_metric(address, "ramvault_client_unloaded_sectors 0");
    cluster.wait_until_spares_are_freed();
    (server, address)
}

/// Also returns the directory of the backups.
fn create_serve_command_with_backups(cluster: &TestCluster) -> (Command, PathBuf) {
    let [identity, recipient, backups] =
        ["identity", "identity.pub", "backups"].map(|name| cluster.directory().join(name));
    assert_success(Command::new(get_ramvault_path()).arg("backup-key").arg(identity).output().unwrap());
    let mut command = cluster.command("serve");
    command.arg("--socket").arg(get_socket_path(cluster)).arg("--backup-seconds=3600");
    command.arg("--backup-recipient").arg(recipient).arg("--backup-dir").arg(&backups);
    (command, backups)
}

fn wait_for_first_backup(backups: &Path) -> PathBuf {
    let find_first_backup = || {
        let entries = std::fs::read_dir(backups).ok()?.flatten();
        entries.map(|entry| entry.path().join("0000000001-full")).find(|path| path.exists())
    };
    wait_until("the first backup exists", || find_first_backup().is_some());
    find_first_backup().unwrap()
}

#[test]
fn a_close_before_the_recovery_waits_and_restores_the_home() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let volume = fill_home(&cluster);
    crash_home(&cluster);
    let close = volume.close();
    wait_until("the close waits", || volume.get_metrics().only_copy_sector_count == SECTOR_COUNT);
    recover_home(&cluster);
    block_on(close).unwrap();
    assert_no_sector_is_lost(&cluster.attach());
}

#[test]
fn a_forced_close_counts_the_dropped_sectors() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let volume = fill_home(&cluster);
    crash_home(&cluster);
    let mut close = Box::pin(volume.close());
    wait_until("the close waits", || {
        assert_eq!(close.as_mut().now_or_never(), None, "the close has dropped the only copy");
        volume.get_metrics().only_copy_sector_count > 0
    });
    // A close that does not wait publishes that count too, just before it ends.
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(close.as_mut().now_or_never(), None, "the close has dropped the only copy");
    assert_eq!(block_on(volume.force_close(Duration::ZERO)), Ok(SECTOR_COUNT));
    block_on(close).unwrap();
}

#[test]
fn a_close_with_a_timeout_ends_an_operation_with_a_distant_deadline() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let volume = cluster.attach();
    let version = volume.discard(0).wait().unwrap();
    let pid = cluster.get_pid(HOME, 0);
    send_signal(pid, Signal::STOP);
    let version = volume.write_if(0, version, b"key").wait().unwrap();
    let erasure = volume.with_deadline(Instant::now() + 10 * TIMEOUT).wait_erased(0, version);
    block_on(volume.close_with_timeout(Duration::ZERO)).unwrap();
    assert!(matches!(erasure.wait(), Err(Error::Unavailable { .. })));
    send_signal(pid, Signal::CONT);
}

#[test]
fn a_signal_ends_a_server_only_after_the_recovery() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    block_on(fill_home(&cluster).close()).unwrap();
    let mut server = start_loaded_nbd_server(&cluster);
    crash_home(&cluster);
    server.terminate();
    server.wait_for_line(WARNING);
    recover_home(&cluster);
    assert_eq!(server.wait_for_exit(), Some(0));
    assert_no_sector_is_lost(&cluster.attach());
}

#[test]
fn a_second_signal_ends_serve_and_reports_the_only_copy() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    block_on(fill_home(&cluster).close()).unwrap();
    let (mut server, _) = start_loaded_serve(&cluster);
    crash_home(&cluster);
    server.terminate();
    server.wait_for_line("may have the only copy of 64 sectors");
    server.terminate();
    server.wait_for_line("dropped what may be the only copy of 64 sectors");
    assert_eq!(server.wait_for_exit(), Some(1));
}

#[test]
fn an_idle_nbd_server_closes_its_socket_but_keeps_its_sectors_while_the_cache_array_is_silent() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    block_on(fill_home(&cluster).close()).unwrap();
    let mut server = start_loaded_nbd_server(&cluster);
    crash_home(&cluster);
    let pids = pause_cache_array(&cluster);
    server.wait_for_line(WARNING);
    assert!(!get_socket_path(&cluster).exists());
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    recover_home(&cluster);
    assert_eq!(server.wait_for_exit(), Some(1));
    assert_no_sector_is_lost(&cluster.attach());
}

#[test]
fn a_signal_ends_the_example_signer_only_after_the_cache_array_has_answered() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let mut signer = Server::spawn(&mut create_signer_command(&cluster));
    let answer = signer.send_request(&json!({ "create": { "wallet": 1, "balance": 100 } }));
    assert!(answer.contains("ok"), "{answer}");
    let pids = pause_cache_array(&cluster);
    signer.terminate();
    signer.wait_for_line(WARNING);
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert_eq!(signer.wait_for_exit(), Some(143));
}

#[test]
fn a_signer_that_is_fenced_after_the_recovery_offers_its_sectors_once_the_volume_is_unused() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    block_on(fill_home(&cluster).close()).unwrap();
    let mut server = start_loaded_nbd_server(&cluster);
    send_signal(server.child.id(), Signal::STOP);
    crash_home(&cluster);
    recover_home(&cluster);
    let options = Options { attach_timeout: TIMEOUT, operation_timeout: TIMEOUT, ..Options::default() };
    let successor = cluster.attach_with_options(options).unwrap();
    assert!(matches!(successor.read(1).wait(), Err(Error::Corrupt { .. })));
    successor.write(0, &[0, 1]).wait().unwrap();
    send_signal(server.child.id(), Signal::CONT);
    server.wait_for_line("stop the signer that took over");
    successor.read(0).wait().expect("the fenced signer does not fence its successor");
    block_on(successor.close()).unwrap();
    assert_eq!(server.wait_for_exit(), Some(1));
    let volume = cluster.attach();
    assert_no_sector_is_lost(&volume);
    assert_eq!(volume.read(0).wait().unwrap().data().unwrap()[1], 1, "an older copy replaced a write");
}

#[test]
fn a_signer_migrates_a_lost_home_from_its_memory() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let (target, volume) = (cluster.start_target(1, SECTOR_COUNT), fill_home(&cluster));
    cluster.kill_members(&Vec::from_iter((0..7).map(|slot| (HOME, slot))));
    wait_until("the signer reports the loss", || {
        let volume = volume.with_deadline(Instant::now() + Duration::from_secs(1));
        matches!(volume.wait_erased(0, ramvault::Version::UNWRITTEN).wait(), Err(Error::Lost { .. }))
    });
    assert_no_sector_is_lost(&volume);
    let (credential, addresses) =
        (target.cluster().load_credential().unwrap(), target.cluster().get_addresses());
    volume.migrate_to(&OnlineMigrationSpec::new(&credential, &addresses)).unwrap();
    assert_no_sector_is_lost(&target.attach());
}

#[test]
fn a_hung_backup_disk_does_not_keep_serve_attached() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let (mut command, backups) = create_serve_command_with_backups(&cluster);
    let mut server = Server::spawn(&mut command);
    let directory = wait_for_first_backup(&backups).with_file_name("0000000002-incremental");
    std::fs::create_dir(&directory).unwrap();
    let manifest = std::fs::File::create(directory.join("manifest")).unwrap();
    // The lease blocks another process's `open` for 45 s. Without an owner, it sends this one no SIGIO.
    for (operation, argument) in [(libc::F_SETLEASE, libc::F_WRLCK), (libc::F_SETOWN, 0)] {
        // SAFETY: both operations take an integer, and access no memory.
        assert_eq!(unsafe { libc::fcntl(manifest.as_raw_fd(), operation, argument) }, 0);
    }
    server.terminate();
    server.wait_for_line("the last backup failed: it did not finish");
    assert_eq!(server.wait_for_exit(), Some(1));
    cluster.wait_for_status(|status| status.can_rule_out_signer());
}

#[test]
fn a_server_whose_standard_error_is_full_serves_and_exits() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let (_reader, mut writer) = std::io::pipe().unwrap();
    let capacity = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    writer.write_all(&vec![b'x'; capacity]).unwrap();
    let mut command = cluster.command("serve");
    let child = command.arg("--socket").arg(get_socket_path(&cluster)).stderr(writer).spawn().unwrap();
    let mut server = Server { child, log: mpsc::channel().1, answers: None };
    cluster.wait_for_status(|status| status.is_signer_connected());
    // The server's first HTTP/2 frame.
    let mut stream = std::os::unix::net::UnixStream::connect(get_socket_path(&cluster)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
    stream.read_exact(&mut [0; 9]).unwrap();
    drop(stream);
    server.terminate();
    assert_eq!(server.wait_for_exit(), Some(0));
}

/// Nothing but its memory has the sectors (`journal/only-copy.md`).
#[test]
#[should_panic(expected = "the killed server had the only copy")]
fn the_only_copy_outlasts_a_sigkill() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    block_on(fill_home(&cluster).close()).unwrap();
    let (server, _) = start_loaded_serve(&cluster);
    crash_home(&cluster);
    drop(server);
    recover_home(&cluster);
    match cluster.attach().read(0).wait() {
        Err(Error::Corrupt { .. }) => panic!("the killed server had the only copy"),
        result => _ = result.unwrap(),
    }
}

/// Open bug: an erased volume is only silent.
#[test]
#[should_panic(expected = "the server waits for an erased volume")]
fn a_server_exits_at_the_first_signal_after_a_forced_down() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    block_on(fill_home(&cluster).close()).unwrap();
    let (server, _) = start_loaded_serve(&cluster);
    assert_success(cluster.run(&["down", "--yes", "--force"]));
    server.terminate();
    let mut lines = std::iter::from_fn(|| server.log.recv_timeout(TIMEOUT).ok());
    assert!(!lines.any(|line| line.contains(WARNING)), "the server waits for an erased volume");
}
