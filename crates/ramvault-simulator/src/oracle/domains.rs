//! Checks the limit per failure domain by the enclaves' real domains, not by those in the record.

use ramvault_protocol::Record;

use super::ArrayOracle;

impl ArrayOracle {
    pub(super) fn check_domain_limit(&self, record: &Record) {
        for (slot, member) in record.iter_members() {
            let domain = self.domains.get(&member.key);
            let predecessor =
                self.records.iter().rev().find_map(|earlier| earlier.slots[slot.index()].member);
            if domain.is_some() && domain != predecessor.and_then(|other| self.domains.get(&other.key)) {
                let members =
                    record.iter_members().filter(|(_, other)| self.domains.get(&other.key) == domain);
                assert!(
                    members.count() <= self.geometry.loss_tolerance(),
                    "domain limit: {record:?} gives slot {slot} to the full {domain:?}"
                );
            }
        }
    }
}
