//! Crashes and forks of the signer.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;

use super::FaultScript;
use super::majority::MAX_SECTORS_IN_MEMORY;
use crate::chaos::PausedProcess;
use crate::proxy::{Action, Parties, Rule};

impl FaultScript<'_> {
    pub(super) fn crash_signer(&mut self) -> Result<()> {
        let mut signer = self.signer.lock();
        let mut rules = Vec::new();
        if self.random.random_ratio(2, 3) {
            // One member more than the targets can confirm a read, and is too few to keep a write.
            self.description = "its last writes reach too few members; ".to_owned();
            let receivers = Parties::from_slots(self.other_slots[1..].iter().copied());
            let create_rule =
                |array| Rule { array, senders: Parties::CLIENTS, receivers, action: Action::Drop };
            let arrays = 0..self.testbed.cluster().get_layout().arrays.len();
            // The cache array is last, and is partitioned while the homes still answer reads.
            for (index, array) in arrays.rev().enumerate() {
                rules.push(self.testbed.proxy().add_rule(create_rule(array)));
                if index == 0 {
                    self.sleep_randomly(50..300);
                }
            }
        }
        *signer = None;
        self.testbed.proxy().blackhole_clients();
        self.testbed.proxy().remove_rules(&rules);
        let mut keeps_volume = false;
        match self.random.random_range(0..3) {
            0 => {
                self.description += "the successor is killed during its attach";
                let _successor = self.recorder.start_signer()?;
                self.sleep_randomly(5..200);
            }
            1 => {
                self.description += "no successor until the members may resolve the orphans";
                self.sleep_randomly(900..1300);
            }
            _ => {
                self.description += "the successor starts at once, and loads a small volume";
                keeps_volume = self.recorder.sector_count() <= MAX_SECTORS_IN_MEMORY;
            }
        }
        signer.insert(self.recorder.start_signer_with_memory(keeps_volume)?).wait_until_attached()
    }

    pub(super) fn fork_signer(&mut self) -> Result<()> {
        let mut signer = self.signer.lock();
        let old_signer = signer.take();
        // Reading these before and after the attach tests answers from the old signer's memory. Its hot
        // sectors soon wait for writes that cannot commit.
        let probes = self.draw_probes();
        let send_probes =
            || old_signer.iter().for_each(|old| self.recorder.send_operations(old, probes.into_iter()));
        send_probes();
        thread::sleep(Duration::from_millis(50));
        let paused_signer = old_signer.as_ref().filter(|_| self.random.random());
        let paused_process = paused_signer.map(|signer| PausedProcess::pause(signer.pid())).transpose()?;
        let old_state = if paused_process.is_some() { "paused" } else { "running" };
        self.description = format!("the old signer is {old_state} during the attach");
        if self.random.random_ratio(2, 3) {
            // Otherwise the members tell it at once that it is fenced.
            self.description += ", and partitioned from the members";
            self.testbed.proxy().blackhole_clients();
        }
        signer.insert(self.recorder.start_signer()?).wait_until_attached()?;
        send_probes();
        self.sleep_randomly(0..100);
        drop(paused_process);
        // Both signers get operations until `old_signer` is dropped.
        self.sleep_randomly(50..400);
        Ok(())
    }
}
