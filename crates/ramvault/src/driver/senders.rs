//! Threads that write to the cache array's sockets, encode its large entries and deliver large batches of answers
//! (`journal/commit-path.md`).
//!
//! A thread is *available* while it is awake and runs no large job. Up to `polling_count` available threads, or else
//! one, take the small jobs. Another thread is woken only to replace one that has started a large job.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use ramvault_memory::{StackWiper, wipe_stack};
use ramvault_protocol::{ArrayEvent, EncodeJob, EncodedEntry, LabelJob};
use ramvault_transport::SendJob;

use super::delivery::Delivery;
use super::mailbox;

/// About one round trip on one machine. A longer time would keep the threads busy at low rates.
const POLLING_DURATION: Duration = Duration::from_micros(200);

pub(super) enum Job {
    Encode(EncodeJob),
    Labels(LabelJob),
    Send(SendJob),
    /// It takes about as long as waking another thread. Only this job and `Wake` are not large.
    SmallSend(SendJob),
    /// Wakes a home thread.
    Wake(mailbox::WakeFunction),
    Deliver(Delivery),
}

pub(super) enum FinishedJob {
    Encode(EncodedEntry),
    Labels(ArrayEvent),
    Send(SendJob),
    SmallSend(SendJob),
    Deliver,
    Wake,
}

impl Job {
    /// Consumes the job before its result is known, so that `wait_erased` finds no plaintext in it.
    fn run(self) -> FinishedJob {
        match self {
            Self::Encode(job) => FinishedJob::Encode(job.run()),
            Self::Labels(job) => FinishedJob::Labels(job.run()),
            Self::Deliver(mut delivery) => {
                delivery.run();
                FinishedJob::Deliver
            }
            Self::Wake(wake) => {
                wake();
                FinishedJob::Wake
            }
            Self::Send(mut job) => {
                job.run();
                FinishedJob::Send(job)
            }
            Self::SmallSend(mut job) => {
                job.run();
                FinishedJob::SmallSend(job)
            }
        }
    }
}

enum Signal {
    Wake,
    Stop,
}

struct JobQueue {
    /// At most the entries of the writer's window, one job for each session and home thread, and `MAX_OPEN_JOBS` deliveries.
    jobs: (Sender<Job>, Receiver<Job>),
    /// At most one for each session. They run last, because a later run also carries later messages.
    small_jobs: (Sender<SendJob>, Receiver<SendJob>),
    /// Sleeping threads wait here and not on `jobs`, so a job that a polling thread takes wakes no other.
    signals: (Sender<Signal>, Receiver<Signal>),
    /// Includes one thread for each `Signal::Wake` in `signals`.
    available_count: AtomicUsize,
    polling_count: usize,
}

/// Dropping it ends the threads, once they have run the queued jobs.
pub(super) struct SenderPool {
    queue: Arc<JobQueue>,
    thread_count: usize,
}

impl SenderPool {
    /// With a `polling_count` of 0, a thread sleeps as soon as it finds no job.
    pub fn new(polling_count: usize) -> Self {
        let queue = JobQueue {
            jobs: crossbeam_channel::unbounded(),
            small_jobs: crossbeam_channel::unbounded(),
            signals: crossbeam_channel::unbounded(),
            available_count: AtomicUsize::new(0),
            polling_count,
        };
        Self { queue: Arc::new(queue), thread_count: 0 }
    }

    /// Returns the function of one more thread, which passes each result to `finish_job`.
    pub fn add_thread<F: Fn(FinishedJob)>(&mut self, finish_job: F) -> impl FnOnce() + use<F> {
        self.thread_count += 1;
        let queue = Arc::clone(&self.queue);
        move || {
            while let Ok(Signal::Wake) = queue.signals.1.recv() {
                queue.run_jobs(&finish_job);
                wipe_stack();
            }
            std::iter::from_fn(|| queue.take_job()).for_each(|job| finish_job(job.run()));
        }
    }

    pub fn get_polling_count(&self) -> usize {
        self.queue.polling_count
    }

    /// A hint that a new job needs no wakeup.
    pub fn has_available_thread(&self) -> bool {
        self.queue.available_count.load(SeqCst) > 0
    }

    pub fn submit_job(&self, job: Job) {
        self.queue.jobs.0.send(job).expect("the queue holds its own receiver");
        self.queue.wake_thread_if_needed();
    }

    pub fn submit_small_job(&self, job: SendJob) {
        self.queue.small_jobs.0.send(job).expect("the queue holds its own receiver");
        self.queue.wake_thread_if_needed();
    }

    /// Takes back the oldest small job that has not started.
    pub fn take_small_job(&self) -> Option<SendJob> {
        self.queue.small_jobs.1.try_recv().ok()
    }
}

impl Drop for SenderPool {
    fn drop(&mut self) {
        (0..self.thread_count).for_each(|_| self.queue.send_signal(Signal::Stop));
    }
}

impl JobQueue {
    fn send_signal(&self, signal: Signal) {
        self.signals.0.send(signal).expect("the queue holds its own receiver");
    }

