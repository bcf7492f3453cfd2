//! Records one signer's operations in a history, for the checker that `chaos` uses.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ramvault::{Error, Version};

use super::Stamp;
use super::verifier::{Observation, Value};
use crate::history::{Access, Content, Event, HistoryFile, Operation, Outcome, Snapshot, Wallet};

/// Puts the epoch in an id's leading decimal digits, so that ids are unique across signers.
const IDS_PER_EPOCH: u64 = 1_000_000_000_000;

/// Without a file, it records nothing and leaves stamps unchanged.
#[derive(Clone, Default)]
pub struct HistoryRecorder {
    file: Option<Arc<HistoryFile>>,
    epoch: u32,
    last_id: Arc<AtomicU64>,
}

/// The id of a recorded call.
#[derive(Clone, Copy)]
pub(super) struct CallId(Option<u64>);

/// A sector, what an operation read there, and the value that it wrote.
pub(super) type Change = (u64, Option<Observation>, Value);

impl HistoryRecorder {
    /// Call this as soon as the attach with `epoch` has returned.
    pub fn record_attach(file: Option<Arc<HistoryFile>>, epoch: u32) -> Self {
        file.iter().for_each(|file| file.append_event(&Event::Attached { epoch }));
        Self { file, epoch, last_id: Arc::new(u64::from(epoch).wrapping_mul(IDS_PER_EPOCH).into()) }
    }

    pub(super) fn record_reattach(&self, epoch: u32) -> Self {
        Self::record_attach(self.file.clone(), epoch)
    }

    pub(super) fn record_call(&self, operation: Operation) -> CallId {
        CallId(self.file.as_ref().map(|file| {
            let id = self.last_id.fetch_add(1, Ordering::Relaxed) + 1;
            file.append_event(&Event::Called { id, epoch: self.epoch, operation });
            id
        }))
    }

    pub(super) fn record_read(&self, id: CallId, sector: u64, result: Result<Observation, &Error>) {
        self.record_return(id, result, |read| {
            vec![Access { sector, read: Some(create_snapshot(read)), written: None }]
        });
    }

    pub(super) fn record_write(&self, id: CallId, changes: &[Change], result: Result<&Version, &Error>) {
        self.record_return(id, result, |&version| {
            let create_access = |&(sector, read, value): &Change| Access {
                sector,
                read: read.map(create_snapshot),
                written: Some(create_snapshot(Observation { version, value })),
            };
            changes.iter().map(create_access).collect()
        });
    }

    fn record_return<T>(
        &self,
        id: CallId,
        result: Result<T, &Error>,
        list_accesses: impl FnOnce(T) -> Vec<Access>,
    ) {
        if let Some((file, id)) = self.file.as_ref().zip(id.0) {
            let outcome = result.map_or_else(Outcome::from, |value| Outcome::Succeeded(list_accesses(value)));
            file.append_event(&Event::Returned { id, outcome });
        }
    }
}

impl CallId {
    /// Names this call in `stamp`. A write that is conditional on `read` is a spend.
    pub fn label_stamp(self, stamp: Stamp, read: Option<Observation>) -> Stamp {
        let Some(write_id) = self.0 else { return stamp };
        let spend_count = read.map_or(0, |read| create_snapshot(read).content.get_wallet().spend_count + 1);
        Stamp { write_id, spend_count, ..stamp }
    }
}

fn create_snapshot(Observation { version, value }: Observation) -> Snapshot {
    let content = match value {
        Value::Written(Stamp { write_id, spend_count, balance, .. }) => {
            Content::Wallet(Wallet { write_id, spend_count, balance })
        }
        Value::Discarded => Content::Discarded,
        Value::Invalid if version == Version::UNWRITTEN => Content::Unwritten,
        Value::Invalid => Content::Corrupt,
    };
    Snapshot { version, content }
}
