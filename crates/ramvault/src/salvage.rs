//! Reads the sectors that still decode after the loss of the cache array, or of a line without a header.

use std::time::Duration;

use ramvault_protocol::migration::{Environment, Side};
use ramvault_protocol::volume::{AttachCondition, VolumeState};

use crate::migration::Volumes;
use crate::{Addresses, Credential, Error, InvalidArgument, Lifecycle, Options, Snapshot, Volume};

/// An attachment that can only take snapshots. A lost line may have had a newer value of any sector, so import them only
/// as [unverified](crate::restore_volume).
#[derive(Debug)]
pub struct SalvageVolume(Volume);

impl SalvageVolume {
    /// Fences the signer. It fails with [`Error::Unavailable`] while the cache array neither answers nor is known to be
    /// lost, because its lines may then return. `is_cache_dead` is the operator's declaration that they will not, for
    /// machines that stay off.
    pub async fn attach(
        credential: &Credential,
        addresses: &Addresses,
        options: Options,
        is_cache_dead: bool,
    ) -> Result<Self, Error> {
        let volumes = Volumes {
            source: None,
            target: (credential, addresses),
            options,
            drivers: Default::default(),
            backup_state: Default::default(),
            report_progress: &|_, _, _| (),
        };
        let arrays = volumes.probe(Side::Target).await?;
        let mut surveys = arrays.iter().flatten();
        let may_skip_cache = |error: &Error| match error {
            Error::Unavailable { .. } => is_cache_dead,
            error => matches!(error, Error::Lost { .. }),
        };
        if let Err(error) = arrays.last().expect("the cache array is last")
            && (!may_skip_cache(error) || surveys.clone().next().is_none())
        {
            return Err(error.clone());
        }
        let epoch = surveys.clone().map(|array| array.epoch).fold(0, u32::max).saturating_add(1);
        if let Some(array) = surveys.find(|array| matches!(array.lifecycle, Lifecycle::Importing { .. })) {
            return Err(Error::InvalidArgument(InvalidArgument::InactiveVolume {
                lifecycle: array.lifecycle,
            }));
        }
        let lifecycles = arrays.iter().map(|array| Some(array.as_ref().ok()?.lifecycle)).collect();
        let condition = AttachCondition { epoch, lifecycles };
        let create_state = |layout, config, now| VolumeState::for_salvage(layout, config, condition, now);
        Ok(Self(Volume::attach_with_state(credential, addresses, &volumes.options, create_state).await?))
    }

    /// See [`Volume::snapshot`].
    pub async fn snapshot(&self) -> Result<Snapshot, Error> {
        self.0.snapshot().await
    }

    /// See [`Volume::snapshot_partial`].
    pub async fn snapshot_partial(&self) -> Result<Snapshot, Error> {
        self.0.snapshot_partial().await
    }

    /// Ends the attachment, and waits for no array that lacks a quorum.
    pub async fn close(&self) -> Result<(), Error> {
        self.0.force_close(Duration::MAX).await.map(drop)
    }
}
