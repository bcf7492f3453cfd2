//! `#[serde(default, with = "crate::message::since_version_6")]` marks a field that a session of protocol
//! version 5 omits, and decodes as its default.
//!
//! Serde passes no context to a field, so the session's version is in a thread-local during each call.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

thread_local! {
    static IS_OMITTED: Cell<bool> = const { Cell::new(false) };
}

/// The same mark for an element of a tuple.
#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = "T: Serialize", deserialize = "T: Default + Deserialize<'de>"))]
pub(crate) struct SinceVersion6<T>(#[serde(with = "self")] pub T);

/// Runs `convert`, which encodes or decodes one message of a session with protocol `version`.
pub(super) fn run_in_version<T>(version: u16, convert: impl FnOnce() -> T) -> T {
    IS_OMITTED.set(version < 6);
    let result = convert();
    IS_OMITTED.set(false);
    result
}

pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    if IS_OMITTED.get() { serializer.serialize_unit() } else { value.serialize(serializer) }
}

pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
where
    T: Default + Deserialize<'de>,
    D: Deserializer<'de>,
{
    if IS_OMITTED.get() { Ok(T::default()) } else { T::deserialize(deserializer) }
}
