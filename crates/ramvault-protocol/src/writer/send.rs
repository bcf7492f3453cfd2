//! Decides what each member is sent and when. Every message costs its receiver a wakeup, so only
//! what a caller waits for goes at once.

use super::ArrayWriter;
use super::link::Link;
use super::log::LogEntry;
use crate::backoff::{compute_backoff, find_earliest, is_due};
use crate::message::{Body, Write};
use crate::{Cap, Destination, Slot, SlotSet, Timestamp, Version};

/// The members that get entries and confirmation requests without delay.
#[derive(Clone, Copy)]
struct EagerSlots {
    entries: SlotSet,
    confirmations: SlotSet,
}

impl ArrayWriter {
    pub(super) fn send_writes(&mut self) {
        let eager = EagerSlots {
            entries: self.choose_voters(self.config.eager_count),
            confirmations: self.choose_voters(self.geometry.confirm_quorum()),
        };
        self.send_deadline = None;
        for slot in self.record.get_occupied_slots().iter() {
            let mut deadline = self.find_send_time(slot, eager);
            if is_due(deadline, self.now) {
                self.send_write(slot);
                deadline = self.find_send_time(slot, eager);
            }
            self.send_deadline = find_earliest([self.send_deadline, deadline]);
        }
        let recipients = self.iter_links().filter(|(_, link)| !self.is_stalled(link));
        let sent_to_all = recipients.map(|(_, link)| link.tally.sent_through).min().unwrap_or_default();
        self.log.release_parts(sent_to_all);
    }

    fn is_stalled(&self, link: &Link) -> bool {
        link.is_silent(self.now, self.config.stall_timeout.max(self.get_retry_timeout() * 2))
    }

    fn find_send_time(&self, slot: Slot, eager: EagerSlots) -> Option<Timestamp> {
        let link = &self.links[slot.index()];
        let retry_time = self.find_retry_time(link);
        if self.is_stalled(link) {
            return retry_time;
        }
        let tally = &link.tally;
        // Distinct delays keep the lazy members' large messages out of the same round.
        let lazy_delay = self.config.lazy_delay - self.config.lazy_delay / 32 * u32::from(slot.0);
        let delay = |is_eager: bool, since: Timestamp| if is_eager { since } else { since + lazy_delay };

        let first_unsent = self.log.find_index(tally.sent_through.next().max(self.log.get_tail_start()));
        // An entry without spares waits for every member.
        let is_eager =
            eager.entries.contains(slot) || self.log.tail.back().is_some_and(|entry| entry.omits_spares);
        let entry_time = first_unsent.map(|index| delay(is_eager, self.log.tail[index].created));
        let unsent_confirmation =
            self.waiters.confirmations.iter().find(|waiter| waiter.stamp > tally.sent_stamp);
        let confirmation_time =
            unsent_confirmation.map(|waiter| delay(eager.confirmations.contains(slot), waiter.requested));
        let resend_time = self.find_resend_range(link).or(self.find_spare_range(link)).map(|_| self.now);
        let notice_time = if tally.sent_commit == self.log.commit {
            (tally.sent_stable < self.log.stable)
                .then(|| link.last_send_time + self.config.stable_notice_delay)
        } else if self.waiters.stable.is_empty() {
            Some(link.last_send_time + self.config.notice_delay)
        } else {
            Some(self.now)
        };
        find_earliest([retry_time, entry_time, confirmation_time, resend_time, notice_time])
    }

    /// Returns when to ask again, if the writer still expects something of this member.
    fn find_retry_time(&self, link: &Link) -> Option<Timestamp> {
        let tally = &link.tally;
        let is_expected = link.awaiting_since.is_some()
            || tally.acknowledged_stamp < tally.sent_stamp
            || tally.last < tally.sent_through
            || tally.applied < tally.sent_commit
            || tally.protected < tally.sent_through && self.log.commit < tally.sent_through
            || tally.is_spare_memory_full
            || !link.is_voter
            || !self.waiters.stable.is_empty();
        // A read is not a send, and its answer deserves a whole timeout.
        let since = link.last_send_time.max(link.awaiting_since.unwrap_or_default());
        let retry_time =
            is_expected.then(|| since + compute_backoff(self.get_retry_timeout(), link.retry_count));
        link.early_retry_time.or(retry_time)
    }

