//! Decides the next generation of the layout with the hosts, and publishes it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;

use super::{Cluster, STATUS_TIMEOUT, is_reachable};
use crate::agreement::{
    Acceptor, Ballot, BallotOutcome, Ballots, CompactPhase, Phase, Vote, compute_next_generation,
    is_acceptor, is_majority, is_takeover_voter, run_ballot,
};
use crate::control::{
    ChangeRequest, ChannelError, HostClient, REQUEST_TIMEOUT, Request, generate_random_id, query_hosts,
    query_hosts_bounded,
};
use crate::layout::LayoutChange;
use crate::{ClusterStatus, HostStatus, Layout};

/// Covers a reinstalled host's recovery of its votes, which it tries every 5 s.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(15);
const VOTE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_COMMIT_ATTEMPTS: usize = 8;
const MIN_LINK_BYTES_PER_SECOND: usize = 100_000;
/// Competing commands wait a random time up to this before their next ballot.
const MAX_BALLOT_BACKOFF: Duration = Duration::from_millis(300);

pub(super) const CONFLICT_MESSAGE: &str =
    "another command changed the layout; run this one again when that one has finished";

/// Too few hosts have voted on a generation.
#[derive(Debug)]
pub(super) struct NoQuorumError(String);

impl std::fmt::Display for NoQuorumError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for NoQuorumError {}

impl NoQuorumError {
    fn new(base: &Layout, is_takeover: bool, errors: &[String]) -> Self {
        let (array, errors) = (base.get_deciding_array().0, errors.join("; "));
        Self(match is_takeover {
            true => format!(
                "every other host with a slot of array {array}, and most other hosts of the layout, must agree to the \
                 declaration: {errors}"
            ),
            false => format!(
                "hosts with more than half of array {array}'s slots must agree to layout generation {}: {errors}. If \
                 their machines are gone for good, see `ramvault declare-dead --hosts`",
                base.generation + 1
            ),
        })
    }
}

impl Cluster {
    /// Completes the generation that an interrupted command may have left accepted, so that a plan starts from it.
    pub(super) fn settle_layout(&self) -> Result<ClusterStatus> {
        let start = Instant::now();
        let status = self.wait_for_majority(start);
        status.check_releases()?;
        // A host without a layout takes the command's, which would start an erased volume again.
        ensure!(
            has_volume_on_hosts(&status),
            "no host that answers has a layout or an enclave of this volume, so it may be erased; see `ramvault status`"
        );
        self.check_unsigned_layout()?;
        match self.decide_layout(&self.get_layout(), None, &status, &BTreeSet::new(), start)? {
            Some(_) => Ok(self.get_status()),
            None => Ok(status),
        }
    }

    /// A ballot asks only the hosts that its status has reached, so one late survey would fail every repetition.
    fn wait_for_majority(&self, start: Instant) -> ClusterStatus {
        loop {
            let status = self.get_status();
            let hosts = status.hosts.iter().filter(|host| host.error.is_none());
            if is_majority(&self.get_layout(), hosts.map(|host| host.name.as_str()))
                || !has_volume_on_hosts(&status)
                || start.elapsed() >= AGREEMENT_TIMEOUT
            {
                return status;
            }
            std::thread::sleep(MAX_BALLOT_BACKOFF);
        }
    }

    /// An endorsed layout may have neither a signature nor a checksum, so only the hosts' copies can reveal damage.
    pub(super) fn check_unsigned_layout(&self) -> Result<()> {
        let layout = self.get_layout();
        if layout.signature.is_some() {
            return Ok(());
        }
        let mut copies = self.hosts.query_verified_layouts(STATUS_TIMEOUT).0;
        copies.retain(|(_, copy)| copy.generation >= layout.generation);
        let is_consistent = |copy: &Layout| {
            copy.is_newer_than(&layout)
                || (copy.has_same_deployment(&layout) && copy.has_same_members(&layout))
        };
        ensure!(
            copies.is_empty() || copies.iter().any(|(_, copy)| is_consistent(copy)),
            "layout.json differs from the hosts' generation {}: it is damaged, or another command changed it; delete \
             it, and the next command takes the layout from the hosts",
            layout.generation
        );
        Ok(())
    }

    /// Makes `layout`, an edited copy of `base`, the next generation, unless another command's was chosen.
    /// It takes a further generation if standbys give way to a member.
    pub(super) fn commit_layout(
        &self,
        base: &Arc<Layout>,
        mut layout: Layout,
        status: &ClusterStatus,
    ) -> Result<()> {
        self.check_placement_hosts(base, &layout, status)?;
        self.check_domain_limit(base, &layout, status)?;
        self.check_target_capacity(base, &layout, status)?;
        self.remove_excess_standbys(base, &mut layout, status);
        if let Some((base, status)) = self.release_standbys(base, &mut layout, status)? {
            return self.commit_layout(&base, layout, &status);
        }
        self.claim_added_memory(base, &layout, status)?;
        self.commit_generation(base, layout, status)
    }

