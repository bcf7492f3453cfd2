//! Several `ramvault host` processes on loopback, each with only the files that a real host would have.

use std::fmt::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Child, Output};
use std::sync::atomic::{AtomicU8, Ordering};

use ramvault_host::{ClusterDirectory, PortReservation};
use tempfile::TempDir;

use super::{TestCluster, assert_success, create_command, print_host_log, wait_until};

pub struct TestHost {
    pub name: String,
    pub domain: String,
    pub address: PortReservation,
    directory: TempDir,
    process: Option<Child>,
}

impl TestHost {
    pub fn start(&mut self) {
        self.start_with_environment(&[]);
    }

    pub fn start_with_environment(&mut self, variables: &[(&str, &Path)]) {
        let mut command = create_command("host", self.directory.path());
        command.args(["--name", &self.name]).envs(variables.iter().copied());
        self.process = Some(command.spawn().unwrap());
        wait_until("the host listens", || TcpStream::connect(self.address.address()).is_ok());
    }

    pub fn pid(&self) -> u32 {
        self.process.as_ref().unwrap().id()
    }

    /// Counts the daemon's child processes.
    pub fn count_enclaves(&self) -> usize {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid())).unwrap().flatten();
        let lists = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("children")).ok());
        lists.map(|pids| pids.split_whitespace().count()).sum()
    }

    pub fn directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(self.directory.path())
    }

    /// Kills the daemon and its enclaves, as the loss of the machine would.
    pub fn kill(&mut self) {
        self.kill_daemon();
        self.directory().erase_enclaves(&self.name).unwrap();
    }

    /// Its enclaves keep running.
    pub fn kill_daemon(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    /// Returns the previous directory, whose enclaves the new daemon does not find. The caller erases them.
    pub fn restart_from_another_directory(&mut self) -> ClusterDirectory {
        self.kill_daemon();
        let old_directory = std::mem::replace(&mut self.directory, tempfile::tempdir().unwrap());
        std::fs::rename(old_directory.path(), self.directory.path()).unwrap();
        self.start();
        ClusterDirectory::new(old_directory.path())
    }

    /// Leaves what a new machine has after its installation.
    pub fn remove_state(&self) {
        for name in ["hosts", "builds"] {
            std::fs::remove_dir_all(self.directory.path().join(name)).unwrap();
        }
    }
}

impl Drop for TestHost {
    fn drop(&mut self) {
        if std::thread::panicking() {
            print_host_log(&self.directory(), &self.name);
        }
        self.kill();
    }
}

/// A killed host releases its ports, which a concurrent test on the same address could take before it returns.
pub fn allocate_loopback_ip() -> Ipv4Addr {
    static NEXT_INDEX: AtomicU8 = AtomicU8::new(1);
    let [.., high, low] = std::process::id().to_be_bytes();
    Ipv4Addr::new(127, 128 + high % 127, low, NEXT_INDEX.fetch_add(1, Ordering::Relaxed))
}

pub struct TestDeployment {
    /// The operator's directory.
    pub directory: TempDir,
    pub hosts: Vec<TestHost>,
}

impl TestDeployment {
    /// Starts one host per entry of `domains`, named `h0`, `h1` and so on. `settings` are TOML lines for each.
    pub fn start(domains: &[&str], settings: &str) -> Self {
        let ip = allocate_loopback_ip();
        Self::start_with(domains, |_| (ip, settings.to_owned()))
    }

    /// `configure_host` returns the IP address and the settings of the host with an index.
    pub fn start_with(domains: &[&str], configure_host: impl Fn(usize) -> (Ipv4Addr, String)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        assert_success(create_command("keygen", directory.path()).output().unwrap());
        let create_host = |(index, domain): (usize, &&str)| TestHost {
            name: format!("h{index}"),
            domain: domain.to_string(),
            address: PortReservation::reserve_address(SocketAddr::from((configure_host(index).0, 0)))
                .unwrap(),
            directory: tempfile::tempdir().unwrap(),
            process: None,
        };
        let mut hosts: Vec<_> = domains.iter().enumerate().map(create_host).collect();
        let mut text = "format_version = 1\n".to_owned();
        for (index, TestHost { name, domain, address, .. }) in hosts.iter().enumerate() {
            let (address, (_, settings)) = (address.address(), configure_host(index));
            writeln!(
                text,
                "[[host]]\nname = {name:?}\ndomain = {domain:?}\naddress = \"{address}\"\n{settings}"
            )
            .unwrap();
        }
        std::fs::write(directory.path().join("hosts.toml"), text).unwrap();
        for host in &mut hosts {
            std::fs::create_dir(host.directory.path().join("keys")).unwrap();
            for file in ["hosts.toml", "keys/platform.key", "keys/control.pub"] {
                std::fs::copy(directory.path().join(file), host.directory.path().join(file)).unwrap();
            }
            host.start();
        }
        Self { directory, hosts }
    }

    pub fn run_create(&self, arguments: &[&str]) -> Output {
        create_command("create", self.directory.path()).args(arguments).output().unwrap()
    }

    pub fn create_volume(self, arguments: &[&str]) -> (TestCluster, Vec<TestHost>) {
        assert_success(self.run_create(arguments));
        (TestCluster::adopt(self.directory), self.hosts)
    }
}
