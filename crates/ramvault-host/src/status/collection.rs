//! Asks the hosts for their reports, and the peers of silent hosts' members for what they see.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use ramvault_enclave::control::PeerAnswer;

use super::ReportCache;
use super::volumes::list_volume_statuses;
use super::{ArrayState, ArrayStatus, ClusterStatus, MemberState, SlotStatus};
use crate::control::{HostClient, HostReport, Request, query_hosts};
use crate::{HostConfig, Layout, SlotId};

/// Above the host's own timeout for a silent enclave, and below the 2 s that `status` promises.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_millis(1700);
/// How long a host may be silent before the others are asked about its members.
const SURVEY_DELAY: Duration = Duration::from_millis(400);
/// A survey costs the hosts several times a report. So beyond this many slots it omits those of connected hosts, whose
/// reports it would only delay further.
const MAX_LATE_SURVEY_SLOTS: usize = 1024;
/// Above a host's timeout for one probe, so that a late report does not hide a firewall.
const MIN_PROBE_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Lets the refill replies arrive that were on their way when the last needed voter failed.
const LOSS_CONFIRMATION_DELAY: Duration = Duration::from_millis(300);

/// The host that collects a status. It needs no connection to itself.
pub(crate) trait OwnHost: Sync {
    fn get_config(&self) -> &HostConfig;
    fn create_report(&self, known_generation: u64) -> HostReport;
    /// Does not wait for the enclaves of `silent_slots`.
    fn get_slot_statuses(&self, silent_slots: &[SlotId]) -> Vec<SlotStatus>;
    /// Has this host's members ask those in `slots` for their role. Returns each answer with its array.
    fn survey_members(&self, slots: &[SlotId]) -> Vec<(usize, PeerAnswer)>;
}

/// The sources of one [`ClusterStatus`].
pub(crate) struct StatusSources<'a> {
    pub clients: Vec<HostClient>,
    pub own_host: Option<&'a dyn OwnHost>,
    pub layout: Arc<Layout>,
    pub reports: Arc<Mutex<ReportCache>>,
}

/// The answers of one round of requests.
struct Round<'a> {
    reports: Vec<(&'a HostConfig, Result<HostReport>)>,
    peer_answers: Vec<(usize, PeerAnswer)>,
    last_report_time: Instant,
}

