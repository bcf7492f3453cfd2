//! What permits a seal by fewer than a read quorum, and the record that it proposes (journal/majority-seal.md).

use super::proposal_reasons::ProbeResult;
use crate::member::Member;
use crate::member::evidence::MajorityProof;
use crate::{Lease, Record, RecordFormat, RecoverError, RecoverOrder, Release, SlotSet, Timestamp, Version};

/// A [`RecoverOrder`] for the current segment.
pub(super) struct RecoveryRequest {
    dead_slots: SlotSet,
    lease: Lease,
    /// When the first of the consecutive orders arrived.
    since: Timestamp,
}

impl Member {
    /// The caller has checked the control key's signature. A later order replaces `order`.
    pub fn request_recovery(&mut self, now: Timestamp, order: &RecoverOrder) -> Result<(), RecoverError> {
        self.now = now;
        if order.array_id != self.array_id {
            return Err(RecoverError::WrongArray { expected: self.array_id, actual: order.array_id });
        }
        if order.segment != self.record.segment {
            return Err(RecoverError::WrongSegment { expected: self.record.segment, actual: order.segment });
        }
        if !self.supports_majority_seal() {
            return Err(RecoverError::Unsupported);
        }
        let &(_, challenge) = (order.challenges.iter())
            .find(|&&(key, challenge)| key == self.identity.key && challenge <= now)
            .ok_or(RecoverError::NoChallenge)?;
        let lease = Lease::new(challenge, RecoverOrder::LIFETIME);
        if !lease.is_valid(now) {
            return Err(RecoverError::Expired { age: now - challenge });
        }
        let find_slot = |&key| self.record.find_slot(key).ok_or(RecoverError::UnknownMember { key });
        let dead_slots = order.dead_keys.iter().map(find_slot).collect::<Result<_, _>>()?;
        let earlier = self.seal.reasons.recovery.take().filter(|request| request.lease.is_valid(now));
        let since = earlier.map_or(now, |request| request.since);
        self.seal.reasons.recovery = Some(RecoveryRequest { dead_slots, lease, since });
        self.add_request();
        Ok(())
    }

    /// Returns the format of a next record that has `min_release`. Members of this member's release have its protocol
    /// version, and `min_release` keeps earlier releases from joining.
    pub(super) fn choose_record_format(&self, min_release: Release) -> RecordFormat {
        let is_upgraded = self.has_only_own_release(&self.record) && min_release == self.identity.release;
        if is_upgraded { RecordFormat::V6 } else { self.record.format }
    }

    pub(in crate::member) fn has_only_own_release(&self, record: &Record) -> bool {
        record.iter_members().all(|(_, member)| member.release == self.identity.release)
    }

    pub(in crate::member) fn supports_majority_seal(&self) -> bool {
        self.choose_record_format(self.record.min_release) >= RecordFormat::V6
    }

    /// Whether this is a cache array that protocol version 5 may write.
    pub(in crate::member) fn admits_headerless_lines(&self) -> bool {
        self.record.format == RecordFormat::V5
            && !self.geometry.has_spares()
            && !self.supports_majority_seal()
    }

    /// Whether a member may lack a line without a header. In format 6, a majority seal could then lose that line, which
    /// could hide any sector. A line that every member has decodes from any majority.
    pub(super) fn has_unstable_headerless_line(&self) -> bool {
        self.admits_headerless_lines()
            && self.sequence.stable() < self.record.start.max(self.replication.get_last_headerless_version())
    }

    /// Whether this member has not seen every entry through the next record's `start`.
    pub(super) fn may_miss_headerless_line(&self, start: Version) -> bool {
        self.admits_headerless_lines() && self.sequence.frontier() < start
    }

    /// Returns the slots whose members a majority seal may remove. With spares it loses every sector at rest, so
    /// only an operator may decide that.
    fn list_removable_slots(&self) -> SlotSet {
        let request = self.seal.reasons.recovery.as_ref().filter(|request| request.lease.is_valid(self.now));
        let ordered_slots = request.map(|request| request.dead_slots).unwrap_or_default();
        if self.geometry.has_spares() {
            ordered_slots
        } else {
            ordered_slots.union(self.seal.reasons.exited_slots)
        }
    }

    /// A lost line without a header could hide any sector, so no signer attaches until the owner has overwritten it.
    /// An owner of version 5 would also acknowledge an open one. Otherwise the seal waits for the missing members.
    /// Only members of release 0.4.0 commit such a line in format 6.
    pub(in crate::member) fn may_lose_headerless_write(&self, version: Version) -> bool {
        self.geometry.has_spares()
            || version <= self.record.start
            || (version <= self.sequence.commit() && self.replication.is_owner_connected())
    }

    pub(super) fn find_majority_proof(&self, probe: &ProbeResult) -> Option<MajorityProof> {
        let (voters, answered, removable) = (probe.voters, probe.answered, self.list_removable_slots());
        MajorityProof::find(self.geometry, &self.record, voters, answered, removable)
            .filter(|_| self.supports_majority_seal())
            .filter(|proof| proof.kept_slots().difference(self.list_slow_slots()).is_empty())
    }

    /// Returns true while the seal of a home would list a candidate that has sent nothing since the order. A dead one
    /// would block the refill until a second order, and a live one has shards that the seal must not omit.
    fn awaits_filled_candidate(&self) -> bool {
        let reasons = &self.seal.reasons;
        self.geometry.has_spares()
            && reasons
                .recovery
                .as_ref()
                .is_some_and(|request| reasons.has_silent_candidate(request.since, self.now))
    }

    /// Returns true if `probe` permits a majority seal, and that would change a slot or unseal this member.
    pub(super) fn needs_majority_seal(&self, probe: &ProbeResult) -> bool {
        let changes_slot =
            |proof| self.create_majority_record(self.record.start, &proof).slots != self.record.slots;
        probe.has_waited
            && !self.awaits_filled_candidate()
            && self.find_majority_proof(probe).is_some_and(|proof| self.is_sealed() || changes_slot(proof))
    }

    /// Changes only slots. Every other request waits for a read quorum, which a signer needs anyway.
    pub(super) fn create_majority_record(&self, start: Version, proof: &MajorityProof) -> Record {
        let (segment, format) =
            (self.record.segment.next(), self.choose_record_format(self.record.min_release));
        let mut record = Record {
            segment,
            start,
            swapped_slot: None,
            format,
            majority_segment: segment,
            ..Record::clone(&self.record)
        };
        proof.vacate_slots(&mut record);
        // Without spares, a majority decodes every sector.
        for (slot, joiner, domain) in self.seal.reasons.iter_joiners(self.now, self.geometry.has_spares()) {
            if record.slots[slot.index()].member.is_none()
                && record.find_slot(joiner.key).is_none()
                && self.claim_domain(&mut record, slot, domain)
            {
                record.replace_member(slot, Some(joiner));
            }
        }
        record
    }
}
