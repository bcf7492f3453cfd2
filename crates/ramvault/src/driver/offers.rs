//! Offers a fenced signer's only copies to the version proof, through a new attach (`journal/only-copy.md`).
//!
//! That attach waits until the successor has detached. Members of protocol versions 5 and 6 cannot tell that from a
//! successor that is only cut off, so it starts only at the close, when somebody has decided to end this signer.
//!
//! A retired volume takes the copies too. That changes no sector's value, and `export --retired` then has them.

use std::pin::pin;
use std::sync::Arc;
use std::thread::Builder;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::{Either, select};
use ramvault_protocol::Epoch;
use ramvault_protocol::volume::{SectorValue, VolumeState};

use super::Driver;
use super::call::Input;
use super::owner::Owner;
use crate::{
    Addresses, CopyOutcome, Credential, Error, InvalidArgument, Lifecycle, MAX_OFFERED_COPIES, OfferMode,
    Options, RetiredVolume, Sector, Volume, block_on,
};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

type Copies = Vec<(u64, SectorValue)>;

#[derive(Default)]
pub(super) struct Offers {
    /// `None` in a model without a network.
    pub volume_files: Option<Arc<(Credential, Addresses)>>,
    /// They wait for the close, or for a thread.
    queued_copies: Copies,
    /// The number of copies that the thread has, and a sender whose drop ends it.
    thread: Option<(usize, oneshot::Sender<()>)>,
    /// The copies that a lost volume has refused. They are dropped, and hold no close back.
    pub refused_count: u64,
}

impl Offers {
    pub fn get_copy_count(&self) -> u64 {
        (self.queued_copies.len() + self.thread.as_ref().map_or(0, |(count, _)| *count)) as u64
    }

    pub fn handle_thread_exit(&mut self, refused_count: u64) {
        self.thread = None;
        self.refused_count += refused_count;
    }
}

impl Driver {
    /// After an online migration, the last driver makes the offers.
    pub fn get_offer_error(&self) -> Option<Error> {
        self.successor
            .get()
            .map_or_else(|| self.offer_error.get().cloned(), |successor| successor.get_offer_error())
    }
}

impl Owner {
    pub fn continue_offers(&mut self) {
        let is_closing = self.is_closing();
        let offers = &mut self.offers;
        offers.queued_copies.extend(self.volume.take_unrestored_copies());
        if !is_closing || offers.queued_copies.is_empty() || offers.thread.is_some() {
            return;
        }
        let Some(files) = offers.volume_files.clone() else { return };
        // The members may have moved since the attach.
        let mut addresses = files.1.clone();
        for (array, links) in addresses.homes.iter_mut().chain([&mut addresses.cache]).zip(&self.links) {
            for (address, learned) in array.iter_mut().zip(&links.addresses) {
                learned.iter().for_each(|learned| address.clone_from(learned));
            }
        }
        let mut offer = Offer {
            credential: files.0.clone(),
            addresses,
            copies: offers.queued_copies.clone(),
            max_abandoned_epoch: Some(0),
            is_volume_retired: false,
            needs_export: false,
        };
        let driver = Arc::clone(&self.driver);
        let (stop_sender, stop_receiver) = oneshot::channel();
        let run_thread = move || {
            let mut refused_count = 0;
            if let Err(error) = offer.run_until_stopped(stop_receiver) {
                driver.offer_error.get_or_init(|| error);
                refused_count = offer.copies.len() as u64;
            }
            drop(offer);
            driver.send_input(Input::OffersFinished { refused_count });
        };
        // Otherwise the copies stay queued, and hold the close back.
        if Builder::new().name("ramvault-offer".into()).spawn(run_thread).is_ok() {
            offers.thread = Some((std::mem::take(&mut offers.queued_copies).len(), stop_sender));
        }
    }
}

/// The state of the thread.
struct Offer {
    credential: Credential,
    addresses: Addresses,
    /// Those that no array has judged.
    copies: Copies,
    /// See `VolumeState::new_detach_standby`.
    max_abandoned_epoch: Option<Epoch>,
    is_volume_retired: bool,
    /// Whether the volume may have taken a copy since it is retired.
    needs_export: bool,
}

