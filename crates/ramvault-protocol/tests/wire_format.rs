//! Pins the bytes of each protocol version. Releases that run side by side depend on them, so a failure
//! here is fixed in the code, never in the fixture (`docs/compatibility.md`).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::SecretBytes;
use ramvault_protocol::message::{
    Ack, Attach, Ballot, Body, ChangeLifecycle, Entry, Fetch, HeaderCoverage, PrefillPosition,
    PrefillRequest, Presence, Progress, Write,
};
use ramvault_protocol::volume::{BackupRecord, BackupState, CopyTargetRecord};
use ramvault_protocol::{
    ArrayId, Content, DomainId, Identity, Lifecycle, LifecycleHistory, Message, MessageError, NodeKey,
    Occupancy, Owner, PrefillStage, Record, RecordFormat, SectorIndex, SectorShards, Segment, ShardBatch,
    Slot, SlotDomains, SlotSet, Version, VolumeId,
};

/// One line per message: the variant's name and the hexadecimal encoding.
const FIXTURE_5: &str = include_str!("fixtures/messages-5.txt");
/// The same messages in version 6, and then its own.
const FIXTURE_6: &str = include_str!("fixtures/messages-6.txt");
const FIXTURE_7: &str = include_str!("fixtures/messages-7.txt");

fn create_shard_batch() -> ShardBatch {
    let contents = [
        Content::Unknown,
        Content::Empty,
        Content::MISSING,
        Content::Data { primary: Some(&[0xaa; 4]), spare: Some(&[0xbb; 4]) },
    ];
    let mut batch = ShardBatch::default();
    for (index, content) in (0..).zip(contents) {
        batch.push(SectorShards {
            sector: SectorIndex(300 + index),
            version: Version(400),
            content,
            header: None,
        });
    }
    batch
}

fn create_record() -> Arc<Record> {
    let member = Some(Identity { key: NodeKey([0x11; 32]), release: 2 });
    Arc::new(Record {
        segment: Segment(3),
        start: Version(4),
        slots: vec![
            Occupancy { member, join_segment: Segment(5), join_start: Version(6) },
            Occupancy { member: None, join_segment: Segment(7), join_start: Version(8) },
        ],
        owner: Some(Owner { key: NodeKey([0x22; 32]), epoch: 9, is_version_2: false }),
        min_release: 10,
        lifecycle: Lifecycle::Active,
        swapped_slot: None,
        history: LifecycleHistory::Unknown,
        format: RecordFormat::V5,
        majority_segment: Segment(0),
        domains: SlotDomains::default(),
    })
}

/// Returns the messages of writes, reads, seals and refills. Fields of one type differ in value, so that a swap shows.
fn create_core_messages() -> Vec<Message> {
    let progress = Progress {
        is_voter: true,
        last: Version(25),
        protected: Version(24),
        commit: Version(23),
        applied: Version(22),
        stable: Version(21),
    };
    let (ballot, request_id) = (Ballot { round: 31, proposer: Slot(12) }, 1000);
    let (first, second) = (Version(41), Version(42));
    let sectors = vec![SectorIndex(1), SectorIndex(u32::MAX)];
    let entries = vec![Arc::new(Entry { version: Version(400), shards: create_shard_batch() })];
    let mut fetched_shards = create_shard_batch();
    fetched_shards.recurrence_count = 83;
    let bodies = [
        Body::GetRecord,
        Body::Record(create_record()),
        Body::Blank,
        Body::Attach(Attach {
            epoch: 2,
            challenge: None,
            spares_version_1_owner: false,
            lifecycle: Lifecycle::Active,
        }),
        Body::Join { slot: Slot(12), replaces: Segment(3), margin: 0, has_seen_exit: false, domain: None },
        Body::Write(Write {
            stamp: 51,
            commit: second,
            stable: first,
            sent_through: Version(43),
            entries,
            is_version_5: false,
        }),
        Body::Ack(Ack {
            stamp: 51,
            progress,
            gap: Some((first, second)),
            is_spare_memory_full: true,
            counts_shards: false,
            header_coverage: HeaderCoverage::Unknown,
            expects_seal: false,
        }),
        Body::Sealed,
        Body::Fetch(Fetch { request_id, position: first, sectors: sectors.clone().into() }),
        Body::FetchReply { request_id, progress, shards: fetched_shards },
        Body::Status { progress, is_request: false },
        Body::Probe { probe_id: 61 },
        Body::ProbeReply {
            probe_id: 61,
            progress,
            is_writer_silent: false,
            silent_slots: [Slot(0), Slot(12)].into_iter().collect(),
            is_damaged: false,
            is_owner_disconnected: false,
        },
        Body::Prepare { ballot, round_trip: Duration::ZERO },
        Body::Promise {
            domain: None,
            is_refilling: false,
            ballot,
            last: second,
            protected: first,
            accepted: Some((ballot, create_record())),
            is_damaged: false,
        },
        Body::Level { ballot, start: first, is_forced: true },
        Body::Leveled { ballot },
        Body::Accept { ballot, record: create_record() },
        Body::Accepted { ballot },
        Body::Rejected { promised: ballot },
        Body::CatchUp { request_id, after: first, until: second },
        Body::CatchUpReply { request_id, progress, through: first, shards: create_shard_batch() },
        Body::Refill { range: 72, first_needed_range: 71 },
        Body::RefillReply { range: 72, progress, shards: create_shard_batch() },
        Body::RepairHint { sectors },
    ];
    bodies.into_iter().map(|body| Message { segment: Segment(7), body }).collect()
}

