//! Asks the cache array periodically whether this signer still owns the volume, while a caller waits in
//! `Volume::wait_fenced`. Members tell a fenced signer only in answer to a request.

use std::sync::Arc;
use std::time::Duration;

use futures_channel::oneshot;
use ramvault_protocol::Timestamp;
use ramvault_protocol::volume::VolumeStatus;

use super::Driver;
use super::call::Input;
use super::owner::Owner;
use crate::{Error, Overload};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const MAX_WAITER_COUNT: usize = 64;

struct Waiter {
    start_time: Timestamp,
    timeout: Duration,
    sender: oneshot::Sender<Error>,
}

impl Waiter {
    /// It counts from the open check and not from the last answer, so a pause of this process between checks is no timeout.
    fn get_deadline(&self, check_time: Timestamp) -> Timestamp {
        self.start_time.max(check_time).saturating_add(self.timeout)
    }
}

#[derive(Default)]
pub(super) struct OwnershipWatch {
    waiters: Vec<Waiter>,
    /// When the last check was requested.
    check_time: Timestamp,
    /// The token of that check, until it is confirmed.
    open_token: Option<u64>,
    /// When the volume thread last ran with a waiter.
    run_time: Timestamp,
}

impl OwnershipWatch {
    pub fn get_deadline(&self) -> Option<Timestamp> {
        let deadline = self.waiters.iter().map(|waiter| waiter.get_deadline(self.check_time)).min()?;
        Some(match self.open_token {
            Some(_) => deadline.min(self.run_time + CHECK_INTERVAL),
            None => self.check_time + CHECK_INTERVAL,
        })
    }

    /// Excludes a pause of this process from the open check's timeouts, because the answers may wait in the sockets.
    fn record_run(&mut self, now: Timestamp) {
        let pause = now.saturating_sub(std::mem::replace(&mut self.run_time, now));
        if self.open_token.is_some() && pause > 2 * CHECK_INTERVAL {
            self.check_time += pause;
            self.waiters.iter_mut().for_each(|waiter| waiter.start_time = now.min(waiter.start_time + pause));
        }
    }
}

impl Driver {
    pub async fn wait_fenced(mut self: Arc<Self>, timeout: Duration) -> Error {
        loop {
            let (sender, receiver) = oneshot::channel();
            self.send_input(Input::WaitFenced { timeout, sender });
            // A volume thread that has exited or handed over drops `sender`.
            match (receiver.await, self.successor.get()) {
                (Ok(error), _) => return error,
                (Err(_), Some(successor)) => self = Arc::clone(successor),
                (Err(_), None) => return self.create_closed_error(),
            }
        }
    }
}

impl Owner {
    pub fn add_fence_waiter(&mut self, now: Timestamp, timeout: Duration, sender: oneshot::Sender<Error>) {
        let waiters = &mut self.ownership.waiters;
        waiters.retain(|waiter| !waiter.sender.is_canceled());
        if waiters.len() < MAX_WAITER_COUNT {
            waiters.push(Waiter { start_time: now, timeout, sender });
        } else {
            drop(
                sender
                    .send(Error::Overloaded { cause: Overload::OpenOperations { limit: MAX_WAITER_COUNT } }),
            );
        }
    }

    /// Requests the next check when it is due, and answers the waiters after a failure or their timeout.
    pub fn check_ownership(&mut self, now: Timestamp) {
        let watch = &mut self.ownership;
        if watch.waiters.is_empty() {
            return;
        }
        // They continue with the successor, because the wipe of this volume can outlast their timeouts.
        if self.driver.successor.get().is_some() {
            return watch.waiters.clear();
        }
        watch.record_run(now);
        // A cutover retires this volume before its successor takes the calls.
        if let VolumeStatus::Failed(error) = self.volume.get_status()
            && !self.volume.is_holding_calls()
        {
            return watch.waiters.drain(..).for_each(|waiter| drop(waiter.sender.send(error.clone().into())));
        }
        watch.open_token.take_if(|token| self.volume.is_ownership_confirmed(*token));
        if watch.get_deadline().is_some_and(|deadline| now < deadline) {
            return;
        }
        if watch.open_token.is_none() {
            watch.waiters.retain(|waiter| !waiter.sender.is_canceled());
            (watch.check_time, watch.open_token) = (now, Some(self.volume.request_ownership_check(now)));
            return;
        }
        let is_expired = |waiter: &mut Waiter| waiter.get_deadline(watch.check_time) <= now;
        for waiter in Vec::from_iter(watch.waiters.extract_if(.., is_expired)) {
            let error = self.volume.explain_ownership_timeout(waiter.timeout);
            drop(waiter.sender.send(self.explain_error(error.into())));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_of_the_process_does_not_count_toward_an_open_check() {
        let (start_time, timeout) = (Timestamp::ZERO, Duration::from_secs(1));
        let waiters = vec![Waiter { start_time, timeout, sender: oneshot::channel().0 }];
        let mut watch = OwnershipWatch { waiters, open_token: Some(1), ..OwnershipWatch::default() };
        watch.record_run(watch.get_deadline().unwrap());
        assert_eq!(watch.waiters[0].get_deadline(watch.check_time), timeout);
        let pause = Duration::from_secs(5);
        watch.record_run(watch.run_time + pause);
        assert_eq!(watch.waiters[0].get_deadline(watch.check_time), timeout + pause);
    }
}
