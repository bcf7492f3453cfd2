//! What members tell a signer before it asks for anything. None of it fences the owner.

use std::sync::Arc;

use super::ArrayWriter;
use crate::message::Body;
use crate::volume::{BackupRecord, CopyTargetRecord};
use crate::{ArrayEvent, ArrayProbe, Slot, SlotSet};

impl ArrayWriter {
    pub(super) fn start_peer_check(&mut self) {
        self.has_peer_quorum.get_or_insert(false);
        self.links.iter_mut().for_each(|link| link.retry_now(self.now));
    }

    /// One member that reaches a read quorum can propose the record.
    fn update_peer_check(&mut self) {
        if self.has_peer_quorum == Some(false) && self.has_read_quorum() {
            let linked_slots = self.select_slots(|link| {
                link.presence.is_some_and(|presence| presence.has_peer_quorum == Some(true))
            });
            self.has_peer_quorum = Some(!linked_slots.is_empty());
        }
    }

    fn find_ownerless_slots(&self) -> SlotSet {
        self.select_slots(|link| link.presence.is_some_and(|presence| !presence.is_owner_connected))
    }

    /// Fewer members prove nothing: the joiners of a majority seal have never had a session with the owner.
    pub(super) fn is_owner_absent(&self) -> bool {
        self.record.owner.is_none()
            || self.find_ownerless_slots().intersection(self.find_reachable_voters()).len()
                >= self.geometry.read_quorum()
    }

    /// Members of an older protocol version cannot tell, and an owner beside them counts as detached.
    fn may_owner_return(&self) -> bool {
        let count_answers = |expected| {
            self.select_slots(|link| {
                link.presence.is_some_and(|presence| presence.has_owner_detached == Some(expected))
            })
            .len()
        };
        self.record.owner.is_some()
            && self.is_owner_absent()
            && count_answers(true) == 0
            && count_answers(false) >= self.geometry.read_quorum()
    }

    pub(super) fn handle_backup_record(&mut self, record: Arc<BackupRecord>) {
        if !self.is_attached() && record.supersedes(self.backup_record.as_deref()) {
            self.backup_record = Some(Arc::clone(&record));
            self.events.push_back(ArrayEvent::BackupRecord(record));
        }
    }

    pub(super) fn send_backup_record(&mut self, slot: Slot) {
        if let Some(record) = self.backup_record.clone().filter(|_| self.is_attached()) {
            self.send_to_slot(slot, Body::BackupRecord(record));
        }
    }

    pub(super) fn handle_copy_target_record(&mut self, record: Arc<CopyTargetRecord>) {
        if record.supersedes(self.copy_target_record.as_deref()) {
            self.copy_target_record = Some(Arc::clone(&record));
            self.events.push_back(ArrayEvent::CopyTargetRecord(record));
        }
    }

    pub(super) fn send_copy_target_record(&mut self, slot: Slot) {
        if let Some(record) = self.copy_target_record.clone().filter(|_| self.is_attached()) {
            self.send_to_slot(slot, Body::CopyTargetRecord(record));
        }
    }

    /// Reports each change of the probe's result, once there is one.
    pub(super) fn update_probe(&mut self) {
        // No read quorum avoids this many members.
        let veto_count = self.geometry.loss_tolerance() + 1;
        self.update_peer_check();
        let ownerless_slots = self.find_ownerless_slots();
        let is_reachable = self.has_read_quorum();
        let partitioned_slots =
            self.select_slots(|link| link.presence.is_some_and(|presence| presence.lacks_quorum));
        let probe = ArrayProbe {
            epoch: self.record.get_epoch(),
            is_reachable,
            is_partitioned: (!is_reachable || self.has_peer_quorum == Some(false))
                && partitioned_slots.len() >= veto_count,
            is_owner_connected: self.record.owner.is_some() && ownerless_slots.len() < veto_count,
            is_owner_absent: self.is_owner_absent(),
            may_owner_return: self.may_owner_return(),
            is_owner_report_pending: self.get_report_deadline().is_some(),
            has_peer_quorum: self.has_peer_quorum,
            lifecycle: self.record.lifecycle,
            format: self.record.format,
            label_check: self.describe_label_check(),
        };
        let has_result = probe.is_reachable || probe.is_partitioned || self.reported_probe.is_some();
        if has_result && self.reported_probe.replace(probe) != Some(probe) {
            self.events.push_back(ArrayEvent::Probed(probe));
        }
    }
}
