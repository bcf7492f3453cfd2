//! A snapshot as a stream of responses.

use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use ramvault::{Scan, Volume};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::calls::Answer;
use crate::proto;
use crate::proto::error::Kind;

/// A client that reads nothing for this long loses its snapshot, which keeps old values in memory.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) async fn start_scan(
    volume: Volume,
    request: proto::ScanRequest,
    permit: OwnedSemaphorePermit,
) -> Answer<impl Stream<Item = Answer<proto::ScanResponse>> + use<>> {
    let snapshot = volume.snapshot().await?;
    let snapshot_version = Some(snapshot.version().into());
    let scan = match request.since {
        Some(since) => snapshot.scan_changes(since.into(), &request.extra_sectors),
        None => snapshot.scan(),
    };
    let (sender, mut receiver) = mpsc::channel(1);
    let task = tokio::spawn(async move {
        let _permit = permit;
        send_batches(scan, sender).await
    });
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

async fn send_batches(mut scan: Scan, sender: mpsc::Sender<Vec<proto::ScanItem>>) -> Answer<()> {
    while let Some(items) = scan.next_batch().await? {
        sender.send_timeout(items.into_iter().map(Into::into).collect(), SEND_TIMEOUT).await.map_err(
            |_| {
                proto::Error::new(
                    Kind::Unavailable,
                    format!("unavailable: the client read nothing for {SEND_TIMEOUT:?}"),
                )
            },
        )?;
    }
    Ok(())
}
