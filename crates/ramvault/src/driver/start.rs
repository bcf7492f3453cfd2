//! Assigns the arrays to worker threads and starts them.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_channel::oneshot;
use mio::{Poll, Waker};
use ramvault_channel::{LocalNode, generate_random_bytes};
use ramvault_protocol::volume::{VolumeConfig, VolumeLayout, VolumeState, VolumeStatus};
use ramvault_protocol::{ArrayWriter, Timestamp, WriterSetup};
use ramvault_transport::{Endpoint, EndpointSetup, RelayDialer};

use super::array::ArrayConnection;
use super::inbox::Inbox;
use super::inputs::Request;
use super::senders::{SenderPool, SenderSetup};
use super::shared_state::SharedState;
use super::signal::WorkerSignal;
use super::worker::{ExitGuard, WAKER_TOKEN, Worker};
use super::{Driver, reserve_descriptors};
use crate::{Addresses, Credential, Error, Options, set_thread_cpus};

/// An epoll instance, its clone for the endpoints, and an eventfd.
const DESCRIPTORS_PER_WORKER: usize = 3;

/// How long a thread polls after its last command or job.
const POLLING_DURATION: Duration = Duration::from_micros(500);

type AttachReceiver = oneshot::Receiver<Result<VolumeStatus, Error>>;
/// `VolumeState::new`, or one that does something other than attach.
pub(crate) trait StateConstructor:
    FnOnce(VolumeLayout, VolumeConfig, Timestamp) -> VolumeState<Request>
{
}

impl<F: FnOnce(VolumeLayout, VolumeConfig, Timestamp) -> VolumeState<Request>> StateConstructor for F {}

impl Driver {
    /// Starts the attach, whose result arrives through the receiver. `addresses` must be validated.
    pub fn start(
        credential: &Credential,
        addresses: &Addresses,
        options: &Options,
        create_state: impl StateConstructor,
    ) -> Result<(Arc<Self>, AttachReceiver), Error> {
        let layout = credential.create_layout();
        let home_worker_count = options.get_home_thread_count(layout.home_count());
        let worker_count = home_worker_count + usize::from(layout.cache_array().is_some());
        let array_workers: Vec<_> = (0..layout.home_count())
            .map(|home| home % home_worker_count)
            .chain(layout.cache_array().map(|_| home_worker_count))
            .collect();
        let socket_count: usize = addresses.iter_arrays().map(Vec::len).sum();
        let relay_dialer = (options.relay_interval.filter(|_| !addresses.relays.is_empty()))
            .map(|interval| Arc::new(RelayDialer::new(&addresses.relays, interval)));
        // A relayed member has a socket pair, and a relay has a socket and an epoll instance.
        let relay_descriptor_count =
            relay_dialer.as_ref().map_or(0, |_| socket_count + 2 * addresses.relays.len());
        reserve_descriptors(socket_count + relay_descriptor_count + DESCRIPTORS_PER_WORKER * worker_count)?;

        let convert_error = |error: io::Error| Error::System(format!("cannot start an I/O thread: {error}"));
        let create_poll = |_| {
            let poll = Poll::new()?;
            let registry = Arc::new(poll.registry().try_clone()?);
            let signal = WorkerSignal::new(Waker::new(poll.registry(), WAKER_TOKEN)?);
            Ok((poll, (registry, signal)))
        };
        let (polls, (registries, signals)): (Vec<_>, (Vec<_>, Vec<_>)) =
            (0..worker_count).map(create_poll).collect::<io::Result<_>>().map_err(convert_error)?;

        let node = Arc::new(LocalNode::client(&credential.credential_key));
        let mut worker_arrays: Vec<Vec<ArrayConnection>> = polls.iter().map(|_| Vec::new()).collect();
        for (array, (genesis, addresses)) in credential.iter_arrays().zip(addresses.iter_arrays()).enumerate()
        {
            let worker = array_workers[array];
            let endpoint = Endpoint::new(EndpointSetup {
                node: Arc::clone(&node),
                genesis,
                addresses: addresses.iter().cloned().map(Some).collect(),
                listener: None,
                registry: Arc::clone(&registries[worker]),
                endpoint_index: worker_arrays[worker].len(),
            });
            let config =
                if worker < home_worker_count { &options.home_writer } else { &options.cache_writer };
            let setup = WriterSetup {
                genesis: genesis.clone(),
                key: node.get_key(),
                data_key: credential.data_key.clone(),
                seed: generate_random_bytes(),
                config: ramvault_protocol::WriterConfig {
                    spare_policy: options.tuning.spare_policy.unwrap_or(config.spare_policy),
                    ..config.clone()
                },
            };
            let writer = ArrayWriter::new(setup, Timestamp::ZERO);
            let mut endpoint = endpoint.map_err(convert_error)?;
            relay_dialer.iter().for_each(|dialer| endpoint.set_relay_dialer(Arc::clone(dialer)));
            worker_arrays[worker].push(ArrayConnection::new(array, addresses.len(), writer, endpoint));
        }

        let (attach_sender, attach_receiver) = oneshot::channel();
        let volume = create_state(layout.clone(), options.create_volume_config(), Timestamp::ZERO);
        let inboxes = (0..worker_count).map(|_| Mutex::new(Inbox::new(layout.array_count()))).collect();
        let state = Mutex::new(SharedState::new(volume, array_workers, attach_sender));
        let driver = Arc::new(Self {
            clock_origin: Instant::now(),
            layout,
            state,
            inputs: Mutex::default(),
            max_open_operations: options.max_open_operations,
            early_refusal_count: 0.into(),
            open_operation_count: 0.into(),
            inboxes,
            has_worker_exited: false.into(),
            signals,
        });

        let polling_duration = if options.polling { POLLING_DURATION } else { Duration::ZERO };
        if let Some(cache_arrays) = worker_arrays.get_mut(home_worker_count)
            && options.sender_thread_count > 0
        {
            let setup = SenderSetup {
                thread_count: options.sender_thread_count,
                min_writes_per_s: options.sender_thread_rate,
                polling_duration,
                cpus: options.sender_thread_cpus.clone(),
                worker: home_worker_count,
            };
            cache_arrays[0].senders = Some(SenderPool::start(&driver, setup).map_err(convert_error)?);
        }

        // All workers exist before the first spawn, so that a failed spawn drops the others' guards too.
        let workers: Vec<_> = (polls.into_iter().zip(worker_arrays).enumerate())
            .map(|(index, (poll, arrays))| {
                (Worker::new(index, poll, arrays, polling_duration), ExitGuard::new(Arc::clone(&driver)))
            })
            .collect();
        // In reverse, because the attach begins at the cache array.
        for (index, (worker, guard)) in workers.into_iter().enumerate().rev() {
            let name = if index < home_worker_count {
                format!("ramvault-home{index}")
            } else {
                "ramvault-cache".into()
            };
            let cpus = if index < home_worker_count {
                &options.home_thread_cpus
            } else {
                &options.cache_thread_cpus
            }
            .clone();
            let run_thread = move || {
                set_thread_cpus(&cpus);
                guard.run_worker(worker);
            };
            std::thread::Builder::new().name(name).spawn(run_thread).map_err(convert_error)?;
        }
        Ok((driver, attach_receiver))
    }
}
