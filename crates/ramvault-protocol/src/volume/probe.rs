//! The check before an attach: a standby must not fence a signer that reaches more arrays than it does.

use super::attach::Purpose;
use super::{ArrayName, UnavailableCause, VolumeState, VolumeStatus};
use crate::message::OwnerQuery;
use crate::{ArrayCommand, ArrayProbe, Epoch, LabelCheckReport, Lifecycle, RESTORE_OBJECTION, Slot};

/// What a signer can learn of a volume without fencing its owner.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ProbeReport {
    /// The epoch of the last signer that attached, or 0.
    pub epoch: Epoch,
    /// Whether that signer still has its sessions.
    pub is_signer_connected: bool,
    /// The homes that are lost, whose members lack a quorum among themselves, or that the connected signer misses too.
    pub unavailable_arrays: Vec<ArrayName>,
}

impl<C> VolumeState<C> {
    pub(super) fn handle_probe(&mut self, array: usize, probe: ArrayProbe) {
        let previous = self.arrays[array].probe.replace(probe);
        self.attach.has_query_started |= probe.is_owner_report_pending;
        self.observe_owner();
        self.continue_label_check(array, previous.and_then(|probe| probe.label_check), probe.label_check);
        // An import may have ended since, so an attach leaves that refusal to the members.
        let is_refused = match self.attach.purpose {
            Purpose::Attach => probe.lifecycle.is_retired(),
            Purpose::Probe => probe.is_reachable && probe.lifecycle != Lifecycle::Active,
            Purpose::Survey => false,
        };
        if is_refused {
            return self.handle_inactive_array(array, probe.lifecycle);
        }
        // Another signer has attached since the check, so the check starts again with that owner.
        if self.attach.first_array == Some(array)
            && self.attach.requested_epoch.take_if(|epoch| *epoch <= probe.epoch).is_some()
        {
            self.attach.first_array = None;
        }
        if self.needs_takeover_checks() && !std::mem::replace(&mut self.attach.has_takeover_checks, true) {
            self.commands.extend((0..self.layout.home_count()).map(|home| (home, ArrayCommand::CheckPeers)));
        }
        if self.needs_owner_report() && !std::mem::replace(&mut self.attach.has_queried_owner, true) {
            self.commands.push_back((self.layout.cache_array(), ArrayCommand::QueryOwner));
        }
        self.finish_probe_if_complete();
    }

    fn needs_takeover_checks(&self) -> bool {
        self.attach.purpose != Purpose::Survey && self.needs_owner_report() && self.is_signer_connected()
    }

    fn needs_owner_report(&self) -> bool {
        self.attach.standby.is_none() && self.may_have_live_owner()
    }

    /// The connected signer can use a home whose members do not reach each other, but no successor can attach it.
    fn is_peer_check_pending(&self, array: usize) -> bool {
        array != self.layout.cache_array()
            && self.attach.has_takeover_checks
            && self.is_signer_connected()
            && self.arrays[array].probe.is_none_or(|probe| probe.has_peer_quorum != Some(true))
    }

    /// A report lists each home that the owner cannot use, and the cache array while the owner is restoring. It adds
    /// `array_count + home` for each home of which the owner has bodies in memory, which older releases ignore.
    pub(super) fn handle_owner_report(&mut self, unavailable_arrays: &[u32]) {
        let array_count = self.arrays.len();
        self.attach.is_owner_restoring = unavailable_arrays.contains(&(self.layout.cache_array() as u32));
        for home in 0..self.layout.home_count() {
            self.arrays[home].is_missed_by_owner = unavailable_arrays.contains(&(home as u32));
            self.arrays[home].has_copies_at_owner =
                unavailable_arrays.contains(&((array_count + home) as u32));
        }
        self.finish_probe_if_complete();
    }

