//! Single-decree Paxos for each generation of the layout (`journal/layout-agreement.md`).
//!
//! Commands propose. The hosts of the preceding generation's first array accept, with one vote for each of its
//! slots. So the acceptors depend on no `hosts.toml`, and one failure domain has at most a third of the votes.
//!
//! A takeover is a ballot for which the operator has declared hosts dead (`journal/layout-takeover.md`).

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// More generations than the hosts that a takeover has declared dead can decide if they return.
const TAKEOVER_GENERATION_STEP: u64 = 1_000_000;

/// What the agreement reads of a layout.
pub trait Generation: Clone {
    fn get_generation(&self) -> u64;
    /// Returns the host of each vote on the next generation.
    fn iter_acceptors(&self) -> impl Iterator<Item = &str>;
    /// Returns the hosts that vote in a takeover, which include the acceptors. It may repeat a host.
    fn iter_takeover_voters(&self) -> impl Iterator<Item = &str>;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    /// Random, so that no two commands share a ballot.
    pub proposer_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal<L> {
    pub ballot: Ballot,
    pub layout: Arc<L>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Phase<L> {
    Prepare(Ballot),
    Accept(Proposal<L>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Vote<L> {
    /// With the proposal that the acceptor had accepted, in answer to `Prepare`.
    Granted(Option<Proposal<L>>),
    Preempted(Ballot),
    /// The host already has this later generation.
    Decided(Arc<L>),
}

/// A host's votes on the generation after `base_generation`. It is saved before each vote is sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acceptor<L> {
    pub base_generation: u64,
    promised: Ballot,
    accepted: Option<Proposal<L>>,
    /// The host may have lost earlier votes, as in a reinstallation, so it must not vote yet.
    pub is_recovering: bool,
    /// It began to recover with a saved copy of its votes, which is current unless it was restored from a backup.
    #[serde(default)]
    has_saved_votes: bool,
    /// It has recovered a proposal. That may be decided, and the lost votes may have been on a later generation.
    #[serde(default)]
    may_lack_later_votes: bool,
}

/// An [`Acceptor`] without its layout.
#[derive(Serialize, Deserialize)]
pub struct Ballots {
    base_generation: u64,
    promised: Ballot,
    accepted: Option<Ballot>,
}

impl Ballots {
    /// Returns whether a vote in `phase` on the generation after `base` is still stored.
    pub fn has_vote<L: Generation>(&self, base: &L, phase: &Phase<L>) -> bool {
        let has_ballot = match phase {
            Phase::Prepare(ballot) => self.promised == *ballot,
            Phase::Accept(proposal) => self.accepted == Some(proposal.ballot),
        };
        has_ballot && self.base_generation == base.get_generation()
    }
}

impl<L> Default for Acceptor<L> {
    fn default() -> Self {
        Self {
            base_generation: 0,
            promised: Ballot::default(),
            accepted: None,
            is_recovering: false,
            has_saved_votes: false,
            may_lack_later_votes: false,
        }
    }
}

impl<L: Generation> Acceptor<L> {
    pub fn new_recovering() -> Self {
        Self { is_recovering: true, ..Self::default() }
    }

    /// Makes a saved copy that may be outdated abstain until it has recovered.
    pub fn begin_recovery(&mut self) {
        self.has_saved_votes |= self.has_all_votes(u64::MAX);
        self.is_recovering = true;
    }

    /// Returns whether the host has lost no vote on the generation after `generation`, or on an earlier one.
    pub fn has_all_votes(&self, generation: u64) -> bool {
        !self.is_recovering && (!self.may_lack_later_votes || generation <= self.base_generation)
    }

    pub fn get_accepted_layout(&self) -> Option<&L> {
        self.accepted.as_ref().map(|proposal| &*proposal.layout)
    }

    /// False unless this acceptor is certain to have had no part in deciding a layout after `generation`.
    pub fn has_accepted_nothing_after(&self, generation: u64) -> bool {
        !self.is_recovering && self.base_generation + u64::from(self.accepted.is_some()) <= generation
    }

    /// Forgets the votes on generations up to `generation`, which is decided.
    pub fn advance_generation(&mut self, generation: u64) {
        if generation > self.base_generation {
            *self = Self {
                base_generation: generation,
                is_recovering: !self.has_all_votes(generation),
                has_saved_votes: self.has_saved_votes,
                ..Self::default()
            };
        }
    }

    pub fn cast_vote(&mut self, phase: Phase<L>) -> Vote<L> {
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
    pub fn recover_votes(&mut self, base: &L, own_name: &str, peers: &[(String, Self)]) {
        let generation = base.get_generation();
        let is_current = self.base_generation == generation
            && peers.iter().all(|(_, peer)| peer.base_generation <= generation);
        if !self.is_recovering || !is_current || !has_recovery_quorum(base, own_name, peers) {
            return;
        }
        let peers = || peers.iter().map(|(_, peer)| peer).filter(|peer| peer.base_generation == generation);
        self.promised = peers().map(|peer| peer.promised).fold(self.promised, Ballot::max);
        let proposals = peers().filter_map(|peer| peer.accepted.clone()).chain(self.accepted.take());
        self.accepted = proposals.max_by_key(|proposal| proposal.ballot);
        // Without a proposal, the next generation is undecided, so nobody has voted on a later one.
        (self.is_recovering, self.may_lack_later_votes) = (false, self.accepted.is_some());
    }
}

fn has_recovery_quorum<L: Generation>(base: &L, own_name: &str, peers: &[(String, Acceptor<L>)]) -> bool {
    let has_majority = |is_counted: &dyn Fn(&Acceptor<L>) -> bool| {
        is_majority(base, peers.iter().filter(|(_, peer)| is_counted(peer)).map(|(name, _)| name.as_str()))
    };
    let has_all_votes = |peer: &Acceptor<L>| peer.has_all_votes(base.get_generation());
    let is_silent = |host: &&str| *host != own_name && peers.iter().all(|(name, _)| name != host);
    let silent_count = base.iter_acceptors().filter(is_silent).count();
    has_majority(&has_all_votes)
        // No further vote can be found.
        || silent_count == 0
        // After a `chown` or a copy of most hosts' files, a dead domain would otherwise block every later generation.
        || (3 * silent_count <= base.iter_acceptors().count()
            && has_majority(&|peer| has_all_votes(peer) || peer.has_saved_votes))
}

pub fn is_acceptor(base: &impl Generation, host_name: &str) -> bool {
    base.iter_acceptors().any(|name| name == host_name)
}

pub fn is_majority<'a>(base: &impl Generation, host_names: impl Iterator<Item = &'a str>) -> bool {
    let count_votes = |host_name| base.iter_acceptors().filter(|&name| name == host_name).count();
    2 * host_names.map(count_votes).sum::<usize>() > base.iter_acceptors().count()
}

/// Returns whether `host_names` complete a phase. A takeover, which has `dead_hosts`, needs every other acceptor, so it
/// meets each majority that does not consist of `dead_hosts`. A majority of all other hosts makes it meet another takeover.
fn is_quorum(base: &impl Generation, dead_hosts: &BTreeSet<String>, host_names: &[String]) -> bool {
    let host_names = BTreeSet::from_iter(host_names.iter().map(String::as_str));
    if dead_hosts.is_empty() {
        return is_majority(base, host_names.into_iter());
    }
    let is_undeclared = |name: &&str| !dead_hosts.contains(*name);
    let voters = BTreeSet::from_iter(base.iter_takeover_voters().filter(is_undeclared));
    base.iter_acceptors().filter(is_undeclared).all(|name| host_names.contains(name))
        && 2 * voters.intersection(&host_names).count() > voters.len()
}

/// Returns the generation of a proposal after `base`. That of a takeover replaces whatever only `dead_hosts` have
/// decided. It depends on the first other host, so that two sides that declare each other dead get different ones.
pub fn compute_next_generation(base: &impl Generation, dead_hosts: &BTreeSet<String>) -> u64 {
    let voters = base.iter_acceptors().chain(base.iter_takeover_voters());
    let step_count = 1 + voters.take_while(|name| dead_hosts.contains(*name)).count() as u64;
    base.get_generation() + if dead_hosts.is_empty() { 1 } else { step_count * TAKEOVER_GENERATION_STEP }
}

#[derive(Debug)]
pub enum BallotOutcome<L> {
    /// A later generation than the base. It may be another command's.
    Decided(Arc<L>),
    /// There was no layout to propose, and none can have been decided.
    Undecided,
    /// Another ballot needs a round above this one.
    NoMajority { round: u64 },
}

/// Tries once to decide the generation after `base`. `request_votes` returns the acceptors that answered.
///
/// `confirm_votes` then returns those of them that still have their vote, so that a majority had it at one time.
/// A host that is reinstalled after its vote can recover it only from hosts that have already voted.
pub fn run_ballot<L: Generation>(
    base: &L,
    dead_hosts: &BTreeSet<String>,
    ballot: Ballot,
    layout: Option<Arc<L>>,
    mut request_votes: impl FnMut(Phase<L>) -> Vec<(String, Vote<L>)>,
    confirm_votes: impl Fn(&Phase<L>, &[String]) -> Vec<String>,
) -> BallotOutcome<L> {
    let mut run_phase = |phase: Phase<L>| {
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
        match is_quorum(base, dead_hosts, &confirm_votes(&phase, &host_names)) {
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
