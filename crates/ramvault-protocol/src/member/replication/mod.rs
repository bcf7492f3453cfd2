//! The owner's data path: its writes, the log's watermarks, and the replies to its reads.

pub(super) mod label_scan;
pub(super) mod labels;
pub(super) mod reply_hold;
pub(super) mod sequence;
pub(super) mod writes;
