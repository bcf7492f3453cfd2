//! A member's side of the limit per failure domain: it keeps its own domain in the record, and admits new members.

use crate::member::Member;
use crate::member::seal::ProbeResult;
use crate::{DomainId, Record, RecordFormat, Slot, SlotDomains, Timestamp};

impl Member {
    /// Sets the failure domain of this enclave's host, also after each new layout. A voter then asks for a record that
    /// lists its name.
    pub fn set_domain(&mut self, now: Timestamp, domain: DomainId) {
        (self.now, self.membership.domain) = (now, Some(domain));
        self.request_domain_update();
    }

    /// Call it after the domain or the record has changed.
    pub(super) fn request_domain_update(&mut self) {
        let is_needed = self.is_listed()
            && self.may_list_domains(&self.record)
            && self.membership.domain.is_some()
            && !self.record.domains.has_domain(self.slot, self.membership.domain);
        self.set_domain_update(is_needed);
    }

    /// A member of protocol version 5, of this record or of `next`, would pass `next` on without its domains.
    fn may_list_domains(&self, next: &Record) -> bool {
        next.format >= RecordFormat::V6
            || (self.has_only_own_release(&self.record) && self.has_only_own_release(next))
    }

    pub(in crate::member) fn has_domain_capacity(&self, slot: Slot, domain: Option<DomainId>) -> bool {
        self.record.domains.has_capacity(self.geometry, slot, domain)
    }

    /// Returns whether the record shows if `domain` has capacity for `slot`. It lists no domain beside a member of protocol
    /// version 5, nor that of a member that has been silent since.
    pub(in crate::member) fn can_check_domain(&self, slot: Slot, domain: DomainId) -> bool {
        let (domains, slots) = (&self.record.domains, (0..self.record.slots.len() as u8).map(Slot));
        domains.has_domain(slot, Some(domain))
            || slots.filter(|&other| other != slot).all(|other| domains.get_domain(other).is_some())
    }

    /// Returns whether the voters check this enclave's domain, or it replaces a member of its own host.
    pub(crate) fn is_domain_limit_ensured(&self) -> bool {
        self.membership.domain.is_some_and(|domain| self.can_check_domain(self.slot, domain))
            || self.has_seen_incumbent_exit()
    }

    /// Returns the time of the last input.
    pub(crate) fn get_time(&self) -> Timestamp {
        self.now
    }

    /// Returns whether the voters refuse this joiner or candidate because of its domain.
    pub(in crate::member) fn is_domain_full(&self) -> bool {
        !self.is_listed() && !self.has_domain_capacity(self.slot, self.membership.domain)
    }

    /// Gives `slot` of the next `record` to `domain` and returns true, unless that is full. The earlier changes of
    /// `record` count, so that several joiners cannot take the same capacity.
    pub(in crate::member) fn claim_domain(
        &self,
        record: &mut Record,
        slot: Slot,
        domain: Option<DomainId>,
    ) -> bool {
        let has_capacity = record.domains.has_capacity(self.geometry, slot, domain);
        if has_capacity {
            record.domains.set_domain(slot, domain);
        }
        has_capacity
    }

    /// Copies the domains of the promises to the next `record`, whose slots and format must
    /// be final. The limit does not apply to a promise: its member is there already, as after a merge of two domains.
    pub(in crate::member) fn update_domains(&self, record: &mut Record, probe: &ProbeResult) {
        for (slot, member) in self.record.iter_members() {
            if let Some(domain) = probe.domains.get_domain(slot)
                && record.find_slot(member.key).is_some()
            {
                record.domains.rename_domain(slot, domain);
            }
        }
        if !self.may_list_domains(record) {
            record.domains = SlotDomains::default();
        }
    }
}
