//! Collects the status of every slot.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use super::slot::SlotState;
use super::{HostedMember, Supervisor};
use crate::system::get_resident_bytes;
use crate::{SlotId, SlotStatus};

/// How long all enclaves together have to answer a status request.
pub(super) const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// Between the requests to two members. Waking 845 enclaves at once delays cold reads by tens of milliseconds.
const STATUS_INTERVAL: Duration = Duration::from_micros(200);
const MAX_STATUS_SPREAD: Duration = Duration::from_millis(200);

impl Supervisor {
    pub(crate) fn list_restart_counts(&self) -> Vec<(SlotId, u64)> {
        let table = self.shared.table.lock();
        table.slots.values().map(|slot| (slot.id, slot.start_count.saturating_sub(1))).collect()
    }

    pub(crate) fn get_statuses(&self) -> Vec<SlotStatus> {
        self.collect_statuses(&[])
    }

    /// Asks all members before it waits, so that any number of paused ones costs one timeout. It does not wait
    /// for those of `silent_slots`.
    pub(crate) fn collect_statuses(&self, silent_slots: &[SlotId]) -> Vec<SlotStatus> {
        let start = Instant::now();
        let table = self.shared.table.lock();
        let list_members =
            |slot: &SlotState| Vec::from_iter(slot.members.iter().map(|member| (slot.id, member.clone())));
        let (ids, members): (Vec<_>, Vec<_>) = table.slots.values().flat_map(list_members).unzip();
        drop(table);
        request_statuses(&members, start);
        let mut answers = HashMap::<_, Vec<_>>::new();
        for (id, member) in ids.into_iter().zip(members) {
            let timeout = if silent_slots.contains(&id) { Duration::ZERO } else { STATUS_TIMEOUT };
            let answer = member.wait_for_status(start, start + timeout);
            answers.entry(id).or_default().push((member, answer));
        }

        let table = self.shared.table.lock();
        let statuses = table.slots.values().filter_map(|slot| {
            // The answer of a member that has ended since is dropped.
            let mut answers = answers.remove(&slot.id).into_iter().flatten();
            let current = slot.get_current_member();
            let answer = answers.find(|(member, _)| Some(member) == current).and_then(|(_, answer)| answer);
            table.get_status(slot, &self.config.name, answer)
        });
        let mut statuses: Vec<_> = statuses.collect();
        let member_counts =
            Vec::from_iter(table.iter_enclaves().map(|enclave| (enclave.pid(), enclave.count_members())));
        drop(table);
        // Each member gets an equal part, so that sums count an enclave once.
        let divide_bytes =
            |(pid, count): (u32, usize)| Some((pid, get_resident_bytes(pid)? / count.max(1) as u64));
        let member_bytes: HashMap<_, _> = member_counts.into_iter().filter_map(divide_bytes).collect();
        for status in &mut statuses {
            status.resident_bytes = status.pid.and_then(|pid| member_bytes.get(&pid).copied()).unwrap_or(0);
        }
        statuses
    }
}

/// Spreads the requests over time, unless the first member's answer shows no signer that they could delay.
fn request_statuses(members: &[HostedMember], start: Instant) {
    let Some(first) = members.first() else { return };
    let interval = STATUS_INTERVAL.min(MAX_STATUS_SPREAD / members.len() as u32);
    for (index, member) in (0..).zip(members) {
        // `first` goes by its previous answer until the new one arrives.
        if first.may_have_signer() {
            std::thread::sleep((start + interval * index).saturating_duration_since(Instant::now()));
        }
        member.request_status();
    }
}
