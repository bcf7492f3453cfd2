//! Asks peers for their role, so that `status` can show a member whose own host does not answer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Sessions;
use crate::message::Body;
use crate::{Message, Peer, Record, Slot, SlotSet, Timestamp, Transmit};

/// No proposal uses this id, so the member ignores the replies.
const SURVEY_PROBE_ID: u64 = u64::MAX;
/// How long an answer counts.
const ANSWER_LIFETIME: Duration = Duration::from_secs(1);

/// What a member knows of the other members of its record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PeerView {
    /// The members that have a session with this one.
    pub connected: SlotSet,
    /// Those that answered a survey within the last second.
    pub answers: Vec<PeerAnswer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerAnswer {
    pub slot: Slot,
    /// Identifies the occupant that answered.
    pub join_segment: u64,
    pub is_voter: bool,
    pub is_damaged: bool,
}

#[derive(Default)]
pub(super) struct Survey {
    /// At most one per slot.
    answers: Vec<(Timestamp, PeerAnswer)>,
}

impl Survey {
    /// Forgets the earlier answers of `slots`, whose members may have died since.
    pub(super) fn create_probes(
        &mut self,
        slots: SlotSet,
        record: &Record,
    ) -> impl Iterator<Item = Transmit> {
        self.answers.retain(|(_, answer)| !slots.contains(answer.slot));
        slots.iter().filter_map(|slot| record.get_destination(slot)).map(|destination| {
            let body = Body::Probe { probe_id: SURVEY_PROBE_ID };
            Transmit { destination, message: Message { segment: record.segment, body } }
        })
    }

    pub(super) fn observe_message(&mut self, now: Timestamp, from: Peer, message: &Message, record: &Record) {
        if let (
            Peer::Member(identity),
            &Body::ProbeReply { probe_id: SURVEY_PROBE_ID, progress, is_damaged, .. },
        ) = (from, &message.body)
            && let Some(slot) = record.find_slot(identity.key)
        {
            let join_segment = record.slots[slot.index()].join_segment.0;
            self.answers.retain(|(_, answer)| answer.slot != slot);
            self.answers
                .push((now, PeerAnswer { slot, join_segment, is_voter: progress.is_voter, is_damaged }));
        }
    }

    pub(super) fn get_view(&self, now: Timestamp, record: &Record, sessions: &impl Sessions) -> PeerView {
        let connected = record.iter_members().filter(|(_, identity)| sessions.has_session(identity.key));
        let recent = self.answers.iter().filter(|(time, _)| now < *time + ANSWER_LIFETIME);
        PeerView {
            connected: connected.map(|(slot, _)| slot).collect(),
            answers: recent.map(|(_, answer)| *answer).collect(),
        }
    }
}