/// Returns every variant, and each field with a value other than its default.
fn create_version_5_messages() -> Vec<Message> {
    let mut messages = create_core_messages();
    let progress = Progress { last: Version(25), ..Progress::default() };
    let (challenge, volume_id) = (Duration::new(81, 82), VolumeId(ArrayId([0x33; 32])));
    let retirement = Lifecycle::Retired { successor: Some(volume_id) };
    let owner = Some(Owner { key: NodeKey([0x22; 32]), epoch: 9, is_version_2: true });
    let ballot = Ballot { round: 31, proposer: Slot(12) };
    let query = ramvault_protocol::message::OwnerQuery { standby: NodeKey([0x44; 32]), stamp: 85 };
    let bodies = [
        Body::Record(Arc::new(Record {
            owner,
            lifecycle: retirement,
            swapped_slot: Some(Slot(1)),
            ..Record::clone(&create_record())
        })),
        Body::Inquire { should_check_peers: true },
        Body::Presence(Presence {
            progress,
            challenge,
            is_owner_connected: true,
            lacks_quorum: false,
            is_missing_ranges: true,
            has_peer_quorum: Some(true),
            is_spare_memory_full: false,
            has_owner_detached: None,
        }),
        Body::Attach(Attach {
            epoch: 2,
            challenge: Some(challenge),
            spares_version_1_owner: true,
            lifecycle: Lifecycle::Importing { source: volume_id },
        }),
        Body::WrongLifecycle,
        Body::ChangeLifecycle(ChangeLifecycle {
            lifecycle: Lifecycle::Retired { successor: None },
            challenge: Some(challenge),
        }),
        Body::Join { slot: Slot(12), replaces: Segment(3), margin: 2, has_seen_exit: false, domain: None },
        Body::Ack(Ack {
            stamp: 51,
            progress,
            gap: None,
            is_spare_memory_full: false,
            counts_shards: true,
            header_coverage: HeaderCoverage::Unknown,
            expects_seal: false,
        }),
        Body::FetchDeclined { request_id: 1000, progress, shards: ShardBatch::default() },
        Body::ProbeReply {
            probe_id: 61,
            progress,
            is_writer_silent: false,
            silent_slots: SlotSet::default(),
            is_damaged: true,
            is_owner_disconnected: false,
        },
        Body::Promise {
            domain: None,
            is_refilling: false,
            ballot,
            last: Version(42),
            protected: Version(41),
            accepted: None,
            is_damaged: true,
        },
        Body::FetchLabels(create_fetch()),
        Body::Prefill(PrefillRequest {
            domain: None,
            has_seen_exit: false,
            slot: Slot(12),
            stage: PrefillStage::Promised,
            position: Some(PrefillPosition {
                base: Version(41),
                applied: Version(42),
                frontier: Version(43),
            }),
        }),
        Body::PrefillReply { progress, hold: Some(Version(41)), needs_promise: true },
        Body::OwnerHasQuorum,
        Body::OwnerHasDetached,
        Body::OwnerHasStartedExport,
        Body::RefillCheck { request_id: 84, restarted_slots: SlotSet::from_iter([Slot(2)]) },
        Body::RefillCheckReply { request_id: 84, needs_gather: true },
        Body::IncumbentIsMissing { slot: Slot(2) },
        Body::FetchSuspect(create_fetch()),
        Body::RefillPending { range: 5 },
        Body::GetServedRanges { request_id: 85, silent_slots: SlotSet::from_iter([Slot(2)]) },
        Body::ServedRanges { request_id: 85, bitmap: vec![5] },
        Body::OwnerQuery(query),
        Body::OwnerReport { query, unavailable_arrays: vec![3, 300] },
        Body::FetchPeerLabels { slot: Slot(2), fetch: create_fetch() },
        Body::PeerLabels { slot: Slot(2), request_id: 85, shards: create_shard_batch() },
        Body::GetUnknownSectors { first_sector: SectorIndex(3) },
        Body::UnknownSectors(ramvault_protocol::message::UnknownSectors {
            through: Version(41),
            first_sector: SectorIndex(3),
            next_sector: Some(SectorIndex(300)),
            sectors: vec![SectorIndex(4)],
        }),
        Body::PartialCatchUp { request_id: 85, after: Version(40), until: Version(42) },
        Body::PartialCatchUpReply {
            request_id: 85,
            progress: Progress::default(),
            through: Version(42),
            unknown_through: Version(41),
            shards: create_shard_batch(),
        },
    ];
    messages.extend(bodies.map(|body| Message { segment: Segment(7), body }));
    for message in &mut messages {
        if let Body::Record(record)
        | Body::Accept { record, .. }
        | Body::Promise { domain: None, accepted: Some((_, record)), .. } = &mut message.body
        {
            Arc::make_mut(record).history = LifecycleHistory::ImportFinished { source: volume_id };
        }
    }
    messages
}

