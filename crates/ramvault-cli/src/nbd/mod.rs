//! A Network Block Device server that exports a volume. `docs/nbd.md` describes its behavior.

mod admission;
mod device;
mod handshake;
mod peer;
#[cfg(test)]
mod tests;
mod transmission;
mod wire;
mod write_order;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use device::{Device, SectorStore};
use peer::PeerList;

use crate::private_socket::SocketFile;

/// Further connections are closed at once. With the budget of each, this bounds the server's memory.
const MAX_CONNECTIONS: usize = 32;
/// Frees the connection slot of a client that never finishes negotiating.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for one that has closed its input and takes no replies. Other clients' writes wait for it.
const CLOSED_HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a stopping server waits for its clients to take the replies to open requests. It leaves a second
/// of the documented 10 s for the exit.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(9);
/// The same for a fenced server, whose open requests fail at once.
const FENCED_DRAIN_TIMEOUT: Duration = Duration::from_millis(100);
/// The part of `fence_timeout` that covers the interval between checks, `FENCED_DRAIN_TIMEOUT` and the exit.
const FENCE_EXIT_TIME: Duration = Duration::from_millis(500);

/// Serves `store` until `stop` completes, or fails within `fence_timeout` once another signer may have fenced it.
/// Returns the time by which the volume's open operations must end.
pub async fn serve<S: SectorStore>(
    listener: UnixListener,
    socket_file: SocketFile,
    store: S,
    outage_timeout: Duration,
    fence_timeout: Duration,
    stop: impl Future<Output = ()>,
) -> anyhow::Result<Instant> {
    let device = Arc::new(Device::new(store, outage_timeout));
    let (peers, mut connections) = (PeerList::default(), JoinSet::new());
    let mut stop = std::pin::pin!(stop);
    let mut fenced = std::pin::pin!(device.wait_fenced(fence_timeout.saturating_sub(FENCE_EXIT_TIME)));
    let result = loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = &mut stop => break Ok(()),
            error = &mut fenced => break Err(error).context("the NBD server may no longer own the volume"),
        };
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok(_) if connections.len() >= MAX_CONNECTIONS => {
                tracing::warn!("refused an NBD connection: the limit is {MAX_CONNECTIONS}");
            }
            Ok((stream, _)) => {
                let connection = serve_connection(stream, peers.clone(), device.clone());
                connections.spawn(async {
                    if let Err(error) = connection.await {
                        tracing::warn!(%error, "closed an NBD connection");
                    }
                });
            }
            Err(error) => {
                // A descriptor shortage is temporary, and must not end the open connections.
                tracing::warn!(%error, "cannot accept an NBD connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    };
    device.start_shutdown();
    let drain_timeout = if result.is_ok() { DRAIN_TIMEOUT } else { FENCED_DRAIN_TIMEOUT };
    let exit_deadline = Instant::now() + drain_timeout;
    // No other server replaces the file while this one listens.
    drop(socket_file);
    drop(listener);
    if timeout_at(exit_deadline, connections.join_all()).await.is_err() {
        tracing::warn!(
            "closed the remaining NBD connections after {drain_timeout:?}, with any unsent replies"
        );
    }
    result.map(|()| exit_deadline)
}

/// Runs both protocol phases.
async fn serve_connection<S: SectorStore>(
    mut stream: UnixStream,
    peers: PeerList,
    device: Arc<Device<S>>,
) -> io::Result<()> {
    let registration = peers.register_peer(&stream)?;
    registration.wait_for_closed_peers().await?;
    let closed_input_timeout = async {
        registration.peer.wait_for_input_close().await?;
        tokio::time::sleep(CLOSED_HANDSHAKE_TIMEOUT).await;
        Err(io::ErrorKind::TimedOut.into())
    };
    let negotiation = timeout(HANDSHAKE_TIMEOUT, handshake::negotiate_export(&mut stream, device.size()));
    let outcome = tokio::select! {
        biased;
        outcome = negotiation => outcome??,
        result = closed_input_timeout => return result,
        () = device.wait_for_shutdown() => return Ok(()),
    };
    match outcome {
        handshake::Outcome::Transmission => transmission::serve_requests(stream, registration, device).await,
        handshake::Outcome::Aborted => Ok(()),
    }
}
