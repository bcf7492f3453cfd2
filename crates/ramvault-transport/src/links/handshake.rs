//! Takes a link from its first frame to a session, and checks its peer against the arrays' policies.

use std::sync::Arc;

use ramvault_channel::{
    FrameKind, HandshakeError, Initiator, LocalNode, OpenError, Opener, Preamble, Proof, Refusal, Responder,
    Session, TrustRoot, VersionRange, decode_refusal, encode_refusal,
};
use ramvault_protocol::{NodeKey, Release, Timestamp};
use serde::{Deserialize, Serialize};

use super::{CloseCause, Link, Links, Remote, Role, SHARED_SESSION_VERSION};
use crate::record::{Header, kind};
use crate::verifier::{Verification, request_verification};
use crate::{EndpointId, MAX_LANE_COUNT};

/// Each corrupt frame before a session gets an answer, so their number is limited.
const MAX_CORRUPT_HELLOS: u32 = 8;
/// Anyone can replay a `Hello`, and each answer takes memory until it is read. A dialer sends 11 copies at most.
const MAX_WELCOME_COPIES: u32 = 16;

pub(super) enum Phase {
    AwaitingHello {
        corrupt_count: u32,
    },
    AwaitingWelcome(Initiator),
    /// The `Hello` may be a replay until a frame opens.
    AwaitingConfirmation {
        hello: Vec<u8>,
        welcome: Vec<u8>,
        copy_count: u32,
    },
    Established,
}

/// The application data of a shared session's handshake.
#[derive(Serialize, Deserialize)]
struct SessionOptions {
    lane_count: u8,
    is_bulk: bool,
}

impl SessionOptions {
    fn decode(bytes: &[u8]) -> Result<Self, Refusal> {
        let options = postcard::from_bytes::<Self>(bytes).ok();
        let is_valid =
            |options: &Self| options.lane_count.is_power_of_two() && options.lane_count <= MAX_LANE_COUNT;
        options.filter(is_valid).ok_or(Refusal::MalformedFrame)
    }

    fn encode(&self) -> Vec<u8> {
        postcard::to_vec(self).expect("the options are serializable")
    }
}

enum ProofCheck {
    Client(Result<(), Refusal>),
    Enclave(Verification),
}

/// The other side of a link.
pub(super) struct SessionPeer {
    pub(super) key: NodeKey,
    /// This side's static key.
    pub(super) local_key: NodeKey,
    pub(super) version: u16,
    /// The peer that a handshake of protocol version 5 has verified.
    pub(super) version_5_remote: Option<Remote>,
    proof: Proof,
    opener: Opener,
    /// A result lasts for the session, which the evidence's expiry does not end.
    checks: Vec<(TrustRoot, ProofCheck)>,
}

impl ProofCheck {
    /// Returns the release of an enclave, once it is known.
    fn get_result(&self) -> Option<Result<Option<Release>, Refusal>> {
        Some(match self {
            Self::Client(result) => result.clone().map(|()| None),
            Self::Enclave(verification) => {
                verification.get()?.clone().map(|attestation| Some(attestation.release))
            }
        })
    }
}

impl Link {
    /// Returns the key of a `Hello` whose proof is valid. It may be a replay until the session is established.
    pub(super) fn get_claimed_key(&self) -> Option<NodeKey> {
        let peer = self.peer.as_ref()?;
        let has_valid_proof = peer.checks.iter().any(|(_, check)| matches!(check.get_result(), Some(Ok(_))));
        (has_valid_proof || peer.version_5_remote.is_some()).then_some(peer.key)
    }

    /// Returns the peer, once it has shown that it holds its key.
    pub(super) fn get_established_peer(&self) -> Option<&SessionPeer> {
        self.peer.as_ref().filter(|_| matches!(self.phase, Phase::Established))
    }

    pub(super) fn is_peer_enclave(&self) -> bool {
        self.dial_address.is_some()
            || self.peer.as_ref().is_some_and(|peer| peer.proof.get_evidence().is_some())
    }

    pub(super) fn install_session(
        &mut self,
        session: Session,
        local_key: NodeKey,
        version_5_remote: Option<Remote>,
    ) {
        let Session { key, proof, version, sealer, opener, .. } = session;
        self.sender.set_sealer(sealer, version);
        self.peer = Some(SessionPeer {
            key,
            local_key,
            version,
            version_5_remote,
            proof,
            opener,
            checks: Vec::new(),
        });
    }

