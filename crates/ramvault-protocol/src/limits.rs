//! The caps, windows and batch sizes of the protocol. `limits.md`, beside this file, lists what happens at each.
//!
//! The simulator draws every cap small enough to be reached, and a sweep fails unless it reaches each [`Cap`].

use std::sync::OnceLock;

/// The caps that are not settings. Deserialization skips them, so the host cannot change one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The sector writes above `commit` that a member stores, and the largest window of a writer.
    /// It must hold the largest batch.
    pub provisional_writes: usize,
    /// The separate runs of entries that a member stores beyond a gap. Catch-up fetches the others.
    pub entry_runs: usize,
    /// The spares that a member erases in one step, so that a large backlog causes no long pause.
    pub spare_removal_step: usize,
    /// The floor of the default spare limit, which leaves room for the extra spares of damaged sectors.
    pub min_spare_limit: u64,
    /// The sectors of one range of refill or scrub, of one repair, and of one read.
    pub fetch_sectors: usize,
    /// A small array still gets this many ranges, so that every voter shares the work.
    pub min_range_count: u32,
    /// Bounds a decoder's memory, at about 0.6 MB for each 128 sectors. A joiner retries what is refused.
    pub refill_gathers: u32,
    /// The sectors of a gather that a refill or the scrub decodes in one step.
    pub decode_step_sectors: usize,
    /// The requests of other enclaves for cells that wait for a step. A further one makes the member answer the oldest.
    pub queued_requests: usize,
    /// The candidates for which a voter holds `stable` back. It refuses further ones.
    pub candidates: usize,
    /// A write or a catch-up reply takes no further entry once it has this many bytes.
    pub message_bytes: usize,
    /// A writer packs queued writes into one entry up to this many sectors.
    pub entry_writes: usize,
    /// Bounds a writer's read replies in flight to about 1 MB for each member. Further reads wait in the queue.
    /// A member keeps as many requests while it catches up.
    pub read_batches: usize,
    /// The bodies whose release a volume defers to its caller. It releases further ones itself.
    pub released_bodies: usize,
    /// Bounds the time of one insertion into the read cache when every entry is referenced.
    pub second_chances: usize,
    /// The longest batch of a volume's background load or scan: 2 ms of a 2 Gbit/s link.
    pub preload_sectors: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            provisional_writes: crate::MAX_WINDOW,
            entry_runs: 1024,
            spare_removal_step: 2048,
            min_spare_limit: 1 << 18,
            fetch_sectors: crate::message::MAX_FETCH_SECTORS,
            min_range_count: 16,
            refill_gathers: 64,
            decode_step_sectors: 32,
            queued_requests: 1024,
            candidates: 16,
            message_bytes: crate::message::TARGET_MESSAGE_BYTES,
            entry_writes: crate::MAX_ENTRY_WRITES,
            read_batches: 16,
            released_bodies: 8192,
            second_chances: 128,
            preload_sectors: 128,
        }
    }
}

macro_rules! define_caps {
    ($($variant:ident => $name:literal,)*) => {
        /// A coverage mark for each place where a cap of [`Limits`] or of a setting refuses or defers work.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Cap {
            $($variant,)*
        }

        #[cfg(feature = "inspection")]
        impl Cap {
            /// In the order of the variants.
            pub const NAMES: &[&str] = &[$(concat!("cap_", $name),)*];
        }
    };
}

define_caps! {
    ProvisionalWrites => "provisional_writes",
    EntryRuns => "entry_runs",
    SpareRemovalStep => "spare_removal_step",
    SpareLimit => "spare_limit",
    RangeSectors => "range_sectors",
    RepairSectors => "repair_sectors",
    RefillGathers => "refill_gathers",
    RefillWindow => "refill_window",
    DecodeStepSectors => "decode_step_sectors",
    QueuedRequests => "queued_requests",
    Candidates => "candidates",
    DeferredReads => "deferred_reads",
    CatchUpBytes => "catch_up_bytes",
    WriteBytes => "write_bytes",
    EntryWrites => "entry_writes",
    WriterWindow => "writer_window",
    OpenEntries => "open_entries",
    TailWrites => "tail_writes",
    TailWritesWithoutSpares => "tail_writes_without_spares",
    ReadSectors => "read_sectors",
    ReadBatches => "read_batches",
    OpenOperations => "open_operations",
    OpenWrites => "open_writes",
    OpenStableWaits => "open_stable_waits",
    OpenConfirmations => "open_confirmations",
    OpenLineReads => "open_line_reads",
    CacheLines => "cache_lines",
    DirectWriteBacklog => "direct_write_backlog",
    WriteBackSectors => "write_back_sectors",
    OpenWriteBacks => "open_write_backs",
    PreloadSectors => "preload_sectors",
    ReadCacheSectors => "read_cache_sectors",
    SecondChances => "second_chances",
    ReleasedBodies => "released_bodies",
}

/// Only the simulator sets it. The counters are there and not behind a Cargo feature, which a build of the
/// whole workspace would also turn on in the enclave.
static OBSERVER: OnceLock<fn(Cap)> = OnceLock::new();

impl Cap {
    /// Returns `is_hit`, and reports a hit to the observer.
    #[inline]
    pub(crate) fn mark_if(self, is_hit: bool) -> bool {
        if is_hit && let Some(observe_hit) = OBSERVER.get() {
            observe_hit(self);
        }
        is_hit
    }

    /// Returns at most `limit`, and reports a hit if `count` is more.
    #[inline]
    pub(crate) fn truncate<T: Ord + Copy>(self, count: T, limit: T) -> T {
        if self.mark_if(count > limit) { limit } else { count }
    }

    /// Only the first call in a process has an effect.
    #[cfg(feature = "inspection")]
    pub fn set_observer(observe_hit: fn(Self)) {
        OBSERVER.get_or_init(|| observe_hit);
    }
}
