//! One simulated signer process: a `VolumeState` wired to a writer for each array.

use std::time::Duration;

use ramvault_protocol::volume::{
    OperationId, SectorValue, VolumeConfig, VolumeLayout, VolumeState, VolumeStatus, VolumeVersion,
};
use ramvault_protocol::{ArrayCommand, Epoch, Timestamp};

use super::backups::{BackupRequest, Backups, SignerBackups};
use super::history::Floors;
use crate::{Cluster, NodeId};

#[derive(Clone, Copy, Debug)]
pub(super) enum Request {
    Read {
        sector: u64,
    },
    ReadDuringPause {
        sector: u64,
    },
    Write {
        write_index: usize,
    },
    BeginUpdate {
        update_index: usize,
    },
    /// An update of many that writes nothing.
    KeepAll,
    Backup(BackupRequest),
    WaitErased {
        sector: u64,
        version: VolumeVersion,
    },
}

/// What was true when an operation began.
#[derive(Clone)]
pub(super) struct Start {
    pub floors: Floors,
    /// The epoch that owned the cache array.
    pub owner_epoch: Epoch,
    /// The inputs of an update of many that it does not write. Its success proves them.
    pub kept_values: Vec<(u64, SectorValue)>,
}

/// An update whose function has not decided yet.
pub(super) struct OpenUpdate {
    pub update_index: usize,
    pub id: OperationId,
    pub sector: u64,
    pub start: Start,
    /// The function's input, once it has arrived.
    pub value: Option<SectorValue>,
    /// Empty unless it is an update of many. `value` is then the first of `many_values`.
    pub many_sectors: Vec<u64>,
    pub many_values: Vec<SectorValue>,
}

pub(super) struct Signer {
    pub volume: VolumeState<(Request, Start)>,
    /// Indexed by array.
    pub writers: Vec<NodeId>,
    /// Set once the volume serves.
    pub epoch: Option<Epoch>,
    pub is_standby: bool,
    pub updates: Vec<OpenUpdate>,
    pub backups: SignerBackups,
    /// The sector and the version of each write that this signer has acknowledged.
    pub acknowledged_writes: Vec<(u64, VolumeVersion)>,
    /// How far the host has moved the volume's clock forward.
    pub clock_offset: Duration,
}

impl Signer {
    pub fn start(cluster: &mut Cluster, layout: &VolumeLayout, config: &VolumeConfig) -> Self {
        Self {
            volume: VolumeState::new(layout.clone(), config.clone(), cluster.get_time()),
            writers: (0..layout.array_count()).map(|array| cluster.start_writer(array)).collect(),
            epoch: None,
            is_standby: false,
            updates: Vec::new(),
            backups: SignerBackups::default(),
            acknowledged_writes: Vec::new(),
            clock_offset: Duration::ZERO,
        }
    }

    pub fn get_time(&self, cluster: &Cluster) -> Timestamp {
        cluster.get_time() + self.clock_offset
    }

    pub fn is_timeout_due(&self, cluster: &Cluster) -> bool {
        self.volume.poll_timeout().is_some_and(|deadline| deadline <= self.get_time(cluster))
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.volume.get_status(), VolumeStatus::Failed(_))
    }

    /// A signer that fails wipes its memory, which may have the only copy of a sector.
    pub fn check_failure(&self, cluster: &Cluster) {
        let has_cause = |array| {
            let oracle = cluster.get_oracle(array);
            Some(oracle.get_record().get_epoch()) > self.epoch || oracle.is_lost() || oracle.has_corruption()
        };
        assert!(
            (0..self.writers.len()).any(has_cause),
            "progress: the owner has ended as {:?}",
            self.volume.get_status()
        );
    }

    pub fn forward_commands(&mut self, cluster: &mut Cluster, backups: &mut Backups) {
        if let VolumeStatus::Serving { epoch } = self.volume.get_status() {
            self.epoch = Some(*epoch);
        }
        while let Some((array, command)) = self.volume.poll_command() {
            if let (true, ArrayCommand::AttachFirst { min_epoch }) = (self.is_standby, &command) {
                Self::check_takeover(cluster, array, *min_epoch);
            }
            backups.record_command(array, &command);
            cluster.submit(self.writers[array], command);
        }
    }
}
