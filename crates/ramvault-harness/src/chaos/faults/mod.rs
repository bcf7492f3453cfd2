//! The script of each fault. A script lifts its fault and returns when its arrays are healthy again.

mod majority;
mod memory;
mod restore;
mod signer;

use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use ramvault_host::SlotId;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::recorder::{Recorder, SignerProcess};
use super::schedule::{Fault, FaultKind};
use super::testbed::Testbed;
use crate::proxy::{Action, FaultRates, Parties, Rule};

/// A killed clone's `Join` may still be in a proposal, and its slot counts as down until that ends.
const JOIN_SETTLE_TIME: Duration = Duration::from_secs(1);

pub(super) struct FaultScript<'a> {
    testbed: &'a Testbed,
    recorder: &'a Recorder,
    signer: &'a Mutex<Option<SignerProcess>>,
    random: ChaCha8Rng,
    /// The slots that may go down.
    target_slots: Vec<u8>,
    other_slots: Vec<u8>,
    /// What the script chose, for the report.
    pub description: String,
}

impl<'a> FaultScript<'a> {
    pub fn new(
        testbed: &'a Testbed,
        recorder: &'a Recorder,
        signer: &'a Mutex<Option<SignerProcess>>,
        fault: &Fault,
    ) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(fault.seed);
        let array = fault.array.unwrap_or(0);
        let mut target_slots = testbed.list_slots(array);
        target_slots.shuffle(&mut random);
        let other_slots = target_slots.split_off(testbed.get_genesis(array).geometry.loss_tolerance());
        Self { testbed, recorder, signer, random, target_slots, other_slots, description: String::new() }
    }

    pub fn inject_fault(&mut self, fault: &Fault) -> Result<()> {
        let array = fault.array.unwrap_or(0);
        let groups = self.testbed.cluster().get_layout().list_groups();
        let arrays = match fault.kind {
            FaultKind::FrameFaults => return self.inject_frame_faults(),
            FaultKind::SignerCrash => return self.crash_signer(),
            FaultKind::SignerFork => return self.fork_signer(),
            FaultKind::HostFailure => groups.concat(),
            _ => self.testbed.list_group_arrays(array),
        };
        match fault.kind {
            FaultKind::Kill => self.kill_members(array)?,
            FaultKind::Pause => self.pause_members(&[array])?,
            FaultKind::Partition => self.partition_array(array),
            FaultKind::Disconnect => self.testbed.proxy().disconnect(array, Parties::ALL),
            FaultKind::DelayThenKill => self.delay_then_kill(array)?,
            FaultKind::Clone => self.clone_member(array)?,
            FaultKind::Replace => self.replace_member(array)?,
            FaultKind::CorruptShards => self.corrupt_shards(array)?,
            FaultKind::CacheLoss => self.lose_cache_members(array)?,
            FaultKind::HomeLoss => self.lose_home_members(array)?,
            FaultKind::HiddenMembers => self.hide_members(array)?,
            _ => self.fail_hosts(&Vec::from_iter(groups.iter().map(|group| group[0])))?,
        }
        for &array in &arrays {
            self.testbed.wait_until_healthy(array)?;
            self.wait_until_undamaged(array)?;
        }
        if fault.kind == FaultKind::Clone {
            // The clone competes with each process of its slot, and the loser exits.
            arrays.iter().try_for_each(|&array| self.testbed.accept_restarts(array, self.target_slots[0]))?;
        }
        Ok(())
    }

    fn sleep_randomly(&mut self, milliseconds: Range<u64>) {
        thread::sleep(Duration::from_millis(self.random.random_range(milliseconds)));
    }

    fn draw_parties(&mut self) -> (Parties, String) {
        let slot_count = self.random.random_range(0..=self.other_slots.len());
        let all_slots = [&self.target_slots[..], &self.other_slots].concat();
        let slots: Vec<u8> = all_slots.sample(&mut self.random, slot_count).copied().collect();
        let members = Parties::from_slots(slots.iter().copied());
        if slots.is_empty() || self.random.random() {
            (members.union(Parties::CLIENTS), format!("the signer and slots {slots:?}"))
        } else {
            (members, format!("slots {slots:?}"))
        }
    }

    fn kill_members(&mut self, array: usize) -> Result<()> {
        let max_interval_ms = *[1, 30, 500].choose(&mut self.random).expect("the list is not empty");
        self.description = format!("slots {:?}, up to {max_interval_ms} ms apart", self.target_slots);
        // The first target is killed twice, the second time while it joins or refills.
        for slot in self.target_slots.iter().chain(&self.target_slots[..1]).copied().collect::<Vec<_>>() {
            self.testbed.kill_members(array, &[slot])?;
            self.sleep_randomly(0..max_interval_ms);
        }
        Ok(())
    }

    fn pause_members(&mut self, arrays: &[usize]) -> Result<()> {
        self.description = format!("pause slots {:?}", self.target_slots);
        let paused: Result<Vec<_>> =
            arrays.iter().map(|&array| self.testbed.pause_members(array, &self.target_slots)).collect();
        self.sleep_randomly(200..2500);
        paused.map(drop)
    }

    fn fail_hosts(&mut self, arrays: &[usize]) -> Result<()> {
        if self.random.random_ratio(1, 3) {
            return self.pause_members(arrays);
        }
        self.description = format!("kill slots {:?}", self.target_slots);
        arrays.iter().try_for_each(|&array| self.testbed.kill_members(array, &self.target_slots))
    }

    fn partition_array(&mut self, array: usize) {
        let ((senders, sender_names), (receivers, receiver_names)) =
            (self.draw_parties(), self.draw_parties());
        let action = if self.random.random() { Action::Drop } else { Action::Hold };
        self.description = format!("{action:?} from {sender_names} to {receiver_names}");
        let rule = self.testbed.proxy().add_rule(Rule { array, senders, receivers, action });
        self.sleep_randomly(100..1500);
        self.testbed.proxy().remove_rules(&[rule]);
    }

    fn delay_then_kill(&mut self, array: usize) -> Result<()> {
        let delayed_slots = self.other_slots[..self.target_slots.len()].to_vec();
        self.description = format!("delay slots {delayed_slots:?}, kill {:?}", self.target_slots);
        let (proxy, delayed) = (self.testbed.proxy(), Parties::from_slots(delayed_slots));
        let rules = proxy.isolate(array, delayed, Action::Hold);
        self.sleep_randomly(50..1500);
        let result = self.testbed.kill_members(array, &self.target_slots);
        proxy.disconnect(array, delayed);
        proxy.remove_rules(&rules);
        result
    }

    fn clone_member(&mut self, array: usize) -> Result<()> {
        let slot = self.target_slots[0];
        let (dialers, dialer_names) = self.draw_parties();
        let killed_slots = &self.target_slots[..self.random.random_range(0..=self.target_slots.len())];
        self.description = format!("slot {slot}, shown to {dialer_names}; kill {killed_slots:?}");
        let clone = self.testbed.supervisor().start_clone(SlotId { array, slot })?;
        self.testbed.redirect_slot(array, slot, dialers, &clone);
        self.testbed.kill_members(array, killed_slots)?;
        self.sleep_randomly(200..1500);
        clone.kill();
        self.testbed.redirect_slot(array, slot, Parties::ALL, &self.testbed.get_enclave(array, slot)?);
        thread::sleep(JOIN_SETTLE_TIME);
        Ok(())
    }

    fn replace_member(&mut self, array: usize) -> Result<()> {
        let slot = self.target_slots[0];
        self.description = format!("slot {slot}");
        let (old_member, paused_process) = self.testbed.replace_member(array, slot)?;
        self.testbed.wait_until_healthy(array)?;
        // Without its peers, the old member can learn of its replacement only from the signer.
        let rules = [
            (Parties::from_slots([slot]), Parties::MEMBERS),
            (Parties::MEMBERS, Parties::from_slots([slot])),
        ]
        .map(|(senders, receivers)| Rule { array, senders, receivers, action: Action::Drop })
        .map(|rule| self.testbed.proxy().add_rule(rule));
        self.testbed.redirect_slot(array, slot, Parties::CLIENTS, &old_member);
        drop(paused_process);
        self.sleep_randomly(200..1000);
        self.testbed.proxy().remove_rules(&rules);
        self.sleep_randomly(0..200);
        old_member.kill();
        self.testbed.redirect_slot(array, slot, Parties::ALL, &self.testbed.get_enclave(array, slot)?);
        Ok(())
    }

    fn inject_frame_faults(&mut self) -> Result<()> {
        self.description = FaultRates::HEAVY.to_string();
        self.testbed.proxy().set_rates(FaultRates::HEAVY);
        self.sleep_randomly(1000..4000);
        self.testbed.proxy().set_rates(FaultRates::NONE);
        Ok(())
    }
}
