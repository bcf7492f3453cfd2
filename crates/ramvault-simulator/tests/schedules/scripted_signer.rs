//! A whole signer on the scripted cluster: the volume's state machine over one home and a cache array.

use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::SecretBytes;
use ramvault_protocol::Timestamp;
use ramvault_protocol::volume::{
    Operation, Outcome, SectorContent, SectorWrite, VolumeConfig, VolumeError, VolumeLayout, VolumeState,
    VolumeStatus, VolumeVersion, compute_home_sector_count,
};
use ramvault_simulator::{Cluster, ClusterConfig, NodeId};

use crate::script::{SECTOR, SETTLING_TIME};

const CAPACITY: u64 = 8;
pub const LINE_COUNT: u32 = 4;
pub const CACHE_ARRAY: usize = 1;

pub fn start_volume_cluster() -> Cluster {
    Cluster::new(create_volume_config())
}

pub fn create_volume_config() -> ClusterConfig {
    let sector_counts = vec![compute_home_sector_count(CAPACITY, 1).unwrap(), LINE_COUNT];
    ClusterConfig { sector_counts, ..ClusterConfig::new(10, 3) }
}

/// Its volume's clock stands still, so no timeout or write-back hides a wrong answer.
pub struct Signer {
    /// The context of an operation is its index in `results`.
    pub volume: VolumeState<usize>,
    /// The writer of each array, and how many of its events the volume has taken.
    writers: [(NodeId, usize); 2],
    results: Vec<Option<Result<Outcome, VolumeError>>>,
}

impl Signer {
    pub fn attach(cluster: &mut Cluster) -> Self {
        Self::attach_with_config(cluster, VolumeConfig::default())
    }

    pub fn attach_with_config(cluster: &mut Cluster, config: VolumeConfig) -> Self {
        let mut signer = Self::begin_attach(cluster, config);
        let is_serving = |signer: &Self| matches!(signer.volume.get_status(), VolumeStatus::Serving { .. });
        assert!(signer.run_until(cluster, SETTLING_TIME, is_serving), "progress: the signer did not attach");
        signer
    }

    pub fn begin_attach(cluster: &mut Cluster, config: VolumeConfig) -> Self {
        Self::begin_attach_with(cluster, config, Cluster::start_writer)
    }

    pub fn begin_attach_with(
        cluster: &mut Cluster,
        config: VolumeConfig,
        start_writer: fn(&mut Cluster, usize) -> NodeId,
    ) -> Self {
        let body_bytes = cluster.get_config().geometry.body_bytes();
        let layout = VolumeLayout::new(CAPACITY, 1, LINE_COUNT, body_bytes, [0; 16]).unwrap();
        Self {
            volume: VolumeState::new(layout, config, Timestamp::ZERO),
            writers: [0, CACHE_ARRAY].map(|array| (start_writer(cluster, array), 0)),
            results: Vec::new(),
        }
    }

    pub fn get_writers(&self) -> [NodeId; 2] {
        self.writers.map(|(writer, _)| writer)
    }

    /// Returns the index of the operation.
    pub fn submit(&mut self, operation: Operation) -> usize {
        self.volume.submit(Timestamp::ZERO, operation, self.results.len());
        self.results.push(None);
        self.results.len() - 1
    }

    /// Submits a write of `counter` that expects `version`.
    pub fn submit_write(&mut self, version: VolumeVersion, counter: u8) -> usize {
        let mut body = SecretBytes::zeroed(self.volume.get_layout().body_bytes());
        body[0] = counter;
        let (body, expected_version) = (Some(Arc::new(body.into())), Some(version));
        self.submit(Operation::Write(SectorWrite { sector: SECTOR.into(), body, expected_version }))
    }

    /// Returns `None` if the operation is still open after `timeout`.
    pub fn wait_for_result(
        &mut self,
        cluster: &mut Cluster,
        operation: usize,
        timeout: Duration,
    ) -> Option<Result<Outcome, VolumeError>> {
        self.run_until(cluster, timeout, |signer| signer.results[operation].is_some());
        self.results[operation].clone()
    }

    /// Returns the version and the counter, which is 0 before the first write.
    pub fn read_counter(&mut self, cluster: &mut Cluster) -> (VolumeVersion, u8) {
        let read = self.submit(Operation::Read { sector: SECTOR.into() });
        match self.wait_for_result(cluster, read, SETTLING_TIME) {
            Some(Ok(Outcome::Read(value))) => {
                (value.version, if let SectorContent::Written(body) = value.content { body[0] } else { 0 })
            }
            result => panic!("the read gave {result:?}"),
        }
    }

    /// Reads the counter and replaces it. Returns the new version.
    pub fn update_counter(&mut self, cluster: &mut Cluster, counter: u8) -> VolumeVersion {
        let (version, _) = self.read_counter(cluster);
        let write = self.submit_write(version, counter);
        match self.wait_for_result(cluster, write, SETTLING_TIME) {
            Some(Ok(Outcome::Written(version))) => version,
            result => panic!("the write gave {result:?}"),
        }
    }

    pub fn run_until(
        &mut self,
        cluster: &mut Cluster,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> bool {
        let end = cluster.get_time() + timeout;
        loop {
            for (array, (writer, event_count)) in self.writers.iter_mut().enumerate() {
                for event in cluster.iter_events(*writer).skip(*event_count) {
                    self.volume.handle_event(Timestamp::ZERO, array, event.clone());
                    *event_count += 1;
                }
            }
            while let Some((array, command)) = self.volume.poll_command() {
                cluster.submit(self.writers[array].0, command);
            }
            while let Some(completion) = self.volume.poll_completion() {
                self.results[completion.context] = Some(completion.result);
            }
            if condition(self) || !cluster.run_step(end) {
                return condition(self);
            }
        }
    }
}
