//! Drives array writers. Scripts write numbers, and the blocking calls run the cluster meanwhile.

use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::SecretBytes;
use ramvault_protocol::{
    ArrayCommand, ArrayEvent, ArrayWriter, HeaderReport, Peer, Plaintext, ReadError, SectorIndex, Slot,
    StoredValue, Timestamp, WriterSetup,
};

use super::node::{Node, Process};
use super::{Cluster, NodeId};

/// How long a blocking call waits, in virtual time.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(30);

/// The result of a scripted read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadValue {
    Unwritten,
    Discarded,
    Written(u64),
    /// A `ReadHeader` found a write without a header.
    Headerless,
    Unavailable,
    Corrupt,
    Fenced,
}

impl Cluster {
    /// Starts a writer with a fresh key. It has not attached yet.
    pub fn start_writer(&mut self, array: usize) -> NodeId {
        let key = NodeId(self.nodes.len()).get_key();
        if self.random.draw_bool(self.config.version_5_writer_probability) && !self.has_upgraded_signers {
            self.arrays[array].oracle.version_5_keys.insert(key);
        }
        let setup = WriterSetup {
            genesis: self.arrays[array].genesis.clone(),
            key,
            data_key: self.data_key.clone(),
            seed: self.random.draw_bytes(),
            config: self.config.writer.clone(),
        };
        let writer = Box::new(ArrayWriter::new(setup, Timestamp::ZERO));
        self.add_node(Node::new(array, Peer::Client(key), Process::Writer(writer)))
    }

    /// Like `start_writer`, with sessions of protocol version 5.
    pub fn start_writer_in_version_5(&mut self, array: usize) -> NodeId {
        let writer = self.start_writer(array);
        self.arrays[array].oracle.version_5_keys.insert(writer.get_key());
        writer
    }

    /// Makes members in record format 6 store the writes of protocol version 5, as those of release 0.4.0 do.
    pub fn admit_version_5_writes(&mut self) {
        self.admits_version_5_writes = true;
    }

    pub(crate) fn has_version_5_writer(&self) -> bool {
        let mut writers =
            self.iter_nodes().filter(|&node| self.is_alive(node) && self.get_slot(node).is_none());
        writers.any(|node| self.get_oracle(self.get_array(node)).version_5_keys.contains(&node.get_key()))
    }

    /// The writer flushes in its next step, so consecutive commands can share an entry.
    pub fn submit(&mut self, writer: NodeId, command: ArrayCommand) {
        self.trace(format_args!("{} submits {command:?}", self.nodes[writer.0]));
        self.arrays[self.nodes[writer.0].array].oracle.observe_command(writer.get_key(), &command);
        self.call_writer(writer, |writer, now| writer.handle_command(now, command));
    }

    /// Gives the writer the transport's hint about the connection to `slot`.
    pub fn report_connection(&mut self, writer: NodeId, slot: Slot, is_connected: bool) {
        self.trace(format_args!("{} slot {slot} is_connected={is_connected}", self.nodes[writer.0]));
        self.call_writer(writer, |writer, now| {
            if is_connected { writer.handle_connect(now, slot) } else { writer.handle_disconnect(now, slot) }
        });
    }

    fn call_writer(&mut self, id: NodeId, call: impl FnOnce(&mut ArrayWriter, Timestamp)) {
        let node = &mut self.nodes[id.0];
        let Process::Writer(writer) = &mut node.process else {
            panic!("{id:?} is a member, expected a writer")
        };
        if node.is_alive {
            call(writer, node.clock.get_time(self.now));
            self.defer_outputs(id, Duration::ZERO);
        }
    }

    /// Removes the oldest event of any writer. The blocking calls rely on events staying queued.
    pub fn poll_event(&mut self) -> Option<(NodeId, ArrayEvent)> {
        self.events.pop_front()
    }

    pub fn iter_events(&self, writer: NodeId) -> impl DoubleEndedIterator<Item = &ArrayEvent> {
        self.events.iter().filter(move |(node, _)| *node == writer).map(|(_, event)| event)
    }

