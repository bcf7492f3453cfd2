//! A local cluster with the proxy on every link, and the faults that a host can inflict on its processes.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use ramvault_enclave::control::EnclaveStatus;
use ramvault_host::{
    Cluster, HostedMember, LocalCluster, SlotId, Supervisor, VolumeOptions, raise_descriptor_limit,
};
use ramvault_protocol::{Genesis, Role};
use rustix::process::{Pid, Signal, kill_process};

use crate::memory::EnclaveMemory;
use crate::proxy::{Parties, Proxy, ProxyConfig};

const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const STOP_POLL_INTERVAL: Duration = Duration::from_micros(200);
/// Per slot: 2 sockets for each of 6 peer and 2 signer connections, a listener, and 4 in the supervisor.
const DESCRIPTORS_PER_SLOT: u64 = 22;

/// Dropping it kills every enclave that it started.
pub struct Testbed {
    local_cluster: LocalCluster,
    proxy: Arc<Proxy>,
    /// How many processes of each slot a fault has ended.
    expected_restarts: Mutex<BTreeMap<SlotId, u64>>,
}

/// Sends SIGCONT when dropped.
#[must_use = "dropping it resumes the process"]
pub struct PausedProcess(Pid);

impl PausedProcess {
    /// Sends SIGSTOP to `pid`, which must be a child of this process, and returns once none of its threads runs. The
    /// others keep running until the one that receives the signal gets a CPU.
    pub fn pause(pid: u32) -> Result<Self> {
        let process = Pid::from_raw(pid as i32).context("pid is 0")?;
        kill_process(process, Signal::STOP).with_context(|| format!("cannot pause pid {pid}"))?;
        let paused_process = Self(process);
        wait_for_stop(pid).map(|()| paused_process)
    }

    /// Fails if a signal from outside has resumed it, as the kernel's to a process group whose shell has exited.
    pub fn check_still_paused(&self) -> Result<()> {
        let pid = self.0.as_raw_nonzero().get() as u32;
        // A resumed member exits once it learns of its replacement.
        ensure!(
            iter_thread_states(pid).any(|state| matches!(state, 'T' | 't')),
            "pid {pid} was resumed or killed from outside; start a background run with setsid"
        );
        Ok(())
    }
}

/// Returns once no thread of `pid` runs.
pub fn wait_for_stop(pid: u32) -> Result<()> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while has_running_thread(pid) {
        ensure!(Instant::now() < deadline, "pid {pid} has not stopped after {RECOVERY_TIMEOUT:?}");
        thread::sleep(STOP_POLL_INTERVAL);
    }
    Ok(())
}

/// Returns whether a thread of `pid` is neither stopped nor dead.
fn has_running_thread(pid: u32) -> bool {
    iter_thread_states(pid).any(|state| !matches!(state, 'T' | 't' | 'Z' | 'X'))
}

fn iter_thread_states(pid: u32) -> impl Iterator<Item = char> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    // The state follows the thread's name, which may contain any character.
    stats.filter_map(|stat| stat.rsplit_once(") ")?.1.chars().next())
}

impl Drop for PausedProcess {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::CONT);
    }
}

/// Polls `get_result` until it succeeds, and returns its last error after `timeout`.
pub fn retry_until_ok<T>(timeout: Duration, mut get_result: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match get_result() {
            Err(_) if Instant::now() < deadline => thread::sleep(POLL_INTERVAL),
            result => return result.with_context(|| format!("timed out after {timeout:?}")),
        }
    }
}

