//! Asks peers for their role, so that `status` can show a member whose own host does not answer. The
//! round trips show slow members.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Sessions;
use crate::message::Body;
use crate::{Message, Peer, Record, Slot, SlotSet, Timestamp, Transmit};

/// No proposal uses this id, so the member ignores the replies.
const SURVEY_PROBE_ID: u64 = u64::MAX;
/// How long an answer counts.
const ANSWER_LIFETIME: Duration = Duration::from_secs(1);
/// The median of this many round trips ignores one stall.
const ROUND_TRIP_COUNT: usize = 3;
/// Exceeds the interval at which a host with 100 enclaves surveys each.
const ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(60);
/// A probe that is unanswered for longer was lost, so the next reply is timed from the next probe.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// What a member knows of the other members of its record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PeerView {
    /// The members that have a session with this one.
    pub connected: SlotSet,
    /// Those that answered a survey within the last second.
    pub answers: Vec<PeerAnswer>,
    /// The median time that each has recently taken to answer.
    pub round_trips: Vec<(Slot, Duration)>,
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
pub(super) struct PeerSurvey {
    /// At most one per slot.
    answers: Vec<(Timestamp, PeerAnswer)>,
    round_trips: BTreeMap<Slot, RoundTrips>,
}

#[derive(Default)]
struct RoundTrips {
    /// That of the first unanswered probe, because a reply does not name its probe.
    probe_time: Option<Timestamp>,
    /// With the time of each reply, oldest first.
    samples: VecDeque<(Timestamp, Duration)>,
}

impl RoundTrips {
    fn record_probe(&mut self, now: Timestamp) {
        self.probe_time = self.probe_time.filter(|&time| now < time + PROBE_TIMEOUT).or(Some(now));
    }

    fn record_reply(&mut self, now: Timestamp) {
        self.samples.extend(self.probe_time.take().map(|time| (now, now.saturating_sub(time))));
        self.samples.drain(..self.samples.len().saturating_sub(ROUND_TRIP_COUNT));
    }

    fn compute_median(&self, now: Timestamp) -> Option<Duration> {
        let recent = self.samples.iter().filter(|(time, _)| now < *time + ROUND_TRIP_LIFETIME);
        let mut durations = Vec::from_iter(recent.map(|&(_, duration)| duration));
        durations.sort_unstable();
        (durations.len() == ROUND_TRIP_COUNT).then(|| durations[ROUND_TRIP_COUNT / 2])
    }
}

impl PeerSurvey {
    /// Forgets the earlier answers of `slots`, whose members may have died since.
    pub(super) fn create_probes(
        &mut self,
        now: Timestamp,
        slots: SlotSet,
        record: &Record,
    ) -> impl Iterator<Item = Transmit> {
        self.answers.retain(|(_, answer)| !slots.contains(answer.slot));
        slots.iter().for_each(|slot| self.round_trips.entry(slot).or_default().record_probe(now));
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
            self.round_trips.entry(slot).or_default().record_reply(now);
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
            round_trips: (self.round_trips.iter())
                .filter_map(|(&slot, trips)| Some((slot, trips.compute_median(now)?)))
                .collect(),
        }
    }
}

#[test]
fn the_round_trip_ignores_one_stall_and_a_lost_probe_and_expires() {
    let (mut trips, get_time) = (RoundTrips::default(), Duration::from_millis);
    trips.record_probe(get_time(0));
    for (probe_ms, reply_ms) in [(6000, 6002), (7000, 7900), (8000, 8001)] {
        assert_eq!(trips.compute_median(get_time(probe_ms)), None);
        trips.record_probe(get_time(probe_ms));
        trips.record_reply(get_time(reply_ms));
    }
    assert_eq!(trips.compute_median(get_time(9000)), Some(get_time(2)));
    assert_eq!(trips.compute_median(get_time(9000) + ROUND_TRIP_LIFETIME), None);
}