    /// The owner's side. An idle signer would not notice a silent home, so each query also tests the homes.
    pub(super) fn answer_standby(&mut self, array: usize, slot: Slot, query: OwnerQuery) {
        // A successor could not finish the activation or the retirement, which outlasts a home's outage.
        if self.lifecycle_change.is_some() {
            return;
        }
        let is_restoring = |array| self.is_restoring(array) && self.has_restorable_bodies(array);
        if array != self.layout.cache_array() {
            let unavailable_arrays = Vec::from_iter(is_restoring(array).then_some(RESTORE_OBJECTION));
            return self
                .commands
                .push_back((array, ArrayCommand::ReportToStandby { slot, query, unavailable_arrays }));
        }
        let should_wait = (0..self.arrays.len())
            .any(|other| is_restoring(other) || (self.is_restoring(other) && self.can_finish_restore(other)));
        let mut unavailable_arrays = Vec::new();
        for home in 0..self.layout.home_count() {
            if self.check_availability(home).is_err() {
                unavailable_arrays.push(home as u32);
            }
            // Whatever this signer knows of the home. The standby's own probe is the fresh test of its quorum.
            if self.has_restorable_bodies(home) {
                unavailable_arrays.push((self.arrays.len() + home) as u32);
            }
            if self.arrays[home].is_attached && self.arrays[home].confirmations.get_open_count() == 0 {
                self.request_quorum_confirmation(home);
            }
        }
        // The cache array's own index asks the standby to wait. One of release 0.3.0 ignores it.
        if should_wait {
            unavailable_arrays.push(self.layout.cache_array() as u32);
        }
        self.commands.push_back((array, ArrayCommand::ReportToStandby { slot, query, unavailable_arrays }));
    }

    /// Whether `array` answers, or will once the joiners of its majority seal have refilled.
    fn can_finish_restore(&self, array: usize) -> bool {
        self.arrays[array].unavailability.is_none_or(|cause| {
            let answering_slots =
                cause.members.voters.union(cause.members.refilling).difference(cause.lost_slots);
            answering_slots.len() >= cause.required_count.into()
        })
    }

    /// An unreadable label fails the attach, and the connected signer may have the only copy of that line.
    fn is_label_check_pending(&self, array: usize) -> bool {
        array == self.layout.cache_array()
            && self.attach.purpose != Purpose::Probe
            && self.attach.standby.is_none()
            && self.is_signer_connected()
            && self.arrays[array]
                .probe
                .and_then(|probe| probe.label_check)
                .is_none_or(|check| check.remaining_count > 0)
    }

    fn continue_label_check(
        &mut self,
        array: usize,
        previous: Option<LabelCheckReport>,
        current: Option<LabelCheckReport>,
    ) {
        if current.is_none() && self.is_label_check_pending(array) {
            self.commands.push_back((array, ArrayCommand::CheckLabels));
        }
        if previous
            .zip(current)
            .is_some_and(|(previous, current)| current.remaining_count < previous.remaining_count)
        {
            self.extend_migration_deadline();
        }
    }

    /// Whether the owner may have the only copy of an array: it is restoring one, or has bodies of a home that shows
    /// this attach no quorum.
    pub(super) fn has_owner_objection(&self) -> bool {
        let needs_copies = |home: usize| {
            let state = &self.arrays[home];
            state.has_copies_at_owner
                && !state.probe.is_some_and(|probe| probe.is_reachable)
                && !self.is_permanently_unavailable(home)
        };
        self.may_have_live_owner()
            && (self.attach.is_owner_restoring
                || (self.attach.purpose != Purpose::Probe && (0..self.layout.home_count()).any(needs_copies)))
    }

    pub(super) fn find_objecting_owner(&self, array: usize) -> Option<UnavailableCause> {
        let is_waiting = array == self.layout.cache_array() && self.attach.first_array.is_none();
        (is_waiting && self.has_owner_objection()).then_some(UnavailableCause::RestoringSigner)
    }

    /// Returns the line that holds the attach back.
    pub(super) fn find_unreadable_line(&self, array: usize) -> Option<UnavailableCause> {
        let line = self.arrays[array].probe?.label_check?.unreadable_sector?;
        (self.attach.first_array.is_none() && self.is_label_check_pending(array))
            .then_some(UnavailableCause::UnreadableLine { index: line.0 })
    }

    pub(super) fn is_reachable(&self, array: usize) -> bool {
        self.arrays[array].probe.is_some_and(|probe| probe.is_reachable)
            && !self.is_label_check_pending(array)
            && !self.is_peer_check_pending(array)
            && !self.is_activation_pending(array)
    }