    fn create_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }

    /// Starts a writer and submits its attach.
    pub fn begin_attach(&mut self, array: usize) -> NodeId {
        let writer = self.start_writer(array);
        self.submit(writer, ArrayCommand::Attach { epoch: None });
        writer
    }

    /// Returns the token. `None` discards the sector.
    pub fn begin_batch(&mut self, writer: NodeId, writes: &[(u32, Option<u64>)]) -> u64 {
        let create_plaintext = |value: u64| {
            let mut body = SecretBytes::zeroed(self.config.geometry.body_bytes());
            body[..8].copy_from_slice(&value.to_le_bytes());
            Plaintext { header: u128::from(value).to_le_bytes(), body: Arc::new(body.into()) }
        };
        let writes = writes
            .iter()
            .map(|&(sector, value)| (SectorIndex(sector), value.map(create_plaintext)))
            .collect();
        let token = self.create_token();
        self.submit(writer, ArrayCommand::Write { token, writes });
        token
    }

    pub fn begin_write(&mut self, writer: NodeId, sector: u32, value: u64) -> u64 {
        self.begin_batch(writer, &[(sector, Some(value))])
    }

    pub fn begin_read(&mut self, writer: NodeId, sector: u32) -> u64 {
        let token = self.create_token();
        self.submit(writer, ArrayCommand::Read { token, sector: SectorIndex(sector) });
        token
    }

    pub fn begin_header_read(&mut self, writer: NodeId, sector: u32) -> u64 {
        let token = self.create_token();
        self.submit(writer, ArrayCommand::ReadHeader { token, sector: SectorIndex(sector) });
        token
    }

    pub fn begin_confirm(&mut self, writer: NodeId) -> u64 {
        let token = self.create_token();
        self.submit(writer, ArrayCommand::Confirm { token });
        token
    }

    pub fn begin_wait_stable(&mut self, writer: NodeId) -> u64 {
        let token = self.create_token();
        self.submit(writer, ArrayCommand::WaitStable { token });
        token
    }

    pub fn is_attached(&self, writer: NodeId) -> bool {
        self.iter_events(writer).any(|event| matches!(event, ArrayEvent::Attached { .. }))
    }

    pub fn is_fenced(&self, writer: NodeId) -> bool {
        matches!(self.iter_events(writer).next_back(), Some(ArrayEvent::Fenced { .. }))
    }

    pub fn is_committed(&self, writer: NodeId, token: u64) -> bool {
        self.iter_events(writer)
            .rev()
            .any(|event| matches!(*event, ArrayEvent::Committed { token: last } if last >= token))
    }

    pub fn is_confirmed(&self, writer: NodeId, token: u64) -> bool {
        self.iter_events(writer)
            .rev()
            .any(|event| matches!(*event, ArrayEvent::Confirmed { token: last } if last >= token))
    }

    pub fn is_stable(&self, writer: NodeId, token: u64) -> bool {
        self.iter_events(writer)
            .rev()
            .any(|event| matches!(*event, ArrayEvent::Stable { token: last } if last >= token))
    }

    /// Returns `None` while the read is open.
    pub fn get_read_value(&self, writer: NodeId, token: u64) -> Option<ReadValue> {
        let result = self.iter_events(writer).rev().find_map(|event| match event {
            ArrayEvent::Read { token: other, result } if *other == token => Some(result),
            _ => None,
        });
        match result {
            None => self.is_fenced(writer).then_some(ReadValue::Fenced),
            Some(Ok(StoredValue::Unwritten)) => Some(ReadValue::Unwritten),
            Some(Ok(StoredValue::Discarded)) => Some(ReadValue::Discarded),
            Some(Ok(
                StoredValue::Written(Plaintext { header, .. })
                | StoredValue::Label(header)
                | StoredValue::Header(HeaderReport { header: Some(header), .. }),
            )) => Some(ReadValue::Written(u128::from_le_bytes(*header) as u64)),
            Some(Ok(StoredValue::Header(_))) => Some(ReadValue::Headerless),
            Some(Err(ReadError::Unavailable(_))) => Some(ReadValue::Unavailable),
            Some(Err(ReadError::Corrupt)) => Some(ReadValue::Corrupt),
        }
    }

    /// Runs until `condition` holds, and panics with `description` if that takes 30 s of virtual time.
    #[track_caller]
    pub fn wait_until(&mut self, description: &str, condition: impl FnMut(&Self) -> bool) {
        assert!(
            self.run_until(OPERATION_TIMEOUT, condition),
            "progress: timeout waiting until {description}"
        );
    }

    /// Starts a writer and waits until it owns the array.
    #[track_caller]
    pub fn attach(&mut self, array: usize) -> NodeId {
        let writer = self.begin_attach(array);
        self.wait_until("the writer attaches", |cluster| cluster.is_attached(writer));
        writer
    }

    /// Waits for the commit acknowledgment.
    #[track_caller]
    pub fn write(&mut self, writer: NodeId, sector: u32, value: u64) {
        let token = self.begin_write(writer, sector, value);
        self.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
    }

    #[track_caller]
    pub fn read(&mut self, writer: NodeId, sector: u32) -> ReadValue {
        let token = self.begin_read(writer, sector);
        self.wait_until("the read ends", |cluster| cluster.get_read_value(writer, token).is_some());
        self.get_read_value(writer, token).expect("the read has ended")
    }

    /// Waits until every member has applied all of the writer's writes.
    #[track_caller]
    pub fn wait_until_stable(&mut self, writer: NodeId) {
        let token = self.begin_wait_stable(writer);
        self.wait_until("the writes are stable", |cluster| cluster.is_stable(writer, token));
    }

    /// Waits until no slot is down.
    #[track_caller]
    pub fn wait_until_healthy(&mut self, array: usize) {
        self.wait_until("no slot is down", |cluster| cluster.get_down_slots(array).is_empty());
    }
}