    /// Queues a copy of the `Hello`, or a probe.
    pub(super) fn queue_retry(&mut self) {
        match &self.phase {
            // Bytes that are still queued will do the same job when they leave.
            Phase::AwaitingWelcome(initiator) if !self.sender.has_output() => {
                self.sender.queue_cleartext(initiator.get_hello());
            }
            Phase::Established => {
                let kind =
                    if matches!(self.role, Role::Version5(_)) { kind::HINT_REQUEST } else { kind::PING };
                self.sender.queue_record(Header::for_session(kind), |_| Some(&[]));
            }
            _ => {}
        }
    }
}

impl Links {
    /// Returns the node of shared sessions. An enclave without evidence for a key of its own uses that of its first
    /// member, with which a dedicated enclave ends.
    pub(super) fn get_session_node(&self) -> Result<Arc<LocalNode>, Refusal> {
        let find_member_node =
            || self.admissions.iter().flatten().find_map(|admission| admission.version_5_node.clone());
        self.node.clone().or_else(find_member_node).ok_or(Refusal::NoMember)
    }

    /// Returns the first message of a shared session that `endpoint` needs.
    pub(super) fn create_initiator(&self, endpoint: EndpointId, is_bulk: bool) -> Initiator {
        let admission = self.get_admission(endpoint);
        let preamble = Preamble {
            versions: VersionRange { min: self.versions.min.max(SHARED_SESSION_VERSION), ..self.versions },
            dialer_slot: admission.member.as_ref().map(|member| member.slot),
            array_id: admission.policy.get_array_id(),
        };
        let options = SessionOptions { lane_count: self.lane_count, is_bulk };
        let node = self.get_session_node().expect("`add_endpoint` requires evidence");
        Initiator::start(&node, preamble, &options.encode())
    }

    pub(super) fn handle_frame(&mut self, now: Timestamp, index: usize, frame: &mut [u8]) {
        let Some(link) = &mut self.links[index] else { return };
        let result = match (FrameKind::decode(frame), &mut link.phase) {
            (Some(FrameKind::Sealed), Phase::Established | Phase::AwaitingConfirmation { .. }) => {
                return self.handle_sealed(now, index, frame);
            }
            (Some(FrameKind::Refusal), Phase::AwaitingWelcome(_) | Phase::AwaitingConfirmation { .. }) => {
                match decode_refusal(frame) {
                    // The listener got a corrupt copy of the `Hello` and waits for the next one.
                    Some(Refusal::MalformedFrame) | None => Err(HandshakeError::Corrupt),
                    Some(refusal) => return self.handle_refusal(now, index, refusal),
                }
            }
            (_, Phase::AwaitingHello { .. }) => self.handle_hello(index, frame),
            (_, Phase::AwaitingWelcome(_)) => self.handle_welcome(now, index, frame),
            (_, Phase::AwaitingConfirmation { hello, welcome, copy_count })
                if frame == &hello[..] && *copy_count < MAX_WELCOME_COPIES =>
            {
                *copy_count += 1;
                return link.sender.queue_cleartext(welcome);
            }
            // Late copies of handshake frames.
            (Some(FrameKind::Hello | FrameKind::Welcome | FrameKind::Refusal), Phase::Established) => return,
            (_, Phase::Established) if link.liveness.is_authenticated() => {
                return self.counters.tampered_count += 1;
            }
            _ => Err(HandshakeError::Corrupt),
        };
        match result {
            Ok(()) => {}
            Err(HandshakeError::Corrupt) => self.handle_corrupt_frame(now, index),
            Err(HandshakeError::Refused(refusal)) => self.refuse_link(now, index, refusal),
        }
    }

    fn handle_corrupt_frame(&mut self, now: Timestamp, index: usize) {
        let link = self.get_link(index);
        if let Phase::AwaitingHello { corrupt_count } = &mut link.phase {
            if *corrupt_count == MAX_CORRUPT_HELLOS {
                return self.refuse_link(now, index, Refusal::MalformedFrame);
            }
            *corrupt_count += 1;
            link.sender.queue_cleartext(&encode_refusal(&Refusal::MalformedFrame));
        }
        self.counters.unauthenticated_frame_count += 1;
    }

