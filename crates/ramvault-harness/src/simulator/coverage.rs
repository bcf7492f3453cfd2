//! Counts the rare paths that runs reach, so that a sweep cannot pass by avoiding them.

use std::collections::BTreeMap;

/// Event counts by name. A name that was added with a count of 0 is a missed path.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<&'static str, u64>);

impl Coverage {
    pub(super) fn add(&mut self, name: &'static str, count: u64) {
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
