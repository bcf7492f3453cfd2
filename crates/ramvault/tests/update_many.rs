//! `Volume::update_many` and deadlines, against members in this process.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use ramvault::testing::TestVolume;
use ramvault::{Error, InvalidArgument, Options, Sector, SectorState, SectorUpdate, Volume, block_on};

fn get_balance(sector: &Sector) -> u64 {
    sector.data().map_or(0, |data| u64::from_le_bytes(*data.first_chunk().unwrap()))
}

/// Returns the payer's balance as the error if it is 0.
fn transfer_one(wallets: &mut [SectorUpdate]) -> Result<u64, u64> {
    let [payer, payee] = [0, 1].map(|index| get_balance(wallets[index].current()));
    wallets[1].write(&(payee + 1).to_le_bytes());
    wallets[0].write(&payer.checked_sub(1).ok_or(payer)?.to_le_bytes());
    Ok(payee + 1)
}

#[test]
fn concurrent_transfers_into_one_wallet_conserve_the_balances() {
    const PAYER_COUNT: u64 = 100;
    let cluster = TestVolume::start(PAYER_COUNT + 1);
    let first = cluster.attach();
    (1..=PAYER_COUNT).for_each(|payer| _ = first.write(payer, &[5]).wait().unwrap());

    let volume = cluster.attach().with_deadline(Instant::now() + Duration::from_secs(60));
    let payers = (1..=PAYER_COUNT).cycle().take(7 * PAYER_COUNT as usize);
    let transfers: Vec<_> = payers.map(|payer| volume.update_many(&[payer, 0], transfer_one)).collect();
    let results = transfers.into_iter().map(|transfer| block_on(transfer).unwrap());
    let mut totals: Vec<_> = results.filter_map(|result| Some(result.ok()?.value)).collect();
    totals.sort_unstable();
    assert_eq!(totals, Vec::from_iter(1..=5 * PAYER_COUNT));

    let successor = cluster.attach();
    for wallet in 0..=PAYER_COUNT {
        let expected = if wallet == 0 { 5 * PAYER_COUNT } else { 0 };
        assert_eq!(get_balance(&successor.read(wallet).wait().unwrap()), expected, "wallet {wallet}");
    }
}

#[test]
fn each_sector_is_written_discarded_or_kept() {
    let cluster = TestVolume::start(8);
    let volume = cluster.attach();
    let old_versions = [0, 1, 2].map(|sector| volume.write(sector, &[1]).wait().unwrap());
    let update = volume.update_many(&[2, 1, 0], |sectors| {
        sectors[0].write(&[9]);
        sectors[1].discard();
        Ok::<_, ()>(())
    });
    let version = block_on(update).unwrap().unwrap().version.unwrap();
    let sectors = [0, 1, 2].map(|sector| volume.read(sector).wait().unwrap());
    assert_eq!(sectors.each_ref().map(Sector::version), [old_versions[0], version, version]);
    assert_eq!((sectors[1].state(), get_balance(&sectors[2])), (SectorState::Discarded, 9));
    assert_eq!(block_on(volume.update_many(&[0], |_| Ok::<_, ()>(()))).unwrap().unwrap().version, None);
}

#[test]
fn a_fenced_signer_gets_neither_the_value_nor_the_error() {
    let cluster = TestVolume::start(8);
    for payer in [1, 2] {
        let volume = cluster.attach();
        [(0, 0), (1, 0), (2, 5)]
            .into_iter()
            .for_each(|(sector, balance)| _ = volume.write(sector, &[balance]).wait().unwrap());
        let _successor = cluster.attach();
        assert!(block_on(volume.update_many(&[payer, 0], transfer_one)).unwrap_err().is_fenced());
    }
}

