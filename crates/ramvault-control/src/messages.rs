//! What a host and a controller tell each other. Each message is a whole state, so any may be lost or repeated.

use std::net::SocketAddr;
use std::time::Duration;

use ramvault_protocol::{MemberStatus, PrefillStage, Release, Role, SlotSet};
use serde::{Deserialize, Serialize};

use crate::SlotId;

/// What a host runs. Unlike a status report, it wakes no member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub is_drained: bool,
    pub slots: Vec<SlotActivity>,
    /// For the slots of the last [`Orders::survey_slots`] that the host has finished.
    #[serde(default)]
    pub survey: Vec<SurveyAnswer>,
}

impl Report {
    pub fn find_slot(&self, id: SlotId) -> Option<&SlotActivity> {
        self.slots.iter().find(|slot| slot.id == id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurveyAnswer {
    pub id: SlotId,
    /// The occupancy of the slot's member, if that has answered a peer.
    pub join_segment: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotActivity {
    pub id: SlotId,
    pub port: u16,
    pub stage: Stage,
    /// Set while an enclave of the slot is unresponsive: the stage without it, and without a successor that could
    /// not get its port. Healing goes by this. Only `stage` shows whether a member may still exist.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub responsive_stage: Option<Stage>,
    /// The occupancy, if the enclave has reported that it is a member.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub join_segment: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stall_report: Option<StallReport>,
    /// Set while the slot's enclave lacks ranges.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fill_progress: Option<FillProgress>,
    /// That of the enclave's record.
    #[serde(default)]
    pub min_release: Release,
}

impl SlotActivity {
    pub fn new(id: SlotId, port: u16, stage: Stage) -> Self {
        let (responsive_stage, join_segment, stall_report, fill_progress) = Default::default();
        Self { id, port, stage, responsive_stage, join_segment, stall_report, fill_progress, min_release: 0 }
    }

    pub fn get_responsive_stage(&self) -> Stage {
        self.responsive_stage.unwrap_or(self.stage)
    }
}

/// How far a slot's enclave has come, by its last status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// No enclave can start, or one that is no member reaches too few members to fill.
    Stalled,
    /// Also while the slot waits for its turn to start.
    Filling,
    /// Filled, and waits for the member of its slot to leave or fall silent.
    Ready,
    Refilling,
    Voter,
}

impl Stage {
    /// `has_sources` tells whether the enclave has sessions with a read quorum.
    pub fn from_status(status: &MemberStatus, has_sources: bool) -> Self {
        match (status.role, status.prefill) {
            (Role::Voter, _) => Self::Voter,
            (Role::Refilling, _) => Self::Refilling,
            _ if !has_sources || status.is_domain_full => Self::Stalled,
            (_, Some(prefill)) if prefill.stage >= PrefillStage::Ready => Self::Ready,
            _ => Self::Filling,
        }
    }

    /// Returns whether a record lists the enclave.
    pub fn is_member(self) -> bool {
        self >= Self::Refilling
    }
}

/// The members of the record of `segment` that a voter finds silent or stuck.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StallReport {
    pub segment: u64,
    pub slots: SlotSet,
}

impl StallReport {
    pub fn from_status(status: &MemberStatus) -> Option<Self> {
        let slots = status.stalled_slots;
        (!slots.is_empty()).then_some(Self { segment: status.record.segment.0, slots })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FillProgress {
    pub range_count: u32,
    /// For its start, or for its host's repair budget.
    pub is_waiting: bool,
}

/// What one controller asks of one host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// That of the controller's plan.
    pub generation: u64,
    /// The hosts whose reports the controller has.
    pub host_count: usize,
    /// How long it has received reports, up to the grace period. Its timers began no earlier.
    pub uptime: Duration,
    pub standbys: Vec<(SlotId, StandbyOrder)>,
    /// The slots whose members the host's own members should ask for an answer.
    pub survey_slots: Vec<SlotId>,
    /// The arrays of the host's groups that need ranges on any host, or are about to.
    pub repair_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandbyOrder {
    /// Run a candidate for the slot at this standby.
    Start(SocketAddr),
    Keep,
    /// End the candidate, because another enclave has the slot or is ahead.
    Cancel,
    /// Hand the slot over to the filled enclave on its own host.
    Return,
}
