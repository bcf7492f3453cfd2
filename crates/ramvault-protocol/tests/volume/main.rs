//! `VolumeState` over a model of arrays: linearizable, fenced, committing in order, arbitrarily delayed.

mod attach;
mod checker;
mod eviction;
mod limits;
mod losses;
mod majority_seal;
mod migrated_values;
mod model;
mod only_copy;
mod ordering;
mod overload;
mod placement;
mod preload;
mod random_schedules;
mod routing;
mod salvage;
mod scenarios;
mod simulation;
mod snapshots;
mod takeover;
mod update_many;
