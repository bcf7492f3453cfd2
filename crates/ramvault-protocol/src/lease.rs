//! A request or a claim that ends by itself unless its sender renews it.

use std::ops::Add;
use std::time::Duration;

use crate::Timestamp;

/// Only the clock of the process that has the lease decides when it ends. `Time` is `Instant` in a host.
/// The greater of two leases ends later, and the default one has ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lease<Time = Timestamp> {
    expiry_time: Time,
}

impl<Time: Copy + Ord + Add<Duration, Output = Time>> Lease<Time> {
    pub fn new(start_time: Time, lifetime: Duration) -> Self {
        Self { expiry_time: start_time + lifetime }
    }

    /// Starts at `challenge`, a time of this clock that the request has echoed, so that a delayed request is not
    /// fresh on arrival. A `challenge` after `now` gains nothing.
    pub fn from_challenge(challenge: Time, now: Time, lifetime: Duration) -> Self {
        Self::new(challenge.min(now), lifetime)
    }

    pub fn is_valid(self, now: Time) -> bool {
        now < self.expiry_time
    }

    pub fn expiry_time(self) -> Time {
        self.expiry_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFETIME: Duration = Duration::from_secs(3);

    #[test]
    fn a_lease_is_invalid_from_its_expiry_time_on() {
        let lease = Lease::new(Timestamp::from_secs(1), LIFETIME);
        assert_eq!(
            [1, 3, 4, 5].map(|now| lease.is_valid(Timestamp::from_secs(now))),
            [true, true, false, false]
        );
        assert!(!Lease::default().is_valid(Timestamp::ZERO));
    }

    #[test]
    fn a_challenge_can_only_shorten_a_lease() {
        let create_lease =
            |time| Lease::from_challenge(Timestamp::from_secs(time), Timestamp::from_secs(10), LIFETIME);
        assert_eq!(
            [8, 10, 99].map(|challenge| create_lease(challenge).expiry_time().as_secs()),
            [11, 13, 13]
        );
    }
}
