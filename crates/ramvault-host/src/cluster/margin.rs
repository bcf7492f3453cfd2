//! The margin: how many further losses an array must survive while members are out for planned work.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use super::Cluster;
use crate::{Layout, SlotId};

impl Cluster {
    /// Returns the margin for taking `slots` out of `array`, or refuses if even a healthy array lacks it.
    pub(super) fn plan_margin(
        &self,
        layout: &Layout,
        array: usize,
        slots: &[u8],
        explicit: Option<u8>,
    ) -> Result<u8> {
        let geometry = layout.arrays[array].genesis.geometry;
        let (member_count, read_quorum) = (geometry.slot_count(), geometry.read_quorum());
        let remaining_count = member_count - slots.len();
        let situation = format!(
            "array {array} would have {remaining_count} of {member_count} members and needs {read_quorum}"
        );
        ensure!(remaining_count >= read_quorum, "{situation}, so it would lose its data");
        let max_margin = (remaining_count - read_quorum) as u8;
        let (margin, reason) = match explicit {
            Some(margin) => (margin, format!("{margin} more, as --margin demands")),
            // Its only failure domain can never be lost.
            None if self.deployment().local => return Ok(max_margin),
            None => {
                let (domain, count) = self.find_largest_domain(layout, array, slots)?;
                (count, format!("the {count} in failure domain {domain}"))
            }
        };
        ensure!(
            margin <= max_margin,
            "{situation}, so it could lose {max_margin} more, but not {reason}; pass --margin {max_margin} to accept that risk"
        );
        Ok(margin)
    }

    /// Returns the margin for a member that is down or given up. Should it vote after all, it must still be able
    /// to leave a healthy array, or the layout would never take effect.
    pub(super) fn get_attainable_margin(
        &self,
        layout: &Layout,
        id: SlotId,
        explicit: Option<u8>,
    ) -> Result<u8> {
        let (_, count) = self.find_largest_domain(layout, id.array, &[id.slot])?;
        Ok(explicit.unwrap_or(count).min(layout.arrays[id.array].get_max_leave_margin()))
    }

    fn find_largest_domain(&self, layout: &Layout, array: usize, absent_slots: &[u8]) -> Result<(&str, u8)> {
        let mut counts = BTreeMap::new();
        for slot in (0..layout.arrays[array].members.len() as u8).filter(|slot| !absent_slots.contains(slot))
        {
            let host = self.get_current_host(layout, SlotId { array, slot });
            *counts.entry(self.deployment().get_host(&host)?.domain.as_str()).or_insert(0) += 1;
        }
        Ok(counts.into_iter().rev().max_by_key(|&(_, count)| count).unwrap_or_default())
    }
}
