//! Rolling replacement of members, which `move` and `upgrade` share.

use std::collections::BTreeSet;
use std::fs::File;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use super::{Cluster, POLL_INTERVAL, Progress, check_crash_loop, is_reachable};
use crate::files::try_lock_file;
use crate::{ArrayStatus, Layout, SlotId};

/// Returns a slot of `pending` whose restart leaves all other members of `array` voting.
///
/// The slot itself need not be a voter, so that a build that cannot start can be replaced again.
fn select_slot(array: &ArrayStatus, pending: &BTreeSet<SlotId>) -> Option<SlotId> {
    let voter_count = array.count_voters();
    let members = array.members.iter();
    let mut safe =
        members.filter(|member| voter_count - usize::from(member.is_voter()) + 1 == array.members.len());
    safe.find(|member| pending.contains(&member.get_id())).map(|member| member.get_id())
}

impl Cluster {
    /// Excludes other commands that change the layout from this directory.
    pub(super) fn lock_layout(&self) -> Result<File> {
        let path = self.directory().path().join("lock");
        try_lock_file(&path)?.with_context(|| format!("another `move` or `upgrade` holds {}", path.display()))
    }

    /// Applies `change` to each of `slots`, one per array at a time, and returns when all are voters again.
    /// Arrays advance independently. It fails if no member advances for `timeout`.
    pub(super) fn replace_members(
        &self,
        slots: &[SlotId],
        timeout: Duration,
        progress: Progress,
        mut change: impl FnMut(&mut Layout, SlotId) -> Result<()>,
    ) -> Result<()> {
        let mut pending: BTreeSet<_> = slots.iter().copied().collect();
        let mut last_change = Instant::now();
        let mut generation = self.get_layout().generation;
        loop {
            // Hosts acknowledge a layout only after the replaced processes have exited, so this
            // status cannot count one of them.
            let status = self.get_status();
            let mut layout = Layout::clone(&self.get_layout());
            ensure!(layout.generation == generation, "another command changed the layout");
            if pending.is_empty() && status.is_healthy() {
                return Ok(());
            }
            progress("replacing members", (slots.len() - pending.len()) as u64, slots.len() as u64);
            // A host that missed a layout would later restart its slot on top of the next one.
            let can_publish = status.iter_members().all(|member| is_reachable(&status, &member.host));
            let arrays = status.arrays.iter().filter(|_| can_publish);
            let selected: Vec<_> = arrays.filter_map(|array| select_slot(array, &pending)).collect();
            if selected.is_empty() {
                status.iter_members().try_for_each(check_crash_loop)?;
                let blocker = status.iter_members().find(|member| !member.is_voter());
                if let Some(blocker) = blocker.filter(|_| last_change.elapsed() >= timeout) {
                    bail!(
                        "stopped with {} members left to replace, because {} on host {} is not a voter after \
                         {timeout:?}; run the command again to continue",
                        pending.len(),
                        blocker.get_id(),
                        blocker.host
                    );
                }
                std::thread::sleep(POLL_INTERVAL);
                continue;
            }
            for id in selected {
                change(&mut layout, id)?;
                pending.remove(&id);
            }
            self.commit_layout(layout, &status)?;
            generation += 1;
            last_change = Instant::now();
        }
    }
}
