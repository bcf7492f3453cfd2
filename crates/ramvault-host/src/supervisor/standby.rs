//! The supervisor's part in healing: the ports of standbys, and what its members are doing.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ramvault_control::{FillProgress, SlotActivity, Stage, StallReport};
use ramvault_enclave::control::EnclaveStatus;
use ramvault_protocol::ArrayId;

use super::replaced_members::may_kill_after_swap;
use super::slot::SlotState;
use super::{HostedMember, RepairShare, Supervisor};
use crate::system::{PortLock, check_descriptor_limit};
use crate::{Layout, PortReservation, SlotId};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A stalled member is noticed about this fraction of the grace period late.
const POLLS_PER_GRACE_PERIOD: u32 = 6;
/// Further enclaves wait for a later call if they can, because waking hundreds at once delays reads.
const POLL_BATCH_SIZE: usize = 32;
/// Added to two grace periods, so that a standby starts before a successor beside the silent enclave does.
const UNRESPONSIVE_MARGIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct StandbyPorts {
    /// Those of the layout. A port cannot be reserved while an enclave listens on it.
    assigned: BTreeMap<u16, Option<PortReservation>>,
    /// Those of the last request for more.
    pending: Vec<PortReservation>,
    /// For both kinds.
    locks: BTreeMap<u16, PortLock>,
}

impl StandbyPorts {
    pub fn contains(&self, port: u16) -> bool {
        self.assigned.contains_key(&port)
            || self.pending.iter().any(|pending| pending.address().port() == port)
    }

    /// Releases the ports that are no longer listed, and locks the others unless another daemon has them.
    fn update_locks(&mut self, ip: IpAddr) {
        let pending_ports = self.pending.iter().map(|pending| pending.address().port());
        let ports = BTreeSet::from_iter(self.assigned.keys().copied().chain(pending_ports));
        let mut previous = std::mem::take(&mut self.locks);
        let take_lock = |port| {
            Some((port, previous.remove(&port).or_else(|| PortLock::acquire((ip, port).into()).ok())?))
        };
        self.locks = ports.into_iter().filter_map(take_lock).collect();
    }
}

fn get_stage(status: &EnclaveStatus, read_quorum: usize) -> Stage {
    Stage::from_status(&status.member, status.peers.connected.len() >= read_quorum)
}

/// See [`SlotActivity::responsive_stage`].
fn find_responsive_stage(slot: &SlotState, read_quorum: usize) -> Option<Stage> {
    let (unresponsive, responsive): (Vec<_>, Vec<_>) =
        slot.members.iter().partition(|member| member.is_unresponsive());
    let stages = responsive.into_iter().filter_map(|member| {
        let stage = member.read_last_status(|status| get_stage(status, read_quorum))?;
        let can_bind_port = unresponsive.iter().all(|other| may_kill_after_swap(other, member));
        let can_finish = stage != Stage::Filling || slot.get_exit_loop_cause().is_none();
        (stage.is_member() || (can_bind_port && can_finish)).then_some(stage)
    });
    (!unresponsive.is_empty()).then(|| stages.max().unwrap_or(Stage::Stalled))
}

impl Supervisor {
    /// Reserves the ports of this host's standbys and of its spare address in `layout`, and no others.
    pub(super) fn reserve_standby_ports(&self, ports: &mut StandbyPorts, layout: &Layout) {
        let standbys = layout.iter_standbys().filter(|(_, standby)| standby.host == self.config.name);
        let reserve_port =
            |port| (port, PortReservation::reserve_address(SocketAddr::new(self.shared.ip, port)).ok());
        let addresses = standbys
            .map(|(_, standby)| &standby.address)
            .chain(layout.spare_addresses.get(&self.config.name));
        ports.assigned =
            BTreeSet::from_iter(addresses.map(SocketAddr::port)).into_iter().map(reserve_port).collect();
        ports.pending.clear();
        ports.update_locks(self.shared.ip);
    }

    /// Returns up to `count` advertised addresses, whose ports are kept until the next layout or call.
    pub(crate) fn reserve_standbys(&self, count: usize) -> Vec<SocketAddr> {
        let mut table = self.shared.table.lock();
        table.standby_ports.pending.clear();
        table.standby_ports.update_locks(self.shared.ip);
        let used_count = table.ports.len() + table.standby_ports.assigned.len();
        while let index = table.standby_ports.pending.len()
            && index < count
            && check_descriptor_limit(used_count + index + 1).is_ok()
            && let Ok(reservation) = self.reserve_port(&table)
            && !table.standby_ports.contains(reservation.address().port())
        {
            match PortLock::acquire(reservation.address()) {
                Ok(lock) => table.standby_ports.locks.insert(reservation.address().port(), lock),
                // Another daemon has just chosen it, so the next search skips it.
                Err(_) if PortLock::is_held(reservation.address()) => continue,
                Err(_) => break,
            };
            table.standby_ports.pending.push(reservation);
        }
        let addresses = table.standby_ports.pending.iter().map(PortReservation::address);
        addresses
            .map(|address| SocketAddr::new(self.advertised_ip.unwrap_or(address.ip()), address.port()))
            .collect()
    }

