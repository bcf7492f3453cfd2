//! Checks that planned work leaves every array able to lose a failure domain.
//!
//! A loss needs the domain to fail at the wrong moment. This check finds the same bug whenever that moment occurs.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use ramvault::Geometry;
use ramvault_host::{MemberState, SlotStatus};

use super::OperationsTestbed;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// 12 members on at most 8 domains always include two in one domain.
const MIN_MARGIN: usize = 2;

impl OperationsTestbed {
    /// Runs until `is_stopped`, which must be set before any member is lost to a fault.
    pub(super) fn monitor_margin(&self, is_stopped: &AtomicBool) -> Result<()> {
        let max_down_count = Geometry::STANDARD.loss_tolerance() - MIN_MARGIN;
        let mut previous_joiners = BTreeSet::new();
        loop {
            // `down` takes all members of the other volume down at once.
            let status = self.cluster().get_volume_status()?;
            if is_stopped.load(Ordering::SeqCst) {
                return Ok(());
            }
            for member in status.iter_members() {
                let (down_slots, SlotStatus { array, report, .. }) = (list_down_slots(member), member);
                ensure!(
                    down_slots.len() <= max_down_count,
                    "planned work took slots {down_slots:?} of array {array} down at once, in segment {}",
                    report.segment
                );
            }
            // All that refill in two consecutive samples did so at the moment between them.
            let is_joiner = |member: &&SlotStatus| {
                member.report.state == MemberState::Refilling && !member.report.is_blank
            };
            let joiners = status.iter_members().filter(is_joiner);
            let joiners: BTreeSet<_> =
                joiners.map(|member| (member.array, member.slot, member.pid)).collect();
            for array in 0..status.arrays.len() {
                let concurrent =
                    joiners.intersection(&previous_joiners).filter(|(other, ..)| *other == array);
                let slots = Vec::from_iter(concurrent.map(|(_, slot, _)| slot));
                ensure!(
                    slots.len() <= max_down_count,
                    "planned work made slots {slots:?} of array {array} refill at once"
                );
            }
            previous_joiners = joiners;
            thread::sleep(SAMPLE_INTERVAL);
        }
    }
}

/// Uses one member's report, because the reports of different members are from different moments.
fn list_down_slots(member: &SlotStatus) -> Vec<u8> {
    let report = &member.report;
    if report.is_blank {
        return Vec::new();
    }
    let is_down = |slot: u8, join_segment: &Option<u64>| {
        join_segment.is_none() || (slot == member.slot && report.state == MemberState::Refilling)
    };
    (0..)
        .zip(&report.join_segments)
        .filter(|&(slot, segment)| is_down(slot, segment))
        .map(|(slot, _)| slot)
        .collect()
}
