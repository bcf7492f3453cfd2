//! When a slot is due for a standby, and when it may return.

use std::collections::BTreeMap;
use std::time::Duration;

use ramvault_protocol::Timestamp;

use super::HostView;
use super::array_view::Holder;
use crate::{MESSAGE_LIFETIME, Stage};

/// A host that was drained may be silent for this many grace periods, so that its machine can reboot.
const REBOOT_GRACE_PERIOD_COUNT: u32 = 20;
/// How long a slot's own host must have a filled enclave before the slot returns to it.
const RETURN_DELAY: Duration = Duration::from_secs(2);
/// An order and its result each take up to `MESSAGE_LIFETIME`. Another host is asked after that.
pub(super) const ORDER_TIMEOUT: Duration = MESSAGE_LIFETIME.saturating_mul(2);

pub(super) struct SlotTimer {
    /// When the slot was last known to work, or its grace period began anew.
    up_time: Timestamp,
    is_down: bool,
    /// The result of the last survey since a host reported the slot's member. Surveys pause, so this outlasts one.
    pub last_survey_result: Option<bool>,
    /// When a drained host last had the slot.
    drain_time: Option<Timestamp>,
    /// The hosts of the last round in which any had the slot. A reinstalled one no longer reports it.
    last_hosts: Vec<String>,
    /// The standbys that had the slot in the last round.
    standby_count: usize,
    /// The first of the consecutive rounds in which its own host had a filled enclave.
    ready_since: Option<Timestamp>,
    survey: OrderTimer,
    pub start: OrderTimer,
}

/// Counts the receivers that have left an order without a result.
#[derive(Default)]
pub(super) struct OrderTimer {
    pending_since: Option<Timestamp>,
    timeout_count: usize,
}

impl OrderTimer {
    /// Returns the index of this round's receiver among `receiver_count`.
    pub fn choose_receiver(&mut self, now: Timestamp, receiver_count: usize) -> Option<usize> {
        if now >= *self.pending_since.get_or_insert(now) + ORDER_TIMEOUT {
            (self.pending_since, self.timeout_count) = (Some(now), self.timeout_count + 1);
        }
        self.timeout_count.checked_rem(receiver_count)
    }
}

impl SlotTimer {
    pub fn new(now: Timestamp) -> Self {
        let (is_down, drain_time, last_hosts, standby_count, ready_since, survey, start) = Default::default();
        Self {
            up_time: now,
            is_down,
            last_survey_result: None,
            drain_time,
            last_hosts,
            standby_count,
            ready_since,
            survey,
            start,
        }
    }

    pub fn expect_reboot(&mut self, now: Timestamp) {
        (self.up_time, self.drain_time) = (now, Some(now));
    }

    /// `is_excused` tells that the slot's member has answered a peer, or that too few hosts report to judge it.
    pub fn record_round(
        &mut self,
        now: Timestamp,
        hosts: &BTreeMap<String, HostView>,
        holders: &[Holder],
        is_excused: bool,
    ) {
        let holder_hosts = holders.iter().map(|holder| holder.host);
        if !holders.is_empty() && !holder_hosts.clone().eq(&self.last_hosts) {
            self.last_hosts = holder_hosts.map(str::to_owned).collect();
        }
        let undrained = holders.iter().filter(|holder| !holder.view.is_drained);
        // A report that arrives just after the announcement of a drain may have been made before the drain.
        let has_ended = |drain_time: &mut Timestamp| {
            let mut views = self.last_hosts.iter().filter_map(|host| hosts.get(host));
            views.any(|view| !view.is_drained && view.report_time >= *drain_time + MESSAGE_LIFETIME)
        };
        let has_drain_ended = self.drain_time.take_if(has_ended).is_some();
        // A new enclave needs a moment to reach its peers, so it gets a grace period of its own.
        let standby_count = holders.iter().filter(|holder| holder.is_standby).count();
        let has_new_standby = std::mem::replace(&mut self.standby_count, standby_count) < standby_count;
        let working = undrained.filter(|holder| holder.stage > Stage::Stalled);
        let up_time = match working.map(|holder| holder.view.report_time).max() {
            None if holders.iter().any(|holder| holder.view.is_drained) => Some(*self.drain_time.insert(now)),
            _ if is_excused || has_drain_ended || has_new_standby => Some(now),
            report_time => report_time,
        };
        self.is_down = up_time.is_none();
        if let Some(up_time) = up_time {
            (self.up_time, self.start) = (self.up_time.max(up_time), OrderTimer::default());
        }
        let is_ready = holders.iter().any(|holder| !holder.is_standby && holder.stage == Stage::Ready);
        self.ready_since = is_ready.then(|| self.ready_since.unwrap_or(now));
    }

    /// Returns when the slot is due for a standby, if it is down.
    pub fn get_due_time(&self, grace_period: Duration) -> Option<Timestamp> {
        let period_count = if self.drain_time.is_some() { REBOOT_GRACE_PERIOD_COUNT } else { 1 };
        self.is_down.then(|| self.up_time + grace_period * period_count)
    }

    pub fn may_return(&self, now: Timestamp) -> bool {
        self.ready_since.is_some_and(|time| now >= time + RETURN_DELAY)
    }

    /// Returns which of `host_count` hosts surveys the slot's member in this round. The choice outlasts a survey.
    pub fn choose_survey_host(
        &mut self,
        now: Timestamp,
        host_count: usize,
        has_result: bool,
    ) -> Option<usize> {
        if has_result {
            self.end_survey();
        }
        self.survey.choose_receiver(now, host_count)
    }

    pub fn end_survey(&mut self) {
        self.survey.pending_since = None;
    }
}
