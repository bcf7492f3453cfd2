//! The operator's declaration that members are dead, for candidates that cannot fill while a record lists them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ramvault::Geometry;

use super::{Cluster, POLL_INTERVAL, is_reachable};
use crate::control::{ChangeRequest, HostReport, Request, query_hosts};
use crate::{ArrayState, ArrayStatus, ClusterStatus, SlotId, SlotStatus};

/// A paused enclave delays its host's report by a second, with which a distant or busy host misses a status.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// By host, the enclaves that it has last reported to this command. Its later silence does not end them.
#[derive(Clone, Default)]
pub(super) struct LastReports(BTreeMap<String, Vec<SlotStatus>>);

impl Cluster {
    /// Has blank enclaves replace the present members of `slots`, and returns once the array has admitted them, or
    /// has too many dead members to do so. They number the arrays of the directory's volume from 0.
    pub fn declare_dead_members(&self, slots: &[SlotId], timeout: Duration) -> Result<()> {
        let (start, status, layout) = (Instant::now(), self.get_status(), self.get_layout());
        status.check_releases()?;
        self.check_standby_hosts(&layout, &status)?;
        let answers = self.collect_slot_answers(&status, &mut LastReports::default())?;
        let (arrays, mut declarations) = (self.get_volume()?.arrays, Vec::new());
        let resolve_slot = |id: &SlotId| {
            let resolved = arrays.clone().nth(id.array).map(|array| SlotId { array, ..*id });
            resolved
                .filter(|&resolved| layout.has_slot(resolved))
                .with_context(|| format!("the volume has no {id}"))
        };
        let slots = &slots.iter().map(resolve_slot).collect::<Result<Vec<_>>>()?;
        for &id in slots {
            let array = &status.arrays[id.array];
            let join_segment = find_silent_occupancy(array, &answers, id)?;
            let host = self.deployment().get_host(&array.members[usize::from(id.slot)].host)?;
            declarations.push((id, join_segment, self.hosts.create_client(host)));
            ensure!(
                array.state <= ArrayState::Degraded
                    || completes_loss(array, slots, layout.arrays[id.array].genesis.geometry),
                "array {} has only {} reachable voters, too few to refill from; see `ramvault recover`",
                id.array - arrays.start,
                array.count_voters()
            );
        }
        for &(slot, join_segment, ref client) in &declarations {
            let is_declared: bool =
                client.send_request(Request::Change(ChangeRequest::DeclareDead { slot, join_segment }))?;
            ensure!(
                is_declared,
                "the enclave of {slot} on host {} has changed; see `ramvault status`",
                client.host.name
            );
        }
        for (id, join_segment, _) in declarations {
            // Beside a silent host, which may run members of a later record, the state never becomes `Lost`.
            let is_pending = |array: &ArrayStatus| {
                !completes_loss(array, &[], layout.arrays[id.array].genesis.geometry)
                    && array.find_join_segment(id.slot) <= Some(join_segment)
            };
            while is_pending(&self.get_status().arrays[id.array]) {
                ensure!(
                    start.elapsed() < timeout,
                    "no enclave has joined {id} after {timeout:?}; see `ramvault status`"
                );
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Asks every host for all its slots, of which `status` keeps only one answer each. For a host that is silent, it
    /// returns those of `reports`.
    pub(super) fn collect_slot_answers(
        &self,
        status: &ClusterStatus,
        reports: &mut LastReports,
    ) -> Result<Vec<SlotStatus>> {
        let clients = self.hosts.create_clients(|_| true);
        let names = Vec::from_iter(clients.iter().map(|client| client.host.name.clone()));
        let results = query_hosts(clients, REPORT_TIMEOUT, |client| {
            client.send_request::<HostReport>(Request::GetStatus { known_generation: u64::MAX })
        });
        for (name, result) in names.into_iter().zip(results) {
            match result {
                Ok(report) => drop(reports.0.insert(name, report.slots)),
                Err(error) if is_reachable(status, &name) => return Err(error),
                Err(_) => {}
            }
        }
        Ok(reports.0.values().flatten().cloned().collect())
    }
}

/// Returns the join segment of the member of `id`, or refuses if anything shows that it is alive or needed.
fn find_silent_occupancy(array: &ArrayStatus, answers: &[SlotStatus], id: SlotId) -> Result<u64> {
    let member = &array.members[usize::from(id.slot)];
    check_no_enclave(member, answers)?;
    check_no_session(array, id)?;
    ensure!(
        member.has_answered(),
        "{id} has no enclave that could replace its member; omit it, start host {}, or run `ramvault move \
         --dead`",
        member.host
    );
    array.find_join_segment(id.slot).with_context(|| format!("{id} is vacant"))
}

/// A session with a member whose machine has died ends within `MAX_SESSION_SILENCE`.
pub(super) fn check_no_session(array: &ArrayStatus, id: SlotId) -> Result<()> {
    let has_session = array.members.iter().any(|peer| peer.report.connected_members.contains(&id.slot));
    ensure!(!has_session, "the member of {id} is not dead: it has a session with another enclave");
    Ok(())
}

/// Fails if a host that answers may run the slot's member.
pub(super) fn check_no_enclave(member: &SlotStatus, answers: &[SlotStatus]) -> Result<()> {
    let id = member.get_id();
    // The member may run where the layout no longer puts it, and any enclave that does not answer may be it.
    for answer in answers.iter().chain([member]).filter(|answer| answer.get_id() == id) {
        if let Some(pid) = answer.pid.filter(|_| !answer.report.is_blank) {
            bail!("the member of {id} is not dead: host {} runs it as process {pid}", answer.host);
        }
    }
    Ok(())
}

/// Returns whether `array` is lost without `slots`. After reboots, only a declaration tells signers and `migrate` that.
fn completes_loss(array: &ArrayStatus, slots: &[SlotId], geometry: Geometry) -> bool {
    let is_dead = |member: &&SlotStatus| array.is_slot_unfilled(member) || slots.contains(&member.get_id());
    array.members.iter().filter(is_dead).count() > array.get_max_losses(geometry)
}
