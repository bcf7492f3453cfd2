//! Moves all slots of one host to others.

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ramvault_protocol::MemoryPlan;

use super::replace::{Replacement, has_no_member, has_session, is_down};
use super::{Cluster, MEMBER_OVERHEAD_BYTES, POLL_INTERVAL, Progress, create_candidate, is_reachable};
use crate::control::Request;
use crate::placement::{Candidate, Location, Planner};
use crate::{ArrayLayout, ClusterStatus, HostConfig, Layout, MemberState, SlotId, SlotStatus};

/// A session with a machine that vanished ends after at most 24 s of silence and 3 s of probes.
const SESSION_EXPIRY_TIMEOUT: Duration = Duration::from_secs(30);

pub struct MoveOptions {
    pub source: String,
    /// The hosts that may receive slots. Empty means every reachable host.
    pub targets: Vec<String>,
    /// The source is unreachable, and its members are given up all at once.
    pub is_dead: bool,
    /// The further losses that each array must survive meanwhile. `None` means its largest failure domain.
    pub margin: Option<u8>,
    /// The longest wait for one member to become a voter.
    pub timeout: Duration,
}

impl Cluster {
    /// Returns the number of moved slots. Running it again continues an interrupted move.
    pub fn move_slots(&self, options: &MoveOptions, progress: Progress) -> Result<usize> {
        let _lock = self.hosts.lock_directory()?;
        let source = options.source.to_lowercase();
        let (status, layout) = (self.settle_source(&source)?, self.get_layout());
        let slots = layout.get_host_slots(&source);
        if slots.is_empty() {
            self.deployment().get_host(&source)?;
        } else {
            check_source(&status, &source, options.is_dead)?;
        }
        let targets = self.plan_move(&layout, &status, &source, options)?;
        if !options.is_dead {
            self.check_move_margins(&layout, &status, &targets, options.margin)?;
        }
        let mut slot_counts = BTreeMap::new();
        targets.values().for_each(|host| *slot_counts.entry(host.clone()).or_default() += 1);
        // A faulty firewall on the source is a reason to move, not an obstacle.
        let peer_names = layout.iter_members().map(|(_, member)| member.host.as_str());
        self.hosts.check_reachability(&slot_counts, &peer_names.filter(|name| *name != source).collect())?;
        let measurements: HashSet<_> =
            targets.keys().map(|&id| layout.get_member(id).certificate.measurement).collect();
        for measurement in measurements {
            self.hosts.restore_build(measurement, |host| is_reachable(&status, &host.name))?;
            self.hosts
                .distribute_build(measurement, |host| targets.values().any(|name| *name == host.name))?;
        }
        self.publish_layout(&status, Vec::new())?;

        let move_slot = |layout: &mut Layout, slot: SlotId| -> Result<()> {
            let target = self.hosts.create_client(self.deployment().get_host(&targets[&slot])?);
            let member = layout.get_member_mut(slot);
            member.address = target.send_request(Request::ReserveSlot { slot })?;
            member.host = target.host.name;
            member.abandoned_join_segment = status.arrays[slot.array].find_join_segment(slot.slot);
            Ok(())
        };
        if options.is_dead {
            let mut next_layout = Layout::clone(&layout);
            for &id in &slots {
                move_slot(&mut next_layout, id)?;
            }
            for &id in &slots {
                let margin = self.get_attainable_margin(&next_layout, id, options.margin)?;
                let member = next_layout.get_member_mut(id);
                (member.leave_margin, member.join_margin) = (Some(margin), None);
            }
            if !slots.is_empty() {
                self.commit_layout(&layout, next_layout, &status)?;
            }
            // Only these slots: another dead host may still be waiting for its own move.
            self.wait_for_voters(options.timeout, progress, |id| slots.contains(&id))?;
        } else {
            // The last successors of an interrupted move are no longer among `slots`.
            let is_awaited = &|member: &SlotStatus| member.report.state == MemberState::Refilling;
            let replacement =
                Replacement { slots: &slots, margin: options.margin, timeout: options.timeout, is_awaited };
            self.replace_members(layout.generation, replacement, progress, move_slot)?;
            if is_reachable(&status, &source) {
                self.wait_for_empty_host(&source, options.timeout)?;
            }
        }
        Ok(slots.len())
    }