impl StatusSources<'_> {
    /// `select_layout` gets the hosts' reports, and returns the layout to describe.
    pub fn collect_status(&self, select_layout: impl Fn(&[&HostReport]) -> Arc<Layout>) -> ClusterStatus {
        let Round { mut reports, peer_answers, last_report_time } = self.collect_once();
        let layout =
            select_layout(&Vec::from_iter(reports.iter().filter_map(|(_, report)| report.as_ref().ok())));
        let first = ClusterStatus::new(&layout, &reports, &peer_answers);
        if first.get_state() < ArrayState::Recoverable {
            return first;
        }
        // Hosts answer at different times. Only slots that are unchanged in a second round were down at once.
        thread::sleep(LOSS_CONFIRMATION_DELAY.saturating_sub(last_report_time.elapsed()));
        self.refresh_slots(&mut reports);
        let mut second = ClusterStatus::new(&layout, &reports, &peer_answers);
        for (array, earlier) in second.arrays.iter_mut().zip(&first.arrays) {
            if array.state >= ArrayState::Recoverable && !is_loss_unchanged(earlier, array) {
                array.state = ArrayState::Unavailable;
            }
        }
        second.volumes = list_volume_statuses(&layout, &second.arrays);
        second
    }

    /// Costs far less than `collect_status`, but its reports differ in age, so only a healthy result is reliable.
    pub fn collect_recent_status(&self) -> ClusterStatus {
        let results = query_hosts(self.clients.clone(), STATUS_TIMEOUT, |client| {
            client.send_request(Request::GetRecentStatus)
        });
        let own_report = self.own_host.map(|host| (host.get_config(), Ok(host.create_report(u64::MAX))));
        let reports = self.clients.iter().map(|client| &client.host).zip(results).chain(own_report);
        ClusterStatus::new(&self.layout, &Vec::from_iter(reports), &[])
    }

    /// Waits only for the hosts and enclaves that answered in `reports`. Silence is no evidence of a loss.
    fn refresh_slots(&self, reports: &mut [(&HostConfig, Result<HostReport>)]) {
        let answered = reports.iter().filter_map(|(host, report)| Some((host, report.as_ref().ok()?)));
        let requests = BTreeMap::from_iter(
            answered.map(|(host, report)| (host.name.clone(), list_silent_slots(report))),
        );
        let clients = self.clients.iter().filter(|client| requests.contains_key(&client.host.name));
        let clients = clients.cloned().collect();
        let own_slots = self
            .own_host
            .and_then(|host| Some(host.get_slot_statuses(requests.get(&host.get_config().name)?)));
        let results = query_hosts(clients, STATUS_TIMEOUT, move |client| {
            client
                .send_request(Request::GetSlotStatuses { silent_slots: requests[&client.host.name].clone() })
        });
        let answered = reports.iter_mut().map(|(_, report)| report).filter(|report| report.is_ok());
        for (report, result) in answered.zip(results.into_iter().chain(own_slots.map(Ok))) {
            match result {
                Ok(slots) => report.as_mut().expect("the host has answered").slots = slots,
                Err(error) => *report = Err(error),
            }
        }
    }

    fn collect_once(&self) -> Round<'_> {
        let last_report_time = Arc::new(Mutex::new(Instant::now()));
        let (report_time, own_report_time) = (last_report_time.clone(), last_report_time.clone());
        let (known_generation, (sender, receiver)) = (self.layout.generation, channel());
        let (known_layout, (voter_sender, voter_receiver)) = (self.layout.clone(), channel());
        let (own_sender, cache) = (voter_sender.clone(), self.reports.clone());
        let connected_hosts = Arc::new(Mutex::new(BTreeSet::new()));
        let connections = connected_hosts.clone();
        let request_report = move |client: &HostClient| {
            let report = ReportCache::get_report(&cache, &client.host.name, || {
                let record_connection = || _ = connections.lock().insert(client.host.name.clone());
                client.send_observed_request(Request::GetStatus { known_generation }, record_connection)
            })?;
            *report_time.lock() = Instant::now();
            let voters = report.slots.iter().filter(|slot| slot.is_voter()).map(SlotStatus::get_id);
            sender.send((client.host.name.clone(), voters.collect())).ok();
            voter_sender.send((client.host.name.clone(), list_unlisted_voters(&known_layout, &report))).ok();
            Ok(report)
        };
        let (reports, peer_answers) = thread::scope(|scope| {
            let survey = thread::Builder::new()
                .spawn_scoped(scope, || self.survey_silent_hosts(receiver, &connected_hosts));
            let prober =
                thread::Builder::new().spawn_scoped(scope, || self.probe_unlisted_voters(voter_receiver));
            let own_report = self.own_host.map(|host| {
                let create_report = move || {
                    let report = host.create_report(known_generation);
                    *own_report_time.lock() = Instant::now();
                    own_sender
                        .send((host.get_config().name.clone(), list_unlisted_voters(&self.layout, &report)))
                        .ok();
                    report
                };
                (host.get_config(), thread::Builder::new().spawn_scoped(scope, create_report))
            });
            let results = query_hosts(self.clients.clone(), STATUS_TIMEOUT, request_report);
            let mut reports: Vec<(&HostConfig, Result<HostReport>)> =
                self.clients.iter().map(|client| &client.host).zip(results).collect();
            reports.extend(own_report.map(|(host, thread)| (host, join_thread(thread))));
            let failed_probes = join_thread(prober).unwrap_or_default();
            for (host, report) in &mut reports {
                let Ok(report) = report else { continue };
                let own_probes = failed_probes.iter().filter(|(name, _)| *name == host.name);
                report.unreachable_addresses.extend(own_probes.map(|(_, address)| address));
            }
            (reports, join_thread(survey).unwrap_or_default())
        });
        Round { reports, peer_answers, last_report_time: *last_report_time.lock() }
    }

    /// Hosts probe only the layout's addresses by themselves. `voters` yields each host that has reported, with its
    /// voters at other addresses. Returns each host that cannot connect to one, with that address.
    fn probe_unlisted_voters(
        &self,
        voters: Receiver<(String, Vec<(usize, SocketAddr)>)>,
    ) -> Vec<(String, SocketAddr)> {
        let deadline = Instant::now() + STATUS_TIMEOUT;
        let get_timeout = || deadline.saturating_duration_since(Instant::now());
        thread::scope(|scope| {
            let start_probe = |(name, addresses): (String, Vec<_>)| {
                let timeout = get_timeout().max(MIN_PROBE_REQUEST_TIMEOUT);
                thread::Builder::new()
                    .spawn_scoped(scope, move || self.probe_host(&name, &addresses, timeout))
            };
            let hosts = std::iter::from_fn(|| voters.recv_timeout(get_timeout()).ok());
            let threads: Vec<_> =
                hosts.filter(|(_, addresses)| !addresses.is_empty()).map(start_probe).collect();
            threads.into_iter().flat_map(join_thread).flatten().collect()
        })
    }

    /// Returns the clients of the hosts that have a member or a standby of `arrays`.
    fn list_array_clients(&self, arrays: impl Iterator<Item = usize>) -> Vec<HostClient> {
        let arrays = arrays.filter_map(|array| self.layout.arrays.get(array));
        let names = BTreeSet::from_iter(arrays.flat_map(|array| array.iter_hosts()));
        self.clients.iter().filter(|client| names.contains(client.host.name.as_str())).cloned().collect()
    }

    fn probe_host(
        &self,
        name: &str,
        voters: &[(usize, SocketAddr)],
        timeout: Duration,
    ) -> Vec<(String, SocketAddr)> {
        let addresses = BTreeSet::from_iter(voters.iter().map(|&(_, address)| address));
        let (peer_name, ports) = (name.to_owned(), Vec::from_iter(addresses.iter().map(SocketAddr::port)));
        let mut clients = self.list_array_clients(voters.iter().map(|&(array, _)| array));
        clients.retain(|client| client.host.name != name);
        let results = query_hosts(clients, timeout, move |client| {
            let request = Request::ProbePeer { peer_name: peer_name.clone(), ports: ports.clone() };
            Ok((client.host.name.clone(), client.send_request::<BTreeSet<u16>>(request)?))
        });
        let list_failures = |(host, ports): (String, BTreeSet<u16>)| {
            let unreachable = addresses.iter().filter(move |address| ports.contains(&address.port()));
            unreachable.map(move |&address| (host.clone(), address))
        };
        results.into_iter().flatten().flat_map(list_failures).collect()
    }

    /// `answered_hosts` yields each host that has reported, with its voters, and ends when no request is open.
    fn survey_silent_hosts(
        &self,
        answered_hosts: Receiver<(String, Vec<SlotId>)>,
        connected_hosts: &Mutex<BTreeSet<String>>,
    ) -> Vec<(usize, PeerAnswer)> {
        let deadline = Instant::now() + SURVEY_DELAY;
        let receive_report =
            || answered_hosts.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
        let own_name = self.own_host.map(|host| host.get_config().name.clone());
        let (mut answered, voters): (BTreeSet<_>, Vec<_>) = std::iter::from_fn(receive_report).unzip();
        answered.extend(own_name);
        let voters = BTreeSet::from_iter(voters.into_iter().flatten());
        let slots = list_survey_slots(&self.layout, &answered, &connected_hosts.lock(), &voters);
        if slots.is_empty() {
            return Vec::new();
        }
        let mut answers = self.own_host.map(|host| host.survey_members(&slots)).unwrap_or_default();
        // A host whose report is late may only be waiting for its probe of a dead machine, so it is asked too.
        let (clients, layout) =
            (self.list_array_clients(slots.iter().map(|id| id.array)), self.layout.clone());
        let results = query_hosts(clients, STATUS_TIMEOUT - SURVEY_DELAY, move |client| {
            let is_own =
                |id: &SlotId| layout.arrays[id.array].iter_hosts().any(|host| host == client.host.name);
            let slots = slots.iter().copied().filter(is_own).collect();
            client.send_request::<Vec<(usize, PeerAnswer)>>(Request::SurveyMembers { slots })
        });
        answers.extend(results.into_iter().flatten().flatten());
        answers
    }
}

