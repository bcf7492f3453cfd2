//! A lane: one thread with its own transport and members. Lanes share no state, and no member ever changes its lane.
//!
//! An iteration costs nothing for an idle member: `ready_ids` has those with input, and `timers` orders the rest.

mod count;
mod handle;
mod member;
mod scheduling;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use ramvault_protocol::{NodeKey, Peer, Role, Timestamp};
use ramvault_transport::{EndpointEvent, EndpointId, EndpointMut, EndpointSetup, Transport};

pub(crate) use self::count::choose_lane_count;
pub(crate) use self::handle::{LaneContext, LaneHandle};
pub(crate) use self::member::{LaneMember, MemberProfile};
use self::scheduling::Scheduling;
use crate::control::{EndCause, MemberRequest, RequestError, Response};
use crate::memory::wipe_stack;
use crate::notice::Notice;

const WAKER_TOKEN: Token = Token(usize::MAX);
const MAX_EVENTS: usize = 256;
/// Once the members' timers have taken this long, the lane reads its sockets again.
const TIMER_BUDGET: Duration = Duration::from_micros(50);
/// While a lane has several members, each takes this many messages per iteration, and the rest are lost as in a full
/// queue. The transport limits only bytes, and one read can hold 8,000 requests. It holds fewer than this with shards.
const MAX_ITERATION_MESSAGES: usize = 256;
/// How soon a joiner looks at a closed `JoinGate` again.
const GATE_RETRY_DELAY: Duration = Duration::from_millis(1);

type Job = Box<dyn FnOnce(&mut Lane, Timestamp) + Send>;

pub(crate) struct Lane {
    context: Arc<LaneContext>,
    pub(crate) transport: Transport,
    /// By `EndpointId::index`.
    members: Vec<Option<(EndpointId, Box<LaneMember>)>>,
    timers: BTreeSet<(Timestamp, EndpointId)>,
    /// The members that have had an input since they last sent their output.
    ready_ids: Vec<EndpointId>,
    /// They are sent after the wipe of the stack, which may hold fragments of a stopped member's shards.
    notices: Vec<Notice>,
    scheduling: Scheduling,
    iteration_count: u64,
    wakeup_count: u64,
}

impl Lane {
    fn new(context: Arc<LaneContext>, transport: Transport) -> Self {
        Self {
            scheduling: Scheduling::new(context.origin.elapsed()),
            context,
            transport,
            members: Vec::new(),
            timers: BTreeSet::new(),
            ready_ids: Vec::new(),
            notices: Vec::new(),
            iteration_count: 0,
            wakeup_count: 0,
        }
    }

