//! Losses that leave only a majority of an array. Each script keeps a copy of every sector, so none may be lost.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;

use super::FaultScript;
use crate::chaos::PausedProcess;
use crate::chaos::testbed::{RECOVERY_TIMEOUT, describe_members, retry_until_ok};
use crate::history::Operation;
use crate::proxy::{Action, Parties, Rule};

/// A signer with `keep_volume_in_memory` needs 4 KiB for each sector.
pub(super) const MAX_SECTORS_IN_MEMORY: u64 = 262_144;

impl FaultScript<'_> {
    /// Returns more than `loss_tolerance` slots, and fewer than half.
    pub(super) fn draw_lost_slots(&mut self, array: usize) -> Vec<u8> {
        let geometry = self.testbed.get_genesis(array).geometry;
        let extra_count = self.random.random_range(1..=geometry.read_quorum() - geometry.majority_quorum());
        [&self.target_slots[..], &self.other_slots[..extra_count]].concat()
    }

    /// Does what `ramvault recover --array` does.
    pub(super) fn recover_array(&self, array: usize) -> Result<()> {
        let plan = retry_until_ok(RECOVERY_TIMEOUT, || {
            let (plan, refusals) = self.testbed.cluster().plan_recovery(Some(array))?;
            let describe_array =
                || self.testbed.list_statuses(array).map(|statuses| describe_members(&statuses));
            ensure!(
                plan.arrays.contains_key(&array),
                "array {array} is not recoverable: {refusals:?}{}",
                describe_array().unwrap_or_default()
            );
            Ok(plan)
        })?;
        self.testbed.cluster().recover_arrays(&plan, RECOVERY_TIMEOUT, &|_, _, _| {}).map(drop)
    }

    pub(super) fn lose_cache_members(&mut self, array: usize) -> Result<()> {
        let slots = self.draw_lost_slots(array);
        // The newest lines then lack shards, so the signer must restore them.
        let delayed_slots = &self.other_slots[self.other_slots.len() - self.random.random_range(0..=3)..];
        self.description = format!("delay slots {delayed_slots:?}, kill {slots:?}");
        let (proxy, delayed) = (self.testbed.proxy(), Parties::from_slots(delayed_slots.iter().copied()));
        let rules = proxy.isolate(array, delayed, Action::Drop);
        self.sleep_randomly(50..500);
        let result = self.kill_together(array, &slots);
        proxy.remove_rules(&rules);
        result
    }

    /// The pause keeps the first slots from being refilled before the last ones die.
    pub(super) fn kill_together(&self, array: usize, slots: &[u8]) -> Result<()> {
        // SIGCONT must not follow, because the supervisor reaps the killed processes.
        std::mem::forget(self.testbed.pause_members(array, slots)?);
        self.testbed.kill_members(array, slots)
    }

    pub(super) fn lose_home_members(&mut self, array: usize) -> Result<()> {
        let sector_count = self.recorder.sector_count();
        if sector_count > MAX_SECTORS_IN_MEMORY {
            self.description = format!("skipped, because sector_count exceeds {MAX_SECTORS_IN_MEMORY}");
            return Ok(());
        }
        let (slots, mut signer) = (self.draw_lost_slots(array), self.signer.lock());
        self.description = format!("kill slots {slots:?}");
        *signer = None;
        let memory_signer = signer.insert(self.recorder.start_signer_with_memory(true)?);
        memory_signer.wait_until_attached()?;
        self.recorder.read_all_sectors(memory_signer)?;
        self.kill_together(array, &slots)?;
        let arrays = self.testbed.list_group_arrays(array);
        arrays.iter().try_for_each(|&array| self.recover_array(array))?;
        for array in arrays {
            self.testbed.wait_until_healthy(array)?;
            self.wait_until_undamaged(array)?;
        }
        *signer = None;
        signer.insert(self.recorder.start_signer()?).wait_until_attached()
    }

    /// The host pretends the losses, and later shows the old signer only the members that it has kept.
    pub(super) fn hide_members(&mut self, array: usize) -> Result<()> {
        let (slots, mut signer) = (self.draw_lost_slots(array), self.signer.lock());
        self.description = format!("slots {slots:?}");
        let old_signer = signer.take().context("no signer runs")?;
        let probes = self.draw_probes();
        self.recorder.send_operations(&old_signer, probes.into_iter());
        thread::sleep(Duration::from_millis(50));
        let mut paused_processes = vec![PausedProcess::pause(old_signer.pid())?];
        self.wait_until_applied(array)?;
        paused_processes.extend(self.testbed.pause_members(array, &slots)?);
        let old_members: Vec<_> =
            slots.iter().map(|&slot| self.testbed.replace_member(array, slot)).collect::<Result<_>>()?;
        let result = self.recover_array(array);
        paused_processes.iter().try_for_each(PausedProcess::check_still_paused).and(result)?;
        self.testbed.wait_until_healthy(array)?;
        signer.insert(self.recorder.start_signer()?).wait_until_attached()?;
        self.sleep_randomly(100..400);

        let (proxy, hidden) = (self.testbed.proxy(), Parties::from_slots(slots.iter().copied()));
        let visible = Parties::MEMBERS.difference(hidden);
        let rules = [(Parties::MEMBERS, Parties::MEMBERS), (visible, Parties::CLIENTS)].map(
            |(senders, receivers)| proxy.add_rule(Rule { array, senders, receivers, action: Action::Drop }),
        );
        // It would tell the hidden members of their replacement.
        let paused_successor =
            signer.as_ref().map(|signer| PausedProcess::pause(signer.pid())).transpose()?;
        for (&slot, (old_member, _)) in slots.iter().zip(&old_members) {
            self.testbed.redirect_slot(array, slot, Parties::CLIENTS, old_member);
        }
        drop(paused_processes);
        self.recorder.send_operations(&old_signer, probes.into_iter());
        self.sleep_randomly(1000..2000);
        let has_owner = |(member, _): &&(ramvault_host::HostedMember, _)| {
            member.get_status(Duration::from_secs(1)).is_some_and(|status| status.is_owner_connected)
        };
        self.description +=
            &format!("; {} served the old signer", old_members.iter().filter(has_owner).count());
        drop((old_signer, paused_successor));
        for (&slot, (old_member, paused_process)) in slots.iter().zip(old_members) {
            drop(paused_process);
            old_member.kill();
            self.testbed.redirect_slot(array, slot, Parties::ALL, &self.testbed.get_enclave(array, slot)?);
        }
        proxy.remove_rules(&rules);
        Ok(())
    }

    /// Waits until every member holds every write, so that a majority of a cache array decodes them.
    fn wait_until_applied(&self, array: usize) -> Result<()> {
        // The old signer's sessions must not queue the later records for it.
        self.testbed.proxy().blackhole_clients();
        retry_until_ok(RECOVERY_TIMEOUT, || {
            let statuses = self.testbed.list_statuses(array)?;
            let commit = statuses[0].member.commit;
            let is_applied = statuses.iter().map(|status| &status.member).all(|member| {
                member.provisional_count == 0 && (member.commit, member.stable) == (commit, commit)
            });
            ensure!(is_applied, "array {array} has unstable writes:{}", describe_members(&statuses));
            Ok(())
        })
    }

    pub(super) fn draw_probes(&mut self) -> [Operation; 16] {
        let sector_count = self.recorder.sector_count();
        [(); 16].map(|()| Operation::Read { sector: self.random.random_range(0..sector_count) })
    }
}
