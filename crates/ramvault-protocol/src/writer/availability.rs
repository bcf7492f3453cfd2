//! Tells whether enough voters answer, and if not, why.

use super::ArrayWriter;
use crate::message::Body;
use crate::{ArrayEvent, MemberStates, NodeKey, Segment, Slot, SlotSet, Timestamp, Unavailability, Version};

/// The second round shows that the first has had time for its answers, which replace any older `Presence`.
const CONFIRMING_INQUIRY_COUNT: u32 = 2;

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
    /// The rounds of `Inquire` to refilling members since the quorum was lost.
    inquiry_count: u32,
    inquiry_time: Timestamp,
    reported: Option<Unavailability>,
    reported_members: MemberStates,
    pub deadline: Option<Timestamp>,
}

impl Availability {
    pub fn record_blank(&mut self, key: NodeKey, now: Timestamp, segment: Segment) {
        if let Some(blank) = self.blanks.iter_mut().find(|blank| blank.key == key) {
            blank.received = Some((now, segment));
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

    fn count_reachable_voters(&self) -> usize {
        self.find_reachable_slots().intersection(self.select_slots(|link| link.is_voter)).len()
    }

    /// A write that starts with fewer voters could commit and then be unreadable.
    pub(super) fn has_read_quorum(&self) -> bool {
        self.count_reachable_voters() >= self.geometry.read_quorum()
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
            version_1: self.select_slots(|link| link.is_version_1),
            slot_count,
        }
    }

    pub(super) fn describe_unavailability(&self) -> Unavailability {
        let members = self.describe_members();
        // With fewer answers, a later record could have refilled the slot without this writer's knowledge.
        let is_record_current = members.voters.len() >= self.geometry.confirm_quorum();
        let vacant = if is_record_current { members.vacant } else { SlotSet::default() };
        // A joiner that has every range can become a voter without a read quorum.
        let unfilled =
            self.select_slots(|link| link.presence.is_some_and(|presence| presence.is_missing_ranges));
        let is_confirmed = self.availability.inquiry_count >= CONFIRMING_INQUIRY_COUNT;
        let stalled =
            if is_confirmed { members.refilling.intersection(unfilled) } else { SlotSet::default() };
        let lost_slots = members.blank.union(vacant).union(stalled);
        Unavailability { members, required_count: self.geometry.read_quorum() as u8, lost_slots }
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

    /// Asks the refilling members whether they still need ranges. Returns when to ask again.
    fn inquire_of_joiners(&mut self) -> Option<Timestamp> {
        let joiners = self.availability.reported_members.refilling;
        if joiners.is_empty() {
            return None;
        }
        if self.availability.inquiry_time <= self.now {
            self.availability.inquiry_time = self.now + self.config.stall_timeout;
            self.availability.inquiry_count = self.availability.inquiry_count.saturating_add(1);
            for slot in joiners.iter() {
                self.send_to_slot(slot, Body::Inquire { should_check_peers: false });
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
            (self.availability.quorum_lost_since, self.availability.inquiry_count) = (None, 0);
        } else {
            let report_time = *self.availability.quorum_lost_since.get_or_insert(self.now)
                + self.config.unreachable_timeout;
            if report_time <= self.now {
                deadline = self.inquire_of_joiners();
                cause = Some(self.describe_unavailability());
            } else {
                deadline = Some(report_time);
            }
        }
        self.availability.deadline = deadline;
        if cause != self.availability.reported {
            self.availability.reported = cause;
            self.events.push_back(ArrayEvent::Availability(cause.map_or(Ok(()), Err)));
        }
    }
}