impl SlotStatus {
    /// False for the incumbent of a moved slot, and for a member whose standby `layout` has dropped.
    pub(crate) fn is_address_listed(&self, layout: &Layout) -> bool {
        let is_own =
            |host: &str, address: SocketAddr| host == self.host && address.port() == self.address.port();
        layout.arrays.get(self.array).is_some_and(|array| {
            array.members.iter().any(|member| is_own(&member.host, member.address))
                || array.standbys.iter().any(|standby| is_own(&standby.host, standby.address))
        })
    }
}

/// Returns the slots whose members may run on a host outside `answered_hosts`. Those hosts have reported `voters`.
fn list_survey_slots(
    layout: &Layout,
    answered_hosts: &BTreeSet<String>,
    connected_hosts: &BTreeSet<String>,
    voters: &BTreeSet<SlotId>,
) -> Vec<SlotId> {
    let list_slots = |is_silent: &dyn Fn(&String) -> bool| {
        let silent = layout.iter_members().filter(|(id, member)| {
            let mut standbys = layout.arrays[id.array].standbys.iter();
            is_silent(&member.host)
                || (!voters.contains(id) && standbys.any(|standby| is_silent(&standby.host)))
        });
        Vec::from_iter(silent.map(|(id, _)| id))
    };
    let mut slots = list_slots(&|host| !answered_hosts.contains(host));
    if slots.len() > MAX_LATE_SURVEY_SLOTS {
        let is_late = |host: &String| connected_hosts.contains(host) && !answered_hosts.contains(host);
        slots = list_slots(&|host| !answered_hosts.contains(host) && !is_late(host));
        // Otherwise one dead host with a standby would add every slot of the late hosts.
        slots.retain(|&id| !is_late(&layout.get_member(id).host));
    }
    slots
}

