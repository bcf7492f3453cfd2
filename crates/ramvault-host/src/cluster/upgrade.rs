//! Rolling upgrade: replaces every member with a new build, then retires the older releases.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};

use super::commit::CONFLICT_MESSAGE;
use super::replace::{Replacement, check_min_release, is_empty};
use super::{Cluster, POLL_INTERVAL, Progress, is_reachable};
use crate::control::{HostClient, Request};
use crate::{ArrayState, ArrayStatus, Build, ClusterStatus, Layout, MemberLayout, SlotId, SlotStatus};

pub struct UpgradeOptions {
    /// Leaves older releases admissible, so that the upgrade can be reverted.
    pub keep_min_release: bool,
    /// The further losses that each array must survive meanwhile. `None` means its largest failure domain.
    pub margin: Option<u8>,
    /// The longest wait for one member to become a voter.
    pub timeout: Duration,
}

/// A member that does not answer hides no signer that matters: record format 6 refuses one that connects later.
fn check_signer_release<'a>(mut members: impl Iterator<Item = &'a SlotStatus>) -> Result<()> {
    match members.find(|member| member.report.version_5_client_count > 0) {
        Some(member) => bail!(
            "a signer of release 0.3.0 is connected to {}, and an upgraded array refuses it; replace the signer and \
             its standbys while `ramvault status` shows no shards under repair, and run `ramvault upgrade` again",
            member.get_id()
        ),
        None => Ok(()),
    }
}

/// No member can join a lost array. Its enclaves never become empty, so their other arrays keep their build too.
pub(super) fn list_unupgradable_arrays(layout: &Layout, status: &ClusterStatus) -> Vec<usize> {
    let lost_members =
        status.iter_members().filter(|member| status.arrays[member.array].state == ArrayState::Lost);
    let lost_slots = layout.expand_to_enclaves(lost_members.map(SlotStatus::get_id));
    Vec::from_iter(BTreeSet::from_iter(lost_slots.iter().map(|id| id.array)))
}

impl Cluster {
    /// Returns the number of replaced members. Running it again continues an interrupted upgrade.
    pub fn upgrade(&self, build: &Build, options: &UpgradeOptions, progress: Progress) -> Result<usize> {
        let _lock = self.hosts.lock_directory()?;
        let status = self.settle_layout()?;
        self.update_spare_addresses(&status)?;
        let (layout, certificate) = (self.get_layout(), build.certificate());
        let release = certificate.release;
        ensure!(
            status.arrays.iter().all(|array| array.state != ArrayState::Recoverable),
            "an array has too few voters; run `ramvault recover` first"
        );
        build.check_signer(&layout.get_first_array().1.genesis.release_key)?;
        check_min_release(&layout, &status, release)?;
        // Release 0.4.0 let such a signer serve in record format 6, where the new members would refuse it.
        check_signer_release(status.iter_members().filter(|member| member.report.supports_majority_seal))?;
        for (id, member) in layout.iter_members() {
            let host = self.get_current_host(&layout, id);
            ensure!(is_reachable(&status, &host), "host {host} is unreachable; see `ramvault status`");
            ensure!(
                member.certificate.release != release || member.certificate == *certificate,
                "release {release} already names the binary {}; sign this one with a higher number",
                member.certificate.measurement
            );
        }

        // A host stops a voter first only if the layout names its occupancy.
        let find_outdated_occupancy = |status: &ClusterStatus, id: SlotId| {
            let array = &status.arrays[id.array];
            array
                .find_join_segment(id.slot)
                .filter(|_| array.members[usize::from(id.slot)].release != release)
        };
        let outdated = layout.iter_members().filter(|&(id, member)| {
            let may_vacate = layout.get_leave_margin(id) <= layout.arrays[id.array].get_max_leave_margin();
            member.certificate != *certificate
                || find_outdated_occupancy(&status, id).is_some_and(|segment| {
                    member.abandoned_join_segment != Some(segment)
                        || (!may_vacate && options.margin.is_some())
                })
        });
        // A migration of the other arrays may need the new build.
        let lost_arrays = list_unupgradable_arrays(&layout, &status);
        let slots: Vec<_> =
            outdated.map(|(id, _)| id).filter(|id| !lost_arrays.contains(&id.array)).collect();
        for member in status.iter_members().filter(|member| slots.contains(&member.get_id())) {
            if !is_empty(&status, member) {
                self.plan_leave_margin(&layout, &status, member.get_id(), options.margin)?;
            }
        }
        self.directory().store_executable(build.executable())?;
        self.check_compatibility(certificate, &status)?;

        progress("uploading the build", 0, 1);
        self.hosts.distribute_build(certificate.measurement, |host| is_reachable(&status, &host.name))?;
        self.publish_layout(layout.clone(), &status);
        // Raising `min_release` cuts off any member that still runs an older build.
        let replacement = Replacement {
            slots: &slots,
            margin: options.margin,
            release: Some(release),
            timeout: options.timeout,
            is_awaited: &|member| !lost_arrays.contains(&member.array),
        };
        let result = self.replace_members(
            layout.generation,
            replacement,
            progress,
            |layout: &mut Layout, slots, status| {
                for &id in slots {
                    let member = layout.get_member_mut(id);
                    member.certificate = certificate.clone();
                    // The occupancy that an unfinished move has named stays named.
                    member.abandoned_join_segment =
                        find_outdated_occupancy(status, id).or(member.abandoned_join_segment);
                }
                Ok(())
            },
        );
        let result = result.and_then(|()| match options.keep_min_release {
            true => Ok(()),
            false => self.raise_min_release(build, &lost_arrays, options.timeout, progress),
        });
        result.and(self.restore_retired_slots())?;
        ensure!(
            lost_arrays.is_empty(),
            "arrays {lost_arrays:?} are lost or share enclaves with a lost one, so they were not upgraded and keep their min_release; all other arrays \
             run release {release}{}",
            if options.keep_min_release { "" } else { " and refuse older ones" }
        );
        Ok(slots.len())
    }

