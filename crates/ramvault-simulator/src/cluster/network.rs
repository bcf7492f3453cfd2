//! Messages in flight, and the rules and random faults that the host applies to them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{Message, Timestamp};

use super::{Cluster, NodeId};
use crate::random::Random;

macro_rules! define_message_kinds {
    ($($name:ident),* $(,)?) => {
        /// The variant of a message's [`Body`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum MessageKind {
            $($name),*
        }

        impl MessageKind {
            pub const ALL: &[Self] = &[$(Self::$name),*];

            fn from_body(body: &Body) -> Self {
                match body {
                    // It is part of a probe, and a kind of its own would change what every seed draws.
                    Body::OwnerHasQuorum | Body::OwnerQuery(_) | Body::OwnerReport { .. } => Self::Inquire,
                    Body::OwnerHasDetached | Body::OwnerHasStartedExport | Body::BackupRecord(_) => Self::Inquire,
                    Body::DetachedOwner(_) | Body::CopyTargetRecord(_) => Self::Inquire,
                    Body::RefillCheck { .. } | Body::RefillCheckReply { .. } => Self::Status,
                    Body::IncumbentIsMissing { .. } => Self::Blank,
                    Body::GetUnknownSectors { .. } | Body::PartialCatchUp { .. } => Self::CatchUp,
                    Body::UnknownSectors(_) | Body::PartialCatchUpReply { .. } => Self::CatchUpReply,
                    Body::MajorityPrepare { .. } => Self::Prepare,
                    Body::MajorityLevel { .. } => Self::Level,
                    Body::FetchSuspect(_) | Body::FetchHeaders(_) => Self::Fetch,
                    Body::FetchPeerLabels { .. } | Body::PeerLabels { .. } => Self::FetchLabels,
                    Body::LabelScan(_) => Self::FetchLabels,
                    Body::LabelScanReply { .. } => Self::FetchReply,
                    Body::RefillPending { .. } => Self::Status,
                    Body::GetServedRanges { .. } | Body::ServedRanges { .. } => Self::Status,
                    $(Body::$name { .. } => Self::$name),*
                }
            }
        }
    };
}

define_message_kinds! {
    GetRecord, Record, Blank, Inquire, Presence, Attach, Join, Write, Ack, Sealed, Fetch, FetchReply, FetchDeclined, Status, Probe, ProbeReply,
    Prepare, Promise, Level, Leveled, Accept, Accepted, Rejected, CatchUp, CatchUpReply, Refill, RefillReply,
    RepairHint, WrongLifecycle, ChangeLifecycle, FetchLabels, Prefill, PrefillReply,
}

/// A message between two processes. A session binds it to both, so the host cannot redirect it.
#[derive(Clone, Debug)]
pub struct Envelope {
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
}

/// Returns what a session of protocol `version` delivers, which lacks the later messages and fields.
pub(crate) fn convert_message(message: &Message, version: u16) -> Option<Message> {
    let mut bytes = ramvault_codec::SecretBytes::default();
    let tail = message.encode_head(version, &mut bytes)?;
    bytes.extend_from_slice(tail);
    Some(Message::decode_version(version, &bytes).expect("an encoded message must decode"))
}

impl Envelope {
    /// Returns `None` if a session of protocol `version` drops the message.
    pub fn convert_to_version(self, version: u16) -> Option<Self> {
        Some(Self { message: convert_message(&self.message, version)?, ..self })
    }

    pub fn get_kind(&self) -> MessageKind {
        MessageKind::from_body(&self.message.body)
    }

    /// Returns whether the sender or the receiver is in `nodes`.
    pub fn involves_any(&self, nodes: &[NodeId]) -> bool {
        nodes.contains(&self.from) || nodes.contains(&self.to)
    }
}

/// Names a rule, to remove it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RuleAction {
    Hold,
    Drop,
    /// Delivers the message and holds a copy.
    Copy,
}

struct Rule {
    id: RuleId,
    action: RuleAction,
    predicate: Box<dyn Fn(&Envelope) -> bool>,
}

/// The probabilities of faults for one kind of message.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FaultRates {
    pub drop: f64,
    pub delay: f64,
    pub replay: f64,
}

