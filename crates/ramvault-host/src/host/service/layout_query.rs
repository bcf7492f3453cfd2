//! Asks other hosts for a newer layout, and decides whether it is this host's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ramvault_control::Report;

use super::Service;
use super::synchronization::PEER_TIMEOUT;
use crate::Layout;
use crate::control::{Request, query_hosts};
use crate::layout::{download_change, download_layouts, query_headers};

pub(super) struct LayoutAnswers {
    pub newer_layout: Option<Arc<Layout>>,
    /// The other hosts in `hosts.toml`.
    pub peer_count: usize,
    pub asked_count: usize,
    /// The hosts that have answered that they have no newer layout.
    pub without_newer_count: usize,
}

impl Service {
    /// Asks `sample_size` random hosts. One of them is a controller that claims a newer layout, if any does.
    pub(super) fn query_newer_layout(
        &self,
        current: Option<&Layout>,
        sample_size: usize,
        timeout: Duration,
    ) -> LayoutAnswers {
        let now = self.sessions.get_time();
        let source = self.read_agent(|agent| agent.find_newer_plan_source(now).map(str::to_owned));
        let (mut clients, peer_count) =
            self.sample_peer_clients(sample_size, |name| Some(name) == source.as_deref());
        clients.iter_mut().for_each(|client| client.volume_id = current.map(|layout| layout.volume_id));
        let asked_count = clients.len();
        let answers = query_headers(clients, current.map_or(0, |layout| layout.generation), timeout);
        let without_newer_count = answers.iter().filter(|(_, header)| header.is_none()).count();
        let claims = answers.into_iter().filter_map(|(client, header)| Some((client, header?)));
        let claims = Vec::from_iter(claims);
        let layouts = current.and_then(|current| download_change(&claims, current, timeout));
        let layouts = layouts.unwrap_or_else(|| download_layouts(claims, timeout));
        let newer_layout = match current {
            Some(current) => {
                layouts.find_newest(current.volume_id).filter(|layout| layout.is_newer_than(current))
            }
            None => {
                let evidence = self.supervisor.collect_volume_evidence();
                layouts.select_volume(|layout| evidence.confirms_layout(layout)).or_else(|| {
                    let served = layouts.select_volume(|layout| self.is_volume_served(layout, timeout));
                    served.filter(|layout| !evidence.contradicts_layout(layout))
                })
            }
        };
        LayoutAnswers { newer_layout, peer_count, asked_count, without_newer_count }
    }

    /// Returns whether most deciding slots belong to, or vote on, hosts that report the volume of `layout`.
    /// A host that missed `down` still reports its volume, but has a minority of the slots.
    fn is_volume_served(&self, layout: &Layout, timeout: Duration) -> bool {
        let (array, deciding_slots) = (layout.get_deciding_array().1, layout.list_deciding_slots());
        let mut clients = self.create_peer_clients(|name| array.iter_hosts().any(|host| host == name));
        clients.iter_mut().for_each(|client| client.volume_id = Some(layout.volume_id));
        let reporters = query_headers(clients, 0, timeout).into_iter().filter(|(_, header)| header.is_some());
        let reporters = Vec::from_iter(reporters.map(|(client, _)| client));
        let is_reporter = |host: &str| reporters.iter().any(|client| client.host.name == host);
        let own_members = (0..).zip(&array.members).filter(|(_, member)| is_reporter(&member.host));
        let mut slots: BTreeSet<u8> = own_members.map(|(slot, _)| slot).collect();
        let is_majority =
            |slots: &BTreeSet<u8>| 2 * slots.intersection(&deciding_slots).count() > deciding_slots.len();
        if is_majority(&slots) {
            return true;
        }
        let results = query_hosts(reporters, PEER_TIMEOUT, |client| {
            Ok((client.host.name.clone(), client.send_request(Request::GetHeartbeat)?))
        });
        let reports: BTreeMap<String, Report> = results.into_iter().flatten().collect();
        slots.extend(array.standbys.iter().filter_map(|standby| {
            let mut activities = reports.get(&standby.host)?.slots.iter();
            let occupant = activities.find(|slot| slot.port == standby.address.port())?;
            occupant.stage.is_member().then_some(occupant.id.slot)
        }));
        is_majority(&slots)
    }
}
