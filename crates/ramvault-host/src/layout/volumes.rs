//! The volumes of a layout (`journal/several-volumes.md`).
//!
//! An array keeps its index for as long as the deployment exists. A new volume appends its arrays, and an erased one
//! leaves them without members.

use std::ops::Range;

use anyhow::{Result, ensure};
use ramvault::Addresses;
use ramvault_protocol::{ArrayId, VolumeId};
use serde::{Deserialize, Serialize};

use super::{ArrayLayout, ArrayRole, Layout};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeEntry {
    /// The id of its first array.
    pub id: ArrayId,
    pub capacity: u64,
    /// The indexes of its homes, and then of its cache array.
    pub arrays: Range<usize>,
    /// Every host wipes the members of its arrays. No later generation clears it.
    pub is_erased: bool,
}

impl VolumeEntry {
    /// Returns the name that `status` and the metrics give it.
    pub fn get_name(&self) -> String {
        VolumeId(self.id).to_string()
    }
}

impl ArrayLayout {
    pub fn is_erased(&self) -> bool {
        self.members.is_empty()
    }
}

impl Layout {
    /// Returns whether a volume was ever added. Release 0.3.0 can then neither parse the layout nor reach its hosts.
    pub fn has_added_volumes(&self) -> bool {
        !self.volumes.is_empty()
    }

    /// Includes the erased ones.
    pub fn list_volumes(&self) -> Vec<VolumeEntry> {
        if self.has_added_volumes() {
            return self.volumes.clone();
        }
        let (id, capacity) = (self.volume_id, self.capacity);
        vec![VolumeEntry { id, capacity, arrays: 0..self.arrays.len(), is_erased: false }]
    }

    pub fn list_live_volumes(&self) -> Vec<VolumeEntry> {
        self.list_volumes().into_iter().filter(|volume| !volume.is_erased).collect()
    }

    /// Also finds an erased one.
    pub fn find_volume(&self, id: ArrayId) -> Option<VolumeEntry> {
        self.list_volumes().into_iter().find(|volume| volume.id == id)
    }

    pub(crate) fn list_array_ids(&self, is_selected: impl Fn(&VolumeEntry) -> bool) -> Vec<ArrayId> {
        let indexes = self.list_volumes().into_iter().filter(is_selected).flat_map(|volume| volume.arrays);
        indexes.map(|index| self.arrays[index].genesis.compute_id()).collect()
    }

    /// Returns the first array that is not erased, with its index.
    pub(crate) fn get_first_array(&self) -> (usize, &ArrayLayout) {
        let mut arrays = self.arrays.iter().enumerate();
        arrays.find(|(_, array)| !array.is_erased()).expect("a valid layout has a volume")
    }

    pub(crate) fn get_addresses(&self, volume: &VolumeEntry) -> Addresses {
        let select_arrays = |role| {
            let arrays = self.arrays[volume.arrays.clone()].iter();
            arrays.filter(move |array| array.role == role).map(ArrayLayout::get_addresses)
        };
        Addresses {
            cache: select_arrays(ArrayRole::Cache).next().unwrap_or_default(),
            homes: select_arrays(ArrayRole::Home).collect(),
        }
    }

    /// Returns an unsigned layout of only `volume`, whose arrays are numbered from 0.
    pub(crate) fn extract_volume(&self, volume: &VolumeEntry) -> Self {
        Self {
            volume_id: volume.id,
            capacity: volume.capacity,
            volumes: Vec::new(),
            arrays: self.arrays[volume.arrays.clone()].to_vec(),
            signature: None,
            ..self.clone()
        }
    }

    pub(crate) fn add_volume(&mut self, capacity: u64, arrays: Vec<ArrayLayout>) {
        let (id, start) = (arrays[0].genesis.compute_id(), self.arrays.len());
        (self.volumes, self.capacity) = (self.list_volumes(), 0);
        self.volumes.push(VolumeEntry {
            id,
            capacity,
            arrays: start..start + arrays.len(),
            is_erased: false,
        });
        self.arrays.extend(arrays);
    }