    /// Tells the peer the cause, and closes the link.
    pub(super) fn refuse_link(&mut self, now: Timestamp, index: usize, refusal: Refusal) {
        self.get_link(index).sender.queue_cleartext(&encode_refusal(&refusal));
        let _ = self.get_link(index).sender.write_queued();
        self.close_refused_link(now, index, refusal);
    }

    fn handle_refusal(&mut self, now: Timestamp, index: usize, refusal: Refusal) {
        if let Refusal::UnsupportedVersion { supported, .. } = &refusal
            && supported.max < SHARED_SESSION_VERSION
        {
            self.fall_back_to_version_5(now, index);
        }
        self.close_refused_link(now, index, refusal);
    }

    fn close_refused_link(&mut self, now: Timestamp, index: usize, refusal: Refusal) {
        let link = self.get_link(index);
        let (is_accepted, array_id) = (link.dial_address.is_none(), link.lane_array_id);
        let endpoint = self.endpoint_ids.get(&array_id).copied().or_else(|| self.find_first_endpoint());
        if let Some(endpoint) = endpoint.filter(|_| is_accepted) {
            self.get_admission_mut(endpoint).record_inbound_refusal(&refusal);
        }
        self.close_link(now, index, CloseCause::Refused(refusal));
    }

    fn handle_hello(&mut self, index: usize, frame: &[u8]) -> Result<(), HandshakeError> {
        let preamble = Responder::read_preamble(frame)?;
        self.get_link(index).lane_array_id = preamble.array_id;
        let first_endpoint = self.find_first_endpoint().ok_or(Refusal::NoMember);
        let endpoint = self.endpoint_ids.get(&preamble.array_id).copied();
        let mut offered_endpoint = None;
        let welcome = if preamble.versions.min < SHARED_SESSION_VERSION {
            self.accept_version_5_hello(index, endpoint.map_or(first_endpoint, Ok)?, preamble, frame)?
        } else {
            let node = self.get_session_node()?;
            let local_options = SessionOptions { lane_count: self.lane_count, is_bulk: false };
            let (session, welcome) =
                Responder::read_hello(&node, frame)?.write_welcome(&local_options.encode())?;
            let (options, link) = (SessionOptions::decode(&session.application_data)?, self.get_link(index));
            link.lane_count = link.lane_count.max(options.lane_count);
            link.role = if options.is_bulk { Role::Bulk { primary: None } } else { Role::PRIMARY };
            link.install_session(session, node.get_key(), None);
            // The check runs during the round trip, and protects the link from eviction.
            match endpoint {
                Some(endpoint) if self.check_peer(index, endpoint) == Some(Ok(None)) => {
                    offered_endpoint = Some(endpoint).filter(|_| !options.is_bulk);
                }
                None if self.is_foreign_client(index) => {
                    let actual = self.get_admission(first_endpoint?).policy.get_array_id();
                    return Err(Refusal::WrongArray { expected: preamble.array_id, actual }.into());
                }
                _ => {}
            }
            welcome
        };
        let link = self.get_link(index);
        link.sender.queue_cleartext(&welcome);
        link.phase = Phase::AwaitingConfirmation { hello: frame.to_vec(), welcome, copy_count: 0 };
        offered_endpoint.inspect(|&endpoint| self.offer_channel(index, endpoint));
        Ok(())
    }

    /// Returns whether the peer is a client that no array here admits. It would otherwise report only that this
    /// enclave's evidence is invalid. One of several lanes cannot tell, and its refusal would end the others' dials.
    fn is_foreign_client(&mut self, index: usize) -> bool {
        self.lane_count == 1
            && !self.get_link(index).is_peer_enclave()
            && !(0..self.admissions.len())
                .any(|id| matches!(self.check_peer(index, EndpointId(id)), Some(Ok(_))))
    }

    fn handle_welcome(&mut self, now: Timestamp, index: usize, frame: &[u8]) -> Result<(), HandshakeError> {
        if let Role::Version5(endpoint) = self.get_link(index).role {
            self.accept_version_5_welcome(index, endpoint, frame)?;
        } else {
            let (local_key, link) = (self.get_session_node()?.get_key(), self.get_link(index));
            let Phase::AwaitingWelcome(initiator) = &mut link.phase else { return Ok(()) };
            let session = initiator.read_welcome(frame)?;
            link.lane_count = SessionOptions::decode(&session.application_data)?.lane_count;
            link.install_session(session, local_key, None);
        }
        let link = self.links[index].as_mut().expect("the link is open");
        (link.phase, link.lane_count) = (Phase::Established, link.lane_count.max(self.lane_count));
        link.liveness.record_answer(now, self.is_enclave.then_some(&mut self.peer_delay));
        link.liveness.expect_answer(now);
        if !self.is_enclave {
            link.queue_source_address();
        }
        self.use_dialed_link(now, index);
        Ok(())
    }

