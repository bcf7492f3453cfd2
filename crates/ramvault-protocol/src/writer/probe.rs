//! What members tell a signer before it asks for anything. None of it fences the owner.

use super::ArrayWriter;
use super::link::Link;
use crate::{ArrayEvent, ArrayProbe, LifecycleHistory, SlotSet, Version};

impl ArrayWriter {
    pub(super) fn start_peer_check(&mut self) {
        self.has_peer_quorum.get_or_insert(false);
        self.links.iter_mut().for_each(|link| link.retry_now(self.now));
    }

    pub(super) fn find_version_5_voters(&self) -> SlotSet {
        self.select_slots(|link| link.presence.is_some_and(|presence| presence.has_peer_quorum.is_some()))
            .intersection(self.find_reachable_voters())
    }

    /// Whether a member's protocol version is still unknown, and its answer is not overdue.
    pub(super) fn is_first_answer_pending(&self) -> bool {
        self.iter_links().any(|(_, link)| {
            link.presence.is_none()
                && !link.is_version_1
                && !link.is_silent(self.now, self.config.stall_timeout)
        })
    }

    /// Whether a voter has no quorum of peers, and has not ruled out that the owner uses the array.
    fn may_owner_use_partition(&self) -> bool {
        let slots = self.select_slots(|link| {
            link.presence
                .is_some_and(|presence| presence.has_peer_quorum == Some(false) && !presence.lacks_quorum)
        });
        !slots.intersection(self.find_reachable_voters()).is_empty()
    }

    /// One member that reaches a read quorum can propose the record.
    fn update_peer_check(&mut self, veto_count: usize) {
        if self.has_peer_quorum == Some(false) && self.has_read_quorum() {
            let answers =
                Vec::from_iter(self.iter_links().filter_map(|(_, link)| link.presence?.has_peer_quorum));
            // Members below protocol version 5 never confirm it, and may be a read quorum by themselves.
            let is_unverifiable = answers.len() < veto_count
                && !self.may_owner_use_partition()
                && !self.is_first_answer_pending();
            self.has_peer_quorum = Some(answers.contains(&true) || is_unverifiable);
        }
    }

    /// Reports each change of the probe's result, once there is one.
    pub(super) fn update_probe(&mut self) {
        // No read quorum avoids this many members.
        let veto_count = self.geometry.loss_tolerance() + 1;
        self.update_peer_check(veto_count);
        let count_links = |predicate: fn(&Link) -> bool| self.select_slots(predicate).len();
        let is_reachable = self.has_read_quorum();
        let mut partitioned_slots =
            self.select_slots(|link| link.presence.is_some_and(|presence| presence.lacks_quorum));
        if self.may_owner_use_partition() {
            // They report a partition without asking the owner.
            partitioned_slots = partitioned_slots.difference(self.find_version_2_slots());
        }
        let probe = ArrayProbe {
            epoch: self.record.get_epoch(),
            is_reachable,
            is_partitioned: (!is_reachable || self.has_peer_quorum == Some(false))
                && partitioned_slots.len() >= veto_count,
            is_owner_connected: self.record.owner.is_some()
                && count_links(|link| link.presence.is_some_and(|presence| !presence.is_owner_connected))
                    < veto_count,
            is_owner_unreported: count_links(|link| link.is_version_1) > 0
                && count_links(|link| link.presence.is_some_and(|presence| presence.is_owner_connected)) == 0,
            has_peer_quorum: self.has_peer_quorum,
            lifecycle: self.record.lifecycle,
            history: self.record.history,
            label_check: self.describe_label_check(),
            has_committed_entry: self.record.start > Version(0)
                || count_links(|link| {
                    link.presence.is_some_and(|presence| presence.progress.commit > Version(0))
                }) > 0,
        };
        let has_import_proof = matches!(probe.history, LifecycleHistory::ImportFinished { .. })
            && self.describe_unavailability().is_lost();
        let has_result =
            probe.is_reachable || has_import_proof || probe.is_partitioned || self.reported_probe.is_some();
        if has_result && self.reported_probe.replace(probe) != Some(probe) {
            self.events.push_back(ArrayEvent::Probed(probe));
        }
    }
}