    /// Like [`Self::commit_layout`], for a change that moves no member and adds no standby.
    pub(super) fn commit_generation(
        &self,
        base: &Arc<Layout>,
        mut layout: Layout,
        status: &ClusterStatus,
    ) -> Result<()> {
        // Another command's generation makes a host drop the ports that it had reserved for this one.
        layout.check_addresses().context(CONFLICT_MESSAGE)?;
        layout.retired_hosts.get_or_insert_with(|| base.list_retired_hosts(&self.deployment().hosts));
        layout.check_retired_hosts(base)?;
        layout.host_keys = self.hosts.collect_host_keys(&layout.host_keys);
        layout.prune_dead_hosts();
        ensure!(layout.has_acceptors(), "no slot would remain on a host that is not declared dead");
        // Only `declare_dead_hosts` adds any.
        let dead_hosts = &layout.dead_hosts - &base.dead_hosts;
        layout.generation = compute_next_generation(&**base, &dead_hosts);
        let layout = Arc::new(layout);
        let decided = self.decide_layout(base, Some(layout.clone()), status, &dead_hosts, Instant::now())?;
        ensure!(
            decided.is_some_and(
                |decided| decided.generation == layout.generation && decided.has_same_plan(&layout)
            ),
            CONFLICT_MESSAGE
        );
        Ok(())
    }

    /// Repeats `commit_change`, which plans from the newest layout, while other commands' generations make it fail.
    pub(super) fn retry_on_conflict<T>(&self, mut commit_change: impl FnMut() -> Result<T>) -> Result<T> {
        for _ in 1..MAX_COMMIT_ATTEMPTS {
            let generation = self.get_layout().generation;
            match commit_change() {
                Err(_) if self.get_layout().generation > generation => {}
                result => return result,
            }
        }
        commit_change()
    }

    /// Sends `layout` to every host that `status` reached and that lacked it. A host that fails fetches it later.
    pub(super) fn publish_layout(&self, layout: Arc<Layout>, status: &ClusterStatus) {
        let base = self.get_layout();
        let lagging = status
            .hosts
            .iter()
            .filter(|host| host.error.is_none() && host.layout_generation < Some(layout.generation));
        let receivers = BTreeMap::from_iter(lagging.map(|host| (host.name.clone(), accepts_changes(host))));
        let clients = self.hosts.create_clients(|host| receivers.contains_key(&host.name));
        let change = LayoutChange::new(&base, &layout).map(Arc::new);
        query_hosts_bounded(clients, move |client| {
            let change = change.clone().filter(|_| receivers[&client.host.name]);
            let request = Request::ApplyLayout { layout: layout.clone(), creation_id: None };
            send_compact_request::<()>(
                client,
                change.map(|change| Request::ApplyLayoutChange { change }),
                request,
            )
        });
    }

    /// Returns the decided layout after it has published and adopted it. Without `layout`, there may be none.
    /// With `dead_hosts`, the ballot is a takeover.
    fn decide_layout(
        &self,
        base: &Arc<Layout>,
        mut layout: Option<Arc<Layout>>,
        status: &ClusterStatus,
        dead_hosts: &BTreeSet<String>,
        start: Instant,
    ) -> Result<Option<Arc<Layout>>> {
        let is_takeover = !dead_hosts.is_empty();
        let mut ballot = Ballot { round: 1, proposer_id: generate_random_id() };
        loop {
            // Each ballot signs again, because the key may have been rotated since the last one.
            layout.iter_mut().try_for_each(|layout| self.hosts.keyring.sign_layout(Arc::make_mut(layout)))?;
            let mut errors = Vec::new();
            let request_votes = |phase| self.request_votes(base, phase, is_takeover, status, &mut errors);
            let confirm_votes =
                |phase: &Phase, names: &[String]| self.confirm_votes(base, phase, status, names);
            match run_ballot(&**base, dead_hosts, ballot, layout.clone(), request_votes, confirm_votes) {
                BallotOutcome::Undecided => return Ok(None),
                BallotOutcome::Decided(decided) => {
                    // Saved last, so that the directory never has a generation that no host knows.
                    self.publish_layout(decided.clone(), status);
                    return self.adopt_layout(decided.clone()).map(|()| Some(decided));
                }
                BallotOutcome::NoMajority { round }
                    if round > ballot.round || start.elapsed() < AGREEMENT_TIMEOUT =>
                {
                    ensure!(start.elapsed() < 2 * AGREEMENT_TIMEOUT, CONFLICT_MESSAGE);
                    ballot.round = round.saturating_add(1);
                    std::thread::sleep(draw_backoff(MAX_BALLOT_BACKOFF));
                }
                BallotOutcome::NoMajority { .. } => {
                    let hosts = status.hosts.iter().filter(|host| !dead_hosts.contains(&host.name));
                    errors.extend(hosts.filter_map(|host| host.error.clone()));
                    bail!(NoQuorumError::new(base, is_takeover, &errors));
                }
            }
        }
    }

