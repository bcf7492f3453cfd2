//! Checks every result against the true history of each sector, which it reads from the arrays.
//!
//! Versions are unique, so this needs no search: a write is linearized when it becomes the sector's
//! value, and a read anywhere in its interval where its version was that value.

use ramvault_protocol::volume::{
    Corruption, InvalidArgument, LostSector, Outcome, SectorContent, SectorValue, SectorWrite, VolumeError,
    VolumeLayout, VolumeVersion,
};
use ramvault_protocol::{Epoch, Plaintext, StoredValue};

use crate::model::ModelArray;

pub type OperationResult = Result<Outcome, VolumeError>;

pub enum Request {
    Read(u64),
    Write(Vec<SectorWrite>),
    WaitErased(u64, VolumeVersion),
    Listing,
    /// A snapshot's command or an offer of copies, which its test checks.
    Backup,
}

pub struct OperationRecord {
    pub request: Request,
    /// How many array commands had executed when it began.
    pub start_step: u64,
    /// The cache array's owner when it began.
    pub start_epoch: Epoch,
    /// The inputs of an update of many that it does not write.
    pub kept_values: Vec<(u64, SectorValue)>,
    pub result: Option<OperationResult>,
}

pub struct Checker {
    layout: VolumeLayout,
    pub step: u64,
    /// The steps of the writes that were open at a majority seal.
    pub rolled_forward_steps: Vec<u64>,
    /// Per sector: each value, and the step at which it became current.
    timelines: Vec<Vec<(u64, SectorValue)>>,
}

/// Independent of the production decoder, so that it also pins the stored format.
pub fn parse_plaintext(plaintext: &Plaintext) -> (u64, SectorValue) {
    let header = &plaintext.header;
    let sector = u32::from_le_bytes(header[..4].try_into().unwrap());
    let epoch = u32::from_le_bytes(header[4..8].try_into().unwrap());
    let counter = u64::from_le_bytes(header[8..].try_into().unwrap()) & (u64::MAX >> 1);
    let content = if header[15] & 0x80 == 0 {
        SectorContent::Written(plaintext.body.clone())
    } else if counter == 0 {
        SectorContent::Unwritten
    } else {
        SectorContent::Discarded
    };
    (sector.into(), SectorValue { version: VolumeVersion { epoch, counter }, content })
}

impl Checker {
    pub fn new(layout: VolumeLayout) -> Self {
        let timelines = vec![vec![(0, SectorValue::UNWRITTEN)]; layout.capacity() as usize];
        Self { layout, step: 0, rolled_forward_steps: Vec::new(), timelines }
    }

    pub fn get_current_value(&self, sector: u64) -> &SectorValue {
        &self.timelines[sector as usize].last().unwrap().1
    }

    pub fn read_home_copy(&self, arrays: &[ModelArray], sector: u64) -> SectorValue {
        let location = self.layout.locate_sector(sector).unwrap();
        match &arrays[location.home].cells[location.index.0 as usize] {
            StoredValue::Written(plaintext) => parse_plaintext(plaintext).1,
            _ => SectorValue::UNWRITTEN,
        }
    }

    /// Call after each array write.
    pub fn record_values(&mut self, arrays: &[ModelArray]) {
        let mut lines = vec![None; self.timelines.len()];
        for plaintext in arrays[self.layout.cache_array()].iter_plaintexts() {
            let (sector, value) = parse_plaintext(plaintext);
            assert!(lines[sector as usize].replace(value).is_none(), "sector {sector} has two lines");
        }
        for (sector, line) in (0..).zip(lines) {
            let value = line.unwrap_or_else(|| self.read_home_copy(arrays, sector));
            assert!(
                self.read_home_copy(arrays, sector).version <= value.version,
                "the home of sector {sector} is ahead of its line"
            );
            let previous = self.get_current_value(sector);
            if value != *previous {
                assert!(value.version > previous.version, "sector {sector} went back to {}", value.version);
                self.timelines[sector as usize].push((self.step, value));
            }
        }
    }

