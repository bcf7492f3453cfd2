//! Moves all slots of one host to others.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ramvault_protocol::PrefillKind;
use ramvault_transport::MAX_SESSION_SILENCE;

use super::margin::get_attainable_margin;
use super::replace::{Replacement, has_no_member, has_session, is_down};
use super::targets::{PlannedMove, Target};
use super::{Cluster, POLL_INTERVAL, Progress, STATUS_TIMEOUT, is_drained, is_reachable};
use crate::control::{HostReport, Request};
use crate::{ArrayState, ClusterStatus, Layout, MemberLayout, MemberState, SlotId, SlotStatus};

pub struct MoveOptions {
    pub source: String,
    /// The hosts that may receive slots. A retired one that receives some is readmitted. Empty means every
    /// reachable host that is not retired.
    pub targets: Vec<String>,
    /// The source is unreachable, and its members are given up all at once.
    pub is_dead: bool,
    /// Accepts targets with which an array survives fewer host failures than it does now, and than it would if every
    /// host had capacity. `is_dead` implies it, because a slot that is down protects nothing.
    pub allows_concentration: bool,
    /// The further losses that each array must survive meanwhile. `None` means its largest failure domain.
    pub margin: Option<u8>,
    /// The longest wait for one member to become a voter.
    pub timeout: Duration,
}

/// The unused targets of a move. Each group takes its own in the order of their placement, whichever enclave moves
/// next: the target that fills a domain raises the margin of every later step.
struct TargetQueue<'a> {
    /// Enclaves that stay on the standbys where they run.
    in_place: Vec<&'a Target>,
    others: Vec<&'a Target>,
}

impl<'a> TargetQueue<'a> {
    fn new(targets: &'a [Target], status: &ClusterStatus) -> Self {
        let (in_place, others) = targets
            .iter()
            .partition(|target| target.slots.iter().any(|&id| status.get_member(id).host == target.host));
        Self { in_place, others }
    }

    fn take_target(&mut self, slots: &[SlotId]) -> &'a str {
        let has_same_arrays =
            |target: &&Target| target.slots.iter().map(|id| id.array).eq(slots.iter().map(|id| id.array));
        let in_place = self.in_place.iter().find(|target| target.slots == slots).copied();
        let take_next = || Some(self.others.remove(self.others.iter().position(has_same_arrays)?));
        &in_place.or_else(take_next).expect("each enclave has a target, and moves once").host
    }
}

impl Cluster {
    /// Retires the source, and returns the number of moved slots. Running it again continues an interrupted move.
    pub fn move_slots(&self, options: &MoveOptions, progress: Progress) -> Result<usize> {
        self.empty_host(options, true, progress)
    }