/// Random faults, drawn when a message is sent. The default is a reliable FIFO network.
#[derive(Clone, Debug)]
pub(crate) struct NetworkFaults {
    /// Indexed by `MessageKind`.
    pub rates: [FaultRates; MessageKind::ALL.len()],
    /// Every message gets a random extra latency up to this, which reorders them.
    pub jitter: Duration,
    /// The longest delay of a delayed message or a replayed copy.
    pub max_delay: Duration,
}

impl Default for NetworkFaults {
    fn default() -> Self {
        let rates = [FaultRates::default(); MessageKind::ALL.len()];
        Self { rates, jitter: Duration::ZERO, max_delay: Duration::ZERO }
    }
}

const LATENCY: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(super) struct Network {
    /// (arrival time in nanoseconds, send order, index in `envelopes`)
    arrivals: BinaryHeap<Reverse<(u64, u32, u32)>>,
    envelopes: Vec<Option<Envelope>>,
    free_indexes: Vec<u32>,
    send_count: u32,
    rules: Vec<Rule>,
    rule_count: u64,
    /// Each with the rule that holds it.
    pub held: Vec<(RuleId, Envelope)>,
    pub faults: NetworkFaults,
    extra_latency: Duration,
}

impl Cluster {
    /// Applies to every message that is sent from now on.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.network.extra_latency = (round_trip / 2).saturating_sub(LATENCY);
    }
}

impl Network {
    pub fn send(&mut self, now: Timestamp, envelope: Envelope, random: &mut Random) {
        let rates = self.faults.rates[envelope.get_kind() as usize];
        let arrival_time = now + LATENCY + self.extra_latency;
        if random.draw_bool(rates.replay) {
            let delay = random.draw_logarithmic_duration(self.faults.max_delay);
            self.schedule(arrival_time + delay, envelope.clone());
        }
        if random.draw_bool(rates.drop) {
            return;
        }
        let delay = if random.draw_bool(rates.delay) {
            random.draw_logarithmic_duration(self.faults.max_delay)
        } else {
            random.draw_duration(self.faults.jitter)
        };
        self.schedule(arrival_time + delay, envelope);
    }

    pub fn schedule(&mut self, arrival_time: Timestamp, envelope: Envelope) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.envelopes.push(None);
            self.envelopes.len() as u32 - 1
        });
        self.envelopes[index as usize] = Some(envelope);
        self.send_count += 1;
        self.arrivals.push(Reverse((arrival_time.as_nanos() as u64, self.send_count, index)));
    }

    /// Returns the messages that are in flight or held.
    pub fn iter_pending(&self) -> impl Iterator<Item = &Envelope> {
        self.envelopes.iter().flatten().chain(self.held.iter().map(|(_, envelope)| envelope))
    }

    pub fn get_next_arrival_time(&self) -> Option<Timestamp> {
        self.arrivals.peek().map(|&Reverse((nanoseconds, ..))| Duration::from_nanos(nanoseconds))
    }

    pub fn pop_arrival(&mut self) -> Option<Envelope> {
        let Reverse((_, _, index)) = self.arrivals.pop()?;
        self.free_indexes.push(index);
        self.envelopes[index as usize].take()
    }

    /// Applies the rules from oldest to newest. Returns the envelope unless one holds or drops it.
    pub fn apply_rules(&mut self, envelope: Envelope) -> Option<Envelope> {
        for rule in self.rules.iter().filter(|rule| (rule.predicate)(&envelope)) {
            if rule.action != RuleAction::Drop {
                self.held.push((rule.id, envelope.clone()));
            }
            if rule.action != RuleAction::Copy {
                return None;
            }
        }
        Some(envelope)
    }

    pub fn add_rule(&mut self, action: RuleAction, predicate: Box<dyn Fn(&Envelope) -> bool>) -> RuleId {
        self.rule_count += 1;
        let id = RuleId(self.rule_count);
        self.rules.push(Rule { id, action, predicate });
        id
    }

    /// Returns the messages that the rule held.
    pub fn remove_rule(&mut self, id: RuleId) -> Vec<Envelope> {
        self.rules.retain(|rule| rule.id != id);
        self.held.extract_if(.., |(rule, _)| *rule == id).map(|(_, envelope)| envelope).collect()
    }

    /// Returns all held messages.
    pub fn remove_all_rules(&mut self) -> Vec<Envelope> {
        self.rules.clear();
        self.held.drain(..).map(|(_, envelope)| envelope).collect()
    }
}
