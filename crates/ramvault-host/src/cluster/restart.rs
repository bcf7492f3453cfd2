//! Restarts a host's daemon, or drains the host so that its machine can reboot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;

use super::commit::draw_backoff;
use super::{Cluster, MoveOptions, POLL_INTERVAL, Progress, is_drained, is_reachable};
use crate::control::{
    ChangeRequest, ChannelError, DrainedHost, HostClient, HostReport, LEASE_DURATION, Request, query_hosts,
};
use crate::status::Presence;
use crate::{ClusterStatus, SlotId, SlotStatus};

/// Two drains that have blocked each other both cancel, and each waits a random time up to this.
const MAX_DRAIN_BACKOFF: Duration = Duration::from_secs(3);
/// Each host writes a file. The drain's lease must outlast that.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(LEASE_DURATION.as_secs() - 3);
const DRAIN_QUORUM_MESSAGE: &str =
    "other hosts with more than half of array 0's slots must record the drain; see `ramvault status`";

fn send_change<T: DeserializeOwned>(client: &HostClient, request: ChangeRequest) -> Result<T> {
    client.send_request(Request::Change(request))
}

/// The last step of a drain. If the command ends during it, the host may stay drained.
pub const HOLD_DRAIN_STEP: &str = "holding the drain";

fn hold_drain(client: &HostClient, progress: Progress) -> Result<()> {
    progress(HOLD_DRAIN_STEP, 0, 1);
    send_change(client, ChangeRequest::HoldDrain).map_err(|error| {
        let is_unanswered =
            error.chain().any(|cause| cause.is::<ChannelError>() || cause.is::<std::io::Error>());
        match is_unanswered {
            true => error.context(format!(
                "host {} may stay drained until `--undrain`, but do not reboot it",
                client.host.name
            )),
            false => error,
        }
    })
}

