//! Provisioning: gives each pair of volumes a channel. Sector `p` of a volume is its channel to partition `p`.
//! Its own partition's sector holds its first volume id, which identifies it after a migration too.
//!
//! The keys and the partition numbers are stored in the volumes, where the host cannot change them.

use anyhow::{Context, bail, ensure};
use ramvault::{
    Addresses, Credential, Error, InvalidArgument, Lifecycle, Sector, SectorState, Version, Volume, VolumeId,
};

use crate::channel::Channel;
use crate::wallet::{encode_sector, generate_key};

const IDENTITY_TAG: [u8; 8] = *b"volume/1";

struct Partition {
    number: u64,
    volume_id: VolumeId,
    /// The id that this volume, or the one that was migrated to it, had when it was first linked.
    first_volume_id: VolumeId,
    volume: Volume,
}

/// Makes the volume at index `p` partition `p`. A repeat finishes an interrupted call, or adds partitions.
///
/// A retired volume takes no index, and must precede its successor. That identifies a successor without an identity.
pub async fn link_volumes(volumes: &[(Credential, Addresses)]) -> anyhow::Result<()> {
    let mut partitions: Vec<Partition> = Vec::new();
    // The id of the first retired volume since the last partition, and the successor of the last one.
    let mut retirement: Option<(VolumeId, VolumeId)> = None;
    for (credential, addresses) in volumes {
        let number = partitions.len() as u64;
        let volume_id = credential.compute_volume_id();
        ensure!(
            partitions.iter().all(|other| other.volume_id != volume_id),
            "volume {volume_id} is listed twice"
        );
        let (original_id, expected_id) = retirement.take().unwrap_or((volume_id, volume_id));
        ensure!(
            volume_id == expected_id,
            "volume {original_id} is retired in favor of volume {expected_id}, not {volume_id}"
        );
        let volume = match Volume::attach(credential, addresses).await {
            Err(Error::InvalidArgument(InvalidArgument::InactiveVolume {
                lifecycle: Lifecycle::Retired { successor: Some(successor) },
            })) => {
                retirement = Some((original_id, successor));
                continue;
            }
            result => result?,
        };
        let first_volume_id = decode_identity(&volume.read(number).await?).unwrap_or(original_id);
        partitions.push(Partition { number, volume_id, first_volume_id, volume });
    }
    if let Some((original_id, successor)) = retirement {
        bail!("volume {original_id} is retired in favor of volume {successor}, which must follow it");
    }
    // A sector that is in use must fail the call before any volume has half of a channel.
    for partition in &partitions {
        partition.check_reserved_sectors(partitions.len() as u64).await?;
    }
    for (index, second) in partitions.iter().enumerate() {
        for first in &partitions[..index] {
            link_pair(first, second).await?;
        }
    }
    Ok(())
}

async fn link_pair(first: &Partition, second: &Partition) -> anyhow::Result<()> {
    match (first.read_channel(second.number).await?, second.read_channel(first.number).await?) {
        (None, None) => {
            let key = generate_key()?;
            second.record_identity().await?;
            first.create_channel(&key, second).await?;
            second.create_channel(&key, first).await
        }
        (Some(channel), None) if channel.peer_volume_id == second.first_volume_id => {
            second.create_channel(&channel.key, first).await
        }
        // This compares the keys, because a migration changes a volume's id.
        (Some(channel), Some(peer_channel)) if channel.key == peer_channel.key => Ok(()),
        _ => bail!(
            "partition {} or {} is already linked to another volume. If that was migrated, list it before its successor",
            first.number,
            second.number
        ),
    }
}

fn decode_identity(sector: &Sector) -> Option<VolumeId> {
    postcard::from_bytes(sector.data()?.strip_prefix(&IDENTITY_TAG)?).ok()
}

impl Partition {
    async fn check_reserved_sectors(&self, partition_count: u64) -> anyhow::Result<()> {
        let mut is_linked = false;
        for peer_number in (0..partition_count).filter(|&peer_number| peer_number != self.number) {
            is_linked |= self.read_channel(peer_number).await?.is_some();
        }
        // Partition 0 has no identity, nor has one that an earlier release linked, so a wallet can be there.
        if !is_linked && decode_identity(&self.volume.read(self.number).await?).is_none() {
            self.read_channel(self.number).await?;
        }
        Ok(())
    }

    async fn record_identity(&self) -> anyhow::Result<()> {
        let identity = encode_sector(&(IDENTITY_TAG, self.first_volume_id))?;
        let write_if_unwritten =
            |sector: &Sector| (sector.state() == SectorState::Unwritten).then_some(identity);
        self.volume.update(self.number, write_if_unwritten).await?;
        Ok(())
    }

    async fn read_channel(&self, peer_number: u64) -> anyhow::Result<Option<Channel>> {
        let number = self.number;
        let sector = self.volume.read(peer_number).await?;
        if sector.state() == SectorState::Unwritten {
            return Ok(None);
        }
        ensure!(
            decode_identity(&sector).is_none(),
            "the volume at index {number} is partition {peer_number}"
        );
        let channel = Channel::decode(sector.data().unwrap_or_default())
            .with_context(|| format!("sector {peer_number} of partition {number} is in use"))?;
        ensure!(
            channel.partition == number,
            "the volume at index {number} is partition {}",
            channel.partition
        );
        Ok(Some(channel))
    }

    async fn create_channel(&self, key: &[u8; 32], peer: &Partition) -> anyhow::Result<()> {
        let channel = Channel::new((*key).into(), self.number, peer.number, peer.first_volume_id);
        self.volume.write_if(peer.number, Version::UNWRITTEN, &encode_sector(&channel)?).await?;
        Ok(())
    }
}
