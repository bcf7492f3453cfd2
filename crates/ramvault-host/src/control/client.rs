//! Sends requests to hosts.

use std::collections::BTreeMap;
use std::io::{Read, Seek};
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use ramvault_channel::Measurement;
use ramvault_protocol::ArrayId;
use serde::de::DeserializeOwned;

use super::authentication::{CLOSE_KINDS, EncodedEnvelope, HostConnection, convert_refusal, find_refusal};
use super::{ChannelError, ControlChannel, Envelope, HANDSHAKE_TIMEOUT, Keyring, REQUEST_TIMEOUT, Request};
use crate::{ClusterDirectory, HostConfig};

/// How long one address of a host name may stay silent before the next one is tried beside it.
/// It leaves room for several addresses within the timeout of `status`.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(100);
/// A flood evicts a connection with a ticket only before the host has read that ticket.
const MAX_TICKET_COUNT: usize = 4;
/// Enough to fill the caller's link and its CPUs.
const MAX_CONCURRENT_REQUESTS: usize = 64;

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

    /// Like [`Self::send_request`]. It calls `on_connection` once the host has proven its identity.
    pub fn send_observed_request<T: DeserializeOwned>(
        &self,
        request: Request,
        on_connection: impl Fn(),
    ) -> Result<T> {
        self.run_exchange(request, |mut channel| {
            on_connection();
            receive_response(&mut channel)
        })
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
            supports_retired_hosts: true,
            request,
        };
        let mut exchange = || -> Result<T> {
            let envelope = EncodedEnvelope::new(&envelope)?;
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
    run_queries(clients, usize::MAX, timeout, task)
}

/// Like [`query_hosts`], for requests that are large or make a host work. At most `MAX_CONCURRENT_REQUESTS` run at
/// once, and each has `REQUEST_TIMEOUT`, so that neither the caller's memory nor a request's duration grows with the
/// number of hosts.
pub(crate) fn query_hosts_bounded<T: Send + 'static>(
    clients: Vec<HostClient>,
    task: impl Fn(&HostClient) -> Result<T> + Send + Sync + 'static,
) -> Vec<Result<T>> {
    run_queries(clients, MAX_CONCURRENT_REQUESTS, REQUEST_TIMEOUT, task)
}

fn run_queries<T: Send + 'static>(
    clients: Vec<HostClient>,
    max_concurrency: usize,
    timeout: Duration,
    task: impl Fn(&HostClient) -> Result<T> + Send + Sync + 'static,
) -> Vec<Result<T>> {
    let create_timeout_error =
        |client: &HostClient| Err(ChannelError::Timeout).context(client.describe_host());
    let mut results: Vec<Result<T>> = clients.iter().map(create_timeout_error).collect();
    let (task, (sender, receiver)) = (Arc::new(task), channel());
    // By the index of each running task. A later index has a later deadline.
    let (mut deadlines, mut waiting) = (BTreeMap::new(), clients.into_iter().enumerate());
    loop {
        while deadlines.len() < max_concurrency
            && let Some((index, client)) = waiting.next()
        {
            let (task, sender, description) = (task.clone(), sender.clone(), client.describe_host());
            let run_task = move || {
                let result = catch_unwind(AssertUnwindSafe(|| task(&client)));
                sender.send((index, result.unwrap_or_else(|_| Err(anyhow!("a request panicked"))))).ok();
            };
            match thread::Builder::new().spawn(run_task) {
                Ok(_) => _ = deadlines.insert(index, Instant::now() + timeout),
                Err(error) => {
                    results[index] = Err(error).context("cannot start a thread").context(description)
                }
            }
        }
        let Some(deadline) = deadlines.values().next() else { return results };
        match receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok((index, result)) => {
                deadlines.remove(&index);
                results[index] = result;
            }
            Err(_) => _ = deadlines.pop_first(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;
    use crate::{Deployment, KeyKind};

    /// Each has its index as its name.
    fn create_clients(count: usize) -> Vec<HostClient> {
        let (root, address) = (tempfile::tempdir().unwrap(), "127.0.0.1:1".parse().unwrap());
        let directory = ClusterDirectory::new(root.path());
        KeyKind::ALL.iter().for_each(|&kind| assert!(directory.generate_key(kind).unwrap()));
        let keyring = Keyring::load_for_operator(&directory).unwrap();
        let host = Deployment::new_local(address, address).hosts.remove(0);
        let create_client = |index: usize| HostClient {
            host: HostConfig { name: index.to_string(), ..host.clone() },
            keyring: keyring.clone(),
            volume_id: None,
        };
        (0..count).map(create_client).collect()
    }

    #[test]
    fn queries_run_at_the_concurrency_limit_and_keep_their_order() {
        let (barrier, running_count) = (Barrier::new(4), AtomicUsize::new(0));
        let results = run_queries(create_clients(12), 4, REQUEST_TIMEOUT, move |client| {
            let other_count = running_count.fetch_add(1, Ordering::SeqCst);
            barrier.wait();
            running_count.fetch_sub(1, Ordering::SeqCst);
            Ok((client.host.name.parse::<usize>()?, other_count < 4))
        });
        let expected = Vec::from_iter((0..12).map(|index| (index, true)));
        assert_eq!(results.into_iter().collect::<Result<Vec<_>>>().unwrap(), expected);
    }

    #[test]
    fn a_query_has_its_whole_timeout_after_an_earlier_one_has_used_its_own() {
        let results = run_queries(create_clients(2), 1, Duration::from_secs(2), |client| {
            if client.host.name == "0" {
                thread::sleep(REQUEST_TIMEOUT);
            }
            Ok(())
        });
        assert!(matches!(results[0].as_ref().unwrap_err().downcast_ref(), Some(ChannelError::Timeout)));
        assert!(results[1].is_ok());
    }
}
