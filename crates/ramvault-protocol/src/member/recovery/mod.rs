//! Copies what this member lacks from its peers, and serves their requests: catch-up, refill, prefill, repair and scrub.

mod background;
mod catch_up;
mod catch_up_pipeline;
mod decoder_choice;
mod fetch;
mod forced_level;
mod log_copy;
mod partial_catch_up;
mod prefill;
mod refill;
mod refill_check;
mod refill_decoder;
mod repair;
mod retained_table;
mod scrub;
mod suspect_shards;

use std::collections::VecDeque;
use std::time::Duration;

use ramvault_codec::{ErasureCode, Geometry};

use self::catch_up::CatchUp;
pub(super) use self::catch_up::Reply as CatchUpReply;
pub use self::catch_up_pipeline::CatchUpBudget;
use self::fetch::GatherTask;
pub(super) use self::partial_catch_up::UnknownSectorLists;
use self::prefill::Prefill;
pub use self::prefill::{PrefillKind, PrefillStage, PrefillStatus};
use self::refill::{HostLimit, Refill};
use self::refill_check::RefillCheck;
use self::refill_decoder::SentRange;
use self::repair::Repair;
use self::scrub::Scrub;
use self::suspect_shards::SuspectShards;
use super::Member;
use crate::backoff::find_earliest;
use crate::message::Body;
use crate::{Identity, NodeKey, Record, SectorIndex, SlotSet, Timestamp, Version};

pub(super) struct Recovery {
    code: ErasureCode,
    catch_up: CatchUp,
    catch_up_budget: CatchUpBudget,
    /// The requests of other enclaves for cells, oldest first.
    queued_requests: VecDeque<(Identity, Body)>,
    gathers: Vec<GatherTask>,
    /// The moving average of the time from the start of a gather to a reply.
    fetch_latency: Duration,
    refill: Option<Refill>,
    refill_check: Option<RefillCheck>,
    /// See [`Member::set_disconnected_slots`].
    disconnected_slots: SlotSet,
    host_refill_limit: Option<HostLimit>,
    /// The last ranges that this member has decoded in this segment.
    sent_ranges: VecDeque<SentRange>,
    /// Set while the role is `Prefilling`.
    prefill: Option<Prefill>,
    /// A joiner that was a candidate may hold shards that writes above this version have replaced.
    retained_version: Option<Version>,
    repair: Repair,
    suspect_shards: SuspectShards,
    scrub: Scrub,
}

impl Recovery {
    pub fn new(geometry: Geometry) -> Self {
        Self {
            code: ErasureCode::new(geometry),
            catch_up: CatchUp::default(),
            catch_up_budget: CatchUpBudget::default(),
            queued_requests: VecDeque::new(),
            gathers: Vec::new(),
            fetch_latency: Duration::ZERO,
            refill: None,
            refill_check: None,
            disconnected_slots: SlotSet::default(),
            host_refill_limit: None,
            sent_ranges: VecDeque::new(),
            prefill: None,
            retained_version: None,
            repair: Repair::default(),
            suspect_shards: SuspectShards::default(),
            scrub: Scrub::default(),
        }
    }

    /// Call it for each `new` record, also if that does not list this member.
    pub fn install(&mut self, old: &Record, new: &Record) {
        self.suspect_shards.install(old, new);
    }

    /// Drops the open requests of this member, with their buffered shards, and the queued requests of other enclaves.
    pub fn cancel_requests(&mut self) {
        self.catch_up.restart();
        self.gathers.clear();
        self.queued_requests.clear();
    }

    /// Forgets the writes above `commit`, which a rollback has erased.
    pub fn truncate_undecoded_writes(&mut self, commit: Version) {
        self.repair.undecoded_writes.retain(|&(_, version)| version <= commit);
    }

    /// Returns true from the start of a refill or a prefill until the member votes.
    pub fn is_filling(&self) -> bool {
        self.refill.is_some()
    }

    pub fn refilled_range_count(&self) -> u32 {
        self.refill.as_ref().map_or(0, Refill::done_count)
    }

    pub fn get_prefill_status(&self) -> Option<PrefillStatus> {
        self.prefill.as_ref().map(Prefill::get_status)
    }

    pub fn get_scrub_deadline(&self) -> Option<Timestamp> {
        self.scrub.deadline
    }

    pub fn damaged_count(&self) -> usize {
        self.repair.damaged_count()
    }

    pub fn recurrence_count(&self) -> u64 {
        self.repair.recurrence_count
    }

    pub fn is_lost(&self, sector: SectorIndex) -> bool {
        self.repair.is_lost(sector)
    }

    /// Returns the oldest version above `stable` that was stored without shards, and that a peer may still supply.
    pub fn find_oldest_hold(&self, stable: Version) -> Option<Version> {
        self.repair.find_oldest_hold(stable)
    }

    /// Returns true if `successor` may have copied a wrong shard that it has not begun to repair.
    pub fn has_unconfirmed_sector(&self, successor: NodeKey) -> bool {
        self.suspect_shards.has_unconfirmed_sector(successor)
    }

    /// Returns the shards that wait for a decode or for the end of one, each with the slot to which they belong.
    #[cfg(feature = "inspection")]
    pub fn iter_buffers(&self) -> impl Iterator<Item = (crate::Slot, &crate::ShardBatch)> {
        let gathered = self
            .gathers
            .iter()
            .flat_map(|task| task.gather.iter_batches())
            .map(|(slot, shards)| (*slot, shards));
        let caught_up = self.catch_up.iter_replies().map(|reply| (reply.from, &reply.shards));
        let decodes = self.gathers.iter().filter_map(|task| task.decode.as_ref());
        let decoded =
            decodes.flat_map(|decode| &decode.refill_replies).map(|reply| (reply.slot, &reply.shards));
        gathered.chain(caught_up).chain(decoded)
    }
}

impl Member {
    /// Repeats every request in the segment that this member has just entered.
    pub(super) fn restart_recovery(&mut self) {
        self.recovery.cancel_requests();
        self.recovery.sent_ranges.clear();
        self.restart_refill_requests();
        self.set_disconnected_slots(SlotSet::default());
        self.recovery.repair.restart(self.now);
    }

    /// Drives the phases that fetch shards, which a candidate runs too.
    pub(super) fn handle_recovery_timeouts(&mut self) {
        self.storage.remove_spares_through(self.sequence.stable());
        self.handle_catch_up_timeout();
        self.run_background_step();
        self.handle_gather_timeouts();
        self.drive_refill();
        self.handle_repair_timeout();
    }

    pub(super) fn get_recovery_deadline(&self) -> Option<Timestamp> {
        find_earliest([
            (self.storage.spares().has_any_through(self.sequence.stable()) || self.has_background_work())
                .then_some(self.now),
            self.recovery.catch_up.find_deadline(),
            self.recovery.gathers.iter().map(|task| task.deadline).min(),
            self.get_refill_deadline(),
            self.recovery.repair.deadline,
        ])
    }
}