fn create_version_6_messages() -> Vec<Message> {
    let domain = Some(DomainId::from_name("rack-a"));
    let mut record =
        Record { format: RecordFormat::V6, majority_segment: Segment(2), ..Record::clone(&create_record()) };
    record.domains.set_domain(Slot(1), domain);
    let ballot = Ballot { round: 30, proposer: Slot(1) };
    let (mut shards, version, progress) = (create_shard_batch(), Version(400), Progress::default());
    shards.push(SectorShards {
        sector: SectorIndex(9),
        version,
        content: Content::MISSING,
        header: Some(&[0xdd; 32]),
    });
    let entries = vec![Arc::new(Entry { version, shards: shards.clone() })];
    let round_trip = Duration::from_millis(120);
    let bodies = [
        Body::Record(Arc::new(record)),
        Body::Join { slot: Slot(12), replaces: Segment(3), margin: 2, has_seen_exit: true, domain },
        Body::Promise {
            ballot: Ballot { round: 1, proposer: Slot(2) },
            last: Version(42),
            protected: Version(41),
            accepted: None,
            is_damaged: false,
            domain,
            is_refilling: true,
        },
        Body::Prefill(PrefillRequest {
            slot: Slot(12),
            stage: PrefillStage::Waiting,
            position: None,
            domain,
            has_seen_exit: true,
        }),
        Body::Prepare { ballot, round_trip },
        Body::MajorityPrepare { ballot, round_trip },
        Body::MajorityLevel { ballot, start: Version(31), promisers: (6..13).map(Slot).collect() },
        Body::FetchHeaders(create_fetch()),
        Body::Write(Write {
            stamp: 51,
            commit: Version(2),
            stable: Version(1),
            sent_through: version,
            entries,
            is_version_5: false,
        }),
        Body::RefillReply { range: 72, progress, shards },
        Body::Ack(Ack {
            stamp: 51,
            progress,
            gap: None,
            is_spare_memory_full: false,
            counts_shards: true,
            header_coverage: HeaderCoverage::Complete,
            expects_seal: true,
        }),
        Body::LabelScan(ramvault_protocol::message::LabelScan {
            request_id: 86,
            position: version,
            sectors: 512..1024,
            needs_headers: true,
        }),
        Body::LabelScanReply {
            request_id: 86,
            progress,
            digest: Some([0xee; 32]),
            labels: SecretBytes::zeroed(8),
        },
    ];
    let messages = bodies.into_iter().map(|body| Message { segment: Segment(3), body });
    create_version_5_messages().into_iter().chain(messages).collect()
}

