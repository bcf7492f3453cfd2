//! Runs the production agreement on a chain of layouts, over the simulation's daemons and links.
//!
//! Commands compete, lose messages and stop before they publish, each generation has other acceptors, and hosts reboot
//! or get older votes back. It has its own layouts and random numbers, so it changes nothing else in a run.

mod takeover;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ramvault_control::agreement::{
    Acceptor, Ballot, BallotOutcome, Generation, Phase, Vote, is_acceptor, run_ballot,
};

use super::Simulation;
use super::machine::{format_host, parse_host};
use crate::random::Random;

const STEPS_PER_ROUND: usize = 32;
const MAX_HOST_COUNT: usize = 6;

#[derive(Clone, Debug)]
struct Layout {
    generation: u64,
    /// That of the command that made it.
    proposer_id: u64,
    acceptors: Vec<String>,
    hosts: Vec<String>,
}

impl Generation for Layout {
    fn get_generation(&self) -> u64 {
        self.generation
    }

    fn iter_acceptors(&self) -> impl Iterator<Item = &str> {
        self.acceptors.iter().map(String::as_str)
    }

    fn iter_takeover_voters(&self) -> impl Iterator<Item = &str> {
        self.hosts.iter().map(String::as_str)
    }
}

/// What a daemon saves.
#[derive(Clone)]
struct HostState {
    layout: Arc<Layout>,
    acceptor: Acceptor<Layout>,
}

impl HostState {
    fn apply_layout(&mut self, layout: &Arc<Layout>) {
        if layout.generation > self.layout.generation {
            self.layout = layout.clone();
            self.acceptor.advance_generation(layout.generation);
        }
    }

    fn cast_vote(
        &mut self,
        base: &Arc<Layout>,
        phase: Phase<Layout>,
        is_takeover: bool,
    ) -> Option<Vote<Layout>> {
        if self.layout.generation > base.generation {
            return Some(Vote::Decided(self.layout.clone()));
        }
        self.apply_layout(base);
        (is_takeover || !self.acceptor.is_recovering).then(|| self.acceptor.cast_vote(phase))
    }
}

pub(super) struct Agreement {
    random: Random,
    hosts: Vec<HostState>,
    /// By host.
    backups: Vec<HostState>,
    /// The host that has last lost votes. No other does until it has recovered them all.
    rolled_back_host: usize,
    /// By generation.
    decisions: BTreeMap<u64, Arc<Layout>>,
    command_count: u64,
}

impl Agreement {
    pub fn new(seed: u64, machine_count: usize) -> Self {
        let (mut random, host_count) = (Random::new(!seed), machine_count.min(MAX_HOST_COUNT));
        let acceptors = draw_acceptors(&mut random, host_count);
        let hosts = (0..host_count).map(format_host).collect();
        let layout = Arc::new(Layout { generation: 1, proposer_id: 0, acceptors, hosts });
        let mut acceptor = Acceptor::default();
        acceptor.advance_generation(layout.generation);
        let hosts = vec![HostState { layout: layout.clone(), acceptor }; host_count];
        let decisions = BTreeMap::from([(layout.generation, layout)]);
        Self { random, backups: hosts.clone(), hosts, rolled_back_host: 0, decisions, command_count: 0 }
    }

    pub fn reboot_host(&mut self, index: usize) {
        self.hosts.get_mut(index).into_iter().for_each(|host| host.acceptor.begin_recovery());
    }

    /// Returns whether the host was restored from its backup, or reinstalled.
    pub fn roll_back_host(&mut self, index: usize) -> bool {
        let is_allowed = index < self.hosts.len()
            && (index == self.rolled_back_host
                || self.hosts[self.rolled_back_host].acceptor.has_all_votes(u64::MAX));
        if is_allowed {
            let mut host = self.backups[index].clone();
            if self.random.draw_bool(0.5) {
                // A reinstalled host takes any other's layout.
                host.layout = self.hosts[self.random.draw_index(self.hosts.len())].layout.clone();
                host.acceptor = Acceptor::new_recovering();
                host.acceptor.advance_generation(host.layout.generation);
            }
            host.acceptor.begin_recovery();
            (self.hosts[index], self.rolled_back_host) = (host, index);
        }
        is_allowed
    }

