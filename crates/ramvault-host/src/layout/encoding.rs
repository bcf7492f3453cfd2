//! A command or daemon of an earlier release stores and sends a layout without the fields that it does not know. It keeps
//! the signed copy, so decoding takes them from that.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ramvault_protocol::Release;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Layout;
use crate::control::HostKeys;

#[derive(Default, Deserialize)]
#[serde(default)]
struct LaterFields {
    spare_addresses: BTreeMap<String, SocketAddr>,
    enclave_limit: Option<usize>,
    host_keys: HostKeys,
    retired_hosts: Option<BTreeSet<String>>,
    dead_hosts: BTreeSet<String>,
    min_release: Option<Release>,
}

impl Serialize for Layout {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Layout {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut layout = Self::deserialize(deserializer)?;
        if layout.retired_hosts.is_none()
            // `check_signed_copy` reports a copy that does not parse.
            && let Some(Ok(fields)) = layout.signature.as_ref().map(|signature| signature.parse_copy::<LaterFields>())
        {
            (layout.retired_hosts, layout.dead_hosts) = (fields.retired_hosts, fields.dead_hosts);
            layout.min_release = fields.min_release;
            if layout.spare_addresses.is_empty()
                && layout.enclave_limit.is_none()
                && layout.host_keys.is_empty()
            {
                (layout.spare_addresses, layout.enclave_limit, layout.host_keys) =
                    (fields.spare_addresses, fields.enclave_limit, fields.host_keys);
            }
        }
        Ok(layout)
    }
}
