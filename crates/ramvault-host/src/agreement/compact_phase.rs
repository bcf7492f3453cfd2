//! A phase for an acceptor that already has its base, so that a vote costs only what the proposal changes.

use std::sync::Arc;

use anyhow::{Result, ensure};
use ramvault_channel::Signature;
use serde::{Deserialize, Serialize};

use super::{Ballot, Phase, Proposal};
use crate::control::Keyring;
use crate::layout::LayoutChange;
use crate::{Layout, ValueSignature};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CompactPhase {
    /// It identifies the base.
    base_signature: Signature,
    ballot: Ballot,
    /// Set for `Phase::Accept`.
    change: Option<Arc<LayoutChange>>,
}

fn get_signature(layout: &Layout) -> Option<Signature> {
    layout.signature.as_ref().map(ValueSignature::get_signature)
}

impl CompactPhase {
    /// Returns `None` unless `base` and any proposal are signed.
    pub fn new(base: &Layout, phase: &Phase) -> Option<Self> {
        let (ballot, change) = match phase {
            Phase::Prepare(ballot) => (*ballot, None),
            Phase::Accept(Proposal { ballot, layout }) => {
                (*ballot, Some(Arc::new(LayoutChange::new(base, layout)?)))
            }
        };
        Some(Self { base_signature: get_signature(base)?, ballot, change })
    }

    /// Fails unless `base` is the one that [`Self::new`] got.
    pub fn restore_phase(self, base: &Layout, keyring: &Keyring) -> Result<Phase> {
        let Self { base_signature, ballot, change } = self;
        ensure!(
            get_signature(base) == Some(base_signature),
            "the vote is not for the host's layout generation {}",
            base.generation
        );
        let Some(change) = change else { return Ok(Phase::Prepare(ballot)) };
        let layout = Arc::new(Arc::unwrap_or_clone(change).apply_to(base, keyring)?);
        Ok(Phase::Accept(Proposal { ballot, layout }))
    }
}
