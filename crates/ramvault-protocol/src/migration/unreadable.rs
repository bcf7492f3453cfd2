//! Collects the sectors that one pass cannot read from the source.

use super::{Environment, Failure, Migration, MigrationError, Result, Step};
use crate::volume::{ArrayName, LostSector, SectorValue};

pub(super) struct UnreadableSectors<C> {
    pub sectors: Vec<u64>,
    /// The least final one. An operator gives sectors up because of corruption or a loss, so neither may stand for
    /// another array's silence.
    cause: Option<C>,
    /// The signer may have written a sector since it was given up, so the silence of its home must not lose it.
    is_online: bool,
    /// Whether a backup replaces the sectors that are unreadable for good, which then need not be listed.
    pub has_backup: bool,
}

impl<C> UnreadableSectors<C> {
    pub fn new(is_online: bool) -> Self {
        Self { sectors: Vec::new(), cause: None, is_online, has_backup: false }
    }

    /// Returns the value that the target must have, or adds `sector` and returns `None`.
    pub fn check_read<E: Environment<Error = C>>(
        &mut self,
        migration: &Migration,
        step: Step,
        sector: u64,
        result: std::result::Result<SectorValue, C>,
    ) -> Result<Option<SectorValue>, E> {
        let Err(cause) = result else { return Ok(result.ok()) };
        let failure = E::classify_error(&cause);
        if matches!(failure, Failure::Rejected | Failure::LostArray(ArrayName::Cache)) {
            return Err(migration.create_error::<E>(&migration.source, step, cause));
        }
        if let Some(value) = failure.get_lost_value() {
            return Ok(Some(value));
        }
        let may_give_up = if self.is_online { failure.is_sector_loss() } else { failure.get_finality() > 0 };
        let is_replaced = self.has_backup && failure.is_sector_loss();
        if is_replaced || may_give_up && migration.discarded_sectors.contains(&sector) {
            return Ok(Some(LostSector { sector, version: None }.to_value()));
        }
        self.sectors.push(sector);
        if self
            .cause
            .as_ref()
            .is_none_or(|first| failure.get_finality() < E::classify_error(first).get_finality())
        {
            self.cause = Some(cause);
        }
        Ok(None)
    }

    /// Lists no sector after an overload or the silence of the cache array, which fail readable ones too.
    pub fn into_result<E: Environment<Error = C>>(mut self, step: Step) -> Result<(), E> {
        let Some(cause) = self.cause else { return Ok(()) };
        self.sectors.sort_unstable();
        Err(match E::classify_error(&cause).get_finality() {
            0 => MigrationError::Interrupted { step, cause },
            _ => MigrationError::UnreadableSectors { sectors: self.sectors, cause },
        })
    }
}
