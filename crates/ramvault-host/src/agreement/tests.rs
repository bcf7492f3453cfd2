use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::StandbyLayout;
use crate::files::load_json;

const HOST_COUNT: usize = 5;

/// Spreads array 0 over the hosts "0" to "4", which get 3, 3, 3, 2 and 2 votes.
fn create_base() -> Layout {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.3.0/layout.json");
    let mut layout: Layout = load_json(&path).unwrap();
    for (index, member) in layout.arrays[0].members.iter_mut().enumerate() {
        member.host = (index % HOST_COUNT).to_string();
    }
    layout
}

fn create_acceptor(base_generation: u64) -> Acceptor {
    let mut acceptor = Acceptor::default();
    acceptor.advance_generation(base_generation);
    acceptor
}

/// Proposers that interrupt each other between any two votes, over a network that loses messages.
struct Simulation {
    base: Layout,
    acceptors: RefCell<Vec<Acceptor>>,
    choices: RefCell<std::vec::IntoIter<u8>>,
    /// The `capacity` of each decided layout, which is the id of the proposer that made it.
    decisions: RefCell<BTreeSet<u64>>,
}

impl Simulation {
    fn new(choices: Vec<u8>) -> Self {
        let base = create_base();
        let acceptors = RefCell::new(vec![create_acceptor(base.generation); HOST_COUNT]);
        Self { base, acceptors, choices: RefCell::new(choices.into_iter()), decisions: RefCell::default() }
    }

    /// Returns 0, which injects no fault, once the choices are used up.
    fn draw_choice(&self, limit: u8) -> u8 {
        self.choices.borrow_mut().next().unwrap_or(0) % limit
    }

    fn run_proposer(&self, round: u64) -> BallotOutcome<Layout> {
        let proposer_id = self.choices.borrow().len() as u64;
        let layout = Arc::new(Layout { capacity: proposer_id, ..self.base.clone() });
        let request_vote = |index: usize, phase: &Phase| {
            let choice = self.draw_choice(12);
            if choice == 1 {
                self.run_proposer(self.draw_choice(4).into());
            }
            let acceptor = &mut self.acceptors.borrow_mut()[index];
            let vote = (choice < 9 && !acceptor.is_recovering).then(|| acceptor.cast_vote(phase.clone()));
            vote.filter(|_| choice != 8).map(|vote| (index.to_string(), vote))
        };
        self.run_ballot(Ballot { round, proposer_id }, layout, request_vote)
    }

    fn run_ballot(
        &self,
        ballot: Ballot,
        layout: Arc<Layout>,
        request_vote: impl Fn(usize, &Phase) -> Option<(String, Vote)>,
    ) -> BallotOutcome<Layout> {
        let request_votes = |phase| (0..HOST_COUNT).filter_map(|index| request_vote(index, &phase)).collect();
        let confirm_votes = |phase: &Phase, names: &[String]| {
            let has_vote = |name: &&String| {
                self.acceptors.borrow()[name.parse::<usize>().unwrap()]
                    .get_ballots()
                    .has_vote(&self.base, phase)
            };
            names.iter().filter(has_vote).cloned().collect()
        };
        let outcome =
            run_ballot(&self.base, &BTreeSet::new(), ballot, Some(layout), request_votes, confirm_votes);
        if let BallotOutcome::Decided(layout) = &outcome {
            self.decisions.borrow_mut().insert(layout.capacity);
        }
        outcome
    }