fn create_version_7_messages() -> Vec<Message> {
    let mut messages = create_version_6_messages();
    for message in &mut messages {
        if let Body::Presence(presence) = &mut message.body {
            presence.has_owner_detached = Some(true);
        } else if let Body::ProbeReply { is_owner_disconnected, .. } = &mut message.body {
            *is_owner_disconnected = true;
        }
    }
    let state = BackupState { current: vec![[1; 8]], replaced: vec![[2; 8], [3; 8]], has_ended: true };
    let bodies = [Body::BackupRecord(Arc::new(BackupRecord { epoch: 4, state }))];
    messages.extend(bodies.map(|body| Message { segment: Segment(3), body }));
    messages.push(Message { segment: Segment(3), body: Body::DetachedOwner(NodeKey([0x22; 32])) });
    let record = CopyTargetRecord { epoch: 4, revision: 2, targets: vec![VolumeId(ArrayId([5; 32]))] };
    messages.push(Message { segment: Segment(3), body: Body::CopyTargetRecord(Arc::new(record)) });
    messages
}

fn create_fetch() -> Fetch {
    Fetch { request_id: 1000, position: Version(41), sectors: [SectorIndex(1)].into() }
}

fn format_line(version: u16, message: &Message) -> String {
    let mut bytes = SecretBytes::default();
    let shard_bytes = message.encode_head(version, &mut bytes).unwrap();
    bytes.extend_from_slice(shard_bytes);
    let mut expected = message.clone();
    if let Body::Write(write) = &mut expected.body {
        write.is_version_5 = version == 5;
    }
    assert_eq!(Message::decode_version(version, &bytes), Ok(expected));
    let name: String = format!("{:?}", message.body).chars().take_while(char::is_ascii_alphabetic).collect();
    format!("{name} {}\n", hex::encode(&*bytes))
}

#[test]
fn every_message_keeps_its_encoding() {
    for (version, messages, fixture) in [
        (5, create_version_5_messages(), FIXTURE_5),
        (6, create_version_6_messages(), FIXTURE_6),
        (7, create_version_7_messages(), FIXTURE_7),
    ] {
        let actual: String = messages.iter().map(|message| format_line(version, message)).collect();
        assert!(
            actual == fixture,
            "the encodings of version {version} differ from the fixture; actual:\n{actual}"
        );
    }
}

#[test]
fn the_fixture_lists_every_variant() {
    for (version, fixture) in [(5, FIXTURE_5), (6, FIXTURE_6), (7, FIXTURE_7)] {
        // Segment 7, the first variant index beyond the fixture, and zeros for any fields.
        let names = BTreeSet::from_iter(fixture.lines().filter_map(|line| line.split(' ').next()));
        for field_bytes in 0..256 {
            let bytes = [&[7, names.len() as u8], &vec![0; field_bytes][..]].concat();
            let result = Message::decode_version(version, &bytes);
            assert!(matches!(result, Err(MessageError::Malformed { .. })), "the fixture lacks {result:?}");
        }
    }
}

fn encode_entry(shards: ShardBatch) -> (Message, SecretBytes) {
    let (version, mut bytes) = (Version(400), SecretBytes::default());
    let entries = vec![Arc::new(Entry { version, shards })];
    let write = Write {
        stamp: 51,
        commit: Version(1),
        stable: Version(1),
        sent_through: version,
        entries,
        is_version_5: false,
    };
    let message = Message { segment: Segment(7), body: Body::Write(write) };
    message.encode(&mut bytes);
    (message, bytes)
}

#[test]
fn an_entry_keeps_every_kind_of_item_and_spends_three_bytes_on_each() {
    let mut shards = create_shard_batch();
    let (version, shard) = (Version(400), Some(&[0xcc; 4][..]));
    let (primary, spare) =
        (Content::Data { primary: shard, spare: None }, Content::Data { primary: None, spare: shard });
    shards.push(SectorShards { sector: SectorIndex(u32::MAX), version, content: spare, header: None });
    let shorter_length = encode_entry(shards.clone()).1.len();
    shards.push(SectorShards { sector: SectorIndex((1 << 18) - 1), version, content: primary, header: None });
    let (message, bytes) = encode_entry(shards);
    assert_eq!(bytes.len() - shorter_length, 3 + 4);
    assert_eq!(Message::decode(&bytes), Ok(message));
}

#[test]
fn an_entry_whose_bytes_do_not_divide_into_its_shards_is_malformed() {
    let mut shards = ShardBatch::default();
    let content = Content::Data { primary: Some(&[1; 4]), spare: Some(&[2; 3]) };
    shards.push(SectorShards { sector: SectorIndex(0), version: Version(400), content, header: None });
    assert!(matches!(Message::decode(&encode_entry(shards).1), Err(MessageError::Malformed { .. })));
}
