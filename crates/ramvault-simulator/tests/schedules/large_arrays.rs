//! Damage to thousands of sectors at once. The simulator's oracle is too slow
//! for this size, so the state machines run on a plain queue. All settings are the defaults.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::{DataKey, Geometry, SecretBytes};
use ramvault_protocol::message::Body;
use ramvault_protocol::*;
use rand::{RngExt, SeedableRng};

const WRITER: usize = 13;
const WRITER_KEY: NodeKey = NodeKey([200; 32]);

type DropRule = Box<dyn Fn(usize, usize, &Body) -> bool>;

struct Array {
    genesis: Genesis,
    identities: Vec<Identity>,
    members: Vec<Member>,
    writer: ArrayWriter,
    now: Timestamp,
    events: Vec<ArrayEvent>,
    /// Takes the sender's index, the receiver's index and the message.
    should_drop: DropRule,
    token_count: u64,
}

fn create_member(genesis: &Genesis, identity: Identity, slot: usize, now: Timestamp) -> Member {
    let (memory, slot) = (Box::new(vec![0; Member::get_table_bytes(genesis)]), Slot(slot as u8));
    let (genesis, seed, config) = (genesis.clone(), identity.key.0, MemberConfig::default());
    Member::new(MemberSetup { genesis, identity, slot, memory, seed, config }, now).unwrap()
}

impl Array {
    fn start(sector_count: u32) -> Self {
        Self::start_with(sector_count, Geometry::new(10, 3, 32).unwrap(), WriterConfig::default())
    }

    fn start_with(sector_count: u32, geometry: Geometry, config: WriterConfig) -> Self {
        let identities =
            Vec::from_iter((0..13).map(|index| Identity { key: NodeKey([index; 32]), release: 1 }));
        let genesis = Genesis {
            geometry,
            sector_count,
            platform_key: [0; 32],
            release_key: [0; 32],
            credential_key: [0; 32],
            min_release: 1,
            founders: identities.clone(),
            import_source: None,
        };
        let now = Timestamp::ZERO;
        let members = (0..13).map(|slot| create_member(&genesis, identities[slot], slot, now)).collect();
        let data_key = DataKey::from_bytes([1; 32]);
        let setup =
            WriterSetup { genesis: genesis.clone(), key: WRITER_KEY, data_key, seed: [2; 32], config };
        let mut writer = ArrayWriter::new(setup, now);
        writer.handle_command(now, ArrayCommand::Attach { epoch: None });
        let should_drop: DropRule = Box::new(|_, _, _| false);
        let mut array = Self {
            genesis,
            identities,
            members,
            writer,
            now,
            events: Vec::new(),
            should_drop,
            token_count: 0,
        };
        array.run_for(Duration::from_secs(1));
        array
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            let mut queue = VecDeque::new();
            self.writer.flush(self.now);
            queue.extend(std::iter::from_fn(|| Some((WRITER, self.writer.poll_transmit()?))));
            self.events.extend(std::iter::from_fn(|| self.writer.poll_event()));
            for (index, member) in self.members.iter_mut().enumerate() {
                if member.poll_timeout().is_some_and(|timeout| timeout <= self.now) {
                    member.handle_timeout(self.now);
                }
                queue.extend(std::iter::from_fn(|| Some((index, member.poll_transmit()?))));
            }
            let is_idle = queue.is_empty();
            queue.into_iter().for_each(|(sender, transmit)| self.deliver_message(sender, transmit));
            let timeouts = self.members.iter().map(Member::poll_timeout).chain([self.writer.poll_timeout()]);
            let next_timeout = timeouts.flatten().min().unwrap_or(end).min(end);
            self.now =
                (self.now + Duration::from_micros(100)).max(if is_idle { next_timeout } else { self.now });
        }
    }

    fn deliver_message(&mut self, sender: usize, Transmit { destination, message }: Transmit) {
        let mut bytes = SecretBytes::default();
        message.encode(&mut bytes);
        let message = Message::decode(&bytes).unwrap();
        let receiver = match destination {
            Destination::Address(slot) => Some(slot.index()),
            Destination::Node(WRITER_KEY) => Some(WRITER),
            Destination::Member(_, key) | Destination::Node(key) => {
                self.identities.iter().position(|identity| identity.key == key)
            }
        };
        let peer =
            self.identities.get(sender).map_or(Peer::Client(WRITER_KEY), |&member| Peer::Member(member));
        match receiver.filter(|&receiver| !(self.should_drop)(sender, receiver, &message.body)) {
            Some(WRITER) => self.writer.handle_message(self.now, peer, message),
            Some(index) => self.members[index].handle_message(self.now, peer, message),
            None => {}
        }
    }

    fn write_all_sectors(&mut self) {
        self.write_sectors(0..self.genesis.sector_count);
    }

    fn write_sectors(&mut self, sectors: Range<u32>) {
        let body = Arc::new(SecretBytes::zeroed(self.genesis.geometry.body_bytes()).into());
        for sector in sectors {
            let value = Plaintext { header: [1; 16], body: Arc::clone(&body) };
            self.token_count += 1;
            let writes = [(SectorIndex(sector), Some(value))].into_iter().collect();
            self.writer.handle_command(self.now, ArrayCommand::Write { token: self.token_count, writes });
        }
        self.run_for(Duration::from_millis(100));
        assert!(self.events.contains(&ArrayEvent::Committed { token: self.token_count }));
    }

    fn count_unreadable_sectors(&mut self) -> usize {
        self.events.clear();
        for sector in 0..self.genesis.sector_count {
            let command = ArrayCommand::Read { token: sector.into(), sector: SectorIndex(sector) };
            self.writer.handle_command(self.now, command);
        }
        self.run_for(Duration::from_secs(10));
        let is_written = |event: &&ArrayEvent| {
            matches!(event, ArrayEvent::Read { result: Ok(StoredValue::Written(_)), .. })
        };
        self.genesis.sector_count as usize - self.events.iter().filter(is_written).count()
    }

    fn corrupt_table(&mut self, slot: usize) {
        let cell_bytes = CellLayout::get_cell_bytes(self.genesis.geometry);
        self.members[slot]
            .table_mut()
            .chunks_mut(cell_bytes)
            .for_each(|cell| cell[CellLayout::HEADER_BYTES] ^= 1);
    }

    fn restart_members(&mut self, slots: Range<usize>) {
        for slot in slots {
            self.token_count += 1;
            self.identities[slot].key.0[..8].copy_from_slice(&self.token_count.to_le_bytes());
            self.members[slot] = create_member(&self.genesis, self.identities[slot], slot, self.now);
        }
    }

    /// Runs for more than two passes of the scrub, without faults.
    fn heal_and_scrub(&mut self) {
        self.should_drop = Box::new(|_, _, _| false);
        self.run_for(Duration::from_secs(2000));
        for status in self.members.iter().map(Member::get_status) {
            assert_eq!((status.role, status.damaged_count), (Role::Voter, 0));
        }
    }
}

