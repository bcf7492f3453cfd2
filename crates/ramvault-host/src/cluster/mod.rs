//! The operator's side of a cluster. It works from any machine that has the cluster directory.

mod add_volume;
mod added_build;
mod addresses;
mod capacity;
mod claim;
mod commit;
mod compatibility;
mod convert;
mod create;
mod dead_hosts;
mod dead_members;
mod erase;
mod host_keys;
mod host_set;
mod margin;
mod memory_claims;
mod occupants;
mod reachability;
mod rebalance;
mod recover;
mod relocate;
mod replace;
mod restart;
mod retirement;
mod rotate;
mod rounds;
mod spare_addresses;
mod standbys;
mod targets;
mod unlisted_hosts;
mod upgrade;
mod upgrade_window;
mod volumes;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
pub use convert::ConversionOptions;
pub use create::VolumeOptions;
pub use erase::{EraseScope, Erasure};
use host_set::HostSet;
use parking_lot::Mutex;
use ramvault::Credential;
pub use rebalance::RebalanceOptions;
pub use recover::{ArrayRecovery, DeadMember, RecoveryPlan};
pub use relocate::MoveOptions;
pub use restart::HOLD_DRAIN_STEP;
pub use rotate::RotationReport;
pub use standbys::StandbyOptions;
pub use targets::PlannedMove;
pub use upgrade::UpgradeOptions;

use crate::files::save_json_with_checksum;
use crate::placement::CandidateHost;
use crate::status::{ReportCache, STATUS_TIMEOUT, StatusSources};
use crate::system::subtract_host_reserve;
use crate::{ClusterDirectory, ClusterStatus, Deployment, HostConfig, Layout, SlotId, SlotStatus};

/// A host reports a missing or damaged build as a crash loop until it has downloaded it.
const CRASH_LOOP_TIMEOUT: Duration = Duration::from_secs(8);
/// Up to this many hosts may each send one volume's layout with their reports.
const MAX_LAYOUT_COPY_COUNT: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An enclave's memory besides its `MemoryPlan`: code and buffers.
pub(crate) const MEMBER_OVERHEAD_BYTES: u64 = 4 << 20;

/// Receives the name of the current step, and its completed and total counts.
pub type Progress<'a> = &'a dyn Fn(&str, u64, u64);

/// A deployment with at least one volume. Its directory stands for one of them.
pub struct Cluster {
    hosts: HostSet,
    layout: Mutex<Arc<Layout>>,
    /// The hosts of the slots that ran on standbys in the last status.
    standby_hosts: Mutex<BTreeMap<SlotId, String>>,
    first_refresh: Once,
    reports: Arc<Mutex<ReportCache>>,
}

/// Makes the status ask all hosts again when it is dropped.
struct StatusScope<'a>(&'a Mutex<ReportCache>);

impl Drop for StatusScope<'_> {
    fn drop(&mut self) {
        self.0.lock().scope = None;
    }
}

impl Cluster {
    /// Reads the cluster directory. It contacts the hosts only if the directory lacks the layout.
    pub fn open(directory: &Path) -> Result<Self> {
        let directory = ClusterDirectory::new(directory);
        directory.resolve_deployment_directory()?;
        let layout = match load_layout(&directory)? {
            None if directory.get_deployment_path().exists() => {
                HostSet::load(&directory, None)?.restore_layout()?
            }
            layout => layout.map(Arc::new),
        };
        let layout = layout.with_context(|| {
            format!(
                "{} has no volume; `ramvault up` or `ramvault create` makes one",
                directory.path().display()
            )
        })?;
        let hosts = HostSet::load(&directory, Some(layout.volume_id))?;
        layout.check_geometry()?;
        Ok(Self::new(hosts, layout))
    }

    fn new(hosts: HostSet, layout: Arc<Layout>) -> Self {
        hosts.keyring.set_host_keys(&layout.host_keys);
        Self {
            hosts,
            layout: Mutex::new(layout),
            standby_hosts: Mutex::default(),
            first_refresh: Once::new(),
            reports: Arc::default(),
        }
    }

