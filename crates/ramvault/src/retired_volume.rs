//! Reads the sectors of a retired volume, whose successor may be lost.

use std::time::Duration;

use ramvault_protocol::migration::{Environment, Side};
use ramvault_protocol::volume::{ArraySurvey, AttachCondition};

use crate::migration::Volumes;
use crate::{Addresses, Credential, Error, InvalidArgument, Lifecycle, Options, Snapshot, Volume};

/// An attachment that can only take snapshots. They have the state at the retirement, and lack every write to the
/// successor, so import them only as [unverified](crate::restore_volume).
#[derive(Debug)]
pub struct RetiredVolume(pub(crate) Volume);

impl RetiredVolume {
    /// Fences no signer, but can interrupt a migration from this volume, which a repetition continues.
    ///
    /// It fails with [`InvalidArgument::InactiveVolume`] and the actual lifecycle, unless the volume is retired.
    pub async fn attach(
        credential: &Credential,
        addresses: &Addresses,
        options: Options,
    ) -> Result<Self, Error> {
        let volume = Self::attach_if_permitted(credential, addresses, options, true).await?;
        Ok(volume.expect("may_fence_owner is true"))
    }

    /// Without `may_fence_owner`, it returns `None` while a migration or an export is connected.
    pub(crate) async fn attach_if_permitted(
        credential: &Credential,
        addresses: &Addresses,
        options: Options,
        may_fence_owner: bool,
    ) -> Result<Option<Self>, Error> {
        let volumes = Volumes {
            source: None,
            target: (credential, addresses),
            options,
            drivers: Default::default(),
            backup_state: Default::default(),
            report_progress: &|_, _, _| (),
        };
        let arrays = volumes.probe(Side::Target).await?;
        let ArraySurvey { lifecycle, is_owner_connected, .. } =
            arrays.last().expect("the cache array is last").clone()?;
        if !matches!(lifecycle, Lifecycle::Retired { .. }) {
            return Err(Error::InvalidArgument(InvalidArgument::InactiveVolume { lifecycle }));
        }
        if is_owner_connected && !may_fence_owner {
            return Ok(None);
        }
        let condition = AttachCondition {
            epoch: arrays.iter().flatten().map(|array| array.epoch).fold(0, u32::max).saturating_add(1),
            lifecycles: arrays.iter().map(|array| Some(array.as_ref().ok()?.lifecycle)).collect(),
        };
        Ok(Some(Self(volumes.attach(Side::Target, condition).await?.0)))
    }

    /// See [`Volume::snapshot`].
    pub async fn snapshot(&self) -> Result<Snapshot, Error> {
        self.0.snapshot().await
    }

    /// Ends the attachment.
    pub async fn close(&self) -> Result<(), Error> {
        // It has acknowledged no write, so it has no only copy to wait with.
        self.0.force_close(Duration::MAX).await.map(drop)
    }
}