    /// Proposes the generation after `base` to the hosts of `reached`. Returns it if it is decided.
    fn run_command(&mut self, base: &Arc<Layout>, reached: &[usize]) -> Option<Arc<Layout>> {
        self.command_count += 1;
        let (proposer_id, acceptors) =
            (self.command_count, draw_acceptors(&mut self.random, self.hosts.len()));
        let layout = Arc::new(Layout {
            generation: base.generation + 1,
            proposer_id,
            acceptors,
            hosts: base.hosts.clone(),
        });
        let hosts = RefCell::new(&mut self.hosts);
        let request_votes = |phase: Phase<Layout>| {
            let names =
                reached.iter().map(|&index| format_host(index)).filter(|name| is_acceptor(&**base, name));
            let request_vote = |name: String| {
                let vote = hosts.borrow_mut()[parse_host(&name)].cast_vote(base, phase.clone(), false)?;
                Some((name, vote))
            };
            names.filter_map(request_vote).collect()
        };
        let ballot = Ballot { round: proposer_id, proposer_id };
        let BallotOutcome::Decided(decided) =
            run_ballot(&**base, &BTreeSet::new(), ballot, Some(layout), request_votes, |_, names| {
                names.to_vec()
            })
        else {
            return None;
        };
        let first = self.decisions.entry(decided.generation).or_insert_with(|| decided.clone());
        assert_eq!(
            first.proposer_id, decided.proposer_id,
            "agreement: {first:?} and {decided:?} are both decided"
        );
        Some(decided)
    }

    /// Returns whether the host has recovered its votes by this call.
    fn recover_votes(&mut self, index: usize, reached: &[usize]) -> bool {
        let base = self.hosts[index].layout.clone();
        let peers = reached.iter().filter(|&&peer| peer != index && is_acceptor(&*base, &format_host(peer)));
        let answers =
            Vec::from_iter(peers.map(|&peer| (format_host(peer), self.hosts[peer].acceptor.clone())));
        let acceptor = &mut self.hosts[index].acceptor;
        let was_recovering = acceptor.is_recovering;
        acceptor.recover_votes(&base, &format_host(index), &answers);
        was_recovering && !acceptor.is_recovering
    }

    /// Requires that a command succeeds once all hosts reach each other.
    pub fn check_progress(&mut self) {
        let newest = self.decisions.values().last().expect("`new` has added one").clone();
        let indexes = Vec::from_iter(0..self.hosts.len());
        self.hosts.iter_mut().for_each(|host| host.apply_layout(&newest));
        indexes.iter().for_each(|&index| _ = self.recover_votes(index, &indexes));
        assert!(self.run_command(&newest, &indexes).is_some(), "progress: no layout follows {newest:?}");
    }
}

/// A host may get several votes, but no majority, whose loss no other host could make up for.
fn draw_acceptors(random: &mut Random, host_count: usize) -> Vec<String> {
    let (first_index, acceptor_count) =
        (random.draw_index(host_count), random.draw_in_range(3..=host_count.min(4)));
    (0..random.choose(&[3, 5, 6, 13]))
        .map(|vote| format_host((first_index + vote % acceptor_count) % host_count))
        .collect()
}

impl Simulation {
    pub(super) fn run_agreement_round(&mut self) {
        for _ in 0..STEPS_PER_ROUND {
            let host_count = self.agreement.hosts.len();
            let index = self.agreement.random.draw_index(host_count);
            let mut reached = Vec::from_iter((0..host_count).filter(|&peer| self.has_session(index, peer)));
            let agreement = &mut self.agreement;
            let probability = agreement.random.choose(&[0.4, 0.6, 0.9]);
            reached.retain(|_| agreement.random.draw_bool(probability));
            match agreement.random.draw_index(12) {
                0..2 => {
                    // A command's directory may have any decided generation.
                    let age = agreement.random.choose(&[0, 0, 1, 2]).min(agreement.decisions.len() - 1);
                    let base = agreement.decisions.values().nth_back(age).expect("it has that many").clone();
                    reached.retain(|&peer| agreement.hosts[peer].layout.generation <= base.generation);
                    if let Some(decided) = agreement.run_command(&base, &reached) {
                        self.coverage.add("decided_layouts", 1);
                        reached.retain(|_| agreement.random.draw_bool(0.05));
                        reached.iter().for_each(|&peer| agreement.hosts[peer].apply_layout(&decided));
                    }
                }
                2..7 => {
                    // The hosts that know of a later generation are the ones to hide.
                    let generation = agreement.hosts[index].layout.generation;
                    reached.retain(|&peer| agreement.hosts[peer].layout.generation <= generation);
                    self.coverage.add("recovered_votes", agreement.recover_votes(index, &reached).into());
                }
                8 => {
                    if let Some(peer) = agreement.random.try_choose(&reached) {
                        let layout = agreement.hosts[peer].layout.clone();
                        agreement.hosts[index].apply_layout(&layout);
                    }
                }
                9 => agreement.backups[index] = agreement.hosts[index].clone(),
                7 | 10 => self.coverage.add("lost_votes", agreement.roll_back_host(index).into()),
                _ if agreement.random.draw_bool(0.2) => agreement.reboot_host(index),
                _ => {}
            }
        }
    }
}
