//! The requests that run through [`Volume::update_many`](ramvault::Volume::update_many).

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use ramvault::SectorUpdate;

use super::verifier::{Observation, Snapshot, Value};
use super::volume::{Failure, observe_sector};
use super::{Stamp, VolumeTarget, build_content};
use crate::history::Operation;

/// The sector that receives every transfer.
const HOT_WALLET: u64 = 0;
const MAX_AMOUNT: u64 = 100;

/// What the update function read from one sector, and what it wrote.
type Change = (Observation, Stamp);

impl VolumeTarget {
    /// Moves an amount from `sector` to the hot wallet. Sector 1 pays in place of the hot wallet itself.
    pub(super) async fn transfer_from(&self, sector: u64) -> Result<(), Failure> {
        let payer = sector.max(HOT_WALLET + 1);
        let amount = (payer % MAX_AMOUNT + 1) as i64;
        let operation = Operation::Transfer { source: payer, destination: HOT_WALLET, amount };
        self.add_to_balances(operation, [(payer, -amount), (HOT_WALLET, amount)]).await
    }

    /// Adds each amount to the balance that the volume returns for its sector, in one commit.
    pub(super) async fn add_to_balances<const N: usize>(
        &self,
        operation: Operation,
        amounts: [(u64, i64); N],
    ) -> Result<(), Failure> {
        let (shared, sectors) = (&self.0, amounts.map(|(sector, _)| sector));
        let snapshots: [Snapshot; N] = sectors.map(|sector| shared.verifier.take_snapshot(sector));
        let id = shared.recorder.record_call(operation);
        // The function's own value is released only by a commit, but a refused write must be cancelled too.
        let changes = Arc::new(OnceLock::<[Change; N]>::new());
        let (verifier, recorded_changes) = (Arc::clone(&shared.verifier), Arc::clone(&changes));
        let change_wallets = move |wallets: &mut [SectorUpdate]| {
            let _ = recorded_changes.set(std::array::from_fn(|index| {
                let (sector, amount) = amounts[index];
                let read = observe_sector(sector, wallets[index].current());
                let balance = verifier.get_balance(read.value) + amount;
                let stamp = id.label_stamp(Stamp { balance, ..verifier.begin_write(sector) }, Some(read));
                wallets[index].write(&build_content(sector, stamp));
                (read, stamp)
            }));
            Ok::<_, Infallible>(())
        };
        let result = shared.volume.update_many(&sectors, change_wallets).await;
        let result = result.map(|Ok(updated)| updated.version.expect("the function always writes"));
        let Some(changes) = changes.get() else {
            shared.recorder.record_write(id, &[], result.as_ref());
            return Err(Failure::Error(result.expect_err("an update commits only after its function ran")));
        };
        let recorded: [_; N] = std::array::from_fn(|index| {
            (sectors[index], Some(changes[index].0), Value::Written(changes[index].1))
        });
        shared.recorder.record_write(id, &recorded, result.as_ref());
        let results: [_; N] = std::array::from_fn(|index| {
            let (snapshot, (read, stamp)) = (snapshots[index], changes[index]);
            shared.finish_write(snapshot, Value::Written(stamp), Some(read.version), result.clone())?;
            shared.verifier.check_read(snapshot, read).map_err(Failure::Mismatch)
        });
        results.into_iter().collect()
    }
}
