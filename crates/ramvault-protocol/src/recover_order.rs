//! An operator's permission for a majority seal to remove members that no host saw exit, or those of a home.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ArrayId, NodeKey, Segment, Timestamp};

/// The control key signs it, and the host verifies that. A host that forges one gains nothing over killing the members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoverOrder {
    pub array_id: ArrayId,
    /// The order is void in any other segment.
    pub segment: Segment,
    /// The members that the seal may remove, unless they answer.
    pub dead_keys: Vec<NodeKey>,
    /// The key of each receiver, and its clock before the order was signed.
    pub challenges: Vec<(NodeKey, Timestamp)>,
}

impl RecoverOrder {
    /// How long after its challenge a member obeys the order. The command repeats it with newer challenges.
    pub const LIFETIME: Duration = Duration::from_secs(10);
}

/// Why a member refused a [`RecoverOrder`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RecoverError {
    #[error("the order is for array {actual}, and the member serves array {expected}")]
    WrongArray { expected: ArrayId, actual: ArrayId },
    #[error("the order is for segment {actual}, and the member is in segment {expected}")]
    WrongSegment { expected: Segment, actual: Segment },
    #[error("the order names key {key}, which is no member of its segment")]
    UnknownMember { key: NodeKey },
    #[error("the order has no challenge that this member has issued")]
    NoChallenge,
    #[error("the order's challenge is {age:?} old, and the limit is {:?}", RecoverOrder::LIFETIME)]
    Expired { age: Duration },
    #[error(
        "the array has no majority seal until `ramvault upgrade` has replaced every member of release 0.3.0"
    )]
    Unsupported,
}
