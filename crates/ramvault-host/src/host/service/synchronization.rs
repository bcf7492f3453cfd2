//! Keeps a host's layout equal to the cluster's newest, without an operator's command.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail, ensure};

use super::Service;
use super::creation::Creation;
use crate::agreement::Acceptor;
use crate::control::{HostClient, REQUEST_TIMEOUT, generate_random_id};
use crate::files::save_json_with_checksum;
use crate::layout::LayoutChange;
use crate::{Deployment, HostConfig, Layout};

pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// Hosts asked per round, so that the cost of a round does not grow with the cluster.
const PEERS_PER_ROUND: usize = 3;
/// Hosts asked at a daemon's start.
pub(super) const MAX_SAMPLE_SIZE: usize = 32;

impl Service {
    /// A file that is damaged, or was restored from another volume, counts as missing. The other hosts have copies.
    fn load_saved_layout(&self, path: &Path) -> Option<Arc<Layout>> {
        let result = path.exists().then(|| Layout::load(path))?;
        let result = result.and_then(|layout| self.check_running_volume(&layout).map(|()| Arc::new(layout)));
        result
            .inspect_err(|error| tracing::error!(error = format!("{error:#}"), "the saved layout is ignored"))
            .ok()
    }

    fn check_running_volume(&self, layout: &Layout) -> Result<()> {
        ensure!(
            !self.supervisor.collect_volume_evidence().contradicts_layout(layout),
            "the host runs members of another volume than {}",
            layout.volume_id
        );
        Ok(())
    }

    /// Starts the slots of the state file, except those that have moved while this host was down.
    /// Without the file, it takes the layout from the other hosts.
    pub fn resume_slots(&self) -> Result<()> {
        let saved = self.load_saved_layout(&self.directory.get_host_state_path(&self.config.name));
        if saved.is_some() {
            *self.acceptor.lock() = self.get_vote_file().load_acceptor();
        }
        let saved = saved.or_else(|| {
            self.deployment.local.then(|| self.load_saved_layout(&self.directory.get_layout_path()))?
        });
        let newest = self.fetch_newer_layout(saved.as_deref(), MAX_SAMPLE_SIZE, PEER_TIMEOUT).or(saved);
        let _guard = self.change_lock.lock();
        self.is_layout_unconfirmed.store(newest.is_some(), Relaxed);
        self.resume_drain()?;
        self.load_drained_peers();
        newest.into_iter().for_each(|layout| self.apply_layout(layout));
        Ok(())
    }

    /// Lets voters leave once half of the hosts that it asks have no newer layout than the one that this daemon resumed.
    pub fn confirm_resumed_layout(&self) {
        if self.is_layout_unconfirmed.load(Relaxed)
            && let Some(layout) = self.get_layout()
            && self.confirm_layout(&layout)
        {
            let _guard = self.change_lock.lock();
            self.is_layout_unconfirmed.store(false, Relaxed);
            self.get_layout().inspect(|layout| self.apply_activations(layout));
        }
    }

    /// Gives every member a margin that no array has, while `is_layout_unconfirmed` is set.
    pub(super) fn withhold_unconfirmed_leaves(&self, layout: &mut Layout) {
        if self.is_layout_unconfirmed.load(Relaxed) {
            let members = layout.arrays.iter_mut().flat_map(|array| &mut array.members);
            members.for_each(|member| member.leave_margin = Some(ramvault_protocol::UNATTAINABLE_MARGIN));
        }
    }

    /// Catches up with changes that this host missed behind a partition. A slow link can make it take minutes.
    pub fn synchronize_layout(&self) {
        self.catch_up();
        self.recover_votes();
    }

    /// Ends what has expired, and retries what a fault interrupted. It waits for no other host.
    pub fn refresh_local_state(&self) {
        self.refresh_reservations();
        let _guard = self.change_lock.lock();
        self.expire_drain();
        if let Err(error) = self.restore_drain_file() {
            tracing::error!(error = format!("{error:#}"), "cannot save the drain");
        }
        if self.is_layout_unsaved.load(Relaxed) {
            self.save_layout();
        }
    }