    /// Call when the operation completes. `epoch` is its signer's.
    pub fn check_result(&self, arrays: &[ModelArray], record: &OperationRecord, epoch: Epoch) {
        match (&record.request, record.result.as_ref().unwrap()) {
            (Request::Backup, Ok(Outcome::Snapshot(_))) => {}
            (Request::Backup, _) => return,
            (&Request::Read(sector), Ok(Outcome::Read(value))) => {
                assert_eq!(self.find_current_value(record, sector, value.version), value);
            }
            (Request::Write(writes), &Ok(Outcome::Written(version))) => {
                self.check_applied_write(record, writes, version);
                let (step, _) =
                    &self.timelines[writes[0].sector as usize][self.find_index(writes[0].sector, version)];
                assert!(
                    !self.rolled_forward_steps.contains(step),
                    "{version} was acknowledged across a majority seal"
                );
                for write in writes.iter().filter(|write| write.body.is_none()) {
                    assert!(
                        self.read_home_copy(arrays, write.sector).version >= version,
                        "no tombstone at home"
                    );
                }
            }
            (Request::Write(writes), &Err(VolumeError::Conflict { sector, expected, actual })) => {
                assert!(
                    writes
                        .iter()
                        .any(|write| (write.sector, write.expected_version) == (sector, Some(expected)))
                );
                assert_ne!(expected, actual);
                self.find_current_value(record, sector, actual);
            }
            (&Request::WaitErased(sector, version), Ok(Outcome::Erased)) => {
                for plaintext in
                    arrays.iter().flat_map(|array| array.iter_plaintexts().chain(&array.superseded))
                {
                    let (stored_sector, value) = parse_plaintext(plaintext);
                    assert!(stored_sector != sector || value.version >= version, "{} remains", value.version);
                }
            }
            (
                _,
                &Err(VolumeError::InvalidArgument(InvalidArgument::VersionNotWritten {
                    sector, actual, ..
                })),
            ) => {
                self.find_current_value(record, sector, actual);
            }
            (Request::Write(writes), Ok(Outcome::Unchanged)) if writes.is_empty() => {
                self.check_kept_values(record, None, self.step);
            }
            // Before the attach, it says of no sector that it is intact.
            (Request::Listing, Ok(Outcome::DamagedSectors(sectors)))
                if sectors.len() == self.timelines.len() =>
            {
                return;
            }
            (Request::Listing, Ok(Outcome::DamagedSectors(_))) => {}
            (
                _,
                &Err(VolumeError::Corrupt(Corruption::LostSector(LostSector {
                    sector,
                    version: Some(version),
                }))),
            ) => {
                let (_, value) = &self.timelines[sector as usize][self.find_index(sector, version)];
                return assert!(
                    matches!(value.content, SectorContent::Written(_)),
                    "{value:?} cannot be lost"
                );
            }
            (_, Ok(outcome)) => panic!("the operation cannot have the outcome {outcome:?}"),
            (_, Err(_)) => return,
        }
        assert!(
            record.start_epoch <= epoch,
            "epoch {epoch} answered after epoch {} attached",
            record.start_epoch
        );
    }

    /// Call at the end: a failed write is absent, or has an unknown outcome and was applied correctly.
    pub fn check_failed_write(&self, record: &OperationRecord) {
        let (Request::Write(writes), None | Some(Err(_))) = (&record.request, &record.result) else {
            return;
        };
        for write in writes {
            let Some(body) = &write.body else { continue };
            let content = SectorContent::Written(body.clone());
            let timeline = &self.timelines[write.sector as usize];
            if let Some((_, value)) = timeline.iter().find(|(_, value)| value.content == content) {
                let is_unknown = matches!(record.result, None | Some(Err(VolumeError::OutcomeUnknown(_))));
                assert!(is_unknown, "a write took effect after {:?}", record.result);
                assert!(record.start_epoch <= value.version.epoch, "a fenced signer's new write took effect");
                self.check_applied_write(record, writes, value.version);
            }
        }
    }

    fn find_index(&self, sector: u64, version: VolumeVersion) -> usize {
        let index = self.timelines[sector as usize].iter().position(|(_, value)| value.version == version);
        index.unwrap_or_else(|| panic!("sector {sector} never had version {version}"))
    }

    fn find_current_value(
        &self,
        record: &OperationRecord,
        sector: u64,
        version: VolumeVersion,
    ) -> &SectorValue {
        let (timeline, index) = (&self.timelines[sector as usize], self.find_index(sector, version));
        let is_fresh =
            timeline.get(index + 1).is_none_or(|&(replaced_step, _)| replaced_step > record.start_step);
        assert!(is_fresh, "version {version} of sector {sector} was replaced before the operation began");
        &timeline[index].1
    }

    fn check_applied_write(&self, record: &OperationRecord, writes: &[SectorWrite], version: VolumeVersion) {
        let mut commit_step = None;
        for write in writes {
            let (timeline, index) =
                (&self.timelines[write.sector as usize], self.find_index(write.sector, version));
            let (step, value) = &timeline[index];
            assert!(*step > record.start_step);
            assert_eq!(*commit_step.get_or_insert(step), step, "the batch was not atomic");
            assert_eq!(
                value.content,
                write.body.clone().map_or(SectorContent::Discarded, SectorContent::Written)
            );
            if let Some(expected) = write.expected_version {
                assert_eq!(timeline[index - 1].1.version, expected, "the write replaced another version");
            }
        }
        self.check_kept_values(record, Some(version), *commit_step.expect("a write has a sector"));
    }

    fn check_kept_values(&self, record: &OperationRecord, version: Option<VolumeVersion>, commit_step: u64) {
        for (sector, value) in &record.kept_values {
            assert_eq!(self.find_current_value(record, *sector, value.version), value);
            let later_values = &self.timelines[*sector as usize][self.find_index(*sector, value.version)..];
            assert!(
                later_values[0].0 <= commit_step,
                "the update committed before its input from sector {sector}"
            );
            // Only the same signer's later writes may overtake the update.
            for (_, later) in later_values[1..].iter().filter(|(step, _)| *step < commit_step) {
                let is_ordered =
                    |version: VolumeVersion| later.version.epoch == version.epoch && later.version > version;
                assert!(
                    version.is_none_or(is_ordered),
                    "the update committed on an old input from sector {sector}"
                );
            }
        }
    }
}
