//! The mapping from sectors to homes.

use std::collections::HashSet;

use ramvault_protocol::SectorIndex;
use ramvault_protocol::volume::{HomeLocation, LayoutError, VolumeLayout, compute_home_sector_count};

#[test]
fn placement_is_a_permutation() {
    for (capacity, home_count) in [(1, 1), (1, 64), (1_000, 7), (4_096, 64)] {
        let layout = VolumeLayout::new(capacity, home_count, 16, 8, [3; 16]).unwrap();
        let sector_count = compute_home_sector_count(capacity, home_count).unwrap();
        let locations: HashSet<_> =
            (0..capacity).map(|sector| layout.locate_sector(sector).unwrap()).collect();
        assert_eq!(locations.len() as u64, capacity);
        assert!(
            locations.iter().all(|location| location.home < home_count && location.index.0 < sector_count)
        );
        for (home, index) in
            (0..home_count).flat_map(|home| (0..sector_count).map(move |index| (home, index)))
        {
            let location = HomeLocation { home, index: SectorIndex(index) };
            let expected = locations.contains(&location).then_some(location);
            assert_eq!(
                layout.find_sector(location).map(|sector| layout.locate_sector(sector.into()).unwrap()),
                expected
            );
        }
        assert_eq!(layout.locate_sector(capacity), None);
        assert_eq!(layout.locate_sector(1 << 32), None);
    }
    assert_eq!(compute_home_sector_count(0, 1), Err(LayoutError::Capacity(0)));
    assert_eq!(compute_home_sector_count(1 << 32, 1), Err(LayoutError::Capacity(1 << 32)));
    assert_eq!(compute_home_sector_count(1, 0), Err(LayoutError::HomeCount(0)));
}

#[test]
fn placement_spreads_every_stride() {
    let layout = VolumeLayout::new(u32::MAX.into(), 64, 16, 8, [3; 16]).unwrap();
    for stride in [1, 2, 63, 64, 65, 4_096, 65_536] {
        let mut sector_counts = [0; 64];
        for index in 0..64_000 {
            sector_counts[layout.locate_sector(index * stride).unwrap().home] += 1;
        }
        assert!(
            sector_counts.iter().all(|count| (850..1_150).contains(count)),
            "stride {stride}: {sector_counts:?}"
        );
    }
}

/// A change here would make every existing volume unreadable.
#[test]
fn placement_is_stable_across_releases() {
    let layout = VolumeLayout::new(3_000_000, 64, 16, 8, [3; 16]).unwrap();
    let locations = [0, 1, 64, 2_999_999].map(|sector| layout.locate_sector(sector).unwrap());
    assert_eq!(
        locations.map(|location| (location.home, location.index.0)),
        [(48, 0), (49, 0), (4, 1), (6, 46_874)]
    );
}
