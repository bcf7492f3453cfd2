//! Decides whether a signer or a migration may need a volume. A missing answer never permits the erasure.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use ramvault::{Error, InvalidArgument, Volume, block_on};
use ramvault_protocol::{Epoch, Lifecycle};

use super::migration_record::names_volume;
use crate::cluster::{Cluster, POLL_INTERVAL};
use crate::status::MemberReport;
use crate::supervisor::OrphanedEnclave;
use crate::volume_identity::VolumeIdentity;
use crate::{
    ArrayStatus, ClusterDirectory, ClusterStatus, LOCAL_HOST_NAME, LifecycleState, LifecycleStatus,
    MemberState, SlotStatus, VolumeEntry,
};

/// How long members get to notice that a signer's connections have closed.
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const FORCE_HINT: &str = "nothing was erased. Pass --force to erase the volume anyway";

impl Cluster {
    /// Asks the members directly, because their hosts may be silent.
    pub(super) fn probe_lifecycle(&self, volume: &VolumeEntry) -> Result<Lifecycle> {
        let credential = self.load_credential()?;
        ensure!(
            credential.compute_volume_id().0 == volume.id,
            "the directory's credential is of another volume"
        );
        match block_on(Volume::probe(&credential, &self.get_layout().get_addresses(volume))) {
            Ok(_) => Ok(Lifecycle::Active),
            Err(Error::InvalidArgument(InvalidArgument::InactiveVolume { lifecycle })) => Ok(lifecycle),
            Err(error) => Err(error.into()),
        }
    }
}

/// One round of answers. For each array, it has the members that may be running, with their reports.
pub(super) struct Usage(Vec<Vec<Option<MemberReport>>>);

impl Usage {
    pub fn from_status(status: &ClusterStatus) -> Self {
        // A host that has a layout and no enclave for a slot may have lost track of one.
        let is_erased = |member: &SlotStatus| {
            let host = status.hosts.iter().find(|host| host.name == member.host);
            host.is_some_and(|host| host.error.is_none() && host.layout_generation.is_none())
                && member.pid.is_none()
                && member.crash_loop_cause.is_none()
        };
        let has_silent_host = status.hosts.iter().any(|host| host.error.is_some());
        let list_reports = |array: &ArrayStatus| {
            let has_shards = array.members.iter().any(|member| !is_erased(member) && !member.report.is_blank);
            // A blank enclave cannot answer for a member that may run elsewhere, even if the array seems lost.
            let may_hide_member = |report: &MemberReport| {
                report.is_blank
                    && (report.may_have_incumbent
                        || has_silent_host
                        || (has_shards && !report.is_incumbent_dead))
            };
            let get_report = |member: &SlotStatus| {
                (member.has_answered() && !may_hide_member(&member.report)).then(|| member.report.clone())
            };
            array.members.iter().filter(|member| !is_erased(member)).map(get_report).collect()
        };
        Self(status.arrays.iter().map(list_reports).collect())
    }

    pub fn from_enclaves(volume: &VolumeIdentity, enclaves: &[OrphanedEnclave]) -> Self {
        let list_reports = |(array, array_id)| {
            let silent = enclaves.iter().filter(|enclave| {
                enclave.statuses.is_none() && enclave.id.is_some_and(|id| id.array == array)
            });
            let statuses = enclaves.iter().flat_map(|enclave| enclave.statuses.iter().flatten());
            let answers = statuses.filter(|status| status.array_id == array_id);
            answers
                .map(|status| Some(MemberReport::from(status.clone())))
                .chain(silent.map(|_| None))
                .collect()
        };
        Self(volume.list_array_ids().into_iter().enumerate().map(list_reports).collect())
    }

