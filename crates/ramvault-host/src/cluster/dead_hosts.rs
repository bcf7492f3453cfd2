//! The operator's declaration that machines are gone, which lets the others decide layouts (`journal/layout-takeover.md`).

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use ramvault_transport::MAX_SESSION_SILENCE;

use super::{Cluster, POLL_INTERVAL, STATUS_TIMEOUT, is_reachable};
use crate::control::Access;
use crate::{ArrayLayout, ClusterStatus, Layout};

impl Cluster {
    /// Retires the hosts of `names` and ends their votes on the layout, even if they have most of them.
    /// It gives up no member.
    pub fn declare_dead_hosts(&self, names: &[String]) -> Result<()> {
        self.hosts.keyring.select_key(Access::Change)?;
        let names = BTreeSet::from_iter(names.iter().map(|name| name.to_lowercase()));
        let _lock = self.hosts.lock_directory()?;
        // The first attempt may only complete an interrupted command's generation.
        self.retry_on_conflict(|| {
            let (status, base) = (self.wait_for_silent_hosts(&names)?, self.get_layout());
            self.check_unsigned_layout()?;
            let mut layout = Layout::clone(&base);
            self.edit_retired_hosts(&mut layout).extend(names.iter().cloned());
            layout.dead_hosts.extend(names.iter().cloned());
            layout.prune_dead_hosts();
            if layout.has_same_plan(&base) {
                self.publish_layout(base, &status);
                return Ok(());
            }
            self.commit_generation(&base, layout, &status)
        })
    }

    /// The sessions of a machine that has just died still show its members as alive.
    fn wait_for_silent_hosts(&self, names: &BTreeSet<String>) -> Result<ClusterStatus> {
        let start = Instant::now();
        loop {
            let (elapsed, status, layout) = (start.elapsed(), self.get_status(), self.get_layout());
            status.check_releases()?;
            for name in names {
                ensure!(!is_reachable(&status, name), "host {name} answers, so it is not dead");
                if !layout.arrays.iter().flat_map(ArrayLayout::iter_hosts).any(|host| host == name) {
                    self.deployment().get_host(name)?;
                }
            }
            let live_member =
                status.iter_members().find(|member| member.holds_slot() && names.contains(&member.host));
            match live_member.map(|member| (member.get_id(), member.host.clone())) {
                None => return Ok(status),
                Some((id, host)) if elapsed >= MAX_SESSION_SILENCE + STATUS_TIMEOUT => {
                    bail!("host {host} is not dead: the member of {id} answers its peers")
                }
                Some(_) => std::thread::sleep(POLL_INTERVAL),
            }
        }
    }
}
