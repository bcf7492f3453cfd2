//! The seeded sweep's share in `cargo test`, and the schedules that a sweep found or rarely finds.
//! `RAMVAULT_TRACE=1` prints every step of a scripted test.

mod fault_latency;
mod host_inputs;
mod join_seal;
mod latency;
mod limits;
mod rare_schedules;
mod regressions;
mod scrub;
mod spares;
mod sweep;