/// No member ever stops. One member's table is corrupted, and messages are dropped for a while.
fn run_catch_up_schedule(sector_count: u32, overwritten_count: u32) {
    let mut array = Array::start(sector_count);
    let is_entry_for_laggard = |receiver: usize, body: &Body| {
        (5..10).contains(&receiver) && matches!(body, Body::Write(write) if !write.entries.is_empty())
    };
    array.should_drop = Box::new(move |sender, receiver, body| {
        is_entry_for_laggard(receiver, body) || sender != WRITER && receiver != WRITER
    });
    array.write_all_sectors();
    array.corrupt_table(0);
    array.should_drop = Box::new(move |sender, receiver, body| {
        is_entry_for_laggard(receiver, body) || (10..13).contains(&sender) && receiver != WRITER
    });
    array.run_for(Duration::from_secs(30));
    for laggard in &array.members[5..10] {
        assert_eq!(laggard.get_status().damaged_count, u64::from(sector_count));
    }
    if overwritten_count > 0 {
        array.write_sectors(0..overwritten_count);
        array.run_for(Duration::from_secs(30));
    }
    array.heal_and_scrub();
    assert_eq!(array.count_unreadable_sectors(), 0);
}

#[test]
fn one_corrupt_member_loses_none_of_4000_acknowledged_writes() {
    run_catch_up_schedule(4000, 0);
}

#[test]
fn one_corrupt_member_loses_none_of_6000_acknowledged_writes() {
    run_catch_up_schedule(6000, 0);
}

/// The overwrites end the older holds, so only those of the last 1,000 sectors keep the spares.
#[test]
fn the_last_of_6000_holds_outlast_the_others() {
    run_catch_up_schedule(6000, 5000);
}