impl Testbed {
    pub fn start(directory: &Path, options: &VolumeOptions, enclave_path: &Path, seed: u64) -> Result<Self> {
        let member_limit = options.members_per_enclave.map_or(usize::MAX, NonZeroUsize::get);
        let slot_count =
            ((options.array_count.div_ceil(member_limit) + 1) * options.geometry.slot_count()) as u64;
        let (required_count, limit) = (slot_count * DESCRIPTORS_PER_SLOT + 256, raise_descriptor_limit()?);
        ensure!(
            required_count <= limit,
            "{} arrays behind the proxy need {required_count} file descriptors, and `ulimit -Hn` is {limit}",
            options.array_count
        );
        let dedicated_array = Some(options.array_count);
        let proxy = Arc::new(Proxy::start(ProxyConfig { seed, dedicated_array, ..ProxyConfig::default() })?);
        let local_cluster = LocalCluster::start(directory, options, enclave_path, Some(proxy.clone()))?;
        Ok(Self { local_cluster, proxy, expected_restarts: Mutex::default() })
    }

    pub fn cluster(&self) -> &Cluster {
        self.local_cluster.cluster()
    }

    pub fn supervisor(&self) -> &Supervisor {
        self.local_cluster.supervisor()
    }

    pub fn proxy(&self) -> &Proxy {
        &self.proxy
    }

    pub fn get_genesis(&self, array: usize) -> Genesis {
        self.cluster().get_layout().arrays[array].genesis.clone()
    }

    /// Returns the arrays that share the enclaves of `array`, itself included.
    pub fn list_group_arrays(&self, array: usize) -> Vec<usize> {
        let mut groups = self.cluster().get_layout().list_groups().into_iter();
        groups.find(|group| group.contains(&array)).expect("each array is in a group")
    }

    pub fn list_slots(&self, array: usize) -> Vec<u8> {
        (0..self.cluster().get_layout().arrays[array].members.len() as u8).collect()
    }

    /// Returns the slot's supervised process, after waiting for a restart if there is none.
    pub fn get_enclave(&self, array: usize, slot: u8) -> Result<HostedMember> {
        retry_until_ok(RECOVERY_TIMEOUT, || {
            let enclave = self.supervisor().get_member(SlotId { array, slot })?;
            ensure!(!enclave.has_exited(), "array {array} slot {slot} was not restarted");
            Ok(enclave)
        })
    }

    pub fn get_status(&self, array: usize, slot: u8) -> Result<EnclaveStatus> {
        let status = self.get_enclave(array, slot)?.get_status(STATUS_TIMEOUT);
        status.with_context(|| format!("array {array} slot {slot} gave no status"))
    }

    pub fn list_statuses(&self, array: usize) -> Result<Vec<EnclaveStatus>> {
        self.list_slots(array).into_iter().map(|slot| self.get_status(array, slot)).collect()
    }

    /// Sends SIGKILL. The supervisor restarts each slot blank, in every array of its enclave.
    pub fn kill_members(&self, array: usize, slots: &[u8]) -> Result<()> {
        for &slot in slots {
            self.get_enclave(array, slot)?.kill();
            self.expect_restart(array, slot);
        }
        Ok(())
    }

    fn expect_restart(&self, array: usize, slot: u8) {
        for array in self.list_group_arrays(array) {
            *self.expected_restarts.lock().entry(SlotId { array, slot }).or_default() += 1;
        }
    }

    /// Counts all restarts of the slot so far as expected.
    pub(super) fn accept_restarts(&self, array: usize, slot: u8) -> Result<()> {
        retry_until_ok(RECOVERY_TIMEOUT, || {
            let member = &self.cluster().get_status().arrays[array].members[usize::from(slot)];
            ensure!(member.pid.is_some(), "array {array} slot {slot} has no known process");
            self.expected_restarts.lock().insert(SlotId { array, slot }, member.restart_count);
            Ok(())
        })
    }

    /// Describes the exits since the last call that no fault explains.
    pub(super) fn take_unexpected_exits(&self) -> Vec<String> {
        let (status, mut expected_restarts) = (self.cluster().get_status(), self.expected_restarts.lock());
        let mut descriptions = Vec::new();
        for member in status.iter_members() {
            let (id, count) = (SlotId { array: member.array, slot: member.slot }, member.restart_count);
            let expected_count = expected_restarts.entry(id).or_default();
            if count > *expected_count {
                descriptions.push(format!("{id} had {count} exits; expected {expected_count}"));
                *expected_count = count;
            }
        }
        descriptions
    }

