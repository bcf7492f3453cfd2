//! Runs a (4, 1) array and its writer, and feeds them decoded messages: made-up ones, and modified copies
//! of their own. Attested peers do not send those, so answers are not checked; nothing may panic or hang.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use ramvault_codec::{DataKey, Geometry, SecretBytes};
use ramvault_protocol::{
    ArrayCommand, ArrayWriter, Destination, Genesis, Identity, Member, MemberConfig, MemberSetup, Message,
    NodeKey, Peer, Plaintext, SectorIndex, Slot, Timestamp, Transmit, WriterConfig, WriterSetup,
};

const SLOT_COUNT: usize = 5;
/// Nodes below this index are the members.
const WRITER_INDEX: usize = SLOT_COUNT;
const SECTOR_COUNT: u32 = 16;
pub const MAX_STEPS: usize = 64;
const MAX_QUEUED_MESSAGES: usize = 512;

#[derive(Arbitrary, Debug)]
pub enum Step<'a> {
    Deliver { count: u8 },
    Drop,
    Modify { offset: u8, removed_bytes: u8, inserted: &'a [u8] },
    Inject { from: u8, to: u8, bytes: &'a [u8] },
    AdvanceTime { centiseconds: u8 },
    Write { sector: u8, is_discard: bool },
    Read { sector: u8 },
    Restart { slot: u8 },
    Confirm,
    WaitStable,
}

struct Array {
    genesis: Genesis,
    members: Vec<Member>,
    peers: Vec<Peer>,
    writer: ArrayWriter,
    queue: VecDeque<(Peer, usize, Message)>,
    now: Timestamp,
    forged_messages: Vec<Message>,
}

fn create_identity(number: usize) -> Identity {
    Identity { key: NodeKey([number as u8; 32]), release: 1 }
}

fn create_member(genesis: &Genesis, index: usize, identity: Identity, now: Timestamp) -> Member {
    let memory = Box::new(vec![0; Member::get_table_bytes(genesis)]);
    let (genesis, slot, config) = (genesis.clone(), Slot(index as u8), MemberConfig::default());
    Member::new(MemberSetup { genesis, identity, slot, memory, seed: identity.key.0, config }, now).unwrap()
}

impl Array {
    fn new() -> Self {
        let genesis = Genesis {
            geometry: Geometry::new(4, 1, 32).unwrap(),
            sector_count: SECTOR_COUNT,
            platform_key: [0; 32],
            release_key: [0; 32],
            credential_key: [0; 32],
            min_release: 1,
            founders: (0..SLOT_COUNT).map(create_identity).collect(),
            import_source: None,
        };
        let (now, key, data_key) = (Timestamp::ZERO, NodeKey([0xff; 32]), DataKey::from_bytes([1; 32]));
        let setup = WriterSetup {
            genesis: genesis.clone(),
            key,
            data_key,
            seed: [2; 32],
            config: WriterConfig::default(),
        };
        let mut writer = ArrayWriter::new(setup, now);
        (0..SLOT_COUNT).for_each(|index| writer.handle_connect(now, Slot(index as u8)));
        writer.handle_command(now, ArrayCommand::Attach { epoch: None });
        Self {
            members: (0..SLOT_COUNT)
                .map(|index| create_member(&genesis, index, create_identity(index), now))
                .collect(),
            peers: genesis.founders.iter().copied().map(Peer::Member).chain([Peer::Client(key)]).collect(),
            genesis,
            writer,
            queue: VecDeque::new(),
            now,
            forged_messages: Vec::new(),
        }
    }

    fn collect_output(&mut self, index: usize) {
        if index == WRITER_INDEX {
            self.writer.flush(self.now);
            while self.writer.poll_event().is_some() {}
        }
        while let Some(Transmit { destination, message }) =
            self.members.get_mut(index).map_or_else(|| self.writer.poll_transmit(), Member::poll_transmit)
        {
            let to = match destination {
                Destination::Address(slot) => Some(slot.index()).filter(|index| *index < SLOT_COUNT),
                Destination::Member(_, key) | Destination::Node(key) => {
                    self.peers.iter().position(|peer| peer.key() == key)
                }
            };
            if let Some(to) = to.filter(|_| self.queue.len() < MAX_QUEUED_MESSAGES) {
                self.queue.push_back((self.peers[index], to, message));
            }
        }
    }

    fn deliver_message(&mut self, (from, to, message): (Peer, usize, Message)) {
        match self.members.get_mut(to) {
            Some(member) => member.handle_message(self.now, from, message),
            None => self.writer.handle_message(self.now, from, message),
        }
        self.collect_output(to);
    }

    fn deliver_bytes(&mut self, from: Peer, to: usize, bytes: &[u8]) {
        if let Ok(message) = Message::decode(bytes) {
            self.forged_messages.push(message.clone());
            self.deliver_message((from, to, message));
        }
    }

    fn run_step(&mut self, step_number: usize, step: &Step<'_>) -> Option<()> {
        let token = step_number as u64;
        let get_sector = |sector: u8| SectorIndex(u32::from(sector) % SECTOR_COUNT);
        match *step {
            Step::Deliver { count } => {
                for _ in 0..count {
                    let delivery = self.queue.pop_front()?;
                    self.deliver_message(delivery);
                }
            }
            Step::Drop => drop(self.queue.pop_front()),
            Step::Modify { offset, removed_bytes, inserted } => {
                let (from, to, message) = self.queue.pop_front()?;
                let mut bytes = SecretBytes::default();
                message.encode(&mut bytes);
                let (head, tail) = bytes.split_at(usize::from(offset) % bytes.len());
                self.deliver_bytes(
                    from,
                    to,
                    &[head, inserted, tail.get(usize::from(removed_bytes % 4)..)?].concat(),
                );
            }
            Step::Inject { from, to, bytes } => {
                let from = self
                    .peers
                    .get(usize::from(from % 8))
                    .copied()
                    .unwrap_or(Peer::Member(create_identity(200)));
                self.deliver_bytes(from, usize::from(to) % (SLOT_COUNT + 1), bytes);
            }
            Step::AdvanceTime { centiseconds } => {
                self.now += Duration::from_millis(10) * centiseconds.into();
                self.members.iter_mut().for_each(|member| member.handle_timeout(self.now));
                self.writer.handle_timeout(self.now);
                (0..SLOT_COUNT).for_each(|index| self.collect_output(index));
            }
            Step::Write { sector, is_discard } => {
                let body = Arc::new(SecretBytes::zeroed(self.genesis.geometry.body_bytes()).into());
                let write =
                    (get_sector(sector), (!is_discard).then_some(Plaintext { header: [0; 16], body }));
                self.writer.handle_command(self.now, ArrayCommand::Write { token, writes: [write].into() });
            }
            Step::Read { sector } => {
                self.writer
                    .handle_command(self.now, ArrayCommand::Read { token, sector: get_sector(sector) });
            }
            Step::Restart { slot } => {
                let (index, identity) =
                    (usize::from(slot) % SLOT_COUNT, create_identity(SLOT_COUNT + step_number));
                self.members[index] = create_member(&self.genesis, index, identity, self.now);
                self.peers[index] = Peer::Member(identity);
            }
            Step::Confirm => self.writer.handle_command(self.now, ArrayCommand::Confirm { token }),
            Step::WaitStable => self.writer.handle_command(self.now, ArrayCommand::WaitStable { token }),
        }
        Some(())
    }
}

/// Runs the first `MAX_STEPS` steps. Returns the made-up and modified messages that were delivered.
pub fn run_steps(steps: &[Step<'_>]) -> Vec<Message> {
    let mut array = Array::new();
    for (step_number, step) in (1..=MAX_STEPS).zip(steps) {
        array.run_step(step_number, step);
        array.collect_output(WRITER_INDEX);
    }
    array.forged_messages
}