impl Cluster {
    /// Makes the daemon execute its installed binary, and returns when it answers again. Its enclaves keep running.
    pub fn restart_host(&self, name: &str, timeout: Duration) -> Result<()> {
        let (client, start) = (self.create_maintenance_client(name)?, Instant::now());
        let instance_id: u64 = send_change(&client, ChangeRequest::GetInstanceId)?;
        send_change::<()>(&client, ChangeRequest::Restart)?;
        loop {
            let result = send_change(&client, ChangeRequest::GetInstanceId).and_then(|id: u64| {
                ensure!(id != instance_id, "the previous daemon still answers");
                Ok(())
            });
            if result.is_ok() || start.elapsed() >= timeout {
                return result
                    .with_context(|| format!("host {name} is not back after {timeout:?}; see its log"));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns when every member of the host has left with its array's permission. The host then starts none until
    /// its machine reboots, or until [`Self::undrain_host`]. After a failure, the members that left rejoin.
    pub fn drain_host(
        &self,
        name: &str,
        margin: Option<u8>,
        timeout: Duration,
        progress: Progress,
    ) -> Result<()> {
        let client = &self.create_maintenance_client(name)?;
        let name = &client.host.name;
        if margin.is_none() {
            self.move_slots_before_drain(name, timeout, progress)?;
        }
        let start = Instant::now();
        let (mut is_requested, mut must_back_off) = (false, false);
        let mut drained_slots = DrainedSlots::default();
        loop {
            let mut status = self.get_status();
            drained_slots.remove_unknown_hosts(&mut status, name);
            let margins = self.plan_drain(&status, name, margin).inspect_err(|_| {
                // The lease ends the drain if this request is lost.
                is_requested.then(|| send_change::<()>(client, ChangeRequest::CancelDrain));
            })?;
            // Only the members' permission is binding. This check keeps a drain that cannot finish from holding
            // members out of other arrays.
            let can_record = |host: &str| host != name && is_reachable(&status, host);
            let shortage = match self.get_layout().has_drain_quorum(status.iter_members(), can_record) {
                true => find_shortage(&status, name, &margins),
                false => Some(DRAIN_QUORUM_MESSAGE.to_owned()),
            };
            if shortage.is_some() {
                must_back_off = true;
                if std::mem::take(&mut is_requested) {
                    send_change::<()>(client, ChangeRequest::CancelDrain)?;
                }
            } else if std::mem::take(&mut must_back_off) {
                std::thread::sleep(draw_backoff(MAX_DRAIN_BACKOFF));
                continue;
            } else {
                is_requested = true;
                let running_count: usize = send_change(client, ChangeRequest::RenewDrain { margins })?;
                if running_count == 0 {
                    // The hold comes last, because the drain outlasts an interruption from then on.
                    let result = self.announce_reboot(client, &status);
                    return result.and_then(|()| hold_drain(client, progress)).inspect_err(|_| {
                        // The lease ends the drain if this request is lost.
                        send_change::<()>(client, ChangeRequest::CancelDrain).ok();
                    });
                }
                let slot_count = self.get_layout().get_host_slots(name).len();
                progress("draining", slot_count.saturating_sub(running_count) as u64, slot_count as u64);
            }
            if start.elapsed() >= timeout {
                let cause = shortage.or_else(|| self.find_leave_refusal_reason(name));
                if is_requested {
                    // The lease ends the drain if this request is lost.
                    send_change::<()>(client, ChangeRequest::CancelDrain).ok();
                }
                bail!(
                    "host {name} is not drained after {timeout:?}, so do not reboot it: {}",
                    cause.as_deref().unwrap_or("its members have not left")
                );
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// A zonal array survives a domain only with all its members, so those of the host hand over to other hosts.
    fn move_slots_before_drain(&self, name: &str, timeout: Duration, progress: Progress) -> Result<()> {
        let (status, layout) = (self.get_status(), self.get_layout());
        if !layout.is_zonal() || self.deployment().local || is_drained(&status, name) {
            return Ok(());
        }
        let Err(refusal) = self.plan_drain(&status, name, None) else { return Ok(()) };
        let options = MoveOptions {
            source: name.to_owned(),
            targets: Vec::new(),
            is_dead: false,
            // The alternative is a reboot without these members.
            allows_concentration: true,
            margin: None,
            timeout,
        };
        self.plan_move(&options).with_context(|| format!("{refusal:#}. No other host can take its slots"))?;
        self.empty_host(&options, false, progress).map(drop)
    }

    /// The machine may be off before the others' next heartbeat, and may lose its own files of the drain.
    /// Fails unless enough hosts have recorded it.
    fn announce_reboot(&self, client: &HostClient, status: &ClusterStatus) -> Result<()> {
        let name = &client.host.name;
        let report: HostReport = client.send_request(Request::GetStatus { known_generation: u64::MAX })?;
        let boot_id = report.boot_id.with_context(|| format!("host {name} reports no boot_id"))?;
        let drained_host = DrainedHost { name: name.clone(), boot_id };
        let members = status.iter_members().filter(|member| member.host == *name);
        let request =
            ChangeRequest::AnnounceReboot { slots: members.map(SlotStatus::get_id).collect(), drained_host };
        let clients = self.hosts.create_clients(|host| is_reachable(status, &host.name));
        let results = query_hosts(clients, ANNOUNCEMENT_TIMEOUT, move |client| {
            send_change(client, request.clone()).map(|()| client.host.name.clone())
        });
        let errors = results.iter().filter_map(|result| Some(format!("{:#}", result.as_ref().err()?)));
        let cause = Vec::from_iter(errors).join("; ");
        let names = BTreeSet::from_iter(results.into_iter().flatten());
        let has_recorded = |host: &str| host != name && names.contains(host);
        ensure!(
            self.get_layout().has_drain_quorum(status.iter_members(), has_recorded),
            "host {name} is not drained, so do not reboot it: too few other hosts have recorded the drain: {cause}"
        );
        Ok(())
    }

    pub fn undrain_host(&self, name: &str) -> Result<()> {
        send_change(&self.create_maintenance_client(name)?, ChangeRequest::Undrain)
    }

    fn create_maintenance_client(&self, name: &str) -> Result<HostClient> {
        Ok(self.hosts.create_client(self.deployment().get_host(name)?))
    }

    /// Covers every array, because the host may still run a member whose slot has moved.
    fn plan_drain(
        &self,
        status: &ClusterStatus,
        name: &str,
        margin: Option<u8>,
    ) -> Result<BTreeMap<usize, u8>> {
        let layout = self.get_layout();
        let plan_array = |array| Ok((array, self.plan_drain_margin(&layout, status, array, name, margin)?));
        self.check_member_hosts(status)
            .and_then(|()| (0..layout.arrays.len()).map(plan_array).collect())
            .with_context(|| format!("cannot drain host {name}"))
    }
}

/// The slots that a drain has seen on its host, each with the join segment of its last member there.
#[derive(Default)]
struct DrainedSlots(BTreeMap<SlotId, Option<u64>>);

impl DrainedSlots {
    /// No host reports a member that has left `host_name`, so `status` counts its slot on the silent hosts too.
    /// It cannot vote there while the record lists that member or none.
    fn remove_unknown_hosts(&mut self, status: &mut ClusterStatus, host_name: &str) {
        for member in status.iter_members().filter(|member| member.host == host_name) {
            let segment = member.report.join_segments.get(usize::from(member.slot)).copied().flatten();
            let last_segment = self.0.entry(member.get_id()).or_default();
            *last_segment = segment.filter(|_| !member.report.is_blank).max(*last_segment);
        }
        for (id, last_segment) in &self.0 {
            let array = &mut status.arrays[id.array];
            if array.find_join_segment(id.slot) <= *last_segment {
                array.slot_hosts =
                    std::mem::take(&mut array.slot_hosts).filter_entries(|slot, host, presence| {
                        slot != id.slot || host == host_name || presence != Presence::Unknown
                    });
            }
        }
    }
}

/// Describes an array that has a process on the host, and too few healthy members elsewhere.
fn find_shortage(status: &ClusterStatus, name: &str, margins: &BTreeMap<usize, u8>) -> Option<String> {
    status.arrays.iter().zip(margins).find_map(|(array, (index, &margin))| {
        let is_affected = array.members.iter().any(|member| member.host == name && member.pid.is_some());
        let mut others = array.members.iter().filter(|member| member.host != name);
        let own_slots = array.slot_hosts.list_slots(|host| host == name);
        let exempt = others.clone().filter(|member| {
            member.counts_toward_margin() && !member.is_healthy() && !own_slots.contains(&member.slot)
        });
        let tolerance = array.get_tolerance_without(|host| host == name) + exempt.count() as i32;
        let blocker =
            others.find(|member| !member.counts_toward_margin() || array.is_cut_off_from_signer(member))?;
        let state = if blocker.counts_toward_margin() { "has no session with the signer" } else { "is down" };
        (is_affected && tolerance < margin.into()).then(|| {
            format!(
                "array {index} lacks the margin of {margin} while its slot {} on host {} {state}",
                blocker.slot, blocker.host
            )
        })
    })
}
