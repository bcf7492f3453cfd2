//! Finds the candidates whose lease to join is due for renewal.

use std::sync::Arc;
use std::time::Duration;

use ramvault_enclave::control::Request;
use ramvault_protocol::{PrefillStage, Timestamp};

use super::{Enclave, MAX_STATUS_AGE, RequestKind};
use crate::{SlotId, Supervisor};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct LeaseRequest {
    pub id: SlotId,
    pub port: u16,
    /// The enclave has filled, or joins without a prefill.
    pub is_ready: bool,
    challenge: Timestamp,
    enclave: Arc<Enclave>,
}

impl LeaseRequest {
    /// Each status gets at most one lease, so none pile up at a paused enclave.
    fn find_due(enclave: &Arc<Enclave>) -> Option<Self> {
        let state = enclave.state.lock();
        let (_, status) = state.status.as_ref()?;
        let challenge = status.lease_challenge.filter(|&challenge| challenge >= state.lease_renewal_time)?;
        let is_vacant = status.member.record.slots.get(status.slot.index())?.member.is_none();
        let is_ready =
            is_vacant || status.member.prefill.is_none_or(|prefill| prefill.stage >= PrefillStage::Ready);
        let (id, port) = (enclave.label.id, enclave.listen_address.port());
        Some(Self { id, port, is_ready, challenge, enclave: enclave.clone() })
    }

    pub fn grant_lease(&self) {
        let (mut state, challenge) = (self.enclave.state.lock(), self.challenge);
        state.lease_renewal_time = challenge.saturating_add(RENEWAL_INTERVAL);
        self.enclave.send_request(
            &mut state,
            RequestKind::Other,
            &Request::RenewJoinLease { challenge },
            &[],
        );
    }
}

impl Supervisor {
    /// Also asks the candidates whose challenge is old for a new one.
    pub(crate) fn list_lease_requests(&self) -> Vec<LeaseRequest> {
        let mut enclaves = self.shared.monitor.list_enclaves();
        enclaves
            .retain(|enclave| enclave.read_last_status(|status| status.lease_challenge).flatten().is_some());
        for enclave in enclaves.iter().filter(|enclave| !enclave.has_recent_status(MAX_STATUS_AGE)) {
            enclave.request_status();
        }
        enclaves.iter().filter_map(LeaseRequest::find_due).collect()
    }
}