    fn take_job(&self) -> Option<Job> {
        self.jobs.1.try_recv().or_else(|_| self.small_jobs.1.try_recv().map(Job::SmallSend)).ok()
    }

    fn get_available_limit(&self) -> usize {
        self.polling_count.max(1)
    }

    /// Call it after each new job and each decrement of `available_count`. Of two that race, one sees the other.
    fn wake_thread_if_needed(&self) {
        let count_jobs = || self.jobs.1.len() + self.small_jobs.1.len();
        let add_thread =
            |count| (count < self.get_available_limit() && count < count_jobs()).then(|| count + 1);
        if self.available_count.fetch_update(SeqCst, SeqCst, add_thread).is_ok() {
            self.send_signal(Signal::Wake);
        }
    }

    /// Returns when this thread should sleep. It is counted in `available_count` only until then.
    #[inline(never)]
    fn run_jobs(&self, finish_job: &impl Fn(FinishedJob)) {
        let polling_duration = if self.polling_count == 0 { Duration::ZERO } else { POLLING_DURATION };
        let (mut job_time, mut large_job_time) = (Instant::now(), Instant::now());
        let mut stack_wiper = StackWiper::default();
        loop {
            let job = self.take_job();
            let is_idle = job.is_none();
            match job {
                Some(job @ (Job::SmallSend(_) | Job::Wake(_))) => {
                    finish_job(job.run());
                    job_time = Instant::now();
                }
                Some(job) => {
                    self.available_count.fetch_sub(1, SeqCst);
                    self.wake_thread_if_needed();
                    finish_job(job.run());
                    self.available_count.fetch_add(1, SeqCst);
                    job_time = Instant::now();
                    large_job_time = job_time;
                    continue;
                }
                None => {
                    stack_wiper.wipe_if_due(false);
                    mailbox::yield_cpu();
                }
            }
            let now = Instant::now();
            let has_timed_out = is_idle && now >= job_time + polling_duration;
            // Small jobs alone would keep every thread that was ever woken polling.
            let is_surplus =
                |count| count > self.get_available_limit() && now >= large_job_time + polling_duration;
            let remove_thread = |count| (has_timed_out || is_surplus(count)).then(|| count - 1);
            if self.available_count.fetch_update(SeqCst, SeqCst, remove_thread).is_ok() {
                return self.wake_thread_if_needed();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};
    use std::thread;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    fn submit_jobs(pool: &SenderPool, count: usize) {
        (0..count).for_each(|_| pool.submit_job(Job::Deliver(Delivery::default())));
    }

    #[test]
    fn a_job_that_races_with_a_thread_going_to_sleep_is_run() {
        for (polling_count, thread_count) in [(0, 1), (0, 3), (1, 1), (2, 3)] {
            let (mut pool, (sender, results)) = (SenderPool::new(polling_count), mpsc::channel());
            let threads = Vec::from_iter((0..thread_count).map(|_| {
                let sender = sender.clone();
                thread::spawn(pool.add_thread(move |_| sender.send(()).unwrap()))
            }));
            for round in 0..1_000 {
                let end_time = Instant::now() + POLLING_DURATION * polling_count.min(1) as u32;
                while Instant::now() < end_time + Duration::from_nanos(round % 100 * 50) {}
                let job_count = 1 + round as usize % 3;
                submit_jobs(&pool, job_count);
                (0..job_count).for_each(|_| results.recv_timeout(TIMEOUT).expect("a wakeup was lost"));
            }
            submit_jobs(&pool, 100);
            drop(pool);
            threads.into_iter().for_each(|thread| thread.join().unwrap());
            assert_eq!(results.try_iter().count(), 100);
        }
    }

    #[test]
    fn a_sleeping_thread_has_wiped_the_frames_of_its_jobs() {
        let (mut pool, (sender, addresses)) = (SenderPool::new(0), mpsc::channel());
        thread::spawn(pool.add_thread(|_| ()));
        pool.submit_job(Job::Wake(Arc::new(move || {
            sender.send(std::hint::black_box(&mut [0xa5_u8; 16 << 10]).as_ptr() as u64).unwrap();
        })));
        let (address, start) = (addresses.recv().unwrap(), Instant::now());
        let (memory, mut bytes) = (std::fs::File::open("/proc/self/mem").unwrap(), [0xa5; 32]);
        while bytes == [0xa5; 32] {
            assert!(start.elapsed() < TIMEOUT, "the stack still has the job's frame");
            thread::sleep(Duration::from_millis(1));
            std::os::unix::fs::FileExt::read_exact_at(&memory, &mut bytes, address).unwrap();
        }
    }

    #[test]
    fn large_jobs_run_on_all_threads_at_once() {
        let (mut pool, (sender, results)) = (SenderPool::new(1), mpsc::channel());
        let barrier = Arc::new(Barrier::new(4));
        for _ in 0..4 {
            let (barrier, sender) = (Arc::clone(&barrier), sender.clone());
            thread::spawn(pool.add_thread(move |_| drop(sender.send(barrier.wait()))));
        }
        submit_jobs(&pool, 4);
        assert_eq!((0..4).map_while(|_| results.recv_timeout(TIMEOUT).ok()).count(), 4);
    }
}
