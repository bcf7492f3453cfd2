//! The invariant on the headers that members hold.

use std::collections::BTreeSet;

use ramvault_codec::EncryptedHeader;
use ramvault_protocol::{HeldShard, NodeKey, ShardLocation};

use super::log::SectorWrite;

#[derive(Default)]
pub struct HeaderOracle {
    /// See `ClusterConfig::requires_headers`.
    pub is_required: bool,
    /// The headers of the cells that have failed their tag checks.
    pub(super) unverified_headers: BTreeSet<EncryptedHeader>,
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
        let is_optional = may_be_missing || !self.is_required;
        // Only the signer can tell a corrupt header from the intact one of a corrupt cell.
        let may_be_copied = |header| exceeds_fault_limit && self.unverified_headers.contains(header);
        assert!(
            location != ShardLocation::Table
                || header == write.header.as_ref()
                || header.map_or(is_optional, may_be_copied),
            "integrity: {key:?} has header {header:?} for sector {sector} version {version}, expected {:?}",
            write.header
        );
    }
}
