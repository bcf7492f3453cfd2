//! The record of what clients send and receive, and its check against the promises.

mod checker;
mod content;
mod event;
mod file;
mod model;
#[cfg(test)]
mod tests;
mod window;

pub use checker::{Checker, Violation, ViolationKind};
pub use content::{decode_wallet, encode_wallet};
pub use event::{ACCOUNT_GROUP_SIZE, Access, Content, Event, Operation, Outcome, Refusal, Snapshot, Wallet};
pub use file::{HistoryFile, HistoryReport};
