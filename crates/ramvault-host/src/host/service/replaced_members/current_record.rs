//! Proves which occupant the current record of an array lists. Sessions cannot, because they outlast a pause.

use std::collections::BTreeSet;

use crate::{MemberState, SlotId, SlotStatus};

/// Returns the join segment of the slot's member, if `statuses` show that it was listed when they were requested.
///
/// A later record needs promises from most members, so it cannot exist while most are unsealed in this segment.
/// The slot's member must be unsealed too, because it may otherwise be handing over.
pub(super) fn find_current_occupancy(statuses: &[SlotStatus], id: SlotId, slot_count: usize) -> Option<u64> {
    let unsealed = statuses.iter().filter(|status| {
        status.array == id.array
            && status.has_answered()
            && !status.report.is_blank
            && !status.report.is_sealed
    });
    let is_current = |occupant: &&SlotStatus| {
        let members = unsealed.clone().filter(|status| {
            status.report.segment == occupant.report.segment
                && status.report.state != MemberState::Unreachable
        });
        2 * BTreeSet::from_iter(members.map(|status| status.slot)).len() > slot_count
    };
    let occupant = unsealed.clone().filter(|status| status.slot == id.slot).find(is_current)?;
    *occupant.report.join_segments.get(usize::from(id.slot))?
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemberReport;

    const STATUS_JSON: &str = r#"{"array": 0, "slot": 0, "host": "h", "address": "127.0.0.1:1", "release": 1,
        "restart_count": 0, "resident_bytes": 0}"#;

    /// `change` gets the statuses of 7 of 13 members. Slot 0 has joined in segment 3.
    fn find_after_change(change: impl FnOnce(&mut Vec<SlotStatus>)) -> Option<u64> {
        let mut statuses = Vec::from_iter((0..7).map(|slot| SlotStatus {
            report: MemberReport {
                state: MemberState::Voter,
                segment: 5,
                join_segments: vec![Some(3); 13],
                ..MemberReport::default()
            },
            slot,
            ..serde_json::from_str(STATUS_JSON).unwrap()
        }));
        change(&mut statuses);
        find_current_occupancy(&statuses, SlotId { array: 0, slot: 0 }, 13)
    }

    #[test]
    fn only_an_unsealed_majority_of_one_segment_proves_an_occupancy() {
        assert_eq!(find_after_change(|_| ()), Some(3));
        assert_eq!(find_after_change(|statuses| statuses.truncate(6)), None);
        assert_eq!(find_after_change(|statuses| statuses[6].slot = 5), None);
        assert_eq!(find_after_change(|statuses| statuses[6].array = 1), None);
        assert_eq!(find_after_change(|statuses| statuses[6].report.is_sealed = true), None);
        assert_eq!(find_after_change(|statuses| statuses[6].report.is_blank = true), None);
        assert_eq!(find_after_change(|statuses| statuses[6].report.segment = 4), None);
    }

    #[test]
    fn an_occupant_that_is_sealed_or_has_an_old_record_proves_nothing() {
        let change_occupant = |change: fn(&mut MemberReport)| {
            find_after_change(|statuses| {
                statuses.push(SlotStatus { slot: 7, ..statuses[6].clone() });
                change(&mut statuses[0].report);
            })
        };
        // A voter counts as unreachable while the hung enclave has its port.
        assert_eq!(change_occupant(|report| report.state = MemberState::Unreachable), Some(3));
        assert_eq!(change_occupant(|report| report.is_sealed = true), None);
        assert_eq!(change_occupant(|report| report.segment = 4), None);
    }
}
