//! A simulated machine: a network namespace on the bridge, a small disk and a `ramvault host` daemon.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::{BRIDGE, CONTROL_PORT, mount_tmpfs, run_ip, run_program};
use crate::chaos::retry_until_ok;

/// Holds several builds of the enclave with debug information. A tmpfs uses memory only for its contents.
const DISK_BYTES: u64 = 256 << 20;
/// Gives the daemon the boot id in the file `$0`, by which it tells a reboot from its own restart.
const DAEMON_SCRIPT: &str = r#"mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@""#;
const FILLER_NAME: &str = "filler";
/// Generous enough for two loaded cores.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Machine {
    /// Also the name of its network namespace.
    pub name: String,
    pub domain: String,
    pub address: Ipv4Addr,
    /// The host's cluster directory, on a file system of its own.
    pub directory: PathBuf,
    /// The daemon's standard error, which is not on that file system.
    pub log_path: PathBuf,
    pub boot_id_path: PathBuf,
    executable: PathBuf,
    daemon: Mutex<Option<Child>>,
    /// Held while `nft` runs in the network namespace, so that `power_off` does not kill it.
    firewall_lock: Mutex<()>,
}

impl Machine {
    pub(super) fn create(
        index: u8,
        domain: &str,
        executable: &Path,
        parent_directory: &Path,
    ) -> Result<Self> {
        let (name, address) = (format!("h{index}"), Ipv4Addr::new(10, 99, 0, index + 1));
        run_ip(&format!("netns add {name}"))?;
        run_ip(&format!("link add name {name} type veth peer name eth0 netns {name}"))?;
        run_ip(&format!("link set {name} master {BRIDGE} up"))?;
        run_ip(&format!("-n {name} addr add {address}/24 dev eth0"))?;
        run_ip(&format!("-n {name} link set eth0 up"))?;
        run_ip(&format!("-n {name} link set lo up"))?;
        let directory = parent_directory.join(&name);
        mount_tmpfs(&directory, DISK_BYTES)?;
        let boot_id_path = parent_directory.join(format!("{name}.boot_id"));
        write_boot_id(&boot_id_path)?;
        Ok(Self {
            boot_id_path,
            log_path: parent_directory.join(format!("{name}.log")),
            name,
            domain: domain.to_owned(),
            address,
            directory,
            executable: executable.to_owned(),
            daemon: Mutex::new(None),
            firewall_lock: Mutex::new(()),
        })
    }

    /// Returns a command that runs `program` in this machine's network namespace.
    pub fn create_command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/run/netns/{}", self.name)).arg(program).stdin(Stdio::null());
        command
    }

    /// Starts the daemon unless it runs. Returns whether it started one.
    pub fn start_daemon(&self) -> Result<bool> {
        let mut daemon = self.daemon.lock();
        if daemon.as_mut().is_some_and(|process| matches!(process.try_wait(), Ok(None))) {
            return Ok(false);
        }
        let log = File::options().create(true).append(true).open(&self.log_path)?;
        let mut command = self.create_command("unshare");
        command.args(["--mount", "sh", "-c", DAEMON_SCRIPT]).arg(&self.boot_id_path).arg(&self.executable);
        command.args(["host", "--name", &self.name, "--dir"]).arg(&self.directory);
        *daemon = Some(command.stdout(Stdio::null()).stderr(log).spawn()?);
        Ok(true)
    }

    pub fn wait_until_listening(&self) -> Result<()> {
        let address = SocketAddr::from((self.address, CONTROL_PORT));
        retry_until_ok(PROCESS_TIMEOUT, || Ok(TcpStream::connect_timeout(&address, Duration::from_secs(1))?))
            .with_context(|| {
                format!("host {} does not listen; see {}", self.name, self.log_path.display())
            })?;
        Ok(())
    }

    /// Does nothing if the daemon has exited.
    pub fn signal_daemon(&self, signal: Signal) -> Result<()> {
        if let Some(process) = self.daemon.lock().as_mut()
            && process.try_wait()?.is_none()
        {
            kill_process(Pid::from_child(process), signal)?;
            if signal == Signal::STOP {
                crate::chaos::wait_for_stop(process.id())?;
            }
        }
        Ok(())
    }

    /// Kills only the daemon, and waits for its exit.
    pub fn kill_daemon(&self) -> Result<()> {
        if let Some(mut process) = self.daemon.lock().take() {
            process.kill()?;
            process.wait()?;
        }
        Ok(())
    }

    /// Kills the daemon, its enclaves and every other process in the network namespace. The next daemon
    /// sees a new boot id.
    pub fn power_off(&self) -> Result<()> {
        self.kill_daemon()?;
        write_boot_id(&self.boot_id_path)?;
        let _guard = self.firewall_lock.lock();
        retry_until_ok(PROCESS_TIMEOUT, || {
            let pids = self.list_pids()?;
            for &pid in &pids {
                // It may have exited since the listing.
                kill_process(pid, Signal::KILL).ok();
            }
            ensure!(pids.is_empty(), "processes of {} still run: {pids:?}", self.name);
            Ok(())
        })
    }

    /// Leaves the keys and the log, as if an administrator had installed the machine again.
    pub fn remove_volume_state(&self) -> Result<()> {
        for entry in fs::read_dir(self.directory.join("hosts").join(&self.name))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "json") && !path.ends_with("keys.json") {
                fs::remove_file(path)?;
            }
        }
        let builds_path = self.directory.join("builds");
        Ok(if builds_path.exists() { fs::remove_dir_all(builds_path) } else { Ok(()) }?)
    }

    pub fn count_enclaves(&self) -> Result<usize> {
        // The kernel truncates a process's name to 15 bytes.
        let is_enclave = |pid: &Pid| {
            let name = fs::read_to_string(format!("/proc/{}/comm", pid.as_raw_nonzero()));
            name.is_ok_and(|name| name == "ramvault-enclav\n")
        };
        Ok(self.list_pids()?.into_iter().filter(is_enclave).count())
    }

    fn list_pids(&self) -> Result<Vec<Pid>> {
        let pids = run_ip(&format!("netns pids {}", self.name))?;
        Ok(pids.lines().filter_map(|line| Pid::from_raw(line.parse().ok()?)).collect())
    }

    /// Adds an nftables rule, such as `tcp dport 27401-27500 drop`, for the packets that arrive from the bridge.
    pub fn add_input_rule(&self, rule: &str) -> Result<()> {
        let script = format!(
            "add table inet faults; add chain inet faults input {{ type filter hook input priority 0; }}; \
             add rule inet faults input iif eth0 {rule}"
        );
        self.run_nft(&script)
    }

    pub fn remove_input_rules(&self) -> Result<()> {
        self.run_nft("flush ruleset")
    }

    fn run_nft(&self, script: &str) -> Result<()> {
        let _guard = self.firewall_lock.lock();
        run_program(self.create_command("nft").arg(script)).map(drop)
    }

    /// Leaves no free space under `directory`.
    pub fn fill_disk(&self) -> Result<()> {
        let mut filler = File::options().create(true).append(true).open(self.directory.join(FILLER_NAME))?;
        match io::copy(&mut io::repeat(0), &mut filler) {
            Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Reverts [`Self::fill_disk`].
    pub fn free_disk(&self) -> Result<()> {
        Ok(fs::remove_file(self.directory.join(FILLER_NAME))?)
    }
}

fn write_boot_id(path: &Path) -> io::Result<()> {
    fs::write(path, fs::read("/proc/sys/kernel/random/uuid")?)
}