    /// A home that still imports refuses the attach, and the connected signer may be the one that is activating it.
    fn is_activation_pending(&self, array: usize) -> bool {
        self.is_importing(array) && self.is_signer_connected()
    }

    fn is_importing(&self, array: usize) -> bool {
        self.attach.purpose == Purpose::Attach
            && self.arrays[array]
                .probe
                .is_some_and(|probe| matches!(probe.lifecycle, Lifecycle::Importing { .. }))
    }

    /// Returns true if the members' answers or the owner's show that no other signer can use `array` either.
    pub(super) fn is_out_of_service(&self, array: usize) -> bool {
        let state = &self.arrays[array];
        let is_cut_off = state.probe.is_some_and(|probe| probe.is_partitioned);
        state.unavailability.is_some_and(|cause| cause.is_lost())
            // An owner that is activating the array sends no report.
            || state.is_missed_by_owner
            || (is_cut_off && !self.is_activation_pending(array))
    }

    fn get_cache_probe(&self) -> Option<ArrayProbe> {
        self.arrays[self.layout.cache_array()].probe.filter(|probe| probe.is_reachable)
    }

    fn is_signer_connected(&self) -> bool {
        self.get_cache_probe().is_some_and(|probe| probe.is_owner_connected)
    }

    /// Unlike `is_signer_connected`, it includes an owner that has yet to reach the joiners of a majority seal.
    fn may_have_live_owner(&self) -> bool {
        self.get_cache_probe().is_some_and(|probe| !probe.is_owner_absent)
    }

    /// Returns an array that holds the attach back.
    pub(super) fn find_unreachable_array(&self) -> Option<usize> {
        let cache = self.layout.cache_array();
        if !self.is_reachable(cache)
            || self.is_importing(cache)
            || self.is_awaiting_owner_exit()
            || (self.may_have_live_owner()
                && (!self.config.may_fence_signer || self.is_owner_report_pending()))
            || (self.may_have_live_owner() && self.attach.is_owner_restoring)
        {
            return Some(cache);
        }
        let needs_all_arrays = self.attach.purpose == Purpose::Probe || self.is_signer_connected();
        (0..cache)
            .find(|&array| needs_all_arrays && !self.is_reachable(array) && !self.is_out_of_service(array))
            .or_else(|| self.has_owner_objection().then_some(cache))
    }

    pub(super) fn is_owner_report_pending(&self) -> bool {
        self.get_cache_probe().is_some_and(|probe| probe.is_owner_report_pending)
    }

    pub(super) fn finish_probe_if_complete(&mut self) {
        let cache = self.layout.cache_array();
        let is_probing = self.status == VolumeStatus::Attaching
            && self.attach.first_array.is_none()
            && self.attach.purpose != Purpose::Survey;
        if is_probing && let Err(cause) = self.check_backup_policy() {
            return self.fail_volume(cause.into());
        }
        // A request for ownership could arrive just after the activation of this array, and before that of the homes.
        // A standby waits for a connected importer, whose cutover retires the source before it activates this volume.
        if is_probing && self.is_importing(cache) && !self.is_awaiting_owner_exit() {
            self.commands.push_back((cache, ArrayCommand::CheckLifecycle));
        }
        if !is_probing || self.find_unreachable_array().is_some() {
            return;
        }
        let epoch = self.get_cache_probe().unwrap_or_default().epoch;
        if self.attach.purpose == Purpose::Probe {
            let unavailable_arrays = (0..self.arrays.len()).filter(|&array| !self.is_reachable(array));
            self.status = VolumeStatus::Probed(ProbeReport {
                epoch,
                is_signer_connected: self.is_signer_connected(),
                unavailable_arrays: unavailable_arrays
                    .map(|array| self.layout.get_array_name(array))
                    .collect(),
            });
            return;
        }
        let min_epoch = epoch.saturating_add(1);
        (self.attach.first_array, self.attach.requested_epoch) = (Some(cache), Some(min_epoch));
        self.commands.push_back((cache, ArrayCommand::AttachFirst { min_epoch }));
    }
}
