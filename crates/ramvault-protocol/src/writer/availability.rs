//! Tells whether enough voters answer, and if not, why.

use super::ArrayWriter;
use crate::backoff::find_earliest;
use crate::message::{Body, HeaderCoverage};
use crate::{
    ArrayEvent, Destination, MemberStates, NodeKey, RecordFormat, Segment, Slot, SlotSet, Timestamp,
    Unavailability, Version,
};

/// The first round's answers may have waited in a buffer. The second starts a whole `stall_timeout` later.
const CONFIRMING_ROUND_COUNT: u32 = 2;

/// Rounds of `Inquire` that test whether `slots` are all without a voter at one time, in the newest record.
struct LossCheck {
    segment: Segment,
    slots: SlotSet,
    /// The slots that have answered in the open round.
    answered: SlotSet,
    round_count: u32,
}

/// The last enclave of a slot that answered that no record lists it.
struct BlankAnswer {
    slot: Slot,
    key: NodeKey,
    /// When it answered, and the segment that both sides knew then.
    received: Option<(Timestamp, Segment)>,
}

#[derive(Default)]
pub(super) struct Availability {
    /// At most one per slot.
    blanks: Vec<BlankAnswer>,
    quorum_lost_since: Option<Timestamp>,
    /// The version that the oldest `WaitStable` waits for, and since when.
    stable_wait: Option<(Version, Timestamp)>,
    loss_check: Option<LossCheck>,
    inquiry_time: Timestamp,
    reported: Option<Unavailability>,
    pub reported_members: MemberStates,
    pub deadline: Option<Timestamp>,
}

impl Availability {
    pub fn record_blank(&mut self, key: NodeKey, now: Timestamp, segment: Segment) {
        if let Some(blank) = self.blanks.iter_mut().find(|blank| blank.key == key) {
            blank.received = Some((now, segment));
            let slot = blank.slot;
            self.record_inquiry_answer(slot);
        }
    }

    pub fn record_inquiry_answer(&mut self, slot: Slot) {
        if let Some(check) = &mut self.loss_check {
            check.answered.insert(slot);
        }
    }
}

impl ArrayWriter {
    /// Call before a `Blank` message from `key`, with the slot that its session names. The message has none.
    pub fn record_assigned_slot(&mut self, key: NodeKey, slot: Slot) {
        if slot.index() < self.links.len() {
            self.availability.blanks.retain(|blank| blank.slot != slot && blank.key != key);
            self.availability.blanks.push(BlankAnswer { slot, key, received: None });
        }
    }

    fn find_reachable_slots(&self) -> SlotSet {
        self.select_slots(|link| {
            link.has_answered && !link.is_silent(self.now, self.config.unreachable_timeout)
        })
    }

    pub(super) fn find_reachable_voters(&self) -> SlotSet {
        self.find_reachable_slots().intersection(self.select_slots(|link| link.is_voter))
    }

    /// A write that starts with fewer voters could commit and then be unreadable.
    pub(super) fn has_read_quorum(&self) -> bool {
        self.find_reachable_voters().len() >= self.geometry.read_quorum()
    }

    /// In format 5, an unknown coverage may be that of a member that drops headers. In format 6 it is only silence.
    fn needs_backfill(&self) -> bool {
        let has_coverage = |coverage| self.iter_links().any(|(_, link)| link.header_coverage == coverage);
        has_coverage(HeaderCoverage::Partial)
            && (self.record.format >= RecordFormat::V6 || !has_coverage(HeaderCoverage::Unknown))
    }

    /// A refilling member has every header of the few shards that it has.
    fn count_complete_voters(&self) -> usize {
        self.select_slots(|link| link.is_voter && link.header_coverage == HeaderCoverage::Complete).len()
    }

    fn describe_members(&self) -> MemberStates {
        let (config, slot_count) = (&self.config, self.links.len() as u8);
        let reachable = self.find_reachable_slots();
        let voters = reachable.intersection(self.select_slots(|link| link.is_voter));
        let is_current = |(time, segment): (Timestamp, Segment)| {
            self.now < time + config.unreachable_timeout && segment == self.record.segment
        };
        let blanks = self.availability.blanks.iter().filter(|blank| blank.received.is_some_and(is_current));
        let blank = blanks.map(|blank| blank.slot).collect::<SlotSet>().difference(reachable);
        let overdue_wait =
            self.availability.stable_wait.filter(|(_, since)| *since + config.stall_timeout <= self.now);
        let awaited_version = overdue_wait.map_or(Version(0), |(version, _)| version.min(self.log.commit));
        let late = self.select_slots(|link| {
            link.is_silent(self.now, config.stall_timeout) || link.tally.applied < awaited_version
        });
        let slots: SlotSet = (0..slot_count).map(Slot).collect();
        MemberStates {
            voters,
            refilling: reachable.difference(voters),
            blank,
            vacant: slots.difference(self.record.get_occupied_slots()).difference(blank),
            late: late.intersection(voters),
            has_headerless_sectors: self.needs_backfill(),
            has_header_quorum: self.count_complete_voters() >= self.geometry.read_quorum(),
            is_spare_memory_full: self.is_spare_memory_full(),
            slot_count,
        }
    }

