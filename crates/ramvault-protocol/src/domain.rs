//! Failure domains: no new member gives one more slots than the array can lose (`journal/failure-domains.md`).
//!
//! Hosts supply the domains. A host that lies can only endanger members that it could kill anyway.

use ramvault_codec::{Geometry, compute_digest};
use serde::{Deserialize, Serialize};

use crate::Slot;

/// A failure domain as one generation of the layout names it. Domains can be renamed and merged, so the names of two
/// generations may differ for one domain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DomainId {
    name_hash: [u8; 8],
    generation: u64,
}

impl DomainId {
    /// Returns the id for generation 0, which precedes every layout.
    pub fn from_name(name: &str) -> Self {
        let name_hash = *compute_digest(name.as_bytes()).first_chunk().expect("a digest has 32 bytes");
        Self { name_hash, generation: 0 }
    }

    /// `generation` is that of the newest layout that the enclave's host has applied.
    pub fn with_generation(self, generation: u64) -> Self {
        Self { generation, ..self }
    }

    pub fn has_same_name(self, other: Self) -> bool {
        self.name_hash == other.name_hash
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

    /// Has no effect if `slot` has a domain of that name, so a new layout changes no record.
    pub fn set_domain(&mut self, slot: Slot, domain: Option<DomainId>) {
        if !self.has_domain(slot, domain) {
            self.0.resize(self.0.len().max(slot.index() + 1), None);
            self.0[slot.index()] = domain;
        }
    }

    /// Keeps the slot's generation if that is later, because a restarted host names its domain before it has a layout.
    pub(crate) fn rename_domain(&mut self, slot: Slot, domain: DomainId) {
        let generation = self.get_domain(slot).map_or(0, |old| old.generation).max(domain.generation);
        self.set_domain(slot, Some(domain.with_generation(generation)));
    }

    /// Compares only the names.
    pub(crate) fn has_domain(&self, slot: Slot, domain: Option<DomainId>) -> bool {
        self.get_domain(slot).map(|own| own.name_hash) == domain.map(|other| other.name_hash)
    }

    /// Returns whether an enclave of `domain` may take `slot`. One without a domain, as in a local cluster, always may.
    pub(crate) fn has_capacity(&self, geometry: Geometry, slot: Slot, domain: Option<DomainId>) -> bool {
        let Some(domain) = domain.filter(|_| !self.has_domain(slot, domain)) else { return true };
        let others = self.0.iter().enumerate().filter(|&(index, _)| index != slot.index());
        let others = others.filter_map(|(_, other)| *other);
        // A slot that a later generation has placed may be in this domain under another name.
        others.clone().all(|other| other.generation <= domain.generation)
            && others.filter(|other| other.has_same_name(domain)).count() < geometry.loss_tolerance()
    }
}
