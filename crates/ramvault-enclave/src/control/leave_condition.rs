//! The condition of a [`MemberRequest::Leave`](super::MemberRequest::Leave), and its encoding.

use ramvault_protocol::{SlotSet, UNATTAINABLE_MARGIN};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedCondition", into = "EncodedCondition")]
pub enum LeaveCondition {
    /// A voter leaves if the array can then lose `co_leaving_slots` and `margin` more members.
    Margin { margin: u8, co_leaving_slots: SlotSet },
    /// Cancels a member that does not vote when the request arrives. A voter stays.
    NotVoter,
}

/// The form that the enclaves of release 0.3.0 understand.
#[derive(Serialize, Deserialize)]
struct EncodedCondition {
    margin: u8,
    #[serde(rename = "companions")]
    co_leaving_slots: SlotSet,
}

impl From<LeaveCondition> for EncodedCondition {
    fn from(condition: LeaveCondition) -> Self {
        match condition {
            LeaveCondition::Margin { margin, co_leaving_slots } => Self { margin, co_leaving_slots },
            LeaveCondition::NotVoter => {
                Self { margin: UNATTAINABLE_MARGIN, co_leaving_slots: SlotSet::default() }
            }
        }
    }
}

impl From<EncodedCondition> for LeaveCondition {
    fn from(EncodedCondition { margin, co_leaving_slots }: EncodedCondition) -> Self {
        match margin {
            UNATTAINABLE_MARGIN if co_leaving_slots.is_empty() => Self::NotVoter,
            _ => Self::Margin { margin, co_leaving_slots },
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::control::MemberRequest;

    #[test]
    fn each_condition_has_the_encoding_of_release_0_3_0() {
        let co_leaving_slots = SlotSet::from_iter([ramvault_protocol::Slot(2)]);
        for (condition, margin, slots) in [
            (LeaveCondition::Margin { margin: 1, co_leaving_slots }, 1, co_leaving_slots),
            (LeaveCondition::NotVoter, 255, SlotSet::default()),
        ] {
            let expected = json!({"Leave": {"margin": margin, "companions": slots}});
            assert_eq!(serde_json::to_value(MemberRequest::Leave(condition)).unwrap(), expected);
            let decoded = serde_json::from_value(expected).unwrap();
            assert!(matches!(decoded, MemberRequest::Leave(actual) if actual == condition));
        }
    }
}
