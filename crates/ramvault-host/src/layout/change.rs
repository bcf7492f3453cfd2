//! A layout as its difference from an earlier one, so that publishing it costs each host only what has changed.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use ramvault_channel::Signature;
use serde::{Deserialize, Serialize};

use super::{ArrayLayout, Layout, MemberLayout, StandbyLayout};
use crate::control::{HostKeys, Keyring};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LayoutChange {
    pub base_generation: u64,
    /// The new layout without its signature, arrays, spare addresses and host keys.
    partial_layout: Layout,
    /// By index.
    arrays: BTreeMap<usize, ArrayChange>,
    /// `None` removes a host's address.
    spare_addresses: BTreeMap<String, Option<SocketAddr>>,
    /// Set if they have changed.
    host_keys: Option<HostKeys>,
    /// That of the whole new layout.
    signature: Signature,
}

#[derive(Clone, Serialize, Deserialize)]
enum ArrayChange {
    Replace(Box<ArrayLayout>),
    /// `members` has only the changed slots.
    Edit {
        members: BTreeMap<usize, MemberLayout>,
        standbys: Vec<StandbyLayout>,
    },
}

impl ArrayChange {
    /// Returns `None` if `array` equals `base`.
    fn new(base: Option<&ArrayLayout>, array: &ArrayLayout) -> Option<Self> {
        let is_edit = |base: &&ArrayLayout| {
            let (members, standbys) = (array.members.clone(), array.standbys.clone());
            base.members.len() == members.len()
                && ArrayLayout { members, standbys, ..(*base).clone() } == *array
        };
        (base != Some(array)).then(|| match base.filter(is_edit) {
            None => Self::Replace(Box::new(array.clone())),
            Some(base) => {
                let members = array.members.iter().cloned().enumerate();
                let members = members.filter(|(slot, member)| base.members[*slot] != *member).collect();
                Self::Edit { members, standbys: array.standbys.clone() }
            }
        })
    }

    fn apply_to(self, arrays: &mut Vec<ArrayLayout>, index: usize) -> Option<()> {
        match self {
            Self::Replace(array) if index == arrays.len() => arrays.push(*array),
            Self::Replace(array) => *arrays.get_mut(index)? = *array,
            Self::Edit { members, standbys } => {
                let array = arrays.get_mut(index)?;
                for (slot, member) in members {
                    *array.members.get_mut(slot)? = member;
                }
                array.standbys = standbys;
            }
        }
        Some(())
    }
}

impl LayoutChange {
    /// Returns `None` unless `layout` is signed, and is the generation after `base`.
    pub fn new(base: &Layout, layout: &Layout) -> Option<Self> {
        let signature = layout
            .signature
            .as_ref()
            .filter(|_| {
                layout.has_same_deployment(base) && layout.generation.checked_sub(1) == Some(base.generation)
            })?
            .get_signature();
        let arrays = layout.arrays.iter().enumerate();
        let arrays = arrays
            .filter_map(|(index, array)| Some((index, ArrayChange::new(base.arrays.get(index), array)?)));
        let hosts = base.spare_addresses.keys().chain(layout.spare_addresses.keys());
        let changed_hosts =
            hosts.filter(|&host| base.spare_addresses.get(host) != layout.spare_addresses.get(host));
        Some(Self {
            base_generation: base.generation,
            partial_layout: Layout {
                arrays: Vec::new(),
                spare_addresses: BTreeMap::new(),
                host_keys: HostKeys::new(),
                signature: None,
                ..layout.clone()
            },
            arrays: arrays.collect(),
            spare_addresses: changed_hosts
                .map(|host| (host.clone(), layout.spare_addresses.get(host).copied()))
                .collect(),
            host_keys: (layout.host_keys != base.host_keys).then(|| layout.host_keys.clone()),
            signature,
        })
    }

    /// Fails unless the result is exactly what the current control key has signed.
    pub fn apply_to(self, base: &Layout, keyring: &Keyring) -> Result<Layout> {
        let Self {
            base_generation,
            partial_layout: mut layout,
            arrays,
            spare_addresses,
            host_keys,
            signature,
        } = self;
        ensure!(
            base.generation == base_generation,
            "the change is for layout generation {base_generation}, and the host has {}",
            base.generation
        );
        (layout.arrays, layout.spare_addresses) = (base.arrays.clone(), base.spare_addresses.clone());
        for (index, change) in arrays {
            change
                .apply_to(&mut layout.arrays, index)
                .with_context(|| format!("the change does not fit array {index}"))?;
        }
        for (host, address) in spare_addresses {
            match address {
                Some(address) => layout.spare_addresses.insert(host, address),
                None => layout.spare_addresses.remove(&host),
            };
        }
        layout.host_keys = host_keys.unwrap_or_else(|| base.host_keys.clone());
        layout.signature = Some(keyring.restore_signature(&layout, signature)?);
        Ok(layout)
    }
}