#[test]
fn a_failed_function_writes_nothing_and_unlocks_the_sectors() {
    let cluster = TestVolume::start(8);
    let volume = cluster.attach();
    let panicking_update = volume.update_many(&[0, 1], |sectors| -> Result<(), ()> {
        sectors[0].write(&[1]);
        panic!("the caller's function fails")
    });
    assert!(catch_unwind(AssertUnwindSafe(|| block_on(panicking_update))).is_err());
    let oversized_update = volume.update_many(&[0, 1], |sectors| {
        sectors[0].write(&[1]);
        sectors[1].write(&[0; 4097]);
        Ok::<_, ()>(())
    });
    assert_eq!(
        block_on(oversized_update),
        Err(InvalidArgument::BodyLength { expected: 4096, actual: 4097 }.into())
    );
    assert_eq!(block_on(volume.update_many(&[0, 1], transfer_one)), Ok(Err(0)));
    assert_eq!([0, 1].map(|sector| volume.read(sector).wait().unwrap().state()), [SectorState::Unwritten; 2]);
}

#[test]
fn a_deadline_ends_every_kind_of_call() {
    let cluster = TestVolume::start(8);
    let options = Options {
        operation_timeout: Duration::from_secs(3600),
        keep_volume_if_it_fits: false,
        ..Options::default()
    };
    let volume =
        block_on(Volume::attach_with_options(&cluster.credential, &cluster.addresses, options)).unwrap();
    let version = volume.write(0, &[1]).wait().unwrap();
    let is_unavailable = |error| matches!(error, Error::Unavailable { .. });

    let expired = volume.with_deadline(Instant::now());
    assert!(is_unavailable(expired.write(0, &[2]).wait().unwrap_err()));
    assert!(is_unavailable(block_on(expired.retire()).unwrap_err()));
    assert_eq!(volume.read(0).wait().unwrap().version(), version);

    drop(cluster);
    let create_handle = || volume.with_deadline(Instant::now() + Duration::from_millis(20));
    assert!(is_unavailable(create_handle().read(1).wait().unwrap_err()));
    assert!(is_unavailable(create_handle().wait_erased(0, version).wait().unwrap_err()));
    assert!(is_unavailable(block_on(create_handle().update(1, |_| Some([2]))).unwrap_err()));
    assert!(is_unavailable(block_on(create_handle().update_many(&[1, 0], transfer_one)).unwrap_err()));
}

#[test]
fn a_function_that_reorders_its_sectors_changes_those_that_it_has_seen() {
    let cluster = TestVolume::start(4);
    let volume = cluster.attach();
    for (sector, balance) in [(1, 20), (2, 30), (3, 10)] {
        volume.write(sector, &[balance]).wait().unwrap();
    }
    let charge_largest_and_discard_smallest = |wallets: &mut [SectorUpdate]| {
        wallets.sort_by_key(|wallet| get_balance(wallet.current()));
        wallets[0].discard();
        wallets[2].write(&[29]);
        Ok::<_, ()>(())
    };
    block_on(volume.update_many(&[1, 2, 3], charge_largest_and_discard_smallest)).unwrap().unwrap();
    assert_eq!([1, 2, 3].map(|sector| get_balance(&volume.read(sector).wait().unwrap())), [20, 29, 0]);
}

#[test]
fn a_destructor_that_panics_on_the_volume_thread_ends_only_its_update() {
    struct PanickingValue;
    impl Drop for PanickingValue {
        fn drop(&mut self) {
            panic!("a destructor of the caller");
        }
    }
    let cluster = TestVolume::start(4);
    let volume = cluster.attach();
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    // The function returns only after its future is gone.
    drop(
        volume.update_many(&[0], move |_| receiver.recv().map_or(Ok::<_, ()>(PanickingValue), |()| Err(()))),
    );
    drop(sender);
    let value = PanickingValue;
    let refused = volume.update_many(&[4], move |_| Err::<(), _>(std::mem::ManuallyDrop::new(value)));
    assert!(matches!(block_on(refused), Err(Error::InvalidArgument(_))));
    volume.write(0, b"the volume serves").wait().unwrap();
}
