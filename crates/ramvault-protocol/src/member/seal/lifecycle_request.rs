//! A member's side of a lifecycle change, which only the owner can ask for.

use std::time::Duration;

use crate::member::Member;
use crate::message::{Body, ChangeLifecycle};
use crate::{Destination, Lease, Lifecycle, LifecycleHistory, NodeKey, Record};

/// The owner repeats its request with a newer challenge at least once a second, so an older one was given up.
const REQUEST_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) struct LifecycleRequest {
    pub lifecycle: Lifecycle,
    lease: Lease,
}

impl Member {
    /// The request ends with the segment, so a replay or a later owner never inherits it. The `challenge` also dates
    /// one that the host delayed, or that waited in a socket while this member was paused.
    pub(in crate::member) fn handle_lifecycle_request(
        &mut self,
        ChangeLifecycle { lifecycle, challenge }: ChangeLifecycle,
    ) {
        self.expire_lifecycle_request();
        let Some(challenge) = challenge else { return };
        let lease = Lease::from_challenge(challenge, self.now, REQUEST_LIFETIME);
        if !self.record.lifecycle.can_change_to(lifecycle, self.record.format) {
            self.counters.refused_messages += 1;
        } else if self
            .seal
            .reasons
            .lifecycle
            .map_or(lease.is_valid(self.now), |pending| pending.lease < lease)
            && self.seal.reasons.lifecycle.replace(LifecycleRequest { lifecycle, lease }).is_none()
        {
            self.add_request();
        }
    }

    pub(super) fn expire_lifecycle_request(&mut self) {
        self.seal.reasons.lifecycle.take_if(|request| !request.lease.is_valid(self.now));
    }

    /// A new owner wins: it was promised the old lifecycle, and its writes would outdate a copy.
    pub(super) fn apply_lifecycle_request(&mut self, record: &mut Record) {
        self.expire_lifecycle_request();
        if let Some(request) = self.seal.reasons.lifecycle.filter(|_| record.owner == self.record.owner) {
            record.lifecycle = request.lifecycle;
            record.history = match (self.record.lifecycle, request.lifecycle) {
                (Lifecycle::Importing { source }, Lifecycle::Active) => {
                    LifecycleHistory::ImportFinished { source }
                }
                _ => LifecycleHistory::Unknown,
            };
        }
    }

    /// A sealed member stays silent, because the next record may have the lifecycle that `key` asks for.
    pub(super) fn refuse_attach(&mut self, key: NodeKey) {
        if self.is_voter() && !self.is_sealed() {
            self.send(Destination::Node(key), Body::WrongLifecycle);
        }
    }
}
