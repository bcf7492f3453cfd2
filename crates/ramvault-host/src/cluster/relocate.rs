//! Moves all slots of one host to others.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::{Cluster, Progress, create_candidate, estimate_member_bytes, is_reachable};
use crate::control::Request;
use crate::placement::{Candidate, Location, Planner};
use crate::{ClusterStatus, HostConfig, Layout, SlotId};

pub struct MoveOptions {
    pub source: String,
    /// The hosts that may receive slots. Empty means every reachable host.
    pub targets: Vec<String>,
    /// The source is unreachable, and its members are given up all at once.
    pub is_dead: bool,
    /// The longest wait for one member to become a voter.
    pub timeout: Duration,
}

impl Cluster {
    /// Returns the number of moved slots. Running it again continues an interrupted move.
    pub fn move_slots(&self, options: &MoveOptions, progress: Progress) -> Result<usize> {
        let _lock = self.lock_layout()?;
        let status = self.get_status();
        let (layout, source) = (self.get_layout(), options.source.to_lowercase());
        let slots = layout.get_host_slots(&source);
        if slots.is_empty() {
            self.deployment().get_host(&source)?;
            return self.publish_layout(&status).map(|()| 0);
        }
        check_source(&status, &source, options.is_dead)?;
        let targets = self.plan_move(&layout, &status, &source, &options.targets)?;
        let measurements: HashSet<_> =
            layout.iter_members().map(|(_, member)| member.certificate.measurement).collect();
        for measurement in measurements {
            self.hosts.restore_build(measurement, |host| is_reachable(&status, &host.name))?;
            self.hosts
                .distribute_build(measurement, |host| targets.values().any(|name| *name == host.name))?;
        }
        self.publish_layout(&status)?;

        let move_slot = |layout: &mut Layout, slot: SlotId| -> Result<()> {
            let target = self.hosts.create_client(self.deployment().get_host(&targets[&slot])?);
            let member = layout.get_member_mut(slot);
            member.address = target.send_request(Request::ReserveSlot { slot })?;
            member.host = target.host.name;
            Ok(())
        };
        if options.is_dead {
            let mut layout = Layout::clone(&layout);
            slots.iter().try_for_each(|&slot| move_slot(&mut layout, slot))?;
            self.commit_layout(layout, &status)?;
            // Only these slots: another dead host may still be waiting for its own move.
            self.wait_for_voters(options.timeout, progress, |id| slots.contains(&id))?;
        } else {
            self.replace_members(&slots, options.timeout, progress, move_slot)?;
        }
        Ok(slots.len())
    }

    /// Returns the new host of every slot of `source`, or refuses before anything has changed.
    fn plan_move(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        source: &str,
        target_names: &[String],
    ) -> Result<BTreeMap<SlotId, String>> {
        for name in target_names {
            let name = &self.deployment().get_host(name)?.name;
            ensure!(name != source, "host {name} is both the source and a target");
            ensure!(is_reachable(status, name), "target host {name} is unreachable; see `ramvault status`");
        }
        let is_target = |host: &&HostConfig| {
            let is_named = target_names.iter().any(|name| name.eq_ignore_ascii_case(&host.name));
            host.name != source && is_reachable(status, &host.name) && (is_named || target_names.is_empty())
        };
        let hosts = self.deployment().hosts.iter().filter(is_target);
        let candidates: Vec<_> = hosts.map(|host| describe_target(host, layout, status)).collect();
        ensure!(!candidates.is_empty(), "no other host is reachable");
        let mut planner = Planner { candidates, domain_limit: 0 };

        let mut targets = BTreeMap::new();
        for (array, array_layout) in layout.arrays.iter().enumerate() {
            let genesis = &array_layout.genesis;
            planner.domain_limit = self.hosts.get_domain_limit(genesis.geometry);
            let member_bytes = estimate_member_bytes(genesis.geometry, genesis.sector_count);
            let mut siblings = Vec::new();
            for member in array_layout.members.iter().filter(|member| member.host != source) {
                let domain = self.deployment().get_host(&member.host)?.domain.clone();
                siblings.push(Location { host: member.host.clone(), domain });
            }
            for (slot, _) in (0..).zip(&array_layout.members).filter(|(_, member)| member.host == source) {
                let id = SlotId { array, slot };
                let location = planner
                    .place_member(&siblings, member_bytes)
                    .with_context(|| format!("cannot move {id}"))?;
                targets.insert(id, location.host.clone());
                siblings.push(location);
            }
        }
        Ok(targets)
    }
}

fn check_source(status: &ClusterStatus, source: &str, is_dead: bool) -> Result<()> {
    if !is_dead {
        ensure!(
            is_reachable(status, source),
            "host {source} is unreachable; pass --dead to give up its members"
        );
        return Ok(());
    }
    ensure!(
        !is_reachable(status, source),
        "host {source} answers, so it is not dead; omit --dead to retire it"
    );
    // The source's members may be alive behind a partition, and be the array's only way back.
    for (index, array) in status.arrays.iter().enumerate() {
        ensure!(
            array.loss_tolerance >= 0 || array.members.iter().all(|member| member.host != source),
            "array {index} has only {} reachable voters, too few to refill from; bring unreachable hosts back first",
            array.count_voters()
        );
    }
    Ok(())
}

/// Tables become resident as they are written, so a host's members are charged their final size.
fn describe_target(host: &HostConfig, layout: &Layout, status: &ClusterStatus) -> Candidate {
    let reported = status.hosts.iter().find(|other| other.name == host.name);
    let members = || status.iter_members().filter(|member| member.host == host.name);
    let resident_bytes: u64 = members().map(|member| member.resident_bytes).sum();
    let mut candidate =
        create_candidate(host, reported.map_or(0, |host| host.available_memory_bytes) + resident_bytes);
    for genesis in members().map(|member| &layout.arrays[member.array].genesis) {
        candidate.free_bytes = candidate
            .free_bytes
            .saturating_sub(estimate_member_bytes(genesis.geometry, genesis.sector_count));
        candidate.free_port_count = candidate.free_port_count.saturating_sub(1);
        candidate.slot_count += 1;
    }
    candidate
}
