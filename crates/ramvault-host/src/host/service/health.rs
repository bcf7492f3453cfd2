//! A host's view of the other hosts' members, and its watch for arrays that are lost.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use ramvault_enclave::control::PeerAnswer;
use ramvault_protocol::{NodeKey, Role, Slot, SlotSet};

use super::Service;
use crate::control::{Capabilities, HostReport};
use crate::probe::{MAX_PROBE_COUNT, Probe, ProbeFailure, ProbePorts, probe_members};
use crate::status::{OwnHost, StatusSources};
use crate::system::get_available_memory;
use crate::{
    ArrayLayout, ArrayState, ClusterStatus, HostConfig, HostedMember, Layout, PortReservation, SlotId,
    SlotStatus,
};

/// Bounds the probes' cost while commands poll the status.
const PROBE_LIFETIME: Duration = Duration::from_secs(1);
/// Every host's scrape asks every other host, so they share one report for this long.
const REPORT_LIFETIME: Duration = Duration::from_secs(4);
/// One more closes the ports of the oldest.
const MAX_CONCURRENT_CHECKS: usize = 4;
const SURVEY_TIMEOUT: Duration = Duration::from_millis(600);
const SURVEY_POLL_INTERVAL: Duration = Duration::from_millis(10);
const ENCLAVE_TIMEOUT: Duration = Duration::from_millis(100);
/// The search for a loss pauses for this multiple of the time that its last status took. A slow status suggests a
/// full link, which its reports and probes would keep full.
const LOSS_CHECK_PAUSE_FACTOR: u32 = 8;

/// When each address was last probed, and whether it answered.
#[derive(Default)]
struct ProbeCache(Mutex<BTreeMap<SocketAddr, (Instant, bool)>>);

impl ProbeCache {
    fn list_unreachable(&self, addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
        let mut cache = self.0.lock();
        cache.retain(|_, (time, _)| time.elapsed() < PROBE_LIFETIME);
        let (cached, expired): (Vec<_>, Vec<_>) =
            addresses.into_iter().partition(|address| cache.contains_key(address));
        let mut unreachable: Vec<_> = cached.into_iter().filter(|address| !cache[address].1).collect();
        for (&address, result) in expired.iter().zip(probe_members(&expired)) {
            unreachable.extend(result.is_err().then_some(address));
            // A refusal is cheap to repeat, and usually ends within milliseconds, when the enclave has restarted.
            if !matches!(result, Err(ProbeFailure::Refused(_))) {
                cache.insert(address, (Instant::now(), result.is_ok()));
            }
        }
        unreachable
    }
}

#[derive(Default)]
pub(super) struct Health {
    probes: ProbeCache,
    /// Separate, so that `ProbePeer` does not wait for the probes of a report.
    peer_probes: ProbeCache,
    recent_report: Mutex<Option<(Instant, HostReport)>>,
    /// Whether the last cluster status showed a fault in this host's arrays.
    has_fault: AtomicBool,
    /// By the id of the command's check, oldest first.
    probe_ports: Mutex<Vec<(u64, ProbePorts)>>,
    /// The last role and refilled range count of each slot's process.
    progress: Mutex<BTreeMap<SlotId, (NodeKey, Role, u32)>>,
    /// The arrays that have been logged as recoverable or lost.
    lost_arrays: Mutex<BTreeMap<usize, ArrayState>>,
    next_loss_check: Mutex<Option<Instant>>,
}

impl OwnHost for Service {
    fn get_config(&self) -> &HostConfig {
        &self.config
    }

    fn create_report(&self, known_generation: u64) -> HostReport {
        let layout = self.get_layout();
        // Each half can take most of the command's timeout.
        let (mut slots, unreachable_addresses) = thread::scope(|scope| {
            let run_probes =
                || layout.as_ref().map(|layout| self.find_unreachable_addresses(layout)).unwrap_or_default();
            let prober = thread::Builder::new().spawn_scoped(scope, run_probes);
            let slots = self.supervisor.get_statuses();
            (slots, prober.ok().and_then(|prober| prober.join().ok()).unwrap_or_else(run_probes))
        });
        for volume in layout.iter().flat_map(|layout| layout.list_live_volumes()) {
            if self.directory.has_host_migration(&self.config.name, volume.id) {
                let own_slots = slots.iter_mut().filter(|slot| volume.arrays.contains(&slot.array));
                own_slots.for_each(|slot| slot.report.is_migration_source = true);
            }
        }
        let (capacity_bytes, reserved_bytes) = self.supervisor.measure_memory_capacity();
        HostReport {
            pid: std::process::id(),
            version: Some(env!("CARGO_PKG_VERSION").to_owned()),
            available_memory_bytes: get_available_memory().saturating_sub(reserved_bytes),
            memory_capacity_bytes: Some(capacity_bytes),
            reservation_files: self.supervisor.list_reservation_files(),
            cpu_seconds: self.supervisor.get_cpu_seconds(),
            layout_generation: layout.as_ref().map(|layout| layout.generation),
            blocked_standbys: layout
                .as_ref()
                .map(|layout| self.list_blocked_standbys(layout))
                .unwrap_or_default(),
            newer_layout: layout.filter(|layout| layout.generation > known_generation),
            is_drained: self.is_drained(),
            boot_id: Some(self.boot_id.clone()),
            drained_peers: self.get_drained_peers(),
            capabilities: Capabilities,
            relay_port: None,
            slots,
            unreachable_addresses,
        }
    }