    /// Returns only if `poll` fails.
    fn run_loop(&mut self, mut poll: Poll, jobs: &Receiver<Job>) -> io::Error {
        let (mut events, mut may_have_job) = (Events::with_capacity(MAX_EVENTS), true);
        loop {
            let (now, deadline) = (self.context.origin.elapsed(), self.get_deadline());
            let is_polling = self.scheduling.is_polling(now);
            let timeout = if is_polling || may_have_job {
                Some(Duration::ZERO)
            } else {
                deadline.map(|deadline| deadline.saturating_sub(now))
            };
            match poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                Err(error) => return error,
                Ok(()) => self.wakeup_count += u64::from(timeout != Some(Duration::ZERO)),
            }
            for event in &events {
                match event.token() {
                    WAKER_TOKEN => may_have_job = true,
                    _ => self.transport.handle_event(event),
                }
            }
            let now = self.context.origin.elapsed();
            if may_have_job || !events.is_empty() || deadline.is_some_and(|deadline| deadline <= now) {
                // One job at a time, so that neither the host nor a flood of connections starves the members.
                let job = may_have_job.then(|| jobs.try_recv().ok()).flatten();
                may_have_job = job.is_some();
                self.scheduling.yield_timer.restart();
                self.run_iteration(now, job);
                wipe_stack();
                self.notices.drain(..).for_each(|notice| self.context.notices.send_notice(notice));
                self.scheduling.yield_if_due();
            }
            // Also after a message: the same round has probably reached the next enclave on this CPU.
            if is_polling {
                self.scheduling.yield_timer.yield_cpu();
            }
        }
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        let member_deadline = self.timers.first().map(|(deadline, _)| *deadline);
        [member_deadline, self.transport.poll_timeout(), self.scheduling.get_burst_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Handles one batch of input, and sends its answers before a timer or `job` can delay them.
    // Its frame must be below that of the caller, which wipes it.
    #[inline(never)]
    fn run_iteration(&mut self, now: Timestamp, job: Option<Job>) {
        self.iteration_count += 1;
        self.handle_input(now);
        if self.transport.poll_timeout().is_some_and(|deadline| deadline <= now) {
            // A new link outlasts the members, and its unused bytes are copies from the stack.
            wipe_stack();
        }
        self.transport.handle_timeout(now);
        self.flush_output(now);
        self.handle_timers(now);
        if let Some(job) = job {
            job(self, now);
        }
        self.flush_output(now);
        if let Some(is_active) = self.scheduling.record_traffic(now, self.transport.get_traffic_bytes()) {
            self.notices.push(Notice::Burst { is_active });
        }
    }

    #[inline(never)]
    fn handle_input(&mut self, now: Timestamp) {
        let mut has_client_input = false;
        while let Some((id, event)) = self.transport.poll_event(now) {
            if matches!(event, EndpointEvent::Message { .. }) && !self.admit_message(id) {
                continue;
            }
            match event {
                EndpointEvent::Message { from: Peer::Client(_), .. } => {
                    has_client_input = true;
                    if let Some((_, member)) = &self.members[id.index()] {
                        self.scheduling.record_client_message(now, member.profile.polling_time);
                    }
                }
                EndpointEvent::Message { .. } if std::mem::take(&mut has_client_input) => {
                    self.flush_output(now)
                }
                _ => {}
            }
            self.call_member(now, id, |member, endpoint| member.handle_event(now, event, endpoint));
            self.scheduling.yield_if_due();
        }
    }

    /// Returns false if the member has had its share of this iteration.
    fn admit_message(&mut self, id: EndpointId) -> bool {
        let Some((_, member)) = &mut self.members[id.index()] else { return false };
        let (iteration, message_count) = member.iteration_messages;
        let message_count = if iteration == self.iteration_count { message_count + 1 } else { 1 };
        member.iteration_messages = (self.iteration_count, message_count);
        message_count <= MAX_ITERATION_MESSAGES || self.scheduling.member_count == 1
    }

    fn handle_timers(&mut self, now: Timestamp) {
        let mut start_time = None;
        while let Some(&(deadline, id)) = self.timers.first()
            && deadline <= now
            && start_time.get_or_insert_with(Instant::now).elapsed() < TIMER_BUDGET
        {
            self.timers.pop_first();
            self.call_member(now, id, |member, endpoint| {
                member.deadline = None;
                member.handle_timeout(now, endpoint)
            });
        }
    }

    /// Gives an input to a member. Returns `None` if it has stopped.
    fn call_member<T>(
        &mut self,
        now: Timestamp,
        id: EndpointId,
        call: impl FnOnce(&mut LaneMember, EndpointMut<'_>) -> T,
    ) -> Option<T> {
        let (_, member) = self.members[id.index()].as_mut()?;
        if !std::mem::replace(&mut member.is_ready, true) {
            self.ready_ids.push(id);
        }
        self.catch_panic(now, id, call)
    }

    /// A panic stops only its member, whose state is never read again.
    fn catch_panic<T>(
        &mut self,
        now: Timestamp,
        id: EndpointId,
        call: impl FnOnce(&mut LaneMember, EndpointMut<'_>) -> T,
    ) -> Option<T> {
        let (_, member) = self.members[id.index()].as_mut()?;
        let endpoint = self.transport.get_endpoint_mut(id);
        let result = catch_unwind(AssertUnwindSafe(|| call(member, endpoint))).ok();
        if result.is_none() {
            self.stop_member(now, id, EndCause::Panicked);
        }
        result
    }

    /// Sends the output of the ready members, with one write for each peer, and sets their timers.
    fn flush_output(&mut self, now: Timestamp) {
        let (mut ready_ids, mut retired_ids) = (std::mem::take(&mut self.ready_ids), Vec::new());
        let (mut notices, context) = (Vec::new(), Arc::clone(&self.context));
        let mut is_gate_open = None;
        for id in ready_ids.drain(..) {
            let deadlines = self.catch_panic(now, id, |member, endpoint| {
                member.is_ready = false;
                if member.service.may_join()
                    && !*is_gate_open.get_or_insert_with(|| context.join_gate.is_open())
                {
                    return (member.deadline, Some(now + GATE_RETRY_DELAY));
                }
                let key = member.get_key();
                notices
                    .extend(member.take_population_request().map(|priority| Notice::Populate(key, priority)));
                notices.extend(member.send_output(now, endpoint).map(|role| Notice::RoleChanged(key, role)));
                retired_ids.extend((member.get_role() == Role::Retired).then_some(id));
                // A member that is always due goes behind the others that are.
                let earliest_time = member.deadline.map_or(now, |deadline| deadline.min(now));
                (member.deadline, member.service.poll_timeout().map(|deadline| deadline.max(earliest_time)))
            });
            if let Some((previous_deadline, deadline)) = deadlines.filter(|(previous, next)| previous != next)
            {
                self.move_timer(id, previous_deadline, deadline);
            }
        }
        self.ready_ids = ready_ids;
        self.notices.append(&mut notices);
        self.transport.flush(now);
        for id in retired_ids {
            self.stop_member(now, id, EndCause::Retired);
        }
    }

    fn move_timer(
        &mut self,
        id: EndpointId,
        previous_deadline: Option<Timestamp>,
        deadline: Option<Timestamp>,
    ) {
        if let Some(previous_deadline) = previous_deadline {
            self.timers.remove(&(previous_deadline, id));
        }
        self.timers.extend(deadline.map(|deadline| (deadline, id)));
        if let Some((_, member)) = &mut self.members[id.index()] {
            member.deadline = deadline;
        }
    }

    /// Removes the member's endpoint, with its key and its queued frames. Another thread wipes the rest.
    fn stop_member(&mut self, now: Timestamp, id: EndpointId, cause: EndCause) {
        let Some((_, member)) = self.members[id.index()].take() else { return };
        self.move_timer(id, member.deadline, None);
        self.ready_ids.retain(|other| *other != id);
        self.transport.remove_endpoint(now, id);
        self.transport.flush(now);
        self.scheduling.member_count -= 1;
        self.scheduling.table_bytes -= member.profile.table_bytes;
        self.notices.push(Notice::Stopped(member, cause));
    }

    /// After an error, the member has stopped.
    pub(crate) fn add_member(
        &mut self,
        now: Timestamp,
        member: Box<LaneMember>,
        setup: EndpointSetup<'_>,
    ) -> io::Result<()> {
        let id = match self.transport.add_endpoint(setup) {
            Ok(id) => id,
            Err(error) => {
                self.notices.push(Notice::Stopped(member, EndCause::Requested));
                return Err(error);
            }
        };
        self.scheduling.member_count += 1;
        self.scheduling.table_bytes += member.profile.table_bytes;
        self.members.resize_with(self.members.len().max(id.index() + 1), || None);
        self.members[id.index()] = Some((id, member));
        self.call_member(now, id, |_, _| ());
        Ok(())
    }

    fn find_member(&self, key: NodeKey) -> Option<EndpointId> {
        self.members.iter().flatten().find(|(_, member)| member.get_key() == key).map(|(id, _)| *id)
    }

    pub(crate) fn end_member(&mut self, now: Timestamp, key: NodeKey) {
        if let Some(id) = self.find_member(key) {
            self.stop_member(now, id, EndCause::Requested);
        }
    }

    pub(crate) fn handle_request(
        &mut self,
        now: Timestamp,
        key: NodeKey,
        request: MemberRequest,
    ) -> Result<Response, RequestError> {
        let result =
            self.with_member(now, key, |member, endpoint| member.handle_request(now, request, endpoint));
        let mut response = result.ok_or(RequestError::UnknownMember { key })??;
        if let Response::Status(status) = &mut response {
            status.wakeup_count = self.wakeup_count;
        }
        Ok(response)
    }

    /// Returns `None` if the member `key` has stopped.
    pub(crate) fn with_member<T>(
        &mut self,
        now: Timestamp,
        key: NodeKey,
        call: impl FnOnce(&mut LaneMember, EndpointMut<'_>) -> T,
    ) -> Option<T> {
        self.call_member(now, self.find_member(key)?, call)
    }

    pub(crate) fn for_each_member(
        &mut self,
        now: Timestamp,
        mut call: impl FnMut(&mut LaneMember, EndpointMut<'_>),
    ) {
        for id in Vec::from_iter(self.members.iter().flatten().map(|(id, _)| *id)) {
            self.call_member(now, id, &mut call);
        }
    }
}