    /// Reads `hosts.toml` again, so that a new host needs no restart here. It parses only a changed file, because
    /// every host calls this every few seconds, and the file lists all hosts.
    pub(super) fn load_deployment(&self) -> Arc<Deployment> {
        let text = std::fs::read_to_string(self.directory.get_deployment_path()).unwrap_or_default();
        let mut parsed = self.parsed_deployment.lock();
        parsed.take_if(|(previous, _)| *previous != text);
        let parse_text = || {
            let deployment = Deployment::parse(&text).unwrap_or_else(|_| self.deployment.clone());
            (text, Arc::new(deployment))
        };
        parsed.get_or_insert_with(parse_text).1.clone()
    }

    pub(super) fn create_client(&self, host: &HostConfig) -> HostClient {
        let volume_id = self.get_layout().map(|layout| layout.volume_id);
        HostClient { host: host.clone(), keyring: self.keyring.clone(), volume_id }
    }

    /// Returns a client for each other host whose name `is_selected` accepts.
    pub fn create_peer_clients(&self, is_selected: impl Fn(&str) -> bool) -> Vec<HostClient> {
        self.load_deployment()
            .hosts
            .iter()
            .filter(|host| host.name != self.config.name && is_selected(&host.name))
            .map(|host| self.create_client(host))
            .collect()
    }

    /// Returns clients for the other hosts that `is_required` accepts, and for random ones up to a total of
    /// `sample_size`. Also returns the number of other hosts.
    pub(super) fn sample_peer_clients(
        &self,
        sample_size: usize,
        is_required: impl Fn(&str) -> bool,
    ) -> (Vec<HostClient>, usize) {
        let deployment = self.load_deployment();
        let peers = deployment.hosts.iter().filter(|host| host.name != self.config.name);
        let (mut sample, mut others): (Vec<_>, Vec<_>) = peers.partition(|host| is_required(&host.name));
        while sample.len() < sample_size && !others.is_empty() {
            sample.push(others.swap_remove(generate_random_id() as usize % others.len()));
        }
        (sample.iter().map(|host| self.create_client(host)).collect(), sample.len() + others.len())
    }

    /// Takes a layout from an operator's command. The caller holds `change_lock`.
    pub(super) fn accept_layout(&self, layout: Arc<Layout>, creation_id: Option<u64>) -> Result<()> {
        layout.validate()?;
        match self.get_layout() {
            Some(current) if !layout.has_same_deployment(&current) => bail!(
                "layout generation {} has other arrays than the host's, so layout.json or the host's state.json is \
                 damaged",
                layout.generation
            ),
            Some(current) if layout.is_newer_than(&current) => {}
            // Applying it again would release the ports that a `move` has reserved.
            Some(current) if layout.generation == current.generation && layout.has_same_members(&current) => {
                return Ok(());
            }
            Some(current) => bail!(
                "layout generation {} does not follow the host's generation {}; another command changed it",
                layout.generation,
                current.generation
            ),
            None => {
                self.erased_volumes.lock().check_not_erased(layout.volume_id)?;
                self.creation.lock().check_claim(creation_id)?;
                self.check_running_volume(&layout)?;
                if creation_id.is_some() {
                    self.resolve_drain(Some(false));
                }
                *self.acceptor.lock() =
                    if creation_id.is_some() { Acceptor::default() } else { Acceptor::new_recovering() };
            }
        }
        self.apply_layout(layout);
        Ok(())
    }

