//! Makes one member of each enclave time its peers while a signer is connected, so that `status` can name slow ones.

use std::time::{Duration, Instant};

use super::table::SlotTable;

const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// Each wakes all peers of one member, and waking hundreds of enclaves at once delays reads.
const MAX_SURVEY_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct RoundTripSurvey {
    last_time: Option<Instant>,
    /// The enclaves take turns.
    next_index: usize,
}

impl RoundTripSurvey {
    pub fn survey_due_enclaves(&mut self, table: &SlotTable) {
        if self.last_time.is_some_and(|time| time.elapsed() < SURVEY_INTERVAL) {
            return;
        }
        self.last_time = Some(Instant::now());
        // The enclaves of a placement group agree on its first array. A paused one must not collect requests.
        let members = Vec::from_iter(table.iter_enclaves().filter_map(|enclave| {
            let member = enclave.list_members().into_iter().min_by_key(|member| member.get_id())?;
            let peers = member
                .read_last_status(|status| status.is_owner_connected.then_some(status.peers.connected))??;
            (!member.has_overdue_status(SURVEY_INTERVAL)).then_some((member, peers))
        }));
        let first_index = self.next_index % members.len().max(1);
        for (member, peers) in
            members.iter().cycle().skip(first_index).take(MAX_SURVEY_COUNT.min(members.len()))
        {
            member.survey_peers(*peers);
            member.request_status();
        }
        self.next_index = first_index + MAX_SURVEY_COUNT;
    }
}