    /// Returns the first result of `get_usage` that rules out a signer.
    pub fn wait_for_no_signer(
        volume: &VolumeIdentity,
        mut get_usage: impl FnMut() -> Result<Self>,
    ) -> Result<Self> {
        let start = Instant::now();
        loop {
            let usage = get_usage()?;
            let Some(refusal_reason) = usage.find_signer_refusal_reason(volume) else { return Ok(usage) };
            ensure!(start.elapsed() < DISCONNECT_TIMEOUT, "{refusal_reason}; {FORCE_HINT}");
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    pub fn get_max_epoch(&self) -> Epoch {
        self.iter_reports().map(|report| report.epoch).max().unwrap_or(0)
    }

    /// The target of an unfinished migration becomes active only by asking its source, so both are needed.
    pub fn check_no_migration(
        &self,
        volume: &VolumeIdentity,
        directory: &ClusterDirectory,
        probe_lifecycle: impl FnOnce() -> Result<Lifecycle>,
    ) -> Result<()> {
        let get_lifecycle = |reports: &Vec<Option<MemberReport>>| {
            reports
                .iter()
                .flatten()
                .filter(|report| report.lifecycle.is_some())
                .max_by_key(|report| report.segment)?
                .lifecycle
                .clone()
        };
        let mut lifecycles: Vec<LifecycleStatus> = self.0.iter().filter_map(get_lifecycle).collect();
        // Only an unsealed voter rules out a newer record. An array of too many blank enclaves is lost.
        let is_current = |report: &MemberReport| {
            report.lifecycle.is_some() && report.state != MemberState::Refilling && !report.is_sealed
        };
        if self.has_unproven_quorum(volume, is_current)
            && self.has_unproven_quorum(volume, |report| report.is_blank)
        {
            let lifecycle = probe_lifecycle().map_err(|error| {
                anyhow!("cannot tell whether a migration is unfinished: {error:#}; {FORCE_HINT}")
            })?;
            lifecycles.push(lifecycle.into());
        }
        let names_volume = |path: &Path| names_volume(path, &volume.list_array_ids());
        let is_finished = names_volume(&directory.get_migration_path())?;
        let is_needed = |lifecycle: &LifecycleStatus| {
            // The lost home of a replaced target stays importing.
            !is_finished && (lifecycle.state == LifecycleState::Importing || lifecycle.has_successor)
        };
        let started_path = directory.get_started_migration_path();
        // A local host that is down reports nothing.
        let is_source = self.iter_reports().any(|report| report.is_migration_source)
            || directory.has_host_migration(LOCAL_HOST_NAME, volume.arrays[0].genesis.compute_id());
        let cause = match lifecycles.into_iter().find(is_needed) {
            Some(lifecycle) => format!("the volume is {}", lifecycle.description),
            None if !is_finished && names_volume(&started_path)? => {
                format!("{} names the volume as a source", started_path.display())
            }
            None if !is_finished && is_source => {
                "a signer or a command has begun to migrate the volume".to_owned()
            }
            None => return Ok(()),
        };
        bail!(
            "{cause}, and the migration may be unfinished; nothing was erased. Run `migrate` until it succeeds, or \
             pass --force to erase the volume anyway"
        )
    }

    fn find_signer_refusal_reason(&self, volume: &VolumeIdentity) -> Option<&'static str> {
        if self.iter_reports().any(|report| report.is_signer_connected) {
            Some("a signer is connected to the volume")
        } else if self.has_unproven_quorum(volume, |_| true) {
            Some("too few members answer to tell whether a signer is connected")
        } else if self.has_unproven_quorum(volume, is_unused) {
            Some(
                "too few members have heard the last signer close the volume, so it may be paused or cut off. If it \
                 has ended, run `ramvault read --force 0` first",
            )
        } else {
            None
        }
    }

    /// Returns whether the cache array has a majority of members without a report that `is_proof`. Those could
    /// have replaced the others, and serve a signer.
    fn has_unproven_quorum(&self, volume: &VolumeIdentity, is_proof: fn(&MemberReport) -> bool) -> bool {
        volume.arrays.iter().zip(&self.0).filter(|(array, _)| array.is_cache).any(|(array, reports)| {
            let unproven = reports.iter().filter(|report| !report.as_ref().is_some_and(is_proof));
            unproven.count() >= array.genesis.geometry.majority_quorum()
        })
    }

    fn iter_reports(&self) -> impl Iterator<Item = &MemberReport> {
        self.0.iter().flatten().flatten()
    }
}

/// The end of a session proves nothing, because a proxy or a timeout also ends that of a running signer.
fn is_unused(report: &MemberReport) -> bool {
    let is_inactive =
        report.lifecycle.as_ref().is_some_and(|lifecycle| lifecycle.state != LifecycleState::Active);
    report.has_signer_detached || report.is_blank || is_inactive
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::load_json;

    #[test]
    fn a_missing_lifecycle_is_asked_for_and_never_assumed() {
        let directory =
            ClusterDirectory::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/release-0.3.0"));
        let layout: crate::Layout = load_json(&directory.get_layout_path()).unwrap();
        let volume = VolumeIdentity::from_layout(&layout);
        let check_usage = |lifecycle: Option<Lifecycle>, probed: Result<Lifecycle>| {
            let report = MemberReport { lifecycle: lifecycle.map(Into::into), ..MemberReport::default() };
            let usage = Usage(vec![vec![Some(report); 13]; volume.arrays.len()]);
            usage.check_no_migration(&volume, &directory, || probed).map_err(|error| error.to_string())
        };
        let retired = Lifecycle::Retired { successor: Some(ramvault_protocol::VolumeId(layout.volume_id)) };
        assert_eq!(check_usage(Some(Lifecycle::Active), Err(anyhow!("timeout"))), Ok(()));
        assert_eq!(check_usage(None, Ok(Lifecycle::Active)), Ok(()));
        assert!(check_usage(None, Ok(retired)).unwrap_err().contains("may be unfinished"));
        assert!(check_usage(None, Err(anyhow!("timeout"))).unwrap_err().contains("cannot tell"));
    }

    #[test]
    fn blank_standbys_do_not_answer_for_cut_off_members() {
        let directory =
            ClusterDirectory::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/release-0.3.0"));
        let volume = VolumeIdentity::from_layout(&load_json(&directory.get_layout_path()).unwrap());
        let is_permitted = |array_state: &str, has_signer_detached: bool| {
            let create_member = |slot: u8| {
                serde_json::json!({
                    "array": 0, "slot": slot, "host": "h0", "address": "127.0.0.1:1", "pid": 1, "release": 1,
                    "restart_count": 0, "resident_bytes": 0, "join_segments": vec![0; 13], "is_blank": slot < 4,
                    "may_have_incumbent": slot < 4, "has_signer_detached": has_signer_detached && slot >= 4,
                })
            };
            let members = Vec::from_iter((0..13).map(create_member));
            let array = serde_json::json!({"role": "home", "state": array_state, "loss_tolerance": -1, "members": members});
            let status =
                serde_json::json!({"capacity": 1, "hosts": [], "arrays": vec![array; volume.arrays.len()]});
            Usage::from_status(&serde_json::from_value(status).unwrap())
                .find_signer_refusal_reason(&volume)
                .is_none()
        };
        assert!(!is_permitted("unavailable", false), "four blank standbys ruled out a signer");
        assert!(is_permitted("unavailable", true) && !is_permitted("lost", false));
    }

    #[test]
    fn blank_and_sealed_members_prove_nothing() {
        let directory =
            ClusterDirectory::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/release-0.3.0"));
        let volume = VolumeIdentity::from_layout(&load_json(&directory.get_layout_path()).unwrap());
        let create_usage = |reports: &[&MemberReport]| {
            let reports = Vec::from_iter((0..13).map(|slot| reports.get(slot).copied().cloned()));
            Usage(vec![reports; volume.arrays.len()])
        };
        let voter = MemberReport {
            state: MemberState::Voter,
            lifecycle: Some(Lifecycle::Active.into()),
            ..MemberReport::default()
        };
        assert!(create_usage(&[&voter; 13]).find_signer_refusal_reason(&volume).is_some());
        let blank = MemberReport { state: MemberState::Refilling, is_blank: true, ..voter.clone() };
        let sealed = MemberReport { is_sealed: true, ..voter.clone() };
        let is_permitted = |reports: &[&MemberReport]| {
            create_usage(reports).check_no_migration(&volume, &directory, || bail!("timeout")).is_ok()
        };
        assert!(!is_permitted(&[&blank, &blank, &blank, &voter]) && !is_permitted(&[&sealed; 7]));
        assert!(!is_permitted(&[&voter; 6]) && is_permitted(&[&voter; 7]) && is_permitted(&[&blank; 13]));
    }
}
