//! When a volume may refuse a sector as corrupt, after more than `loss_tolerance` losses in an array.

use super::VolumeWorkload;
use super::completion::parse_header;
use super::history::{Floors, Wallet};
use crate::Cluster;

impl VolumeWorkload {
    /// Checks that the signer `index` may refuse an operation on `sectors`, which began at `floors`.
    pub(super) fn check_corrupt_result(
        &mut self,
        cluster: &Cluster,
        index: usize,
        sectors: &[u64],
        floors: &Floors,
    ) {
        assert!(
            self.may_have_lost(cluster, index, sectors, floors),
            "durability: one of the sectors {sectors:?} is refused as corrupt, although it is decodable, a tombstone, \
             or in the signer's memory"
        );
        self.coverage.add("corrupt_sectors", 1);
    }

    pub(super) fn may_have_lost(
        &self,
        cluster: &Cluster,
        index: usize,
        sectors: &[u64],
        floors: &Floors,
    ) -> bool {
        let signer = &self.signers[index];
        let has_lost_value = |array: usize| {
            let oracle = cluster.get_oracle(array);
            // A signer keeps the lines that it has written, and everything with `keep_volume_in_memory`.
            let is_in_memory = array + 1 == self.layout.array_count() || self.config.keep_volume_in_memory;
            let mut values = oracle.iter_undecodable_plaintexts().filter(|value| !is_tombstone(value.header));
            (oracle.has_exempt_sector() && oracle.has_corruption())
                || values.any(|value| {
                    let (sector, version) = parse_header(value);
                    sectors.contains(&sector)
                        && version >= floors[sector as usize]
                        && !(is_in_memory && signer.acknowledged_writes.contains(&(sector, version)))
                })
                // Protocol version 5 drops the headers, without which no copy is provably current.
                || (!oracle.version_5_keys.is_empty() && oracle.iter_undecodable_plaintexts().any(|value| sectors.contains(&parse_header(value).0)))
        };
        (0..cluster.get_array_count()).any(has_lost_value)
    }

    /// Makes the final check overwrite the lost `sector` with the balance of its last write, and read it again.
    pub(super) fn schedule_rewrite(&mut self, cluster: &Cluster, sector: u64) {
        let arrays = 0..cluster.get_array_count();
        let values = arrays.flat_map(|array| cluster.get_oracle(array).iter_undecodable_plaintexts());
        let value =
            values.filter(|value| parse_header(value).0 == sector).max_by_key(|value| parse_header(value).1);
        let value =
            value.unwrap_or_else(|| panic!("durability: sector {sector} is corrupt, but lost no write"));
        self.pending_rewrite = Some((sector, Wallet::decode(&value.body).balance));
    }
}

pub(super) fn is_tombstone(header: [u8; 16]) -> bool {
    u128::from_le_bytes(header) >> 127 == 1
}