impl Offer {
    /// Fails if the volume will never take the remaining copies, or has taken some that its successor lacks.
    fn run_until_stopped(&mut self, mut stop: oneshot::Receiver<()>) -> Result<(), Error> {
        while !self.copies.is_empty() {
            match block_on(select(&mut stop, pin!(self.attach_and_offer()))) {
                Either::Left(_) => return Ok(()),
                // Only a lost cache array ends the attach in this way.
                Either::Right((Err(error @ Error::Lost { .. }), _)) => return Err(error),
                Either::Right(_) => {}
            }
            if !self.copies.is_empty() {
                std::thread::sleep(RETRY_INTERVAL);
            }
        }
        if self.needs_export { Err(InvalidArgument::RestoredIntoRetiredVolume.into()) } else { Ok(()) }
    }

    /// Returns `None` if the attach must be repeated.
    async fn attach_volume(&mut self) -> Result<Option<Volume>, Error> {
        let (credential, addresses) = (&self.credential, &self.addresses);
        let options = Options { read_cache_sectors: 0, keep_volume_if_it_fits: false, ..Options::default() };
        if self.is_volume_retired {
            let volume = RetiredVolume::attach_if_permitted(credential, addresses, options, false).await?;
            return Ok(volume.map(|volume| volume.0));
        }
        let epoch = self.max_abandoned_epoch;
        let create_state = |layout, config, now| VolumeState::new_detach_standby(layout, config, epoch, now);
        let result = Volume::attach_with_state(credential, addresses, &options, create_state).await;
        match &result {
            Ok(volume) => self.max_abandoned_epoch = Some(volume.epoch()),
            Err(Error::OutcomeUnknown { .. }) => self.max_abandoned_epoch = None,
            Err(Error::InvalidArgument(InvalidArgument::InactiveVolume {
                lifecycle: Lifecycle::Retired { .. },
            })) => self.is_volume_retired = true,
            Err(_) => {}
        }
        result.map(Some)
    }

    /// Also gives up the copies of a lost array.
    async fn attach_and_offer(&mut self) -> Result<(), Error> {
        let Some(volume) = self.attach_volume().await? else { return Ok(()) };
        let mut remaining_copies = Vec::new();
        for batch in self.copies.chunks(MAX_OFFERED_COPIES) {
            let offer = batch.iter().map(|(sector, value)| (*sector, Sector(value.clone()))).collect();
            let result = volume.offer_copies(offer, OfferMode::Restore).await;
            self.needs_export |= self.is_volume_retired
                && result.as_ref().map_or(true, |outcomes| outcomes.contains(&CopyOutcome::Restored));
            // One home's error fails the whole batch.
            let outcomes = result.unwrap_or_else(|_| vec![CopyOutcome::Unavailable; batch.len()]);
            let unjudged =
                batch.iter().zip(outcomes).filter(|(_, outcome)| *outcome == CopyOutcome::Unavailable);
            for (copy, read) in Vec::from_iter(unjudged.map(|(copy, _)| (copy, volume.read(copy.0)))) {
                if !matches!(read.await, Err(Error::Lost { .. })) {
                    remaining_copies.push(copy.clone());
                }
            }
        }
        self.copies = remaining_copies;
        // It has loaded only lines of other signers, and must leave the volume to the next one.
        volume.force_close(Duration::MAX).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::driver::mailbox;

    #[test]
    fn the_first_driver_reports_the_offer_error_of_the_last() {
        let check_drivers = || {
            let drivers =
                [(); 3].map(|()| Arc::new(Driver::new(1, mailbox::create_mailbox(Arc::new(|| ())).0)));
            drivers.windows(2).for_each(|pair| _ = pair[0].successor.set(Arc::clone(&pair[1])));
            let error = Error::from(InvalidArgument::RestoredIntoRetiredVolume);
            drivers[2].offer_error.get_or_init(|| error.clone());
            assert_eq!(drivers[0].get_offer_error(), Some(error));
        };
        shuttle::check_random(check_drivers, 1);
    }
}
