//! Sends requests to hosts.

use std::io::{Read, Seek};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ramvault_channel::Measurement;
use ramvault_protocol::ArrayId;
use serde::de::DeserializeOwned;

use super::authentication::{CLOSE_KINDS, HostConnection, convert_refusal, find_refusal};
use super::{ChannelError, ControlChannel, Envelope, HANDSHAKE_TIMEOUT, Keyring, REQUEST_TIMEOUT, Request};
use crate::{ClusterDirectory, HostConfig};

/// How long one address of a host name may stay silent before the next one is tried beside it.
/// It leaves room for several addresses within the timeout of `status`.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(100);
/// A flood evicts a connection with a ticket only before the host has read that ticket.
const MAX_TICKET_COUNT: usize = 4;

#[derive(Clone)]
pub(crate) struct HostClient {
    pub host: HostConfig,
    pub keyring: Arc<Keyring>,
    pub volume_id: Option<ArrayId>,
}

impl HostClient {
    pub fn send_request<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        self.run_exchange(request, |mut channel| receive_response(&mut channel))
    }

    /// Returns the channel for the reports of `own_name`.
    pub fn open_session(&self, own_name: &str) -> Result<ControlChannel> {
        self.run_exchange(Request::OpenSession { host_name: own_name.to_owned() }, |mut channel| {
            channel.reset_timeout(HANDSHAKE_TIMEOUT);
            receive_response::<()>(&mut channel).map(|()| channel)
        })
    }

    pub fn upload_build(&self, mut executable: impl Read + Seek) -> Result<()> {
        self.run_exchange(Request::InstallBuild, |mut channel| {
            executable.rewind()?;
            channel.send_stream(&mut executable).map_err(|error| find_refusal(&mut channel, error))?;
            receive_response(&mut channel)
        })
    }

    pub fn download_build(&self, measurement: Measurement, directory: &ClusterDirectory) -> Result<()> {
        let staged = self.run_exchange(Request::GetBuild { measurement }, |mut channel| {
            receive_response::<()>(&mut channel)?;
            channel
                .receive_stream(|source| directory.stage_executable(source))??
                .check_measurement(measurement)
        })?;
        directory.commit_executable(staged)
    }

    /// Repeats the request with a ticket, but only if the host has certainly not acted on it.
    fn run_exchange<T>(
        &self,
        request: Request,
        mut finish: impl FnMut(ControlChannel) -> Result<T>,
    ) -> Result<T> {
        let access = request.get_access();
        let envelope = Envelope {
            host_name: self.host.name.clone(),
            volume_id: self.volume_id,
            supports_volumes: true,
            request,
        };
        let mut exchange = || -> Result<T> {
            let (addresses, mut ticket_count) = (self.host.resolve_public_addresses()?, 0);
            loop {
                let connection = self.connect_to_any(addresses.clone(), ticket_count > 0)?;
                let result = connection
                    .send_envelope(&envelope, &self.keyring, access, REQUEST_TIMEOUT)
                    .and_then(&mut finish);
                match result.as_ref().map_err(anyhow::Error::downcast_ref) {
                    Err(Some(ChannelError::Evicted)) if ticket_count < MAX_TICKET_COUNT => ticket_count += 1,
                    _ => return result,
                }
            }
        };
        exchange().with_context(|| self.describe_host())
    }

    /// Returns the first connection on which the host proves its identity. An open port is not enough,
    /// because a stale record may lead to another machine.
    pub(super) fn connect_to_any(
        &self,
        addresses: Vec<SocketAddr>,
        has_ticket: bool,
    ) -> Result<HostConnection> {
        let connect = move |client: &Self, address| client.connect_to_address(address, has_ticket);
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

    /// It starts without a ticket, unless `has_ticket`, because one costs a signature and up to three verifications.
    fn connect_to_address(&self, address: SocketAddr, has_ticket: bool) -> Result<HostConnection> {
        let connect = |has_ticket| {
            HostConnection::connect(address, &self.host.name, &self.keyring, has_ticket, HANDSHAKE_TIMEOUT)
        };
        let is_closed = |error: &anyhow::Error| match error.downcast_ref() {
            Some(ChannelError::Io(error)) => CLOSE_KINDS.contains(&error.kind()),
            error => matches!(error, Some(ChannelError::Closed)),
        };
        let mut result = connect(has_ticket);
        for _ in 0..MAX_TICKET_COUNT {
            if result.as_ref().is_err_and(is_closed) {
                result = connect(true);
            }
        }
        result
    }

    fn describe_host(&self) -> String {
        format!("host {} at {}", self.host.name, self.host.get_public_address())
    }
}

fn receive_response<T: DeserializeOwned>(channel: &mut ControlChannel) -> Result<T> {
    channel.receive_json::<Result<T, String>>()?.map_err(convert_refusal)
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
