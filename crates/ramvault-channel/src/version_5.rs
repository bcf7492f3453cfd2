//! The handshake of protocol version 5: a session belongs to one array, and a member's own key is its static key.

use ramvault_protocol::{Peer, Slot};

use crate::{
    ArrayPolicy, HandshakeError, Initiator, LocalNode, Preamble, Refusal, Responder, Session, VersionRange,
};

/// A session whose peer one array admits.
pub struct VerifiedSession {
    pub peer: Peer,
    /// The slot that the peer was assigned, or `None` for a client. It does not imply membership.
    pub slot: Option<Slot>,
    pub session: Session,
}

impl VerifiedSession {
    fn new(peer: Peer, session: Session) -> Self {
        Self { peer, slot: session.proof.get_slot(), session }
    }
}

impl Initiator {
    /// Starts a handshake for the array of `policy`. It offers all versions of `node`, so that a listener with a
    /// later one can tell that the dialer was made to fall back.
    pub fn new(node: &LocalNode, policy: &ArrayPolicy, application_data: &[u8]) -> Self {
        let preamble =
            Preamble { versions: node.versions, dialer_slot: node.get_slot(), array_id: policy.array_id };
        Self::start(node, preamble, application_data)
    }

    /// Like [`read_welcome`](Self::read_welcome), and checks the listener against `policy`.
    pub fn accept_welcome(
        &mut self,
        node: &LocalNode,
        policy: &mut ArrayPolicy,
        frame: &[u8],
    ) -> Result<VerifiedSession, HandshakeError> {
        let session = self.read_welcome(frame)?;
        let (peer, version) = (policy.verify_proof(session.key, &session.proof)?, session.version);
        check_version(node, policy, peer, version, VersionRange { min: version, max: version })?;
        Ok(VerifiedSession::new(peer, session))
    }
}

/// Checks a `Hello` against `policy`, without answering it.
pub fn verify_hello<'a>(
    node: &'a LocalNode,
    policy: &mut ArrayPolicy,
    frame: &[u8],
) -> Result<(Peer, Responder<'a>), HandshakeError> {
    let responder = Responder::read_hello(node, frame)?;
    let preamble = responder.preamble;
    if preamble.array_id != policy.array_id {
        return Err(Refusal::WrongArray { expected: preamble.array_id, actual: policy.array_id }.into());
    }
    if responder.get_proof().get_slot() != preamble.dialer_slot {
        return Err(Refusal::MalformedFrame.into());
    }
    let peer = policy.verify_proof(responder.key, responder.get_proof())?;
    check_version(node, policy, peer, responder.version, preamble.versions)?;
    Ok((peer, responder))
}

/// Answers a `Hello` that `policy` admits. Returns what [`Responder::write_welcome`] does.
pub fn accept_hello(
    node: &LocalNode,
    policy: &mut ArrayPolicy,
    application_data: &[u8],
    frame: &[u8],
) -> Result<(VerifiedSession, Vec<u8>), HandshakeError> {
    let (peer, responder) = verify_hello(node, policy, frame)?;
    let (session, welcome) = responder.write_welcome(application_data)?;
    Ok((VerifiedSession::new(peer, session), welcome))
}

/// Refuses a peer whose session's `version` is below the minimum of `policy`, whichever side has dialed.
fn check_version(
    node: &LocalNode,
    policy: &ArrayPolicy,
    peer: Peer,
    version: u16,
    offered: VersionRange,
) -> Result<(), Refusal> {
    let supported = VersionRange { min: policy.min_member_version, ..node.versions };
    policy
        .admits_session(peer, version)
        .then_some(())
        .ok_or(Refusal::UnsupportedVersion { offered, supported })
}
