//! Where an enclave listens. A shared successor starts at the host's spare address, and moves to the primary one
//! once its predecessor has exited.

use std::net::SocketAddr;

use ramvault_enclave::control::Request;
use ramvault_transport::Address;

use super::connection::RequestKind;
use super::{Enclave, State};
use crate::PortReservation;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::supervisor) struct SpareAddress {
    pub listen_address: SocketAddr,
    pub advertised_address: SocketAddr,
}

/// Where a new enclave listens first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::supervisor) enum Listener {
    Primary,
    /// Any port: a dedicated successor dials all its peers, and takes the primary address by itself.
    Ephemeral,
    Spare(SocketAddr),
}

/// Both are absent until an adopted enclave answers, or `detect_spare_listener` finds one.
#[derive(Default)]
pub(super) struct Listeners {
    primary: Option<SocketAddr>,
    spare: Option<SocketAddr>,
}

impl Listeners {
    pub fn has_primary_address(&self) -> bool {
        self.primary.is_some()
    }

    pub fn has_spare_address(&self) -> bool {
        self.spare.is_some()
    }

    pub fn is_only_at_spare_address(&self) -> bool {
        self.spare.is_some() && self.primary.is_none()
    }

    pub fn record_address(&mut self, address: &Address, primary_port: u16) {
        let Some(address) = address.as_tcp() else { return };
        *(if address.port() == primary_port { &mut self.primary } else { &mut self.spare }) = Some(address);
    }

    pub fn record_closed_spare(&mut self) {
        self.spare = None;
    }
}

impl Enclave {
    pub(super) fn open_first_listener(&self, state: &mut State, listener: Listener) {
        let address = match listener {
            Listener::Primary => *state.listeners.primary.insert(self.primary_address),
            Listener::Ephemeral => SocketAddr::new(self.primary_address.ip(), 0),
            Listener::Spare(address) => *state.listeners.spare.insert(address),
        };
        self.send_request(state, RequestKind::Boot, &Request::Listen(address.into()));
    }

    /// Records `spare_address` for an adopted enclave that hangs before its first answer, if its primary port is free.
    pub(in crate::supervisor) fn detect_spare_listener(&self, spare_address: SocketAddr) {
        let mut state = self.state.lock();
        if !state.has_member_list
            && state.is_unresponsive
            && !state.listeners.has_spare_address()
            && PortReservation::reserve_address(self.primary_address).is_ok()
        {
            state.listeners.spare = Some(spare_address);
        }
    }

    /// Takes the next step from the spare address to the primary one, which others dial as `advertised_address`.
    /// The step depends only on the enclave's listeners, so a later host continues it.
    pub(in crate::supervisor) fn move_to_primary_address(&self, advertised_address: SocketAddr) {
        let mut state = self.state.lock();
        let Some(spare_address) = state.listeners.spare else { return };
        let is_pending = |kind| state.connection.count_pending(kind) > 0;
        if is_pending(RequestKind::ListenAtPrimary) || is_pending(RequestKind::CloseSpare) {
            return;
        }
        if !state.listeners.has_primary_address() {
            let request = Request::Listen(self.primary_address.into());
            self.send_request(&mut state, RequestKind::ListenAtPrimary, &request);
        } else if self.send_request(
            &mut state,
            RequestKind::Other,
            &Request::Advertise(advertised_address.into()),
        ) {
            self.send_request(
                &mut state,
                RequestKind::CloseSpare,
                &Request::CloseListener(spare_address.into()),
            );
        }
    }
}