    /// Erases a host's votes, and lets it recover from the peers for which `is_reachable` is true.
    fn reinstall_host(&self, index: usize, is_reachable: impl Fn(usize) -> bool) {
        let mut acceptors = self.acceptors.borrow_mut();
        let peers = (0..HOST_COUNT).filter(|&peer| peer != index && is_reachable(peer));
        let peers: Vec<_> = peers.map(|peer| (peer.to_string(), acceptors[peer].clone())).collect();
        acceptors[index] = Acceptor::new_recovering();
        acceptors[index].advance_generation(self.base.generation);
        acceptors[index].recover_votes(&self.base, &index.to_string(), &peers);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_generation_has_one_content(choices in prop::collection::vec(any::<u8>(), 0..200)) {
        let simulation = Simulation::new(choices);
        while simulation.choices.borrow().len() > 0 {
            simulation.run_proposer(simulation.draw_choice(4).into());
            let index = usize::from(simulation.draw_choice(HOST_COUNT as u8));
            simulation.reinstall_host(index, |_| simulation.draw_choice(3) != 1);
            if simulation.acceptors.borrow()[index].is_recovering {
                simulation.run_proposer(simulation.draw_choice(4).into());
                simulation.reinstall_host(index, |_| true);
            }
        }
        prop_assert!(matches!(simulation.run_proposer(4), BallotOutcome::Decided(_)));
        prop_assert_eq!(simulation.decisions.borrow().len(), 1);
    }
}

#[test]
fn a_reinstalled_host_votes_only_after_a_majority_of_the_others_has_answered() {
    let simulation = Simulation::new(Vec::new());
    simulation.reinstall_host(4, |peer| peer < 2);
    assert!(simulation.acceptors.borrow()[4].is_recovering, "6 of 13 votes");
    simulation.reinstall_host(3, |peer| peer != 2);
    assert!(simulation.acceptors.borrow()[3].is_recovering, "host 4 has no votes to report");
    simulation.reinstall_host(4, |peer| peer < 3);
    assert!(!simulation.acceptors.borrow()[4].is_recovering, "9 of 13 votes");
}

#[test]
fn a_vote_that_a_reinstallation_erases_during_its_ballot_decides_nothing() {
    let simulation = Simulation::new(Vec::new());
    // The two majorities share only host 0, which is reinstalled before any other host has accepted.
    for (round, majority) in [(1, [0, 1, 3]), (2, [0, 2, 4])] {
        let layout = Arc::new(Layout { capacity: round, ..simulation.base.clone() });
        simulation.run_ballot(Ballot { round, proposer_id: round }, layout, |index, phase| {
            let vote = majority
                .contains(&index)
                .then(|| simulation.acceptors.borrow_mut()[index].cast_vote(phase.clone()));
            if (round, index) == (1, 0) && matches!(phase, Phase::Accept(_)) {
                simulation.reinstall_host(0, |_| true);
            }
            Some((index.to_string(), vote?))
        });
    }
    assert_eq!(*simulation.decisions.borrow(), BTreeSet::from([2]));
}

#[test]
fn only_an_acceptor_without_a_later_vote_confirms_a_generation() {
    let mut acceptor = create_acceptor(4);
    let check_generations =
        |acceptor: &Acceptor| [3, 4, 5].map(|generation| acceptor.has_accepted_nothing_after(generation));
    assert_eq!(check_generations(&acceptor), [false, true, true]);
    acceptor
        .cast_vote(Phase::Accept(Proposal { ballot: Ballot::default(), layout: Arc::new(create_base()) }));
    assert_eq!(check_generations(&acceptor), [false, false, true]);
    assert_eq!(check_generations(&Acceptor::new_recovering()), [false; 3]);
}

/// Returns the answers of the first `host_count` hosts, which have all accepted `proposal` after `base`.
fn create_answers(base: &Layout, proposal: &Layout, host_count: usize) -> Vec<(String, Acceptor)> {
    let mut acceptor = create_acceptor(base.generation);
    let layout = Arc::new(Layout { generation: base.generation + 1, ..proposal.clone() });
    acceptor.cast_vote(Phase::Accept(Proposal { ballot: Ballot::default(), layout }));
    Vec::from_iter((0..host_count).map(|index| (index.to_string(), acceptor.clone())))
}

#[test]
fn an_accepted_proposal_confirms_only_the_hosts_whose_placement_it_keeps() {
    let (base, mut proposal) = (create_base(), create_base());
    proposal.arrays[0].members[4].host = "3".to_owned();
    let mut answers = create_answers(&base, &proposal, 3);
    assert_eq!(["0", "4"].map(|host| is_placement_current(&base, host, &answers)), [true, false]);
    assert!(!is_placement_current(&base, "0", &answers[..2]), "6 of 13 votes confirmed a placement");
    answers[2].1.base_generation += 1;
    assert!(!is_placement_current(&base, "0", &answers), "an acceptor with a later layout confirmed it");
}

#[test]
fn an_accepted_proposal_that_drops_a_standby_does_not_confirm_its_host() {
    let (mut base, proposal) = (create_base(), create_base());
    let address = "127.0.0.1:1".parse().unwrap();
    base.arrays[0].standbys.push(StandbyLayout { host: "4".to_owned(), address, is_domain_local: false });
    let answers = create_answers(&base, &proposal, 3);
    assert_eq!(["0", "4"].map(|host| is_placement_current(&base, host, &answers)), [true, false]);
}

#[test]
fn an_accepted_proposal_confirms_nothing_without_a_majority_of_its_own_acceptors() {
    let (base, mut proposal) = (create_base(), create_base());
    // The hosts "0" to "2" keep 6 votes, so the others may have decided a further generation.
    let members = proposal.arrays[0].members.iter_mut();
    members.filter(|member| member.host == "2").for_each(|member| member.host = "5".to_owned());
    assert!(!is_placement_current(&base, "0", &create_answers(&base, &proposal, 3)));
    assert!(is_placement_current(&base, "0", &create_answers(&base, &proposal, 4)));
}

/// Host "2" has voted on the generation after `proposal`, and then recovers from hosts that missed both.
#[test]
fn a_host_that_recovered_an_outdated_generation_confirms_no_placement() {
    let (base, mut proposal) = (create_base(), create_base());
    // In `proposal`, the hosts "2", "4" and "5" have 8 votes, and decide the next generation.
    let members = proposal.arrays[0].members.iter_mut();
    members.filter(|member| member.host == "1").for_each(|member| member.host = "5".to_owned());
    let mut answers = create_answers(&base, &proposal, 4);
    answers.remove(2);
    assert!(!is_placement_current(&base, "0", &answers));

    let mut reinstalled = Acceptor::new_recovering();
    reinstalled.advance_generation(base.generation);
    reinstalled.recover_votes(&base, "2", &answers);
    answers.push(("2".to_owned(), reinstalled));
    assert!(!is_placement_current(&base, "0", &answers), "a reinstalled host confirmed an outdated layout");
}

#[test]
fn a_host_that_recovered_a_proposal_recovers_again_in_the_next_generation() {
    let base = create_base();
    let is_recovering_after = |peers: Vec<(String, Acceptor)>| {
        let mut reinstalled = Acceptor::new_recovering();
        reinstalled.advance_generation(base.generation);
        reinstalled.recover_votes(&base, "4", &peers);
        assert!(!reinstalled.is_recovering);
        reinstalled.advance_generation(base.generation + 1);
        reinstalled.is_recovering
    };
    assert!(
        is_recovering_after(create_answers(&base, &base, 3)),
        "a host may vote twice on a later generation"
    );
    assert!(!is_recovering_after(
        (0..3).map(|index| (index.to_string(), create_acceptor(base.generation))).collect()
    ));
}

#[test]
fn rebooted_hosts_recover_from_each_other_beside_one_dead_domain() {
    let (base, mut rebooted) = (create_base(), create_acceptor(create_base().generation));
    rebooted.begin_recovery();
    let can_recover = |peer: &Acceptor, names: &[&str]| {
        let mut acceptor = rebooted.clone();
        acceptor.recover_votes(
            &base,
            "4",
            &Vec::from_iter(names.iter().map(|name| (name.to_string(), peer.clone()))),
        );
        !acceptor.is_recovering
    };
    assert!(can_recover(&rebooted, &["1", "2", "3"]));
    assert!(!can_recover(&rebooted, &["2", "3"]), "6 of 13 votes are silent");
    assert!(!can_recover(&Acceptor::new_recovering(), &["1", "2", "3"]), "the peers have no saved votes");
}

#[test]
fn a_dead_host_has_no_vote_until_it_is_readmitted() {
    let mut layout = create_base();
    layout.arrays[1].members = layout.arrays[0].members.clone();
    layout.arrays.truncate(2);
    layout.arrays[1].members[0].host = "5".to_owned();
    layout.dead_hosts = BTreeSet::from(["0", "1", "2"].map(str::to_owned));
    layout.retired_hosts = Some(layout.dead_hosts.clone());
    layout.prune_dead_hosts();
    assert_eq!(Vec::from_iter(layout.iter_acceptors()), ["5", "3", "4", "3", "4"]);
    assert!(!is_majority(&layout, ["0", "1", "2"].into_iter()), "the dead hosts form a second majority");
    assert!(layout.has_drain_quorum([], |host| ["3", "4"].contains(&host)), "a new host stays drained");
    assert!(!layout.has_drain_quorum([], |host| ["0", "1", "2", "3"].contains(&host)));

    layout.retired_hosts = Some(BTreeSet::new());
    layout.prune_dead_hosts();
    assert!(layout.iter_acceptors().eq(create_base().iter_acceptors()));
}
