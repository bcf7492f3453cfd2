//! How current the backups are.

use std::fmt;
use std::time::{Duration, Instant};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use ramvault::VolumeId;

use crate::{Backup, BackupError, Chain, Digest};

/// The state of a [`BackupLoop`](crate::BackupLoop).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackupStatus {
    /// The volume that the loop backs up.
    pub volume_id: Option<VolumeId>,
    /// The time since the snapshot of the newest durable backup, or since the loop's start if it has seen none.
    /// A total loss now would lose the writes of this time. It is `Duration::MAX` if that backup's time is in the future.
    pub age: Duration,
    /// The same for full backups.
    pub full_age: Duration,
    /// Whether the directory had an intact chain when the loop last looked.
    pub is_restorable: bool,
    /// The sectors that this loop's newest backup has as missing. Their newest copies are older than `age`.
    pub missing_count: u64,
    /// The backups that this loop has published.
    pub backup_count: u64,
    /// The full ones among them.
    pub full_count: u64,
    /// The size of their parts.
    pub written_bytes: u64,
    /// Failed backups and deletions, and chains that it found damaged.
    pub failure_count: u64,
    /// The latest of those.
    pub last_error: Option<String>,
}

impl BackupStatus {
    /// Returns the metrics in the Prometheus text format, `text/plain; version=0.0.4`.
    pub fn encode_metrics(&self) -> String {
        let (mut registry, mut text) = (Registry::default(), String::new());
        registry.register_collector(Box::new(self.clone()));
        prometheus_client::encoding::text::encode_registry(&mut text, &registry)
            .expect("a string accepts any text");
        text
    }
}

impl Collector for BackupStatus {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        use MetricType::{Counter, Gauge};
        let metrics = [
            ("age_seconds", Gauge, "Time since the snapshot of the newest backup.", self.age.as_secs_f64()),
            ("full_age_seconds", Gauge, "The same for full backups.", self.full_age.as_secs_f64()),
            (
                "restorable",
                Gauge,
                "1 if the directory has an intact chain.",
                u8::from(self.is_restorable).into(),
            ),
            (
                "missing_sectors",
                Gauge,
                "Sectors that the newest backup could not read.",
                self.missing_count as f64,
            ),
            ("written_bytes_total", Counter, "Size of the published backups.", self.written_bytes as f64),
            (
                "failures_total",
                Counter,
                "Failed backups and deletions, and damaged chains.",
                self.failure_count as f64,
            ),
        ];
        // An alert finds the volumes that had this series, and have lost it in a takeover. The label is the hosts'.
        let labels = [("volume", self.volume_id.map(|id| format!("{:?}", id.0)).unwrap_or_default())];
        encoder
            .encode_descriptor(
                "ramvault_backup_enabled",
                "1 while this signer backs up the volume.",
                None,
                Gauge,
            )?
            .encode_family(&labels)?
            .encode_gauge(&1_i64)?;
        // In the classic format a counter's family has the suffix too, which `encode_counter` would repeat.
        metrics.into_iter().try_for_each(|(name, metric_type, help, value)| {
            encoder
                .encode_descriptor(&format!("ramvault_backup_{name}"), help, None, metric_type)?
                .encode_gauge(&value)
        })
    }
}

/// Ages are measured with the monotonic clock, except those of an earlier signer's backups.
#[derive(Debug)]
pub(crate) struct StatusTracker {
    /// Its ages are as of `newest_time` and `full_time`.
    status: BackupStatus,
    newest_time: Instant,
    full_time: Instant,
    /// The earlier signer's backup that gave the ages.
    inherited_digest: Option<Digest>,
}

impl StatusTracker {
    pub fn new(volume_id: VolumeId) -> Self {
        let (status, now) =
            (BackupStatus { volume_id: Some(volume_id), ..Default::default() }, Instant::now());
        Self { status, newest_time: now, full_time: now, inherited_digest: None }
    }

    pub fn get_status(&self) -> BackupStatus {
        let age = self.status.age.saturating_add(self.newest_time.elapsed());
        let full_age = self.status.full_age.saturating_add(self.full_time.elapsed());
        BackupStatus { age, full_age, ..self.status.clone() }
    }

    pub fn record_volume(&mut self, volume_id: VolumeId) {
        self.status.volume_id = Some(volume_id);
    }

    /// It reads the wall clock once for each backup, so that setting that clock back lowers no age.
    pub fn record_chain(&mut self, chain: Option<&Chain>) {
        self.status.is_restorable = chain.is_some();
        if let Some(chain) = chain.filter(|_| self.status.backup_count == 0)
            && let digest = chain.get_newest().manifest_digest
            && self.inherited_digest.replace(digest) != Some(digest)
        {
            (self.status.age, self.newest_time) = (chain.get_newest().manifest.get_age(), Instant::now());
            (self.status.full_age, self.full_time) = (chain.get_full().manifest.get_age(), Instant::now());
        }
    }

    pub fn record_damage(&mut self) {
        self.status.is_restorable = false;
    }

    pub fn record_backup(&mut self, backup: &Backup, snapshot_time: Instant) {
        if self.status.backup_count == 0 || snapshot_time > self.newest_time {
            (self.status.age, self.newest_time) = (Duration::ZERO, snapshot_time);
            self.status.missing_count = backup.manifest.counts.missing_count;
        }
        if backup.manifest.since.is_none() {
            (self.status.full_age, self.full_time) = (Duration::ZERO, snapshot_time);
            self.status.full_count += 1;
            self.status.is_restorable = true;
        }
        self.status.backup_count += 1;
        self.status.written_bytes += backup.manifest.get_bytes();
    }

    pub fn record_failure(&mut self, error: &BackupError) {
        self.status.failure_count += 1;
        self.status.last_error = Some(error.to_string());
    }
}