    /// Goes by each member's last status, and asks those that do not vote for a new one.
    pub(crate) fn list_activities(&self) -> Vec<SlotActivity> {
        let table = self.shared.table.lock();
        // In a mass restart, the wait for a start can exceed the grace period.
        let startable_slots =
            table.iter_empty_slots().filter(|slot| table.get_crash_loop_cause(slot).is_none());
        let startable_ids: BTreeSet<_> = startable_slots.map(|slot| slot.id).collect();
        let describe_slot = |slot: &SlotState| {
            let array = slot.get_target().and_then(|target| target.array.as_ref());
            let read_quorum = array.map_or(0, |(_, array)| array.genesis.geometry.read_quorum());
            let stages = slot.members.iter().map(|member| {
                let stage = member.read_last_status(|status| get_stage(status, read_quorum));
                if stage != Some(Stage::Voter) {
                    member.request_status();
                }
                // An adopted member that has not answered may be a paused voter, and so may one that is not known.
                let may_vote = member.is_adopted() || !member.enclave.has_all_members();
                stage.unwrap_or(if may_vote { Stage::Voter } else { Stage::Stalled })
            });
            let empty_stage = if startable_ids.contains(&slot.id) { Stage::Filling } else { Stage::Stalled };
            let stage = match stages.max().or(array.map(|_| empty_stage))? {
                // An enclave that keeps exiting will not finish.
                Stage::Filling if slot.get_exit_loop_cause().is_some() => Stage::Stalled,
                stage => stage,
            };
            let read_min_release =
                |member: &HostedMember| member.read_last_status(|status| status.member.record.min_release);
            let member = slot.get_current_member();
            Some(SlotActivity {
                id: slot.id,
                port: slot.listen_address.port(),
                stage,
                responsive_stage: find_responsive_stage(slot, read_quorum),
                min_release: member.and_then(read_min_release).unwrap_or(0),
                join_segment: member.and_then(|member| member.get_join_segment()),
                fill_progress: match slot.get_target_member() {
                    Some(member) => member.get_fill_progress(),
                    None => Some(FillProgress { range_count: 0, is_waiting: true }),
                },
                stall_report: member.and_then(|member| {
                    member.read_last_status(|status| StallReport::from_status(&status.member))?
                }),
            })
        };
        table.slots.values().filter_map(describe_slot).collect()
    }

    /// Returns once the members of `slots` have sent a new status, or have had their time to.
    pub(crate) fn refresh_statuses(&self, slots: impl Iterator<Item = SlotId>) {
        let start = Instant::now();
        for member in slots.filter_map(|id| self.get_member(id).ok()) {
            member.wait_for_status(start, start + STATUS_TIMEOUT);
        }
    }

    /// Asks the members whose last status is old for a new one, and marks the enclaves that have long failed to answer.
    pub(crate) fn poll_enclaves(&self, grace_period: Duration) {
        let mut request_count = 0;
        let table = self.shared.table.lock();
        table
            .iter_enclaves()
            .for_each(|enclave| enclave.check_responsiveness(2 * grace_period + UNRESPONSIVE_MARGIN));
        for slot in table.slots.values() {
            let has_standbys = slot.get_target().is_some_and(|target| target.has_standbys());
            let max_age = if has_standbys { grace_period / POLLS_PER_GRACE_PERIOD } else { grace_period };
            for member in &slot.members {
                let max_age = if request_count < POLL_BATCH_SIZE { max_age } else { 2 * max_age };
                if !member.has_recent_status(max_age) && member.get_uptime() >= max_age {
                    member.request_status();
                    request_count += 1;
                }
            }
        }
    }

    pub(crate) fn set_repair_share(&self, share: RepairShare) {
        self.shared.table.lock().repair_share = share;
    }

    /// Fails if a member that may hold shards does not report one of `array_ids`.
    pub(crate) fn check_array_ids(&self, array_ids: &[ArrayId]) -> Result<()> {
        self.shared.adopt_enclaves()?;
        self.check_shared_enclaves_answer()?;
        let members = self.shared.monitor.list_members();
        let others = members.iter().filter(|member| {
            member.may_hold_shards() && member.get_array_id().is_none_or(|id| !array_ids.contains(&id))
        });
        let count = others.count();
        ensure!(
            count == 0,
            "the host has no layout, and runs {count} enclaves that may belong to another volume"
        );
        Ok(())
    }
}
