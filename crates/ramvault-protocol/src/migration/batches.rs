//! Finds a batch among the source's sectors, for a target that would refuse it.

use std::cell::RefCell;
use std::collections::BTreeMap;

use super::MigrationError;
use crate::volume::{SectorContent, SectorValue, VolumeVersion};

/// Only the sectors of one batch share a version.
pub(super) struct BatchCheck(Option<RefCell<BTreeMap<VolumeVersion, u64>>>);

impl BatchCheck {
    pub fn new(is_enabled: bool) -> Self {
        Self(is_enabled.then(RefCell::default))
    }

    pub fn check_sector<E>(&self, sector: u64, value: &SectorValue) -> Result<(), MigrationError<E>> {
        let has_own_version = match value.content {
            SectorContent::Written(_) => true,
            // All sectors that a migration gives up have counter 1.
            SectorContent::Discarded => value.version.counter > 1,
            SectorContent::Unwritten => false,
        };
        let Some(sectors) = self.0.as_ref().filter(|_| has_own_version) else { return Ok(()) };
        match *sectors.borrow_mut().entry(value.version).or_insert(sector) == sector {
            true => Ok(()),
            false => Err(MigrationError::TargetWithoutCacheArray),
        }
    }
}
