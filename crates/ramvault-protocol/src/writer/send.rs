//! Decides what each member is sent and when. Every message costs its receiver a wakeup, so only
//! what a caller waits for goes at once.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use super::link::Link;
use super::log::LogEntry;
use super::{ArrayWriter, EncodedEntry, PendingMessage};
use crate::backoff::{compute_backoff, find_earliest, is_due};
use crate::message::{Body, Entry, Write};
use crate::{Cap, Destination, Message, Slot, SlotSet, Timestamp, Version};

/// Returns the last multiple of half of `delay` that is at most `delay` after `send_time`. The writers of all homes
/// choose the same times, so their notices share a packet and a wakeup (`journal/shared-enclaves.md`).
fn align_notice_time(send_time: Timestamp, delay: Duration) -> Timestamp {
    let latest_time = send_time + delay;
    latest_time
        - Duration::from_nanos_u128(latest_time.as_nanos().checked_rem(delay.as_nanos() / 2).unwrap_or(0))
}

impl ArrayWriter {
    pub(super) fn send_writes(&mut self) {
        let confirmers = self.choose_voters(self.geometry.read_quorum());
        (self.send_deadline, self.log.flushed) = (None, self.log.assigned);
        for slot in self.record.get_occupied_slots().iter() {
            let mut deadline = self.find_send_time(slot, confirmers);
            if is_due(deadline, self.now) {
                self.send_write(slot);
                deadline = self.find_send_time(slot, confirmers);
            }
            self.send_deadline = find_earliest([self.send_deadline, deadline]);
        }
        let recipients = self.iter_links().filter(|(_, link)| !self.is_stalled(link));
        let sent_to_all = recipients.map(|(_, link)| link.tally.sent_through).min().unwrap_or_default();
        self.log.release_stripes(sent_to_all);
    }

    fn is_stalled(&self, link: &Link) -> bool {
        link.is_silent(self.now, self.get_stall_timeout())
    }

    fn find_send_time(&self, slot: Slot, confirmers: SlotSet) -> Option<Timestamp> {
        let link = &self.links[slot.index()];
        let retry_time = self.find_retry_time(link);
        if self.is_stalled(link) {
            return retry_time;
        }
        let tally = &link.tally;
        let has_entries =
            self.log.find_index(tally.sent_through.next().max(self.log.get_tail_start())).is_some()
                || self.find_resend_range(link).is_some()
                || self.iter_missing_spares(slot).next().is_some();
        if (has_entries && !tally.is_sealed) || self.needs_stable_notice(slot) {
            return Some(self.now);
        }
        // The other members are asked only if the `confirmers` are slow.
        let confirmation_delay =
            if confirmers.contains(slot) { Duration::ZERO } else { self.get_hedge_timeout() };
        let unsent_confirmation =
            self.waiters.confirmations.iter().find(|waiter| waiter.stamp > tally.sent_stamp);
        let confirmation_time = unsent_confirmation.map(|waiter| waiter.requested + confirmation_delay);
        let notice_time = if tally.sent_commit == self.log.commit {
            (tally.sent_stable < self.log.stable)
                .then(|| align_notice_time(link.last_send_time, self.config.stable_notice_delay))
        } else if self.waiters.stable.is_empty() {
            Some(align_notice_time(link.last_send_time, self.config.notice_delay))
        } else {
            Some(self.now)
        };
        find_earliest([retry_time, confirmation_time, notice_time])
    }

    /// Returns when to ask again, if the writer still expects something of this member.
    fn find_retry_time(&self, link: &Link) -> Option<Timestamp> {
        let tally = &link.tally;
        let is_expected = link.awaiting_since.is_some()
            || tally.acknowledged_stamp < tally.sent_stamp
            || tally.last < tally.sent_through
            || tally.applied < tally.sent_commit
            || tally.protected < tally.sent_through && self.log.commit < tally.sent_through
            // Each member sends the next record only once, unless it is asked.
            || tally.is_sealed
            || link.is_spare_memory_full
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
            self.send_message(slot, Vec::new(), SmallVec::new());
        } else if link.tally.is_sealed {
            // Entries would only queue ahead of their own resend (`journal/join-seal.md`).
            self.send_message(slot, Vec::new(), SmallVec::new());
        } else {
            if let Some((first, last)) = self.find_resend_range(link) {
                self.send_entries(slot, first, last);
                let tally = &mut self.links[slot.index()].tally;
                (tally.gap, tally.resend_stamp) = (None, tally.sent_stamp);
            }
            self.send_spares(slot);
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

    /// Sends one message with spares that `slot` lacks, if it lacks any. The rest follow its acknowledgment.
    fn send_spares(&mut self, slot: Slot) {
        let parts =
            self.iter_missing_spares(slot).map(|entry| Arc::new(entry.get_or_encode().encode_spares(slot)));
        let entries = Vec::from_iter(self.fill_message(parts, |part| part.shards.estimate_encoded_bytes()));
        if !entries.is_empty() {
            self.links[slot.index()].tally.spare_stamp = self.send_message(slot, entries, SmallVec::new());
        }
    }

    /// Sends one message with the entries from `first` through at most `last`. Returns the version before
    /// the first that it left out.
    fn send_entries(&mut self, slot: Slot, first: Version, last: Version) -> Version {
        let entries = self.log.iter_range(first, last).map(LogEntry::get_or_encode);
        let entries = self.fill_message(entries, |entry| entry.estimate_part_bytes(slot));
        let end = entries.last().map_or(first.previous(), EncodedEntry::get_version);
        self.send_message(slot, Vec::new(), entries);
        end
    }

    fn fill_message<T>(
        &self,
        mut parts: impl Iterator<Item = T>,
        count_bytes: impl Fn(&T) -> usize,
    ) -> SmallVec<[T; 2]> {
        let (mut entries, mut byte_count) = (SmallVec::new(), 0);
        while !Cap::WriteBytes.mark_if(byte_count >= self.config.limits.message_bytes)
            && let Some(part) = parts.next()
        {
            byte_count += count_bytes(&part);
            entries.push(part);
        }
        entries
    }

    /// Returns the message's stamp. At most one of `spares` and `entries` has items.
    fn send_message(
        &mut self,
        slot: Slot,
        spares: Vec<Arc<Entry>>,
        entries: SmallVec<[EncodedEntry; 2]>,
    ) -> u64 {
        let stamp = self.create_stamp();
        let tally = &mut self.links[slot.index()].tally;
        let last = entries.last().map(EncodedEntry::get_version).or(spares.last().map(|entry| entry.version));
        tally.sent_through = tally.sent_through.max(last.unwrap_or_default());
        let (commit, stable, sent_through) = (self.log.commit, self.log.stable, tally.sent_through);
        (tally.sent_stamp, tally.sent_commit, tally.sent_stable) = (stamp, commit, stable);
        if let Some(destination) = self.record.get_destination(slot) {
            let write = Write { stamp, commit, stable, sent_through, entries: spares, is_version_5: false };
            let head = Message { segment: self.record.segment, body: Body::Write(write) };
            self.outbox.push_back((destination, PendingMessage { head, entries, slot }));
        }
        stamp
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notices_share_their_times_and_are_never_later_than_their_delay() {
        let align = |send_ms, delay_ms| {
            align_notice_time(Duration::from_millis(send_ms), Duration::from_millis(delay_ms))
        };
        assert_eq!([100, 101, 109, 110].map(|send_ms| align(send_ms, 20).as_millis()), [120, 120, 120, 130]);
        assert_eq!(align(7, 0), Duration::from_millis(7));
    }
}
