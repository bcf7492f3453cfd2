//! Why the volume reads from an array. The read's token carries that to its answer.

use super::VolumeState;
use super::sectors::EntryKey;
use crate::{ArrayCommand, ReadError, SectorIndex, StoredValue};

pub(super) type ReadResult = Result<StoredValue, ReadError>;

/// The reads of one load, in their order. Only a lost body needs more than the first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LoadStage {
    Body,
    Header,
    HomeCopy,
}

#[derive(Clone, Copy)]
pub(super) enum ReadToken {
    Load(LoadStage, EntryKey),
    Scan(SectorIndex),
    /// A key of `VolumeState::listing_reads`.
    Listing(u32),
    /// A key of `VolumeState::snapshot_header_reads`.
    SnapshotHeader(u32),
    /// A key of `VolumeState::offer_reads`.
    Offer(u32),
}

impl ReadToken {
    pub fn create_command(self, sector: SectorIndex) -> ArrayCommand {
        let (kind, key): (u64, u32) = match self {
            Self::Load(stage, key) => (stage as u64, key),
            Self::Scan(index) => (3, index.0),
            Self::Listing(key) => (4, key),
            Self::SnapshotHeader(key) => (5, key),
            Self::Offer(key) => (6, key),
        };
        let token = kind << 32 | u64::from(key);
        match self {
            Self::Load(LoadStage::Body | LoadStage::HomeCopy, _) => ArrayCommand::Read { token, sector },
            _ => ArrayCommand::ReadHeader { token, sector },
        }
    }
}

impl<C> VolumeState<C> {
    /// `token` is from `ReadToken::create_command`.
    pub(super) fn handle_read_result(&mut self, array: usize, token: u64, result: ReadResult) {
        let key = token as u32;
        match token >> 32 {
            0 => self.handle_load_result(array, LoadStage::Body, key, result),
            1 => self.handle_load_result(array, LoadStage::Header, key, result),
            2 => self.handle_load_result(array, LoadStage::HomeCopy, key, result),
            3 => self.handle_scan_result(array, SectorIndex(key), result),
            4 => self.handle_listing_result(key, result),
            5 => self.handle_scan_header(key, result),
            _ => self.handle_offer_result(key, result),
        }
    }
}
