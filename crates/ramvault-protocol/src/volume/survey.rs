//! Collects the state of every array for a migration. It fences nobody.

use std::time::Duration;

use super::attach::Purpose;
use super::{UnavailableCause, VolumeConfig, VolumeLayout, VolumeState, VolumeStatus};
use crate::{Epoch, Lifecycle, RecordFormat, Timestamp};

/// How long an array that seems out of service gets to prove otherwise.
const GRACE_PERIOD: Duration = Duration::from_secs(2);

/// One array, as a read quorum reported it. It may have changed since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArraySurvey {
    pub epoch: Epoch,
    pub lifecycle: Lifecycle,
    pub format: RecordFormat,
    /// False only if a read quorum has no session with the owner.
    pub is_owner_connected: bool,
    /// Whether the volume's connected signer may have the only copy of an array's sectors.
    pub has_owner_objection: bool,
}

impl<C> VolumeState<C> {
    /// Ends as `VolumeStatus::Surveyed`, within `attach_timeout`.
    pub fn new_survey(layout: VolumeLayout, config: VolumeConfig, now: Timestamp) -> Self {
        let mut state = Self::new_probe(layout, config, now);
        state.attach.purpose = Purpose::Survey;
        state
    }

    fn survey_array(&self, array: usize) -> Result<ArraySurvey, UnavailableCause> {
        let state = &self.arrays[array];
        let probe = state
            .probe
            .filter(|_| self.is_reachable(array))
            .ok_or_else(|| self.explain_unavailability(array))?;
        Ok(ArraySurvey {
            epoch: probe.epoch,
            lifecycle: probe.lifecycle,
            format: probe.format,
            is_owner_connected: !probe.is_owner_absent,
            has_owner_objection: self.has_owner_objection(),
        })
    }

    pub(super) fn finish_survey_if_complete(&mut self) {
        if self.attach.purpose != Purpose::Survey || self.status != VolumeStatus::Attaching {
            return;
        }
        let mut arrays = 0..self.arrays.len();
        let is_awaiting_report = self.attach.has_queried_owner
            && (!self.attach.has_query_started || self.is_owner_report_pending());
        if !is_awaiting_report
            && arrays.clone().all(|array| self.is_reachable(array) || self.is_out_of_service(array))
        {
            let is_complete = arrays.all(|array| self.is_reachable(array));
            let delay = if is_complete { Duration::ZERO } else { GRACE_PERIOD };
            self.attach.deadline = self.attach.deadline.min(self.now.saturating_add(delay));
        }
        if self.now >= self.attach.deadline {
            self.status = VolumeStatus::Surveyed(
                (0..self.arrays.len()).map(|array| self.survey_array(array)).collect(),
            );
        }
    }
}