    /// Returns the slots that cannot vote without a refill, by answers that may be from different times.
    fn find_unfilled_slots(&self, members: MemberStates) -> SlotSet {
        let stalled =
            self.select_slots(|link| link.presence.is_some_and(|presence| presence.is_missing_ranges));
        members.blank.union(members.vacant).union(members.refilling.intersection(stalled))
    }

    fn is_check_current(&self, check: &LossCheck, members: MemberStates) -> bool {
        check.segment == self.record.segment
            && check.slots.difference(self.find_unfilled_slots(members)).is_empty()
    }

    pub(super) fn describe_unavailability(&self) -> Unavailability {
        let members = self.describe_members();
        let is_confirmed = self.availability.loss_check.as_ref().is_some_and(|check| {
            check.round_count >= CONFIRMING_ROUND_COUNT && self.is_check_current(check, members)
        });
        let lost_slots = if is_confirmed { self.find_unfilled_slots(members) } else { SlotSet::default() };
        // The first seal of a new array sets the format, also if that is a majority seal.
        let has_majority_seal = self.record.format >= RecordFormat::V6 || self.record.segment == Segment(0);
        let required_count = self.geometry.read_quorum() as u8;
        let seal_count =
            if has_majority_seal { self.geometry.majority_quorum() as u8 } else { required_count };
        Unavailability { members, required_count, lost_slots, seal_count }
    }

    fn report_members(&mut self) {
        let awaited_version = self.waiters.stable.front().map(|(version, _)| *version);
        if awaited_version != self.availability.stable_wait.map(|(version, _)| version) {
            self.availability.stable_wait = awaited_version.map(|version| (version, self.now));
        }
        let members = self.describe_members();
        if members != std::mem::replace(&mut self.availability.reported_members, members) {
            self.events.push_back(ArrayEvent::Members(members));
        }
    }

    /// Ends the open round if it has its answers, or starts a check if too many slots seem unfilled.
    fn advance_loss_check(&mut self, members: MemberStates) {
        let check = self.availability.loss_check.take().filter(|check| self.is_check_current(check, members));
        let Some(mut check) = check else {
            let (segment, slots) = (self.record.segment, self.find_unfilled_slots(members));
            let check = LossCheck { segment, slots, answered: SlotSet::default(), round_count: 0 };
            self.availability.loss_check = (slots.len() > self.geometry.loss_tolerance()).then_some(check);
            return;
        };
        // With more silent slots, a later record could have refilled these on other machines.
        let is_record_current = check.answered.intersection(members.voters).len()
            >= self.geometry.blocking_quorum()
            || check.answered.len() >= self.geometry.read_quorum()
            || self.record.get_occupied_slots().difference(check.answered).is_empty();
        if is_record_current && check.slots.difference(members.vacant).difference(check.answered).is_empty() {
            (check.answered, check.round_count) = (SlotSet::default(), check.round_count.saturating_add(1));
        }
        self.availability.loss_check = Some(check);
    }

    /// Runs while the read quorum is missing. Returns when to run again.
    fn check_for_loss(&mut self) -> Option<Timestamp> {
        let members = self.availability.reported_members;
        if members.blank.union(members.vacant).union(members.refilling).len()
            <= self.geometry.loss_tolerance()
        {
            self.availability.loss_check = None;
            return None;
        }
        if self.availability.inquiry_time <= self.now {
            self.availability.inquiry_time = self.now + self.config.stall_timeout;
            self.advance_loss_check(members);
            let inquiry = Body::Inquire { should_check_peers: false };
            for slot in members.voters.union(members.refilling).iter() {
                self.send_to_slot(slot, inquiry.clone());
            }
            for slot in members.blank.iter() {
                self.send(Destination::Address(slot), inquiry.clone());
            }
        }
        Some(self.availability.inquiry_time)
    }

    /// A lost read quorum is reported only after `unreachable_timeout`, so that a seal or a reconnection
    /// refuses no operation.
    pub(super) fn update_availability(&mut self) {
        self.report_members();
        let (mut cause, mut deadline) = (None, None);
        if self.availability.reported_members.voters.len() >= self.geometry.read_quorum() {
            (self.availability.quorum_lost_since, self.availability.loss_check) = (None, None);
        } else {
            let report_time = *self.availability.quorum_lost_since.get_or_insert(self.now)
                + self.config.unreachable_timeout;
            deadline = self.check_for_loss();
            if report_time <= self.now {
                cause = Some(self.describe_unavailability());
            } else {
                deadline = find_earliest([deadline, Some(report_time)]);
            }
        }
        self.availability.deadline = deadline;
        if cause != self.availability.reported {
            self.availability.reported = cause;
            self.events.push_back(ArrayEvent::Availability(cause.map_or(Ok(()), Err)));
        }
    }
}
