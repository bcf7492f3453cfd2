//! The number of lanes of an enclave whose host has set none (`journal/shared-enclaves.md`).

use ramvault_codec::Geometry;

/// Smaller homes refill within about a second on one lane, also if an enclave has 64 of them.
const MIN_SECTORS_FOR_TWO_LANES: u32 = 1 << 15;
/// Leaves a CPU each to the machine's cache member and to its host.
const MIN_CPUS_FOR_TWO_LANES: usize = 4;

/// `geometry` and `sector_count` are those of the first member. The homes of a volume have one size, and a geometry
/// without spares is a cache array's, whose enclave usually has no other member.
pub(crate) fn choose_lane_count(
    is_shared: bool,
    geometry: Geometry,
    sector_count: u32,
    cpu_count: usize,
) -> u8 {
    let has_large_homes = is_shared && geometry.has_spares() && sector_count >= MIN_SECTORS_FOR_TWO_LANES;
    if has_large_homes && cpu_count >= MIN_CPUS_FOR_TWO_LANES { 2 } else { 1 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_shared_enclave_with_large_homes_and_four_cpus_has_two_lanes() {
        assert_eq!(choose_lane_count(true, Geometry::STANDARD, 32_768, 4), 2);
        assert_eq!(choose_lane_count(false, Geometry::STANDARD, 32_768, 4), 1);
        assert_eq!(choose_lane_count(true, Geometry::CACHE, 32_768, 4), 1);
        assert_eq!(choose_lane_count(true, Geometry::STANDARD, 32_767, 4), 1);
        assert_eq!(choose_lane_count(true, Geometry::STANDARD, 32_768, 3), 1);
    }
}