    /// Returns a cluster for tests of the planners, which must send no request and use no file.
    #[cfg(test)]
    fn create_offline(deployment: Deployment, layout: &Layout) -> Self {
        let directory = crate::format_tests::copy_fixture("release-0.3.0");
        let hosts = HostSet::load(&ClusterDirectory::new(directory.path()), Some(layout.volume_id)).unwrap();
        Self::new(HostSet { deployment, ..hosts }, Arc::new(layout.clone()))
    }

    pub fn directory(&self) -> &ClusterDirectory {
        &self.hosts.directory
    }

    pub fn deployment(&self) -> &Deployment {
        &self.hosts.deployment
    }

    /// Returns the newest layout seen so far, with all volumes. [`Self::get_status`] refreshes it.
    pub fn get_layout(&self) -> Arc<Layout> {
        self.layout.lock().clone()
    }

    pub fn load_credential(&self) -> Result<Credential> {
        let path = self.directory().get_credential_path();
        let credential = Credential::load(&path)?;
        // Volumes that share enclaves have the same addresses, so the wrong credential would find its own arrays.
        let (actual, file) = (credential.compute_volume_id(), self.hosts.selection.lock().file);
        ensure!(
            file.is_none_or(|file| file.volume_id == Some(actual.0)),
            "{} is the credential of volume {actual}, which volume.json does not name",
            path.display()
        );
        Ok(credential)
    }

    /// Asks every host about all volumes. It never attaches, and reports whatever does not answer in time as unreachable.
    pub fn get_status(&self) -> ClusterStatus {
        self.first_refresh.call_once(|| self.refresh_shared_layout());
        let (previous, status) = (self.get_layout(), self.collect_status());
        // The directory's layout may predate a `trust-host`, and so have refused that host.
        if self.get_layout().host_keys == previous.host_keys { status } else { self.collect_status() }
    }

    /// Like [`Self::get_status`], but a host that had nothing pending in the last status keeps that report. It suits a
    /// summary at the end of a command, and no decision.
    pub fn get_cached_status(&self) -> ClusterStatus {
        let _scope = self.limit_status_scope(&BTreeSet::new());
        self.get_status()
    }

    /// Every host would send an outdated directory the layout with its report, and many reports would then be late.
    /// A change from one volume's directory outdates all the others.
    fn refresh_shared_layout(&self) {
        let layout = self.get_layout();
        let is_large = layout.has_added_volumes() || self.deployment().hosts.len() > MAX_LAYOUT_COPY_COUNT;
        let newer = is_large.then(|| self.hosts.fetch_acceptors_layout(&layout));
        // The files are a cache here, and a read-only directory must not fail `status`.
        newer.flatten().into_iter().for_each(|newer| drop(self.adopt_layout(newer)));
    }

