//! How many hosts the arrays can lose at once. A host may hold several members, so `loss_tolerance` does not tell.

use std::collections::BTreeSet;

use super::{ArrayStatus, ClusterStatus, HostStatus};
use crate::placement::{DomainSizes, compute_host_tolerance};

impl ArrayStatus {
    /// Returns how many more hosts it can lose, whichever they are.
    pub(super) fn count_tolerated_hosts(&self) -> usize {
        let hosts = self.members.iter().filter(|member| member.is_healthy()).map(|member| &member.host);
        compute_host_tolerance(hosts, self.loss_tolerance.max(0) as usize)
    }

    /// Returns the `loss_tolerance` with all members healthy.
    fn get_full_tolerance(&self) -> usize {
        (self.loss_tolerance + (self.members.len() - self.count_healthy()) as i32).max(0) as usize
    }

    /// A slot on a standby counts on the host to which it will return.
    fn iter_own_hosts(&self) -> impl Iterator<Item = &String> {
        self.members.iter().map(|member| {
            self.find_standby(member).and_then(|standby| standby.layout_host.as_ref()).unwrap_or(&member.host)
        })
    }
}

impl ClusterStatus {
    /// Returns how many more hosts the weakest array can lose, unless this is a local cluster.
    pub fn find_host_tolerance(&self) -> Option<usize> {
        let arrays = self.arrays.iter().filter(|array| self.hosts.len() > 1 && !array.members.is_empty());
        arrays.map(|array| array.host_loss_tolerance).min()
    }

    /// Describes the first volume that would survive more host failures in another placement.
    pub fn find_concentration(&self) -> Option<String> {
        let used_hosts = BTreeSet::from_iter(self.arrays.iter().flat_map(ArrayStatus::iter_own_hosts));
        let is_usable = |host: &&HostStatus| {
            used_hosts.contains(&host.name) || (host.error.is_none() && !host.is_drained && !host.is_retired)
        };
        let hosts = self.hosts.iter().filter(is_usable).filter(|host| !host.domain.is_empty());
        let sizes = DomainSizes::new(hosts.map(|host| &host.domain));
        // A volume's last array is its cache array.
        self.arrays.split_inclusive(|array| array.role == crate::ArrayRole::Cache).find_map(|arrays| {
            let arrays = || arrays.iter().filter(|array| !array.members.is_empty());
            let actual = arrays()
                .map(|array| compute_host_tolerance(array.iter_own_hosts(), array.get_full_tolerance()))
                .min()?;
            let expected = arrays()
                .map(|array| sizes.compute_max_host_tolerance(array.members.len(), array.get_full_tolerance()))
                .min()?;
            (actual < expected).then(|| {
                format!(
                    "members of an array share hosts, so {} host failures can lose it, although these hosts permit a \
                     placement that survives {expected}; run `ramvault rebalance`, which needs free memory, a port \
                     and an enclave on the hosts with fewer members",
                    actual + 1
                )
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use crate::status::fixtures::{create_deployment, create_layout, create_status, create_voters};

    /// Puts the first `pair_count` odd slots of one home on their predecessors' hosts. Returns the host tolerance, and
    /// whether the status warns.
    fn describe_pairs(host_count: u8, pair_count: usize, silent_hosts: &[&str]) -> (Option<usize>, bool) {
        let (mut deployment, mut layout) = (create_deployment(13), create_layout());
        for pair in 0..pair_count {
            layout.arrays[1].members[2 * pair + 1].host = format!("h{}", 2 * pair);
        }
        if host_count == 12 {
            layout.arrays.iter_mut().for_each(|array| array.members[1].host = "h0".to_owned());
            deployment.hosts.remove(1);
        }
        let status = create_status(&layout, &deployment.hosts, silent_hosts, &create_voters(&layout));
        (status.find_host_tolerance(), status.find_concentration().is_some())
    }

    #[test]
    fn the_status_warns_only_of_a_concentration_that_the_hosts_could_avoid() {
        assert_eq!(describe_pairs(13, 0, &[]), (Some(3), false));
        assert_eq!(describe_pairs(13, 0, &["h12"]), (Some(2), false));
        assert_eq!(describe_pairs(13, 1, &[]), (Some(2), true));
        assert_eq!(describe_pairs(13, 6, &[]), (Some(1), true));
        assert_eq!(describe_pairs(12, 1, &[]), (Some(2), false));
        assert_eq!(describe_pairs(12, 2, &[]), (Some(1), true));
    }
}