    /// Another volume must remain.
    pub(crate) fn erase_volume(&mut self, id: ArrayId) {
        for volume in self.volumes.iter_mut().filter(|volume| volume.id == id) {
            volume.is_erased = true;
            for array in &mut self.arrays[volume.arrays.clone()] {
                (array.members, array.standbys) = Default::default();
            }
        }
    }

    /// Returns whether this layout has every volume and array of `earlier` at the same indexes, and revives none.
    pub(super) fn extends_volumes(&self, earlier: &Self) -> bool {
        let (volumes, earlier_volumes) = (self.list_volumes(), earlier.list_volumes());
        let is_kept = |(volume, old): (&VolumeEntry, &VolumeEntry)| {
            *volume == VolumeEntry { is_erased: volume.is_erased || old.is_erased, ..old.clone() }
        };
        let mut arrays = self.arrays.iter().zip(&earlier.arrays);
        volumes.len() >= earlier_volumes.len()
            && volumes.iter().zip(&earlier_volumes).all(is_kept)
            && arrays.all(|(array, old)| (array.role, &array.genesis) == (old.role, &old.genesis))
    }

    /// Checks what indexing relies on.
    pub(super) fn check_volumes(&self) -> Result<()> {
        ensure!(!self.arrays.is_empty(), "the layout has no arrays");
        let mut next_index = 0;
        for volume in self.list_volumes() {
            let (name, Range { start, end }) = (volume.get_name(), volume.arrays);
            ensure!(
                start == next_index && start < end && end <= self.arrays.len(),
                "volume {name} has the arrays {start}..{end}; expected some of {next_index}..{}",
                self.arrays.len()
            );
            for (index, array) in (start..).zip(&self.arrays[start..end]) {
                let expected = if volume.is_erased { 0 } else { array.genesis.geometry.slot_count() };
                let actual = array.members.len();
                ensure!(actual == expected, "array {index} lists {actual} members; expected {expected}");
            }
            next_index = end;
        }
        ensure!(next_index == self.arrays.len(), "array {next_index} belongs to no volume");
        ensure!(!self.list_live_volumes().is_empty(), "every volume of the layout is erased");
        Ok(())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::files::load_json;

    /// Returns three generations: with one volume, with two, and with the first erased.
    pub(crate) fn create_volume_generations() -> [Layout; 3] {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/release-0.3.0/layout.json");
        let first = Layout { signature: None, ..load_json(path.as_ref()).unwrap() };
        let mut arrays = first.arrays.clone();
        arrays.iter_mut().for_each(|array| array.genesis.credential_key = [7; 32]);
        let mut second = Layout { generation: first.generation + 1, ..first.clone() };
        second.add_volume(5, arrays);
        let mut third = Layout { generation: second.generation + 1, ..second.clone() };
        third.erase_volume(first.volume_id);
        [first, second, third]
    }

    #[test]
    fn no_generation_drops_or_revives_a_volume() {
        let [first, second, third] = create_volume_generations();
        assert!(second.is_newer_than(&first) && third.is_newer_than(&second) && third.is_newer_than(&first));
        third.validate().unwrap();
        assert_eq!(third.get_first_array().0, first.arrays.len());
        let create_later = |layout: &Layout| Layout { generation: third.generation + 1, ..layout.clone() };
        assert!(!create_later(&first).is_newer_than(&second), "a generation dropped a volume");
        assert!(!create_later(&second).is_newer_than(&third), "a generation revived a volume");
    }

    #[test]
    fn a_layout_with_an_added_volume_lacks_a_field_that_the_old_release_requires() {
        let has_capacity = |layout: Layout| serde_json::to_value(layout).unwrap().get("capacity").is_some();
        assert_eq!(create_volume_generations().map(has_capacity), [true, false, false]);
    }

    #[test]
    fn volumes_that_do_not_match_the_arrays_are_refused() {
        let damages: [fn(&mut Layout); 5] = [
            |layout| layout.volumes[1].arrays.end += 1,
            |layout| layout.volumes[1].arrays.start -= 1,
            |layout| layout.volumes[0].is_erased = false,
            |layout| layout.volumes.truncate(1),
            |layout| layout.erase_volume(layout.volumes[1].id),
        ];
        for damage in damages {
            let [.., mut layout] = create_volume_generations();
            damage(&mut layout);
            assert!(layout.validate().is_err());
        }
    }
}