    fn handle_sealed(&mut self, now: Timestamp, index: usize, frame: &mut [u8]) {
        let Some(link) = &mut self.links[index] else { return };
        let Some(peer) = &mut link.peer else { return };
        let payload = match peer.opener.open_frame(frame) {
            Ok(payload) => payload,
            Err(_) if !link.liveness.is_authenticated() => {
                return self.counters.unauthenticated_frame_count += 1;
            }
            Err(OpenError::Tampered) => return self.counters.tampered_count += 1,
            Err(OpenError::Replayed) => return self.counters.replayed_count += 1,
        };
        let (is_between_enclaves, was_authenticated) =
            (self.is_enclave && link.is_peer_enclave(), link.liveness.is_authenticated());
        // Anyone can start a session, so only a verified peer may slow the timers.
        let has_sample = is_between_enclaves && (was_authenticated || link.get_claimed_key().is_some());
        link.liveness.record_answer(now, has_sample.then_some(&mut self.peer_delay));
        link.resume_paused_client();
        if !matches!(link.phase, Phase::Established) {
            link.phase = Phase::Established;
            match link.role {
                Role::Version5(endpoint) => self.confirm_version_5_session(now, index, endpoint),
                Role::Bulk { .. } => self.attach_bulk_link(now, index),
                Role::Primary { .. } => {}
            }
        }
        self.handle_payload(now, index, payload, was_authenticated);
    }

    /// Checks the link's peer against the policy of `endpoint`, and returns an enclave's release. Returns `None`
    /// while its evidence is being verified; `resume_channels` follows then.
    pub(super) fn check_peer(
        &mut self,
        index: usize,
        endpoint: EndpointId,
    ) -> Option<Result<Option<Release>, Refusal>> {
        let policy = &self.admissions[endpoint.0].as_ref()?.policy;
        let (peer, root) = (self.links[index].as_mut()?.peer.as_mut()?, policy.get_trust_root());
        let is_reusable = |(other, check): &(TrustRoot, ProofCheck)| match check {
            ProofCheck::Client(_) => other.credential_key == root.credential_key,
            // Volumes differ in `credential_key`, and the evidence may have expired before a later one is added.
            ProofCheck::Enclave(_) => {
                (other.platform_key, other.release_key) == (root.platform_key, root.release_key)
            }
        };
        let position = peer.checks.iter().position(is_reusable).unwrap_or_else(|| {
            let check = match peer.proof.get_evidence().zip(self.verifier_signal.as_ref()) {
                None => ProofCheck::Client(root.verify_client(peer.key, &peer.proof)),
                Some((evidence, signal)) => {
                    let (verification, is_new) = request_verification(root, peer.key, evidence, signal);
                    self.counters.verification_count += u64::from(is_new);
                    ProofCheck::Enclave(verification)
                }
            };
            peer.checks.push((*root, check));
            peer.checks.len() - 1
        });
        let Some(result) = peer.checks[position].1.get_result() else {
            if !self.verifying_links.contains(&index) {
                self.verifying_links.push(index);
            }
            return None;
        };
        Some(result.and_then(|release| {
            let Some(release) = release else { return Ok(None) };
            policy.check_release(release)?;
            let offered = VersionRange { min: peer.version, max: peer.version };
            let refusal = Refusal::UnsupportedVersion { offered, supported: self.versions };
            policy.admits_member_version(peer.version).then_some(Some(release)).ok_or(refusal)
        }))
    }

    /// Lists the link in `verifying_links` again if any of its checks is still running.
    pub(super) fn await_checks(&mut self, index: usize) {
        let peer = self.links[index].as_ref().and_then(|link| link.peer.as_ref());
        if peer.is_some_and(|peer| peer.checks.iter().any(|(_, check)| check.get_result().is_none())) {
            self.verifying_links.push(index);
        }
    }
}
