//! A deployment on simulated machines, inside the private namespaces of [`create_isolated_command`].
//!
//! Machine `N` is named `hN` and has the address `10.99.0.(N+1)`. The calling process is the operator and
//! the signer, at [`OPERATOR_ADDRESS`] on the same bridge.

mod isolation;
mod machine;

use std::fmt::Write;
use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Result;
pub use isolation::{
    check_isolation, create_isolated_command, is_isolated, mount_tmpfs, run_ip, run_program,
};
pub use machine::Machine;

pub const BRIDGE: &str = "br0";
pub const OPERATOR_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 99, 0, 254);
pub const METRICS_PORT: u16 = 27399;
pub const CONTROL_PORT: u16 = 27400;
pub const ENCLAVE_PORTS: [u16; 2] = [27401, 27500];
/// What an operator copies to each host.
const HOST_FILES: [&str; 3] = ["hosts.toml", "keys/platform.key", "keys/control.pub"];

pub struct Fleet {
    pub operator_directory: PathBuf,
    pub machines: Vec<Machine>,
    executable: PathBuf,
}

impl Fleet {
    /// Creates the keys, `hosts.toml` and one machine per entry of `domains`, all under `directory`.
    /// `executable` is `ramvault`. No daemon runs yet, so the caller may edit the operator's `hosts.toml`.
    pub fn create(executable: &Path, directory: &Path, domains: &[&str]) -> Result<Self> {
        run_ip(&format!("link add name {BRIDGE} type bridge"))?;
        run_ip(&format!("addr add {OPERATOR_ADDRESS}/24 dev {BRIDGE}"))?;
        // A bridge otherwise takes the lowest address of its ports, which changes as ports are added.
        run_ip(&format!("link set {BRIDGE} address 02:00:00:00:00:01 up"))?;
        let machines =
            (0..).zip(domains).map(|(index, domain)| Machine::create(index, domain, executable, directory));
        let fleet = Self {
            operator_directory: directory.join("operator"),
            machines: machines.collect::<Result<_>>()?,
            executable: executable.to_owned(),
        };
        run_program(&mut fleet.create_command("keygen"))?;
        let mut text = "format_version = 1\n".to_owned();
        for Machine { name, domain, address, .. } in &fleet.machines {
            writeln!(text, "[[host]]\nname = {name:?}\ndomain = {domain:?}\nports = {ENCLAVE_PORTS:?}")?;
            writeln!(text, "address = \"{address}:{CONTROL_PORT}\"")?;
            writeln!(text, "metrics_address = \"{address}:{METRICS_PORT}\"")?;
        }
        fs::write(fleet.operator_directory.join("hosts.toml"), text)?;
        Ok(fleet)
    }

    /// Copies the operator's files to each machine, starts its daemon and waits until all listen.
    pub fn start_daemons(&self) -> Result<()> {
        for machine in &self.machines {
            fs::create_dir_all(machine.directory.join("keys"))?;
            for file in HOST_FILES {
                fs::copy(self.operator_directory.join(file), machine.directory.join(file))?;
            }
            machine.start_daemon()?;
        }
        self.machines.iter().try_for_each(Machine::wait_until_listening)
    }

    /// Returns `ramvault SUBCOMMAND`, for the operator's directory.
    pub fn create_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.executable);
        command.arg(subcommand).env("RAMVAULT_DIR", &self.operator_directory).stdin(Stdio::null());
        command
    }
}
