//! Threads that encode the cache array's large entries, write its large frames and wake large batches of tasks
//! (`journal/one-owner.md`).

use ramvault_protocol::{EncodeJob, EncodedEntry};
use ramvault_transport::SendJob;

use super::mailbox;
use super::network::ThreadOutput;
use super::reply::Wakeup;

pub(super) enum Job {
    Encode(EncodeJob),
    Send(SendJob),
    Wake(Vec<Wakeup>),
}

pub(super) enum FinishedJob {
    Encode(EncodedEntry),
    Send(SendJob),
}

pub(super) type JobSender = crossbeam_channel::Sender<Job>;
type JobReceiver = crossbeam_channel::Receiver<Job>;

/// It holds at most the entries of the writer's window, one job for each link, and a wakeup for each waiting task.
pub(super) fn create_job_queue() -> (JobSender, JobReceiver) {
    crossbeam_channel::unbounded()
}

pub(super) fn run_jobs(jobs: &JobReceiver, outputs: &mailbox::Sender<ThreadOutput>) {
    for job in jobs {
        let finished_job = match job {
            Job::Encode(job) => {
                let entry = job.run();
                // Before the entry can commit, so that `wait_erased` finds no plaintext here.
                drop(job);
                FinishedJob::Encode(entry)
            }
            Job::Wake(wakeups) => {
                drop(wakeups);
                continue;
            }
            Job::Send(mut job) => {
                job.run();
                FinishedJob::Send(job)
            }
        };
        // The send fails only while the volume stops.
        let _ = outputs.send(ThreadOutput::Job(finished_job));
    }
}
