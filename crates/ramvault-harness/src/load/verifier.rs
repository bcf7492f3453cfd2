//! Checks each answer's content and freshness in constant time and memory per sector.
//!
//! The generator is the volume's only writer. An operation takes a [`Snapshot`] of what had finished
//! when it began, and its answer must not be older. Freshness is checked twice: by the volume's
//! versions, and by the generator's own sequence numbers, which do not depend on the volume.

use parking_lot::Mutex;
use ramvault::Version;

use super::Stamp;

/// What a sector holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Value {
    Written(Stamp),
    Discarded,
    /// Never written, or with contents that no generator builds for the sector.
    Invalid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Observation {
    pub version: Version,
    pub value: Value,
}

/// A wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Mismatch {
    #[error("version {version} is unwritten or has invalid contents")]
    InvalidContent { version: Version },
    #[error("got version {actual}, but version {known} had committed before the operation began")]
    StaleVersion { known: Version, actual: Version },
    #[error("version {version} has two values: {first:?} and {second:?}")]
    AmbiguousVersion { version: Version, first: Value, second: Value },
    #[error("version {version} has the value {value:?}, which was superseded or never submitted")]
    UnexpectedValue { version: Version, value: Value },
    #[error(
        "an update of version {base} committed as {version}, although {skipped} had committed in between"
    )]
    LostUpdate { base: Version, skipped: Version, version: Version },
}

#[derive(Clone, Copy, Default)]
struct SectorRecord {
    /// The newest version that any finished operation has read or written.
    newest: Option<Observation>,
    /// The sequence number of the last submitted write.
    last_sequence: u32,
    last_discard_sequence: u32,
    /// No write up to this sequence number can take effect any more.
    settled_sequence: u32,
    /// Writes in flight. A write with an unknown outcome stays counted.
    open_write_count: u32,
}

/// A sector's record at the start of an operation.
#[derive(Clone, Copy)]
pub(super) struct Snapshot {
    pub sector: u64,
    newest: Option<Observation>,
    settled_sequence: u32,
}

/// Its size grows with the capacity, so create it before a timed attach.
pub struct Verifier {
    run_id: u32,
    records: Vec<Mutex<SectorRecord>>,
}

impl Verifier {
    pub fn new(capacity: u64, run_id: u32) -> Self {
        Self { run_id, records: (0..capacity).map(|_| Mutex::default()).collect() }
    }

    pub(super) fn get_capacity(&self) -> u64 {
        self.records.len() as u64
    }

    pub(super) fn take_snapshot(&self, sector: u64) -> Snapshot {
        let record = self.records[sector as usize].lock();
        Snapshot { sector, newest: record.newest, settled_sequence: record.settled_sequence }
    }

    /// Every wallet starts a run with a balance of 0.
    pub(super) fn get_balance(&self, value: Value) -> i64 {
        match value {
            Value::Written(stamp) if stamp.run_id == self.run_id => stamp.balance,
            _ => 0,
        }
    }

    pub(super) fn list_written_sectors(&self) -> Vec<u64> {
        let records = (0..).zip(&self.records);
        records.filter_map(|(sector, record)| (record.lock().last_sequence > 0).then_some(sector)).collect()
    }

    /// Registers a write. Call this before submitting it.
    pub(super) fn begin_write(&self, sector: u64) -> Stamp {
        let mut record = self.records[sector as usize].lock();
        record.last_sequence += 1;
        record.open_write_count += 1;
        Stamp { run_id: self.run_id, sequence: record.last_sequence, ..Stamp::default() }
    }

    /// Registers a discard, which ends like a write.
    pub(super) fn begin_discard(&self, sector: u64) {
        let mut record = self.records[sector as usize].lock();
        record.last_sequence += 1;
        record.open_write_count += 1;
        record.last_discard_sequence = record.last_sequence;
    }

    /// Ends a write that was refused without effect.
    pub(super) fn cancel_write(&self, sector: u64) {
        self.records[sector as usize].lock().close_write();
    }

    /// Ends an acknowledged write. `base` is the version that it was conditional on.
    pub(super) fn check_write(
        &self,
        snapshot: Snapshot,
        written: Observation,
        base: Option<Version>,
    ) -> Result<(), Mismatch> {
        let mut record = self.records[snapshot.sector as usize].lock();
        record.close_write();
        let previous = record.newest;
        record.record_observation(written)?;
        let version = written.version;
        if let Some(known) = snapshot.newest.map(|newest| newest.version).max(base)
            && version <= known
        {
            return Err(Mismatch::StaleVersion { known, actual: version });
        }
        match (base, previous) {
            (Some(base), Some(previous)) if base < previous.version && previous.version < version => {
                Err(Mismatch::LostUpdate { base, skipped: previous.version, version })
            }
            _ => Ok(()),
        }
    }

    pub(super) fn check_read(&self, snapshot: Snapshot, read: Observation) -> Result<(), Mismatch> {
        let Observation { version, value } = read;
        let mut record = self.records[snapshot.sector as usize].lock();
        let is_possible = match (snapshot.newest, value) {
            (_, Value::Invalid) => return Err(Mismatch::InvalidContent { version }),
            (Some(known), _) if version < known.version => {
                return Err(Mismatch::StaleVersion { known: known.version, actual: version });
            }
            (Some(known), _) if version == known.version => value == known.value,
            (_, Value::Discarded) => record.last_discard_sequence > snapshot.settled_sequence,
            (_, Value::Written(stamp)) if stamp.run_id == self.run_id => {
                snapshot.settled_sequence < stamp.sequence && stamp.sequence <= record.last_sequence
            }
            // An earlier run's value is valid only as the first observation.
            (known, Value::Written(_)) => known.is_none(),
        };
        if !is_possible {
            return Err(Mismatch::UnexpectedValue { version, value });
        }
        record.record_observation(read)
    }
}

