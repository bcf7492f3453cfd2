//! The control thread's state, and what each of the host's requests does to it.

mod assignment;
mod notices;

use std::sync::Arc;

use ramvault_channel::{BootKey, Evidence, MAX_QUOTE_BYTES};
use ramvault_protocol::{ArrayId, CatchUpBudget, DomainId, Genesis, NodeKey, Timestamp};
use ramvault_transport::{Transport, get_lane};

use crate::acceptor::Acceptor;
use crate::control::{
    EndCause, EndedMember, MAX_LANES, MemberList, MemberRequest, MemoryLock, Request, RequestError, Response,
};
use crate::lane::{Lane, LaneContext, LaneHandle, choose_lane_count};
use crate::listener_takeover::ListenerTakeover;
use crate::member_table::MemberTable;
use crate::population::Populator;

pub(crate) struct Enclave {
    context: Arc<LaneContext>,
    /// It only authenticates sessions. A member with this key could be assigned again with an empty table.
    enclave_key: Arc<BootKey>,
    evidence: Option<Evidence>,
    /// That of the last `Supervise`.
    domain: Option<DomainId>,
    supports_join_leases: bool,
    members: MemberTable,
    populator: Populator,
    catch_up_budget: CatchUpBudget,
    /// See [`Request::GetBootKey`].
    boot_member_key: Option<NodeKey>,
    /// Set by the host, or else by the first assignment.
    lane_count: Option<u8>,
    /// Empty until the first assignment.
    lanes: Vec<LaneHandle>,
    pub(crate) acceptor: Acceptor,
    listener_takeover: Option<ListenerTakeover>,
    memory_lock: MemoryLock,
    /// The lanes whose burst of traffic has not ended.
    active_burst_count: usize,
    /// Those that the host has not been told of.
    ended_members: Vec<EndedMember>,
}

/// No peer accepts a handshake with a larger quote, and one beyond a Noise message would panic the lane.
fn check_quote_size(evidence: &Evidence) -> Result<(), RequestError> {
    let quote_bytes = evidence.quote.0.len();
    if quote_bytes > MAX_QUOTE_BYTES {
        let cause = format!("the quote has {quote_bytes} bytes, and the limit is {MAX_QUOTE_BYTES}");
        return Err(RequestError::Malformed { cause });
    }
    Ok(())
}

impl Enclave {
    pub(crate) fn new(context: Arc<LaneContext>) -> std::io::Result<Self> {
        Ok(Self {
            context,
            enclave_key: Arc::new(BootKey::generate()),
            evidence: None,
            domain: None,
            supports_join_leases: false,
            members: MemberTable::default(),
            populator: Populator::default(),
            catch_up_budget: CatchUpBudget::default(),
            boot_member_key: None,
            lane_count: None,
            lanes: Vec::new(),
            acceptor: Acceptor::new()?,
            listener_takeover: None,
            memory_lock: MemoryLock::Locked,
            active_burst_count: 0,
            ended_members: Vec::new(),
        })
    }

    /// Includes the members that are being wiped.
    pub(crate) fn count_assigned(&self) -> usize {
        self.members.iter_assigned().count()
    }

    pub(crate) fn is_boot_member(&self, key: NodeKey) -> bool {
        self.boot_member_key == Some(key)
    }

    pub(crate) fn take_ended_members(&mut self) -> Vec<EndedMember> {
        std::mem::take(&mut self.ended_members)
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        let accept_time = self.acceptor.get_deadline().filter(|_| self.count_assigned() > 0);
        self.listener_takeover
            .as_ref()
            .map(ListenerTakeover::get_retry_time)
            .into_iter()
            .chain(accept_time)
            .min()
    }

    /// Connections wait in the backlog while no member is assigned.
    pub(crate) fn handle_listeners(&mut self, has_event: bool) {
        let now = self.context.origin.elapsed();
        if let Some(takeover) =
            self.listener_takeover.take_if(|takeover| takeover.try_listen(now, &mut self.acceptor))
        {
            let key = takeover.member_key;
            self.post_to_all_lanes(move |lane, now| {
                lane.with_member(now, key, |_, mut endpoint| endpoint.set_incumbent_address(None));
            });
        }
        if has_event {
            self.acceptor.take_events();
        }
        if self.count_assigned() > 0 {
            self.acceptor.accept_connections(now, self.lanes.len() as u8, |lane_index, socket| {
                self.lanes[usize::from(lane_index)]
                    .post_job(move |lane, now| lane.transport.add_connection(now, socket));
            });
        }
    }

    fn get_lane(&self, array_id: ArrayId) -> &LaneHandle {
        &self.lanes[usize::from(get_lane(array_id, self.lanes.len() as u8))]
    }

    fn post_to_all_lanes(&self, job: impl FnOnce(&mut Lane, Timestamp) + Clone + Send + 'static) {
        self.lanes.iter().for_each(|lane| lane.post_job(job.clone()));
    }

