//! A standby asks the owner which arrays it cannot use. Silence alone does not tell whose fault it is.

use std::time::Duration;

use super::ArrayWriter;
use super::attach::State;
use crate::message::{Body, OwnerQuery};
use crate::{ArrayEvent, Epoch, Slot, Timestamp};

/// How long after its query a report counts. The standby repeats the query at least once a second.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// How long a standby waits for the first report, and so how long a hung owner delays a takeover.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct OwnerReports {
    /// The owner and the query's stamp of `newest_arrays`.
    epoch: Epoch,
    stamp: u64,
    newest_arrays: Vec<u32>,
    /// The content of the last event.
    reported_arrays: Vec<u32>,
    /// Set while the first report is awaited.
    deadline: Option<Timestamp>,
}

impl ArrayWriter {
    pub(super) fn start_owner_query(&mut self) {
        self.owner_reports.get_or_insert_default().deadline = Some(self.now + FIRST_REPORT_TIMEOUT);
        self.find_reachable_voters().iter().for_each(|slot| self.send_owner_query(slot));
    }

    pub(super) fn get_report_deadline(&self) -> Option<Timestamp> {
        self.owner_reports.as_ref()?.deadline.filter(|_| self.state == State::Probing)
    }

    pub(super) fn send_owner_query(&mut self, slot: Slot) {
        if self.owner_reports.is_some() {
            let query = OwnerQuery { standby: self.key, stamp: self.create_stamp() };
            self.send_to_slot(slot, Body::OwnerQuery(query));
        }
    }

    /// Call only for a message of the present segment, which so is from the present owner.
    pub(super) fn handle_owner_report(&mut self, query: OwnerQuery, unavailable_arrays: Vec<u32>) {
        if let Some(reports) = self.owner_reports.as_mut().filter(|reports| reports.stamp < query.stamp) {
            (reports.epoch, reports.stamp) = (self.record.get_epoch(), query.stamp);
            (reports.newest_arrays, reports.deadline) = (unavailable_arrays, None);
        }
    }

    pub(super) fn update_owner_report(&mut self) {
        let Some(reports) = &mut self.owner_reports else { return };
        reports.deadline.take_if(|deadline| *deadline <= self.now);
        if reports.epoch != self.record.get_epoch()
            || Duration::from_nanos(reports.stamp) + REPORT_LIFETIME <= self.now
        {
            reports.newest_arrays.clear();
        }
        if reports.reported_arrays != reports.newest_arrays {
            reports.reported_arrays.clone_from(&reports.newest_arrays);
            self.events
                .push_back(ArrayEvent::OwnerReport { unavailable_arrays: reports.newest_arrays.clone() });
        }
    }
}
