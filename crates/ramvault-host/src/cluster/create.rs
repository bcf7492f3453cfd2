//! Creates a volume: places its members, starts them blank, and gives each its genesis.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use ramvault::{ArraySpec, Credential, Geometry, VolumeId, VolumeSpec};
use ramvault_channel::ReleaseCertificate;
use ramvault_enclave::MAX_TABLE_BYTES;
use ramvault_enclave::control::MAX_MEMBERS;
use ramvault_protocol::{CellLayout, Genesis, MemberConfig, MemoryPlan};

use super::compatibility::{SHARING_FEATURE, check_host_releases};
use super::{
    Cluster, CrashLoopMonitor, HostSet, MEMBER_OVERHEAD_BYTES, POLL_INTERVAL, Progress, create_candidate,
    save_layout,
};
use crate::affinity::CpuPlan;
use crate::control::{HostClient, HostReport, InitialMember, InitialMemberEnclave, Request};
use crate::files::remove_path;
use crate::machines::check_machines;
use crate::placement::{
    ArrayShape, GroupingPolicy, PlacementError, VolumePlan, check_volume_tolerance, plan_volume,
    plan_widest_spread,
};
use crate::reservations::describe_reservation_files;
use crate::{
    ArrayLayout, ArrayRole, Build, ClusterDirectory, HostConfig, HostStatus, KeyKind, Layout, MemberLayout,
    SlotId, SlotStatus, StandbyPolicy,
};

const HEALTH_TIMEOUT: Duration = Duration::from_secs(120);
const CACHE_REFILLS_PER_S: u32 = 2;
/// Longer than the time between rounds at 20,000 writes/s.
const SHARED_CPU_POLLING_US: u64 = 400;
/// Hosts that cannot hold a spare for every sector get the largest of these fractions that fits.
const SPARE_DIVISORS: [u64; 5] = [2, 4, 8, 16, 32];
/// Enclaves per request, which sets the steps of the progress bar.
const INITIAL_MEMBER_BATCH_SIZE: usize = 64;

#[derive(Clone, Debug)]
pub struct VolumeOptions {
    /// The number of home arrays.
    pub array_count: usize,
    pub sector_count: u64,
    pub geometry: Geometry,
    pub cache_geometry: Geometry,
    /// An upper limit; a small volume gets fewer lines.
    pub cache_line_count: u32,
    /// How long a busy member of the cache array polls before it sleeps. 0 turns polling off.
    /// `None` polls only if the members share CPUs, because it otherwise costs a core per member.
    pub cache_polling_us: Option<u64>,
    /// The CPUs that the cache array's members share, in a local cluster on 16 CPUs or more. 0 leaves
    /// every member's CPU to the kernel, as on separate machines. 3 lowers the p99 on a machine that runs
    /// nothing else (`journal/polling-and-affinity.md`).
    pub cache_cpu_count: usize,
    pub member_config: MemberConfig,
    /// `None` shares enclaves as far as their memory allows, and limits the enclaves of each host.
    pub members_per_enclave: Option<NonZeroUsize>,
    /// Accepts a placement that survives fewer host failures than the hosts would permit with enough capacity.
    pub allows_concentration: bool,
    /// A local cluster has no standbys.
    pub standby_policy: StandbyPolicy,
    /// Makes the volume the target of a migration from this one.
    pub import_source: Option<VolumeId>,
}

impl Default for VolumeOptions {
    fn default() -> Self {
        Self {
            array_count: 2,
            sector_count: 16_384,
            geometry: Geometry::STANDARD,
            cache_geometry: Geometry::CACHE,
            cache_line_count: ramvault::DEFAULT_CACHE_LINE_COUNT,
            cache_polling_us: None,
            cache_cpu_count: 0,
            member_config: MemberConfig::default(),
            members_per_enclave: None,
            allows_concentration: false,
            standby_policy: StandbyPolicy::default(),
            import_source: None,
        }
    }
}

impl VolumeOptions {
    /// The cache array guards the whole volume and is small, so a fixed rate barely slows its refill.
    fn get_cache_member_config(&self) -> MemberConfig {
        let line_count = ramvault::get_cache_line_count(self.sector_count, self.cache_line_count);
        let min_rate = NonZeroU32::new(line_count.saturating_mul(CACHE_REFILLS_PER_S));
        let max_refill_rate = self.member_config.max_refill_rate.and_then(|rate| Some(rate).max(min_rate));
        // Its table is small, and a pause at a lower `spare_limit` would stop every write of the volume.
        MemberConfig { max_refill_rate, spare_limit: None, ..self.member_config.clone() }
    }

