//! Checks before an attach that every label can be read.

use super::ArrayWriter;
use super::headers::decrypt_header;
use crate::backoff::{RetryTimer, find_earliest};
use crate::gather::Gather;
use crate::message::Body;
use crate::{LabelCheckReport, SectorIndex, ShardBatch, Slot, Version};

/// The owner is still serving, so few requests are open at a time.
const MAX_OPEN_CHECKS: usize = 8;

struct OpenCheck {
    gather: Gather,
    timer: RetryTimer,
    unreadable_sector: Option<SectorIndex>,
}

/// Its answers are from different times, so it can only hold an attach back. It repeats a range until that passes.
#[derive(Default)]
pub(super) struct LabelCheck {
    next_sector: u32,
    open_checks: Vec<OpenCheck>,
}

impl ArrayWriter {
    pub(super) fn describe_label_check(&self) -> Option<LabelCheckReport> {
        let check = self.label_check.as_ref()?;
        let open_count: usize = check.open_checks.iter().map(|open| open.gather.request.sectors.len()).sum();
        Some(LabelCheckReport {
            remaining_count: self.sector_count - check.next_sector + open_count as u32,
            unreadable_sector: check.open_checks.iter().find_map(|open| open.unreadable_sector),
        })
    }

    pub(super) fn restart_label_check(&mut self) {
        if let Some(check) = &mut self.label_check {
            *check = LabelCheck::default();
        }
    }

    pub(super) fn drive_label_check(&mut self) {
        let geometry = self.geometry.get_label_geometry().unwrap_or(self.geometry);
        let Some(mut check) = self.label_check.take() else { return };
        while check.open_checks.len() < MAX_OPEN_CHECKS && check.next_sector < self.sector_count {
            let sectors = (check.next_sector..self.sector_count).take(self.config.limits.fetch_sectors);
            check.next_sector += sectors.len() as u32;
            let gather =
                Gather::new(geometry, self.create_stamp(), Version(0), sectors.map(SectorIndex).collect());
            check.open_checks.push(OpenCheck {
                gather,
                timer: RetryTimer::new(self.now),
                unreadable_sector: None,
            });
        }
        let slots = self.record.get_occupied_slots();
        for open in &mut check.open_checks {
            if open.timer.deadline() <= self.now {
                // Members may have repaired their cells since, or the owner may have written the sector.
                if open.gather.has_quorum() {
                    let sectors = open.gather.request.sectors.clone();
                    open.gather = Gather::new(geometry, self.create_stamp(), Version(0), sectors);
                }
                for slot in slots.difference(open.gather.get_answered_slots()).iter() {
                    self.send_to_slot(slot, Body::FetchLabels(open.gather.request.clone()));
                }
                open.timer.record_attempt(self.now, self.get_stall_timeout());
            }
            self.send_deadline = find_earliest([self.send_deadline, Some(open.timer.deadline())]);
        }
        self.label_check = Some(check);
    }

    pub(super) fn handle_label_check_reply(&mut self, slot: Slot, request_id: u64, shards: ShardBatch) {
        let Some(check) = &mut self.label_check else { return };
        let code = self.label_code.as_mut().unwrap_or(&mut self.code);
        let position = check.open_checks.iter().position(|open| open.gather.request.request_id == request_id);
        let Some(position) = position else { return };
        let OpenCheck { gather, unreadable_sector, .. } = &mut check.open_checks[position];
        if !gather.add_reply(slot, shards) || !gather.has_quorum() {
            return;
        }
        // Intact cells count whatever their versions, because the owner may be writing the sector.
        let is_unreadable = |&index: &usize| {
            gather.iter_replies().filter(|(_, shards)| shards.is_intact(index)).count()
                < self.geometry.data_count()
                && decrypt_header(&self.encoder.header_cipher, gather, index).is_none()
                && !gather.resolve(code, index).is_complete()
        };
        *unreadable_sector =
            (0..gather.request.sectors.len()).find(is_unreadable).map(|index| gather.request.sectors[index]);
        if unreadable_sector.is_none() {
            check.open_checks.remove(position);
        }
    }
}
