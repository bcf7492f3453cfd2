//! A layout as its difference from an earlier one, so that publishing it costs each host only what has changed.

use anyhow::{Result, ensure};
use ramvault_channel::Signature;
use serde::{Deserialize, Serialize};

use super::Layout;
use crate::control::{HostKeys, Keyring};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LayoutChange {
    pub base_generation: u64,
    /// The new layout without its signature, with only the changed arrays, and without `host_keys`.
    partial_layout: Layout,
    /// The index of each of those arrays, in ascending order.
    array_indexes: Vec<usize>,
    /// Set if they have changed.
    host_keys: Option<HostKeys>,
    /// That of the whole new layout.
    signature: Signature,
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
        let array_indexes = Vec::from_iter(
            (0..layout.arrays.len()).filter(|&index| base.arrays.get(index) != layout.arrays.get(index)),
        );
        let arrays = array_indexes.iter().map(|&index| layout.arrays[index].clone()).collect();
        Some(Self {
            base_generation: base.generation,
            partial_layout: Layout { arrays, host_keys: HostKeys::new(), signature: None, ..layout.clone() },
            array_indexes,
            host_keys: (layout.host_keys != base.host_keys).then(|| layout.host_keys.clone()),
            signature,
        })
    }

    /// Fails unless the result is exactly what the current control key has signed.
    pub fn apply_to(self, base: &Layout, keyring: &Keyring) -> Result<Layout> {
        let Self { base_generation, partial_layout: mut layout, array_indexes, host_keys, signature } = self;
        ensure!(
            base.generation == base_generation,
            "the change is for layout generation {base_generation}, and the host has {}",
            base.generation
        );
        let changed_arrays = std::mem::replace(&mut layout.arrays, base.arrays.clone());
        for (index, array) in array_indexes.into_iter().zip(changed_arrays) {
            match layout.arrays.get_mut(index) {
                Some(previous) => *previous = array,
                None => layout.arrays.push(array),
            }
        }
        layout.host_keys = host_keys.unwrap_or_else(|| base.host_keys.clone());
        layout.signature = Some(keyring.restore_signature(&layout, signature)?);
        Ok(layout)
    }
}
