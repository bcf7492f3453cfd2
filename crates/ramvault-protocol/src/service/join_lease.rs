//! The limit per failure domain beside release 0.3.0, whose enclaves neither tell a domain nor check one.
//!
//! Where the voters cannot check an enclave, it asks to join only while its host knows that its layout is current.
//! Where the enclave cannot be checked, the voters go by their own hosts' layout (`journal/failure-domains.md`).

use std::time::Duration;

use super::Service;
use crate::message::{Body, PrefillRequest};
use crate::{Lease, Peer, PrefillStage, Release, Timestamp};

/// The same as in release 0.3.0, whose daemons also grant leases.
const LEASE_DURATION: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct JoinLease {
    is_supported_by_host: bool,
    lease: Lease,
    /// The lowest release that the host's layout gives a slot of this array.
    layout_release: Release,
}

impl Service {
    /// Under a host that grants no leases, as in a local cluster, the member needs none.
    pub fn set_lease_support(&mut self, is_supported: bool) {
        self.join_lease.is_supported_by_host = is_supported;
    }

    /// Returns whether the member asks to join only during a lease.
    pub fn needs_join_lease(&self) -> bool {
        self.join_lease.is_supported_by_host && self.may_join() && !self.member.is_domain_limit_ensured()
    }

    /// `challenge` is a time before the host checked its layout, so a delayed renewal extends nothing.
    pub fn renew_join_lease(&mut self, now: Timestamp, challenge: Timestamp) {
        self.join_lease.lease =
            self.join_lease.lease.max(Lease::from_challenge(challenge, now, LEASE_DURATION));
    }

    /// Makes a voter ignore the requests of an enclave below `release` that tells no domain.
    pub fn set_layout_release(&mut self, release: Release) {
        self.join_lease.layout_release = release;
    }

    /// Without a lease, a candidate keeps its holds as one that still fills, and a joiner only follows the record.
    pub(super) fn withhold_unleased_request(&self, body: &mut Body) {
        let lacks_lease =
            || self.needs_join_lease() && !self.join_lease.lease.is_valid(self.member.get_time());
        match body {
            Body::Join { .. } if lacks_lease() => *body = Body::GetRecord,
            Body::Prefill(request) if lacks_lease() => {
                request.stage = request.stage.min(PrefillStage::Filling)
            }
            _ => {}
        }
    }

    /// Only a host with an outdated layout starts a release that the layout no longer names.
    pub(super) fn is_outdated_request(&self, from: Peer, body: &Body) -> bool {
        matches!(body, Body::Join { domain: None, .. } | Body::Prefill(PrefillRequest { domain: None, .. }))
            && matches!(from, Peer::Member(sender) if sender.release < self.join_lease.layout_release)
    }
}
