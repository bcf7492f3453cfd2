//! Measures the transport on 65 arrays of 13 empty enclaves: idle cost, reconnection and round trips.
//! The argument is the path of `ramvault-enclave`.

#[path = "../tests/cli/support/enclave.rs"]
mod enclave;

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result};
use enclave::{Array, Enclave, read_process_number};
use mio::{Events, Poll};
use ramvault_channel::LocalNode;
use ramvault_channel::testing::TestKeys;
use ramvault_codec::Geometry;
use ramvault_protocol::message::Body;
use ramvault_protocol::{Destination, Message, Segment, Slot, Transmit};
use ramvault_transport::{EndpointEvent, EndpointId, EndpointSetup, Transport};

const ARRAY_COUNT: usize = 65;
const SLOT_COUNT: usize = 13;
const TIMEOUT: Duration = Duration::from_secs(10);

struct Client {
    poll: Poll,
    events: Events,
    transport: Transport,
    endpoints: Vec<EndpointId>,
    origin: Instant,
}

impl Client {
    fn connect(keys: &TestKeys, arrays: &[Array]) -> Result<Self> {
        let (origin, poll) = (Instant::now(), Poll::new()?);
        let node = Arc::new(LocalNode::client(&keys.credential_key));
        let mut transport = Transport::for_client(Arc::new(poll.registry().try_clone()?), node);
        let endpoints = arrays.iter().map(|array| {
            let addresses = array.get_addresses();
            transport.add_endpoint(EndpointSetup { genesis: &array.genesis, addresses, member: None })
        });
        let endpoints = endpoints.collect::<Result<_, _>>()?;
        let mut client = Self { poll, events: Events::with_capacity(1024), transport, endpoints, origin };
        client.wait_for_events(arrays.len() * SLOT_COUNT, TIMEOUT, |event| {
            matches!(event, EndpointEvent::Connected(_))
        })?;
        Ok(client)
    }

    /// Runs the endpoints until `count` events satisfy `predicate`, or for `duration`.
    fn wait_for_events(
        &mut self,
        mut count: usize,
        duration: Duration,
        predicate: fn(&EndpointEvent) -> bool,
    ) -> Result<()> {
        let end = self.origin.elapsed() + duration;
        while count > 0 && self.origin.elapsed() < end {
            let deadline = self.transport.poll_timeout().unwrap_or(end).min(end);
            self.poll.poll(&mut self.events, Some(deadline.saturating_sub(self.origin.elapsed())))?;
            self.events.iter().for_each(|event| self.transport.handle_event(event));
            let now = self.origin.elapsed();
            while let Some((_, event)) = self.transport.poll_event(now) {
                count = count.saturating_sub(predicate(&event).into());
            }
            self.transport.handle_timeout(now);
            self.transport.flush(now);
        }
        Ok(())
    }

    fn run_idle(&mut self, seconds: u64) -> Result<()> {
        self.wait_for_events(1, Duration::from_secs(seconds), |_| false)
    }
}

fn measure_idle_cores(client: &mut Client, arrays: &[Array]) -> Result<f64> {
    let read_nanoseconds = || {
        arrays
            .iter()
            .flat_map(|array| &array.enclaves)
            .flat_map(|enclave| {
                std::fs::read_dir(format!("/proc/{}/task", enclave.process.id())).into_iter().flatten()
            })
            .filter_map(|thread| {
                read_process_number(thread.ok()?.file_name().to_str()?.parse().ok()?, "schedstat", "")
            })
            .sum::<u64>()
    };
    client.run_idle(10)?;
    let start = read_nanoseconds();
    // One keepalive interval.
    client.run_idle(20)?;
    Ok((read_nanoseconds() - start) as f64 / 20e9)
}

fn measure_round_trips(keys: &TestKeys, array: Array) -> Result<()> {
    let (polling_time, arrays) = (array.polling_time, [array]);
    let mut client = Client::connect(keys, &arrays)?;
    client.run_idle(1)?;
    // A member answers a message of a newer segment with a request for the record.
    let message = Message { segment: Segment(1), body: Body::GetRecord };
    let mut times = Vec::new();
    for _ in 0..3000 {
        let start = client.origin.elapsed();
        for slot in (0..SLOT_COUNT as u8).map(Slot) {
            client
                .transport
                .get_endpoint_mut(client.endpoints[0])
                .send(start, &Transmit { destination: Destination::Address(slot), message: message.clone() });
        }
        client.transport.flush(start);
        client
            .wait_for_events(SLOT_COUNT, TIMEOUT, |event| matches!(event, EndpointEvent::Message { .. }))?;
        times.push(client.origin.elapsed() - start);
        thread::sleep(Duration::from_micros(200));
    }
    times.sort_unstable();
    println!(
        "round trip to all 13, polling_time {polling_time:?}: p50 {:?}, p99 {:?}",
        times[1500], times[2970]
    );
    Ok(())
}

fn main() -> Result<()> {
    let executable = env::args().nth(1).context("expected the path of ramvault-enclave")?;
    ramvault_host::raise_descriptor_limit()?;
    let keys = TestKeys::generate();
    let start_array = |polling_time| {
        let mut array = Array::start_unassigned(&executable, &keys, Geometry::STANDARD, 47_000);
        array.polling_time = polling_time;
        array.assign_all_slots();
        array
    };
    for polling_time in [Duration::ZERO, Duration::from_millis(1)].repeat(3) {
        measure_round_trips(&keys, start_array(polling_time))?;
    }
    let mut arrays: Vec<_> = (0..ARRAY_COUNT).map(|_| start_array(Duration::ZERO)).collect();
    for _ in 0..3 {
        thread::sleep(Duration::from_secs(1));
        println!(
            "one client thread connects to all: {:?}",
            Client::connect(&keys, &arrays)?.origin.elapsed()
        );
    }
    let mut client = Client::connect(&keys, &arrays)?;
    println!("idle: {:.3} cores", measure_idle_cores(&mut client, &arrays)?);
    let read_kilobytes =
        |prefix| read_process_number(arrays[0].enclaves[0].process.id(), "status", prefix).unwrap_or(0);
    println!(
        "resident: {} kB anonymous, {} kB of shared files",
        read_kilobytes("RssAnon:"),
        read_kilobytes("RssFile:")
    );
    arrays.iter_mut().flat_map(|array| &mut array.enclaves[..3]).for_each(Enclave::kill);
    println!("idle with 3 dead slots per array: {:.3} cores", measure_idle_cores(&mut client, &arrays)?);
    for array in &mut arrays[..5] {
        let start = Instant::now();
        array.restart_slot(0);
        client.wait_for_events(1, TIMEOUT, |event| matches!(event, EndpointEvent::Connected(_)))?;
        println!("from a restart to the client's session: {:?}", start.elapsed());
    }
    Ok(())
}
