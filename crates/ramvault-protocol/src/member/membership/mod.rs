//! Who holds each slot: the installation of records, joins, candidates, and what is known of each peer.

pub(super) mod candidates;
pub(super) mod dead_members;
pub(super) mod domains;
pub(super) mod hints;
pub(super) mod install;
pub(super) mod peers;
pub(super) mod replacement;
pub(super) mod stalls;
