//! Failure domains: no new member gives one more slots than the array can lose (`journal/failure-domains.md`).
//!
//! Hosts supply the domains. A host that lies can only endanger members that it could kill anyway.

use ramvault_codec::{Geometry, compute_digest};
use serde::{Deserialize, Serialize};

use crate::Slot;

/// The hash of a failure domain's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DomainId([u8; 8]);

impl DomainId {
    pub fn from_name(name: &str) -> Self {
        Self(*compute_digest(name.as_bytes()).first_chunk().expect("a digest has 32 bytes"))
    }
}

/// The domain of each slot's member. A vacant slot keeps that of its last member, so that its host can refill it.
///
/// It is no part of an `Occupancy`, because a member's domain can be renamed, and a changed occupancy retires it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotDomains(Vec<Option<DomainId>>);

impl SlotDomains {
    pub fn get_domain(&self, slot: Slot) -> Option<DomainId> {
        *self.0.get(slot.index())?
    }

    pub fn set_domain(&mut self, slot: Slot, domain: Option<DomainId>) {
        if self.get_domain(slot) != domain {
            self.0.resize(self.0.len().max(slot.index() + 1), None);
            self.0[slot.index()] = domain;
        }
    }

    /// Returns whether an enclave of `domain` may take `slot`. One without a domain, as in a local cluster, always may.
    pub(crate) fn has_capacity(&self, geometry: Geometry, slot: Slot, domain: Option<DomainId>) -> bool {
        domain.is_none()
            || domain == self.get_domain(slot)
            || self.0.iter().filter(|&&other| other == domain).count() < geometry.loss_tolerance()
    }
}
