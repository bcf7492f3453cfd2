//! Pipelines commands to one primary. `WAIT` blocks its connection, so each connection has one batch in
//! flight, and commands queue while all are busy.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio_rustls::TlsConnector;

use crate::connection::{Connection, Reply, encode_command};

/// The default `operation_timeout` of a ramvault volume.
pub const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_BATCH_COMMANDS: usize = 64;
/// The default `max_open_operations` of a ramvault volume.
const MAX_QUEUED_COMMANDS: usize = 16_384;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

struct Command {
    bytes: Vec<u8>,
    reply_sender: oneshot::Sender<Reply>,
}

pub struct Pool(mpsc::Sender<Command>);

struct Shared {
    address: String,
    tls: Option<TlsConnector>,
    replica_count: Option<u32>,
    queue: Mutex<mpsc::Receiver<Command>>,
}

impl Pool {
    /// With a `replica_count`, each batch ends with `WAIT`, and its replies are delivered after that.
    pub async fn connect(
        address: &str,
        tls: Option<TlsConnector>,
        connection_count: usize,
        replica_count: Option<u32>,
    ) -> anyhow::Result<Self> {
        let (sender, queue) = mpsc::channel(MAX_QUEUED_COMMANDS);
        let shared =
            Arc::new(Shared { address: address.to_owned(), tls, replica_count, queue: queue.into() });
        for _ in 0..connection_count {
            tokio::spawn(Arc::clone(&shared).serve_queue(shared.connect().await?));
        }
        Ok(Self(sender))
    }

    /// The error is the name of its kind.
    pub async fn call(&self, arguments: &[&[u8]]) -> Result<Reply, &'static str> {
        let (reply_sender, reply) = oneshot::channel();
        self.0
            .try_send(Command { bytes: encode_command(arguments), reply_sender })
            .map_err(|_| "overloaded")?;
        reply.await.map_err(|_| "outcome_unknown")
    }
}

impl Shared {
    async fn connect(&self) -> anyhow::Result<Connection> {
        let result =
            tokio::time::timeout(TIMEOUT, Connection::connect(&self.address, self.tls.as_ref())).await;
        result
            .unwrap_or_else(|error| Err(error.into()))
            .with_context(|| format!("cannot connect to {}", self.address))
    }

    async fn serve_queue(self: Arc<Self>, mut connection: Connection) {
        let (mut batch, mut buffer) = (Vec::new(), Vec::new());
        while self.queue.lock().await.recv_many(&mut batch, MAX_BATCH_COMMANDS).await > 0 {
            // These callers have timed out.
            batch.retain(|command| !command.reply_sender.is_closed());
            let result =
                tokio::time::timeout(TIMEOUT, self.run_batch(&mut connection, &batch, &mut buffer)).await;
            match result.unwrap_or_else(|error| Err(error.into())) {
                Ok(replies) => {
                    batch
                        .drain(..)
                        .zip(replies)
                        .for_each(|(command, reply)| _ = command.reply_sender.send(reply));
                }
                Err(error) => {
                    eprintln!("warning: {} commands to {} failed: {error:#}", batch.len(), self.address);
                    batch.clear();
                    connection = self.reconnect().await;
                }
            }
        }
    }

    async fn reconnect(&self) -> Connection {
        loop {
            tokio::time::sleep(RECONNECT_INTERVAL).await;
            if let Ok(connection) = self.connect().await {
                return connection;
            }
        }
    }

    /// `buffer` is reused, because allocating 260 KB per batch costs page faults.
    async fn run_batch(
        &self,
        connection: &mut Connection,
        batch: &[Command],
        buffer: &mut Vec<u8>,
    ) -> anyhow::Result<Vec<Reply>> {
        buffer.clear();
        batch.iter().for_each(|command| buffer.extend_from_slice(&command.bytes));
        if let Some(count) = self.replica_count {
            buffer.extend(encode_command(&[b"WAIT", count.to_string().as_bytes(), b"0"]));
        }
        connection.send_commands(buffer).await?;
        let mut replies = Vec::with_capacity(batch.len());
        for _ in batch {
            replies.push(connection.read_reply().await?);
        }
        if let Some(expected) = self.replica_count {
            let reply = connection.read_reply().await?;
            ensure!(
                matches!(reply, Reply::Integer(count) if count >= expected),
                "WAIT {expected} returned {reply:?}"
            );
        }
        Ok(replies)
    }
}
