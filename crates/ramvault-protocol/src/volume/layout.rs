//! The shape of a volume: its arrays, and the home of each sector.

use std::fmt;

use siphasher::sip::SipHasher13;
use thiserror::Error;

use crate::SectorIndex;

/// The most home arrays in one volume.
pub const MAX_HOME_COUNT: usize = 4_096;
/// Keeps a version's counter exact in a double, as a JSON parser may store it.
const FIRST_COUNTER_BITS: u32 = 52;

/// Names an array in errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArrayName {
    Home(usize),
    Cache,
}

impl fmt::Display for ArrayName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Home(index) => write!(formatter, "home array {index}"),
            Self::Cache => formatter.write_str("the cache array"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum LayoutError {
    #[error("capacity is {0} sectors, expected 1 to {max}", max = u32::MAX)]
    Capacity(u64),
    #[error("home_count is {0}, expected 1 to {MAX_HOME_COUNT}")]
    HomeCount(usize),
    #[error("line_count is 0, and a cache array needs at least 1 line")]
    NoLines,
}

/// Where a sector's home copy is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HomeLocation {
    pub home: usize,
    pub index: SectorIndex,
}

/// Fixed when the volume is created. Array indexes `0..home_count` are the homes, and
/// `home_count` is the cache array.
#[derive(Clone, Debug)]
pub struct VolumeLayout {
    capacity: u32,
    home_count: u32,
    line_count: u32,
    body_bytes: usize,
    hasher: SipHasher13,
    may_have_unverified_sectors: bool,
}

impl VolumeLayout {
    /// `line_count` is the cache array's `sector_count`. Every signer of a volume
    /// must pass the same `placement_key`. It only balances load, so it need not be secret.
    pub fn new(
        capacity: u64,
        home_count: usize,
        line_count: u32,
        body_bytes: usize,
        placement_key: [u8; 16],
    ) -> Result<Self, LayoutError> {
        let (capacity, home_count) = validate_shape(capacity, home_count)?;
        if line_count == 0 {
            return Err(LayoutError::NoLines);
        }
        let hasher = SipHasher13::new_with_key(&placement_key);
        Ok(Self { capacity, home_count, line_count, body_bytes, hasher, may_have_unverified_sectors: false })
    }

    /// `is_import_target` must be set for a volume that was created as importing.
    pub fn with_imports(self, is_import_target: bool) -> Self {
        Self { may_have_unverified_sectors: is_import_target, ..self }
    }

    /// Only then does an unconditional write need the sector's old value.
    pub fn may_have_unverified_sectors(&self) -> bool {
        self.may_have_unverified_sectors
    }

    /// Returns the counter of each epoch's first write.
    ///
    /// Two volumes that were restored from one backup, and their migrated copies, use the same epochs. Each starts at
    /// a hash of its own id, so that a version from an outside record matches no other value.
    pub(super) fn get_first_counter(&self) -> u64 {
        match self.may_have_unverified_sectors {
            true => 1 + (self.hasher.hash(b"first counter") >> (u64::BITS - FIRST_COUNTER_BITS)),
            false => 1,
        }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity.into()
    }

    pub fn home_count(&self) -> usize {
        self.home_count as usize
    }

    pub fn line_count(&self) -> u32 {
        self.line_count
    }

    pub fn body_bytes(&self) -> usize {
        self.body_bytes
    }

    pub fn array_count(&self) -> usize {
        self.home_count() + 1
    }

    pub fn cache_array(&self) -> usize {
        self.home_count()
    }

    pub fn get_array_name(&self, array: usize) -> ArrayName {
        if array < self.home_count() { ArrayName::Home(array) } else { ArrayName::Cache }
    }

    /// Returns `None` if `sector` is out of range.
    ///
    /// Each row of `home_count` consecutive sectors is rotated by a keyed hash of the row number.
    /// A scan is then spread exactly evenly, and any stride pseudorandomly.
    pub fn locate_sector(&self, sector: u64) -> Option<HomeLocation> {
        let sector = u32::try_from(sector).ok().filter(|&sector| sector < self.capacity)?;
        let (row, column) = (sector / self.home_count, sector % self.home_count);
        let home = (column + self.compute_rotation(row)) % self.home_count;
        Some(HomeLocation { home: home as usize, index: SectorIndex(row) })
    }

    /// The inverse of `locate_sector`. Returns `None` for an unused index in the last row.
    pub fn find_sector(&self, HomeLocation { home, index }: HomeLocation) -> Option<u32> {
        let column = (home as u32 + self.home_count - self.compute_rotation(index.0)) % self.home_count;
        index.0.checked_mul(self.home_count)?.checked_add(column).filter(|&sector| sector < self.capacity)
    }

    fn compute_rotation(&self, row: u32) -> u32 {
        (self.hasher.hash(&row.to_le_bytes()) >> 33) as u32 % self.home_count
    }

    pub(super) fn get_home_sector_count(&self) -> u32 {
        self.capacity.div_ceil(self.home_count)
    }

    pub(super) fn get_sector_count(&self, array: usize) -> u32 {
        if array == self.cache_array() { self.line_count } else { self.get_home_sector_count() }
    }

    /// A home with this many lines gets no more: twice its share, but never over half the cache
    /// if there are other homes.
    pub(super) fn compute_line_quota(&self) -> usize {
        let line_count = self.line_count as usize;
        match self.home_count() {
            1 => line_count,
            home_count => (2 * line_count).div_ceil(home_count.max(4)),
        }
    }

    /// The lines that only one home can take, so that no number of lost homes can pin all lines. The
    /// others are at least half of the cache, and a whole batch.
    pub(super) fn compute_reserved_line_count(&self) -> usize {
        let line_count = self.line_count as usize;
        (line_count / 2).min(line_count.saturating_sub(super::MAX_BATCH_SECTORS)) / self.home_count()
    }
}

fn validate_shape(capacity: u64, home_count: usize) -> Result<(u32, u32), LayoutError> {
    if !(1..=MAX_HOME_COUNT).contains(&home_count) {
        return Err(LayoutError::HomeCount(home_count));
    }
    match u32::try_from(capacity) {
        Ok(capacity @ 1..) => Ok((capacity, home_count as u32)),
        _ => Err(LayoutError::Capacity(capacity)),
    }
}

/// The `sector_count` of every home array of a volume with `capacity` sectors.
pub fn compute_home_sector_count(capacity: u64, home_count: usize) -> Result<u32, LayoutError> {
    let (capacity, home_count) = validate_shape(capacity, home_count)?;
    Ok(capacity.div_ceil(home_count))
}

/// The `sector_count` of the cache array. Attach reads every label and a refill copies every line,
/// which sets the upper limit (journal/volume-write-routing.md).
pub fn compute_default_line_count(capacity: u64) -> u32 {
    (capacity / 8).clamp(1_024, 65_536) as u32
}