    /// Moves the source's slots. Unless `is_retired`, it then gets standbys like any other host.
    pub(super) fn empty_host(
        &self,
        options: &MoveOptions,
        is_retired: bool,
        progress: Progress,
    ) -> Result<usize> {
        let _lock = self.hosts.lock_directory()?;
        let source = options.source.to_lowercase();
        let (status, layout) = (self.settle_source(&source)?, self.get_layout());
        let targets = self.choose_move_targets(&layout, &status, &source, options)?;
        let slots = Vec::from_iter(targets.iter().flat_map(|target| target.slots.clone()));
        let mut queue = TargetQueue::new(&targets, &status);
        // A slot that stays on its standby needs no new port.
        let count_new_enclaves =
            |host: &String| queue.others.iter().filter(|other| other.host == *host).count();
        let port_counts =
            targets.iter().map(|Target { host, .. }| (host.clone(), count_new_enclaves(host))).collect();
        // A successor copies from its incumbent. But a firewall that cuts the source off is a reason to move.
        let is_cut_off = status
            .iter_members()
            .any(|member| member.host == source && !member.disconnected_hosts.is_empty());
        let placements = layout.iter_placements().chain(slots.iter().map(|id| (id.array, source.as_str())));
        let placements = placements.chain(targets.iter().flat_map(Target::iter_placements));
        self.hosts.check_reachability(
            &port_counts,
            placements.filter(|&(_, host)| host != source || !is_cut_off),
        )?;
        let measurements: HashSet<_> =
            slots.iter().map(|&id| layout.get_member(id).certificate.measurement).collect();
        for measurement in measurements {
            self.hosts.restore_build(measurement, |host| is_reachable(&status, &host.name))?;
            self.hosts.distribute_build(measurement, |host| {
                targets.iter().any(|target| target.host == host.name)
            })?;
        }
        self.publish_layout(layout.clone(), &status);

        let hosts = targets.iter().map(|target| target.host.as_str()).chain([source.as_str()]);
        let scope = self.limit_status_scope(&hosts.collect());
        let mut move_enclave =
            |layout: &mut Layout, slots: &[SlotId], status: &ClusterStatus| -> Result<()> {
                let host = queue.take_target(slots);
                let address = self.reserve_enclave(status, slots, host)?;
                let retired_hosts = self.edit_retired_hosts(layout);
                retired_hosts.extend(is_retired.then(|| source.clone()));
                if !options.targets.is_empty() {
                    retired_hosts.remove(host);
                }
                for &id in slots {
                    let (running, join_segment) =
                        (status.get_member(id), status.arrays[id.array].find_join_segment(id.slot));
                    // Beside a blank enclave on the standby, the listed member runs elsewhere. One of segment 0 always does.
                    let is_in_place = self.find_standby_host(layout, status, id).as_deref() == Some(host)
                        && running.address.port() == address.port()
                        && !running.report.is_blank
                        && join_segment > Some(0);
                    let member = layout.get_member_mut(id);
                    (member.host, member.address) = (host.to_owned(), address);
                    member.abandoned_join_segment = join_segment.filter(|_| !is_in_place);
                }
                Ok(())
            };
        if options.is_dead {
            let mut next_layout = Layout::clone(&layout);
            for target in &targets {
                move_enclave(&mut next_layout, &target.slots, &status)?;
            }
            for &id in &slots {
                let margin = get_attainable_margin(&next_layout, &status, id, options.margin);
                // The member may be alive behind a partition, so it stays listed until its successor has filled.
                let prefill = Some(PrefillKind::Successor);
                let member = next_layout.get_member_mut(id);
                (member.leave_margin, member.join_margin, member.prefill) = (Some(margin), None, prefill);
            }
            if !slots.is_empty() {
                self.commit_layout(&layout, next_layout, &status)?;
            }
            // Only these slots: another dead host may still be waiting for its own move.
            self.wait_for_voters(options.timeout, progress, |id| slots.contains(&id))?;
            self.wait_for_return(&slots, options.timeout)?;
        } else {
            // The last successors of an interrupted move are no longer among `slots`.
            let is_awaited = &|member: &SlotStatus| member.report.state == MemberState::Refilling;
            let replacement = Replacement {
                slots: &slots,
                margin: options.margin,
                release: None,
                timeout: options.timeout,
                is_awaited,
            };
            self.replace_members(layout.generation, replacement, progress, move_enclave)?;
        }
        match is_reachable(&status, &source) {
            true => self.wait_for_empty_host(&source, options.timeout)?,
            false => self.wait_for_abandoned_members(&source, options.timeout)?,
        }
        drop(scope);
        self.refresh_standbys(None, is_retired.then_some(&source))?;
        // A slot may have occupied one of the source's standbys before they were dropped.
        if is_retired && is_reachable(&status, &source) {
            self.wait_for_empty_host(&source, options.timeout)?;
        }
        Ok(slots.len())
    }

    /// Returns what [`Self::move_slots`] would move. It changes nothing.
    pub fn plan_move(&self, options: &MoveOptions) -> Result<Vec<PlannedMove>> {
        let (status, layout) = (self.get_status(), self.get_layout());
        let targets = self.choose_move_targets(&layout, &status, &options.source.to_lowercase(), options)?;
        Ok(PlannedMove::list_all(&layout, &targets))
    }

