//! The transmission phase of one connection: requests run concurrently and are answered in any order.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::stream::{self, StreamExt};
use tokio::io::{AsyncWriteExt, BufReader, BufWriter};
use tokio::net::UnixStream;
use tokio::net::unix::OwnedWriteHalf;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::admission::{Admission, BudgetShare, OpenRequest};
use super::device::{Device, Origin, SectorStore};
use super::peer::{Peer, PeerRegistration};
use super::wire::{self, ErrorCode, MAX_PAYLOAD_BYTES, Request, command};

/// Payload that a connection may hold, from a request's header until its reply is sent. When it is used
/// up the server stops reading. Connections share no budget, so one that stalls cannot block another.
pub const CONNECTION_BUDGET_BYTES: u32 = MAX_PAYLOAD_BYTES;
/// One system call moves many small messages. Longer payloads bypass these buffers.
const STREAM_BUFFER_BYTES: usize = 64 << 10;
/// A longer request runs in a task of its own, so that one connection can use several cores.
const MAX_INLINE_BYTES: u32 = 64 << 10;
/// How long a stopping server answers `ESHUTDOWN` to a client that has no open request and does not disconnect.
pub const SHUTDOWN_GRACE_PERIOD: Duration = Duration::from_secs(2);
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(20);

struct Reply {
    cookie: u64,
    /// Holds the data of a read, and is empty for other commands.
    result: Result<Vec<u8>, ErrorCode>,
    _budget: Option<OwnedSemaphorePermit>,
}

/// Serves requests until the client disconnects or the server stops, then finishes the open ones.
///
/// Receiving, executing and sending share one task, so that a burst of completions costs one wakeup and
/// one system call (journal/nbd.md). None of the three waits for another except through the budget.
pub async fn serve_requests<S: SectorStore>(
    stream: UnixStream,
    registration: PeerRegistration,
    device: Arc<Device<S>>,
) -> io::Result<()> {
    let (device, peer) = (&device, &registration.peer.clone());
    let (reader, writer) = stream.into_split();
    let budget = &Arc::new(Semaphore::new(CONNECTION_BUDGET_BYTES as usize));
    // The budget and the socket's buffer bound this queue.
    let (replies, reply_receiver) = mpsc::unbounded_channel();
    let size = device.size();
    let execute_requests = async move {
        let reader = BufReader::with_capacity(STREAM_BUFFER_BYTES, reader);
        let mut received = Ok(());
        let admission =
            Admission::new(reader, registration, size, budget.clone(), device.write_order.clone());
        let budgets = [budget.clone(), admission.backlog_write_budget.clone()];
        let requests = stream::try_unfold(admission, |mut admission| async move {
            Ok(admission.receive_request().await?.map(|request| (request, admission)))
        });
        requests
            .take_until(wait_until_drained(device, &budgets))
            .filter_map(|request| std::future::ready(request.map_err(|error| received = Err(error)).ok()))
            .for_each_concurrent(None, |request| answer_request(device, peer, request, &replies))
            .await;
        received
    };
    let (received, sent) = tokio::join!(biased; execute_requests, send_replies(writer, reply_receiver));
    received.and(sent)
}

/// Completes when the server stops, the grace period has passed, and no request holds any of `budgets`.
async fn wait_until_drained<S: SectorStore>(device: &Device<S>, budgets: &[Arc<Semaphore>]) {
    device.wait_for_shutdown().await;
    tokio::time::sleep(SHUTDOWN_GRACE_PERIOD).await;
    while budgets.iter().any(|budget| budget.available_permits() < CONNECTION_BUDGET_BYTES as usize) {
        tokio::time::sleep(SHUTDOWN_POLL_INTERVAL).await;
    }
}

async fn answer_request<S: SectorStore>(
    device: &Arc<Device<S>>,
    peer: &Arc<Peer>,
    (OpenRequest { request, mut payload, mut write_guard, .. }, budget): (OpenRequest, BudgetShare),
    replies: &mpsc::UnboundedSender<Reply>,
) {
    let arrival_time = Instant::now();
    if device.is_stopping() {
        payload = Err(ErrorCode::Shutdown);
    } else if let Some(guard) = &mut write_guard {
        payload = guard.wait_for_predecessors().await.and(payload);
    }
    let result = match payload {
        Ok(payload) if request.length > MAX_INLINE_BYTES => {
            let (device, peer) = (device.clone(), peer.clone());
            let task = tokio::spawn(async move {
                execute_request(&device, Origin { peer: &peer, arrival_time }, request, payload).await
            });
            task.await.unwrap_or(Err(ErrorCode::Io))
        }
        Ok(payload) => execute_request(device, Origin { peer, arrival_time }, request, payload).await,
        Err(code) => Err(code),
    };
    // This fails only if the connection is broken.
    let _ = replies.send(Reply { cookie: request.cookie, result, _budget: budget.end_execution() });
}

/// Runs a valid request. Returns the data of a read.
async fn execute_request<S: SectorStore>(
    device: &Device<S>,
    origin: Origin<'_>,
    request: Request,
    payload: Vec<u8>,
) -> Result<Vec<u8>, ErrorCode> {
    let Request { offset, length, .. } = request;
    let mut output = vec![0; if request.command == command::READ { length as usize } else { 0 }];
    let result = match request.command {
        command::READ => device.read_range(origin, offset, &mut output).await,
        command::WRITE => device.write_range(origin, offset, &payload).await,
        // Enclaves reserve memory for every sector, so a discarded one still satisfies `NO_HOLE`.
        command::TRIM | command::WRITE_ZEROES => device.zero_range(origin, offset, length as usize).await,
        // A flush: every write that was answered is already committed.
        _ => Ok(()),
    };
    result.map(|()| output)
}

async fn send_replies(writer: OwnedWriteHalf, mut replies: mpsc::UnboundedReceiver<Reply>) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(STREAM_BUFFER_BYTES, writer);
    while let Some(reply) = replies.recv().await {
        let error = reply.result.as_ref().err().copied();
        writer.write_all(&wire::encode_reply_header(reply.cookie, error)).await?;
        writer.write_all(reply.result.as_deref().unwrap_or_default()).await?;
        if replies.is_empty() {
            writer.flush().await?;
        }
    }
    writer.shutdown().await
}
