//! A local cluster whose daemon a test can stop and start again.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command};

use ramvault_host::{ClusterDirectory, LOCAL_HOST_NAME};

use crate::support::{Signal, TestCluster, assert_success, send_signal, wait_until};

const MARKER: &[u8] = b"marker";

/// Dropping it kills the process.
pub struct Daemon(pub Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

pub fn is_running(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|text| !text.contains(") Z "))
}

impl TestCluster {
    pub fn start_with_marker() -> Self {
        let cluster = Self::start(1, 64);
        cluster.write_marker();
        cluster
    }

    pub fn write_marker(&self) {
        assert_success(self.write_sector(7, MARKER));
    }

    #[track_caller]
    pub fn assert_marker(&self) {
        assert!(assert_success(self.run(&["read", "7", "--force"])).starts_with(MARKER));
    }

    pub fn get_host_path(&self) -> PathBuf {
        ClusterDirectory::new(self.directory()).get_host_path(LOCAL_HOST_NAME)
    }

    pub fn get_host_pid(&self) -> u32 {
        self.wait_until_healthy().hosts[0].pid.unwrap()
    }

    pub fn list_member_pids(&self) -> Vec<u32> {
        self.wait_until_healthy().iter_members().map(|member| member.pid.unwrap()).collect()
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

    pub fn start_daemon(&self) -> Daemon {
        Daemon(self.create_host_command().spawn().unwrap())
    }

    /// Kills one more member of array 0 than it can lose, each once the previous one was replaced.
    pub fn assert_restarts(&self) {
        // `wait_until_healthy` would fail at once on the crash loop of a fault that has just ended.
        wait_until("all members vote", || self.get_status().is_healthy());
        for slot in 0..4 {
            self.kill_member(0, slot);
            self.wait_until_healthy();
        }
        self.assert_marker();
    }
}
