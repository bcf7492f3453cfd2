//! Assigns the arrays to threads and starts them.

use std::io;
use std::sync::Arc;
use std::thread::Builder;
use std::time::Duration;

use futures_channel::oneshot;
use ramvault_channel::{LocalNode, generate_random_bytes};
use ramvault_protocol::volume::{TableJob, VolumeConfig, VolumeLayout, VolumeState};
use ramvault_protocol::{ArrayWriter, Timestamp, WriterSetup};
use ramvault_transport::{EndpointSetup, MAX_LANE_COUNT, get_lane};

use super::array::ArrayConnection;
use super::call::Request;
use super::group::ArrayGroup;
use super::mailbox::create_mailbox;
use super::memory_watch::MemoryWatch;
use super::network::Network;
use super::owner::{AttachResult, Owner};
use super::{Driver, reserve_descriptors};
use crate::memory::{count_fitting_sectors, get_reserve_bytes};
use crate::memory_keeper::start_memory_keeper;
use crate::{Addresses, Credential, Error, Options, set_thread_cpus};

/// An epoll instance, its clone for the endpoints, and an eventfd.
const DESCRIPTORS_PER_THREAD: usize = 3;

/// How long the volume thread polls after its last call.
const POLLING_DURATION: Duration = Duration::from_micros(500);

/// `VolumeState::new`, or one that does something other than attach.
pub(crate) trait StateConstructor:
    FnOnce(VolumeLayout, VolumeConfig, Timestamp) -> VolumeState<Request>
{
}

impl<F: FnOnce(VolumeLayout, VolumeConfig, Timestamp) -> VolumeState<Request>> StateConstructor for F {}

/// Takes each home's enclaves and its lane of `MAX_LANE_COUNT`, and returns its thread. The threads get equal shares,
/// and the homes of one session get as few threads as possible, because only the arrays of one thread share packets.
fn assign_threads<K: Eq>(sessions: Vec<(K, u8)>, thread_count: usize) -> Vec<usize> {
    let mut homes = Vec::from_iter(0..sessions.len());
    homes.sort_by_cached_key(|&home| {
        let (enclaves, lane) = &sessions[home];
        // An enclave with fewer lanes uses the low bits, so this order keeps each of its lanes together.
        (sessions.iter().position(|(other, _)| other == enclaves), lane.reverse_bits())
    });
    let mut thread_indexes = vec![0; homes.len()];
    for (rank, &home) in homes.iter().enumerate() {
        thread_indexes[home] = rank * thread_count / homes.len();
    }
    thread_indexes
}

