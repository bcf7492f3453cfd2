//! The invariant on the headers that members hold.

use ramvault_protocol::{HeldShard, NodeKey, ShardLocation};

use super::log::SectorWrite;

#[derive(Default)]
pub struct HeaderOracle {
    /// See `ClusterConfig::requires_headers`.
    pub is_required: bool,
}

impl HeaderOracle {
    /// A table's header is the one that was sent with the committed `write`, also if the cell has no shard.
    pub(super) fn check_header(
        &self,
        key: NodeKey,
        has_repaired: bool,
        held: HeldShard<'_>,
        write: &SectorWrite,
    ) {
        let HeldShard { location, sector, version, header, .. } = held;
        // A refill can supply only the version of a sector that is being written. Its repair precedes the vote,
        // and fails only if the sector is corrupt beyond the fault limit.
        let is_optional = !self.is_required || (!has_repaired && held.bytes.is_none());
        assert!(
            location != ShardLocation::Table
                || header == write.header.as_ref()
                || (header.is_none() && is_optional),
            "integrity: {key:?} has header {header:?} for sector {sector} version {version}, expected {:?}",
            write.header
        );
    }
}
