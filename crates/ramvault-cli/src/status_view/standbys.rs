//! What `status`, `create` and `move` say about standbys. A local cluster has none, and gets no line.

use std::collections::{BTreeMap, BTreeSet};

use ramvault_host::{ArrayStatus, ClusterStatus};

use crate::output::format_count;

pub fn print_standbys(status: &ClusterStatus) {
    format_standby_summary(status).inspect(|summary| println!("{summary}"));
    format_standby_warning(status).inspect(|warning| eprintln!("{warning}"));
}

pub(super) fn format_standby_summary(status: &ClusterStatus) -> Option<String> {
    let counts = || {
        status.arrays.iter().filter(|array| !array.members.is_empty()).map(ArrayStatus::count_free_standbys)
    };
    let (min_count, max_count) = (counts().min()?, counts().max()?);
    let range =
        if min_count == max_count { min_count.to_string() } else { format!("{min_count} to {max_count}") };
    let grace_seconds = status.standby_policy.grace_seconds;
    (status.hosts.len() > 1)
        .then(|| format!("free standbys per array: {range}; grace period: {grace_seconds} s"))
}

/// Returns one line for each host whose slots occupy standbys, and one for each slot that cannot return.
pub(super) fn format_occupied_standbys(status: &ClusterStatus) -> Vec<String> {
    let mut hosts = BTreeMap::<&str, (BTreeSet<_>, BTreeSet<&str>)>::new();
    for (index, array) in status.arrays.iter().enumerate() {
        for standby in &array.standbys {
            let Some(layout_host) = &standby.layout_host else { continue };
            // Several standbys may have an enclave for one slot.
            let (slots, standby_hosts) = hosts.entry(layout_host).or_default();
            slots.insert((index, standby.slot));
            standby_hosts.insert(&standby.host);
        }
    }
    let format_line = |(host, (slots, standby_hosts)): (&str, (BTreeSet<_>, BTreeSet<&str>))| {
        let (slots, standby_hosts) =
            (format_count(slots.len(), "slot"), Vec::from_iter(standby_hosts).join(", "));
        format!(
            "host {host} has {slots} on standbys of {standby_hosts}, until it returns or `move --dead` replaces it"
        )
    };
    let failures = status.arrays.iter().enumerate().flat_map(|(index, array)| {
        array.standbys.iter().filter_map(move |standby| {
            let (host, cause) =
                (standby.layout_host.as_ref()?, standby.layout_host_crash_loop_cause.as_ref()?);
            Some(format!(
                "warning: array {index} slot {} cannot return to host {host}: {cause}",
                standby.slot?
            ))
        })
    });
    hosts.into_iter().map(format_line).chain(failures).collect()
}

pub fn format_standby_warning(status: &ClusterStatus) -> Option<String> {
    let members = status.list_slots_without_standby();
    let hosts = BTreeSet::from_iter(members.iter().map(|member| member.host.as_str()));
    (status.hosts.len() > 1 && !members.is_empty()).then(|| {
        format!(
            "warning: no standby for {} of {} slots, which would stay down if their host died ({}); \
             `ramvault assign-standbys` uses the domains, memory and ports that the hosts have left",
            members.len(),
            status.iter_members().count(),
            Vec::from_iter(hosts).join(", ")
        )
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_slot_with_enclaves_on_two_standbys_counts_once() {
        let standbys = ["h1", "h2"].map(|host| {
            json!({"host": host, "address": "127.0.0.1:1", "is_free": false, "slot": 4, "layout_host": "h13"})
        });
        let array = json!({"role": "home", "state": "healthy", "loss_tolerance": 3, "members": [], "standbys": standbys});
        let status = serde_json::from_value(json!({"capacity": 1, "hosts": [], "arrays": [array]})).unwrap();
        let lines = format_occupied_standbys(&status);
        assert!(lines[0].starts_with("host h13 has 1 slot on standbys of h1, h2"), "{lines:?}");
    }
}