    fn start_lanes(&mut self, genesis: &Genesis) -> Result<(), RequestError> {
        let lane_count = *self.lane_count.get_or_insert_with(|| {
            let cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
            choose_lane_count(self.evidence.is_some(), genesis.geometry, genesis.sector_count, cpu_count)
        });
        while self.lanes.len() < lane_count.into() {
            let lane = LaneHandle::start(Arc::clone(&self.context), |registry| {
                let mut transport = Transport::for_enclave(registry, Arc::clone(&self.enclave_key));
                transport.set_lane_count(lane_count);
                self.evidence.iter().for_each(|evidence| transport.set_evidence(evidence.clone()));
                transport
            });
            self.lanes.push(
                lane.map_err(|error| RequestError::from_system_call("start a lane".to_owned(), error))?,
            );
        }
        Ok(())
    }

    /// The caller exits after a successful `Exit`, and decides on an `Abort`.
    pub(crate) fn handle_request(&mut self, request: Request) -> Result<Response, RequestError> {
        match request {
            Request::Supervise { domain, supports_join_leases, .. } => {
                (self.domain, self.supports_join_leases) = (domain, supports_join_leases);
                self.post_to_all_lanes(move |lane, now| {
                    lane.for_each_member(now, |member, _| {
                        member.service.set_lease_support(supports_join_leases);
                        match domain {
                            Some(domain) => member.service.get_member_mut().set_domain(now, domain),
                            // A daemon of release 0.3.0 would not report a rollback.
                            None => member.service.set_layout_release(0),
                        }
                    })
                });
            }
            Request::SetLaneCount(lane_count) => {
                let is_valid = lane_count.is_power_of_two() && lane_count <= MAX_LANES;
                if !is_valid || (!self.lanes.is_empty() && Some(lane_count) != self.lane_count) {
                    return Err(RequestError::InvalidLaneCount { lane_count });
                }
                self.lane_count = Some(lane_count);
            }
            Request::Listen(address) => return self.acceptor.add_listener(address).map(Response::Listening),
            Request::CloseListener(address) => self.acceptor.close_listener(address)?,
            Request::Advertise(address) => self.post_to_all_lanes(move |lane, now| {
                lane.for_each_member(now, |_, mut endpoint| endpoint.set_advertised_address(address.clone()))
            }),
            Request::Attest(evidence) => {
                check_quote_size(&evidence)?;
                self.evidence = Some(evidence.clone());
                self.post_to_all_lanes(move |lane, _| lane.transport.set_evidence(evidence));
            }
            Request::ListMembers | Request::WatchMembers => {
                return Ok(Response::Members(self.list_members()));
            }
            Request::CreateMember => return self.members.create_member().map(Response::MemberKey),
            Request::GetBootKey => {
                let key = self.boot_member_key.map_or_else(|| self.members.create_member(), Ok)?;
                return Ok(Response::BootKey(*self.boot_member_key.insert(key)));
            }
            Request::ForMember { key, request } => return self.handle_member_request(key, request),
            Request::ForBootMember(request) => {
                return self
                    .handle_member_request(self.boot_member_key.ok_or(RequestError::NotAssigned)?, request);
            }
            Request::EndMember(key) => match self.members.get_assigned(key) {
                Ok(member) => {
                    self.get_lane(member.array_id).run_job(move |lane, now| lane.end_member(now, key))
                }
                Err(_) => self.ended_members.extend(self.members.remove_member(key, EndCause::Requested)),
            },
            Request::EndUnusedMember { key, max_epoch } => {
                let member = self.members.get_assigned(key)?;
                self.get_lane(member.array_id).run_job(move |lane, now| {
                    if let Ok(Response::Status(status)) =
                        lane.handle_request(now, key, MemberRequest::GetStatus)
                        && !status.has_new_signer(max_epoch)
                    {
                        lane.end_member(now, key);
                    }
                })
            }
            Request::Exit if self.count_assigned() > 0 => {
                return Err(RequestError::NotEmpty { member_count: self.count_assigned() });
            }
            Request::Exit | Request::Abort => {}
        }
        Ok(Response::Done)
    }

    fn list_members(&self) -> MemberList {
        MemberList {
            enclave_key: self.enclave_key.get_public_key(),
            certificate: self.evidence.as_ref().map(|evidence| evidence.certificate.clone()),
            listen_addresses: self.acceptor.list_addresses(),
            members: self.members.list_members(),
            ended: self.members.list_ended(),
        }
    }

    fn handle_member_request(
        &mut self,
        key: NodeKey,
        request: MemberRequest,
    ) -> Result<Response, RequestError> {
        if let MemberRequest::Assign(assignment) = request {
            return self.assign_member(key, *assignment).map(|()| Response::Done);
        }
        let member = self.members.get_assigned(key)?;
        let lane = self.get_lane(member.array_id);
        let mut response = lane.run_job(move |lane, now| lane.handle_request(now, key, request))?;
        if let Response::Status(status) = &mut response {
            status.table_address = member.table_range.address as u64;
            status.memory_lock = self.memory_lock.clone();
            status.is_port_blocked =
                self.listener_takeover.as_ref().is_some_and(|takeover| takeover.member_key == key);
        }
        Ok(response)
    }
}
