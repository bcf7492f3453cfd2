//! The volumes in a deployment's status.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{ArrayState, ArrayStatus, ClusterStatus, LifecycleState};
use crate::{Layout, VolumeEntry};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolumeStatus {
    pub volume: String,
    pub capacity: u64,
    /// That of its worst array.
    pub state: ArrayState,
    /// That of its cache array. Absent if that is unknown.
    pub lifecycle: Option<LifecycleState>,
    pub is_signer_connected: bool,
    /// The indexes by which the hosts' logs, and the commands that cover all volumes, name its arrays.
    pub arrays: Range<usize>,
}

pub(super) fn list_volume_statuses(layout: &Layout, arrays: &[ArrayStatus]) -> Vec<VolumeStatus> {
    layout.list_live_volumes().iter().map(|volume| VolumeStatus::new(volume, arrays)).collect()
}

impl VolumeStatus {
    fn new(volume: &VolumeEntry, arrays: &[ArrayStatus]) -> Self {
        let arrays = &arrays[volume.arrays.clone()];
        let mut members = arrays.iter().flat_map(|array| &array.members);
        Self {
            volume: volume.get_name(),
            capacity: volume.capacity,
            state: arrays.iter().map(|array| array.state).max().unwrap_or(ArrayState::Unavailable),
            lifecycle: arrays.last().and_then(|cache| Some(cache.lifecycle.as_ref()?.state)),
            is_signer_connected: members.any(|member| member.report.is_signer_connected),
            arrays: volume.arrays.clone(),
        }
    }
}

impl ClusterStatus {
    /// Keeps only the arrays of `volume`, and numbers them from 0.
    pub(crate) fn extract_volume(mut self, volume: &VolumeEntry) -> Self {
        let first_index = volume.arrays.start;
        self.arrays = self.arrays.drain(volume.arrays.clone()).collect();
        let members = self.arrays.iter_mut().flat_map(|array| &mut array.members);
        members.for_each(|member| member.array -= first_index);
        for host in &mut self.hosts {
            host.domain_refusals.retain(|id| volume.arrays.contains(&id.array));
            host.domain_refusals.iter_mut().for_each(|id| id.array -= first_index);
        }
        Self { volume: volume.get_name(), capacity: volume.capacity, ..self }
    }
}
