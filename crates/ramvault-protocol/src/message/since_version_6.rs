//! `#[serde(default, with = "crate::message::since_version_6")]` marks a field that a session of protocol
//! version 5 omits, and decodes as its default.
//!
//! Serde passes no context to a field, so the session's version is in a thread-local during each call.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::PROTOCOL_VERSION;

thread_local! {
    static SESSION_VERSION: Cell<u16> = const { Cell::new(PROTOCOL_VERSION) };
}

/// The same mark for an element of a tuple.
#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = "T: Serialize", deserialize = "T: Default + Deserialize<'de>"))]
pub(crate) struct SinceVersion6<T>(#[serde(with = "self")] pub T);

/// Runs `convert`, which encodes or decodes one message of a session with protocol `version`.
pub(super) fn run_in_version<T>(version: u16, convert: impl FnOnce() -> T) -> T {
    SESSION_VERSION.set(version);
    let result = convert();
    SESSION_VERSION.set(PROTOCOL_VERSION);
    result
}

/// Defines the two functions that `with` needs, for a field that exists since protocol `$version`.
macro_rules! define_field_mark {
    ($version:literal) => {
        pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
            if SESSION_VERSION.get() < $version {
                serializer.serialize_unit()
            } else {
                value.serialize(serializer)
            }
        }

        pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
        where
            T: Default + Deserialize<'de>,
            D: Deserializer<'de>,
        {
            if SESSION_VERSION.get() < $version { Ok(T::default()) } else { T::deserialize(deserializer) }
        }
    };
}

define_field_mark!(6);

/// The same mark for a field that sessions of versions 5 and 6 omit.
pub(crate) mod since_version_7 {
    use super::{Deserialize, Deserializer, SESSION_VERSION, Serialize, Serializer};

    define_field_mark!(7);
}
