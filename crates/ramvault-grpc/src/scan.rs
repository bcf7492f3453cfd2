//! A snapshot as a stream of responses.

use std::sync::Arc;

use futures_util::{Stream, StreamExt, stream};
use ramvault::{Scan, Volume};
use tokio::sync::mpsc;

use crate::calls::Answer;
use crate::proto;
use crate::proto::error::Kind;
use crate::scan_slots::{EVICTION_DELAY, ScanSlot};

pub(crate) async fn start_scan(
    volume: Volume,
    request: proto::ScanRequest,
    slot: Arc<ScanSlot>,
) -> Answer<impl Stream<Item = Answer<proto::ScanResponse>> + use<>> {
    let snapshot = volume.snapshot().await?;
    let snapshot_version = Some(snapshot.version().into());
    let scan = match request.since {
        Some(since) => snapshot.scan_changes(since.into(), &request.extra_sectors),
        None => snapshot.scan(),
    };
    let (sender, mut receiver) = mpsc::channel(1);
    let task = tokio::spawn(send_batches(scan, sender, slot));
    let batches =
        stream::once(async { Vec::new() }).chain(stream::poll_fn(move |context| receiver.poll_recv(context)));
    // The end of the batches alone would pass for a complete scan.
    let failure = stream::once(task).filter_map(|result| async {
        result
            .unwrap_or_else(|error| Err(proto::Error::new(Kind::System, format!("the scan failed: {error}"))))
            .err()
    });
    Ok(batches.map(move |items| Ok(proto::ScanResponse { snapshot_version, items })).chain(failure.map(Err)))
}

async fn send_batches(
    mut scan: Scan,
    sender: mpsc::Sender<Vec<proto::ScanItem>>,
    slot: Arc<ScanSlot>,
) -> Answer<()> {
    while let Some(items) = scan.next_batch().await? {
        let result = slot.wait_for_client(sender.send(items.into_iter().map(Into::into).collect())).await;
        // After a failed send, the client has gone, and nobody receives the error.
        result.and_then(Result::ok).ok_or_else(|| {
            let message = format!("unavailable: a new scan replaced this one, which had waited {EVICTION_DELAY:?} or more for its client");
            proto::Error::new(Kind::Unavailable, message)
        })?;
    }
    Ok(())
}
