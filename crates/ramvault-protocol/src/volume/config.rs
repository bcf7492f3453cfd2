//! Limits and tuning of a volume's writer. No setting affects safety.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::BackupPolicy;
use crate::Limits;

/// Where a single-sector write goes when the protocol allows both arrays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WriteRouting {
    /// To the cache array, except for discards and cold writes, and while many writes are open.
    #[default]
    Automatic,
    /// Gains the most group commit. Off because one array then limits throughput. Turn it on to
    /// measure the cache array alone (journal/hot-sectors.md).
    AlwaysCache,
    /// Stores each sector once instead of twice. Off because every write then wakes a whole home
    /// array. Turn it on for a bulk load, or to measure (journal/hot-sectors.md).
    AlwaysDirect,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct VolumeConfig {
    /// How long attach may take. In a migration's attach, each line that it reads restarts this timeout.
    pub attach_timeout: Duration,
    /// If false, the attach waits while a signer is connected, and so times out.
    pub may_fence_signer: bool,
    /// How long an operation may take, including the delay of `VolumeState::record_input_delay`.
    pub operation_timeout: Duration,
    /// More operations are refused as overloaded. A batch counts as [`compute_call_weight`](super::compute_call_weight).
    pub max_open_operations: usize,
    /// Uncommitted sector writes of callers per array, timed-out ones included. More wait, or are refused behind timed-out ones.
    /// Write-backs and rewrites together have the same limit.
    pub max_open_writes: usize,
    /// Confirmations in flight. Later operations share the next one.
    pub max_open_confirmations: u64,
    /// Label reads in flight during attach.
    pub max_open_line_reads: u32,
    /// Sectors in the read cache; 0 disables it.
    pub read_cache_sectors: usize,
    /// Loads every sector in the background and keeps it, so that every update takes one round trip. It needs memory
    /// for the whole volume, so the library decides it (journal/preload.md).
    pub keep_volume_in_memory: bool,
    /// A snapshot fails when it keeps more old values than this.
    pub max_snapshot_sectors: usize,
    /// The sectors of an eviction batch while the homes keep up, at most 64.
    pub write_back_batch_sectors: usize,
    pub write_routing: WriteRouting,
    /// `Automatic` writes directly while the open writes and updates have more sectors than this.
    pub direct_write_backlog: usize,
    #[serde(skip)]
    pub limits: Limits,
    #[serde(skip)]
    pub backup_policy: BackupPolicy,
}

impl Default for VolumeConfig {
    fn default() -> Self {
        Self {
            attach_timeout: Duration::from_secs(8),
            may_fence_signer: true,
            operation_timeout: Duration::from_secs(5),
            // The calls of a stall of 3 s, at 20,000 per second.
            max_open_operations: 65_536,
            max_open_writes: 65_536,
            max_open_confirmations: 16,
            max_open_line_reads: 8_192,
            // Three quarters are protected from scans, which covers a hot set of 30,000 sectors.
            read_cache_sectors: 49_152,
            keep_volume_in_memory: false,
            max_snapshot_sectors: 65_536,
            write_back_batch_sectors: 16,
            write_routing: WriteRouting::Automatic,
            // Enough to fill an entry for each of many homes, so that direct writes share their wakeups.
            direct_write_backlog: 2_048,
            limits: Limits::default(),
            backup_policy: BackupPolicy::Unchecked,
        }
    }
}
