//! The transmission phase of one connection: requests run concurrently and are answered in any order.

use std::io;
use std::sync::Arc;

use ramvault::SECTOR_BYTES;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use super::device::{Device, SectorStore};
use super::wire::{self, ErrorCode, MAX_PAYLOAD_BYTES, Request, command, command_flag};

/// Payload that a connection may hold, from a request's header until its reply is sent. When it is used
/// up the server stops reading. Connections share no budget, so one that stalls cannot block another.
pub const CONNECTION_BUDGET_BYTES: u32 = MAX_PAYLOAD_BYTES;
/// The least that a request takes from the budget, which bounds the number of open requests.
const MIN_REQUEST_BYTES: u32 = SECTOR_BYTES as u32;
/// One system call moves many small messages. Longer payloads bypass these buffers.
const STREAM_BUFFER_BYTES: usize = 64 << 10;

struct Reply {
    cookie: u64,
    /// Holds the data of a read, and is empty for other commands.
    result: Result<Vec<u8>, ErrorCode>,
    _budget: OwnedSemaphorePermit,
}

/// Serves requests until the client disconnects or the server stops, then finishes the open ones.
pub async fn serve_requests<S: SectorStore>(
    stream: UnixStream,
    device: Arc<Device<S>>,
    mut stop: watch::Receiver<()>,
) -> io::Result<()> {
    let (reader, writer) = stream.into_split();
    let budget = Arc::new(Semaphore::new(CONNECTION_BUDGET_BYTES as usize));
    // The budget bounds this queue.
    let (replies, reply_receiver) = mpsc::unbounded_channel();
    let sender = tokio::spawn(send_replies(writer, reply_receiver));
    let received = tokio::select! {
        received = receive_requests(reader, &device, &budget, &replies) => received,
        () = replies.closed() => Ok(()),
        _ = stop.changed() => Ok(()),
    };
    drop(replies);
    let sent = sender.await?;
    // Requests outlive a broken connection, which counts toward the connection limit until they end.
    let _whole_budget = budget.acquire_many(CONNECTION_BUDGET_BYTES).await;
    received.and(sent)
}

async fn receive_requests<S: SectorStore>(
    reader: OwnedReadHalf,
    device: &Arc<Device<S>>,
    budget: &Arc<Semaphore>,
    replies: &mpsc::UnboundedSender<Reply>,
) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(STREAM_BUFFER_BYTES, reader);
    while !reader.fill_buf().await?.is_empty() {
        let request = wire::read_request(&mut reader).await?;
        if request.command == command::DISCONNECT {
            break;
        }
        let validation = validate_request(&request, device.size());
        let held_bytes = if validation.is_ok() && has_data(&request) { request.length } else { 0 };
        let permit = budget.clone().acquire_many_owned(held_bytes.max(MIN_REQUEST_BYTES)).await;
        let permit = permit.expect("the budget is never closed");

        let mut buffer = vec![0; held_bytes as usize];
        match (request.command, validation) {
            (command::WRITE, Ok(())) => _ = reader.read_exact(&mut buffer).await?,
            (command::WRITE, Err(_)) => wire::skip_bytes(&mut reader, request.length).await?,
            _ => {}
        }
        let (device, replies) = (device.clone(), replies.clone());
        tokio::spawn(async move {
            let result = match validation {
                Ok(()) => execute_request(&device, request, buffer).await,
                Err(code) => Err(code),
            };
            // This fails only if the connection is broken.
            let _ = replies.send(Reply { cookie: request.cookie, result, _budget: permit });
        });
    }
    Ok(())
}

fn has_data(request: &Request) -> bool {
    matches!(request.command, command::READ | command::WRITE)
}

/// Checks a request against an export of `size` bytes, with the error codes of the specification.
fn validate_request(request: &Request, size: u64) -> Result<(), ErrorCode> {
    let (allowed_flags, out_of_range) = match request.command {
        command::READ | command::TRIM | command::FLUSH => (command_flag::FUA, ErrorCode::Invalid),
        command::WRITE => (command_flag::FUA, ErrorCode::NoSpace),
        command::WRITE_ZEROES => (command_flag::FUA | command_flag::NO_HOLE, ErrorCode::NoSpace),
        _ => return Err(ErrorCode::Invalid),
    };
    if request.flags & !allowed_flags != 0 || (has_data(request) && request.length > MAX_PAYLOAD_BYTES) {
        return Err(ErrorCode::Invalid);
    }
    match request.offset.checked_add(request.length.into()) {
        Some(end) if end <= size => Ok(()),
        _ => Err(out_of_range),
    }
}

/// Runs a valid request. `buffer` holds the data of a write, or receives that of a read.
async fn execute_request<S: SectorStore>(
    device: &Device<S>,
    request: Request,
    mut buffer: Vec<u8>,
) -> Result<Vec<u8>, ErrorCode> {
    let Request { offset, length, .. } = request;
    let result = match request.command {
        command::READ => device.read_range(offset, &mut buffer).await,
        command::WRITE => device.write_range(offset, &std::mem::take(&mut buffer)).await,
        // Enclaves reserve memory for every sector, so a discarded one still satisfies `NO_HOLE`.
        command::TRIM | command::WRITE_ZEROES => device.zero_range(offset, length as usize).await,
        // A flush: every write that was answered is already committed.
        _ => Ok(()),
    };
    result.map(|()| buffer).map_err(|_| ErrorCode::Io)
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
