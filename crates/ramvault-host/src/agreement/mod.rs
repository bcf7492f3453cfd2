//! The agreement of [`ramvault_control::agreement`] on each generation of a [`Layout`].

mod compact_phase;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

pub(crate) use compact_phase::CompactPhase;
use ramvault_control::agreement::{self, Generation};
pub(crate) use ramvault_control::agreement::{
    Ballot, BallotOutcome, Ballots, compute_next_generation, run_ballot,
};

use crate::{ArrayLayout, Layout};

pub(crate) type Acceptor = agreement::Acceptor<Layout>;
pub(crate) type Phase = agreement::Phase<Layout>;
pub(crate) type Proposal = agreement::Proposal<Layout>;
pub(crate) type Vote = agreement::Vote<Layout>;

impl Generation for Layout {
    fn get_generation(&self) -> u64 {
        self.generation
    }

    fn iter_acceptors(&self) -> impl Iterator<Item = &str> {
        let hosts = self.get_deciding_array().1.members.iter().map(|member| member.host.as_str());
        hosts.filter(|name| !self.dead_hosts.contains(*name))
    }

    fn iter_takeover_voters(&self) -> impl Iterator<Item = &str> {
        self.arrays.iter().flat_map(ArrayLayout::iter_hosts).filter(|name| !self.dead_hosts.contains(*name))
    }
}

impl Layout {
    /// Returns the array whose hosts decide the next generation, with its index: the first of those with the fewest
    /// slots on `dead_hosts`.
    pub(crate) fn get_deciding_array(&self) -> (usize, &ArrayLayout) {
        if self.dead_hosts.is_empty() {
            return self.get_first_array();
        }
        let count_dead_slots = |array: &ArrayLayout| {
            array.members.iter().filter(|member| self.dead_hosts.contains(&member.host)).count()
        };
        let arrays = self.arrays.iter().enumerate().filter(|(_, array)| !array.is_erased());
        arrays.min_by_key(|(_, array)| count_dead_slots(array)).expect("a valid layout has a volume")
    }

    /// Returns the slots of that array whose hosts are not declared dead.
    pub(crate) fn list_deciding_slots(&self) -> BTreeSet<u8> {
        let members = (0..).zip(&self.get_deciding_array().1.members);
        members.filter(|(_, member)| !self.dead_hosts.contains(&member.host)).map(|(slot, _)| slot).collect()
    }

    /// Ends the declaration of each dead host that is readmitted, or has no slot or standby left.
    pub(crate) fn prune_dead_hosts(&mut self) {
        let is_retired =
            |name: &String| self.retired_hosts.as_ref().is_some_and(|names| names.contains(name));
        self.dead_hosts.retain(|name| {
            is_retired(name) && self.arrays.iter().flat_map(ArrayLayout::iter_hosts).any(|host| host == name)
        });
    }

    pub(crate) fn has_acceptors(&self) -> bool {
        self.iter_acceptors().next().is_some()
    }
}

pub(crate) fn is_acceptor(base: &Layout, host_name: &str) -> bool {
    agreement::is_acceptor(base, host_name)
}

pub(crate) fn is_takeover_voter(base: &Layout, host_name: &str) -> bool {
    base.iter_takeover_voters().any(|name| name == host_name)
}

pub(crate) fn is_majority<'a>(base: &Layout, host_names: impl Iterator<Item = &'a str>) -> bool {
    agreement::is_majority(base, host_names)
}

/// Returns true only if no generation after `base` that changes the slots or standbys of `host_name` had been decided
/// before the first of `answers`.
///
/// An interrupted command leaves its proposal accepted until the next command. Such an acceptor counts if the proposal
/// keeps that placement, and a majority of the proposal's own acceptors has no layout after `base`.
pub(crate) fn is_placement_current(base: &Layout, host_name: &str, answers: &[(String, Acceptor)]) -> bool {
    let current_answers = answers.iter().filter(|(_, acceptor)| {
        acceptor.has_all_votes(base.generation + 1) && acceptor.base_generation <= base.generation
    });
    let list_placement = |layout: &Layout| {
        let standbys = layout.iter_standbys().filter(|(_, standby)| standby.host == host_name);
        let standbys = Vec::from_iter(standbys.map(|(array, standby)| (array, standby.clone())));
        (layout.get_host_slots(host_name), standbys)
    };
    let keeps_placement = |proposal: &Layout| {
        proposal.validate().is_ok()
            && list_placement(proposal) == list_placement(base)
            && is_majority(proposal, current_answers.clone().map(|(name, _)| name.as_str()))
    };
    let confirmations = current_answers.clone().filter(|(_, acceptor)| {
        acceptor.has_accepted_nothing_after(base.generation)
            || acceptor.get_accepted_layout().is_some_and(keeps_placement)
    });
    is_majority(base, confirmations.map(|(name, _)| name.as_str()))
}
