//! The client's end of the relays. An endpoint's thread sends if the window is open. One thread for all relays
//! receives, and sends what waited for an answer.

mod link;
mod outbox;
mod stream;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;
use std::thread;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use parking_lot::Mutex;
use ramvault_transport::{Address, Stream, StreamDialer};

use self::link::Link;
use crate::{READ_BUFFER_BYTES, Relay};

/// The resolution of the links' timeouts. No traffic waits for it.
const TIMER_INTERVAL: Duration = Duration::from_millis(100);

struct Links {
    links: Vec<Arc<Link>>,
    subscribers: Mutex<Vec<Waker>>,
    is_stopping: AtomicBool,
}

/// Opens streams to the members behind the relays that answer.
pub struct RelayDialer {
    links: Arc<Links>,
}

impl RelayDialer {
    /// Starts a thread, which ends after the dialer is dropped. A relay is connected at its first stream.
    pub fn start(relays: &[Relay]) -> io::Result<Arc<Self>> {
        let poll = Poll::new()?;
        let registry = Arc::new(poll.registry().try_clone()?);
        let create_link = |(relay, index)| Arc::new(Link::new(relay, Token(index), Arc::clone(&registry)));
        let links = relays.iter().cloned().zip(0..).map(create_link).collect();
        let links = Arc::new(Links { links, subscribers: Mutex::default(), is_stopping: false.into() });
        let thread_links = Arc::clone(&links);
        thread::Builder::new().name("ramvault-relay".into()).spawn(move || thread_links.run_loop(poll))?;
        Ok(Arc::new(Self { links }))
    }

    fn find_link(&self, address: &Address) -> Option<(&Arc<Link>, u16)> {
        let address = address.as_tcp()?;
        Some((self.links.links.iter().find(|link| link.relay.has_member(address))?, address.port()))
    }
}

impl StreamDialer for RelayDialer {
    fn prefers_stream(&self, address: &Address) -> bool {
        self.find_link(address).is_some_and(|(link, _)| link.is_preferred.load(Ordering::Relaxed))
    }

    fn open_stream(&self, address: &Address, waker: Waker) -> Option<Arc<dyn Stream>> {
        let (link, port) = self.find_link(address)?;
        Some(Arc::new(link.open_stream(port, waker)?))
    }

    fn subscribe(&self, waker: Waker) {
        self.links.subscribers.lock().push(waker);
    }
}

impl Drop for RelayDialer {
    fn drop(&mut self) {
        self.links.links.iter().for_each(|link| link.send_remaining_packets());
        self.links.is_stopping.store(true, Ordering::Relaxed);
    }
}

impl Links {
    fn run_loop(&self, mut poll: Poll) {
        let mut events = Events::with_capacity(self.links.len().max(1));
        let (mut buffer, mut filled_inboxes) = (vec![0; READ_BUFFER_BYTES], Vec::new());
        let (mut ready_indexes, mut timer_deadline) = (Vec::new(), Instant::now());
        while !self.is_stopping.load(Ordering::Relaxed) {
            // Timeouts are judged as of before the poll, so that a paused process first reads its answers.
            let now = Instant::now();
            let timeout = timer_deadline.saturating_duration_since(now);
            match poll
                .poll(&mut events, Some(if ready_indexes.is_empty() { timeout } else { Duration::ZERO }))
            {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result.expect("the epoll instance and the event buffer are valid"),
            }
            for event in &events {
                self.links[event.token().0].record_readiness(event);
                if !ready_indexes.contains(&event.token().0) {
                    ready_indexes.push(event.token().0);
                }
            }
            let indexes = std::mem::take(&mut ready_indexes);
            let receive = |index: &usize| self.links[*index].receive_chunks(&mut buffer, &mut filled_inboxes);
            ready_indexes.extend(indexes.iter().copied().filter(receive));
            // After all reads, so that the replies of several hosts share a wakeup.
            filled_inboxes.drain(..).for_each(|inbox| inbox.waker.wake_by_ref());
            indexes.iter().for_each(|index| self.links[*index].resume_sending());
            if now >= timer_deadline {
                timer_deadline = now + TIMER_INTERVAL;
                if self.links.iter().filter(|link| link.handle_timeout(now)).count() > 0 {
                    self.subscribers.lock().iter().for_each(Waker::wake_by_ref);
                }
            }
        }
    }
}