    /// Returns the geometry and sector count of each array.
    fn list_array_sizes(&self) -> Result<Vec<(Geometry, u32)>> {
        let home_sector_count =
            ramvault_protocol::volume::compute_home_sector_count(self.sector_count, self.array_count)?;
        let table_bytes = CellLayout::get_cell_bytes(self.geometry) as u64 * u64::from(home_sector_count);
        ensure!(
            table_bytes <= MAX_TABLE_BYTES,
            "the volume does not fit in memory: {} sectors on {} arrays need {} MiB per enclave, and the limit \
             is {} MiB; use more arrays",
            self.sector_count,
            self.array_count,
            table_bytes >> 20,
            MAX_TABLE_BYTES >> 20
        );
        let line_count = ramvault::get_cache_line_count(self.sector_count, self.cache_line_count);
        let homes = std::iter::repeat_n((self.geometry, home_sector_count), self.array_count);
        Ok(homes.chain([(self.cache_geometry, line_count)]).collect())
    }
}

fn compute_member_bytes((geometry, sector_count): (Geometry, u32), config: &MemberConfig) -> u64 {
    MemoryPlan::new(geometry, sector_count, config).get_total_bytes() + MEMBER_OVERHEAD_BYTES
}

/// A plan, with the options for which it fits and the shapes of their arrays.
type Placement<T> = (VolumeOptions, Vec<ArrayShape>, T);
/// With its host.
pub(super) type PlannedEnclave = (String, InitialMemberEnclave);
/// By array of the volume and by slot, each with its host.
type InitialMembers = Vec<Vec<(String, InitialMember)>>;

/// Counts, by host, the enclaves that do not run yet.
pub(super) fn count_new_enclaves(enclaves: &[PlannedEnclave]) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for (host, _) in enclaves.iter().filter(|(_, enclave)| enclave.address.is_none()) {
        *counts.entry(host.clone()).or_default() += 1;
    }
    counts
}

/// Returns the array and the host of each slot.
pub(super) fn iter_planned_placements(enclaves: &[PlannedEnclave]) -> impl Iterator<Item = (usize, &str)> {
    enclaves.iter().flat_map(|(host, enclave)| enclave.slots.iter().map(move |id| (id.array, host.as_str())))
}

pub(super) fn explain_placement_error(error: PlacementError) -> anyhow::Error {
    match error {
        PlacementError::TooManyEnclaves { enclave_count, .. } => anyhow!(
            "the volume does not fit in {enclave_count} enclaves per host, each with {} GiB and {MAX_MEMBERS} \
             members; add hosts, or lift the limit with --members-per-enclave",
            MAX_TABLE_BYTES >> 30
        ),
        error => error.into(),
    }
}

/// Returns the homes, and then the cache array.
pub(super) fn create_arrays(
    options: &VolumeOptions,
    certificate: &ReleaseCertificate,
    credential: &Credential,
    initial_members: &InitialMembers,
    cpu_plan: Option<&CpuPlan>,
) -> Vec<ArrayLayout> {
    let homes = credential.homes().iter().map(|genesis| (ArrayRole::Home, genesis));
    let arrays = homes.chain(credential.cache().map(|genesis| (ArrayRole::Cache, genesis)));
    let default_polling_us = if cpu_plan.is_some() { SHARED_CPU_POLLING_US } else { 0 };
    let create_array = |(array, (role, genesis)): (usize, (ArrayRole, &Genesis))| {
        let members = initial_members[array].iter().map(|(host, initial_member)| MemberLayout {
            host: host.clone(),
            address: initial_member.address,
            certificate: certificate.clone(),
            cpu_affinity: cpu_plan.map(|plan| plan.get_affinity(initial_member.slot, genesis.geometry)),
            leave_margin: None,
            abandoned_join_segment: None,
            join_margin: None,
            prefill: None,
        });
        let (member_config, polling_us) = match role {
            ArrayRole::Home => (options.member_config.clone(), 0),
            ArrayRole::Cache => {
                (options.get_cache_member_config(), options.cache_polling_us.unwrap_or(default_polling_us))
            }
        };
        ArrayLayout {
            role,
            genesis: genesis.clone(),
            member_config,
            polling_us,
            members: members.collect(),
            standbys: Vec::new(),
        }
    };
    arrays.enumerate().map(create_array).collect()
}

