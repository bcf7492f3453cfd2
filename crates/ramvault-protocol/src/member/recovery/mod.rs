//! Copies what this member lacks from its peers, and serves their requests: catch-up, refill, prefill, repair and scrub.

pub(super) mod background;
pub(super) mod catch_up;
pub(super) mod fetch;
pub(super) mod partial_catch_up;
pub(super) mod prefill;
pub(super) mod refill;
pub(super) mod refill_check;
pub(super) mod refill_decoder;
pub(super) mod refill_window;
pub(super) mod repair;
pub(super) mod retained_table;
pub(super) mod scrub;
pub(super) mod suspect_shards;
