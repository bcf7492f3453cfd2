//! A joiner's choice of each range's decoder.
//!
//! A decoder receives nine times the bytes that a source sends, which fills a slow voter's link and delays its
//! acknowledgments (journal/bugs/slow-voter-decodes-its-full-share.md).

use std::collections::BTreeMap;
use std::time::Duration;

use crate::member::membership::Targets;
use crate::{Slot, SlotSet};

/// A slow decoder's latency exceeds this multiple of the median.
const SLOW_LATENCY_FACTOR: u32 = 3;

/// A slow decoder keeps one in this many of its ranges, so that its recovery is noticed.
const SAMPLE_INTERVAL: usize = 16;

/// Each decoder's last two latencies. Both must be high, because a single stall of a source can delay any decoder.
#[derive(Default)]
pub(super) struct DecoderLatencies(BTreeMap<Slot, [Duration; 2]>);

impl DecoderLatencies {
    pub fn record_sample(&mut self, decoder: Slot, sample: Duration) {
        let samples = self.0.entry(decoder).or_default();
        *samples = [samples[1], sample];
    }

    /// Returns the first of `decoders` to ask for `range`. The range's number decides, also on a substitute, so that
    /// joiners share one decode. A latency within `tolerance` of the median is never slow.
    pub fn choose_decoder(&self, decoders: Targets, range: usize, tolerance: Duration) -> Targets {
        let mut latencies = Vec::from_iter(self.0.values().map(|&[_, last]| last));
        latencies.sort_unstable();
        let median = latencies.get(latencies.len() / 2).copied().unwrap_or_default();
        let limit = (median * SLOW_LATENCY_FACTOR).max(median + tolerance);
        let slow = self.0.iter().filter(|(_, samples)| samples.iter().all(|&sample| sample > limit));
        let slow_slots: SlotSet = slow.map(|(&slot, _)| slot).collect();
        let (decoder, substitutes) = (decoders.take_one(range), decoders.difference(slow_slots));
        let round = range / decoders.count().max(1);
        let is_kept = decoder.intersection(slow_slots).count() == 0
            || substitutes.count() == 0
            || (round + 1).is_multiple_of(SAMPLE_INTERVAL);
        if is_kept { decoder } else { substitutes.take_one(round) }
    }
}
