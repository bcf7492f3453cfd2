//! Erases a host's enclaves for `down`, once they have said which volume they serve, and for whom.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ramvault_enclave::control::{ControlClient, EnclaveStatus, MemberRequest, Request, Response};
use ramvault_protocol::{ArrayId, Epoch, Lease};

use super::discovery::{EnclaveKind, FoundEnclave};
use super::enclave::{Enclave, HostedMember};
use super::process::{EXIT_TIMEOUT, Process, kill_processes};
use super::{SocketNames, Supervisor};
use crate::control::LEASE_DURATION;
use crate::{ClusterDirectory, SlotId};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A busy shared enclave must not fail the command.
const SHARED_ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const WIPE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_OPEN_QUERIES: usize = 128;

/// A shared enclave that is silent may have members that the host does not know.
fn check_no_silent_enclave(pids: &[u32]) -> Result<()> {
    ensure!(
        pids.is_empty(),
        "the shared enclaves with pids {pids:?} do not answer, and may serve another volume; resume or end them"
    );
    Ok(())
}

/// Returns once the monitor has recorded all exits.
pub(super) fn kill_enclaves(enclaves: &[Arc<Enclave>]) -> Result<()> {
    kill_processes(&Vec::from_iter(enclaves.iter().map(|enclave| &enclave.process)))?;
    enclaves.iter().for_each(|enclave| enclave.kill());
    Ok(())
}

impl Supervisor {
    /// Kills the dedicated enclaves of this host, and makes the shared ones wipe their members and exit. It fails if any
    /// may still run.
    pub(crate) fn stop_all(&self) -> Result<()> {
        let adoption = self.shared.adopt_enclaves();
        let (shared, dedicated): (Vec<_>, _) =
            self.clear_slots().into_iter().partition(|enclave| enclave.is_shared());
        kill_enclaves(&dedicated)?;
        self.check_shared_enclaves_answer()?;
        shared.iter().flat_map(Enclave::list_members).for_each(|member| member.wipe());
        let deadline = Instant::now() + EXIT_TIMEOUT;
        let running = shared.iter().filter(|enclave| !enclave.wait_for_erasure(deadline));
        let pids = Vec::from_iter(running.map(|enclave| enclave.pid()));
        ensure!(
            pids.is_empty(),
            "the enclaves with pids {pids:?} did not wipe their members within {EXIT_TIMEOUT:?}"
        );
        adoption
    }

    pub(super) fn check_shared_enclaves_answer(&self) -> Result<()> {
        let (start, mut enclaves) = (Instant::now(), self.shared.monitor.list_enclaves());
        enclaves.retain(|enclave| enclave.is_shared());
        enclaves.iter().for_each(|enclave| enclave.request_answer());
        let silent =
            enclaves.iter().filter(|enclave| !enclave.wait_for_answer(start, start + SHARED_ANSWER_TIMEOUT));
        check_no_silent_enclave(&Vec::from_iter(silent.map(|enclave| enclave.pid())))
    }

    /// Fails if a member has named an array that is not in `array_ids`, or if a shared enclave is silent.
    pub(crate) fn check_no_foreign_enclave(&self, array_ids: &[ArrayId]) -> Result<()> {
        self.check_shared_enclaves_answer()?;
        let members = self.shared.monitor.list_members();
        let count = members
            .iter()
            .filter_map(HostedMember::get_array_id)
            .filter(|id| !array_ids.contains(id))
            .count();
        ensure!(count == 0, "the host runs {count} enclaves of another volume than its layout's");
        Ok(())
    }

    fn list_array_members(&self, array_ids: &[ArrayId]) -> Vec<HostedMember> {
        let mut members = self.shared.monitor.list_members();
        members.retain(|member| member.get_array_id().is_some_and(|id| array_ids.contains(&id)));
        members
    }

