//! What a slot's status says while its enclave is asked to leave.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LeaveCause {
    /// The layout gives the slot to another host.
    Moved,
    /// The layout gives the slot another build or address on this host.
    Replaced,
    Drain,
}

/// A leave that the host requests until the enclave exits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingLeave {
    pub cause: LeaveCause,
    /// How many more voters the array must still be able to lose afterwards.
    pub margin: u8,
    /// Why the enclave has not left, if that is known.
    #[serde(rename = "obstacle")]
    pub refusal_reason: Option<String>,
    /// Set if the enclave stays until this one has filled its table.
    #[serde(default)]
    pub successor: Option<SuccessorStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SuccessorStatus {
    /// Absent while it waits for memory, and while its host does not answer.
    pub pid: Option<u32>,
    /// From 0 to 1.
    pub refill_progress: f64,
    /// Why its last start failed, while starts keep failing.
    pub crash_loop_cause: Option<String>,
}

impl fmt::Display for PendingLeave {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cause = match self.cause {
            LeaveCause::Moved => "a move",
            LeaveCause::Replaced => "a replacement",
            LeaveCause::Drain => "a drain",
        };
        write!(formatter, "waits to leave for {cause}, with margin {}", self.margin)?;
        match &self.successor {
            Some(SuccessorStatus { crash_loop_cause: Some(cause), .. }) => {
                write!(formatter, ", but its successor does not start: {cause}")?
            }
            Some(SuccessorStatus { refill_progress, .. }) => {
                write!(formatter, ", while its successor has {:.0}%", refill_progress * 100.0)?
            }
            None => {}
        }
        self.refusal_reason.iter().try_for_each(|refusal_reason| write!(formatter, ": {refusal_reason}"))
    }
}
