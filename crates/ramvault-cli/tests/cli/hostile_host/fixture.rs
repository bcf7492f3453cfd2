//! A small cluster behind the proxy. Array 0 is its only home, and array 1 its cache array.

use std::ops::{Deref, Range};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use parking_lot::{Mutex, MutexGuard};
use ramvault::{Addresses, Error, Options, SECTOR_BYTES, Volume, WriteRouting, block_on};
use ramvault_enclave::control::EnclaveStatus;
use ramvault_harness::chaos::{
    ChaosOptions, ChaosReport, LoadPlan, Target, Testbed, describe_members, retry_until_ok, run_chaos,
};
use ramvault_harness::proxy::{Action, Parties, Rule, RuleId};
use ramvault_host::VolumeOptions;
use ramvault_protocol::{MemberConfig, MemberStatus};
use tempfile::TempDir;

use crate::support::privileges::skip_test;

pub const HOME: usize = 0;
pub const CACHE: usize = 1;
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for any answer on a loaded machine, where a test waits for none to come.
pub const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);

/// One cluster runs at a time, so that the suite fits 2 cores and one process's descriptor limit.
static CLUSTER_LOCK: Mutex<()> = Mutex::new(());

pub fn lock_cluster() -> MutexGuard<'static, ()> {
    CLUSTER_LOCK.lock()
}

pub fn report_missing_memory_access() {
    skip_test("access to the memory of enclaves needs root or CAP_SYS_PTRACE");
}

pub struct Fixture {
    testbed: Testbed,
    pub write_routing: WriteRouting,
    _directory: TempDir,
    _guard: MutexGuard<'static, ()>,
}

impl Deref for Fixture {
    type Target = Testbed;

    fn deref(&self) -> &Testbed {
        &self.testbed
    }
}

/// The signer has no read cache, so every read of a clean sector reaches the members.
pub fn create_signer_options(timeout: Duration) -> Options {
    Options {
        attach_timeout: timeout,
        operation_timeout: timeout,
        read_cache_sectors: 0,
        polling: false,
        ..Options::default()
    }
}

pub fn create_options(sector_count: u64) -> VolumeOptions {
    VolumeOptions { array_count: 1, sector_count, ..VolumeOptions::default() }
}

pub fn create_home_options(sector_count: u64, member_config: MemberConfig) -> VolumeOptions {
    VolumeOptions { member_config, ..create_options(sector_count) }
}

pub fn create_value(sector: u64, generation: u8) -> Vec<u8> {
    let mut value = vec![generation; SECTOR_BYTES];
    value[..8].copy_from_slice(&sector.to_le_bytes());
    value
}

pub fn write_sectors(volume: &Volume, sectors: Range<u64>, generation: u8) {
    for chunk in sectors.collect::<Vec<_>>().chunks(128) {
        let writes: Vec<_> =
            chunk.iter().map(|&sector| volume.write(sector, &create_value(sector, generation))).collect();
        for write in writes {
            write.wait().unwrap();
        }
    }
}

#[track_caller]
pub fn assert_sectors(volume: &Volume, sectors: Range<u64>, generation: u8) {
    for chunk in sectors.collect::<Vec<_>>().chunks(128) {
        let reads: Vec<_> = chunk.iter().map(|&sector| (sector, volume.read(sector))).collect();
        for (sector, read) in reads {
            let value = read.wait().unwrap_or_else(|error| panic!("sector {sector}: {error}"));
            let is_expected = value.data() == Some(&create_value(sector, generation));
            assert!(is_expected, "sector {sector} is not generation {generation}: {value:?}");
        }
    }
}

impl Fixture {
    pub fn start(options: &VolumeOptions) -> Self {
        let guard = lock_cluster();
        let directory = tempfile::tempdir().unwrap();
        let enclave_path = Path::new(crate::support::ENCLAVE);
        let testbed = Testbed::start(directory.path(), options, enclave_path, 1).unwrap();
        Self { testbed, write_routing: WriteRouting::Automatic, _directory: directory, _guard: guard }
    }

    /// Makes the signers send their writes to `array` first.
    pub fn route_writes_to(self, array: usize) -> Self {
        let write_routing = if array == HOME { WriteRouting::AlwaysDirect } else { WriteRouting::Automatic };
        Self { write_routing, ..self }
    }

    /// Returns `None`, and says why, if this process may not access the memory of enclaves.
    pub fn start_with_memory_access(options: &VolumeOptions) -> Option<Self> {
        let fixture = Some(Self::start(options)).filter(|fixture| fixture.can_access_memory().unwrap());
        if fixture.is_none() {
            report_missing_memory_access();
        }
        fixture
    }

    pub fn try_attach(&self, addresses: &Addresses, timeout: Duration) -> Result<Volume, Error> {
        self.try_attach_with_options(addresses, create_signer_options(timeout))
    }

