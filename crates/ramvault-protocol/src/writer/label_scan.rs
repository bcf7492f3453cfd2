//! Reads every label with the bytes of one member instead of a read quorum's (`journal/takeover.md`).
//!
//! Each member answers a range with a digest of its versions. Once a read quorum has sent the same digest, the versions
//! of any member with that digest are the newest, as in a read. The scan gives up on everything else, and `ReadLabel`
//! handles that.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use ramvault_codec::{SecretBytes, StripeId};

use super::ArrayWriter;
use super::encoder::Encoder;
use crate::backoff::{RetryTimer, find_earliest};
use crate::message::{Body, LabelDigest, LabelScan, MAX_FETCH_SECTORS, MAX_SCAN_SECTORS};
use crate::{ArrayEvent, Label, RecordFormat, Slot, SlotSet, Timestamp};

/// At most 2.6 MB are in flight, which is all of the default 65,536 lines.
const MAX_OPEN_RANGES: usize = 128;

struct OpenRange {
    request: LabelScan,
    /// `None` is from a member that does not know every version.
    digests: Vec<(Slot, Option<LabelDigest>)>,
    /// The digest of a read quorum. The headers have been requested once it is set.
    agreed_digest: Option<LabelDigest>,
    timer: RetryTimer,
}

#[derive(Default)]
pub(super) struct Scan {
    unsent_ranges: VecDeque<Range<u32>>,
    open_ranges: Vec<OpenRange>,
    /// Without another reply by then, the scan gives up on its open ranges.
    stall_time: Timestamp,
    /// Spreads the requests for headers over the members.
    source_count: usize,
    jobs: VecDeque<LabelJob>,
}

impl Scan {
    /// Answers count in one segment only.
    pub fn restart_ranges(&mut self) {
        self.unsent_ranges.extend(self.open_ranges.drain(..).map(|range| range.request.sectors));
    }

    pub fn find_deadline(&self) -> Option<Timestamp> {
        let retry_times = self.open_ranges.iter().filter(|range| range.agreed_digest.is_none());
        let stall_time = self.open_ranges.first().map(|_| self.stall_time);
        find_earliest([retry_times.map(|range| range.timer.deadline()).min(), stall_time])
    }
}

/// Decrypts the headers of one range, on any thread.
pub struct LabelJob {
    encoder: Arc<Encoder>,
    sectors: Range<u32>,
    /// As in `Body::LabelScanReply`. A sector that it omits is `Label::Unknown`.
    bytes: SecretBytes,
}

impl LabelJob {
    pub fn run(self) -> ArrayEvent {
        let mut bytes = &self.bytes[..];
        let mut decrypt_label = |sector| {
            let version = u64::from_le_bytes(take_array(&mut bytes)?);
            if version == 0 {
                return Some(Label::Empty);
            }
            let header = take_array(&mut bytes)?;
            self.encoder.header_cipher.decrypt(StripeId { sector, version }, header).ok().map(Label::Written)
        };
        let labels = self.sectors.clone().map(|sector| decrypt_label(sector).unwrap_or(Label::Unknown));
        ArrayEvent::Labels { first_sector: self.sectors.start, labels: labels.collect() }
    }
}

fn take_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

impl ArrayWriter {
    /// Takes a job that [`poll_event`](Self::poll_event) would otherwise run. Its result is this writer's event.
    pub fn poll_label_job(&mut self) -> Option<LabelJob> {
        self.scan.jobs.pop_front()
    }

    pub(super) fn start_label_scan(&mut self) {
        let length = self.config.limits.fetch_sectors * (MAX_SCAN_SECTORS / MAX_FETCH_SECTORS);
        let create_range = |first: u32| first..first.saturating_add(length as u32).min(self.sector_count);
        self.scan.unsent_ranges.extend((0..self.sector_count).step_by(length).map(create_range));
    }

    pub(super) fn drive_label_scan(&mut self) {
        for mut range in std::mem::take(&mut self.scan.open_ranges) {
            let is_due = range.agreed_digest.is_none() && range.timer.deadline() <= self.now;
            // A quorum that disagrees has had one timeout to be joined by the other members.
            let has_disagreement = is_due && range.digests.len() >= self.geometry.read_quorum();
            if has_disagreement || self.scan.stall_time <= self.now {
                self.finish_range(range.request.sectors, SecretBytes::default());
                continue;
            }
            if is_due {
                self.request_digests(&mut range);
            }
            self.scan.open_ranges.push(range);
        }
        while self.scan.open_ranges.len() < MAX_OPEN_RANGES
            && let Some(sectors) = self.scan.unsent_ranges.pop_front()
        {
            // Members of release 0.3.0 have no scan.
            if self.record.format < RecordFormat::V6 || self.label_code.is_none() {
                self.finish_range(sectors, SecretBytes::default());
                continue;
            }
            let (request_id, position) = (self.create_stamp(), self.log.commit);
            let mut range = OpenRange {
                request: LabelScan { request_id, position, sectors, needs_headers: false },
                digests: Vec::new(),
                agreed_digest: None,
                timer: RetryTimer::new(self.now),
            };
            self.request_digests(&mut range);
            self.scan.open_ranges.push(range);
            self.scan.stall_time = self.now + self.get_stall_timeout();
        }
    }

    fn request_digests(&mut self, range: &mut OpenRange) {
        let answered_slots: SlotSet = range.digests.iter().map(|&(slot, _)| slot).collect();
        for slot in self.record.get_occupied_slots().difference(answered_slots).iter() {
            self.send_scan_request(slot, range.request.clone());
        }
        range.timer.record_attempt(self.now, self.get_retry_timeout());
    }

    fn send_scan_request(&mut self, slot: Slot, request: LabelScan) {
        self.links[slot.index()].record_request(self.now);
        self.send_to_slot(slot, Body::LabelScan(request));
    }

    pub(super) fn handle_label_scan_reply(
        &mut self,
        slot: Slot,
        request_id: u64,
        digest: Option<LabelDigest>,
        labels: SecretBytes,
    ) {
        let (stall_time, scan) = (self.now + self.get_stall_timeout(), &mut self.scan);
        let index = scan.open_ranges.iter().position(|range| range.request.request_id == request_id);
        let Some(index) = index else { return };
        scan.stall_time = stall_time;
        let range = &mut scan.open_ranges[index];
        if !labels.is_empty() {
            // The source may have applied a write since its first reply.
            let labels = if digest == range.agreed_digest { labels } else { SecretBytes::default() };
            let sectors = scan.open_ranges.remove(index).request.sectors;
            return self.finish_range(sectors, labels);
        }
        if range.agreed_digest.is_some() || range.digests.iter().any(|&(other, _)| other == slot) {
            return;
        }
        range.digests.push((slot, digest));
        let mut holders = range.digests.iter().filter(|(_, other)| other.is_some() && *other == digest);
        if holders.clone().count() >= self.geometry.read_quorum()
            && let Some(&(source, _)) = holders.nth(scan.source_count % self.geometry.read_quorum())
        {
            range.agreed_digest = digest;
            scan.source_count += 1;
            let request = LabelScan { needs_headers: true, ..range.request.clone() };
            self.send_scan_request(source, request);
        }
    }

    fn finish_range(&mut self, sectors: Range<u32>, bytes: SecretBytes) {
        self.scan.jobs.push_back(LabelJob { encoder: Arc::clone(&self.encoder), sectors, bytes });
    }
}
