//! Tests of real processes. They share one binary, which is compiled and linked once.

mod bench;
mod commands;
mod concurrent_operators;
mod control_keys;
mod deployment;
mod enclave;
mod example_signer;
mod faults;
mod full_size;
mod handover;
mod healing;
mod health;
mod host_names;
mod hostile_host;
mod library;
mod migration;
mod monitoring;
mod nbd;
mod operations_chaos;
mod planned_work;
mod relay;
mod standby;
mod supervision;
mod support;
mod up_and_down;
mod upgrade;
