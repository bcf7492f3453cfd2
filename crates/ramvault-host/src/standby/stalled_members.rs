//! Members that hold `stable` back although their hosts, or a few of their peers, still hear them.

use std::collections::BTreeMap;

use ramvault_enclave::control::EnclaveStatus;
use ramvault_protocol::{Slot, SlotSet};
use serde::{Deserialize, Serialize};

use super::{Heartbeat, Stage};
use crate::{Layout, SlotId};

/// The members of one record that a voter finds silent or stuck.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StallReport {
    segment: u64,
    slots: SlotSet,
}

impl StallReport {
    pub fn from_status(status: &EnclaveStatus) -> Option<Self> {
        let slots = status.member.stalled_slots;
        (!slots.is_empty()).then_some(Self { segment: status.member.record.segment.0, slots })
    }
}

pub(crate) struct StalledMembers {
    /// By array: its slot count, and each report with the slot that made it.
    arrays: Vec<(usize, Vec<(Slot, StallReport)>)>,
}

impl StalledMembers {
    pub fn new(layout: &Layout, heartbeats: &BTreeMap<String, Heartbeat>) -> Self {
        let mut arrays = Vec::from_iter(layout.arrays.iter().map(|array| (array.members.len(), Vec::new())));
        let activities = heartbeats.values().flat_map(|heartbeat| &heartbeat.slots);
        for activity in activities.filter(|activity| layout.has_slot(activity.id)) {
            arrays[activity.id.array]
                .1
                .extend(activity.stall_report.map(|report| (Slot(activity.id.slot), report)));
        }
        Self { arrays }
    }

    /// Returns whether most slots of the array report the member of `join_segment`, or a later one.
    pub fn contains(&self, id: SlotId, join_segment: Option<u64>) -> bool {
        self.arrays.get(id.array).is_some_and(|(slot_count, reports)| {
            let is_match = |report: &StallReport| {
                Some(report.segment) >= join_segment && report.slots.iter().any(|slot| slot.0 == id.slot)
            };
            let reporters = reports.iter().filter(|(_, report)| is_match(report)).map(|&(slot, _)| slot);
            SlotSet::from_iter(reporters).len() * 2 > *slot_count
        })
    }

    /// Makes these members count as down, so that standbys fill for them.
    pub fn mark_activities(&self, heartbeats: &mut BTreeMap<String, Heartbeat>) {
        for activity in heartbeats.values_mut().flat_map(|heartbeat| &mut heartbeat.slots) {
            if activity.stage.is_member() && self.contains(activity.id, activity.join_segment) {
                activity.stage = Stage::Stalled;
            }
        }
    }
}
