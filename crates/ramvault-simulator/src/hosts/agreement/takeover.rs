//! Takeovers compete with each other and with ordinary ballots, which the declared hosts still answer.

use std::collections::BTreeSet;
use std::sync::Arc;

use ramvault_control::agreement::{
    Ballot, BallotOutcome, Phase, compute_next_generation, is_acceptor, is_majority, run_ballot,
};

use super::{Agreement, HostState, Layout, format_host, parse_host};
use crate::random::Random;

const SCENARIO_COUNT: u64 = 32;
const BALLOTS_PER_SCENARIO: u64 = 12;

/// The votes on one generation.
struct Scenario<'a> {
    random: &'a mut Random,
    base: Arc<Layout>,
    hosts: Vec<HostState>,
    /// The hosts that a takeover may declare dead.
    dead_hosts: BTreeSet<String>,
}

impl Agreement {
    pub fn check_takeovers(&mut self) {
        let base = self.decisions.values().last().expect("`new` has added one").clone();
        self.hosts.iter_mut().for_each(|host| host.apply_layout(&base));
        for _ in 0..SCENARIO_COUNT {
            let (mut hosts, random) = (self.hosts.clone(), &mut self.random);
            let survivor = random.draw_index(hosts.len());
            let mut dead_hosts = BTreeSet::from([format_host((survivor + 1) % hosts.len())]);
            let others = (0..hosts.len()).filter(|&index| index != survivor && random.draw_bool(0.5));
            dead_hosts.extend(others.map(format_host));
            for host in &mut hosts {
                host.acceptor.is_recovering = random.draw_bool(0.1);
            }
            Scenario { random, base: base.clone(), hosts, dead_hosts }.check_decisions();
        }
    }
}

impl Scenario<'_> {
    fn check_decisions(&mut self) {
        let mut decisions = BTreeSet::new();
        for round in 1..=BALLOTS_PER_SCENARIO {
            let (mut declared, probability) = (self.dead_hosts.clone(), self.random.choose(&[0.0, 0.8, 1.0]));
            declared.retain(|_| self.random.draw_bool(probability));
            decisions.extend(self.run_command(round, &declared, 0.75).map(|layout| layout.proposer_id));
        }
        let dead_hosts = self.dead_hosts.clone();
        let decided = self.run_command(BALLOTS_PER_SCENARIO + 1, &dead_hosts, 1.0);
        decisions
            .insert(decided.expect("progress: a takeover fails although all other hosts vote").proposer_id);
        assert_eq!(
            decisions.len(),
            1,
            "agreement: the commands {decisions:?} are decided beside {dead_hosts:?}"
        );

        // The declared hosts may decide layouts without the others, also by a takeover of their own.
        let survivors = &BTreeSet::from_iter(self.base.hosts.iter().cloned()) - &dead_hosts;
        let [ordinary, takeover, opposite] = [&BTreeSet::new(), &dead_hosts, &survivors]
            .map(|declared| compute_next_generation(&*self.base, declared));
        assert!(
            ordinary + 1000 < takeover && takeover.abs_diff(opposite) > 1000,
            "agreement: a takeover's generation {takeover} is near {ordinary} or {opposite}"
        );
    }

    /// Each request arrives with `probability`.
    fn run_command(
        &mut self,
        round: u64,
        declared: &BTreeSet<String>,
        probability: f64,
    ) -> Option<Arc<Layout>> {
        let (base, is_takeover) = (&self.base, !declared.is_empty());
        let generation = compute_next_generation(&**base, declared);
        let layout = Arc::new(Layout { generation, proposer_id: round, ..Layout::clone(base) });
        let is_dead = |name: &String| self.dead_hosts.contains(name);
        let request_votes = |phase: Phase<Layout>| {
            let request_vote = |name: &String| {
                let is_asked = if is_takeover { !is_dead(name) } else { is_acceptor(&**base, name) };
                let host = (is_asked && self.random.draw_bool(probability))
                    .then(|| &mut self.hosts[parse_host(name)])?;
                Some((name.clone(), host.cast_vote(base, phase.clone(), is_takeover)?))
            };
            base.hosts.iter().filter_map(request_vote).collect()
        };
        // No takeover can meet a majority of only declared hosts.
        let confirm_votes = |_: &Phase<Layout>, names: &[String]| {
            let is_hidden =
                names.iter().all(is_dead) && is_majority(&**base, names.iter().map(String::as_str));
            if is_hidden { Vec::new() } else { names.to_vec() }
        };
        let ballot = Ballot { round, proposer_id: round };
        match run_ballot(&**base, declared, ballot, Some(layout), request_votes, confirm_votes) {
            BallotOutcome::Decided(decided) => Some(decided),
            _ => None,
        }
    }
}
