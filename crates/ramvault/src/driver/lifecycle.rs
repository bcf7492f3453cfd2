//! The phases from an open volume to the exit of its last worker.

use std::time::Duration;

use futures_channel::oneshot;
use ramvault_protocol::Timestamp;
use ramvault_protocol::volume::{VolumeState, VolumeStatus};

use super::inputs::Request;
use crate::Error;

/// How long close waits for write-back. The next signer writes back whatever remains.
const CLOSE_WRITE_BACK_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) type CloseSender = oneshot::Sender<()>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    /// New operations are refused, and the open ones finish or time out.
    Draining,
    WritingBack {
        deadline: Timestamp,
    },
    /// The workers exit.
    Stopping,
}

pub(super) struct Lifecycle {
    phase: Phase,
    running_worker_count: usize,
    has_thread_failed: bool,
    close_senders: Vec<CloseSender>,
}

impl Lifecycle {
    pub fn new(worker_count: usize) -> Self {
        Self {
            phase: Phase::Open,
            running_worker_count: worker_count,
            has_thread_failed: false,
            close_senders: Vec::new(),
        }
    }

    pub fn is_open(&self) -> bool {
        self.phase == Phase::Open
    }

    pub fn is_stopping(&self) -> bool {
        self.phase == Phase::Stopping
    }

    pub fn has_running_workers(&self) -> bool {
        self.running_worker_count > 0
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        match self.phase {
            Phase::WritingBack { deadline } => Some(deadline),
            Phase::Open | Phase::Draining | Phase::Stopping => None,
        }
    }

    pub fn create_closed_error(&self) -> Error {
        if self.has_thread_failed { Error::from_thread_failure() } else { Error::Closed }
    }

    pub fn start_close(&mut self) -> oneshot::Receiver<()> {
        if self.is_open() {
            self.phase = Phase::Draining;
        }
        let (sender, receiver) = oneshot::channel();
        if self.has_running_workers() {
            self.close_senders.push(sender);
        } else if !self.has_thread_failed {
            let _ = sender.send(());
        }
        receiver
    }

    pub fn advance_close(&mut self, now: Timestamp, volume: &mut VolumeState<Request>) {
        if self.phase == Phase::Draining && volume.get_open_operation_count() == 0 {
            self.phase = Phase::WritingBack { deadline: now + CLOSE_WRITE_BACK_TIMEOUT };
        }
        if let Some(deadline) = self.get_deadline() {
            let is_serving = matches!(volume.get_status(), VolumeStatus::Serving { .. });
            if !is_serving || volume.is_idle() || deadline <= now {
                self.phase = Phase::Stopping;
            }
        }
    }

    /// The workers then exit, which fails the open operations.
    pub fn record_sender_failure(&mut self) {
        (self.has_thread_failed, self.phase) = (true, Phase::Stopping);
    }

    /// Returns the calls to `close` that have now succeeded. After a failure it cancels them instead.
    pub fn record_worker_exit(&mut self, has_failed: bool) -> Vec<CloseSender> {
        self.running_worker_count -= 1;
        self.has_thread_failed |= has_failed;
        self.phase = Phase::Stopping;
        if self.has_running_workers() {
            return Vec::new();
        }
        self.close_senders.drain(..).filter(|_| !self.has_thread_failed).collect()
    }
}