    fn choose_move_targets(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        source: &str,
        options: &MoveOptions,
    ) -> Result<Vec<Target>> {
        let slots = self.list_source_slots(layout, status, source)?;
        if slots.is_empty() {
            self.deployment().get_host(source)?;
            // The daemon of a renamed host does not find the members of its previous name.
            is_reachable(status, source).then(|| self.check_member_hosts(status)).transpose()?;
        }
        // A silent source does not report the slots on its standbys.
        let may_have_occupant = layout.iter_members().any(|(id, member)| {
            may_vote_on_host(status, id, source)
                && !status.arrays[id.array].lists_abandoned_member(id.slot, member)
        });
        let has_standby = layout.iter_standbys().any(|(_, standby)| standby.host == source);
        if !slots.is_empty() || ((may_have_occupant || has_standby) && !is_reachable(status, source)) {
            check_source(status, source, options.is_dead)?;
        }
        let place_enclaves =
            |has_limits| self.place_enclaves(layout, status, source, &slots, &options.targets, has_limits);
        let targets = place_enclaves(true)?;
        if !options.is_dead && !options.allows_concentration {
            self.check_target_tolerance(layout, &targets, &place_enclaves(false)?)?;
        }
        if !options.is_dead {
            self.check_move_margins(layout, status, &targets, options.margin)?;
        }
        Ok(targets)
    }

    /// Returns the address at which `host_name` will run `slots`: that of a standby if one of them runs there.
    pub(super) fn reserve_enclave(
        &self,
        status: &ClusterStatus,
        slots: &[SlotId],
        host_name: &str,
    ) -> Result<SocketAddr> {
        let slot = *slots.iter().find(|&&id| status.get_member(id).host == host_name).unwrap_or(&slots[0]);
        self.hosts
            .create_client(self.deployment().get_host(host_name)?)
            .send_request(Request::ReserveSlot { slot })
    }

    /// Returns the host on whose standby the slot runs, even if `layout` has dropped that standby.
    pub(super) fn find_standby_host(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        id: SlotId,
    ) -> Option<String> {
        let (array, planned) = (&status.arrays[id.array], layout.get_member(id));
        let SlotStatus { host, report, .. } = &array.members[usize::from(id.slot)];
        // A replaced member that is cut off also reports that it votes.
        let is_listed =
            report.join_segments.get(usize::from(id.slot)) == Some(&array.find_join_segment(id.slot));
        let is_on_dropped_standby =
            *host != planned.host && is_listed && !array.lists_abandoned_member(id.slot, planned);
        self.standby_hosts.lock().get(&id).or(is_on_dropped_standby.then_some(host)).cloned()
    }

    /// Includes the slots on the standbys of `source` that cannot return to their own hosts.
    fn list_source_slots(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        source: &str,
    ) -> Result<Vec<SlotId>> {
        // A standby hands over only to an address that its host can reach.
        let mut unreachable_addresses = Vec::new();
        if self.standby_hosts.lock().values().any(|host| host == source) {
            let client = self.hosts.create_client(self.deployment().get_host(source)?);
            let report: HostReport =
                client.send_request(Request::GetStatus { known_generation: u64::MAX })?;
            unreachable_addresses = report.unreachable_addresses;
        }
        let is_moved = |&(id, member): &(SlotId, &MemberLayout)| {
            let is_blocked = unreachable_addresses.contains(&member.address)
                || status.arrays[id.array].standbys.iter().any(|standby| {
                    standby.slot == Some(id.slot) && standby.layout_host_crash_loop_cause.is_some()
                });
            let can_return =
                is_reachable(status, &member.host) && !is_drained(status, &member.host) && !is_blocked;
            let is_occupant = self.find_standby_host(layout, status, id).as_deref() == Some(source);
            member.host == source || (!can_return && is_occupant)
        };
        Ok(layout.expand_to_enclaves(layout.iter_members().filter(is_moved).map(|(id, _)| id)))
    }