impl Driver {
    /// Starts the attach, whose result arrives through the receiver. `addresses` must be validated.
    pub fn start(
        credential: &Credential,
        addresses: &Addresses,
        options: &Options,
        create_state: impl StateConstructor,
    ) -> Result<(Arc<Self>, oneshot::Receiver<AttachResult>), Error> {
        let layout = credential.create_layout();
        let home_count = layout.home_count();
        let home_thread_count = options.get_home_thread_count(home_count);
        let socket_count: usize = addresses.iter_arrays().map(Vec::len).sum();
        reserve_descriptors(socket_count + DESCRIPTORS_PER_THREAD * (home_thread_count + 1))?;

        let convert_error = |error: io::Error| Error::System(format!("cannot start an I/O thread: {error}"));
        let sector_count = layout.capacity();
        let config = options.create_volume_config(sector_count, || count_fitting_sectors(addresses));
        let is_volume_kept = config.keep_volume_in_memory;
        let volume = create_state(layout, config, Timestamp::ZERO);
        let start_job = |job: TableJob| Builder::new().name("ramvault-table".into()).spawn(|| job.run());
        let table_threads: io::Result<Vec<_>> =
            volume.create_table_jobs().into_iter().map(start_job).collect();
        let table_threads = table_threads.map_err(convert_error)?;
        // A probe has no tables, and those of a small volume are freed within milliseconds.
        if !table_threads.is_empty() {
            start_memory_keeper().map_err(convert_error)?;
        }
        let node = Arc::new(LocalNode::client(&credential.credential_key));
        let mut volume_group = ArrayGroup::new(Arc::clone(&node)).map_err(convert_error)?;
        let home_groups = (0..home_thread_count).map(|_| ArrayGroup::new(Arc::clone(&node)));
        let mut home_groups: Vec<_> = home_groups.collect::<io::Result<_>>().map_err(convert_error)?;

        let homes = credential.homes().iter().zip(addresses.iter_arrays());
        let sessions =
            homes.map(|(genesis, addresses)| (addresses, get_lane(genesis.compute_id(), MAX_LANE_COUNT)));
        let thread_indexes = assign_threads(sessions.collect(), home_thread_count);
        for (array, (genesis, addresses)) in credential.iter_arrays().zip(addresses.iter_arrays()).enumerate()
        {
            let is_home = array < home_count;
            let group = if is_home { &mut home_groups[thread_indexes[array]] } else { &mut volume_group };
            let endpoint = group.transport.add_endpoint(EndpointSetup {
                genesis,
                addresses: addresses.iter().cloned().map(Some).collect(),
                member: None,
            });
            let setup = WriterSetup {
                genesis: genesis.clone(),
                key: node.get_key(),
                data_key: credential.data_key.clone(),
                seed: generate_random_bytes(),
                config: options.create_writer_config(is_home),
            };
            let writer = ArrayWriter::new(setup, Timestamp::ZERO);
            let endpoint = endpoint.map_err(convert_error)?;
            group.arrays.push(ArrayConnection::new(array, addresses.len(), writer, endpoint));
        }

        let (input_sender, inputs) = create_mailbox(Arc::clone(&volume_group.wake));
        let driver = Arc::new(Self {
            operation_timeout: options.operation_timeout,
            ..Self::new(options.max_open_operations, input_sender)
        });
        let polling_duration = if options.polling { POLLING_DURATION } else { Duration::ZERO };
        let io_cpus = options.tuning.io_thread_cpus.clone();
        let mut network = Network::new(volume_group, home_count, driver.clock_origin, io_cpus);
        network
            .start_sender_threads(options.sender_thread_count, options.get_polling_sender_count())
            .map_err(convert_error)?;
        for group in home_groups {
            network.start_home_thread(group).map_err(convert_error)?;
        }

        let (mut owner, attach_receiver) = Owner::new(Arc::clone(&driver), volume, polling_duration);
        owner.table_threads = table_threads;
        if options.may_keep_volume()
            && !options.keep_volume_in_memory
            && (!is_volume_kept || get_reserve_bytes(sector_count) > 0)
        {
            let watch =
                MemoryWatch::new(Arc::clone(&driver), addresses.clone(), sector_count, is_volume_kept);
            owner.memory_watch = Some(watch.map_err(convert_error)?);
        }
        owner.offers.volume_files = Some(Arc::new((credential.clone(), addresses.clone())));
        let cpus = options.tuning.volume_thread_cpus.clone();
        let run_thread = move || {
            set_thread_cpus(&cpus);
            owner.run(inputs, network);
        };
        Builder::new().name("ramvault-volume".into()).spawn(run_thread).map_err(convert_error)?;
        Ok((driver, attach_receiver))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn homes_that_can_share_sessions_share_a_thread() {
        let assign =
            |keys: &str, count| super::assign_threads(keys.chars().map(|key| (key, 0)).collect(), count);
        assert_eq!(assign("abcabcab", 2), [0, 0, 1, 0, 1, 1, 0, 1]);
        assert_eq!(assign("abab", 2), [0, 1, 0, 1]);
        assert_eq!(assign("aaa", 3), [0, 1, 2]);
    }

    #[test]
    fn the_homes_of_each_of_two_lanes_share_a_thread() {
        assert_eq!(
            super::assign_threads([0, 1, 2, 3, 6, 5].map(|lane| ((), lane)).into(), 2),
            [0, 1, 0, 1, 0, 1]
        );
    }
}
