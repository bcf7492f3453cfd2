//! Measures the members of one slot, from the bytes of a request to the bytes of its answer: one member of the cache
//! array, and one of each of 64 homes with 3 million sectors together.
//!
//! `cargo run --release -p ramvault-protocol --example member_cost`

use std::sync::Arc;
use std::time::{Duration, Instant};

use ramvault_codec::{Geometry, SecretBytes};
use ramvault_protocol::message::{Body, Entry, Fetch, Write};
use ramvault_protocol::{
    Content, Genesis, Identity, Member, MemberConfig, MemberSetup, Message, NodeKey, Owner, Peer, Record,
    SectorIndex, SectorShards, Segment, ShardBatch, Slot, Version,
};
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const OWNER_KEY: NodeKey = NodeKey([u8::MAX; 32]);
const SEGMENT: Segment = Segment(1);
const SECTORS_PER_RUN: usize = 2_000_000;
/// Requests are built in groups of this size, outside the measured time.
const GROUP_LENGTH: usize = 32;
/// The entries by which `stable` trails `commit`.
const STABLE_LAG: u64 = 4;

struct Array {
    member: Member,
    genesis: Genesis,
    version: Version,
}

impl Array {
    /// Returns a voter with an owner, and with every sector written.
    fn create(geometry: Geometry, sector_count: u32) -> Self {
        let initial_members =
            (0..geometry.slot_count() as u8).map(|slot| Identity { key: NodeKey([slot; 32]), release: 1 });
        let genesis = Genesis {
            geometry,
            sector_count,
            platform_key: [1; 32],
            release_key: [2; 32],
            credential_key: [3; 32],
            min_release: 1,
            founders: initial_members.collect(),
            import_source: None,
        };
        // As in an enclave, whose table has huge pages.
        let memory =
            memmap2::MmapMut::map_anon(Member::get_table_bytes(&genesis)).expect("no memory for a table");
        memory.advise(memmap2::Advice::HugePage).expect("the kernel has no huge pages");
        let setup = MemberSetup {
            genesis: genesis.clone(),
            identity: genesis.founders[0],
            slot: Slot(0),
            memory: Box::new(memory),
            seed: [4; 32],
            config: MemberConfig::default(),
        };
        let mut member = Member::new(setup, Duration::ZERO).expect("the setup is valid");
        let owner = Some(Owner { key: OWNER_KEY, epoch: 1, is_version_2: false });
        let record = Arc::new(Record { segment: SEGMENT, owner, ..genesis.create_first_record() });
        let message = Message { segment: SEGMENT, body: Body::Record(record) };
        member.handle_message(Duration::ZERO, Peer::Member(genesis.founders[1]), message);
        let mut array = Self { member, genesis, version: Version(0) };
        for sectors in Vec::from_iter((0..sector_count).map(SectorIndex)).chunks(64) {
            let request = encode_request(array.create_write(sectors));
            array.handle_request(&request, &mut SecretBytes::default());
        }
        array
    }

    fn create_write(&mut self, sectors: &[SectorIndex]) -> Body {
        let (commit, version) = (self.version, self.version.next());
        self.version = version;
        let (mut shards, shard) = (ShardBatch::default(), vec![7; self.genesis.geometry.shard_bytes()]);
        for &sector in sectors {
            let content = Content::Data { primary: Some(&shard), spare: None };
            shards.push(SectorShards { sector, version, content, header: Some(&[8; _]) });
        }
        let (stable, entries) =
            (Version(commit.0.saturating_sub(STABLE_LAG)), vec![Arc::new(Entry { version, shards })]);
        Body::Write(Write {
            stamp: version.0,
            commit,
            stable,
            sent_through: version,
            entries,
            is_version_5: false,
        })
    }

    fn create_read(&mut self, sectors: &[SectorIndex]) -> Body {
        Body::Fetch(Fetch { request_id: 1, position: self.version.previous(), sectors: sectors.into() })
    }

    fn handle_request(&mut self, request: &[u8], output: &mut SecretBytes) {
        let message = Message::decode(request).expect("the request is valid");
        self.member.handle_message(Duration::ZERO, Peer::Client(OWNER_KEY), message);
        output.clear();
        while let Some(transmit) = self.member.poll_transmit() {
            transmit.message.encode(output);
        }
        std::hint::black_box(self.member.poll_timeout());
    }
}

fn encode_request(body: Body) -> SecretBytes {
    let mut bytes = SecretBytes::default();
    Message { segment: SEGMENT, body }.encode(&mut bytes);
    bytes
}

fn measure_requests(name: &str, arrays: &mut [Array], create_body: fn(&mut Array, &[SectorIndex]) -> Body) {
    let (mut random, mut output) = (ChaCha8Rng::seed_from_u64(0), SecretBytes::default());
    for batch_length in [1, 4, 16, 64] {
        let mut group_times = Vec::new();
        for _ in 0..SECTORS_PER_RUN / GROUP_LENGTH / batch_length.max(4) {
            let requests = Vec::from_iter((0..GROUP_LENGTH).map(|_| {
                let array_index = random.random_range(0..arrays.len());
                let array = &mut arrays[array_index];
                let indexes = sample(&mut random, array.genesis.sector_count as usize, batch_length);
                let mut sectors = Vec::from_iter(indexes.into_iter().map(|index| SectorIndex(index as u32)));
                sectors.sort_unstable();
                (array_index, encode_request(create_body(array, &sectors)))
            }));
            let start_time = Instant::now();
            requests.iter().for_each(|(index, request)| arrays[*index].handle_request(request, &mut output));
            group_times.push(start_time.elapsed());
        }
        group_times.sort_unstable();
        let request_ns = group_times[group_times.len() / 2].as_nanos() as usize / GROUP_LENGTH;
        println!(
            "{name}, {batch_length} per request: {request_ns} ns per request, {} ns per sector",
            request_ns / batch_length
        );
    }
}

fn main() {
    measure_requests("cache writes", &mut [Array::create(Geometry::CACHE, 65_536)], Array::create_write);
    let mut homes = Vec::from_iter((0..64).map(|_| Array::create(Geometry::STANDARD, 46_875)));
    measure_requests("home reads", &mut homes, Array::create_read);
    measure_requests("home writes", &mut homes, Array::create_write);
}
