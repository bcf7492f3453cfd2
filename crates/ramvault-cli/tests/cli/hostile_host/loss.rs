//! When an array counts as lost, and when it must not.

use std::num::NonZeroU32;
use std::time::Duration;

use ramvault::{Error, Volume, block_on};
use ramvault_harness::proxy::Parties;
use ramvault_host::ArrayState;
use ramvault_protocol::{MemberConfig, RecoverOrder, Role};

use super::fixture::{
    CACHE, Fixture, HOME, assert_sectors, create_home_options, create_options, create_signer_options,
    write_sectors,
};
use crate::support::wait_until;

const TIMEOUT: Duration = Duration::from_secs(4);

fn read_with_new_signer(fixture: &Fixture) -> Result<(), Error> {
    fixture.try_attach(&fixture.cluster().get_addresses(), TIMEOUT)?.read(1).wait().map(drop)
}

#[test]
fn an_array_whose_joiners_cannot_finish_their_refill_is_lost() {
    let config = MemberConfig { max_refill_rate: NonZeroU32::new(30), ..MemberConfig::default() };
    let fixture = Fixture::start(&create_home_options(100_000, config)).route_writes_to(HOME);
    let addresses = fixture.cluster().get_addresses();
    let volume = fixture.try_attach(&addresses, TIMEOUT).unwrap();
    write_sectors(&volume, 0..8, 1);
    (0..3).for_each(|slot| fixture.get_enclave(HOME, slot).unwrap().kill());
    wait_until("three joiners refill", || {
        (0..3).all(|slot| {
            fixture.get_status(HOME, slot).is_ok_and(|status| status.member.role == Role::Refilling)
        })
    });
    fixture.get_enclave(HOME, 3).unwrap().kill();
    wait_until("status shows the fourth loss", || {
        fixture.cluster().get_status().get_state() == ArrayState::Recoverable
    });
    (4..7).for_each(|slot| fixture.get_enclave(HOME, slot).unwrap().kill());
    wait_until("status shows the loss", || fixture.cluster().get_status().get_state() == ArrayState::Lost);
    wait_until("the signer sees the loss", || matches!(volume.read(1).wait(), Err(Error::Lost { .. })));
    wait_until("a new signer sees the loss", || {
        matches!(read_with_new_signer(&fixture), Err(Error::Lost { .. }))
    });
}

#[test]
fn blank_enclaves_beside_paused_incumbents_are_no_loss() {
    let fixture = Fixture::start(&create_options(256)).route_writes_to(HOME);
    write_sectors(&fixture.attach(), 0..8, 1);
    let incumbents = Vec::from_iter((0..4).map(|slot| fixture.get_enclave(HOME, slot).unwrap()));
    let paused_processes = fixture.pause_members(HOME, &[0, 1, 2, 3]).unwrap();
    let _replaced = Vec::from_iter((0..4).map(|slot| fixture.replace_member(HOME, slot).unwrap()));
    wait_until("the peers have lost their sessions with the incumbents", || {
        let members = &fixture.cluster().get_status().arrays[HOME].members;
        members[..4].iter().all(|member| member.report.is_blank)
            && members.iter().all(|member| member.report.connected_members.iter().all(|&slot| slot >= 4))
    });
    assert_eq!(fixture.cluster().get_status().get_state(), ArrayState::Unavailable);
    assert!(read_with_new_signer(&fixture).unwrap_err().is_retryable());

    drop(paused_processes);
    for (slot, incumbent) in (0..).zip(&incumbents) {
        fixture.redirect_slot(HOME, slot, Parties::ALL, incumbent);
    }
    assert_sectors(&fixture.attach(), 0..8, 1);
}

#[test]
fn a_recover_order_that_the_host_delays_beyond_its_lifetime_seals_nothing() {
    let fixture = Fixture::start(&create_options(256)).route_writes_to(HOME);
    write_sectors(&fixture.attach(), 0..8, 1);
    let _paused_processes = fixture.pause_members(HOME, &[0, 1, 2, 3]).unwrap();
    let (voter, get_status) =
        (fixture.get_enclave(HOME, 4).unwrap(), || fixture.get_status(HOME, 4).unwrap());
    let create_order = || {
        let status = get_status();
        RecoverOrder {
            array_id: status.array_id,
            segment: status.member.record.segment,
            dead_keys: status.member.record.iter_members().take(4).map(|(_, member)| member.key).collect(),
            challenges: vec![(status.key, status.clock)],
        }
    };
    let old_order = create_order();
    std::thread::sleep(RecoverOrder::LIFETIME);
    voter.request_recovery(&old_order);
    std::thread::sleep(RecoverOrder::LIFETIME);
    assert_eq!(get_status().member.record.segment, old_order.segment);
    wait_until("a new order has sealed the array", || {
        voter.request_recovery(&RecoverOrder { challenges: create_order().challenges, ..old_order.clone() });
        get_status().member.record.majority_segment > old_order.segment
    });
}

#[test]
fn a_standby_takes_over_after_an_outage_that_outlasts_its_attach() {
    let fixture = Fixture::start(&create_options(64));
    let (credential, addresses) =
        (fixture.cluster().load_credential().unwrap(), fixture.cluster().get_addresses());
    let signer = fixture.attach();
    // The members answer the standby, but cannot decide its record.
    let outage = fixture.drop_frames(CACHE, Parties::MEMBERS, Parties::MEMBERS);
    block_on(signer.close()).unwrap();
    std::thread::scope(|scope| {
        let takeover = Volume::wait_for_takeover(&credential, &addresses, create_signer_options(TIMEOUT));
        let standby = scope.spawn(|| block_on(takeover));
        std::thread::sleep(TIMEOUT + TIMEOUT / 2);
        fixture.proxy().remove_rules(&[outage]);
        standby.join().unwrap().unwrap().write(0, b"the standby serves").wait().unwrap();
    });
}
