//! Draws rounds of faults from a seed. The seed fixes the faults and their targets, not the timing of processes.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL up to 3 members, at once or during each other's refill
    Kill,
    /// SIGSTOP up to 3 members
    Pause,
    /// Drop or hold one direction between two random sets of parties
    Partition,
    /// Close every connection of an array
    Disconnect,
    /// Hold the traffic of 3 members, kill 3 others, then lose the held frames
    DelayThenKill,
    /// Start a second enclave for a slot and lead some dialers to it
    Clone,
    /// Replace a member, keep it alive, and lead the signer back to it
    Replace,
    /// Flip, swap and roll back stored shards of up to 3 members
    CorruptShards,
    /// Kill or pause the same 3 slots of every array
    HostFailure,
    /// Drop, delay, replay, reorder and tamper with frames on every link
    FrameFaults,
    /// SIGKILL the signer, and sometimes its successor during the attach
    SignerCrash,
    /// Run two signers at once, with the old one running or paused during the attach
    SignerFork,
    /// SIGKILL 4 to 6 members of the cache array, while up to 3 others lag
    CacheLoss,
    /// SIGKILL 4 to 6 members of a home and recover it, under a signer that has the volume in memory
    HomeLoss,
    /// Recover the cache array without 4 to 6 live members, and lead the previous signer back to them
    HiddenMembers,
}

impl FaultKind {
    const ARRAY_KINDS: [Self; 8] = [
        Self::Kill,
        Self::Pause,
        Self::Partition,
        Self::Disconnect,
        Self::DelayThenKill,
        Self::Clone,
        Self::Replace,
        Self::CorruptShards,
    ];

    const MAJORITY_KINDS: [Self; 3] = [Self::CacheLoss, Self::HiddenMembers, Self::HomeLoss];

    pub fn get_name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("no variant is skipped").get_name().to_owned()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Fault {
    pub kind: FaultKind,
    /// The first array of the placement group whose enclaves it affects. `None` for the signer, or all arrays.
    pub array: Option<usize>,
    /// From the start of the round.
    pub delay: Duration,
    /// Decides the fault's slots, durations and variant.
    pub seed: u64,
}

pub(super) struct Schedule {
    random: ChaCha8Rng,
    kinds: Vec<FaultKind>,
    /// The first array of each placement group. The last one is the cache array, which carries every commit.
    arrays: Vec<usize>,
    /// Array faults are drawn without replacement, so that a short run has every kind.
    unused_kinds: Vec<FaultKind>,
    round_index: usize,
}

impl Schedule {
    pub fn new(seed: u64, kinds: &[FaultKind], groups: &[Vec<usize>]) -> Self {
        let arrays = groups.iter().map(|group| group[0]).collect();
        let random = ChaCha8Rng::seed_from_u64(!seed);
        Self { random, kinds: kinds.to_vec(), arrays, unused_kinds: Vec::new(), round_index: 0 }
    }

    /// A round has at most one fault per group, and ends when its arrays are healthy. A fault that takes
    /// more than `loss_tolerance` slots down has a round of its own, because its signer must stay alive.
    pub fn draw_round(&mut self) -> Vec<Fault> {
        self.round_index += 1;
        let (mut targets, cache_index) = (Vec::new(), self.arrays.len() - 1);
        let majority_kinds = FaultKind::MAJORITY_KINDS.into_iter().filter(|kind| self.kinds.contains(kind));
        if self.round_index.is_multiple_of(6)
            && let Some(kind) = majority_kinds.cycle().nth(self.round_index / 6 - 1)
        {
            if kind == FaultKind::HomeLoss {
                return vec![self.draw_home_loss()];
            }
            return vec![Fault {
                kind,
                array: Some(self.arrays[cache_index]),
                delay: Duration::ZERO,
                seed: self.random.random(),
            }];
        }
        if self.round_index % 6 == 4 && self.kinds.contains(&FaultKind::HostFailure) {
            targets.push((FaultKind::HostFailure, None));
        } else {
            let mut arrays = self.arrays[..cache_index].to_vec();
            arrays.shuffle(&mut self.random);
            arrays.truncate((self.arrays.len() / 8).max(2));
            arrays.extend(self.random.random_ratio(2, 3).then_some(self.arrays[cache_index]));
            targets
                .extend(arrays.into_iter().filter_map(|array| Some((self.draw_array_kind()?, Some(array)))));
        }
        if self.round_index % 5 == 3 {
            targets.push((FaultKind::FrameFaults, None));
        }
        match self.round_index % 7 {
            1 => targets.push((FaultKind::SignerFork, None)),
            2 => targets.push((FaultKind::SignerCrash, None)),
            5 => targets.extend(
                [FaultKind::SignerCrash, FaultKind::SignerFork]
                    .choose(&mut self.random)
                    .map(|&kind| (kind, None)),
            ),
            _ => {}
        }
        targets.retain(|(kind, _)| self.kinds.contains(kind));
        let create_fault = |(kind, array)| {
            let delay = Duration::from_millis(self.random.random_range(0..600));
            Fault { kind, array, delay, seed: self.random.random() }
        };
        targets.into_iter().map(create_fault).collect()
    }

    pub fn draw_home_loss(&mut self) -> Fault {
        let array = Some(self.arrays[self.random.random_range(0..self.arrays.len() - 1)]);
        Fault { kind: FaultKind::HomeLoss, array, delay: Duration::ZERO, seed: self.random.random() }
    }

    fn draw_array_kind(&mut self) -> Option<FaultKind> {
        if self.unused_kinds.is_empty() {
            self.unused_kinds.extend(FaultKind::ARRAY_KINDS.iter().filter(|kind| self.kinds.contains(kind)));
            self.unused_kinds.shuffle(&mut self.random);
        }
        self.unused_kinds.pop()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::ValueEnum;

    use super::*;

    fn draw_rounds(seed: u64, kinds: &[FaultKind], round_count: usize) -> Vec<Vec<Fault>> {
        let mut schedule = Schedule::new(seed, kinds, &[vec![0], vec![1], vec![2]]);
        (0..round_count).map(|_| schedule.draw_round()).collect()
    }

    #[test]
    fn seed_reproduces_the_schedule() {
        let kinds = FaultKind::value_variants();
        assert_eq!(draw_rounds(1, kinds, 50), draw_rounds(1, kinds, 50));
        assert_ne!(draw_rounds(1, kinds, 50), draw_rounds(2, kinds, 50));
    }

    #[test]
    fn the_first_rounds_have_exactly_the_enabled_kinds() {
        let all_kinds = FaultKind::value_variants();
        let parity_kinds = &all_kinds[..all_kinds.len() - FaultKind::MAJORITY_KINDS.len()];
        let two_kinds = [FaultKind::Pause, FaultKind::SignerFork];
        for (kinds, round_count) in [(all_kinds, 18), (parity_kinds, 5), (&two_kinds, 5), (&[], 18)] {
            let drawn: BTreeSet<_> =
                draw_rounds(7, kinds, round_count).concat().iter().map(|fault| fault.kind).collect();
            assert!(drawn.iter().eq(kinds), "{drawn:?}");
        }
    }

    #[test]
    fn no_array_has_two_faults_in_a_round() {
        for round in draw_rounds(3, FaultKind::value_variants(), 500) {
            let arrays: Vec<_> = round.iter().filter_map(|fault| fault.array).collect();
            assert_eq!(arrays.iter().collect::<BTreeSet<_>>().len(), arrays.len());
            assert!(arrays.is_empty() || round.iter().all(|fault| fault.kind != FaultKind::HostFailure));
        }
    }
}
