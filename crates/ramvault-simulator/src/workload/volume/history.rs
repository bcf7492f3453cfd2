//! Checks that what a volume's callers see is linearizable, across all signers.
//!
//! A sector's versions give the only possible order of its writes, so no search is needed. The history
//! is linearizable if that order agrees with real time, every value belongs to a write that was not
//! refused, batches are whole, and nothing commits between a conditional write and the version it expected.

use std::collections::BTreeMap;
use std::sync::Arc;

use ramvault_codec::SecretBytes;
use ramvault_protocol::volume::{Body, SectorContent, SectorValue, SectorWrite, VolumeVersion};

/// What a simulated signer stores in a sector.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Wallet {
    /// The index of the write in its [`VolumeHistory`].
    pub write_index: usize,
    pub balance: i64,
}

impl Wallet {
    pub fn encode(self, body_bytes: usize) -> Body {
        let mut body = SecretBytes::zeroed(body_bytes);
        body[..8].copy_from_slice(&(self.write_index as u64).to_le_bytes());
        body[8..16].copy_from_slice(&self.balance.to_le_bytes());
        Arc::new(body.into())
    }

    pub fn decode(body: &Body) -> Self {
        let words = body.as_chunks::<8>().0;
        Self { write_index: u64::from_le_bytes(words[0]) as usize, balance: i64::from_le_bytes(words[1]) }
    }
}

/// The newest version of each sector that any caller had seen when an operation began.
pub(super) type Floors = Vec<VolumeVersion>;

struct WriteRecord {
    writes: Vec<SectorWrite>,
    floors: Floors,
    /// Inputs that the write does not replace. They must have been current if it commits, even unacknowledged.
    kept_values: Vec<(u64, SectorValue)>,
    /// Set once the write is known to have committed.
    version: Option<VolumeVersion>,
    is_refused: bool,
}

pub(super) struct VolumeHistory {
    writes: Vec<WriteRecord>,
    /// For each sector, the versions that are known to have committed, with their content if it is known.
    committed: Vec<BTreeMap<VolumeVersion, Option<SectorContent>>>,
}

impl VolumeHistory {
    pub fn new(capacity: u64) -> Self {
        let unwritten = BTreeMap::from([(VolumeVersion::UNWRITTEN, Some(SectorContent::Unwritten))]);
        Self { writes: Vec::new(), committed: vec![unwritten; capacity as usize] }
    }

    pub fn get_floors(&self) -> Floors {
        self.committed
            .iter()
            .map(|versions| versions.keys().next_back().copied().unwrap_or_default())
            .collect()
    }

    pub fn get_next_write_index(&self) -> usize {
        self.writes.len()
    }

    pub fn begin_write(&mut self, writes: Vec<SectorWrite>, floors: Floors) {
        self.writes.push(WriteRecord {
            writes,
            floors,
            kept_values: Vec::new(),
            version: None,
            is_refused: false,
        });
    }

    pub fn set_kept_values(&mut self, write_index: usize, kept_values: Vec<(u64, SectorValue)>) {
        self.writes[write_index].kept_values = kept_values;
    }

    pub fn get_writes(&self, write_index: usize) -> &[SectorWrite] {
        &self.writes[write_index].writes
    }

    pub fn observe_refusal(&mut self, write_index: usize) {
        let record = &mut self.writes[write_index];
        assert_eq!(
            record.version, None,
            "linearizability: write {write_index} was refused after it took effect"
        );
        record.is_refused = true;
    }

    /// A batch commits as a whole, so seeing one of its sectors proves the others.
    pub fn observe_commit(&mut self, write_index: usize, version: VolumeVersion) {
        let record = &mut self.writes[write_index];
        assert!(!record.is_refused, "linearizability: write {write_index} took effect after it was refused");
        if let Some(known) = record.version.replace(version) {
            return assert_eq!(known, version, "linearizability: write {write_index} has two versions");
        }
        let (floors, kept_values) = (record.floors.clone(), record.kept_values.clone());
        for SectorWrite { sector, body, expected_version } in record.writes.clone() {
            let floor = floors[sector as usize];
            assert!(
                version > floor,
                "linearizability: sector {sector} was written as {version} after {floor}"
            );
            self.add_version(
                sector,
                version,
                Some(body.map_or(SectorContent::Discarded, SectorContent::Written)),
            );
            expected_version.into_iter().for_each(|expected| self.add_version(sector, expected, None));
        }
        for (sector, value) in kept_values {
            self.observe_read(sector, value.version, Some(value.content), &floors);
        }
    }

    /// `content` is `None` for a conflict, which reveals only the version.
    pub fn observe_read(
        &mut self,
        sector: u64,
        version: VolumeVersion,
        content: Option<SectorContent>,
        floors: &Floors,
    ) {
        let floor = floors[sector as usize];
        assert!(version >= floor, "freshness: sector {sector} was read as version {version} after {floor}");
        match &content {
            Some(SectorContent::Lost) => panic!("a read of sector {sector} returned a lost value"),
            Some(SectorContent::Unverified(_)) => {
                panic!("a read of sector {sector} returned an unverified value")
            }
            Some(SectorContent::Written(body)) => {
                let write_index = Wallet::decode(body).write_index;
                let is_target = self.get_writes(write_index).iter().any(|write| write.sector == sector);
                assert!(
                    is_target,
                    "linearizability: sector {sector} holds write {write_index} of another sector"
                );
                self.observe_commit(write_index, version);
            }
            Some(SectorContent::Discarded) => {
                let mut writes =
                    self.writes.iter().filter(|record| !record.is_refused).flat_map(|record| &record.writes);
                let has_discard = writes.any(|write| write.sector == sector && write.body.is_none());
                assert!(
                    has_discard,
                    "linearizability: sector {sector} was read as discarded without a discard"
                );
            }
            Some(SectorContent::Unwritten) => assert_eq!(version, SectorValue::UNWRITTEN.version),
            None => {}
        }
        self.add_version(sector, version, content);
    }

    fn add_version(&mut self, sector: u64, version: VolumeVersion, content: Option<SectorContent>) {
        let known = self.committed[sector as usize].entry(version).or_default();
        if let Some(content) = content {
            let previous = known.replace(content);
            assert!(
                previous.is_none() || previous == *known,
                "linearizability: version {version} of sector {sector} has two values"
            );
        }
    }

    /// Two committed updates of one version would be a double spend.
    pub fn check_conditional_writes(&self) {
        for record in &self.writes {
            for SectorWrite { sector, expected_version, .. } in &record.writes {
                let (Some(version), Some(expected)) = (record.version, *expected_version) else { continue };
                let previous = self.committed[*sector as usize]
                    .range(..version)
                    .next_back()
                    .map(|(&previous, _)| previous);
                assert_eq!(
                    previous,
                    Some(expected),
                    "linearizability: version {version} of sector {sector} replaced another version than it expected"
                );
            }
        }
    }
}