    /// After a reboot of `source`, its dead members' sessions would make their slots look occupied.
    fn settle_source(&self, source: &str) -> Result<ClusterStatus> {
        let start = Instant::now();
        loop {
            let status = self.settle_layout()?;
            let is_uncertain = |member: &SlotStatus| {
                member.host == source && has_no_member(&status, member) && has_session(&status, member)
            };
            if !status.iter_members().any(is_uncertain)
                || start.elapsed() >= MAX_SESSION_SILENCE + STATUS_TIMEOUT
            {
                return Ok(status);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Follows the order of `replace_members`, in which members that are down move first.
    pub(super) fn check_move_margins(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        targets: &[Target],
        margin: Option<u8>,
    ) -> Result<()> {
        let (mut layout, mut planned) = (layout.clone(), status.clone());
        let mut enclaves = Vec::from_iter(targets.iter().map(|target| &target.slots));
        enclaves.sort_by_key(|slots| !slots.iter().all(|&id| is_down(status, status.get_member(id))));
        let mut queue = TargetQueue::new(targets, status);
        for slots in enclaves {
            let host = queue.take_target(slots);
            for &id in slots {
                let member = status.get_member(id);
                match is_down(status, member) {
                    true => self.plan_join_margin(&layout, &planned, member, margin).with_context(|| {
                        format!("cannot move {id}, which does not answer but may hold its shards")
                    }),
                    false => self
                        .plan_leave_margin(&layout, &planned, id, margin)
                        .with_context(|| format!("cannot move {id}")),
                }?;
                layout.get_member_mut(id).host = host.to_owned();
                let slot_hosts = &mut planned.arrays[id.array].slot_hosts;
                *slot_hosts = std::mem::take(slot_hosts).filter_entries(|slot, _, _| slot != id.slot);
            }
        }
        Ok(())
    }

    /// A slot that ran on a standby had a voter all along, which hands over once the target's enclave has filled.
    fn wait_for_return(&self, slots: &[SlotId], timeout: Duration) -> Result<()> {
        let start = Instant::now();
        while let Some(id) = slots.iter().find(|id| self.standby_hosts.lock().contains_key(id)) {
            ensure!(
                start.elapsed() < timeout,
                "{id} still runs on a standby after {timeout:?}; see `ramvault status`"
            );
            std::thread::sleep(POLL_INTERVAL);
            self.get_status();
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
                self.find_leave_refusal_reason(name).as_deref().unwrap_or("see its log")
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// An earlier run may have moved a slot whose member still votes on the silent host `name`, and a member that
    /// no host reports may vote on a standby there.
    fn wait_for_abandoned_members(&self, name: &str, timeout: Duration) -> Result<()> {
        let start = Instant::now();
        loop {
            let (status, layout) = (self.get_status(), self.get_layout());
            let is_connected = |id: SlotId| {
                let mut peers = status.arrays[id.array].members.iter();
                peers.any(|peer| peer.report.connected_members.contains(&id.slot))
            };
            let abandoned = layout.iter_members().find(|(id, member)| {
                let array = &status.arrays[id.array];
                // Only a host's report locates a voter. A hung enclave passes the probes of its address too.
                let slot_status = &array.members[usize::from(id.slot)];
                // An array's first members, of segment 0, did not start on standbys.
                let may_occupy_standby = !(slot_status.is_voter() && slot_status.has_answered())
                    && (is_connected(*id) || array.find_join_segment(id.slot) > Some(0));
                (may_occupy_standby || array.lists_abandoned_member(id.slot, member))
                    && may_vote_on_host(&status, *id, name)
            });
            let Some((id, _)) = abandoned else { return Ok(()) };
            let host = &status.arrays[id.array].members[usize::from(id.slot)].host;
            // Waiting would delay the command that restores the slot.
            ensure!(
                is_reachable(&status, host) || is_connected(id),
                "{id} may still vote on host {name}, so keep its machine running; bring host {host} back or run \
                 `ramvault move --from {host} --dead`, and then run this command again"
            );
            ensure!(
                start.elapsed() < timeout,
                "{id} may still vote on host {name} after {timeout:?}, so keep its machine running; start the daemons \
                 that do not answer, and run the command again"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

fn may_vote_on_host(status: &ClusterStatus, id: SlotId, host_name: &str) -> bool {
    status.arrays[id.array].slot_hosts.list_slots(|host| host == host_name).contains(&id.slot)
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
        if array.slot_hosts.list_slots(|host| host == source).is_empty() {
            continue;
        }
        ensure!(
            array.state <= ArrayState::Degraded,
            "array {index} has only {} reachable voters, too few to refill from; bring unreachable hosts back, or run `ramvault recover` first",
            array.count_voters()
        );
    }
    Ok(())
}
