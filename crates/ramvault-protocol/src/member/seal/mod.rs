//! Ends a segment: the reasons for a seal, and both sides of the Paxos instance that picks the next record.

pub(super) mod acceptor;
pub(super) mod forced_level;
pub(super) mod leave;
pub(super) mod lifecycle_request;
pub(super) mod majority_seal;
pub(super) mod owner_request;
mod preemptions;
pub(super) mod proposal_reasons;
pub(super) mod proposer;
pub(super) mod swap;
pub(super) mod tag_check;