/// The array is healthy and scrubbed twice before 3 members restart.
fn run_refill_schedule(sector_count: u32) {
    let mut array = Array::start(sector_count);
    array.write_all_sectors();
    array.run_for(Duration::from_secs(2));
    array.corrupt_table(0);
    array.should_drop = Box::new(|sender, receiver, _| (11..13).contains(&sender) && receiver != WRITER);
    array.restart_members(1..2);
    array.run_for(Duration::from_secs(120));
    let joiner = array.members[1].get_status();
    assert_eq!((joiner.role, joiner.damaged_count), (Role::Refilling, u64::from(sector_count)));
    array.heal_and_scrub();
    array.restart_members(2..5);
    array.run_for(Duration::from_secs(120));
    assert_eq!(array.count_unreadable_sectors(), 0);
}

#[test]
fn a_healthy_array_of_4000_sectors_survives_three_restarts_after_an_earlier_repair() {
    run_refill_schedule(4000);
}

#[test]
fn a_healthy_array_of_6000_sectors_survives_three_restarts_after_an_earlier_repair() {
    run_refill_schedule(6000);
}

/// Reaches the size limits that the simulator's arrays are too small for, without any corruption.
#[test]
fn large_arrays_keep_every_write_under_link_failures_and_restarts() {
    for seed in 0..std::env::var("RAMVAULT_LARGE_SEED_COUNT").map_or(1, |count| count.parse().unwrap()) {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let sector_count = if seed % 4 == 3 { 1 << 18 } else { 8000 };
        let config = WriterConfig { late_member_margin: 0, ..WriterConfig::default() };
        let mut array = Array::start_with(sector_count, Geometry::STANDARD, config);
        let body = Arc::new(SecretBytes::zeroed(4096).into());
        let (mut headers, mut last_token) = (vec![0; 8000], 0);
        for step in 1..=25u8 {
            let failed_links: [[bool; 14]; 14] = {
                let probability = [0.0, 0.02, 0.1, 0.3][random.random_range(0..4)];
                std::array::from_fn(|_| std::array::from_fn(|_| random.random_bool(probability)))
            };
            array.should_drop = Box::new(move |sender, receiver, _| failed_links[sender][receiver]);
            for _ in 0..random.random_range(1..3000) {
                let sector = random.random_range(0..8000);
                headers[sector] = step;
                array.token_count += 1;
                last_token = array.token_count;
                let value = Plaintext { header: [step; 16], body: Arc::clone(&body) };
                let writes = [(SectorIndex(sector as u32), Some(value))].into_iter().collect();
                array.writer.handle_command(array.now, ArrayCommand::Write { token: last_token, writes });
            }
            array.run_for(Duration::from_micros(1 << random.random_range(7..21)));
            for _ in 0..random.random_range(0..3) {
                let slot = random.random_range(0..13);
                if array.members.iter().filter(|member| member.role() == Role::Voter).count() > 10 {
                    array.restart_members(slot..slot + 1);
                }
            }
        }
        array.should_drop = Box::new(|_, _, _| false);
        array.run_for(Duration::from_secs(20));
        assert!(array.events.contains(&ArrayEvent::Committed { token: last_token }), "seed {seed}");
        for status in array.members.iter().map(Member::get_status) {
            assert_eq!(
                (status.role, status.spare_count, status.counters.undecodable_writes),
                (Role::Voter, 0, 0)
            );
        }
        array.events.clear();
        for sector in 0..8000 {
            let command = ArrayCommand::Read { token: sector.into(), sector: SectorIndex(sector) };
            array.writer.handle_command(array.now, command);
        }
        array.run_for(Duration::from_secs(6));
        let is_current = |event: &&ArrayEvent| match event {
            ArrayEvent::Read { token, result: Ok(StoredValue::Written(value)) } => {
                value.header[0] == headers[*token as usize]
            }
            ArrayEvent::Read { token, result: Ok(StoredValue::Unwritten) } => headers[*token as usize] == 0,
            _ => false,
        };
        assert_eq!(array.events.iter().filter(is_current).count(), 8000, "seed {seed}");
    }
}

#[test]
fn a_joiner_votes_although_6000_sectors_are_lost() {
    let mut array = Array::start(6000);
    array.write_all_sectors();
    array.run_for(Duration::from_secs(2));
    (1..4).for_each(|slot| array.corrupt_table(slot));
    array.restart_members(0..1);
    array.run_for(Duration::from_secs(30));
    let joiner = array.members[0].get_status();
    assert_eq!((joiner.role, joiner.damaged_count), (Role::Voter, 6000));
    array.write_all_sectors();
    array.run_for(Duration::from_secs(2));
    assert!(!array.members.iter().any(Member::is_damaged));
    assert_eq!(array.count_unreadable_sectors(), 0);
}