impl Cluster {
    /// Creates a volume on the running hosts of `directory`, and returns once it is healthy.
    /// It writes the credential there.
    pub fn create(
        directory: &ClusterDirectory,
        options: &VolumeOptions,
        build: &Build,
        progress: Progress,
    ) -> Result<Self> {
        let mut hosts = HostSet::load(directory, None)?;
        let _lock = hosts.lock_directory()?;
        for path in [directory.get_layout_path(), directory.get_credential_path()] {
            ensure!(
                !path.exists(),
                "{} exists; `ramvault down` erases the volume that it belongs to",
                path.display()
            );
        }
        // Release 0.3.0 left some, and so does a volume that was erased from another directory.
        directory.list_volume_paths()?.iter().try_for_each(|path| remove_path(path))?;
        options.standby_policy.validate()?;
        build.check_signer(&directory.load_public_key(KeyKind::Release)?)?;
        let (options, shapes, plan) = hosts.plan_placement(options)?;
        let policy = hosts.get_grouping_policy(options.members_per_enclave);
        let (mut host_bytes, mut enclaves) = (BTreeMap::new(), Vec::new());
        for (host, slots) in plan.list_enclaves(&shapes) {
            let enclave_bytes: u64 = slots.iter().map(|id| shapes[id.array].member_bytes).sum();
            *host_bytes.entry(host.clone()).or_default() += enclave_bytes;
            let is_shared = policy.is_enclave_shared(slots.len());
            enclaves.push((host, InitialMemberEnclave { slots, address: None, is_shared }));
        }
        let (enclave_counts, is_shared) = (count_new_enclaves(&enclaves), policy.is_shared());
        let (layout, creation_id) = hosts.run_with_claim(None, &|_| true, |creation_id| {
            hosts.check_reachability(&enclave_counts, iter_planned_placements(&enclaves))?;
            directory.store_executable(build.executable())?;
            if options.import_source.is_some() {
                hosts.check_version_6_build(build.certificate(), "--import-from")?;
            }
            if is_shared {
                hosts.check_version_6_build(build.certificate(), SHARING_FEATURE)?;
            }
            progress("uploading the build", 0, 1);
            hosts.distribute_build(build.certificate().measurement, |_| true)?;
            hosts.claim_memory(creation_id, &host_bytes)?;
            let initial_members =
                hosts.start_initial_members(build.certificate(), &enclaves, creation_id, progress)?;
            let spare_addresses =
                hosts.reserve_spare_addresses(|host| is_shared && enclave_counts.contains_key(&host.name))?;
            let layout =
                hosts.found_volume(&options, build, &initial_members, spare_addresses, plan.enclave_limit)?;
            Ok((layout, creation_id))
        })?;
        hosts.volume_id = Some(layout.volume_id);
        hosts.publish_first_layout(layout.clone(), creation_id)?;
        let cluster = Self::new(hosts, layout);
        cluster.wait_for_new_arrays(0..shapes.len(), progress)?;
        cluster.refresh_standbys(Some(options.standby_policy), None)?;
        Ok(cluster)
    }

    /// Waits until each member has been seen as a voter whose record has its domain. The genesis has no domains, so the
    /// members add them by a seal. Busy hosts answer for only some of their members at a time.
    pub(super) fn wait_for_new_arrays(&self, arrays: Range<usize>, progress: Progress) -> Result<()> {
        let ids = Vec::from_iter(
            self.get_layout().iter_members().map(|(id, _)| id).filter(|id| arrays.contains(&id.array)),
        );
        let (member_count, mut pending_ids) = (ids.len(), ids);
        let (start, mut crash_loops) = (Instant::now(), CrashLoopMonitor::default());
        let is_ready = |member: &SlotStatus| {
            member.is_voter()
                && (self.deployment().local || (member.has_answered() && !member.report.has_domain_update))
        };
        loop {
            let (request_time, status) = (Instant::now(), self.get_status());
            // Another command may have erased the volume.
            let find_member = |id: &SlotId| status.arrays.get(id.array)?.members.get(usize::from(id.slot));
            pending_ids.retain(|id| find_member(id).is_some_and(|member| !is_ready(member)));
            let ready_count = member_count - pending_ids.len();
            progress("waiting for voters", ready_count as u64, member_count as u64);
            if pending_ids.is_empty() {
                return Ok(());
            }
            crash_loops.check_members(pending_ids.iter().filter_map(find_member))?;
            ensure!(
                start.elapsed() < HEALTH_TIMEOUT,
                "only {ready_count} of {member_count} members are voters with a failure domain after {HEALTH_TIMEOUT:?}; \
                 see `ramvault status`"
            );
            // Hosts finish the reports that were late, so an immediate request would find them still busy.
            std::thread::sleep(POLL_INTERVAL.max(request_time.elapsed() / 2));
        }
    }
}

impl HostSet {
    pub(super) fn get_grouping_policy(&self, members_per_enclave: Option<NonZeroUsize>) -> GroupingPolicy {
        GroupingPolicy { members_per_enclave, is_local: self.deployment.local }
    }