    /// After a reboot of `source`, its dead members' sessions would make their slots look occupied.
    fn settle_source(&self, source: &str) -> Result<ClusterStatus> {
        let start = Instant::now();
        loop {
            let status = self.settle_layout()?;
            let is_uncertain = |member: &SlotStatus| {
                member.host == source && has_no_member(&status, member) && has_session(&status, member)
            };
            if !status.iter_members().any(is_uncertain) || start.elapsed() >= SESSION_EXPIRY_TIMEOUT {
                return Ok(status);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Follows the order of `replace_members`, in which members that are down move first.
    fn check_move_margins(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        targets: &BTreeMap<SlotId, String>,
        margin: Option<u8>,
    ) -> Result<()> {
        let mut layout = layout.clone();
        let mut members: Vec<_> =
            status.iter_members().filter(|member| targets.contains_key(&member.get_id())).collect();
        members.sort_by_key(|member| !is_down(status, member));
        for member in members {
            let id = member.get_id();
            match is_down(status, member) {
                true => self.plan_join_margin(&layout, status, member, margin).with_context(|| {
                    format!("cannot move {id}, which does not answer but may hold its shards")
                }),
                false => self
                    .plan_margin(&layout, id.array, &[id.slot], margin)
                    .with_context(|| format!("cannot move {id}")),
            }?;
            layout.get_member_mut(id).host = targets[&id].clone();
        }
        Ok(())
    }

    /// The layout may no longer list a member that has yet to leave.
    fn wait_for_empty_host(&self, name: &str, timeout: Duration) -> Result<()> {
        let start = Instant::now();
        while let Some(member) = self.list_host_enclaves(name)?.first() {
            ensure!(
                start.elapsed() < timeout,
                "host {name} still runs {} after {timeout:?}, so keep it running; {}",
                member.get_id(),
                self.find_leave_obstacle(name).as_deref().unwrap_or("see its log")
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Returns the new host of every slot of `source`, or refuses before anything has changed.
    fn plan_move(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        source: &str,
        options: &MoveOptions,
    ) -> Result<BTreeMap<SlotId, String>> {
        let place_slots = |get_bytes| self.place_slots(layout, status, source, &options.targets, get_bytes);
        match place_slots(MemoryPlan::get_total_bytes) {
            // A member without room for all its spares protects the array better than none.
            Err(_) if options.is_dead => place_slots(MemoryPlan::get_resting_bytes),
            result => result,
        }
    }

    fn place_slots(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        source: &str,
        target_names: &[String],
        get_bytes: fn(MemoryPlan) -> u64,
    ) -> Result<BTreeMap<SlotId, String>> {
        let get_member_bytes = |array: &ArrayLayout| {
            let plan =
                MemoryPlan::new(array.genesis.geometry, array.genesis.sector_count, &array.member_config);
            get_bytes(plan) + MEMBER_OVERHEAD_BYTES
        };
        let member_bytes: Vec<_> = layout.arrays.iter().map(get_member_bytes).collect();
        for name in target_names {
            let name = &self.deployment().get_host(name)?.name;
            ensure!(name != source, "host {name} is both the source and a target");
            ensure!(is_reachable(status, name), "target host {name} is unreachable; see `ramvault status`");
            ensure!(
                !is_drained(status, name),
                "target host {name} is drained; see `ramvault restart-host --undrain`"
            );
        }
        let is_target = |host: &&HostConfig| {
            let is_named = target_names.iter().any(|name| name.eq_ignore_ascii_case(&host.name));
            let is_available = is_reachable(status, &host.name) && !is_drained(status, &host.name);
            host.name != source && is_available && (is_named || target_names.is_empty())
        };
        let hosts = self.deployment().hosts.iter().filter(is_target);
        let candidates: Vec<_> = hosts.map(|host| describe_target(host, &member_bytes, status)).collect();
        ensure!(
            !candidates.is_empty() || layout.get_host_slots(source).is_empty(),
            "no other host is reachable and undrained"
        );
        let mut planner = Planner { candidates, domain_limit: 0 };

        let mut targets = BTreeMap::new();
        for (array, array_layout) in layout.arrays.iter().enumerate() {
            let genesis = &array_layout.genesis;
            planner.domain_limit = self.hosts.get_domain_limit(genesis.geometry);
            let mut siblings = Vec::new();
            for member in array_layout.members.iter().filter(|member| member.host != source) {
                let domain = self.deployment().get_host(&member.host)?.domain.clone();
                siblings.push(Location { host: member.host.clone(), domain });
            }
            for (slot, _) in (0..).zip(&array_layout.members).filter(|(_, member)| member.host == source) {
                let id = SlotId { array, slot };
                let location = planner
                    .place_member(&siblings, member_bytes[array])
                    .with_context(|| format!("cannot move {id}"))?;
                targets.insert(id, location.host.clone());
                siblings.push(location);
            }
        }
        Ok(targets)
    }
}

fn is_drained(status: &ClusterStatus, host_name: &str) -> bool {
    status.hosts.iter().any(|host| host.name == host_name && host.is_drained)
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
fn describe_target(host: &HostConfig, member_bytes: &[u64], status: &ClusterStatus) -> Candidate {
    let reported = status.hosts.iter().find(|other| other.name == host.name);
    let members = || status.iter_members().filter(|member| member.host == host.name);
    let resident_bytes: u64 = members().map(|member| member.resident_bytes).sum();
    let mut candidate =
        create_candidate(host, reported.map_or(0, |host| host.available_memory_bytes) + resident_bytes);
    let relay_port = reported.and_then(|status| status.relay_port);
    if host.get_port_range().zip(relay_port).is_some_and(|(ports, port)| ports.contains(&port)) {
        candidate.free_port_count -= 1;
    }
    for member in members() {
        candidate.free_bytes = candidate.free_bytes.saturating_sub(member_bytes[member.array]);
        candidate.free_port_count = candidate.free_port_count.saturating_sub(1);
        candidate.slot_count += 1;
    }
    candidate
}
