//! The failure domains of the simulated enclaves.

use std::time::Duration;

use ramvault_protocol::{DomainId, Release, Slot};

use super::{Cluster, NodeId};

fn create_domain_id(domain_index: usize) -> DomainId {
    DomainId::from_name(&domain_index.to_string())
}

impl Cluster {
    /// Moves a new enclave to another domain, or renames the domain of a member.
    pub fn set_domain(&mut self, id: NodeId, domain_index: usize) {
        self.set_domain_id(id, create_domain_id(domain_index));
    }

    /// Tells an enclave with a domain that its host has applied the layout of `generation`.
    pub fn set_layout_generation(&mut self, id: NodeId, generation: u64) {
        let domain = self.get_oracle(self.get_array(id)).domains[&id.get_key()].with_generation(generation);
        self.call_member(id, |member, now| member.set_domain(now, domain));
    }

    /// Gives a new enclave a host that grants leases. Other hosts are taken to have the newest layout, and to renew in time.
    pub fn enable_join_leases(&mut self, id: NodeId) {
        self.call_service(id, |service, _, _| service.set_lease_support(true));
    }

    /// `age` is the time since the host checked its layout.
    pub fn renew_join_lease(&mut self, id: NodeId, age: Duration) {
        self.call_service(id, |service, now, _| service.renew_join_lease(now, now.saturating_sub(age)));
    }

    pub fn needs_join_lease(&mut self, id: NodeId) -> bool {
        let mut needs_lease = false;
        self.call_service(id, |service, _, _| needs_lease = service.needs_join_lease());
        needs_lease
    }

    /// Tells the present members of `array` the lowest release of their hosts' layout.
    pub fn set_layout_release(&mut self, array: usize, release: Release) {
        for id in self.get_members(array) {
            self.call_service(id, |service, _, _| service.set_layout_release(release));
        }
    }

    /// Puts a new enclave into the domain of its slot. The initial members fill one domain after the other.
    pub(super) fn set_initial_domain(&mut self, id: NodeId, slot: Slot, release: Release) {
        // A release with protocol version 5 has no domains.
        let has_version_5 = !self.config.version_5_slots.is_empty() && release <= self.config.initial_release;
        if self.config.has_domains && !has_version_5 {
            let initial_domain = create_domain_id(slot.index() / self.config.geometry.loss_tolerance());
            let domain = self.get_record(self.get_array(id)).domains.get_domain(slot);
            self.set_domain_id(id, domain.unwrap_or(initial_domain));
        }
    }

    /// Returns whether the record has the domain of every slot, for which `create` waits.
    pub fn has_all_domains(&self, array: usize) -> bool {
        let record = self.get_record(array);
        (0..record.slots.len() as u8).all(|slot| record.domains.get_domain(Slot(slot)).is_some())
    }

    fn set_domain_id(&mut self, id: NodeId, domain: DomainId) {
        self.trace(format_args!("{} is in {domain:?}", self.nodes[id.0]));
        let (array, now) = (self.get_array(id), self.nodes[id.0].clock.get_time(self.now));
        self.arrays[array].oracle.domains.insert(id.get_key(), domain.with_generation(0));
        self.get_member_mut(id).0.set_domain(now, domain);
        self.schedule_timer(id);
    }
}
