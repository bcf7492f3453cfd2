//! Enclaves and placement groups, which follow from the layout's addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use anyhow::{Result, ensure};

use super::{ArrayLayout, Layout, SlotId};
use crate::StandbyLayout;

impl ArrayLayout {
    /// Returns whether both arrays have the same standbys, and the same enclave in every slot that both have.
    fn has_same_enclaves(&self, other: &Self) -> bool {
        self.members.iter().zip(&other.members).all(|(own, other)| own.address == other.address)
            && self.standbys == other.standbys
    }
}

impl Layout {
    /// Returns whether members may share enclaves, and successors start at `spare_addresses`.
    pub fn is_shared(&self) -> bool {
        !self.spare_addresses.is_empty()
    }

    /// Returns the arrays of each placement group, in ascending order.
    pub fn list_groups(&self) -> Vec<Vec<usize>> {
        let mut groups: Vec<Vec<usize>> = Vec::new();
        for (index, array) in self.arrays.iter().enumerate().filter(|(_, array)| !array.is_erased()) {
            match groups.iter_mut().find(|group| self.arrays[group[0]].has_same_enclaves(array)) {
                Some(group) => group.push(index),
                None => groups.push(vec![index]),
            }
        }
        groups
    }

    /// Returns the slots of each enclave, ordered by their first slots.
    pub fn list_enclaves(&self) -> Vec<Vec<SlotId>> {
        self.group_by_enclave(self.iter_members().map(|(id, _)| id))
    }

    /// Divides `slots` by enclave, in the order of each enclave's first entry.
    pub(crate) fn group_by_enclave(&self, slots: impl IntoIterator<Item = SlotId>) -> Vec<Vec<SlotId>> {
        let (mut enclaves, mut indexes) = (Vec::<Vec<SlotId>>::new(), BTreeMap::new());
        for id in slots {
            let index = *indexes.entry(self.get_member(id).address).or_insert_with(|| {
                enclaves.push(Vec::new());
                enclaves.len() - 1
            });
            enclaves[index].push(id);
        }
        enclaves
    }

    /// Adds the other members of the enclaves of `slots`.
    pub(crate) fn expand_to_enclaves(&self, slots: impl IntoIterator<Item = SlotId>) -> Vec<SlotId> {
        let addresses = BTreeSet::from_iter(slots.into_iter().map(|id| self.get_member(id).address));
        self.iter_members()
            .filter(|(_, member)| addresses.contains(&member.address))
            .map(|(id, _)| id)
            .collect()
    }

    /// Returns those of `arrays` that survive the fewest losses. Their domain limit binds an enclave of all.
    pub(crate) fn select_strictest_arrays(&self, arrays: impl Iterator<Item = usize> + Clone) -> Vec<usize> {
        let get_tolerance = |&array: &usize| self.arrays[array].genesis.geometry.loss_tolerance();
        let min_tolerance = arrays.clone().map(|array| get_tolerance(&array)).min();
        arrays.filter(|array| Some(get_tolerance(array)) == min_tolerance).collect()
    }

    pub(crate) fn set_standbys(&mut self, arrays: &[usize], standbys: Vec<StandbyLayout>) {
        arrays.iter().for_each(|&array| self.arrays[array].standbys = standbys.clone());
    }

    pub fn list_enclave_slots(&self, address: SocketAddr) -> Vec<SlotId> {
        self.iter_members().filter(|(_, member)| member.address == address).map(|(id, _)| id).collect()
    }

    /// Fails unless each address is of one host, and is one slot's in distinct arrays, a standby of distinct arrays,
    /// or a spare. Only a shared layout may repeat one.
    pub(crate) fn check_addresses(&self) -> Result<()> {
        #[derive(Clone, Copy, PartialEq)]
        enum Purpose {
            Slot(u8),
            Standby,
            Spare,
        }
        let members = self
            .iter_members()
            .map(|(id, member)| (member.address, &member.host, Purpose::Slot(id.slot), id.array));
        let standbys = self
            .iter_standbys()
            .map(|(array, standby)| (standby.address, &standby.host, Purpose::Standby, array));
        let spares = self.spare_addresses.iter().map(|(host, &address)| (address, host, Purpose::Spare, 0));
        let mut previous_uses = BTreeMap::new();
        for (address, host, purpose, array) in members.chain(standbys).chain(spares) {
            let previous = previous_uses.insert(address, (host, purpose, array));
            ensure!(
                previous.is_none_or(|(other_host, other_purpose, other_array)| {
                    self.is_shared() && (other_host, other_purpose) == (host, purpose) && other_array != array
                }),
                "the layout has two conflicting uses of the address {address}"
            );
        }
        Ok(())
    }
}
