//! The attach's search for the sectors that have a line.

use std::collections::VecDeque;
use std::mem;

use super::header::{Header, decode_header};
use super::prefetch::PREFETCH_DISTANCE;
use super::sectors::EntryKey;
use super::{Corruption, SectorContent, SectorValue, VolumeError, VolumeState, VolumeStatus, VolumeVersion};
use crate::{ArrayCommand, Cap, Label, ReadError, SectorIndex, StoredValue, Timestamp};

/// A label takes less time than an operation, so its loops prefetch further ahead.
const LINE_PREFETCH_DISTANCE: usize = 4 * PREFETCH_DISTANCE;

pub(super) struct LabelProgress {
    pub unread_line_count: u32,
    /// When the last label arrived.
    pub label_time: Option<Timestamp>,
    /// The lines that hold a sector, until the last label is read.
    found_lines: Vec<(VolumeVersion, EntryKey)>,
    /// The lines that the scan has given up on, and that have no read yet.
    unknown_lines: VecDeque<SectorIndex>,
    open_read_count: u32,
    /// Set by `VolumeState::for_salvage`.
    pub is_salvage: bool,
}

impl LabelProgress {
    pub fn new(line_count: u32) -> Self {
        Self {
            unread_line_count: line_count,
            label_time: None,
            found_lines: Vec::new(),
            unknown_lines: VecDeque::new(),
            open_read_count: 0,
            is_salvage: false,
        }
    }
}

impl<C> VolumeState<C> {
    pub(super) fn handle_labels(&mut self, first_line: u32, labels: &[Label]) {
        let mut read_count = 0;
        for (index, &label) in labels.iter().enumerate() {
            if let Some(&Label::Written(header)) = labels.get(index + LINE_PREFETCH_DISTANCE) {
                decode_header(header, self.next_version)
                    .inspect(|header| self.sectors.prefetch_index(header.sector));
            }
            let line = SectorIndex(first_line + index as u32);
            let stored = match label {
                Label::Empty => StoredValue::Discarded,
                Label::Written(header) => StoredValue::Label(header),
                Label::Unknown => {
                    self.attach.labels.unknown_lines.push_back(line);
                    continue;
                }
            };
            if let Err(error) = self.add_line(line, stored) {
                return self.fail_volume(error);
            }
            read_count += 1;
        }
        self.continue_labels(read_count);
    }

    pub(super) fn handle_label_read(&mut self, token: u64, result: Result<StoredValue, ReadError>) {
        let (cache, line) = (self.layout.cache_array(), SectorIndex(token as u32));
        // The array's read timeout is fixed, and the attach and each operation have their own.
        if matches!(result, Err(ReadError::Unavailable(cause)) if !cause.is_lost()) {
            return self.read_label(line);
        }
        // An unreadable label could hide the newest value of any sector, so only a salvage skips it.
        if !(self.attach.labels.is_salvage && matches!(result, Err(ReadError::Corrupt))) {
            let stored = result.map_err(|error| self.convert_read_error(cache, line, error));
            if let Err(error) = stored.and_then(|stored| self.add_line(line, stored)) {
                return self.fail_volume(error);
            }
        }
        self.attach.labels.open_read_count -= 1;
        self.continue_labels(1);
    }

    fn read_label(&mut self, line: SectorIndex) {
        let command = ArrayCommand::ReadLabel { token: line.0.into(), sector: line };
        self.commands.push_back((self.layout.cache_array(), command));
    }

    /// Call after `add_line` has taken `read_count` more lines.
    fn continue_labels(&mut self, read_count: u32) {
        let max_count = self.config.max_open_line_reads.max(1);
        while let LabelProgress { unknown_lines, open_read_count, .. } = &mut self.attach.labels
            && let Some(line) =
                unknown_lines.pop_front_if(|_| !Cap::OpenLineReads.mark_if(*open_read_count >= max_count))
        {
            *open_read_count += 1;
            self.read_label(line);
        }
        if read_count == 0 {
            return;
        }
        self.attach.labels.unread_line_count -= read_count;
        self.attach.labels.label_time = Some(self.now);
        self.extend_migration_deadline();
        match self.status {
            VolumeStatus::Serving { .. } => self.open_homes(),
            _ => self.finish_attach_if_complete(),
        }
    }

    fn add_line(&mut self, line: SectorIndex, stored: StoredValue) -> Result<(), VolumeError> {
        let (header, body) = match stored {
            StoredValue::Written(plaintext) => (plaintext.header, Some(plaintext.body)),
            StoredValue::Label(header) => (header, None),
            StoredValue::Header(_) => unreachable!("an attach submits no ReadHeader"),
            StoredValue::Unwritten | StoredValue::Discarded => {
                self.lines.free_lines.push(line);
                return Ok(());
            }
        };
        let (Header { sector, version, content, .. }, location) = decode_header(header, self.next_version)
            .and_then(|header| {
                self.layout.locate_sector(header.sector.into()).map(|location| (header, location))
            })
            .ok_or_else(|| {
                let array = self.layout.get_array_name(self.layout.cache_array());
                VolumeError::Corrupt(Corruption::InvalidHeader { array, index: line.0 })
            })?;
        let key = self.sectors.pin_sector(sector, location);
        if self.sectors[key].line.is_some() {
            return Err(VolumeError::Corrupt(Corruption::DuplicateLine { sector: sector.into() }));
        }
        self.assign_line(key, line);
        // The predecessor may have crashed before the home had the tombstone.
        self.sectors[key].is_write_through = content.is_some();
        self.attach.labels.found_lines.push((version, key));
        if let Some(content) =
            content.or(body.map(SectorContent::Written)).filter(|content| *content != SectorContent::Lost)
        {
            self.set_loaded_value(key, SectorValue { version, content });
        }
        self.sectors.unpin(key);
        Ok(())
    }

    /// Queues the lines for write-back and for the background load. The queue is fastest in ascending order.
    pub(super) fn queue_found_lines(&mut self) {
        let mut lines = mem::take(&mut self.attach.labels.found_lines);
        lines.sort_unstable_by_key(|&(version, key)| {
            u128::from(version.epoch) << 96 | u128::from(version.counter) << 32 | u128::from(key)
        });
        for (index, &(version, key)) in lines.iter().enumerate() {
            if let Some(&(_, later_key)) = lines.get(index + LINE_PREFETCH_DISTANCE) {
                self.sectors.prefetch_entry(later_key);
            }
            self.queue_write_back(key, version);
            if self.sectors[key].value.is_none() {
                self.preload.add_line(self.sectors[key].sector);
            }
        }
    }
}
