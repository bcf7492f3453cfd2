//! Sends answers and wipes released bodies. Both are cache misses, which would limit the volume thread's throughput,
//! so large batches go to other threads (`journal/one-owner.md`).

use ramvault_protocol::volume::{Body, Outcome};

use super::call::Answer;

/// This many answers take longer than waking another thread.
const MIN_JOB_ANSWERS: usize = 16;
/// The same for bodies.
const MIN_JOB_BODIES: usize = 32;
const MAX_JOB_ANSWERS: usize = 64;
/// Beyond this, the volume thread delivers by itself.
const MAX_OPEN_JOBS: usize = 256;

#[derive(Default)]
pub(super) struct Delivery {
    pub answers: Vec<Answer>,
    pub released_bodies: Vec<Body>,
}

impl Delivery {
    pub fn run(&mut self) {
        self.answers.drain(..).for_each(Answer::send);
        self.released_bodies.clear();
    }
}

#[derive(Default)]
pub(super) struct DeliveryQueue {
    pub next: Delivery,
    /// The deliveries that other threads have not finished.
    pub open_job_count: usize,
    /// An open job may hold an old value, so `Outcome::Erased` waits until none is open. No job starts meanwhile.
    erasure_answers: Vec<Answer>,
}

impl DeliveryQueue {
    /// `start_job` returns its argument if there is no other thread to run it.
    pub fn flush(&mut self, mut start_job: impl FnMut(Delivery) -> Option<Delivery>) {
        let Delivery { answers, released_bodies } = &mut self.next;
        let is_erasure = |answer: &mut Answer| matches!(answer, Answer::Outcome(_, Ok(Outcome::Erased)));
        self.erasure_answers.extend(answers.extract_if(.., is_erasure));
        while self.erasure_answers.is_empty()
            && self.open_job_count < MAX_OPEN_JOBS
            && (answers.len() >= MIN_JOB_ANSWERS || released_bodies.len() >= MIN_JOB_BODIES)
        {
            let job_count = answers.len().div_ceil(MAX_JOB_ANSWERS).max(1);
            let job = Delivery {
                answers: answers.drain(..answers.len() / job_count).collect(),
                released_bodies: released_bodies.drain(..released_bodies.len() / job_count).collect(),
            };
            match start_job(job) {
                Some(mut job) => job.run(),
                None => self.open_job_count += 1,
            }
        }
        self.next.run();
        if self.open_job_count == 0 {
            self.erasure_answers.drain(..).for_each(Answer::send);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_channel::oneshot;
    use ramvault_protocol::volume::VolumeVersion;

    use super::*;
    use crate::operation::OutcomeReceiver;

    fn queue_answer(queue: &mut DeliveryQueue, outcome: Outcome) -> OutcomeReceiver {
        let (sender, receiver) = oneshot::channel();
        queue.next.answers.push(Answer::Outcome(sender, Ok(outcome)));
        receiver
    }

    fn queue_commits(queue: &mut DeliveryQueue, count: usize) -> Vec<OutcomeReceiver> {
        (0..count).map(|_| queue_answer(queue, Outcome::Written(VolumeVersion::UNWRITTEN))).collect()
    }

    #[test]
    fn answers_beyond_the_job_limit_are_sent_at_once() {
        let mut queue = DeliveryQueue::default();
        let mut commits = queue_commits(&mut queue, (MAX_OPEN_JOBS + 1) * MAX_JOB_ANSWERS);
        let mut jobs = Vec::new();
        queue.flush(|job| {
            jobs.push(job);
            None
        });
        commits.retain_mut(|commit| commit.try_recv() != Ok(None));
        assert_eq!((jobs.len(), commits.len()), (MAX_OPEN_JOBS, MAX_JOB_ANSWERS));
    }

    #[test]
    fn an_erasure_is_reported_only_after_every_earlier_job_has_wiped_its_bodies() {
        let (mut queue, mut jobs, body) = (DeliveryQueue::default(), Vec::new(), Body::default());
        let mut commits = queue_commits(&mut queue, MAX_JOB_ANSWERS + 1);
        queue.next.released_bodies.push(Arc::clone(&body));
        queue.flush(|job| {
            jobs.push(job);
            None
        });
        assert_eq!((jobs.len(), Arc::strong_count(&body)), (2, 2));

        let mut erasure = queue_answer(&mut queue, Outcome::Erased);
        for mut job in jobs {
            commits.extend(queue_commits(&mut queue, MIN_JOB_ANSWERS));
            queue.flush(|_| panic!("a new job would delay the erasure"));
            assert_eq!(erasure.try_recv(), Ok(None));
            job.run();
            queue.open_job_count -= 1;
        }
        queue.flush(Some);
        assert_eq!((erasure.try_recv(), Arc::strong_count(&body)), (Ok(Some(Ok(Outcome::Erased))), 1));
        assert!(commits.iter_mut().all(|commit| matches!(commit.try_recv(), Ok(Some(Ok(_))))));
    }
}
