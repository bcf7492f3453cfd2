//! Replaces a lost body with a copy of the same write (`journal/version-proof.md`).
//!
//! `prove_copy` is the only way for a copy from elsewhere to enter memory. A value in memory is the sector's newest
//! (invariant 3), and `rewrite_sector` is the only way to store one again.

use super::array::{ArrayWrites, WriteKind};
use super::header::{Header, encode_value};
use super::read_token::LoadStage;
use super::sectors::EntryKey;
use super::{SectorContent, SectorValue, VolumeError, VolumeState, VolumeVersion};

impl<C> VolumeState<C> {
    /// Continues the load of a sector whose body is lost, and which has `header`. `Ok` means that a read of a
    /// copy is open: a predecessor may have sent a line's value to the home.
    pub(super) fn request_copy(&mut self, key: EntryKey, header: Header) -> Result<(), VolumeError> {
        let (sector, home) = (self.sectors[key].sector, self.sectors[key].location.home);
        if self.sectors[key].line.is_none() {
            return Err(self.describe_lost_sector(key, header.get_lost_version()));
        }
        let availability = self.check_availability(home);
        if availability.is_ok() && self.arrays[home].is_attached {
            self.lost_headers.insert(key, header);
            self.send_load(LoadStage::HomeCopy, key);
            return Ok(());
        }
        // The sector is not known to be lost until its home has answered. The load is repeated then.
        self.arrays[home].unproven_lines.insert(sector);
        if availability.is_ok() {
            self.arrays[home].attach_waiters.extend(self.sectors[key].load_waiters.drain(..));
        }
        Err(self.create_refusal(home))
    }

    /// Call when `home` may have become able to answer.
    pub(super) fn retry_unproven_lines(&mut self, home: usize) {
        for sector in std::mem::take(&mut self.arrays[home].unproven_lines) {
            self.preload.add_line(sector);
        }
    }

    /// Returns `copy`, which must be authenticated for this volume and sector, if it is the write of `header`.
    ///
    /// The caller must have pinned the entry since before it read `header`. A write, a write-back and a release each
    /// need `value`, which stays set while the entry is pinned. So without it, none was open or sent in that time.
    pub(super) fn prove_copy(
        &self,
        key: EntryKey,
        header: &Header,
        copy: Option<SectorValue>,
    ) -> Result<SectorValue, VolumeError> {
        assert!(self.sectors[key].value.is_none(), "a proof needs an entry without a value");
        let lost_version = header.version;
        // A lost sector of version 0.0 is one whose version is unknown.
        let copy =
            copy.filter(|copy| copy.version == lost_version && lost_version != VolumeVersion::UNWRITTEN);
        // Only a migration's record of a lost sector does not say whether the write had a body.
        let may_be_tombstone = header.content.is_some();
        copy.filter(|copy| {
            copy.content.get_body().is_some() || may_be_tombstone && copy.content == SectorContent::Discarded
        })
        .map(|copy| if header.is_unverified { copy.into_unverified() } else { copy })
        .ok_or_else(|| self.describe_lost_sector(key, header.get_lost_version()))
    }

    /// Sends the sector's value to `array`, its home or the cache array, again and under the same version.
    ///
    /// That changes no sector. An uncommitted value goes only to the array that has its write, and so commits after it.
    pub(super) fn rewrite_sector(&mut self, array: usize, key: EntryKey) {
        let entry = &mut self.sectors[key];
        let (index, value) = match (array == entry.location.home, entry.line) {
            (false, None) => return,
            (false, Some(line)) => (line, &entry.value),
            (true, None) => (entry.location.index, &entry.value),
            (true, Some(_)) => (entry.location.index, &entry.write_back_value),
        };
        let Some(value) = value else {
            // A write-back is open, or else the line's write is, whose commit must then start one.
            entry.is_write_through = true;
            return;
        };
        let plaintext = encode_value(entry.sector, value, &self.zero_body);
        entry.has_home_copy |= array == entry.location.home;
        self.arrays[array].last_rewrite_token = self.get_next_position(array).token;
        self.add_open_write(array, key, WriteKind::Rewrite);
        self.send_writes(array, ArrayWrites::from_buf([(index, Some(plaintext))]));
        self.counters.rewrite_count += 1;
    }
}
