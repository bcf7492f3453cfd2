//! Lists the sectors that refuse because their last write is lost.

use ramvault_protocol::volume::{LISTING_PAGE_SECTORS, Operation as VolumeOperation, Outcome};

use crate::{ArrayName, Corruption, Error, LostSector, Operation, Volume};

const MAX_OPEN_READS: usize = 2_048;
/// A listing takes at most 1 / this of `max_open_operations`.
const OPEN_OPERATIONS_DIVISOR: usize = 4;

impl Volume {
    /// Returns the first `max_count` lost sectors from `first_sector` on, in ascending order. If there are that many,
    /// continue after the last one.
    ///
    /// These are the sectors whose read fails with [`Corruption::LostSector`], or with [`Error::Lost`] for their home.
    /// It reads each sector's header, and the body only if the members report damage. It fails if an array is
    /// unavailable.
    ///
    /// ```
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let volume = cluster.attach();
    /// # ramvault::block_on(async {
    /// volume.discard(7).await?;
    /// assert_eq!(volume.list_lost_sectors(0, 1_000).await?, []);
    /// # Ok::<(), ramvault::Error>(()) }).unwrap();
    /// ```
    pub async fn list_lost_sectors(
        &self,
        first_sector: u64,
        max_count: usize,
    ) -> Result<Vec<LostSector>, Error> {
        let max_open_operations = self.get_current().get_attachment().options.max_open_operations;
        let window = (max_open_operations / OPEN_OPERATIONS_DIVISOR).min(max_count).clamp(1, MAX_OPEN_READS);
        let mut lost_sectors = Vec::new();
        for page_start in (first_sector..self.capacity()).step_by(LISTING_PAGE_SECTORS as usize) {
            let mut damaged_sectors = self.find_damaged_sectors(page_start).await?;
            damaged_sectors.sort_unstable();
            for sectors in damaged_sectors.chunks(window) {
                for (sector, read) in
                    Vec::from_iter(sectors.iter().map(|&sector| (sector, self.inspect(sector))))
                {
                    match read.await {
                        Ok(_) => {}
                        Err(Error::Corrupt { cause: Corruption::LostSector(lost) }) => {
                            lost_sectors.push(lost)
                        }
                        Err(Error::Lost { cause }) if cause.get_array() != ArrayName::Cache => {
                            lost_sectors.push(LostSector { sector, version: None });
                        }
                        Err(error) => return Err(error),
                    }
                }
                if lost_sectors.len() >= max_count {
                    lost_sectors.truncate(max_count);
                    return Ok(lost_sectors);
                }
            }
        }
        Ok(lost_sectors)
    }

    fn find_damaged_sectors(&self, first_sector: u64) -> Operation<Vec<u64>> {
        let receiver = self.submit(Ok(VolumeOperation::FindDamagedSectors { first_sector }));
        Operation::new(receiver, |outcome| match outcome {
            Outcome::DamagedSectors(sectors) => Some(sectors),
            _ => None,
        })
    }
}
