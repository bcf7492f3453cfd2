//! Single-decree Paxos for each generation of the layout, with no I/O (journal/layout-agreement.md).
//!
//! Commands propose. The hosts of the preceding generation's first array accept, with one vote for each of its
//! slots. So the acceptors depend on no `hosts.toml`, and one failure domain has at most a third of the votes.

mod compact_phase;
#[cfg(test)]
mod tests;

use std::sync::Arc;

pub(crate) use compact_phase::CompactPhase;
use serde::{Deserialize, Serialize};

use crate::Layout;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub round: u64,
    /// Random, so that no two commands share a ballot.
    pub proposer_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub ballot: Ballot,
    pub layout: Arc<Layout>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Phase {
    Prepare(Ballot),
    Accept(Proposal),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Vote {
    /// With the proposal that the acceptor had accepted, in answer to `Prepare`.
    Granted(Option<Proposal>),
    Preempted(Ballot),
    /// The host already has this later generation.
    Decided(Arc<Layout>),
}

/// A host's votes on the generation after `base_generation`. It is saved before each vote is sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Acceptor {
    pub base_generation: u64,
    promised: Ballot,
    accepted: Option<Proposal>,
    /// The host may have lost earlier votes, as in a reinstallation, so it must not vote yet.
    pub is_recovering: bool,
}

/// An [`Acceptor`] without its layout.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ballots {
    base_generation: u64,
    promised: Ballot,
    accepted: Option<Ballot>,
}

impl Ballots {
    /// Returns whether a vote in `phase` on the generation after `base` is still stored.
    pub fn has_vote(&self, base: &Layout, phase: &Phase) -> bool {
        let has_ballot = match phase {
            Phase::Prepare(ballot) => self.promised == *ballot,
            Phase::Accept(proposal) => self.accepted == Some(proposal.ballot),
        };
        has_ballot && self.base_generation == base.generation
    }
}

impl Acceptor {
    pub fn new_recovering() -> Self {
        Self { is_recovering: true, ..Self::default() }
    }

    pub fn get_accepted_layout(&self) -> Option<&Layout> {
        self.accepted.as_ref().map(|proposal| &*proposal.layout)
    }

    /// False unless this acceptor is certain to have had no part in deciding a layout after `generation`.
    fn has_accepted_nothing_after(&self, generation: u64) -> bool {
        !self.is_recovering && self.base_generation + u64::from(self.accepted.is_some()) <= generation
    }

    /// Forgets the votes on generations up to `generation`, which is decided.
    pub fn advance_generation(&mut self, generation: u64) {
        if generation > self.base_generation {
            *self =
                Self { base_generation: generation, is_recovering: self.is_recovering, ..Self::default() };
        }
    }

    pub fn cast_vote(&mut self, phase: Phase) -> Vote {
        match phase {
            Phase::Prepare(ballot) if ballot >= self.promised => {
                self.promised = ballot;
                Vote::Granted(self.accepted.clone())
            }
            Phase::Accept(proposal) if proposal.ballot >= self.promised => {
                (self.promised, self.accepted) = (proposal.ballot, Some(proposal));
                Vote::Granted(None)
            }
            _ => Vote::Preempted(self.promised),
        }
    }

    pub fn get_ballots(&self) -> Ballots {
        let accepted = self.accepted.as_ref().map(|proposal| proposal.ballot);
        Ballots { base_generation: self.base_generation, promised: self.promised, accepted }
    }