    /// The caller holds `change_lock`.
    fn apply_layout(&self, layout: Arc<Layout>) {
        self.keyring.set_host_keys(&layout.host_keys);
        self.check_drain(&layout);
        self.acceptor.lock().advance_generation(layout.generation);
        *self.creation.lock() = Creation::default();
        self.apply_plan(&layout);
        self.reserve_memory(&layout);
        tracing::info!(generation = layout.generation, "layout applied");
        let base = self.get_layout();
        *self.layout_change.lock() =
            base.as_ref().and_then(|base| LayoutChange::new(base, &layout)).map(Arc::new);
        let is_affected = base.is_none_or(|base| layout.affects_host(&base, &self.config.name));
        *self.layout.lock() = Some(layout);
        self.is_bootstrapping.store(false, Relaxed);
        // Saving costs more than all the rest. `refresh_local_state` does it once for several generations.
        if is_affected { self.save_layout() } else { self.is_layout_unsaved.store(true, Relaxed) }
    }

    /// A failure is no error: a host that restarts with an older layout ends no voter without permission.
    fn save_layout(&self) {
        let Some(layout) = self.get_layout() else { return };
        let acceptor = self.acceptor.lock().clone();
        // The votes go first, so that the state file never stands beside those of an erased volume.
        let result = self.get_vote_file().save_acceptor(&acceptor).and_then(|()| {
            save_json_with_checksum(&self.directory.get_host_state_path(&self.config.name), &layout, 0o600)
        });
        self.is_layout_unsaved.store(result.is_err(), Relaxed);
        if let Err(error) = result {
            tracing::error!(error = format!("{error:#}"), "cannot save the layout");
        }
    }

    fn is_awaiting_volume(&self) -> bool {
        self.is_bootstrapping.load(Relaxed) || self.creation.lock().initial_member_owner.is_some()
    }

    fn catch_up(&self) {
        let current = self.get_layout();
        let sample_size = match &current {
            // A running `create` sends the layout itself.
            None if !self.is_awaiting_volume() || self.creation.lock().check_claim(None).is_err() => return,
            // Only the answers of all hosts show that there is no volume.
            None if self.deployment.hosts.len() <= MAX_SAMPLE_SIZE => MAX_SAMPLE_SIZE,
            // The controllers may all have missed a generation.
            Some(_) if self.read_agent(|agent| agent.is_plan_confirmed(self.sessions.get_time())) => 1,
            _ => PEERS_PER_ROUND,
        };
        let Some(newer) = self.fetch_newer_layout(current.as_deref(), sample_size, REQUEST_TIMEOUT) else {
            return;
        };
        let _guard = self.change_lock.lock();
        // An erased host must not take the volume back from one that `down` has yet to reach.
        let is_erased = self.erased_volumes.lock().is_recently_erased(newer.volume_id);
        match (current, self.get_layout()) {
            (Some(current), Some(layout)) if Arc::ptr_eq(&current, &layout) => self.apply_layout(newer),
            (None, None) if self.is_awaiting_volume() && !is_erased => {
                *self.acceptor.lock() = Acceptor::new_recovering();
                self.apply_layout(newer);
            }
            _ => {}
        }
    }

    /// Applies any layout newer than `current` that a sample of the hosts has. Returns whether there is none, and at
    /// least half of the sample have said so.
    fn confirm_layout(&self, current: &Arc<Layout>) -> bool {
        let answers = self.query_newer_layout(Some(current), MAX_SAMPLE_SIZE, PEER_TIMEOUT);
        let Some(newer) = answers.newer_layout else {
            return 2 * answers.without_newer_count >= answers.asked_count;
        };
        let _guard = self.change_lock.lock();
        if self.get_layout().is_some_and(|layout| Arc::ptr_eq(current, &layout)) {
            self.apply_layout(newer);
        }
        false
    }

    fn fetch_newer_layout(
        &self,
        current: Option<&Layout>,
        sample_size: usize,
        timeout: Duration,
    ) -> Option<Arc<Layout>> {
        let answers = self.query_newer_layout(current, sample_size, timeout);
        if answers.without_newer_count == answers.peer_count {
            self.is_bootstrapping.store(false, Relaxed);
        }
        answers.newer_layout
    }
}
