//! Loses a home together with its signer, and restores it from backups that the host has altered first.

use std::path::Path;
use std::process::Output;

use anyhow::{Context, Result, ensure};
use ramvault::{ManifestVerifyingKey, WriteRouting};
use ramvault_host::HostedMember;
use rand::RngExt;

use super::FaultScript;
use crate::chaos::PausedProcess;
use crate::chaos::backups::{BackupStore, read_state};
use crate::history::ViolationKind;
use crate::proxy::Parties;

impl FaultScript<'_> {
    /// The history's checker sees any old body that a restore lets in, and any sector that stays lost.
    pub fn restore_home(&mut self, array: usize, store: &BackupStore) -> Result<()> {
        let key = self.testbed.cluster().load_credential()?.get_manifest_key().get_verifying_key();
        let (slots, mut signer) = (self.draw_lost_slots(array), self.signer.lock());
        // Its writes go to the homes, so the backups that lack them have old copies of sectors that will be lost.
        *signer = None;
        signer
            .insert(self.recorder.start_signer_with(false, WriteRouting::AlwaysDirect)?)
            .wait_until_attached()?;
        self.sleep_randomly(300..900);
        *signer = None;
        let (backup_path, recipient_path) = (store.get_backup_path(), store.get_recipient_path());
        let mut export = self.recorder.create_command("export");
        check_output(
            &export
                .arg("--force")
                .arg("--output")
                .arg(&backup_path)
                .arg("--recipient")
                .arg(recipient_path)
                .output()?,
        )?;
        self.check_backups(store, &backup_path, key).context("the signers' backups are refused")?;

        let is_hidden = self.random.random();
        let alteration = store.alter_backups(key, &mut self.random)?;
        self.description =
            format!("{} slots {slots:?}; {alteration}", if is_hidden { "hide" } else { "kill" });
        let is_accepted = self.check_backups(store, &store.get_altered_path(), key).is_ok();
        let hidden_members = self.lose_group_members(array, &slots, is_hidden)?;
        let altered_output = self.run_restore(store, &store.get_altered_path())?;
        ensure!(
            altered_output.status.success() == is_accepted,
            "the restore of the altered backups gave {altered_output:?}"
        );
        let output = self.run_restore(store, &backup_path)?;
        for (array, slot, member) in hidden_members {
            member.kill();
            self.testbed.redirect_slot(array, slot, Parties::ALL, &self.testbed.get_enclave(array, slot)?);
        }
        check_output(&output)?;
        let [altered_count, count] =
            [&altered_output, &output].map(|output| read_count(output, "restored_count"));
        self.description += &match altered_count {
            Some(altered_count) => format!("; they restore {altered_count} sectors"),
            None => "; they are refused".to_owned(),
        };
        self.description += &format!(", and the whole ones {}", count.unwrap_or(0));
        ensure!(read_count(&output, "lost_count") == Some(0), "sectors stay lost: {output:?}");

        signer.insert(self.recorder.start_signer()?).wait_until_attached()?;
        for array in self.testbed.list_group_arrays(array) {
            self.testbed.wait_until_healthy(array)?;
            self.wait_until_undamaged(array)?;
        }
        Ok(())
    }

    /// Fails if the backups are refused. Accepted ones must be a state that the volume had.
    fn check_backups(&self, store: &BackupStore, path: &Path, key: ManifestVerifyingKey) -> Result<()> {
        let reader = store.open_reader(path, key)?;
        reader.verify_parts(drop)?;
        let state =
            read_state(&reader, self.recorder.get_run_id(), self.testbed.cluster().get_layout().capacity);
        let (version, mut ledger) =
            (reader.get_chain().get_newest().manifest.version, self.recorder.lock_ledger());
        let writes = ledger.committed_writes.as_ref().context("the run records no writes")?;
        if let Err(error) = state.and_then(|state| writes.check_state(&state, version)) {
            ledger.checker.add_violation(ViolationKind::WrongBackup, None, format!("{error:#}"));
        }
        Ok(())
    }

    /// Recovers the arrays of a group without `slots`. Returns the hidden members, which run again. Clients are led to as
    /// many of them as an array tolerates.
    fn lose_group_members(
        &self,
        array: usize,
        slots: &[u8],
        is_hidden: bool,
    ) -> Result<Vec<(usize, u8, HostedMember)>> {
        let (arrays, mut hidden_members, mut paused_processes) =
            (self.testbed.list_group_arrays(array), Vec::new(), Vec::new());
        if is_hidden {
            paused_processes = self.testbed.pause_members(array, slots)?;
            for &slot in slots {
                let (member, paused_process) = self.testbed.replace_member(array, slot)?;
                hidden_members.push((array, slot, member));
                paused_processes.push(paused_process);
            }
        } else {
            self.kill_together(array, slots)?;
        }
        let result = arrays.iter().try_for_each(|&array| self.recover_array(array));
        paused_processes.iter().try_for_each(PausedProcess::check_still_paused).and(result)?;
        arrays.iter().try_for_each(|&array| self.testbed.wait_until_healthy(array).map(drop))?;
        for (array, slot, member) in hidden_members.iter().take(self.target_slots.len()) {
            self.testbed.redirect_slot(*array, *slot, Parties::CLIENTS, member);
        }
        drop(paused_processes);
        Ok(hidden_members)
    }

    fn run_restore(&self, store: &BackupStore, path: &Path) -> Result<Output> {
        let mut command = self.recorder.create_command("restore");
        Ok(command
            .arg(path)
            .args(["--force", "--json", "--identity"])
            .arg(store.get_identity_path())
            .output()?)
    }
}

fn check_output(output: &Output) -> Result<()> {
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

fn read_count(output: &Output, field: &str) -> Option<u64> {
    serde_json::from_slice::<serde_json::Value>(&output.stdout).ok()?[field].as_u64()
}
