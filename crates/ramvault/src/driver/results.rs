//! The outputs of the volume that are too slow to deliver under its lock.

use std::sync::Arc;

use futures_channel::oneshot;
use ramvault_protocol::volume::{Body, Outcome, VolumeStatus};

use super::erasure_barrier::ErasureBarrier;
use crate::Error;
use crate::operation::OutcomeSender;

pub(super) type AttachSender = oneshot::Sender<Result<VolumeStatus, Error>>;

#[derive(Default)]
pub(super) struct Results {
    pub released_bodies: Vec<Body>,
    pub completions: Vec<(OutcomeSender, Result<Outcome, Error>)>,
    pub attach_completion: Option<(AttachSender, Result<VolumeStatus, Error>)>,
    /// Last, so that it is dropped after the values.
    pub barriers: Vec<Arc<ErasureBarrier>>,
}

impl Results {
    pub fn len(&self) -> usize {
        self.completions.len().max(self.released_bodies.len())
    }

    /// Moves at most `count` completions, the oldest first, and as many bodies to `other`.
    pub fn move_to(&mut self, other: &mut Self, count: usize) {
        other.released_bodies.extend(self.released_bodies.drain(..count.min(self.released_bodies.len())));
        self.move_completions_to(other, count);
    }

    pub fn move_completions_to(&mut self, other: &mut Self, count: usize) {
        other.completions.extend(self.completions.drain(..count.min(self.completions.len())));
        if self.len() == 0 {
            other.barriers.append(&mut self.barriers);
        } else {
            other.barriers.extend_from_slice(&self.barriers);
        }
    }

    /// Wipes the bodies, and then wakes the tasks.
    pub fn deliver(&mut self) {
        self.released_bodies.clear();
        // A send fails only if the caller has dropped its future.
        for (sender, result) in self.completions.drain(..) {
            let _ = sender.send(result);
        }
        if let Some((sender, result)) = self.attach_completion.take() {
            let _ = sender.send(result);
        }
        self.barriers.clear();
    }
}
