//! Counts the rare paths that runs reach, so that a sweep cannot pass by avoiding them.

use std::cell::Cell;
use std::collections::BTreeMap;

use ramvault_protocol::Cap;

thread_local! {
    /// A run stays on one thread, so these also cover the nodes that it drops.
    static CAP_HIT_COUNTS: [Cell<u64>; Cap::NAMES.len()] = const { [const { Cell::new(0) }; Cap::NAMES.len()] };
}

/// Returns how often this thread hit each cap since its last call. Counting starts with the first call.
pub(super) fn take_cap_hit_counts() -> impl Iterator<Item = (&'static str, u64)> {
    Cap::set_observer(|cap| CAP_HIT_COUNTS.with(|counts| counts[cap as usize].update(|count| count + 1)));
    Cap::NAMES.iter().copied().zip(CAP_HIT_COUNTS.with(|counts| counts.each_ref().map(Cell::take)))
}

/// Event counts by name. A name that was added with a count of 0 is a missed path.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<&'static str, u64>);

impl Coverage {
    /// A sweep must reach each of `names`.
    pub fn from_names(names: &[&'static str]) -> Self {
        Self(names.iter().map(|&name| (name, 0)).collect())
    }

    pub fn add(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }

    pub(super) fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(name, count)| self.add(name, count));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(&name, &count)| (name, count))
    }

    pub fn list_missed_paths(&self) -> Vec<&'static str> {
        self.iter().filter(|&(_, count)| count == 0).map(|(name, _)| name).collect()
    }
}
