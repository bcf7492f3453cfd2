//! Which answers are final, and how long a transfer's result stays available.

use library::block_on;

use crate::model::{FAULTS, Fault, FaultQueue, Volume};
use crate::schedule::{Action, Schedule};
use crate::wallet::{self, LimitReached, Payee, Payment};
use crate::{REMOTE_PAYEE, link, signer};

/// Settles a transfer and repeats it with `fault`. Asserts that neither `delete` nor a payment drops its receipt.
fn assert_receipt_survives_fetch(fault: Option<Fault>) {
    let mut schedule = Schedule::new(0);
    let transfer = schedule.add_payment(0, 5, 20, REMOTE_PAYEE);
    schedule.run_action(0, &transfer, None).unwrap();
    schedule.settle_all_transfers();
    for _ in 1..wallet::MAX_RECEIPTS {
        let payment = schedule.add_payment(0, 5, 0, Payee::Wallet(3));
        schedule.run_action(0, &payment, None).unwrap();
    }
    assert_eq!(schedule.run_action(0, &transfer, fault).is_ok(), fault.is_none());
    for action in [schedule.add_payment(0, 5, 0, Payee::Wallet(3)), Action::Delete { wallet: 5 }] {
        let result = schedule.run_action(0, &action, None);
        assert!(result.is_err_and(|error| error.is::<LimitReached>()), "the transfer's receipt was dropped");
    }
    schedule.run_action(0, &transfer, None).unwrap();
    for action in [Action::Acknowledge(0), Action::Delete { wallet: 5 }, Action::Acknowledge(0)] {
        schedule.run_action(0, &action, None).unwrap();
    }
}

#[test]
fn a_settled_transfer_keeps_its_result_if_the_fetch_has_an_unknown_outcome() {
    FAULTS.map(Some).into_iter().for_each(assert_receipt_survives_fetch);
}

#[test]
fn a_settled_transfer_keeps_its_result_if_the_host_drops_the_written_answer() {
    assert_receipt_survives_fetch(None);
}

#[test]
fn an_acknowledgment_before_the_result_releases_nothing() {
    let mut schedule = Schedule::new(0);
    let transfer = schedule.add_payment(0, 5, 20, REMOTE_PAYEE);
    // Before the transfer has started, and while it is pending.
    for _ in 0..2 {
        let error = schedule.run_action(0, &Action::Acknowledge(0), None).unwrap_err();
        assert!(error.is::<wallet::AttemptFailed>(), "{error}");
        schedule.run_action(0, &transfer, None).unwrap();
    }
    schedule.settle_all_transfers();
    assert!(schedule.run_action(0, &Action::Delete { wallet: 5 }, None).unwrap_err().is::<LimitReached>());
}

#[test]
fn a_message_to_a_half_linked_volume_is_not_refused() {
    let mut case_count = 0;
    for call_count in 0.. {
        let faults = FaultQueue::default();
        let volumes = [0, 1].map(|id| (Volume::new(id, 8, &faults), ()));
        faults.replace(std::iter::repeat_n(None, call_count).chain([Some(Fault::BeforeCommit)]).collect());
        if block_on(link::link_volumes(&volumes)).is_ok() {
            break;
        }
        let [payer, payee] = volumes.clone().map(|(volume, ())| signer::Signer { volume });
        for signer in [&payer, &payee] {
            block_on(signer.create_wallet(3, 10)).unwrap();
        }
        let payment = Payment { wallet: 3, idempotency_key: 0, amount: 1, to: REMOTE_PAYEE };
        let signer::PaymentResult::Pending(request) = block_on(payer.sign_payment(&payment)).unwrap() else {
            continue;
        };
        let error = block_on(payee.deliver_message(request.clone())).err().unwrap();
        assert!(error.is::<wallet::AttemptFailed>(), "refused: {error}");
        block_on(link::link_volumes(&volumes)).unwrap();
        block_on(payee.deliver_message(request)).unwrap();
        assert_eq!(block_on(payee.show_wallet(3)).unwrap().balance, 11);
        case_count += 1;
    }
    assert!(case_count > 0, "no fault left half of a channel");
}

#[test]
fn a_request_that_a_larger_volume_would_apply_is_not_refused() {
    let signer = signer::Signer { volume: Volume::new(0, 8, &FaultQueue::default()) };
    for result in [block_on(signer.create_wallet(8, 1)).map(drop), block_on(signer.delete_wallet(8))] {
        let error = result.unwrap_err();
        assert!(error.is::<wallet::AttemptFailed>(), "refused: {error}");
    }
}
