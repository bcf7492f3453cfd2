//! The host has taken over an enclave of a retired release. These state machines run outside the simulator, whose
//! oracle rejects a forged record.

use ramvault_codec::{DataKey, Geometry};
use ramvault_protocol::message::Body;
use ramvault_protocol::{
    ArrayCommand, ArrayEvent, ArrayWriter, Genesis, Identity, Message, NodeKey, Owner, Peer, Record, Segment,
    Timestamp, WriterConfig, WriterSetup,
};

/// Open: only the genesis tells a new signer which releases to believe
/// (`journal/bugs/blank-enclave-relayed-a-retired-release.md`).
#[test]
#[should_panic(expected = "the signer has attached to a fork")]
fn a_new_signer_ignores_a_forged_record_with_the_first_min_release() {
    let create_identity = |index| Identity { key: NodeKey([index; 32]), release: 1 };
    let genesis = Genesis {
        geometry: Geometry::STANDARD,
        sector_count: 8,
        platform_key: [0; 32],
        release_key: [0; 32],
        credential_key: [0; 32],
        min_release: 1,
        founders: (0..13).map(create_identity).collect(),
        import_source: None,
    };
    // The host hides the real members, so it makes no difference whether they have raised `min_release`.
    let (now, key, segment) = (Timestamp::ZERO, NodeKey([200; 32]), Segment(9));
    let mut record = Record {
        segment,
        owner: Some(Owner { key, epoch: 1, is_version_2: true }),
        ..genesis.create_first_record()
    };
    for (index, occupancy) in (100..).zip(&mut record.slots) {
        occupancy.member = Some(create_identity(index));
    }
    let (data_key, config) = (DataKey::from_bytes([1; 32]), WriterConfig::default());
    let mut writer = ArrayWriter::new(WriterSetup { genesis, key, data_key, seed: [2; 32], config }, now);
    writer.handle_command(now, ArrayCommand::Attach { epoch: None });
    let message = Message { segment, body: Body::Record(record.into()) };
    writer.handle_message(now, Peer::Member(create_identity(100)), message);
    let is_attached =
        std::iter::from_fn(|| writer.poll_event()).any(|event| matches!(event, ArrayEvent::Attached { .. }));
    assert!(!is_attached, "the signer has attached to a fork");
}
