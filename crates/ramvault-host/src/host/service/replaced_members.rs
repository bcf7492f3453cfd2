//! Finds the proofs by which the supervisor kills an enclave that a record has replaced.
//!
//! A kill cannot be undone, so the host asks the others itself, and no controller has a part in it.

mod current_record;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use current_record::find_current_occupancy;
use ramvault_control::{Report, SlotActivity, Stage};
use ramvault_protocol::Release;

use super::Service;
use super::synchronization::PEER_TIMEOUT;
use crate::control::{HostReport, Request, query_hosts};
use crate::status::STATUS_TIMEOUT;
use crate::{ArrayLayout, Layout, SlotId, SlotStatus};

/// By host. One that did not answer is absent.
struct Reports(BTreeMap<String, Report>);

impl Reports {
    fn iter_activities(&self, id: SlotId) -> impl Iterator<Item = (&String, &SlotActivity)> {
        self.0.iter().filter_map(move |(host, report)| Some((host, report.find_slot(id)?)))
    }

    /// Returns whether a host other than `own_host` reports a voter that joined after `join_segment`. The report may
    /// be of any age, because an enclave has one occupancy in its life.
    fn has_remote_voter(&self, own_host: &str, id: SlotId, join_segment: u64) -> bool {
        let mut others = self.iter_activities(id).filter(|(host, _)| *host != own_host);
        others.any(|(_, slot)| slot.stage == Stage::Voter && slot.join_segment > Some(join_segment))
    }

    /// Returns the join segments of the slot's responsive voters on any host. Some may have been replaced.
    fn iter_voter_segments(&self, id: SlotId) -> impl Iterator<Item = u64> {
        let voters = self.iter_activities(id).filter(|(_, slot)| slot.get_responsive_stage() == Stage::Voter);
        voters.filter_map(|(_, slot)| slot.join_segment)
    }

    /// Returns the highest `min_release` that more enclaves report than half of the array's slots. A host counts
    /// only for its own addresses in the layout, so that none can claim a value alone.
    fn find_min_release(&self, index: usize, array: &ArrayLayout) -> Option<Release> {
        let members = array.members.iter().map(|member| (&member.host, member.address));
        let addresses = members.chain(array.standbys.iter().map(|standby| (&standby.host, standby.address)));
        let mut releases = Vec::from_iter(addresses.filter_map(|(host, address)| {
            let mut activities = self.0.get(host)?.slots.iter();
            Some(activities.find(|slot| slot.id.array == index && slot.port == address.port())?.min_release)
        }));
        releases.sort_unstable();
        releases.into_iter().rev().nth(array.members.len() / 2)
    }
}

impl Service {
    /// Asks no host unless an enclave here is hung, or is one that `layout` no longer describes.
    pub(super) fn end_replaced_members(&self, layout: &Layout) {
        let hung_members = self.supervisor.list_hung_members();
        let outdated_indexes = self.supervisor.list_outdated_arrays().into_iter();
        let outdated_arrays =
            Vec::from_iter(outdated_indexes.filter_map(|index| Some((index, layout.arrays.get(index)?))));
        if hung_members.is_empty() && outdated_arrays.is_empty() {
            return;
        }
        let hosts = BTreeSet::from_iter(outdated_arrays.iter().flat_map(|(_, array)| array.iter_hosts()));
        // Any host may run the voter that has replaced a hung enclave.
        let reports = self.collect_activity_reports(|host| !hung_members.is_empty() || hosts.contains(host));
        for (index, array) in outdated_arrays {
            if let Some(min_release) = reports.find_min_release(index, array) {
                self.supervisor.end_retired_members(array.genesis.compute_id(), min_release);
            }
        }
        let statuses = LazyCell::new(|| self.collect_member_statuses());
        for hung in hung_members {
            let array = layout.arrays.get(hung.id.array);
            let Some(array) = array.filter(|array| array.genesis.compute_id() == hung.array_id) else {
                continue;
            };
            let is_replaced = match hung.join_segment {
                Some(segment) => reports.has_remote_voter(&self.config.name, hung.id, segment),
                None => reports.iter_voter_segments(hung.id).any(|segment| {
                    find_current_occupancy(&statuses, hung.id, array.members.len()) == Some(segment)
                }),
            };
            if is_replaced {
                hung.end_if_unresponsive();
            }
        }
    }

    /// Includes this host's.
    fn collect_activity_reports(&self, is_selected: impl Fn(&str) -> bool) -> Reports {
        let results = query_hosts(self.create_peer_clients(is_selected), PEER_TIMEOUT, |client| {
            Ok((client.host.name.clone(), client.send_request(Request::GetHeartbeat)?))
        });
        Reports(
            results
                .into_iter()
                .flatten()
                .chain([(self.config.name.clone(), self.create_activity_report())])
                .collect(),
        )
    }

    /// Returns a new status of each slot of each host that answers.
    fn collect_member_statuses(&self) -> Vec<SlotStatus> {
        let results = query_hosts(self.create_peer_clients(|_| true), STATUS_TIMEOUT, |client| {
            client.send_request::<HostReport>(Request::GetStatus { known_generation: u64::MAX })
        });
        results
            .into_iter()
            .flatten()
            .flat_map(|report| report.slots)
            .chain(self.supervisor.get_statuses())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::files::load_json;

    fn create_report(slots: impl IntoIterator<Item = SlotActivity>) -> Report {
        Report { slots: slots.into_iter().collect(), ..Report::default() }
    }

    fn create_voter(slot: u8, min_release: Release) -> SlotActivity {
        SlotActivity { min_release, ..SlotActivity::new(SlotId { array: 0, slot }, 1, Stage::Voter) }
    }

    #[test]
    fn only_a_majority_of_the_slots_hosts_can_report_a_retired_release() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.3.0/layout.json");
        let (mut array, mut reports) =
            (load_json::<Layout>(&path).unwrap().arrays.remove(0), Reports(BTreeMap::new()));
        for (slot, member) in (0..).zip(&mut array.members) {
            member.host = slot.to_string();
            member.address.set_port(1);
            reports.0.insert(slot.to_string(), create_report([create_voter(slot, 0)]));
        }
        reports.0.insert("0".to_owned(), create_report((0..13).map(|slot| create_voter(slot, 2))));
        for host in 1..7 {
            reports.0.insert(host.to_string(), create_report([create_voter(host, 2)]));
            assert_eq!(reports.find_min_release(0, &array), Some(if host == 6 { 2 } else { 0 }));
        }
    }

    #[test]
    fn only_a_later_voter_of_another_host_excludes_a_hung_member() {
        let has_remote_voter = |host: &str, stage, join_segment| {
            let activity = SlotActivity { stage, join_segment, ..create_voter(0, 0) };
            Reports([(host.to_owned(), create_report([activity]))].into()).has_remote_voter(
                "0",
                activity.id,
                4,
            )
        };
        assert!(has_remote_voter("3", Stage::Voter, Some(5)));
        assert!(!has_remote_voter("0", Stage::Voter, Some(5)));
        assert!(!has_remote_voter("3", Stage::Refilling, Some(5)));
        // The hung member's own occupancy, a replaced member that is cut off, and an adopted enclave that has not answered.
        for join_segment in [Some(4), Some(3), None] {
            assert!(!has_remote_voter("3", Stage::Voter, join_segment), "{join_segment:?}");
        }
    }
}