    fn get_slot_statuses(&self, silent_slots: &[SlotId]) -> Vec<SlotStatus> {
        self.supervisor.collect_statuses(silent_slots)
    }

    fn survey_members(&self, slots: &[SlotId]) -> Vec<(usize, PeerAnswer)> {
        let Some(layout) = self.get_layout() else { return Vec::new() };
        let deadline = Instant::now() + SURVEY_TIMEOUT;
        let get_view = |enclave: &HostedMember| {
            enclave
                .get_status(deadline.saturating_duration_since(Instant::now()).min(ENCLAVE_TIMEOUT))
                .map(|status| status.peers)
        };
        let start_survey = |id: SlotId| {
            let asked: SlotSet =
                slots.iter().filter(|slot| slot.array == id.array).map(|id| Slot(id.slot)).collect();
            let enclave = self.supervisor.get_member(id).ok().filter(|_| !asked.is_empty())?;
            let expected = asked.intersection(get_view(&enclave)?.connected);
            let is_sent = !expected.is_empty() && enclave.survey_peers(expected);
            is_sent.then_some((id.array, enclave, expected))
        };
        let mut surveys: Vec<_> = self.list_own_slots(&layout).into_iter().filter_map(start_survey).collect();
        let mut answers = BTreeMap::new();
        while !surveys.is_empty() && Instant::now() < deadline {
            thread::sleep(SURVEY_POLL_INTERVAL);
            surveys.retain(|(array, enclave, expected)| {
                let view = get_view(enclave).unwrap_or_default();
                answers.extend(view.answers.into_iter().map(|answer| ((*array, answer.slot.0), answer)));
                expected.iter().any(|slot| !answers.contains_key(&(*array, slot.0)))
            });
        }
        answers.into_iter().map(|((array, _), answer)| (array, answer)).collect()
    }
}

impl Service {
    pub(super) fn get_recent_report(&self) -> HostReport {
        let mut recent = self.health.recent_report.lock();
        recent.take_if(|(time, _)| time.elapsed() >= REPORT_LIFETIME);
        recent.get_or_insert_with(|| (Instant::now(), self.create_report(u64::MAX))).1.clone()
    }

    /// Returns the addresses of this host's peers to which it cannot open a connection. A session is no
    /// proof of that: a member behind a one-way firewall still dials out, but no signer reaches it.
    fn find_unreachable_addresses(&self, layout: &Layout) -> Vec<SocketAddr> {
        let members = self.iter_own_arrays(layout).flat_map(|array| &array.members);
        let standbys = self.iter_own_arrays(layout).flat_map(|array| &array.standbys);
        let addresses = (members.map(|member| (&member.host, member.address)))
            .chain(standbys.map(|standby| (&standby.host, standby.address)));
        let peers = addresses.filter(|(host, _)| **host != self.config.name);
        // Up to 256 members have one address.
        let addresses = BTreeSet::from_iter(peers.map(|(_, address)| address));
        self.health.probes.list_unreachable(addresses.into_iter().take(MAX_PROBE_COUNT).collect())
    }

    /// Returns those of `ports` at which this host cannot open a connection to the host `peer_name`.
    pub(super) fn probe_peer(&self, peer_name: &str, ports: &[u16]) -> Result<Vec<u16>> {
        ensure!(
            ports.len() <= MAX_PROBE_COUNT,
            "{} ports exceed the limit of {MAX_PROBE_COUNT}",
            ports.len()
        );
        // The status key permits this request, so only `hosts.toml` may choose the destination.
        let peer = self.create_peer_clients(|name| name == peer_name).pop();
        let peer = peer.with_context(|| format!("hosts.toml lists no peer {peer_name:?}"))?.host;
        ensure!(
            peer.get_port_range().is_none_or(|range| ports.iter().all(|port| range.contains(port))),
            "a requested port is outside the `ports` of host {peer_name}"
        );
        let ips = BTreeSet::from_iter(peer.resolve_public_addresses()?.iter().map(SocketAddr::ip));
        let iter_addresses = |port| ips.iter().map(move |&ip| SocketAddr::new(ip, port));
        let addresses = ports.iter().copied().flat_map(iter_addresses).collect();
        let unreachable = BTreeSet::from_iter(self.health.peer_probes.list_unreachable(addresses));
        let is_unreachable = |&port: &u16| iter_addresses(port).all(|address| unreachable.contains(&address));
        Ok(ports.iter().copied().filter(is_unreachable).collect())
    }

