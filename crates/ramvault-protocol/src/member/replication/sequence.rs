//! Which sequence numbers a member holds, and which it knows to be committed or stable.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Cap, Version};

#[derive(Default)]
pub(in crate::member) struct Sequence {
    commit: Version,
    stable: Version,
    /// For every sector, the member holds the newest write at or below `last`, or a newer committed one.
    last: Version,
    /// Every entry at or below `frontier` was stored, or skipped by catch-up.
    frontier: Version,
    /// The writes that supersede the skipped ones are at or below `skip_barrier`, so `last` waits until `frontier` reaches it.
    skip_barrier: Version,
    /// The first and last sequence number of each run of entries beyond the gap after `frontier`.
    runs: BTreeMap<Version, Version>,
    /// The entries above `stable` that arrived without spares.
    unprotected: BTreeSet<Version>,
}

impl Sequence {
    /// A joiner reports as if it held everything through `join_start`.
    pub fn start_at(join_start: Version) -> Self {
        Self { commit: join_start, last: join_start, frontier: join_start, ..Self::default() }
    }

    pub fn commit(&self) -> Version {
        self.commit
    }

    pub fn stable(&self) -> Version {
        self.stable
    }

    pub fn last(&self) -> Version {
        self.last
    }

    pub fn frontier(&self) -> Version {
        self.frontier
    }

    pub fn applied(&self) -> Version {
        self.last.min(self.commit)
    }

    pub fn protected(&self) -> Version {
        self.unprotected.first().map_or(self.last, |version| self.last.min(version.previous()))
    }

    pub fn find_first_unprotected(&self) -> Option<Version> {
        self.unprotected.first().copied().filter(|&version| version <= self.frontier)
    }

    pub fn is_unprotected(&self, version: Version) -> bool {
        self.unprotected.contains(&version)
    }

    pub fn mark_unprotected(&mut self, version: Version) {
        self.unprotected.insert(version);
    }

    /// Returns whether the entry lacked its spares.
    pub fn mark_entry_protected(&mut self, version: Version) -> bool {
        self.unprotected.remove(&version)
    }

    pub fn mark_protected(&mut self, through: Version) {
        while self.unprotected.first().is_some_and(|&version| version <= through) {
            self.unprotected.pop_first();
        }
    }

    pub fn raise_commit(&mut self, commit: Version) {
        self.commit = self.commit.max(commit);
    }

    pub fn raise_stable(&mut self, stable: Version) {
        self.stable = self.stable.max(stable.min(self.applied()));
        self.mark_protected(self.stable);
    }

    /// Returns the last sequence number of the first gap, if an entry beyond it has arrived.
    pub fn find_gap_end(&self) -> Option<Version> {
        self.runs.first_key_value().map(|(first, _)| first.previous())
    }

    pub fn contains(&self, version: Version) -> bool {
        version <= self.frontier
            || self.runs.range(..=version).next_back().is_some_and(|(_, &last)| version <= last)
    }

    /// Records a new entry. Returns false if that would exceed `max_run_count`.
    pub fn insert(&mut self, version: Version, max_run_count: usize) -> bool {
        if version == self.frontier.next() {
            self.advance(version, Version(0));
            return true;
        }
        let adjacent = self.runs.range(..version).next_back().filter(|(_, last)| last.next() == version);
        let first = match adjacent {
            Some((&first, _)) => first,
            None if Cap::EntryRuns.mark_if(self.runs.len() >= max_run_count) => return false,
            None => version,
        };
        let last = self.runs.remove(&version.next()).unwrap_or(version);
        self.runs.insert(first, last);
        true
    }

    /// Records that each write through `through` is held, or superseded by one at or below `skip_barrier`.
    pub fn advance(&mut self, through: Version, skip_barrier: Version) {
        self.skip_barrier = self.skip_barrier.max(skip_barrier);
        self.frontier = self.frontier.max(through);
        while let Some(run) = self.runs.first_entry().filter(|run| *run.key() <= self.frontier.next()) {
            self.frontier = self.frontier.max(run.remove());
        }
        if self.frontier >= self.skip_barrier {
            self.last = self.frontier;
        }
    }

    /// Forgets the entries above `commit`, which a rollback erased.
    pub fn truncate_to_commit(&mut self) {
        let commit = self.commit;
        self.last = self.last.min(commit);
        self.frontier = self.frontier.min(commit);
        self.unprotected.retain(|&version| version <= commit);
        self.runs.retain(|&first, last| {
            *last = commit.min(*last);
            first <= commit
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_RUNS: usize = 8;

    #[test]
    fn entries_beyond_a_gap_do_not_move_last() {
        let mut sequence = Sequence::default();
        for version in [1, 3, 5, 4] {
            assert!(sequence.insert(Version(version), MAX_RUNS));
        }
        assert_eq!((sequence.last(), sequence.find_gap_end()), (Version(1), Some(Version(2))));
        assert!(sequence.contains(Version(4)) && !sequence.contains(Version(2)));
        sequence.insert(Version(2), MAX_RUNS);
        assert_eq!((sequence.last(), sequence.find_gap_end()), (Version(5), None));
    }

    #[test]
    fn last_waits_for_the_skip_barrier() {
        let mut sequence = Sequence::default();
        sequence.advance(Version(4), Version(5));
        assert_eq!((sequence.last(), sequence.frontier()), (Version(0), Version(4)));
        sequence.insert(Version(5), MAX_RUNS);
        assert_eq!(sequence.last(), Version(5));
    }

    #[test]
    fn truncation_keeps_committed_runs() {
        let mut sequence = Sequence::default();
        for version in [1, 3, 4, 6] {
            sequence.insert(Version(version), MAX_RUNS);
        }
        sequence.raise_commit(Version(3));
        sequence.truncate_to_commit();
        let held: Vec<_> = (1..=6).filter(|&version| sequence.contains(Version(version))).collect();
        assert_eq!(held, [1, 3]);
    }

    #[test]
    fn runs_are_bounded() {
        let mut sequence = Sequence::default();
        let accepted_count =
            (1..=2 * MAX_RUNS as u64).filter(|index| sequence.insert(Version(2 * index), MAX_RUNS)).count();
        assert_eq!(accepted_count, MAX_RUNS);
    }
}