    fn request_votes(
        &self,
        base: &Arc<Layout>,
        phase: Phase,
        is_takeover: bool,
        status: &ClusterStatus,
        errors: &mut Vec<String>,
    ) -> Vec<(String, Vote)> {
        let is_voter = if is_takeover { is_takeover_voter } else { is_acceptor };
        let clients =
            self.hosts.create_clients(|host| is_voter(base, &host.name) && is_reachable(status, &host.name));
        let mut votes = Vec::new();
        let compact = CompactPhase::new(base, &phase).filter(|_| !is_takeover);
        let compact_hosts = list_change_receivers(status);
        let request = match is_takeover || !base.dead_hosts.is_empty() {
            true => ChangeRequest::CastVoteWithoutDeadHosts { base: base.clone(), phase, is_takeover },
            false => ChangeRequest::CastVote { base: base.clone(), phase },
        };
        let timeout = compute_vote_timeout(base, clients.len());
        let results = query_hosts(clients, timeout, move |client| {
            let compact = compact.clone().filter(|_| compact_hosts.contains(&client.host.name));
            let compact = compact.map(|phase| Request::Change(ChangeRequest::CastCompactVote(phase)));
            Ok((
                client.host.name.clone(),
                send_compact_request(client, compact, Request::Change(request.clone()))?,
            ))
        });
        for result in results {
            match result.and_then(|(name, vote)| Ok((name, self.check_vote(base, vote)?))) {
                Ok(vote) => votes.push(vote),
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        votes
    }

    /// Returns those of `names` that still have their vote in `phase`.
    fn confirm_votes(
        &self,
        base: &Layout,
        phase: &Phase,
        status: &ClusterStatus,
        names: &[String],
    ) -> Vec<String> {
        let clients = self.hosts.create_clients(|host| names.contains(&host.name));
        let timeout = compute_vote_timeout(base, clients.len());
        let compact_hosts = list_change_receivers(status);
        let results = query_hosts(clients, timeout, move |client| {
            let ballots = match compact_hosts.contains(&client.host.name) {
                true => client.send_request::<Ballots>(Request::GetBallots)?,
                false => client.send_request::<Acceptor>(Request::GetVotes)?.get_ballots(),
            };
            Ok((client.host.name.clone(), ballots))
        });
        let confirmed = results.into_iter().flatten().filter(|(_, ballots)| ballots.has_vote(base, phase));
        confirmed.map(|(name, _)| name).collect()
    }

    fn check_vote(&self, base: &Layout, vote: Vote) -> Result<Vote> {
        let check_layout = |layout: &Layout| {
            ensure!(layout.is_newer_than(base), "a host sent an old layout");
            layout.validate()?;
            self.hosts.keyring.verify_layout(layout)
        };
        Ok(match vote {
            Vote::Decided(layout) => check_layout(&layout).map(|()| Vote::Decided(layout))?,
            // A proposal under a retired key can no longer be published, so no host will ever apply it.
            Vote::Granted(accepted) => {
                Vote::Granted(accepted.filter(|proposal| check_layout(&proposal.layout).is_ok()))
            }
            preempted => preempted,
        })
    }
}

/// Another release may serialize a layout differently. A status may predate the base of a change, so the host's
/// generation tells nothing here.
fn accepts_changes(host: &HostStatus) -> bool {
    host.layout_generation.is_some() && host.version.as_deref() == Some(env!("CARGO_PKG_VERSION"))
}

fn list_change_receivers(status: &ClusterStatus) -> BTreeSet<String> {
    status.hosts.iter().filter(|host| accepts_changes(host)).map(|host| host.name.clone()).collect()
}

/// Sends `whole` only if the host refuses `compact`, as when it has another base.
fn send_compact_request<T: DeserializeOwned>(
    client: &HostClient,
    compact: Option<Request>,
    whole: Request,
) -> Result<T> {
    match compact.map(|request| client.send_request(request)) {
        // The host would delay `whole` for as long again.
        Some(Err(error)) if error.is::<ChannelError>() => Err(error),
        Some(Ok(response)) => Ok(response),
        _ => client.send_request(whole),
    }
}

/// Returns false if some hosts answer, and none of them has a layout or an enclave.
pub(super) fn has_volume_on_hosts(status: &ClusterStatus) -> bool {
    let mut hosts = status.hosts.iter().filter(|host| host.error.is_none()).peekable();
    hosts.peek().is_none()
        || hosts.any(|host| host.layout_generation.is_some())
        || status.iter_members().any(|member| member.pid.is_some())
}

/// The command's link carries up to two layouts for each host at once.
fn compute_vote_timeout(base: &Layout, host_count: usize) -> Duration {
    let total_bytes = 2 * host_count * serde_json::to_vec(base).expect("a layout serializes").len();
    REQUEST_TIMEOUT.min(VOTE_TIMEOUT + Duration::from_secs((total_bytes / MIN_LINK_BYTES_PER_SECOND) as u64))
}

pub(super) fn draw_backoff(maximum: Duration) -> Duration {
    maximum.mul_f64(generate_random_id() as f64 / u64::MAX as f64)
}
