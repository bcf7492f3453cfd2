//! The messages between the recorder and a signer process.

use std::io::{BufWriter, Read, Write};
use std::sync::mpsc;

use anyhow::Result;
use ramvault::WriteRouting;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::backups::BackupStore;
use crate::history::{Operation, Outcome};

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// The first request, and only the first.
    Attach {
        run_id: u64,
        read_cache_sectors: usize,
        write_routing: WriteRouting,
        keep_volume_in_memory: bool,
        backup_store: Option<BackupStore>,
    },
    Execute {
        id: u64,
        operation: Operation,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Response {
    Attached {
        epoch: u32,
    },
    /// The signer tries again.
    AttachFailed {
        error: String,
    },
    Finished {
        id: u64,
        outcome: Outcome,
        error: Option<String>,
    },
}

/// Writes each of `messages` with a length prefix, flushing whenever none is waiting.
pub(super) fn write_messages<T: Serialize>(messages: mpsc::Receiver<T>, output: impl Write) -> Result<()> {
    let mut output = BufWriter::with_capacity(1 << 16, output);
    while let Ok(first_message) = messages.recv() {
        for message in std::iter::once(first_message).chain(messages.try_iter()) {
            let bytes = postcard::to_vec(&message)?;
            output.write_all(&(bytes.len() as u32).to_le_bytes())?;
            output.write_all(&bytes)?;
        }
        output.flush()?;
    }
    Ok(())
}

/// Returns `None` at the end of `input`, which may fall inside a message if the sender was killed.
pub(super) fn read_message<T: DeserializeOwned>(input: &mut impl Read) -> Option<T> {
    let mut prefix = [0; 4];
    input.read_exact(&mut prefix).ok()?;
    let mut bytes = Vec::with_capacity(256);
    input.take(u32::from_le_bytes(prefix).into()).read_to_end(&mut bytes).ok()?;
    postcard::from_bytes(&bytes).ok()
}
