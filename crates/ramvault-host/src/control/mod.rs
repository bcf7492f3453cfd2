//! Requests to a host. A connection carries one request and one response, as JSON, so that hosts and
//! commands of adjacent versions ignore each other's new fields.

mod channel;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
pub(crate) use channel::{ChannelError, ControlChannel};
use ramvault_channel::{Evidence, Measurement, MinReleaseOrder, ReleaseCertificate};
use ramvault_protocol::{ArrayId, NodeKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{HostConfig, Layout, SlotId, SlotStatus};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers the slowest requests: an upload, or starting or stopping a thousand processes.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// A host refuses a request that is meant for another host or another volume.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub host_name: String,
    pub volume_id: Option<ArrayId>,
    pub request: Request,
}

/// The comments name each response.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// [`HostReport`].
    GetStatus { known_generation: u64 },
    /// `Option<Layout>`: the host's layout, if it is newer. A host without a volume may ask too.
    GetLayout { known_generation: u64 },
    /// `bool`.
    HasBuild { measurement: Measurement },
    /// `()`. The executable follows as a second message.
    InstallBuild,
    /// `()`, then the executable as a second message.
    GetBuild { measurement: Measurement },
    /// `Vec<Founder>`: starts blank enclaves for a new volume.
    StartFounders { slots: Vec<SlotId>, certificate: ReleaseCertificate },
    /// `SocketAddr`: where the slot will be advertised once a layout moves it here.
    ReserveSlot { slot: SlotId },
    /// `()`, once every enclave that the layout does not list has exited.
    ApplyLayout { layout: Arc<Layout> },
    /// `()`: passes the order to these slots' enclaves.
    RaiseMinRelease { slots: Vec<SlotId>, order: MinReleaseOrder },
    /// `()`, once every enclave has exited.
    EraseVolume,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Founder {
    pub slot: SlotId,
    pub address: SocketAddr,
    pub boot_key: NodeKey,
    pub evidence: Evidence,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HostReport {
    pub pid: u32,
    pub available_memory_bytes: u64,
    pub cpu_seconds: f64,
    pub newer_layout: Option<Arc<Layout>>,
    pub slots: Vec<SlotStatus>,
}

#[derive(Clone)]
pub(crate) struct HostClient {
    pub host: HostConfig,
    pub control_key: Zeroizing<[u8; 32]>,
    pub volume_id: Option<ArrayId>,
}

impl HostClient {
    pub fn send_request<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        self.run_exchange(request, receive_response)
    }

    pub fn upload_build(&self, executable: &[u8]) -> Result<()> {
        self.run_exchange(Request::InstallBuild, |channel| {
            channel.send_bytes(executable)?;
            receive_response(channel)
        })
    }

    pub fn download_build(&self, measurement: Measurement) -> Result<Vec<u8>> {
        self.run_exchange(Request::GetBuild { measurement }, |channel| {
            receive_response::<()>(channel)?;
            Ok(channel.receive_bytes()?)
        })
    }

    fn run_exchange<T>(
        &self,
        request: Request,
        finish: impl FnOnce(&mut ControlChannel) -> Result<T>,
    ) -> Result<T> {
        let exchange = || -> Result<T> {
            let address = self.host.resolve_address()?;
            let mut channel = ControlChannel::connect(address, &self.control_key, HANDSHAKE_TIMEOUT)?;
            channel.reset_timeout(REQUEST_TIMEOUT);
            channel.send_json(&Envelope {
                host_name: self.host.name.clone(),
                volume_id: self.volume_id,
                request,
            })?;
            finish(&mut channel)
        };
        exchange().with_context(|| self.describe_host())
    }

    fn describe_host(&self) -> String {
        format!("host {} at {}", self.host.name, self.host.address)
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
        let (task, sender) = (task.clone(), sender.clone());
        std::thread::spawn(move || sender.send((index, task(&client))).ok());
    }
    drop(sender);
    while let Ok((index, result)) = receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        results[index] = result;
    }
    results
}
