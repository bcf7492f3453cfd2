//! Admits one `create` at a time. A command claims every host before it starts an initial member on any.

use std::time::Instant;

use anyhow::{Result, ensure};
use ramvault_protocol::Lease;

use super::Service;
use crate::control::LEASE_DURATION;

#[derive(Default)]
pub(super) struct Creation {
    /// The id of the last command that claimed the host, and its lease.
    claim: Option<(u64, Lease<Instant>)>,
    /// The command whose initial members wait for a layout with their volume.
    pub initial_member_owner: Option<u64>,
}

impl Creation {
    /// Refuses a command that has lost its claim, and one without an id while a claim is being renewed.
    pub fn check_claim(&self, creation_id: Option<u64>) -> Result<()> {
        match creation_id {
            Some(id) => ensure!(
                self.claim.is_some_and(|(owner, _)| owner == id),
                "another `create` has taken the host over, or the host has restarted or got a new layout"
            ),
            None => ensure!(
                self.claim.is_none_or(|(_, lease)| !lease.is_valid(Instant::now())),
                "another `create` is using the host; if it was interrupted, try again in {LEASE_DURATION:?}"
            ),
        }
        Ok(())
    }
}

/// The caller of each method holds `change_lock`, except that a renewal must not wait for initial members to start.
impl Service {
    pub(super) fn renew_claim(&self, creation_id: u64) -> bool {
        let mut creation = self.creation.lock();
        let claim = creation.claim.as_mut().filter(|(owner, _)| *owner == creation_id);
        claim.map(|(_, lease)| *lease = Lease::new(Instant::now(), LEASE_DURATION)).is_some()
    }

    /// Every new layout ends the claim, so the command's initial members are for the generation after `base_generation`.
    pub(super) fn claim_host(&self, creation_id: u64, base_generation: Option<u64>) -> Result<()> {
        let generation = self.get_layout().map(|layout| layout.generation);
        ensure!(
            generation.is_none() || base_generation.is_some(),
            "the host already serves a volume; `create --hosts-from` adds another"
        );
        ensure!(generation == base_generation, "another command changed the layout; run this one again");
        let mut creation = self.creation.lock();
        creation.check_claim(None)?;
        if creation.initial_member_owner.take().is_some() {
            self.supervisor.stop_initial_members();
        }
        creation.claim = Some((creation_id, Lease::new(Instant::now(), LEASE_DURATION)));
        Ok(())
    }

    pub(super) fn release_host(&self, creation_id: u64) {
        self.release_memory_claim(creation_id);
        let mut creation = self.creation.lock();
        let is_owner = creation.claim.take_if(|(owner, _)| *owner == creation_id).is_some();
        if is_owner && creation.initial_member_owner.take_if(|owner| *owner == creation_id).is_some() {
            self.supervisor.stop_initial_members();
        }
    }

    pub(super) fn admit_initial_members(&self, creation_id: u64) -> Result<()> {
        let mut creation = self.creation.lock();
        creation.check_claim(Some(creation_id))?;
        creation.initial_member_owner = Some(creation_id);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_expired_claim_admits_others_and_a_replaced_one_fences_its_command() {
        let mut creation = Creation {
            claim: Some((1, Lease::new(Instant::now() - LEASE_DURATION, LEASE_DURATION))),
            initial_member_owner: None,
        };
        assert!(creation.check_claim(None).is_ok() && creation.check_claim(Some(1)).is_ok());
        creation.claim = Some((2, Lease::new(Instant::now() + LEASE_DURATION, LEASE_DURATION)));
        assert!(creation.check_claim(None).is_err() && creation.check_claim(Some(1)).is_err());
        assert!(creation.check_claim(Some(2)).is_ok());
    }
}
