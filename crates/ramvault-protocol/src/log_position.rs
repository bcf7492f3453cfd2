//! Counts the shards that members hold of the log. The writer's commit and the seal's `start` share this rule.

use std::cmp::Reverse;

use ramvault_codec::Geometry;
use smallvec::SmallVec;

use crate::Version;

/// How far a member holds the log.
#[derive(Clone, Copy, Default)]
pub(crate) struct LogPosition {
    /// The member has its primary shards through this version.
    pub last: Version,
    /// It also has the spares of the entries above `stable` through this version.
    pub protected: Version,
}

impl LogPosition {
    /// The most that a slot could hold.
    pub const MAX: Self = Self { last: Version(u64::MAX), protected: Version(u64::MAX) };
}

/// Returns how many of `holder_count` holders need a spare, so that `data_count` shards remain without the
/// `loss_tolerance` largest holders. From a write quorum on, that is at most `holder_count`.
pub(crate) fn count_required_spares(geometry: Geometry, holder_count: usize) -> usize {
    let (data_count, loss_count) = (geometry.data_count(), geometry.loss_tolerance());
    if holder_count >= data_count + loss_count { 0 } else { data_count + 2 * loss_count - holder_count }
}

/// Returns the highest version that `positions` can decode without their `loss_tolerance` largest holders.
pub(crate) fn find_durable_version(
    geometry: Geometry,
    positions: impl Iterator<Item = LogPosition>,
) -> Version {
    type Versions = SmallVec<[Version; Geometry::MAX_SLOTS]>;
    let (mut primaries, mut spares): (Versions, Versions) =
        positions.map(|position| (position.last, position.protected)).unzip();
    primaries.sort_unstable_by_key(|&version| Reverse(version));
    spares.sort_unstable_by_key(|&version| Reverse(version));
    let find_version = |holder_count: usize| match count_required_spares(geometry, holder_count) {
        0 => primaries[holder_count - 1],
        spare_count => primaries[holder_count - 1].min(spares[spare_count - 1]),
    };
    (geometry.write_quorum()..=primaries.len()).map(find_version).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_is_durable_exactly_if_it_decodes_without_the_largest_holders() {
        let shapes =
            (2..=14).flat_map(|data_count| (1..=8).map(move |parity_count| (data_count, parity_count)));
        for geometry in shapes.filter_map(|(data, parity)| Geometry::new(data, parity, 128).ok()) {
            for holder_count in 0..=geometry.slot_count() {
                for spare_count in 0..=holder_count * (geometry.shards_per_slot() - 1) {
                    let positions = (0..geometry.slot_count()).map(|index| LogPosition {
                        last: Version((index < holder_count).into()),
                        protected: Version((index < spare_count).into()),
                    });
                    let survivors = positions.clone().skip(geometry.loss_tolerance());
                    let shard_count: u64 = survivors.map(|held| held.last.0 + held.protected.0).sum();
                    assert_eq!(
                        find_durable_version(geometry, positions) == Version(1),
                        shard_count >= geometry.data_count() as u64,
                        "{geometry:?}, holder_count {holder_count}, spare_count {spare_count}"
                    );
                }
            }
        }
    }
}
