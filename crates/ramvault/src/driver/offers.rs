//! Offers a fenced signer's only copies to the version proof, through a new attach (`journal/only-copy.md`).
//!
//! That attach waits like a standby's, and so fences a successor that is only cut off. It therefore starts only at the
//! close, when somebody has decided to end this signer.

use std::pin::pin;
use std::sync::Arc;
use std::thread::Builder;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::{Either, select};
use ramvault_protocol::volume::SectorValue;

use super::call::Input;
use super::owner::Owner;
use crate::{
    Addresses, CopyOutcome, Credential, Error, MAX_OFFERED_COPIES, OfferMode, Options, Sector, Volume,
    block_on,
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
    /// The copies that a retired or lost volume has refused. They are dropped, and hold no close back.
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
        let (mut copies, driver) = (offers.queued_copies.clone(), Arc::clone(&self.driver));
        let (stop_sender, stop_receiver) = oneshot::channel();
        let run_thread = move || {
            let mut refused_count = 0;
            if let Err(error) = offer_until_stopped(&files.0, &addresses, &mut copies, stop_receiver) {
                driver.offer_error.get_or_init(|| error);
                refused_count = copies.len() as u64;
            }
            drop(copies);
            driver.send_input(Input::OffersFinished { refused_count });
        };
        // Otherwise the copies stay queued, and hold the close back.
        if Builder::new().name("ramvault-offer".into()).spawn(run_thread).is_ok() {
            offers.thread = Some((std::mem::take(&mut offers.queued_copies).len(), stop_sender));
        }
    }
}

/// Fails only if the volume will never take `copies`.
fn offer_until_stopped(
    credential: &Credential,
    addresses: &Addresses,
    copies: &mut Copies,
    mut stop: oneshot::Receiver<()>,
) -> Result<(), Error> {
    loop {
        match block_on(select(&mut stop, pin!(attach_and_offer(credential, addresses, copies)))) {
            Either::Left(_) => return Ok(()),
            // Only a lost cache array, or a retirement, ends the attach in this way.
            Either::Right((Err(error @ (Error::Lost { .. } | Error::InvalidArgument(_))), _)) => {
                return Err(error);
            }
            Either::Right(_) => {}
        }
        if copies.is_empty() {
            return Ok(());
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
}

/// Leaves in `copies` those that no array has judged, except those of a lost array.
async fn attach_and_offer(
    credential: &Credential,
    addresses: &Addresses,
    copies: &mut Copies,
) -> Result<(), Error> {
    let options = Options { read_cache_sectors: 0, keep_volume_if_it_fits: false, ..Options::default() };
    let volume = Volume::wait_for_takeover(credential, addresses, options).await?;
    let mut remaining_copies = Vec::new();
    for batch in copies.chunks(MAX_OFFERED_COPIES) {
        let offer = batch.iter().map(|(sector, value)| (*sector, Sector(value.clone()))).collect();
        // One home's error fails the whole batch.
        let outcomes = (volume.offer_copies(offer, OfferMode::Restore).await)
            .unwrap_or_else(|_| vec![CopyOutcome::Unavailable; batch.len()]);
        let unjudged = batch.iter().zip(outcomes).filter(|(_, outcome)| *outcome == CopyOutcome::Unavailable);
        for (copy, read) in Vec::from_iter(unjudged.map(|(copy, _)| (copy, volume.read(copy.0)))) {
            if !matches!(read.await, Err(Error::Lost { .. })) {
                remaining_copies.push(copy.clone());
            }
        }
    }
    *copies = remaining_copies;
    // It has loaded only lines of other signers, and must leave the volume to the next one.
    volume.force_close(Duration::MAX).await.map(drop)
}