    pub fn pause_members(&self, array: usize, slots: &[u8]) -> Result<Vec<PausedProcess>> {
        slots.iter().map(|&slot| PausedProcess::pause(self.get_enclave(array, slot)?.pid())).collect()
    }

    /// Makes the slot's address lead `dialers` to `enclave`.
    pub fn redirect_slot(&self, array: usize, slot: u8, dialers: Parties, enclave: &HostedMember) {
        self.proxy.redirect(SlotId { array, slot }, dialers, enclave.listen_address());
    }

    /// Has a blank enclave take the slot, and returns the old member, paused and unaware of that.
    pub fn replace_member(&self, array: usize, slot: u8) -> Result<(HostedMember, PausedProcess)> {
        let paused_process = PausedProcess::pause(self.get_enclave(array, slot)?.pid())?;
        self.proxy.disconnect(array, Parties::from_slots([slot]));
        self.expect_restart(array, slot);
        Ok((self.supervisor().replace_member(SlotId { array, slot })?, paused_process))
    }

    pub fn open_memory(&self, array: usize, slot: u8) -> Result<EnclaveMemory> {
        let pid = self.get_enclave(array, slot)?.pid();
        let table_address = self.get_status(array, slot)?.table_address;
        Ok(EnclaveMemory::open_table(pid, self.get_genesis(array).geometry, table_address)?)
    }

    /// Returns false if this process may not access the memory of its enclaves.
    pub fn can_access_memory(&self) -> Result<bool> {
        match EnclaveMemory::open(self.get_enclave(0, 0)?.pid(), self.get_genesis(0).geometry) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    /// Waits until every supervised process of `array` is an unsealed voter of one record.
    pub fn wait_until_healthy(&self, array: usize) -> Result<Vec<EnclaveStatus>> {
        retry_until_ok(RECOVERY_TIMEOUT, || {
            let statuses = self.list_statuses(array)?;
            let segment = statuses[0].member.record.segment;
            let is_healthy = |EnclaveStatus { member, .. }: &EnclaveStatus| {
                member.role == Role::Voter && !member.is_sealed && member.record.segment == segment
            };
            if !statuses.iter().all(is_healthy) {
                bail!("array {array} is not healthy:{}", describe_members(&statuses));
            }
            Ok(statuses)
        })
    }
}

pub fn describe_members(statuses: &[EnclaveStatus]) -> String {
    let describe_member = |EnclaveStatus { slot, member, transport, .. }: &EnclaveStatus| {
        format!(
            "\n  slot {}: {:?}, segment {:?}, sealed {}, last {}, commit {}, stable {}, {}/{} ranges, \
             {} provisional, {} spares, {} damaged, {} connections",
            slot.0,
            member.role,
            member.record.segment,
            member.is_sealed,
            member.last.0,
            member.commit.0,
            member.stable.0,
            member.refilled_range_count,
            member.range_count,
            member.provisional_count,
            member.spare_count,
            member.damaged_count,
            transport.connection_count,
        )
    };
    statuses.iter().map(describe_member).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_has_stopped_when_its_pause_returns() {
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let is_stopped = || {
            let _paused_process = PausedProcess::pause(child.id()).unwrap();
            fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap().contains("(stopped)")
        };
        let late_count = (0..100).filter(|_| !is_stopped()).count();
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!(late_count, 0);
    }

    #[test]
    fn a_process_that_has_exited_is_not_paused() {
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let paused_process = PausedProcess::pause(child.id()).unwrap();
        let result = paused_process.check_still_paused();
        child.kill().unwrap();
        result.unwrap();
        // The child is not reaped before the drop, so no other process can get its pid.
        retry_until_ok(RECOVERY_TIMEOUT, || {
            ensure!(paused_process.check_still_paused().is_err(), "the check accepts a dead process");
            Ok(())
        })
        .unwrap();
        drop(paused_process);
        child.wait().unwrap();
    }
}