    /// Makes [`Self::get_status`] ask only `hosts`, the acceptors, and the hosts that share an array with `hosts`.
    /// The other hosts keep their last reports, so the caller must change no array of theirs.
    fn limit_status_scope(&self, hosts: &BTreeSet<&str>) -> StatusScope<'_> {
        let layout = self.get_layout();
        let arrays = layout.arrays.iter().filter(|array| array.iter_hosts().any(|host| hosts.contains(host)));
        let peers = arrays.chain([layout.get_deciding_array().1]).flat_map(|array| array.iter_hosts());
        self.reports.lock().scope = Some(peers.chain(hosts.iter().copied()).map(str::to_owned).collect());
        StatusScope(&self.reports)
    }

    fn collect_status(&self) -> ClusterStatus {
        let sources = StatusSources {
            clients: self.hosts.create_clients(|_| true),
            own_host: None,
            reports: self.reports.clone(),
            layout: self.get_layout(),
        };
        let status = sources.collect_status(|reports| {
            for layout in reports.iter().filter_map(|report| report.newer_layout.as_ref()) {
                if layout.generation > self.get_layout().generation
                    && layout.validate().is_ok()
                    && self.hosts.keyring.verify_layout(layout).is_ok()
                {
                    // The files are a cache here, and a read-only directory must not fail `status`.
                    self.adopt_layout(layout.clone()).ok();
                }
            }
            self.get_layout()
        });
        self.hosts.restore_addresses(&self.layout.lock()).ok();
        let occupants =
            status.iter_members().filter(|member| status.arrays[member.array].find_standby(member).is_some());
        *self.standby_hosts.lock() = occupants.map(|member| (member.get_id(), member.host.clone())).collect();
        status
    }

    /// Returns the host that runs the slot: a standby's, or else the one of `layout`.
    fn get_current_host(&self, layout: &Layout, id: SlotId) -> String {
        self.standby_hosts.lock().get(&id).unwrap_or(&layout.get_member(id).host).clone()
    }

    pub fn wait_until_healthy(&self, timeout: Duration) -> Result<ClusterStatus> {
        self.wait_for_voters(timeout, &|_, _, _| (), |_| true)
    }

    fn wait_for_voters(
        &self,
        timeout: Duration,
        progress: Progress,
        filter: impl Fn(SlotId) -> bool,
    ) -> Result<ClusterStatus> {
        let (start, mut crash_loops) = (Instant::now(), CrashLoopMonitor::default());
        loop {
            let status = self.get_status();
            let members = || status.iter_members().filter(|member| filter(member.get_id()));
            let (voter_count, member_count) =
                (members().filter(|member| member.is_voter()).count(), members().count());
            progress("waiting for voters", voter_count as u64, member_count as u64);
            if voter_count == member_count {
                return Ok(status);
            }
            crash_loops.check_members(members())?;
            ensure!(
                start.elapsed() < timeout,
                "only {voter_count} of {member_count} members are voters after {timeout:?}; see `ramvault status`"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn adopt_layout(&self, layout: Arc<Layout>) -> Result<()> {
        let mut current = self.layout.lock();
        if !layout.is_newer_than(&current) {
            return Ok(());
        }
        self.hosts.keyring.set_host_keys(&layout.host_keys);
        *current = layout;
        save_layout(&self.hosts, &current)
    }
}

/// Ends a wait for members that keep failing to start.
#[derive(Default)]
struct CrashLoopMonitor {
    first_report: Option<Instant>,
}

impl CrashLoopMonitor {
    fn check_members<'a>(&mut self, mut members: impl Iterator<Item = &'a SlotStatus>) -> Result<()> {
        let Some((member, cause)) = members.find_map(|member| Some((member, member.find_start_failure()?)))
        else {
            self.first_report = None;
            return Ok(());
        };
        ensure!(
            self.first_report.get_or_insert_with(Instant::now).elapsed() < CRASH_LOOP_TIMEOUT,
            "{} on host {} does not start: {cause}",
            member.get_id(),
            member.host
        );
        Ok(())
    }
}

fn is_reachable(status: &ClusterStatus, host_name: &str) -> bool {
    status.hosts.iter().any(|host| host.name == host_name && host.error.is_none())
}

fn is_drained(status: &ClusterStatus, host_name: &str) -> bool {
    status.hosts.iter().any(|host| host.name == host_name && host.is_drained)
}

fn load_layout(directory: &ClusterDirectory) -> Result<Option<Layout>> {
    let path = directory.get_layout_path();
    if !path.exists() {
        return Ok(None);
    }
    let advice = "layout.json is unusable; delete it, and the next command takes the layout from the hosts";
    Layout::load(&path).context(advice).map(Some)
}

fn save_layout(hosts: &HostSet, layout: &Layout) -> Result<()> {
    hosts.save_addresses(layout)?;
    save_json_with_checksum(&hosts.directory.get_layout_path(), layout, 0o644)
}

/// Describes a host that holds nothing yet.
fn create_candidate(host: &HostConfig, available_bytes: u64) -> CandidateHost {
    CandidateHost {
        name: host.name.clone(),
        domain: host.domain.clone(),
        free_bytes: subtract_host_reserve(available_bytes)
            .min(host.get_memory_limit_bytes().unwrap_or(u64::MAX)),
        free_port_count: host.get_port_range().map_or(usize::MAX, |ports| ports.len()),
        enclave_count: 0,
        enclave_limit: None,
    }
}
