//! Watches the control socket, the log and the pidfd of every enclave from one thread.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};

use super::enclave::{Enclave, HostedMember};
use super::launcher::Launcher;

const MAX_EVENTS: usize = 256;
/// The thread notices this late that its supervisor was dropped.
const WAIT_TIMEOUT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
/// Enough to empty a full pipe and a full socket after an exit.
const MAX_FINAL_READS: usize = 16;

/// An epoll token is an enclave's key times `SOURCES.len()`, plus the source's index.
const SOURCES: [Source; 3] = [Source::Responses, Source::Log, Source::Exit];

#[derive(Clone, Copy)]
enum Source {
    Responses,
    Log,
    Exit,
}

impl Source {
    fn get_descriptor(self, enclave: &Enclave) -> BorrowedFd<'_> {
        match self {
            Self::Responses => enclave.socket.as_fd(),
            Self::Log => enclave.log.as_fd(),
            Self::Exit => enclave.process.as_fd(),
        }
    }

    /// Returns false once the source has ended.
    fn read_output(self, enclave: &Enclave, launcher: &Launcher) -> bool {
        match self {
            Self::Responses => enclave.read_responses(&launcher.platform_key),
            Self::Log => enclave.forward_log(),
            Self::Exit => false,
        }
    }
}

pub(super) struct Monitor {
    /// Level-triggered, so one read per event is enough, and no enclave can starve the others.
    epoll: OwnedFd,
    enclaves: Mutex<HashMap<u64, Arc<Enclave>>>,
    next_key: AtomicU64,
}

impl Monitor {
    pub fn new() -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        Ok(Self { epoll, enclaves: Mutex::default(), next_key: AtomicU64::new(0) })
    }

    pub fn add_enclave(&self, enclave: &Arc<Enclave>, launcher: &Launcher) -> io::Result<()> {
        let (key, mut enclaves) = (self.next_key.fetch_add(1, Ordering::Relaxed), self.enclaves.lock());
        let mut tokens = (key * SOURCES.len() as u64..).map(epoll::EventData::new_u64).zip(SOURCES);
        // After a failure, dropping the enclave closes and so removes what was added.
        tokens.try_for_each(|(token, source)| {
            epoll::add(&self.epoll, source.get_descriptor(enclave), token, epoll::EventFlags::IN)
        })?;
        launcher.add_process(enclave.pid());
        enclaves.insert(key, enclave.clone());
        Ok(())
    }

    /// Returns all that have not exited, with or without a slot.
    pub fn list_enclaves(&self) -> Vec<Arc<Enclave>> {
        self.enclaves.lock().values().cloned().collect()
    }

    /// Returns the members of all enclaves, with or without a slot.
    pub fn list_members(&self) -> Vec<HostedMember> {
        self.list_enclaves().iter().flat_map(Enclave::list_members).collect()
    }

    /// Waits for one batch of events. `handle_exit` gets each exited enclave, which it must reap.
    /// `handle_news` gets each one whose members or listeners have changed.
    pub fn handle_events(
        &self,
        launcher: &Launcher,
        handle_exit: impl Fn(&Arc<Enclave>),
        handle_news: impl Fn(&Arc<Enclave>),
    ) {
        let mut events = Vec::with_capacity(MAX_EVENTS);
        // It fails only if it is interrupted.
        epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&WAIT_TIMEOUT)).ok();
        for token in events.iter().map(|event| { event.data }.u64()) {
            let (key, source) = (token / SOURCES.len() as u64, SOURCES[token as usize % SOURCES.len()]);
            let Some(enclave) = self.enclaves.lock().get(&key).cloned() else { continue };
            if let Source::Exit = source {
                self.finish_sources(&enclave, launcher);
                launcher.remove_process(enclave.pid());
                handle_exit(&enclave);
                self.enclaves.lock().remove(&key);
            }
            // Last, so that an exit is reported again after a panic.
            if !source.read_output(&enclave, launcher) {
                epoll::delete(&self.epoll, source.get_descriptor(&enclave)).ok();
            } else if enclave.take_news() {
                handle_news(&enclave);
            }
        }
    }

    /// Reads the last output, which may hold the cause of the exit.
    fn finish_sources(&self, enclave: &Enclave, launcher: &Launcher) {
        for source in [Source::Responses, Source::Log] {
            let descriptor = source.get_descriptor(enclave);
            for _ in 0..MAX_FINAL_READS {
                let result = poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], Some(&Timespec::default()));
                if result != Ok(1) || !source.read_output(enclave, launcher) {
                    break;
                }
            }
            epoll::delete(&self.epoll, descriptor).ok();
        }
    }
}