impl SectorRecord {
    fn close_write(&mut self) {
        self.open_write_count -= 1;
        if self.open_write_count == 0 {
            self.settled_sequence = self.last_sequence;
        }
    }

    fn record_observation(&mut self, observation: Observation) -> Result<(), Mismatch> {
        let Observation { version, value } = observation;
        match self.newest {
            Some(newest) if newest.version == version && newest.value != value => {
                return Err(Mismatch::AmbiguousVersion { version, first: newest.value, second: value });
            }
            Some(newest) if newest.version >= version => {}
            _ => self.newest = Some(observation),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EARLIER_RUN: Stamp = Stamp { run_id: 2, sequence: 1, balance: 0, write_id: 0, spend_count: 0 };

    fn create_version(counter: u64) -> Version {
        Version { epoch: 1, counter }
    }

    fn create_observation(counter: u64, stamp: Stamp) -> Observation {
        Observation { version: create_version(counter), value: Value::Written(stamp) }
    }

    fn commit_write(verifier: &Verifier, counter: u64) -> Result<Stamp, Mismatch> {
        let snapshot = verifier.take_snapshot(0);
        let stamp = verifier.begin_write(0);
        verifier.check_write(snapshot, create_observation(counter, stamp), None).map(|()| stamp)
    }

    fn check_read(verifier: &Verifier, counter: u64, stamp: Stamp) -> Result<(), Mismatch> {
        verifier.check_read(verifier.take_snapshot(0), create_observation(counter, stamp))
    }

    #[test]
    fn a_superseded_value_is_rejected_under_any_version() {
        let verifier = Verifier::new(1, 1);
        let old = commit_write(&verifier, 1).unwrap();
        let new = commit_write(&verifier, 2).unwrap();
        assert!(matches!(check_read(&verifier, 1, old), Err(Mismatch::StaleVersion { .. })));
        for (counter, stamp) in [(2, old), (3, old), (3, EARLIER_RUN), (3, Stamp { sequence: 3, ..new })] {
            assert!(matches!(check_read(&verifier, counter, stamp), Err(Mismatch::UnexpectedValue { .. })));
        }
        assert_eq!(check_read(&verifier, 2, new), Ok(()));
    }

    #[test]
    fn a_concurrent_read_may_return_either_value() {
        let verifier = Verifier::new(1, 1);
        let snapshot = verifier.take_snapshot(0);
        let stamp = commit_write(&verifier, 2).unwrap();
        assert_eq!(verifier.check_read(snapshot, create_observation(1, EARLIER_RUN)), Ok(()));
        assert_eq!(verifier.check_read(snapshot, create_observation(2, stamp)), Ok(()));
    }

    #[test]
    fn an_unacknowledged_write_may_appear_but_not_disappear() {
        let verifier = Verifier::new(1, 1);
        let old = commit_write(&verifier, 1).unwrap();
        let unacknowledged = verifier.begin_write(0);
        assert_eq!(check_read(&verifier, 1, old), Ok(()));
        assert_eq!(check_read(&verifier, 2, unacknowledged), Ok(()));
        assert!(matches!(check_read(&verifier, 1, old), Err(Mismatch::StaleVersion { .. })));
    }

    #[test]
    fn a_refused_write_must_not_appear() {
        let verifier = Verifier::new(1, 1);
        let refused = verifier.begin_write(0);
        verifier.cancel_write(0);
        assert!(matches!(check_read(&verifier, 1, refused), Err(Mismatch::UnexpectedValue { .. })));
    }

    #[test]
    fn a_write_must_get_a_newer_version() {
        let verifier = Verifier::new(1, 1);
        commit_write(&verifier, 5).unwrap();
        assert!(matches!(commit_write(&verifier, 5), Err(Mismatch::AmbiguousVersion { .. })));
        assert!(matches!(commit_write(&verifier, 4), Err(Mismatch::StaleVersion { .. })));
    }

    #[test]
    fn two_updates_of_one_version_are_detected() {
        let verifier = Verifier::new(1, 1);
        let snapshot = verifier.take_snapshot(0);
        let [first, second] = [2, 3].map(|counter| create_observation(counter, verifier.begin_write(0)));
        let base = Some(create_version(1));
        assert_eq!(verifier.check_write(snapshot, first, base), Ok(()));
        assert!(matches!(verifier.check_write(snapshot, second, base), Err(Mismatch::LostUpdate { .. })));
    }

    #[test]
    fn a_sector_reads_as_discarded_only_after_a_discard() {
        let verifier = Verifier::new(1, 1);
        let stamp = commit_write(&verifier, 1).unwrap();
        let tombstone = Observation { version: create_version(2), value: Value::Discarded };
        let snapshot = verifier.take_snapshot(0);
        assert!(matches!(verifier.check_read(snapshot, tombstone), Err(Mismatch::UnexpectedValue { .. })));
        verifier.begin_discard(0);
        assert_eq!(verifier.check_read(snapshot, tombstone), Ok(()));
        assert_eq!(verifier.check_write(snapshot, tombstone, None), Ok(()));
        assert!(matches!(check_read(&verifier, 3, stamp), Err(Mismatch::UnexpectedValue { .. })));
    }
}
