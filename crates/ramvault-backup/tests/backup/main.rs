//! Backups in temporary directories, of made-up records and of volumes inside this process.

mod backup_loop;
mod fallback;
mod format;
mod fuzz_checks;
mod keys;
mod progress;
mod refusals;
mod retention;
mod salvage;
mod signer_setup;
mod support;