    /// Wipes the members of `array_ids`, and returns at once. Their slots stay empty for `LEASE_DURATION`, or the first
    /// hosts could refill from the last.
    pub(crate) fn wipe_arrays(&self, array_ids: &[ArrayId]) {
        self.suspend_arrays(array_ids);
        self.list_array_members(array_ids).iter().for_each(HostedMember::wipe);
    }

    /// Like [`Self::wipe_arrays`], but it fails if a member has a new signer, and spares each such member.
    pub(crate) fn wipe_unused_arrays(&self, array_ids: &[ArrayId], max_epoch: Epoch) -> Result<()> {
        self.check_no_signer(array_ids, max_epoch)?;
        self.suspend_arrays(array_ids);
        self.list_array_members(array_ids).iter().for_each(|member| member.wipe_if_unused(max_epoch));
        // The first check may get the answer to a `GetStatus` that preceded those requests.
        (0..2).try_for_each(|_| self.check_no_signer(array_ids, max_epoch))?;
        // The remaining members are silent, or of an earlier release.
        self.wipe_arrays(array_ids);
        Ok(())
    }

    fn suspend_arrays(&self, array_ids: &[ArrayId]) {
        let now = Instant::now();
        self.change_table(|table| {
            table.suspended_arrays.retain(|_, lease| lease.is_valid(now));
            table.suspended_arrays.extend(array_ids.iter().map(|&id| (id, Lease::new(now, LEASE_DURATION))));
        });
    }

    /// Fails unless every enclave answers, and no member of `array_ids` remains within `EXIT_TIMEOUT`.
    pub(crate) fn wait_for_wiped_arrays(&self, array_ids: &[ArrayId]) -> Result<()> {
        self.shared.adopt_enclaves()?;
        self.check_shared_enclaves_answer()?;
        let start = Instant::now();
        while let count @ 1.. = self.list_array_members(array_ids).len() {
            ensure!(start.elapsed() < EXIT_TIMEOUT, "{count} members still run after {EXIT_TIMEOUT:?}");
            std::thread::sleep(WIPE_POLL_INTERVAL);
        }
        Ok(())
    }

    /// Fails if a signer is connected to one of `array_ids`, or has attached with an epoch above `max_epoch`.
    pub(crate) fn check_no_signer(&self, array_ids: &[ArrayId], max_epoch: Epoch) -> Result<()> {
        let mut members = self.shared.monitor.list_members();
        members.retain(|member| member.get_array_id().is_none_or(|id| array_ids.contains(&id)));
        // The answers age while a paused enclave is awaited, so the last round has none.
        loop {
            let (start, asked_count, mut has_signer) = (Instant::now(), members.len(), false);
            members.iter().for_each(HostedMember::request_status);
            members.retain(|member| {
                let status = member.wait_for_status(start, start + STATUS_TIMEOUT);
                has_signer |= status.as_ref().is_some_and(|status| status.has_new_signer(max_epoch));
                status.is_some()
            });
            ensure!(!has_signer, "a signer has attached since the check, so this host keeps its members");
            if members.len() == asked_count {
                return Ok(());
            }
        }
    }
}

/// An enclave on this machine whose host is not running.
pub(crate) struct OrphanedEnclave {
    /// Absent for a shared enclave.
    pub id: Option<SlotId>,
    pub port: u16,
    /// Those of its members. `None` if it does not answer.
    pub statuses: Option<Vec<EnclaveStatus>>,
    socket_name: String,
    process: Process,
}

impl OrphanedEnclave {
    pub fn get_pid(&self) -> u32 {
        self.process.pid
    }

    pub fn check_shared_enclaves_answer(enclaves: &[Self]) -> Result<()> {
        let silent = enclaves.iter().filter(|enclave| enclave.id.is_none() && enclave.statuses.is_none());
        check_no_silent_enclave(&Vec::from_iter(silent.map(Self::get_pid)))
    }

