//! Starts the blank members of a new volume, in new enclaves or in those of other volumes.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ramvault_channel::ReleaseCertificate;

use super::slot::{Intent, SlotState};
use super::table::SlotTable;
use super::{HostedMember, Supervisor};
use crate::SlotId;
use crate::control::{InitialMember, InitialMemberEnclave};

pub(super) const BOOT_TIMEOUT: Duration = Duration::from_secs(60);

impl SlotTable {
    /// Ends the initial member that an interrupted `create` has left in the slot, which may belong in another enclave now.
    fn remove_initial_member(&mut self, id: SlotId) -> Result<()> {
        let mut members = self.slots.get(&id).into_iter().flat_map(|slot| &slot.members);
        ensure!(
            !self.leave_policies.contains_key(&id) && members.all(HostedMember::end_if_unassigned),
            "{id} belongs to another volume"
        );
        self.slots.remove(&id);
        Ok(())
    }

    /// Returns the listen address of the shared enclave that the layout has at `advertised_address`.
    fn find_open_enclave(&self, advertised_address: SocketAddr) -> Result<SocketAddr> {
        let is_open = |slot: &&SlotState| {
            slot.advertised_address == advertised_address
                && !slot.is_initial_member()
                && slot.get_target_member().is_some_and(|member| member.enclave.is_shared())
        };
        let slot = self.slots.values().find(is_open);
        Ok(slot.with_context(|| format!("no shared enclave runs at {advertised_address}"))?.listen_address)
    }
}

impl Supervisor {
    pub(crate) fn start_initial_members(
        &self,
        enclaves: &[InitialMemberEnclave],
        certificate: &ReleaseCertificate,
    ) -> Result<Vec<InitialMember>> {
        if self.shared.table.lock().generation.is_none() {
            let mut running = self.shared.monitor.list_enclaves();
            running.retain(|enclave| {
                !enclave.has_all_members() || enclave.list_members().iter().any(HostedMember::may_hold_shards)
            });
            let count = running.len();
            ensure!(count == 0, "the host runs {count} enclaves of a volume; `ramvault down` erases them");
        }
        for InitialMemberEnclave { slots, address, is_shared } in enclaves {
            let (Some(&first_id), mut table) = (slots.first(), self.shared.table.lock()) else { continue };
            slots.iter().try_for_each(|&id| table.remove_initial_member(id))?;
            let (listen_address, advertised_address) = match *address {
                Some(address) => (table.find_open_enclave(address)?, address),
                None => {
                    let first = self.get_reserved_slot(&mut table, first_id)?;
                    (first.listen_address, first.advertised_address)
                }
            };
            for &id in slots {
                let slot =
                    table.slots.entry(id).or_insert(SlotState::new(id, listen_address, advertised_address));
                slot.set_target(certificate, None, *is_shared);
            }
        }
        self.change_table(|_| ());
        let slots = Vec::from_iter(enclaves.iter().flat_map(|enclave| &enclave.slots).copied());
        self.shared.start_slots_in_parallel(&slots);
        let deadline = Instant::now() + BOOT_TIMEOUT;
        slots.iter().map(|&id| self.wait_for_initial_member(id, deadline)).collect()
    }

    /// Ends the initial members of a volume that was never created.
    pub(crate) fn stop_initial_members(&self) {
        self.change_table(|table| {
            let initial_members = table.slots.values_mut().filter(|slot| slot.is_initial_member());
            initial_members.for_each(|slot| slot.intent = Intent::Vacate);
        });
    }

    /// Waits out failed starts, unless they become a crash loop.
    fn wait_for_initial_member(&self, id: SlotId, deadline: Instant) -> Result<InitialMember> {
        let mut table = self.shared.table.lock();
        loop {
            ensure!(table.drain_margins.is_none(), "the host is drained");
            let slot =
                table.slots.get(&id).with_context(|| format!("the initial member of {id} was stopped"))?;
            // That of an interrupted `create` may not have been wiped yet.
            if let Some(member) = slot.get_target_member().filter(|member| !member.is_ending()) {
                let (member, address) = (member.clone(), slot.advertised_address);
                drop(table);
                let (boot_key, evidence) = member.wait_for_attestation(id, deadline)?;
                return Ok(InitialMember { slot: id, address, boot_key, evidence });
            }
            if let Some(cause) = table.get_crash_loop_cause(slot) {
                bail!("the enclave of {id} does not start: {cause}");
            }
            let is_late = self.shared.table_changed.wait_until(&mut table, deadline).timed_out();
            ensure!(!is_late, "the enclave of {id} did not start within {BOOT_TIMEOUT:?}");
        }
    }
}