    /// Lowers the `spare_limit` of `options`, if that is absent and `plan_arrays` otherwise finds no room, or
    /// spreads an array less. The outer error is that of invalid `options`.
    pub(super) fn fit_volume<T>(
        &self,
        options: &VolumeOptions,
        plan_arrays: impl Fn(&[ArrayShape]) -> Result<T, PlacementError>,
    ) -> Result<Result<Placement<T>, PlacementError>> {
        let sizes = options.list_array_sizes()?;
        let describe_volume = |spare_limit| {
            let mut options = options.clone();
            options.member_config.spare_limit = spare_limit;
            let cache_config = options.get_cache_member_config();
            let configs =
                std::iter::repeat_n(&options.member_config, options.array_count).chain([&cache_config]);
            let shapes =
                Vec::from_iter(sizes.iter().zip(configs).map(|(&(geometry, sector_count), config)| {
                    ArrayShape {
                        slot_count: geometry.slot_count(),
                        domain_limit: self.get_domain_limit(geometry),
                        member_bytes: compute_member_bytes((geometry, sector_count), config),
                        spread_tolerance: 0,
                    }
                }));
            (options, shapes)
        };
        let spare_limit = options.member_config.spare_limit;
        let lower_limits = SPARE_DIVISORS.map(|divisor| Some(u64::from(sizes[0].1).div_ceil(divisor)));
        let lower_limits = lower_limits.into_iter().filter(|_| spare_limit.is_none());
        let (mut options, mut shapes): (Vec<_>, Vec<_>) =
            std::iter::once(spare_limit).chain(lower_limits).map(describe_volume).unzip();
        let result = plan_widest_spread(&shapes, plan_arrays);
        Ok(result.map(|(index, plan)| (options.swap_remove(index), shapes.swap_remove(index), plan)))
    }

    fn plan_placement(&self, options: &VolumeOptions) -> Result<Placement<VolumePlan>> {
        let retired_hosts = self.directory.load_retired_hosts()?;
        let explain_error = |error| match retired_hosts.is_empty() {
            true => explain_placement_error(error),
            false => explain_placement_error(error).context(format!(
                "the retired hosts {retired_hosts:?} take no slots until you delete {}",
                self.directory.get_retired_hosts_path().display()
            )),
        };
        let fit_volume = |available_bytes: &[u64]| {
            let hosts = self.deployment.hosts.iter().zip(available_bytes);
            let hosts = hosts.filter(|(host, _)| !retired_hosts.contains(&host.name));
            let candidates = Vec::from_iter(hosts.map(|(host, &bytes)| create_candidate(host, bytes)));
            let policy = self.get_grouping_policy(options.members_per_enclave);
            let placement = (self.fit_volume(options, |shapes| plan_volume(shapes, &candidates, policy))?)
                .map_err(explain_error)?;
            if !options.allows_concentration {
                check_volume_tolerance(&placement.2.groups, &placement.1, &candidates)?;
            }
            anyhow::Ok(placement)
        };
        // An impossible file is refused without needing any host to run.
        fit_volume(&vec![u64::MAX; self.deployment.hosts.len()])?;
        // The reports then show what other volumes have reserved by now.
        self.claim_memory(0, &self.deployment.hosts.iter().map(|host| (host.name.clone(), 0)).collect())?;
        let get_report =
            |client: &HostClient| client.send_request(Request::GetStatus { known_generation: 0 });
        let reports: Vec<HostReport> = self.run_on_hosts(|_| true, get_report)?;
        let reservation_note = self.deployment.hosts.iter().zip(&reports).find_map(|(host, report)| {
            let note = describe_reservation_files(&report.reservation_files)?;
            Some(format!("on host {}, {note}", host.name))
        });
        let hosts = self.deployment.hosts.iter().zip(reports);
        let hosts = Vec::from_iter(hosts.map(|(host, report)| HostStatus::new(host, &Ok(report))));
        check_host_releases(&hosts, "create")?;
        check_machines(&hosts)?;
        fit_volume(&Vec::from_iter(hosts.iter().map(|host| host.available_memory_bytes))).map_err(|error| {
            match reservation_note {
                Some(note) => anyhow!("{error:#}; {note}"),
                None => error,
            }
        })
    }

