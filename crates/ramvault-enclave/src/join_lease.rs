//! Keeps a candidate from joining on a host that the layout no longer lists.
//!
//! A standby, and a successor that has heard its incumbent, can wait for any time. Voters do not know the layout, so
//! these join only while their host renews a lease. A lease protects the limit per domain, and no rule of the array.

use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{PrefillKind, PrefillStage, Timestamp};

const LEASE_DURATION: Duration = Duration::from_secs(8);

pub(crate) struct JoinLease {
    /// See `Request::Supervise`.
    pub is_supported_by_host: bool,
    pub is_required: bool,
    expiry_time: Timestamp,
}

impl JoinLease {
    /// A successor's assignment counts as its first lease.
    pub fn new(now: Timestamp, prefill: Option<PrefillKind>) -> Self {
        let is_required = prefill == Some(PrefillKind::Standby);
        let expiry_time = if is_required { Timestamp::ZERO } else { now + LEASE_DURATION };
        Self { is_supported_by_host: false, is_required, expiry_time }
    }

    /// `challenge` is the time of a status, so a request that was delayed extends nothing.
    pub fn extend_expiry(&mut self, now: Timestamp, challenge: Timestamp) {
        self.expiry_time = self.expiry_time.max(challenge.min(now) + LEASE_DURATION);
    }

    /// Returns false if `body` must not be sent. Without a lease, a candidate keeps its holds as one that still fills.
    pub fn restrict_message(&self, now: Timestamp, body: &mut Body) -> bool {
        if !(self.is_supported_by_host && self.is_required) || now < self.expiry_time {
            return true;
        }
        if let Body::Prefill(request) = body {
            request.stage = request.stage.min(PrefillStage::Filling);
        }
        !matches!(body, Body::Join { .. })
    }
}

#[cfg(test)]
mod tests {
    use ramvault_protocol::message::PrefillRequest;
    use ramvault_protocol::{Segment, Slot};

    use super::*;

    fn create_lease(kind: PrefillKind) -> JoinLease {
        JoinLease { is_supported_by_host: true, ..JoinLease::new(Timestamp::ZERO, Some(kind)) }
    }

    fn may_join(lease: &JoinLease, now: Timestamp) -> bool {
        let (slot, stage) = (Slot(0), PrefillStage::Promised);
        let mut body = Body::Prefill(PrefillRequest { slot, stage, position: None });
        assert!(lease.restrict_message(now, &mut body));
        let is_sent = lease.restrict_message(
            now,
            &mut Body::Join { slot, replaces: Segment(0), margin: 0, has_seen_exit: false },
        );
        assert_eq!(matches!(body, Body::Prefill(request) if request.stage >= PrefillStage::Ready), is_sent);
        is_sent
    }

    #[test]
    fn the_lease_of_a_standby_starts_at_its_challenge() {
        let (mut lease, now) = (create_lease(PrefillKind::Standby), 2 * LEASE_DURATION);
        assert!(!may_join(&lease, Timestamp::ZERO));
        lease.extend_expiry(now, now - LEASE_DURATION);
        assert!(!may_join(&lease, now));
        lease.extend_expiry(now, Timestamp::MAX);
        assert!(may_join(&lease, now) && !may_join(&lease, now + LEASE_DURATION));
    }

    #[test]
    fn a_successor_that_has_heard_no_incumbent_needs_no_lease() {
        assert!(may_join(&create_lease(PrefillKind::Successor), 2 * LEASE_DURATION));
    }

    #[test]
    fn a_standby_under_an_older_host_needs_no_lease() {
        assert!(may_join(&JoinLease::new(Timestamp::ZERO, Some(PrefillKind::Standby)), LEASE_DURATION));
    }
}
