//! Asks enclaves which volume they serve, and for whom, just before `down` kills them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ramvault_enclave::control::{ControlClient, EnclaveStatus, MemberRequest, Response};
use ramvault_protocol::{ArrayId, Epoch};

use super::discovery::FoundEnclave;
use super::process::{Process, kill_processes};
use super::{SocketNames, Supervisor};
use crate::{ClusterDirectory, SlotId};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_OPEN_QUERIES: usize = 128;

impl Supervisor {
    /// Fails if an enclave has named an array that is not in `array_ids`.
    pub(crate) fn check_no_foreign_enclave(&self, array_ids: &[ArrayId]) -> Result<()> {
        let enclaves = self.shared.monitor.list_enclaves();
        let known_ids = enclaves.iter().filter_map(|enclave| enclave.get_array_id());
        let count = known_ids.filter(|id| !array_ids.contains(id)).count();
        ensure!(count == 0, "the host runs {count} enclaves of another volume than its layout's");
        Ok(())
    }

    /// Fails if a signer is connected, or has attached with an epoch above `max_epoch`.
    pub(crate) fn check_no_signer(&self, max_epoch: Epoch) -> Result<()> {
        let mut enclaves = self.shared.monitor.list_enclaves();
        // The answers age while a paused enclave is awaited, so the last round has none.
        loop {
            let (start, asked_count, mut has_signer) = (Instant::now(), enclaves.len(), false);
            enclaves.iter().for_each(|enclave| enclave.request_status());
            enclaves.retain(|enclave| {
                let status = enclave.wait_for_status(start, start + STATUS_TIMEOUT);
                has_signer |= status.as_ref().is_some_and(|status| has_new_signer(status, max_epoch));
                status.is_some()
            });
            ensure!(!has_signer, "a signer has attached since the check, so this host erased nothing");
            if enclaves.len() == asked_count {
                return Ok(());
            }
        }
    }
}

fn has_new_signer(status: &EnclaveStatus, max_epoch: Epoch) -> bool {
    status.is_owner_connected || status.member.record.get_epoch() > max_epoch
}

/// An enclave on this machine whose host is not running.
pub(crate) struct OrphanedEnclave {
    pub id: SlotId,
    pub port: u16,
    /// `None` if it does not answer.
    pub status: Option<EnclaveStatus>,
    socket_name: String,
    process: Process,
}

impl OrphanedEnclave {
    pub fn get_pid(&self) -> u32 {
        self.process.pid
    }

    /// Returns once all have exited.
    pub fn kill_all(enclaves: &[Self]) -> Result<()> {
        kill_processes(&Vec::from_iter(enclaves.iter().map(|enclave| &enclave.process))).map(drop)
    }
}

impl ClusterDirectory {
    /// Returns the enclaves that were started from this directory's path. No answer has waited for a timeout.
    pub(crate) fn query_orphaned_enclaves(&self, host_name: &str) -> Result<Vec<OrphanedEnclave>> {
        let (names, mut enclaves) = (SocketNames::new(self, host_name)?, Vec::<OrphanedEnclave>::new());
        loop {
            let silent_names = enclaves.iter().map(|enclave| enclave.socket_name.clone()).collect();
            let round = query_enclaves(&names, &silent_names)?;
            if round.iter().all(|enclave| enclave.status.is_some()) {
                enclaves.extend(round);
                return Ok(enclaves);
            }
            enclaves.extend(round.into_iter().filter(|enclave| enclave.status.is_none()));
        }
    }
}

fn query_enclaves(names: &SocketNames, skipped_names: &BTreeSet<String>) -> Result<Vec<OrphanedEnclave>> {
    let (mut found_enclaves, mut enclaves) = (names.find_enclaves(skipped_names)?.peekable(), Vec::new());
    while found_enclaves.peek().is_some() {
        let (deadline, mut queries) = (Instant::now() + STATUS_TIMEOUT, Vec::new());
        for found in found_enclaves.by_ref().take(MAX_OPEN_QUERIES) {
            let FoundEnclave { socket_name, label, process, socket, .. } = found?;
            let mut client = ControlClient::new(socket);
            let client = client.send_request(&MemberRequest::GetStatus.into(), deadline).map(|()| client);
            queries.push((
                client,
                OrphanedEnclave { id: label.id, port: label.port, status: None, socket_name, process },
            ));
        }
        for (client, mut enclave) in queries {
            if let Ok(Response::Status(status)) =
                client.and_then(|mut client| client.receive_response(deadline))
            {
                enclave.status = Some(*status);
            }
            enclaves.push(enclave);
        }
    }
    Ok(enclaves)
}
