//! Sessions with peers of protocol version 5. Such a link is one channel, between two members' or a client's keys.
//!
//! A dialer tries a shared session first, and falls back when it is refused. The host can forge that refusal. But
//! the second `Hello` also offers the later versions, which the handshake authenticates, and a listener that has one
//! of them refuses it. So two nodes that could share a session never get one of version 5.

use std::sync::Arc;

use ramvault_channel::{HandshakeError, Initiator, LocalNode, Preamble, Refusal, VersionRange, verify_hello};
use ramvault_protocol::{Peer, Slot, Timestamp};

use super::handshake::Phase;
use super::{CloseCause, Links, Remote, Role, SHARED_SESSION_VERSION};
use crate::EndpointId;
use crate::record::ChannelId;

const VERSION: u16 = 5;

fn create_remote(peer: Peer, slot: Option<Slot>, application_data: &[u8]) -> Remote {
    let advertised_address = str::from_utf8(application_data).ok().and_then(|text| text.parse().ok());
    Remote { peer, slot, version: VERSION, advertised_address }
}

impl Links {
    /// Returns the node and the application data of the endpoint's handshakes, if it can have any.
    fn get_version_5_identity(&self, endpoint: EndpointId) -> Option<(Arc<LocalNode>, String)> {
        let admission = self.get_admission(endpoint);
        let address = admission.member.as_ref().map(|member| member.advertised_address.to_string());
        Some((admission.version_5_node.clone()?, address.unwrap_or_default()))
    }

    /// Gives each dial of a refused link a link of its own. The others stay, and end with that link.
    pub(super) fn fall_back_to_version_5(&mut self, now: Timestamp, index: usize) {
        let link = self.get_link(index);
        if matches!(link.role, Role::Primary { .. }) {
            for dial in link.channels.clone() {
                self.dial_version_5(now, dial);
            }
        }
    }

    /// Returns false if the endpoint has no sessions of version 5.
    pub(super) fn dial_version_5(&mut self, now: Timestamp, dial: ChannelId) -> bool {
        let Some((endpoint, address)) = self.channels.get_dial(dial) else { return false };
        let policy = &self.get_admission(endpoint).policy;
        let identity =
            self.get_version_5_identity(endpoint).filter(|_| policy.admits_member_version(VERSION));
        let Some((node, application_data)) = identity else { return false };
        let initiator = Initiator::new(&node, policy, application_data.as_bytes());
        let result = self.connect_link(now, &address, endpoint, Role::Version5(endpoint), |_| initiator);
        self.move_dial(now, dial, result);
        true
    }

    pub(super) fn accept_version_5_welcome(
        &mut self,
        index: usize,
        endpoint: EndpointId,
        frame: &[u8],
    ) -> Result<(), HandshakeError> {
        let (node, _) = self.get_version_5_identity(endpoint).ok_or(Refusal::MalformedFrame)?;
        let (Some(link), Some(admission)) = (&mut self.links[index], &mut self.admissions[endpoint.0]) else {
            return Err(Refusal::NoMember.into());
        };
        let Phase::AwaitingWelcome(initiator) = &mut link.phase else { return Ok(()) };
        let verified = initiator.accept_welcome(&node, &mut admission.policy, frame)?;
        if verified.session.version != VERSION {
            return Err(Refusal::MalformedFrame.into());
        }
        let remote = create_remote(verified.peer, verified.slot, &verified.session.application_data);
        link.install_session(verified.session, node.get_key(), Some(remote));
        Ok(())
    }

    /// Returns the `Welcome`. The array and the proof are checked first, because the refusal of a wrong credential
    /// tells `down` that a member of that array lives.
    pub(super) fn accept_version_5_hello(
        &mut self,
        index: usize,
        endpoint: EndpointId,
        preamble: Preamble,
        frame: &[u8],
    ) -> Result<Vec<u8>, HandshakeError> {
        let identity = self.get_version_5_identity(endpoint);
        let node =
            identity.as_ref().map_or_else(|| self.get_session_node(), |(node, _)| Ok(Arc::clone(node)))?;
        let (peer, responder) = verify_hello(&node, &mut self.get_admission_mut(endpoint).policy, frame)?;
        let is_downgrade = self.versions.negotiate_version(preamble.versions) != Some(VERSION);
        let Some((_, application_data)) = identity.filter(|_| !is_downgrade) else {
            let supported = VersionRange { min: SHARED_SESSION_VERSION, ..self.versions };
            return Err(Refusal::UnsupportedVersion { offered: preamble.versions, supported }.into());
        };
        let (session, welcome) = responder.write_welcome(application_data.as_bytes())?;
        let remote = create_remote(peer, preamble.dialer_slot, &session.application_data);
        let link = self.get_link(index);
        link.role = Role::Version5(endpoint);
        link.install_session(session, node.get_key(), Some(remote));
        Ok(welcome)
    }

    pub(super) fn confirm_version_5_session(&mut self, now: Timestamp, index: usize, endpoint: EndpointId) {
        let remote = self.get_link(index).peer.as_ref().and_then(|peer| peer.version_5_remote.clone());
        // The minimums may have risen since the `Hello`.
        match remote.filter(|remote| self.get_admission(endpoint).policy.admits_session(remote.peer, VERSION))
        {
            Some(remote) => _ = self.add_open_channel(now, index, endpoint, ChannelId::NONE, remote),
            None => self.close_link(now, index, CloseCause::Closed),
        }
    }
}
