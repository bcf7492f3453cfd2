//! Threads that encode the cache array's large entries, write its large frames and deliver large batches of answers
//! (`journal/one-owner.md`).

use ramvault_protocol::{EncodeJob, EncodedEntry};
use ramvault_transport::SendJob;

use super::array::Reports;
use super::delivery::Delivery;
use super::mailbox;
use super::network::ThreadOutput;

pub(super) enum Job {
    Encode(EncodeJob),
    Send(SendJob),
    Deliver(Delivery),
}

pub(super) enum FinishedJob {
    Encode(EncodedEntry),
    Send(SendJob),
}

pub(super) type JobSender = crossbeam_channel::Sender<Job>;
type JobReceiver = crossbeam_channel::Receiver<Job>;

/// It holds at most the entries of the writer's window, one job for each link, and `MAX_OPEN_JOBS` deliveries.
pub(super) fn create_job_queue() -> (JobSender, JobReceiver) {
    crossbeam_channel::unbounded()
}

pub(super) fn run_jobs(jobs: &JobReceiver, outputs: &mailbox::Sender<ThreadOutput>) {
    for job in jobs {
        let output = match job {
            Job::Encode(job) => {
                let entry = job.run();
                // Before the entry can commit, so that `wait_erased` finds no plaintext here.
                drop(job);
                ThreadOutput::Job(FinishedJob::Encode(entry))
            }
            Job::Deliver(mut delivery) => {
                delivery.run();
                ThreadOutput::Reports(Reports { finished_delivery_count: 1, ..Reports::default() })
            }
            Job::Send(mut job) => {
                job.run();
                ThreadOutput::Job(FinishedJob::Send(job))
            }
        };
        // The send fails only while the volume stops.
        let _ = outputs.send(output);
    }
}
