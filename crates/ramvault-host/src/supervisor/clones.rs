//! Second members for a slot, which only fault tests create. They are not restarted.

use std::sync::Arc;

use anyhow::{Context, Result};
use ramvault_channel::ReleaseCertificate;

use super::slot::Target;
use super::{HostedMember, Supervisor};
use crate::{Build, SlotId};

impl Supervisor {
    /// Starts a second, blank member for a slot, in an enclave and at an address of its own.
    pub fn start_clone(&self, id: SlotId) -> Result<HostedMember> {
        self.start_extra_member(id, &self.get_target(id)?.certificate)
    }

    /// Like [`Self::start_clone`], with any build, signed by any key.
    pub fn start_clone_with_build(&self, id: SlotId, build: &Build) -> Result<HostedMember> {
        self.directory.store_executable(build.executable())?;
        self.start_extra_member(id, build.certificate())
    }

    /// Starts blank members for the slots of this one's enclave at a new listen address, and returns its previous
    /// member, still running. Only an [`AddressTranslator`](super::AddressTranslator) can send their traffic there.
    pub fn replace_member(&self, id: SlotId) -> Result<HostedMember> {
        let mut table = self.shared.table.lock();
        let previous_address = self.get_slot(&mut table, id)?.listen_address;
        let slots = table.slots.values().filter(|slot| slot.listen_address == previous_address);
        let ids = Vec::from_iter(slots.map(|slot| slot.id));
        drop(table);
        let targets = ids.iter().map(|&id| self.get_target(id)).collect::<Result<Vec<_>>>()?;
        let mut table = self.shared.table.lock();
        let (reservation, mut previous) = (self.reserve_port(&table)?, None);
        self.advertise_address(ids[0], reservation.address())?;
        for (&other, target) in ids.iter().zip(targets) {
            let slot = self.get_slot(&mut table, other)?;
            let member = slot.members.pop().inspect(HostedMember::mark_as_clone);
            previous = previous.or(member.filter(|_| other == id));
            slot.listen_address = reservation.address();
            slot.set_target(&target.certificate, target.array, target.is_shared);
            slot.omits_dead_members = true;
        }
        table.add_reservation(reservation);
        drop(table);
        ids.into_iter().for_each(|id| self.shared.start_slot(id));
        previous.with_context(|| format!("{id} had no process"))
    }

    /// Returns the target for a member that starts beside the running one, and so is no sign of a loss.
    fn get_target(&self, id: SlotId) -> Result<Target> {
        let target = self.get_slot(&mut self.shared.table.lock(), id)?.get_target().cloned();
        let mut target = target.with_context(|| format!("{id} has no build"))?;
        if let Some((_, array)) = &mut target.array {
            let member = &mut Arc::make_mut(array).members[usize::from(id.slot)];
            (member.abandoned_join_segment, member.prefill) = (Some(u64::MAX), None);
        }
        Ok(target)
    }

    fn start_extra_member(&self, id: SlotId, certificate: &ReleaseCertificate) -> Result<HostedMember> {
        let (_, array) = self.get_target(id)?.array.with_context(|| format!("{id} has no array yet"))?;
        let reservation = self.reserve_port(&self.shared.table.lock())?;
        let member = self.shared.start_clone(id, reservation.address(), certificate)?;
        member.set_array(&array, None, None, None);
        // It listens before it reports its boot key. After a failure, `get_refusal` has the cause.
        member
            .wait_for_attestation(id, std::time::Instant::now() + super::initial_members::BOOT_TIMEOUT)
            .ok();
        Ok(member)
    }
}