    fn list_blocked_standbys(&self, layout: &Layout) -> Vec<SocketAddr> {
        let standbys = layout.iter_standbys().filter(|(_, standby)| standby.host == self.config.name);
        let is_blocked = |address: &SocketAddr| {
            PortReservation::reserve_address(SocketAddr::new(self.ip, address.port())).is_err()
                && !self.supervisor.has_slot_at(address.port())
        };
        standbys.map(|(_, standby)| standby.address).filter(is_blocked).collect()
    }

    /// Closes the previous ports of `check_id`, and listens on the next `count` ports that enclaves would get.
    pub(super) fn open_probe_ports(&self, check_id: u64, count: usize) -> Result<Vec<Probe>> {
        ensure!(count <= MAX_PROBE_COUNT, "{count} probe ports exceed the limit of {MAX_PROBE_COUNT}");
        let mut open_ports = self.health.probe_ports.lock();
        open_ports.retain(|(id, _)| *id != check_id);
        if count == 0 {
            return Ok(Vec::new());
        }
        let advertised_ip = self.config.resolve_advertised_ip()?;
        if open_ports.len() == MAX_CONCURRENT_CHECKS {
            open_ports.remove(0);
        }
        let ports = ProbePorts::open((0..count).map(|_| self.supervisor.reserve_free_port()))?;
        let create_probe = |address: &SocketAddr| Probe {
            address: SocketAddr::new(advertised_ip.unwrap_or(address.ip()), address.port()),
            probe_token: Some(ports.probe_token),
        };
        let probes = ports.addresses.iter().map(create_probe).collect();
        open_ports.push((check_id, ports));
        Ok(probes)
    }

    /// Asks the hosts that share an array with this one, so the result is valid only for those arrays.
    pub fn get_cluster_status(&self, layout: &Arc<Layout>) -> ClusterStatus {
        let peer_names: BTreeSet<_> =
            self.iter_own_arrays(layout).flat_map(ArrayLayout::iter_hosts).collect();
        let sources = StatusSources {
            clients: self.create_peer_clients(|name| peer_names.contains(name)),
            own_host: Some(self),
            reports: Default::default(),
            layout: layout.clone(),
        };
        // Recent reports do not probe a member at an address that the layout omits.
        let is_healthy = |status: &ClusterStatus| {
            let own_arrays = status
                .arrays
                .iter()
                .filter(|array| array.members.iter().any(|member| member.host == self.config.name));
            own_arrays.flat_map(|array| &array.members).all(|member| {
                member.is_healthy() && member.has_answered() && member.is_address_listed(layout)
            })
        };
        let recent =
            (!self.health.has_fault.load(Ordering::Relaxed)).then(|| sources.collect_recent_status());
        let status = recent.filter(is_healthy).unwrap_or_else(|| sources.collect_status(|_| layout.clone()));
        self.health.has_fault.store(!is_healthy(&status), Ordering::Relaxed);
        let mut lost_arrays = self.health.lost_arrays.lock();
        for (array, array_status) in status.arrays.iter().enumerate() {
            if array_status.state >= ArrayState::Recoverable
                && lost_arrays.insert(array, array_status.state) != Some(array_status.state)
            {
                let (voter_count, role) = (array_status.count_voters(), array_status.role.to_string());
                tracing::error!(
                    array,
                    role,
                    voter_count,
                    "array {}: too few voters remain for a refill",
                    array_status.state
                );
            }
        }
        status
    }

    /// Looks for a loss if one of this host's joiners has not advanced since the last call. Voters are not woken.
    pub fn check_for_lost_arrays(&self) {
        let Some(layout) = self.get_layout() else { return };
        let (mut progress, mut is_stalled) = (self.health.progress.lock(), false);
        for id in self.list_own_slots(&layout) {
            let Ok(hosted) = self.supervisor.get_member(id) else { continue };
            if progress
                .get(&id)
                .is_some_and(|&(key, role, _)| (Some(key), role) == (hosted.get_key(), Role::Voter))
            {
                continue;
            }
            let Some((key, member)) =
                hosted.get_status(ENCLAVE_TIMEOUT).map(|status| (status.key, status.member))
            else {
                continue;
            };
            let current = (key, member.role, member.refilled_range_count);
            let mut lost_arrays = self.health.lost_arrays.lock();
            if member.role == Role::Voter && progress.contains_key(&id) {
                lost_arrays.remove(&id.array);
            }
            is_stalled |= progress.insert(id, current) == Some(current)
                && lost_arrays.get(&id.array) != Some(&ArrayState::Lost);
        }
        let (mut next_check, start_time) = (self.health.next_loss_check.lock(), Instant::now());
        if is_stalled && next_check.is_none_or(|time| time <= start_time) {
            self.get_cluster_status(&layout);
            *next_check = Some(Instant::now() + start_time.elapsed() * LOSS_CHECK_PAUSE_FACTOR);
        }
    }

    /// Returns the arrays of which this host runs a slot.
    fn iter_own_arrays<'a>(&self, layout: &'a Layout) -> impl Iterator<Item = &'a ArrayLayout> {
        let indexes: BTreeSet<_> = self.list_own_slots(layout).into_iter().map(|id| id.array).collect();
        indexes.into_iter().map(|index| &layout.arrays[index])
    }
}
