//! Verifies enclaves' evidence on other threads, once per process.
//!
//! Hardware evidence takes milliseconds to verify, and every thread of a signer meets the same enclaves.

use std::collections::{HashMap, VecDeque};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, OnceLock, PoisonError};
use std::{io, thread};

use ramvault_channel::{Attestation, Evidence, EvidenceVerifier, Refusal, TrustRoot, get_unix_seconds};
use ramvault_codec::compute_digest;
use ramvault_protocol::NodeKey;
use rustix::event::{EventfdFlags, eventfd};

const MAX_THREADS: usize = 4;
/// A thread is added for each this many waiting jobs.
const JOBS_PER_THREAD: usize = 4;
/// An enclave's stacks count toward its locked memory.
const STACK_BYTES: usize = 256 << 10;
/// Anyone can send evidence and close the connection. Beyond this many jobs, those that no session awaits are dropped.
const MAX_ABANDONED_JOBS: usize = 32;
/// Beyond this many results, those that no session uses are forgotten.
const MAX_CACHED_RESULTS: usize = 4096;

/// The result, once it is known. It does not depend on `min_release`.
pub(crate) type Verification = Arc<OnceLock<Result<Attestation, Refusal>>>;
/// The platform key and the release key.
type PublicKeys = [[u8; 32]; 2];

/// Becomes readable when a verification that its transport awaits has ended.
pub(crate) struct Signal(OwnedFd);

impl Signal {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    fn notify(&self) {
        // Each write is an edge, so nobody reads the counter, and 2^64 writes would be needed for an error.
        let _ = rustix::io::write(&self.0, &1_u64.to_ne_bytes());
    }
}

impl AsRawFd for Signal {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

struct Job {
    digest: [u8; 32],
    public_keys: PublicKeys,
    key: NodeKey,
    evidence: Evidence,
}

#[derive(Default)]
struct Pool {
    /// By the digest of a job's inputs. A failure is not kept, so that it displaces no success.
    verifications: HashMap<[u8; 32], (Verification, Vec<Arc<Signal>>)>,
    jobs: VecDeque<Job>,
    thread_count: usize,
    /// They remember the release certificates that they have checked.
    idle_verifiers: VecDeque<(PublicKeys, EvidenceVerifier)>,
}

impl Pool {
    fn drop_abandoned_jobs(&mut self) {
        self.jobs.retain(|job| {
            let is_awaited = Arc::strong_count(&self.verifications[&job.digest].0) > 1;
            if !is_awaited {
                self.verifications.remove(&job.digest);
            }
            is_awaited
        });
    }
}

static POOL: LazyLock<Mutex<Pool>> = LazyLock::new(Mutex::default);

fn lock_pool() -> MutexGuard<'static, Pool> {
    POOL.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns the verification of `evidence` for `key`, and whether this call has started it. Unless it has ended
/// already, `signal` reports its end.
pub(crate) fn request_verification(
    root: &TrustRoot,
    key: NodeKey,
    evidence: &Evidence,
    signal: &Arc<Signal>,
) -> (Verification, bool) {
    let public_keys = [root.platform_key, root.release_key];
    let digest =
        compute_digest(&postcard::to_vec(&(public_keys, key, evidence)).expect("evidence is serializable"));
    let mut pool = lock_pool();
    if let Some((verification, signals)) = pool.verifications.get_mut(&digest) {
        match verification.get() {
            Some(Ok(attestation)) if get_unix_seconds() >= attestation.expiry => {}
            Some(_) => return (Arc::clone(verification), false),
            None => {
                if !signals.iter().any(|other| Arc::ptr_eq(other, signal)) {
                    signals.push(Arc::clone(signal));
                }
                return (Arc::clone(verification), false);
            }
        }
    }
    if pool.verifications.len() >= MAX_CACHED_RESULTS {
        pool.verifications.retain(|_, (other, _)| other.get().is_none() || Arc::strong_count(other) > 1);
    }
    if pool.jobs.len() >= MAX_ABANDONED_JOBS {
        pool.drop_abandoned_jobs();
    }
    let verification = Verification::default();
    pool.verifications.insert(digest, (Arc::clone(&verification), vec![Arc::clone(signal)]));
    pool.jobs.push_back(Job { digest, public_keys, key, evidence: evidence.clone() });
    if pool.thread_count < pool.jobs.len().div_ceil(JOBS_PER_THREAD).min(MAX_THREADS) {
        pool.thread_count += 1;
        drop(pool);
        let builder = thread::Builder::new().name("ramvault-verify".into()).stack_size(STACK_BYTES);
        // At its limit of threads, a process must still reach its peers.
        if builder.spawn(run_jobs).is_err() {
            run_jobs();
        }
    }
    (verification, true)
}

fn run_jobs() {
    let mut pool = lock_pool();
    while let Some(Job { digest, public_keys, key, evidence }) = pool.jobs.pop_front() {
        let index = pool.idle_verifiers.iter().position(|(other, _)| *other == public_keys);
        let mut verifier = match index.and_then(|index| pool.idle_verifiers.remove(index)) {
            Some((_, verifier)) => verifier,
            None => EvidenceVerifier::simulated(public_keys[0], public_keys[1], 0),
        };
        drop(pool);
        let result = verifier.verify_evidence_at(key, &evidence, get_unix_seconds());
        pool = lock_pool();
        pool.idle_verifiers.push_front((public_keys, verifier));
        pool.idle_verifiers.truncate(MAX_THREADS);
        let (verification, signals) = pool.verifications.remove(&digest).expect("an open job stays listed");
        if verification.get_or_init(|| result).is_ok() {
            pool.verifications.insert(digest, (verification, Vec::new()));
        }
        drop(pool);
        signals.iter().for_each(|signal| signal.notify());
        pool = lock_pool();
    }
    pool.thread_count -= 1;
}
