//! A `ramvault-enclave` process without a supervisor. `examples/measure_enclaves.rs` includes this file too.

use std::process::{Child, Command, Stdio};
use std::time::Duration;

use ramvault_channel::testing::{INITIAL_RELEASE, TestKeys};
use ramvault_codec::Geometry;
use ramvault_enclave::control::{Assignment, ControlClient};
use ramvault_protocol::{Genesis, NodeKey, Slot};
use ramvault_transport::Address;

pub const CONTROL_TIMEOUT: Duration = Duration::from_secs(60);

/// Dropping it kills the process.
pub struct Enclave {
    pub process: Child,
    pub control: ControlClient,
    pub key: NodeKey,
    pub address: Address,
}

impl Enclave {
    pub fn start(executable: &str, address: Address) -> Self {
        let (mut control, stdin) = ControlClient::create_pair().unwrap();
        let process = Command::new(executable).stdin(stdin).stderr(Stdio::null()).spawn().unwrap();
        let key = control.get_boot_key(CONTROL_TIMEOUT).unwrap();
        let address = control.listen(address, CONTROL_TIMEOUT).unwrap();
        Self { process, control, key, address }
    }

    pub fn kill(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl Drop for Enclave {
    fn drop(&mut self) {
        self.kill();
    }
}

pub struct Array<'a> {
    executable: &'a str,
    keys: &'a TestKeys,
    pub genesis: Genesis,
    pub enclaves: Vec<Enclave>,
    /// Applies to later assignments.
    pub polling_time: Duration,
}

impl<'a> Array<'a> {
    pub fn start_unassigned(
        executable: &'a str,
        keys: &'a TestKeys,
        geometry: Geometry,
        sector_count: u32,
    ) -> Self {
        let start_enclave = |_| Enclave::start(executable, "127.0.0.1:0".parse().unwrap());
        let enclaves: Vec<_> = (0..geometry.slot_count()).map(start_enclave).collect();
        let initial_member_keys: Vec<_> = enclaves.iter().map(|enclave| enclave.key).collect();
        let genesis = keys.create_genesis(geometry, sector_count, &initial_member_keys);
        Self { executable, keys, genesis, enclaves, polling_time: Duration::ZERO }
    }

    pub fn get_addresses(&self) -> Vec<Option<Address>> {
        self.enclaves.iter().map(|enclave| Some(enclave.address.clone())).collect()
    }

    pub fn create_assignment(&self, index: usize) -> Assignment {
        let evidence = self.keys.create_evidence(self.enclaves[index].key, INITIAL_RELEASE);
        let assignment =
            Assignment::new(self.genesis.clone(), Slot(index as u8), evidence, self.get_addresses());
        Assignment { polling_time: self.polling_time, ..assignment }
    }

    pub fn assign_slot(&mut self, index: usize) {
        let assignment = self.create_assignment(index);
        self.enclaves[index].control.assign(assignment, CONTROL_TIMEOUT).unwrap();
    }

    pub fn assign_all_slots(&mut self) {
        (0..self.enclaves.len()).for_each(|index| self.assign_slot(index));
    }

    /// Kills the slot's enclave, and assigns a blank one at the same address.
    pub fn restart_slot(&mut self, index: usize) {
        self.enclaves[index].kill();
        self.enclaves[index] = Enclave::start(self.executable, self.enclaves[index].address.clone());
        self.assign_slot(index);
    }
}

/// Returns the number that follows `prefix` in `/proc/PID/FILE_NAME`, or `None` if there is none.
pub fn read_process_number(pid: u32, file_name: &str, prefix: &str) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/{file_name}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix(prefix)?.split_whitespace().next()?.parse().ok())
}
