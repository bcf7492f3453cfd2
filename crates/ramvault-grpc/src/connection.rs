//! Accepts a limited number of connections, and distributes them over the workers.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tonic::transport::server::Connected;

const MAX_CONNECTIONS: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Connection {
    stream: UnixStream,
    _permit: OwnedSemaphorePermit,
}

type AcceptedSocket = (std::os::unix::net::UnixStream, OwnedSemaphorePermit);

/// The acceptor's end of a worker's queue of connections.
pub(crate) struct WorkerQueue {
    /// `permits` bounds its length.
    sender: mpsc::UnboundedSender<AcceptedSocket>,
    /// The worker's share of `MAX_CONNECTIONS`.
    permits: Arc<Semaphore>,
}

/// Returns the queue of one of `worker_count` workers, and its connections, which end when the queue is dropped.
pub(crate) fn create_worker_queue(
    worker_index: usize,
    worker_count: usize,
) -> (WorkerQueue, impl Stream<Item = io::Result<Connection>>) {
    let (sender, mut receiver) = mpsc::unbounded_channel::<AcceptedSocket>();
    let permits = Arc::new(Semaphore::new((MAX_CONNECTIONS + worker_index) / worker_count));
    // `from_std` registers the socket with the runtime that polls this stream.
    let connections = stream::poll_fn(move |context| receiver.poll_recv(context))
        .map(|(socket, _permit)| Ok(Connection { stream: UnixStream::from_std(socket)?, _permit }));
    (WorkerQueue { sender, permits }, connections)
}

/// Gives each connection to the worker with the fewest. Never returns: a shortage of descriptors is temporary, and
/// must not end the open connections.
pub(crate) async fn accept_connections(listener: UnixListener, queues: Vec<WorkerQueue>) {
    loop {
        let socket = match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
            Ok(socket) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let queue = queues.iter().max_by_key(|queue| queue.permits.available_permits());
        match queue.map(|queue| (queue, Arc::clone(&queue.permits).try_acquire_owned())) {
            // The send fails only while the worker's runtime shuts down.
            Some((queue, Ok(permit))) => drop(queue.sender.send((socket, permit))),
            _ => tracing::warn!("refused a connection: the limit is {MAX_CONNECTIONS}"),
        }
    }
}

impl Connected for Connection {
    type ConnectInfo = ();

    fn connect_info(&self) {}
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