    /// Takes over the highest votes of `peers`, if they include every majority that `own_name` was part of.
    /// With all answers it does so regardless, because no further vote can be found.
    pub fn recover_votes(&mut self, base: &Layout, own_name: &str, peers: &[(String, Self)]) {
        let intact_peers = peers.iter().filter(|(_, peer)| !peer.is_recovering);
        let has_all_answers = base
            .get_first_array()
            .1
            .members
            .iter()
            .all(|member| member.host == own_name || peers.iter().any(|(name, _)| *name == member.host));
        let is_current = self.base_generation == base.generation
            && peers.iter().all(|(_, peer)| peer.base_generation <= base.generation);
        if !is_current || !(has_all_answers || is_majority(base, intact_peers.map(|(name, _)| name.as_str())))
        {
            return;
        }
        let peers =
            || peers.iter().map(|(_, peer)| peer).filter(|peer| peer.base_generation == base.generation);
        self.promised = peers().map(|peer| peer.promised).fold(self.promised, Ballot::max);
        let proposals = peers().filter_map(|peer| peer.accepted.clone()).chain(self.accepted.take());
        self.accepted = proposals.max_by_key(|proposal| proposal.ballot);
        self.is_recovering = false;
    }
}

pub(crate) fn is_acceptor(base: &Layout, host_name: &str) -> bool {
    base.get_first_array().1.members.iter().any(|member| member.host == host_name)
}

pub(crate) fn is_majority<'a>(base: &Layout, host_names: impl Iterator<Item = &'a str>) -> bool {
    let members = &base.get_first_array().1.members;
    let count_votes = |name| members.iter().filter(|member| member.host == name).count();
    2 * host_names.map(count_votes).sum::<usize>() > members.len()
}

/// Returns true only if no generation after `base` that changes the slots or standbys of `host_name` had been decided
/// before the first of `answers`.
///
/// An interrupted command leaves its proposal accepted until the next command. Such an acceptor counts if the proposal
/// keeps that placement, and a majority of the proposal's own acceptors has no layout after `base`.
pub(crate) fn is_placement_current(base: &Layout, host_name: &str, answers: &[(String, Acceptor)]) -> bool {
    let current_answers = answers
        .iter()
        .filter(|(_, acceptor)| !acceptor.is_recovering && acceptor.base_generation <= base.generation);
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

#[derive(Debug)]
pub(crate) enum BallotOutcome {
    /// A later generation than the base. It may be another command's.
    Decided(Arc<Layout>),
    /// There was no layout to propose, and none can have been decided.
    Undecided,
    /// Another ballot needs a round above this one.
    NoMajority { round: u64 },
}

/// Tries once to decide the generation after `base`. `request_votes` returns the acceptors that answered.
///
/// `confirm_votes` then returns those of them that still have their vote, so that a majority had it at one time.
/// A host that is reinstalled after its vote can recover it only from hosts that have already voted.
pub(crate) fn run_ballot(
    base: &Layout,
    ballot: Ballot,
    layout: Option<Arc<Layout>>,
    mut request_votes: impl FnMut(Phase) -> Vec<(String, Vote)>,
    confirm_votes: impl Fn(&Phase, &[String]) -> Vec<String>,
) -> BallotOutcome {
    let mut run_phase = |phase: Phase| {
        let (mut host_names, mut proposals, mut round) = (Vec::new(), Vec::new(), ballot.round);
        for (name, vote) in request_votes(phase.clone()) {
            match vote {
                Vote::Granted(accepted) => {
                    host_names.push(name);
                    proposals.extend(accepted);
                }
                Vote::Preempted(promised) => round = round.max(promised.round),
                Vote::Decided(layout) => return Err(BallotOutcome::Decided(layout)),
            }
        }
        match is_majority(base, confirm_votes(&phase, &host_names).iter().map(String::as_str)) {
            true => Ok(proposals.into_iter().max_by_key(|proposal| proposal.ballot)),
            false => Err(BallotOutcome::NoMajority { round }),
        }
    };
    let accepted = match run_phase(Phase::Prepare(ballot)) {
        Ok(accepted) => accepted,
        Err(outcome) => return outcome,
    };
    let Some(layout) = accepted.map(|proposal| proposal.layout).or(layout) else {
        return BallotOutcome::Undecided;
    };
    let result = run_phase(Phase::Accept(Proposal { ballot, layout: layout.clone() }));
    result.err().unwrap_or(BallotOutcome::Decided(layout))
}
