//! `VolumeState` over a model of arrays: linearizable, fenced, committing in order, arbitrarily delayed.

mod checker;
mod limits;
mod model;
mod random_schedules;
mod scenarios;
mod world;
