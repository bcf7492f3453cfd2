//! Checks before an attach that every label can be read.

use super::ArrayWriter;
use crate::backoff::{compute_backoff, find_earliest};
use crate::gather::Gather;
use crate::message::Body;
use crate::{LabelCheckReport, SectorIndex, ShardBatch, Slot, SlotSet, Timestamp, Version};

/// The owner is still serving, so few requests are open at a time.
const MAX_OPEN_CHECKS: usize = 8;

struct OpenCheck {
    gather: Gather,
    retry_time: Timestamp,
    retry_count: u32,
    unreadable_sector: Option<SectorIndex>,
}

/// Its answers are from different times, so it can only hold an attach back. It repeats a range until that passes.
#[derive(Default)]
pub(super) struct LabelCheck {
    next_sector: u32,
    open_checks: Vec<OpenCheck>,
}

impl ArrayWriter {
    /// A member of an earlier protocol version answers only the owner.
    fn find_older_slots(&self) -> SlotSet {
        self.select_slots(|link| {
            link.is_version_1 || link.presence.is_some_and(|presence| !presence.answers_label_checks)
        })
    }

    /// Whether the newer voters have too few cells for a label, and one of them may be able to fetch the others'.
    fn should_forward_checks(&self) -> bool {
        // Beside members of protocol version 1, the check also runs for an owner that is dead.
        let owner_sessions =
            self.select_slots(|link| link.presence.is_some_and(|presence| presence.is_owner_connected));
        let has_forwarder = !self.find_version_5_voters().is_empty();
        self.find_reachable_voters().difference(self.find_older_slots()).len() < self.geometry.data_count()
            && ((has_forwarder && !owner_sessions.is_empty()) || self.is_first_answer_pending())
    }

    /// A read quorum, or else every voter that can answer beside older members.
    fn count_required_answers(&self) -> usize {
        let (older_slots, quorum) = (self.find_older_slots(), self.geometry.read_quorum());
        if older_slots.is_empty() || !self.has_read_quorum() || self.should_forward_checks() {
            return quorum;
        }
        quorum.min(self.find_reachable_voters().difference(older_slots).len())
    }

    fn can_check_labels(&self) -> bool {
        self.count_required_answers() > 0
    }

    pub(super) fn describe_label_check(&self) -> Option<LabelCheckReport> {
        let check = self.label_check.as_ref()?;
        if !self.can_check_labels() {
            return Some(LabelCheckReport::default());
        }
        let open_count: usize = check.open_checks.iter().map(|open| open.gather.request.sectors.len()).sum();
        Some(LabelCheckReport {
            remaining_count: self.sector_count - check.next_sector + open_count as u32,
            unreadable_sector: check.open_checks.iter().find_map(|open| open.unreadable_sector),
        })
    }

    pub(super) fn drive_label_check(&mut self) {
        if !self.can_check_labels() {
            return;
        }
        let Some(mut check) = self.label_check.take() else { return };
        let geometry = self.geometry.get_label_geometry().unwrap_or(self.geometry);
        while check.open_checks.len() < MAX_OPEN_CHECKS && check.next_sector < self.sector_count {
            let sectors = (check.next_sector..self.sector_count).take(self.config.limits.fetch_sectors);
            check.next_sector += sectors.len() as u32;
            let gather =
                Gather::new(geometry, self.create_stamp(), Version(0), sectors.map(SectorIndex).collect());
            check.open_checks.push(OpenCheck {
                gather,
                retry_time: self.now,
                retry_count: 0,
                unreadable_sector: None,
            });
        }
        let required_count = self.count_required_answers();
        let slots = self.record.get_occupied_slots().difference(self.find_older_slots());
        let forwarders =
            Vec::from_iter(self.find_version_5_voters().iter().filter(|_| self.should_forward_checks()));
        for open in &mut check.open_checks {
            if open.retry_time <= self.now {
                // Members may have repaired their cells since, or the owner may have written the sector.
                if open.gather.get_answered_slots().len() >= required_count {
                    let sectors = open.gather.request.sectors.clone();
                    open.gather = Gather::new(geometry, self.create_stamp(), Version(0), sectors);
                }
                for slot in slots.difference(open.gather.get_answered_slots()).iter() {
                    self.send_to_slot(slot, Body::FetchLabels(open.gather.request.clone()));
                }
                // Each retry takes another forwarder, because one may be cut off from its peers.
                let older_slots = self.find_older_slots().difference(open.gather.get_answered_slots());
                let first_index = open.retry_count as usize % forwarders.len().max(1);
                for (slot, &forwarder) in older_slots.iter().zip(forwarders.iter().cycle().skip(first_index))
                {
                    self.send_to_slot(
                        forwarder,
                        Body::FetchPeerLabels { slot, fetch: open.gather.request.clone() },
                    );
                }
                open.retry_time = self.now + compute_backoff(self.get_stall_timeout(), open.retry_count);
                open.retry_count = open.retry_count.saturating_add(1);
            }
            self.send_deadline = find_earliest([self.send_deadline, Some(open.retry_time)]);
        }
        self.label_check = Some(check);
    }

    pub(super) fn handle_label_check_reply(&mut self, slot: Slot, request_id: u64, shards: ShardBatch) {
        let required_count = self.count_required_answers();
        let Some(check) = &mut self.label_check else { return };
        let position = check.open_checks.iter().position(|open| open.gather.request.request_id == request_id);
        let Some(position) = position else { return };
        let OpenCheck { gather, unreadable_sector, .. } = &mut check.open_checks[position];
        if !gather.add_reply(slot, shards) || gather.get_answered_slots().len() < required_count {
            return;
        }
        let code = self.label_code.as_mut().unwrap_or(&mut self.code);
        // Intact cells count whatever their versions, because the owner may be writing the sector.
        // With fewer answers than a label needs, any damage holds the attach back until it is repaired.
        let required_intact_count = self.geometry.data_count().min(gather.get_answered_slots().len());
        let is_unreadable = |&index: &usize| {
            gather.iter_replies().filter(|(_, shards)| shards.is_intact(index)).count()
                < required_intact_count
                && !gather.resolve(code, index).is_complete()
        };
        *unreadable_sector =
            (0..gather.request.sectors.len()).find(is_unreadable).map(|index| gather.request.sectors[index]);
        if unreadable_sector.is_none() {
            check.open_checks.remove(position);
        }
    }
}
