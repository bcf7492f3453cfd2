//! Chooses between a socket and a stream for each dial, and moves sessions when the preference changes.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::Interest;
use mio::unix::SourceFd;
use ramvault_protocol::{Slot, Timestamp};

use super::Endpoint;
use crate::socket::{Carrier, connect_socket};
use crate::stream::StreamSignal;
use crate::{Address, Priority, StreamDialer};

/// The token of the signal, and the index with which it reports a changed preference.
pub(super) const SIGNAL_INDEX: usize = super::LISTENER_INDEX - 1;

pub(super) struct Streams {
    dialer: Arc<dyn StreamDialer>,
    signal: Arc<StreamSignal>,
    write_priority: Priority,
    has_preference_changed: bool,
}

impl Endpoint {
    /// Makes dials use the streams of `dialer`, on which `Write` messages have `write_priority`. Call it once.
    pub fn set_stream_dialer(
        &mut self,
        dialer: Arc<dyn StreamDialer>,
        write_priority: Priority,
    ) -> io::Result<()> {
        let signal = Arc::new(StreamSignal::new()?);
        let token = self.get_token(SIGNAL_INDEX);
        self.registry.register(&mut SourceFd(&signal.as_raw_fd()), token, Interest::READABLE)?;
        dialer.subscribe(signal.create_waker(SIGNAL_INDEX));
        self.streams = Some(Streams { dialer, signal, write_priority, has_preference_changed: false });
        Ok(())
    }

    /// Starts a connection for the next link that is added.
    pub(super) fn connect_carrier(&self, slot: Slot, address: &Address) -> io::Result<Carrier> {
        let streams =
            self.streams.as_ref().filter(|_| !self.dialers[slot.index()].must_bypass_relay(address));
        let stream = streams.and_then(|streams| {
            let waker = streams.signal.create_waker(self.find_free_index());
            Some(Carrier::Stream(streams.dialer.open_stream(address, waker)?, streams.write_priority))
        });
        stream.map_or_else(|| connect_socket(address).map(Carrier::Socket), Ok)
    }

    pub(super) fn handle_stream_signal(&mut self) {
        let Some(streams) = &mut self.streams else { return };
        let indexes = streams.signal.take_indexes();
        if indexes.contains(&SIGNAL_INDEX) {
            (streams.has_preference_changed, self.deadline) = (true, Timestamp::ZERO);
        }
        for index in indexes {
            if self.links.get(index).is_some_and(Option::is_some) {
                self.schedule_read(index);
            }
        }
    }

    /// Returns the target of a dialed link that is a socket although a stream is preferred, or the reverse.
    pub(super) fn find_outdated_target(&self, index: usize) -> Option<(Slot, Address)> {
        let (streams, link) = (self.streams.as_ref()?, self.links[index].as_ref()?);
        let is_stream = link.carrier.as_socket().is_none();
        link.dial_target.clone().filter(|(_, address)| streams.dialer.prefers_stream(address) != is_stream)
    }

    /// A session stays until its replacement is established, because the relay may only be slow.
    pub(super) fn redial_outdated_links(&mut self, now: Timestamp) {
        if !self.streams.as_mut().is_some_and(|streams| std::mem::take(&mut streams.has_preference_changed)) {
            return;
        }
        for index in 0..self.links.len() {
            if let Some((slot, address)) = self.find_outdated_target(index) {
                if self.dialers[slot.index()].pending_connection == Some(index) {
                    self.close_link(now, index);
                }
                if !self.has_current_session_at(slot, &address) {
                    self.request_dial(slot, address);
                }
            }
        }
    }
}
