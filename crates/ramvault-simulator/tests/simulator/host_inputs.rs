//! Memory contents and clocks that the host controls and the sweep does not draw.
//! `journal/bugs/` explains each schedule.

use std::time::Duration;

use ramvault_codec::{KeyPurpose, derive_key};
use ramvault_protocol::{CellLayout, Genesis, Identity, Member, MemberConfig, MemberSetup, NodeKey, Slot};
use ramvault_simulator::MessageKind::Ack;
use ramvault_simulator::{Cluster, ClusterConfig, Corruption, ReadValue};
use rand::{RngExt, SeedableRng};

#[test]
fn a_rolled_back_cell_in_one_table_does_not_hide_an_acknowledged_write() {
    // The orphan's version is equal to the acknowledged write's, or one higher.
    for (orphan_value, earlier_orphan_count) in [(None, 0), (None, 1), (Some(9), 1)] {
        let mut cluster = Cluster::new(ClusterConfig::new(10, 3));
        let (writer, member) = (cluster.attach(0), cluster.get_members(0)[0]);
        cluster.write(writer, 0, 1);
        cluster.wait_until_stable(writer);
        cluster.drop_messages(move |sent| sent.from == writer && sent.to != member);
        for _ in 0..earlier_orphan_count {
            cluster.begin_write(writer, 1, 1);
            cluster.run_for(Duration::from_millis(1));
        }
        cluster.begin_batch(writer, &[(0, orphan_value)]);
        cluster.run_for(Duration::from_millis(1));
        let orphan_cell = cluster.copy_log_cells(member, 0).remove(0);
        cluster.kill(writer);

        let successor = cluster.attach(0);
        cluster.write(successor, 0, 2);
        cluster.wait_until_stable(successor);
        assert!(cluster.get_status(member).counters.rollbacks > 0);
        cluster.corrupt(member, 0, Corruption::Replace(orphan_cell));
        assert_eq!(cluster.read(successor, 0), ReadValue::Written(2));
        cluster.wait_until_healthy(0);
        assert_eq!(cluster.get_status(member).counters.repairs, 1);
    }
}

/// The counter also rejects such a cell in the table, so no read depends on this rule alone.
#[test]
fn a_provisional_cell_gets_its_tag_only_when_it_commits() {
    let mut cluster = Cluster::new(ClusterConfig::new(10, 3));
    let (writer, member) = (cluster.attach(0), cluster.get_members(0)[0]);
    cluster.write(writer, 0, 1);
    let provisional_cell = cluster.copy_log_cells(member, 0).remove(0);
    cluster.wait_until_stable(writer);
    let table_cell = cluster.copy_cell(member, 0);
    assert_eq!(provisional_cell[CellLayout::TAG.end..], table_cell[CellLayout::TAG.end..]);
    assert_ne!(provisional_cell[CellLayout::TAG], table_cell[CellLayout::TAG]);
}

#[test]
fn a_clock_jump_does_not_confirm_a_fenced_writer() {
    // Each margin ends the range of a 64-bit stamp at another message.
    for margin in 0..40 {
        let mut cluster = Cluster::new(ClusterConfig::new(4, 1));
        let writer = cluster.begin_attach(0);
        cluster.set_clock_frozen(writer, true);
        cluster.run_for(Duration::from_secs(1));
        assert!(cluster.is_attached(writer));

        cluster.hold_messages(move |sent| sent.to == writer);
        cluster.advance_clock(writer, Duration::from_nanos(u64::MAX - margin));
        cluster.begin_write(writer, 0, 1);
        cluster.run_for(Duration::from_millis(1));
        let successor = cluster.attach(0);
        cluster.write(successor, 0, 2);

        let tokens = [(); 20].map(|()| {
            cluster.run_for(Duration::from_millis(1));
            cluster.begin_confirm(writer)
        });
        assert!(cluster.deliver_held(|sent| sent.get_kind() == Ack) > 0);
        cluster.run_for(Duration::from_millis(1));
        assert!(!cluster.is_confirmed(writer, tokens[0]), "margin {margin}");
    }
}

#[test]
fn a_writer_serves_after_the_largest_clock_jump() {
    let mut cluster = Cluster::new(ClusterConfig::new(10, 3));
    let writer = cluster.attach(0);
    cluster.advance_clock(writer, Duration::from_secs(i64::MAX as u64));
    for value in 0..100 {
        cluster.write(writer, 0, value);
        assert_eq!(cluster.read(writer, 0), ReadValue::Written(value));
    }
}

/// The host sees every timer, so their generator must not share a key with anything secret.
#[test]
fn timers_follow_only_the_key_that_is_labelled_for_jitter() {
    let (seed, config) = ([7; 32], MemberConfig::default());
    let initial_members =
        Vec::from_iter((0..5).map(|index| Identity { key: NodeKey([index; 32]), release: 1 }));
    let (geometry, identity, scrub_period) =
        (ClusterConfig::new(4, 1).geometry, initial_members[0], config.scrub_period);
    let genesis = Genesis {
        geometry,
        sector_count: 1,
        platform_key: [1; 32],
        release_key: [2; 32],
        credential_key: [3; 32],
        min_release: 1,
        founders: initial_members,
        import_source: None,
    };
    let memory = Box::new(vec![0; Member::get_table_bytes(&genesis)]);
    let setup = MemberSetup { genesis, identity, slot: Slot(0), memory, seed, config };
    let scrub_time = Member::new(setup, Duration::ZERO).unwrap().poll_timeout();
    let mut random = rand_chacha::ChaCha8Rng::from_seed(derive_key(&seed, KeyPurpose::MemberJitter));
    assert_eq!(scrub_time, Some(scrub_period.mul_f64(random.random())));
}
