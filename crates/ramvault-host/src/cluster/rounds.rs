//! Moves healthy members in rounds, for `convert` and `rebalance`. A round has at most one slot of each array.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::replace::Replacement;
use super::retirement::is_retired;
use super::{Cluster, is_drained, is_reachable};
use crate::{ClusterStatus, HostConfig, Layout, SlotId};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Destination {
    /// The enclave of this slot.
    Enclave(SlotId),
    /// A new enclave on this host.
    Host(String),
}

/// Fails unless every slot runs on its own host, and that is available.
pub(super) fn check_slot_hosts(layout: &Layout, status: &ClusterStatus) -> Result<()> {
    for (id, planned) in layout.iter_members() {
        let host = &planned.host;
        ensure!(is_reachable(status, host), "host {host} is unreachable; see `ramvault status`");
        ensure!(!is_drained(status, host), "host {host} is drained; see `ramvault restart-host --undrain`");
        ensure!(
            !is_retired(status, host),
            "host {host} is retired, but still has {id}; run `ramvault move --from {host}` again, or `ramvault \
             readmit-host {host}`"
        );
        ensure!(
            status.arrays[id.array].find_standby(status.get_member(id)).is_none(),
            "{id} runs on a standby; run the command again when it has returned to host {host}"
        );
    }
    Ok(())
}

impl Cluster {
    pub(super) fn iter_available_hosts(&self, status: &ClusterStatus) -> impl Iterator<Item = &HostConfig> {
        let hosts = self.deployment().hosts.iter();
        hosts.filter(|HostConfig { name, .. }| {
            is_reachable(status, name) && !is_drained(status, name) && !is_retired(status, name)
        })
    }

    /// Returns when every member of the volume has settled. `destinations` was planned for
    /// `base_generation`. Without any, it waits for the successors of an interrupted command.
    pub(super) fn run_round(
        &self,
        base_generation: u64,
        destinations: &BTreeMap<SlotId, Destination>,
        margin: Option<u8>,
        timeout: Duration,
    ) -> Result<()> {
        let slots = &Vec::from_iter(destinations.keys().copied());
        let replacement = Replacement { slots, margin, release: None, timeout, is_awaited: &|_| true };
        self.replace_members(base_generation, replacement, &|_, _, _| (), |layout, slots, status| {
            // The parts of a divided enclave may have different destinations.
            let mut parts = BTreeMap::<_, Vec<_>>::new();
            slots.iter().for_each(|id| parts.entry(&destinations[id]).or_default().push(*id));
            for (destination, slots) in parts {
                let (host, address) = match destination {
                    Destination::Enclave(id) => {
                        (layout.get_member(*id).host.clone(), layout.get_member(*id).address)
                    }
                    Destination::Host(host) => (host.clone(), self.reserve_enclave(status, &slots, host)?),
                };
                for id in slots {
                    let member = layout.get_member_mut(id);
                    (member.host, member.address) = (host.clone(), address);
                    member.abandoned_join_segment = status.arrays[id.array].find_join_segment(id.slot);
                }
            }
            Ok(())
        })
    }
}
