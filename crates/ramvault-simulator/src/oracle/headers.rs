//! The invariant on the headers that members hold.

use std::collections::BTreeSet;

use ramvault_protocol::{HeldShard, NodeKey, SectorIndex, ShardLocation};

use super::log::SectorWrite;

#[derive(Default)]
pub struct HeaderOracle {
    /// See `ClusterConfig::requires_headers`.
    pub is_required: bool,
    /// The sectors of which the host has changed a header.
    pub corrupted_sectors: BTreeSet<SectorIndex>,
}

impl HeaderOracle {
    /// A table's header is the one that was sent with the committed `write`, also if the cell has no shard.
    pub(super) fn check_header(
        &self,
        key: NodeKey,
        may_be_missing: bool,
        exceeds_fault_limit: bool,
        held: HeldShard<'_>,
        write: &SectorWrite,
    ) {
        let HeldShard { location, sector, version, header, .. } = held;
        let may_be_lost = exceeds_fault_limit && self.corrupted_sectors.contains(&sector);
        let is_optional = may_be_missing || may_be_lost || !self.is_required;
        assert!(
            location != ShardLocation::Table
                || header == write.header.as_ref()
                || (header.is_none() && is_optional),
            "integrity: {key:?} has header {header:?} for sector {sector} version {version}, expected {:?}",
            write.header
        );
    }
}
