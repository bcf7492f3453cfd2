//! The sequential specification of one sector, for `porcupine-rs`.

use porcupine_rs::Model;

use super::Snapshot;

/// What a write requires of the value that it replaces.
#[derive(Clone, Copy, Debug)]
pub(super) enum Precondition {
    None,
    Equals(Snapshot),
    /// A spend of unknown outcome, whose input was never reported. Up to `unobserved_count` other such
    /// spends may have come directly before it.
    Spend {
        unobserved_count: u64,
    },
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Action {
    /// Continues from the value at the end of the previous window.
    Initialize(Snapshot),
    Read(Snapshot),
    Write(Precondition, Snapshot),
}

impl Action {
    pub fn get_snapshot(self) -> Snapshot {
        let (Self::Initialize(snapshot) | Self::Read(snapshot) | Self::Write(_, snapshot)) = self;
        snapshot
    }
}

/// A register whose version grows with every write.
///
/// Each action carries its rank in version order, the only order that this specification allows, and
/// is accepted only at that rank. Without it the search is exponential in the hundreds of operations
/// that overlap on a hot sector during a stall (journal/chaos.md).
#[derive(Clone)]
pub(super) struct SectorModel;

impl Model for SectorModel {
    type State = (usize, Snapshot);
    type Op = (usize, Action);
    type Metadata = ();

    fn init() -> Self::State {
        (0, Snapshot::UNWRITTEN)
    }

    fn step(&(next_rank, current): &Self::State, &(rank, action): &Self::Op) -> (bool, Self::State) {
        let is_allowed = match action {
            Action::Initialize(_) => true,
            Action::Read(snapshot) => snapshot == current,
            Action::Write(precondition, written) => {
                written.version > current.version && is_satisfied(precondition, current, written)
            }
        };
        (is_allowed && rank == next_rank, (rank + 1, action.get_snapshot()))
    }
}

fn is_satisfied(precondition: Precondition, current: Snapshot, written: Snapshot) -> bool {
    match precondition {
        Precondition::None => true,
        Precondition::Equals(expected) => expected == current,
        Precondition::Spend { unobserved_count } => {
            let old_count = current.content.get_wallet().spend_count;
            (old_count + 1..=old_count + 1 + unobserved_count)
                .contains(&written.content.get_wallet().spend_count)
        }
    }
}