    /// A command of release 0.4.0 ignores [`Layout::min_release`]. It can raise the arrays' one while this command gives
    /// a slot an older build, which could never join, or the reverse. Each calls this last, so the later one sees both.
    fn restore_retired_slots(&self) -> Result<()> {
        let (status, base) = (self.get_status(), self.get_layout());
        let is_retired =
            |member: &MemberLayout| check_min_release(&base, &status, member.certificate.release).is_err();
        let Some((_, admitted)) = base.iter_members().find(|(_, member)| !is_retired(member)) else {
            return Ok(());
        };
        // An array that was lost during an upgrade still admits its members, and only `replace_members` may end them.
        let is_refused = |&(id, member): &(SlotId, &MemberLayout)| {
            let mut peers = status.arrays[id.array].members.iter();
            peers.any(|peer| peer.report.min_release > member.certificate.release)
        };
        let mut layout = Layout::clone(&base);
        for id in base.expand_to_enclaves(base.iter_members().filter(is_refused).map(|(id, _)| id)) {
            layout.get_member_mut(id).certificate = admitted.certificate.clone();
        }
        if layout.has_same_plan(&base) { Ok(()) } else { self.commit_layout(&base, layout, &status) }
    }

    /// It omits `lost_arrays`: their loss may be false, so their members must stay admissible.
    fn raise_min_release(
        &self,
        build: &Build,
        lost_arrays: &[usize],
        timeout: Duration,
        progress: Progress,
    ) -> Result<()> {
        let (start, release) = (Instant::now(), build.certificate().release);
        let is_pending = |array: &&ArrayStatus| {
            array
                .members
                .iter()
                .any(|member| member.report.min_release < release && !lost_arrays.contains(&member.array))
        };
        for attempt in 0.. {
            let status = self.get_status();
            let layout = self.get_layout();
            ensure!(
                layout
                    .iter_members()
                    .all(|(id, member)| member.certificate.release >= release
                        || lost_arrays.contains(&id.array)),
                CONFLICT_MESSAGE
            );
            check_signer_release(status.arrays.iter().filter(is_pending).flat_map(|array| &array.members))?;
            // The agreement orders this generation and that of a concurrent revert, so only one of them proceeds.
            if layout.min_release < Some(release) && status.arrays.iter().any(|array| is_pending(&array)) {
                let next_layout = Layout { min_release: Some(release), ..Layout::clone(&layout) };
                self.commit_generation(&layout, next_layout, &status)?;
            }
            // One proposer per array avoids competing ballots; each attempt asks the next slot.
            let pending = status.arrays.iter().filter(is_pending);
            let proposers: Vec<_> =
                pending.map(|array| array.members[attempt % array.members.len()].clone()).collect();
            progress(
                "raising min_release",
                (status.arrays.len() - proposers.len()) as u64,
                status.arrays.len() as u64,
            );
            if proposers.is_empty() {
                break;
            }
            ensure!(
                start.elapsed() < timeout,
                "{} arrays did not raise min_release to {release} within {timeout:?}; that needs an answer from every \
                 member, and no connected signer of release 0.3.0",
                proposers.len()
            );
            let order = build.min_release_order().clone();
            let send_order = move |client: &HostClient| {
                let own = proposers.iter().filter(|member| member.host == client.host.name);
                let slots = own.map(|member| member.get_id()).collect();
                client.send_request::<()>(Request::RaiseMinRelease { slots, order: order.clone() })
            };
            self.hosts.run_on_hosts(|host| is_reachable(&status, &host.name), send_order)?;
            std::thread::sleep(POLL_INTERVAL * 3);
        }
        Ok(())
    }
}