    pub fn try_attach_with_options(&self, addresses: &Addresses, options: Options) -> Result<Volume, Error> {
        let options = Options { write_routing: self.write_routing, ..options };
        block_on(Volume::attach_with_options(&self.cluster().load_credential().unwrap(), addresses, options))
    }

    pub fn attach(&self) -> Volume {
        self.try_attach(&self.cluster().get_addresses(), TIMEOUT).unwrap()
    }

    pub fn drop_frames(&self, array: usize, senders: Parties, receivers: Parties) -> RuleId {
        self.proxy().add_rule(Rule { array, senders, receivers, action: Action::Drop })
    }

    /// Ends the signer as a crash would: the members get nothing more from it, and its connections close.
    /// An open operation delays this until it times out.
    pub fn crash_signer(&self, volume: Volume) {
        let arrays = 0..self.cluster().get_layout().arrays.len();
        let rules: Vec<_> =
            arrays.clone().map(|array| self.drop_frames(array, Parties::CLIENTS, Parties::ALL)).collect();
        block_on(volume.force_close(Duration::MAX)).unwrap();
        arrays.for_each(|array| self.proxy().disconnect(array, Parties::CLIENTS));
        self.proxy().remove_rules(&rules);
    }

    pub fn wait_for_members(
        &self,
        array: usize,
        slots: &[u8],
        condition: impl Fn(&MemberStatus) -> bool,
    ) -> Vec<EnclaveStatus> {
        let get_statuses = || {
            let statuses =
                slots.iter().map(|&slot| self.get_status(array, slot)).collect::<Result<Vec<_>, _>>()?;
            ensure!(
                statuses.iter().all(|status| condition(&status.member)),
                "{}",
                describe_members(&statuses)
            );
            Ok(statuses)
        };
        retry_until_ok(TIMEOUT, get_statuses).unwrap()
    }

    /// Waits until every member has applied every write and dropped its spares.
    pub fn wait_until_stable(&self, array: usize) -> Vec<EnclaveStatus> {
        self.wait_until_healthy(array).unwrap();
        self.wait_for_members(array, &self.list_slots(array), |member| {
            member.provisional_count == 0 && member.spare_count == 0 && member.stable == member.last
        })
    }

    /// Returns each slot's writable mappings. All members are paused first, so that none runs on while
    /// the others are copied.
    pub fn dump_members(&self, array: usize) -> Vec<Vec<Vec<u8>>> {
        let slots = self.list_slots(array);
        let memories = Vec::from_iter(slots.iter().map(|&slot| self.open_memory(array, slot).unwrap()));
        let _paused_processes = self.pause_members(array, &slots).unwrap();
        // A member can still remove a mapping until the signal is delivered.
        let dump_member = |memory: &ramvault_harness::memory::EnclaveMemory| {
            retry_until_ok(TIMEOUT, || Ok(memory.dump_writable_memory()?)).unwrap()
        };
        memories.iter().map(dump_member).collect()
    }

    /// Returns the largest resident size among the members of `array`.
    pub fn measure_resident_bytes(&self, array: usize) -> u64 {
        self.cluster().get_status().arrays[array]
            .members
            .iter()
            .map(|member| member.resident_bytes)
            .max()
            .unwrap()
    }

    /// Runs `inject_faults` under the recorded workload, and asserts that the history passes every check.
    pub fn run_under_load(&self, rate: u64, inject_faults: impl FnOnce()) -> ChaosReport {
        let report = self.record_under_load(rate, inject_faults);
        assert_eq!(report.violation_count, 0);
        assert_eq!(report.verified_sector_count, self.cluster().get_layout().capacity);
        report
    }

    pub fn record_under_load(&self, rate: u64, inject_faults: impl FnOnce()) -> ChaosReport {
        let options = ChaosOptions {
            load: LoadPlan { seed: 1, rate, duration: 5 * TIMEOUT },
            executable: crate::support::get_ramvault_path().into(),
            sector_count: self.cluster().get_layout().capacity,
            fill: true,
            history_path: None,
            has_backups: false,
        };
        let (is_running, is_finished) = (AtomicBool::new(false), AtomicBool::new(false));
        let progress = |phase: &str, _, _| {
            is_running.fetch_or(phase == "running", Ordering::Relaxed);
            phase != "running" || !is_finished.load(Ordering::Relaxed)
        };
        let target = Target::Testbed(&self.testbed, &[]);
        let report = thread::scope(|scope| {
            let load = scope.spawn(|| run_chaos(target, &options, &progress));
            while !is_running.load(Ordering::Relaxed) && !load.is_finished() {
                thread::sleep(Duration::from_millis(10));
            }
            let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(inject_faults));
            is_finished.store(true, Ordering::Relaxed);
            result.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            load.join().unwrap().unwrap()
        });
        println!("{report}");
        report
    }
}