    /// Returns once all have exited.
    pub fn kill_all(enclaves: &[Self]) -> Result<()> {
        Self::check_shared_enclaves_answer(enclaves)?;
        kill_processes(&Vec::from_iter(enclaves.iter().map(|enclave| &enclave.process))).map(drop)
    }
}

impl ClusterDirectory {
    /// Returns the enclaves that were started from this directory's path. No answer has waited for a timeout.
    pub(crate) fn query_orphaned_enclaves(&self, host_name: &str) -> Result<Vec<OrphanedEnclave>> {
        self.query_enclaves(host_name, |_| true)
    }

    /// Like `query_orphaned_enclaves`, without the longer wait for shared ones.
    pub(crate) fn query_dedicated_enclaves(&self, host_name: &str) -> Result<Vec<OrphanedEnclave>> {
        self.query_enclaves(host_name, |kind| kind != EnclaveKind::Shared)
    }

    fn query_enclaves(
        &self,
        host_name: &str,
        is_included: fn(EnclaveKind) -> bool,
    ) -> Result<Vec<OrphanedEnclave>> {
        let (names, mut enclaves) = (SocketNames::new(self, host_name)?, Vec::<OrphanedEnclave>::new());
        loop {
            let silent_names = enclaves.iter().map(|enclave| enclave.socket_name.clone()).collect();
            let found = names.find_enclaves(&silent_names)?;
            let round = query_once(
                found.filter(|found| found.as_ref().map_or(true, |found| is_included(found.kind))),
            )?;
            if round.iter().all(|enclave| enclave.statuses.is_some()) {
                enclaves.extend(round);
                return Ok(enclaves);
            }
            enclaves.extend(round.into_iter().filter(|enclave| enclave.statuses.is_none()));
        }
    }
}

fn query_once(found_enclaves: impl Iterator<Item = Result<FoundEnclave>>) -> Result<Vec<OrphanedEnclave>> {
    let (mut found_enclaves, mut enclaves) = (found_enclaves.peekable(), Vec::new());
    while found_enclaves.peek().is_some() {
        let (start, mut queries) = (Instant::now(), Vec::new());
        for found in found_enclaves.by_ref().take(MAX_OPEN_QUERIES) {
            let FoundEnclave { socket_name, kind, label, process, socket, .. } = found?;
            let (id, request, timeout) = match kind {
                EnclaveKind::Dedicated(id) => (Some(id), MemberRequest::GetStatus.into(), STATUS_TIMEOUT),
                EnclaveKind::Shared => (None, Request::ListMembers, SHARED_ANSWER_TIMEOUT),
            };
            let (mut client, deadline) = (ControlClient::new(socket), start + timeout);
            let client = client.send_request(&request, deadline).ok().map(|()| client);
            let enclave = OrphanedEnclave { id, port: label.port, statuses: None, socket_name, process };
            queries.push((client, deadline, enclave));
        }
        for (client, deadline, mut enclave) in queries {
            enclave.statuses = client.and_then(|client| receive_statuses(client, deadline));
            enclaves.push(enclave);
        }
    }
    Ok(enclaves)
}

/// Reads the answer to a `GetStatus` or a `ListMembers`, and asks each listed member for its status.
fn receive_statuses(mut client: ControlClient, deadline: Instant) -> Option<Vec<EnclaveStatus>> {
    let list = match client.receive_response(deadline).ok()? {
        Response::Status(status) => return Some(vec![*status]),
        Response::Members(list) => list,
        _ => return None,
    };
    let mut statuses = Vec::new();
    for member in list.members.iter().filter(|member| member.array.is_some()) {
        let (request, deadline) = (MemberRequest::GetStatus, Instant::now() + SHARED_ANSWER_TIMEOUT);
        client.send_request(&Request::ForMember { key: member.key, request }, deadline).ok()?;
        // A member that is being wiped refuses.
        if let Response::Status(status) = client.receive_response(deadline).ok()? {
            statuses.push(*status);
        }
    }
    Some(statuses)
}
