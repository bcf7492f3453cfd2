//! Published attacks and bugs of other systems, adapted as scripted fault schedules on a 10+3 array.
//!
//! Each test proves that it reached the situation that it describes, asserts the required result, and
//! then requires service to resume. The cluster also checks the protocol's invariants after every step.
//! `journal/fault-schedules.md` lists the tests. `RAMVAULT_TRACE=1` prints every step.

mod attach;
mod backoffs;
mod backup_record;
mod catch_up;
mod copied_damage;
mod domains;
mod durability;
mod erasure;
mod fencing;
mod headers;
mod integrity;
mod label_scan;
mod large_arrays;
mod leave;
mod levels;
mod majority_seal;
mod membership;
mod migration;
mod old_cells;
mod old_sessions;
mod older_members;
mod permanent_errors;
mod prefill;
mod reboots;
mod refill;
mod refill_batches;
mod repair_budget;
mod replay;
mod retired_release;
mod returned_host;
mod script;
mod scripted_signer;
mod service;
mod signers;
mod slow_links;
mod slow_members;
mod slow_refill;
mod slow_sources;
mod vacancy;