    pub(super) fn create_credential(
        &self,
        options: &VolumeOptions,
        certificate: &ReleaseCertificate,
        initial_members: &InitialMembers,
    ) -> Result<Credential> {
        let create_spec = |array: usize, geometry| ArraySpec {
            geometry,
            founders: initial_members[array]
                .iter()
                .map(|(_, initial_member)| (initial_member.boot_key, initial_member.evidence.clone()))
                .collect(),
        };
        let spec = VolumeSpec {
            capacity: options.sector_count,
            platform_key: self.directory.load_public_key(KeyKind::Platform)?,
            release_key: self.directory.load_public_key(KeyKind::Release)?,
            min_release: certificate.release,
            homes: (0..options.array_count).map(|array| create_spec(array, options.geometry)).collect(),
            cache: create_spec(options.array_count, options.cache_geometry),
            cache_line_count: options.cache_line_count,
        };
        Ok(match options.import_source {
            Some(source) => ramvault::create_migration_target(&spec, source)?,
            None => ramvault::create_volume(&spec)?,
        })
    }

    /// Saves the credential and the first layout.
    fn found_volume(
        &self,
        options: &VolumeOptions,
        build: &Build,
        initial_members: &InitialMembers,
        spare_addresses: BTreeMap<String, SocketAddr>,
        enclave_limit: Option<usize>,
    ) -> Result<Arc<Layout>> {
        let credential = self.create_credential(options, build.certificate(), initial_members)?;
        let volume_id = credential.homes()[0].compute_id();
        let cpu_plan =
            CpuPlan::for_this_machine(options.cache_cpu_count, options.array_count, volume_id.0[0].into())
                .filter(|_| self.deployment.local);
        let mut layout = Layout {
            host_keys: self.collect_host_keys(&Default::default()),
            volume_id,
            generation: 1,
            signer_cpus: cpu_plan.as_ref().map(CpuPlan::get_signer_cpus).unwrap_or_default(),
            capacity: options.sector_count,
            volumes: Vec::new(),
            arrays: create_arrays(
                options,
                build.certificate(),
                &credential,
                initial_members,
                cpu_plan.as_ref(),
            ),
            standby_policy: StandbyPolicy::default(),
            spare_addresses,
            enclave_limit,
            retired_hosts: Some(self.directory.load_retired_hosts()?),
            dead_hosts: Default::default(),
            min_release: None,
            signature: None,
        };
        if !self.deployment.local {
            // A host that restarts forgets the ports that it has returned. No later generation could be committed.
            layout.check_addresses().context("a host may have restarted; run `create` again")?;
        }
        self.keyring.sign_layout(&mut layout)?;
        // An earlier volume may have left it.
        self.selection.lock().file = None;
        remove_path(&self.directory.get_volume_path())?;
        credential.save(self.directory.get_credential_path())?;
        // No member has its assignment yet, and a credential without a layout would block the next attempt.
        if let Err(error) = save_layout(self, &layout) {
            remove_path(&self.directory.get_layout_path())?;
            return remove_path(&self.directory.get_credential_path()).and(Err(error));
        }
        Ok(Arc::new(layout))
    }

    pub(super) fn start_initial_members(
        &self,
        certificate: &ReleaseCertificate,
        enclaves: &[PlannedEnclave],
        creation_id: u64,
        progress: Progress,
    ) -> Result<InitialMembers> {
        let mut initial_members = BTreeMap::new();
        for (index, batch) in enclaves.chunks(INITIAL_MEMBER_BATCH_SIZE).enumerate() {
            progress("starting enclaves", (index * INITIAL_MEMBER_BATCH_SIZE) as u64, enclaves.len() as u64);
            let has_enclave = |host: &HostConfig| batch.iter().any(|(name, _)| *name == host.name);
            let (batch, certificate) = (batch.to_vec(), certificate.clone());
            let start_batch = move |client: &HostClient| {
                let own = batch.iter().filter(|(host, _)| *host == client.host.name);
                client.send_request::<Vec<InitialMember>>(Request::StartInitialMembers {
                    enclaves: own.map(|(_, enclave)| enclave.clone()).collect(),
                    certificate: certificate.clone(),
                    creation_id,
                })
            };
            let started = self.run_on_hosts(has_enclave, start_batch)?.into_iter().flatten();
            initial_members.extend(started.map(|initial_member| (initial_member.slot, initial_member)));
        }
        let hosts =
            enclaves.iter().flat_map(|(host, enclave)| enclave.slots.iter().map(move |&id| (id, host)));
        let mut arrays = BTreeMap::<_, Vec<_>>::new();
        for (id, host) in BTreeMap::from_iter(hosts) {
            let initial_member =
                initial_members.remove(&id).with_context(|| format!("no host started {id}"))?;
            arrays.entry(id.array).or_default().push((host.clone(), initial_member));
        }
        Ok(arrays.into_values().collect())
    }
}