fn list_silent_slots(report: &HostReport) -> Vec<SlotId> {
    let silent = report.slots.iter().filter(|slot| slot.pid.is_some() && !slot.has_answered());
    silent.map(SlotStatus::get_id).collect()
}

/// Returns the array and the address of each.
fn list_unlisted_voters(known_layout: &Layout, report: &HostReport) -> Vec<(usize, SocketAddr)> {
    let layout = report.newer_layout.as_deref().unwrap_or(known_layout);
    let voters = report.slots.iter().filter(|slot| slot.is_voter() && !slot.is_address_listed(layout));
    voters.map(|slot| (slot.array, slot.address)).collect()
}

fn join_thread<T>(thread: std::io::Result<thread::ScopedJoinHandle<'_, T>>) -> Result<T> {
    thread?.join().map_err(|_| anyhow!("a status thread panicked"))
}

fn is_loss_unchanged(earlier: &ArrayStatus, later: &ArrayStatus) -> bool {
    let list_joiners = |array: &ArrayStatus| -> Vec<_> {
        let joiners = array.members.iter().filter(|member| member.report.state == MemberState::Refilling);
        joiners
            .map(|member| (member.slot, member.pid, member.report.is_blank, member.report.refill_progress))
            .collect()
    };
    earlier.state == later.state && list_joiners(earlier) == list_joiners(later)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StandbyLayout;
    use crate::status::fixtures::create_layout;

    /// Host `h0`, which has a standby, is dead. The others are connected, and only `h1` has reported.
    fn list_surveyed_hosts(array_count: usize) -> BTreeSet<String> {
        let mut layout = create_layout();
        let (host, address) = ("h0".to_owned(), ([127, 0, 1, 0], 7500).into());
        layout.arrays[0].standbys = vec![StandbyLayout { host, address, is_domain_local: false }];
        layout.arrays = vec![layout.arrays[0].clone(); array_count];
        let connected_hosts = (1..13).map(|index| format!("h{index}")).collect();
        let voters = layout.get_host_slots("h1").into_iter().collect();
        let slots = list_survey_slots(&layout, &["h1".to_owned()].into(), &connected_hosts, &voters);
        slots.into_iter().map(|id| layout.get_member(id).host.clone()).collect()
    }

    #[test]
    fn a_large_survey_omits_the_slots_of_hosts_that_are_only_late() {
        assert_eq!(list_surveyed_hosts(65).len(), 12);
        assert_eq!(list_surveyed_hosts(700), ["h0".to_owned()].into());
    }

    /// Open bug: a member without a report or a survey counts as unreachable
    /// (journal/bugs/status-of-700-homes-fed-itself.md).
    #[test]
    #[should_panic(expected = "the members of late hosts count as unreachable")]
    fn the_status_of_700_homes_finds_the_members_of_late_hosts() {
        assert_eq!(list_surveyed_hosts(700).len(), 12, "the members of late hosts count as unreachable");
    }
}
