//! A local cluster whose daemon a test can stop and start again.

use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use ramvault_enclave::control::{ControlClient, MemberEntry, create_array_socket_prefix};
use ramvault_host::{ClusterDirectory, ClusterStatus, LOCAL_HOST_NAME};
use ramvault_protocol::NodeKey;

use crate::support::{
    ENCLAVE, Signal, TIMEOUT, TestCluster, assert_success, create_command, send_signal, wait_until,
};

const MARKER: &[u8] = b"marker";

/// Dropping it kills the process.
pub struct Daemon(pub Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// Returns a signed build that differs from the installed binary, which could otherwise restore it.
pub fn create_distinct_build(directory: &Path, release: &str) -> String {
    let path = directory.join("distinct");
    fs::write(&path, [fs::read(ENCLAVE).unwrap(), b"distinct".into()].concat()).unwrap();
    assert_success(
        create_command("sign", directory).arg(&path).args(["--release", release]).output().unwrap(),
    );
    path.to_str().unwrap().to_owned()
}

impl TestCluster {
    pub fn start_with_marker() -> Self {
        let cluster = Self::start(1, 64);
        cluster.write_marker();
        cluster
    }

    /// Writes one sector to a home, and one to the cache array.
    pub fn write_marker(&self) {
        let volume = self.attach_for_direct_writes();
        volume.write(6, MARKER).wait().unwrap();
        ramvault::block_on(volume.close()).unwrap();
        assert_success(self.write_sector(7, MARKER));
    }

    #[track_caller]
    pub fn assert_marker(&self) {
        for sector in ["6", "7"] {
            assert!(assert_success(self.run(&["read", sector, "--force"])).starts_with(MARKER));
        }
    }

    pub fn get_host_path(&self) -> PathBuf {
        ClusterDirectory::new(self.directory()).get_host_path(LOCAL_HOST_NAME)
    }

    /// An array is healthy by its members' view of each other, also while one of their hosts is silent.
    fn wait_for_all_reports(&self) -> ClusterStatus {
        let mut status = self.get_status();
        wait_until("every host reports its members, and all vote", || {
            status = self.get_status();
            status.is_healthy() && status.iter_members().all(|member| member.pid.is_some())
        });
        status
    }

    pub fn get_host_pid(&self) -> u32 {
        let mut pid = None;
        wait_until("the host answers", || {
            pid = self.get_status().hosts[0].pid;
            pid.is_some()
        });
        pid.unwrap()
    }

    pub fn list_member_pids(&self) -> Vec<u32> {
        self.wait_for_all_reports().iter_members().map(|member| member.pid.unwrap()).collect()
    }

    pub fn stop_daemon(&self, signal: Signal) {
        let directory = ClusterDirectory::new(self.directory());
        send_signal(self.get_host_pid(), signal);
        wait_until("the host exits", || !directory.is_host_running(LOCAL_HOST_NAME).unwrap());
    }

    pub fn create_host_command(&self) -> Command {
        let mut command = self.command("host");
        command.args(["--name", LOCAL_HOST_NAME]);
        command
    }

    /// Opens a second control connection to the shared enclave of a slot, and returns it with the member's key.
    pub fn connect_member(&self, array: usize, slot: usize) -> (ControlClient, NodeKey) {
        let layout = self.cluster().get_layout();
        let (array, listing) = (&layout.arrays[array], fs::read_to_string("/proc/net/unix").unwrap());
        let suffix = format!(
            "/{slot}/{}",
            String::from_iter(array.genesis.compute_id().0.map(|byte| format!("{byte:02x}")))
        );
        let names = Vec::from_iter(listing.lines().filter_map(|line| Some(line.split_once(" @")?.1)));
        let member_name = names.iter().find(|name| name.ends_with(&suffix)).unwrap();
        let name =
            names.iter().find(|name| member_name.starts_with(&create_array_socket_prefix(name))).unwrap();
        let mut client = ControlClient::new(
            UnixStream::connect_addr(&SocketAddr::from_abstract_name(name).unwrap()).unwrap(),
        );
        let members = client.list_members(TIMEOUT).unwrap().members;
        let has_array =
            |member: &&MemberEntry| member.array.is_some_and(|(id, _)| id == array.genesis.compute_id());
        (client, members.iter().find(has_array).unwrap().key)
    }

    pub fn start_daemon(&self) -> Daemon {
        Daemon(self.create_host_command().spawn().unwrap())
    }

    /// Kills one more member of array 0 than it can lose, each once the previous one was replaced.
    pub fn assert_restarts(&self) {
        self.wait_for_all_reports();
        for slot in 0..4 {
            self.kill_member(0, slot);
            self.wait_for_all_reports();
        }
        self.assert_marker();
    }
}
