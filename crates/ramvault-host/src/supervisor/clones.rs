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

    /// Starts a blank member for the slot at a new listen address, and returns the previous one, still
    /// running. Only an [`AddressTranslator`](super::AddressTranslator) can send the slot's traffic to the new one.
    pub fn replace_member(&self, id: SlotId) -> Result<HostedMember> {
        let (target, mut table) = (self.get_target(id)?, self.shared.table.lock());
        let reservation = self.reserve_port(&table)?;
        let slot = self.get_slot(&mut table, id)?;
        self.advertise_address(id, reservation.address())?;
        let previous = slot.members.pop().inspect(HostedMember::mark_as_clone);
        slot.listen_address = reservation.address();
        slot.set_target(&target.certificate, target.array, false);
        slot.omits_dead_members = true;
        table.add_reservation(reservation);
        drop(table);
        self.shared.start_slot(id);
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
        member.set_array(&array, None, None);
        // It listens before it reports its boot key. After a failure, `get_refusal` has the cause.
        member.wait_for_attestation(id, std::time::Instant::now() + super::BOOT_TIMEOUT).ok();
        Ok(member)
    }
}
