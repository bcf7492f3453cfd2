//! The host's part in the agreement on the layout.

use std::sync::Arc;

use anyhow::{Result, ensure};

use super::Service;
use super::vote_file::VoteFile;
use crate::Layout;
use crate::agreement::{Acceptor, Phase, Vote, is_acceptor};
use crate::control::{REQUEST_TIMEOUT, Request, query_hosts};

impl Service {
    pub(super) fn get_vote_file(&self) -> VoteFile {
        VoteFile::new(&self.directory.get_host_path(&self.config.name))
    }

    /// The caller holds `change_lock`. A takeover asks every acceptor from which this host could recover a vote.
    pub(super) fn cast_vote(&self, base: Arc<Layout>, phase: Phase, is_takeover: bool) -> Result<Vote> {
        if let Some(newer) = self.get_layout().filter(|layout| layout.generation > base.generation) {
            return Ok(Vote::Decided(newer));
        }
        let generation = base.generation;
        self.accept_layout(base, None)?;
        let mut acceptor = self.acceptor.lock().clone();
        ensure!(
            (is_takeover || !acceptor.is_recovering) && acceptor.base_generation == generation,
            "the host's files were lost or restored, and it has not recovered its votes from the other hosts yet"
        );
        let proposed_layout =
            if let Phase::Accept(proposal) = &phase { Some(proposal.layout.clone()) } else { None };
        let vote = acceptor.cast_vote(phase);
        self.store_acceptor(acceptor)?;
        // Checked last, so that a concurrent key rotation either finds the proposal here or voids this vote.
        proposed_layout.iter().try_for_each(|layout| self.keyring.verify_layout(layout))?;
        Ok(vote)
    }

    /// Lets a host that may have lost its votes take part again.
    pub fn recover_votes(&self) {
        let Some(base) = self.get_layout().filter(|_| self.acceptor.lock().is_recovering) else { return };
        let clients = self.create_peer_clients(|name| is_acceptor(&base, name));
        // A vote may contain a layout.
        let results = query_hosts(clients, REQUEST_TIMEOUT, |client| {
            Ok((client.host.name.clone(), client.send_request::<Acceptor>(Request::GetVotes)?))
        });
        let peers: Vec<_> = results.into_iter().flatten().collect();
        let _guard = self.change_lock.lock();
        let mut acceptor = self.acceptor.lock().clone();
        acceptor.recover_votes(&base, &self.config.name, &peers);
        if !acceptor.is_recovering
            && let Err(error) = self.store_acceptor(acceptor)
        {
            tracing::warn!(error = format!("{error:#}"), "cannot save the recovered votes");
        }
    }

    /// The votes take effect only once they are on disk, so a host with a full disk abstains.
    fn store_acceptor(&self, acceptor: Acceptor) -> Result<()> {
        self.get_vote_file().save_acceptor(&acceptor)?;
        *self.acceptor.lock() = acceptor;
        Ok(())
    }
}