    /// Returns the part of the member's reported gap that the tail covers. Its peers supply the rest.
    fn find_resend_range(&self, link: &Link) -> Option<(Version, Version)> {
        let (first, last) = link.tally.gap?;
        let (first, last) = (first.max(self.log.get_tail_start()), last.min(link.tally.sent_through));
        // Resending a part would not shrink the reported gap, and so would repeat forever.
        (first <= last && link.tally.gap?.0 == first).then_some((first, last))
    }

    fn send_write(&mut self, slot: Slot) {
        let link = &self.links[slot.index()];
        let is_retry = is_due(self.find_retry_time(link), self.now);
        let is_stalled = self.is_stalled(link);
        if is_stalled {
            // The member may have been replaced in a record that only its successor can report.
            self.send(Destination::Address(slot), Body::GetRecord);
            // It will ask for what it missed, at its own pace.
            let tally = &mut self.links[slot.index()].tally;
            tally.sent_through = tally.sent_through.max(self.log.commit);
            self.send_entries(slot, Version(1), Version(0));
        } else {
            if let Some((first, last)) = self.find_resend_range(link) {
                self.send_entries(slot, first, last);
                let tally = &mut self.links[slot.index()].tally;
                (tally.gap, tally.resend_stamp) = (None, tally.sent_stamp);
            }
            if let Some((first, last)) = self.find_spare_range(&self.links[slot.index()]) {
                self.send_spares(slot, first, last);
            }
            loop {
                let tally = &mut self.links[slot.index()].tally;
                tally.sent_through = tally.sent_through.max(self.log.get_tail_start().previous());
                let first = tally.sent_through.next();
                if self.send_entries(slot, first, self.log.assigned) >= self.log.assigned {
                    break;
                }
            }
        }
        let link = &mut self.links[slot.index()];
        link.retry_count = if is_retry { link.retry_count.saturating_add(1) } else { 0 };
        link.early_retry_time = None;
        link.last_send_time = self.now;
        link.record_request(self.now);
    }

    fn send_spares(&mut self, slot: Slot, mut first: Version, last: Version) {
        let entries = self.log.tail.iter_mut().filter(|entry| (first..=last).contains(&entry.source.version));
        entries.for_each(LogEntry::add_spares);
        while first <= last {
            first = self.send_entries(slot, first, last).next();
        }
        let tally = &mut self.links[slot.index()].tally;
        tally.spare_stamp = tally.sent_stamp;
    }

    /// Sends one message with the entries from `first` through at most `last`. Returns the version before
    /// the first that it left out.
    fn send_entries(&mut self, slot: Slot, first: Version, last: Version) -> Version {
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        let stamp = self.create_stamp();
        let tally = &mut self.links[slot.index()].tally;
        let start_index = self.log.find_index(first).unwrap_or(self.log.tail.len());
        for entry in self.log.tail.range(start_index..) {
            if entry.source.version > last
                || Cap::WriteBytes.mark_if(byte_count >= self.config.limits.message_bytes)
            {
                break;
            }
            let part = entry.get_part(slot);
            byte_count += part.shards.estimate_encoded_bytes();
            tally.sent_through = tally.sent_through.max(part.version);
            entries.push(part);
        }
        let (commit, stable, sent_through) = (self.log.commit, self.log.stable, tally.sent_through);
        (tally.sent_stamp, tally.sent_commit, tally.sent_stable) = (stamp, commit, stable);
        let end = entries.last().map_or(first.previous(), |entry| entry.version);
        self.send_to_slot(slot, Body::Write(Write { stamp, commit, stable, sent_through, entries }));
        end
    }
}
