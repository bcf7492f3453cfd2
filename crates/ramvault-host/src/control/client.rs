//! Sends requests to hosts.

use std::io::Read;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use ramvault_channel::Measurement;
use ramvault_protocol::ArrayId;
use serde::de::DeserializeOwned;

use super::authentication::HostConnection;
use super::{ChannelError, ControlChannel, Envelope, HANDSHAKE_TIMEOUT, Keyring, REQUEST_TIMEOUT, Request};
use crate::{ClusterDirectory, HostConfig};

/// How long one address of a host name may stay silent before the next one is tried beside it.
/// It leaves room for several addresses within the timeout of `status`.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct HostClient {
    pub host: HostConfig,
    pub keyring: Arc<Keyring>,
    pub volume_id: Option<ArrayId>,
}

impl HostClient {
    pub fn send_request<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        self.run_exchange(request, receive_response)
    }

    pub fn upload_build(&self, executable: impl Read) -> Result<()> {
        self.run_exchange(Request::InstallBuild, |channel| {
            channel.send_stream(executable)?;
            receive_response(channel)
        })
    }

    pub fn download_build(&self, measurement: Measurement, directory: &ClusterDirectory) -> Result<()> {
        let staged = self.run_exchange(Request::GetBuild { measurement }, |channel| {
            receive_response::<()>(channel)?;
            channel
                .receive_stream(|source| directory.stage_executable(source))??
                .check_measurement(measurement)
        })?;
        directory.commit_executable(staged)
    }

    fn run_exchange<T>(
        &self,
        request: Request,
        finish: impl FnOnce(&mut ControlChannel) -> Result<T>,
    ) -> Result<T> {
        let exchange = || -> Result<T> {
            let connection = self.connect_to_any(self.host.resolve_public_addresses()?)?;
            let access = request.get_access();
            let envelope = Envelope { host_name: self.host.name.clone(), volume_id: self.volume_id, request };
            finish(&mut connection.send_envelope(&envelope, &self.keyring, access, REQUEST_TIMEOUT)?)
        };
        exchange().with_context(|| self.describe_host())
    }

    /// Returns the first connection on which the host proves its identity. An open port is not enough,
    /// because a stale record may lead to another machine.
    pub(super) fn connect_to_any(&self, addresses: Vec<SocketAddr>) -> Result<HostConnection> {
        let connect = |client: &Self, address| {
            HostConnection::connect(address, &client.host.name, &client.keyring, HANDSHAKE_TIMEOUT)
        };
        if let [address] = addresses[..] {
            return connect(self, address);
        }
        let (sender, receiver) = channel();
        let mut failures = Vec::new();
        let mut take_connection = |(address, result): (SocketAddr, Result<HostConnection>)| {
            result.map_err(|error| failures.push(format!("{address}: {error:#}"))).ok()
        };
        for address in addresses {
            let (client, sender) = (self.clone(), sender.clone());
            thread::Builder::new().spawn(move || sender.send((address, connect(&client, address))).ok())?;
            if let Some(connection) =
                receiver.recv_timeout(NEXT_ADDRESS_DELAY).ok().and_then(&mut take_connection)
            {
                return Ok(connection);
            }
        }
        drop(sender);
        let connection = receiver.into_iter().find_map(take_connection);
        connection.with_context(|| format!("every address failed: {}", failures.join("; ")))
    }

    fn describe_host(&self) -> String {
        format!("host {} at {}", self.host.name, self.host.get_public_address())
    }
}

fn receive_response<T: DeserializeOwned>(channel: &mut ControlChannel) -> Result<T> {
    channel.receive_json::<Result<T, String>>()?.map_err(|message| anyhow!(message))
}

/// Calls `task` for all hosts at once, and returns the results in their order.
///
/// A task that outlasts `timeout` is left to finish alone, because name resolution cannot be interrupted.
pub(crate) fn query_hosts<T: Send + 'static>(
    clients: Vec<HostClient>,
    timeout: Duration,
    task: impl Fn(&HostClient) -> Result<T> + Send + Sync + 'static,
) -> Vec<Result<T>> {
    let deadline = Instant::now() + timeout;
    let create_timeout_error =
        |client: &HostClient| Err(ChannelError::Timeout).context(client.describe_host());
    let mut results: Vec<Result<T>> = clients.iter().map(create_timeout_error).collect();
    let (task, (sender, receiver)) = (Arc::new(task), channel());
    for (index, client) in clients.into_iter().enumerate() {
        let (task, sender, description) = (task.clone(), sender.clone(), client.describe_host());
        if let Err(error) = thread::Builder::new().spawn(move || sender.send((index, task(&client))).ok()) {
            results[index] = Err(error).context("cannot start a thread").context(description);
        }
    }
    drop(sender);
    while let Ok((index, result)) = receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        results[index] = result;
    }
    results
}
