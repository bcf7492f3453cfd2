//! Checks an assignment, builds its member and gives that to its lane.

use ramvault_channel::{Evidence, EvidenceVerifier, generate_random_bytes};
use ramvault_protocol::{Identity, JoinPolicy, MemberSetup, MemoryPlan, NodeKey, Role, Segment, Service};
use ramvault_transport::{EndpointSetup, MemberEndpoint};

use super::{Enclave, check_quote_size};
use crate::control::{Assignment, MAX_POLLING_TIME, MemoryLock, RequestError};
use crate::lane::{LaneMember, MemberProfile};
use crate::listener_takeover::ListenerTakeover;
use crate::member_table::AssignedMember;
use crate::memory::{MAX_TABLE_BYTES, check_table_size, lock_memory};
use crate::table::Table;

fn create_error(cause: impl ToString) -> RequestError {
    RequestError::InvalidAssignment { cause: cause.to_string() }
}

impl Enclave {
    pub(super) fn assign_member(&mut self, key: NodeKey, assignment: Assignment) -> Result<(), RequestError> {
        let (array_id, slot) = (assignment.genesis.compute_id(), assignment.slot);
        self.members.check_assignment(key, array_id)?;
        self.check_settings(&assignment)?;
        let identity = self.verify_identity(key, &assignment)?;
        let listen_address = self.acceptor.list_addresses().pop().ok_or(RequestError::NotListening)?;
        let Assignment { genesis, addresses, evidence, incumbent_address, member_config, .. } = assignment;
        let plan = MemoryPlan::new(genesis.geometry, genesis.sector_count, &member_config);
        let table = self.map_table(plan, assignment.table_budget_bytes)?;
        let mut table_range = table.get_range();
        let policy = JoinPolicy {
            incumbent: assignment
                .incumbent_join_segment
                .map(|segment| (Segment(segment), assignment.incumbent_margin)),
            prefill: assignment.prefill,
            dead_members: assignment.dead_members,
            exited_members: assignment.exited_members,
            refill_limit: assignment.refill_limit,
        };
        let (now, seed, memory) = (self.context.origin.elapsed(), generate_random_bytes(), Box::new(table));
        let setup =
            MemberSetup { genesis: genesis.clone(), identity, slot, memory, seed, config: member_config };
        let mut service = Service::new(setup, policy, now).map_err(create_error)?;
        service.set_lease_support(self.supports_join_leases);
        service.get_member_mut().set_catch_up_budget(self.catch_up_budget.clone());
        self.domain.into_iter().for_each(|domain| service.get_member_mut().set_domain(now, domain));
        table_range.metadata_addresses = service.get_member().list_metadata_addresses();
        let profile = MemberProfile {
            identity,
            array_id,
            slot,
            release_key: genesis.release_key,
            table_bytes: plan.table_bytes,
            polling_time: assignment.polling_time,
            is_latency_critical: !genesis.geometry.has_spares() || !assignment.polling_time.is_zero(),
        };
        let member = LaneMember::new(service, profile);
        self.start_lanes(&genesis)?;

        let secret_key =
            self.members.assign_member(key, AssignedMember { array_id, slot, plan, table_range })?;
        let advertised_address = addresses.get(slot.index()).cloned().flatten().unwrap_or(listen_address);
        let (role, release, table_bytes) = (member.get_role(), identity.release, plan.table_bytes);
        tracing::info!(%array_id, %slot, ?role, release, table_bytes, %advertised_address, "assigned");
        if let Some(address) = incumbent_address.clone() {
            self.listener_takeover = Some(ListenerTakeover::new(key, address, role == Role::Prefilling));
        }
        let result = self.get_lane(array_id).run_job(move |lane, now| {
            let endpoint = MemberEndpoint { key: *secret_key, slot, advertised_address, evidence };
            lane.add_member(
                now,
                member,
                EndpointSetup { genesis: &genesis, addresses, member: Some(endpoint) },
            )?;
            lane.with_member(now, key, |_, mut endpoint| {
                endpoint.set_incumbent_address(incumbent_address);
                endpoint.set_port_forwarding(assignment.port_forwarding);
            });
            Ok(())
        });
        result.map_err(|error| RequestError::from_system_call("start the endpoint".to_owned(), error))
    }

    fn check_settings(&self, assignment: &Assignment) -> Result<(), RequestError> {
        let Assignment { genesis, addresses, polling_time, incumbent_address, .. } = assignment;
        genesis.validate().map_err(create_error)?;
        let slot_count = genesis.geometry.slot_count();
        if addresses.len() > slot_count {
            return Err(create_error(format!("{} addresses for {slot_count} slots", addresses.len())));
        }
        if *polling_time > MAX_POLLING_TIME {
            return Err(create_error(format!("polling_time {polling_time:?} exceeds {MAX_POLLING_TIME:?}")));
        }
        if self.listener_takeover.is_some() || (incumbent_address.is_some() && self.count_assigned() > 0) {
            return Err(create_error(
                "a member with an incumbent_address would move the port of the other members",
            ));
        }
        Ok(())
    }

    /// The array's members would refuse the same evidence. Peers must see one release in both kinds of handshake.
    fn verify_identity(&self, key: NodeKey, assignment: &Assignment) -> Result<Identity, RequestError> {
        let Assignment { genesis, evidence, .. } = assignment;
        evidence.iter().try_for_each(check_quote_size)?;
        let mut verifier =
            EvidenceVerifier::simulated(genesis.platform_key, genesis.release_key, genesis.min_release);
        let mut verify_release = |key, evidence: &Option<Evidence>| {
            let result =
                evidence.as_ref().map(|evidence| verifier.verify_evidence(key, evidence)).transpose();
            result
                .map(|identity| identity.map(|identity| identity.release))
                .map_err(RequestError::InvalidEvidence)
        };
        match (
            verify_release(key, evidence)?,
            verify_release(self.enclave_key.get_public_key(), &self.evidence)?,
        ) {
            (None, None) => Err(create_error("it has no evidence, and the host has sent no Attest")),
            (Some(release), Some(enclave_release)) if release != enclave_release => Err(create_error(
                format!("its evidence has release {release}, and the enclave's {enclave_release}"),
            )),
            (Some(release), _) | (_, Some(release)) => Ok(Identity { key, release }),
        }
    }

    /// `budget_bytes` limits this table, and `MAX_TABLE_BYTES` all of them.
    fn map_table(&mut self, plan: MemoryPlan, budget_bytes: Option<u64>) -> Result<Table, RequestError> {
        let other_plans = || self.members.iter_assigned().map(|(_, member)| member.plan);
        let free_bytes = MAX_TABLE_BYTES.saturating_sub(other_plans().map(|plan| plan.table_bytes).sum());
        check_table_size(plan, budget_bytes.unwrap_or(free_bytes).min(free_bytes))?;
        // Locking the resident pages of other members would stall their lanes.
        if self.memory_lock == MemoryLock::Locked || other_plans().next().is_none() {
            let mapped_bytes = other_plans().map(MemoryPlan::get_resting_bytes).sum();
            let spare_bytes: u64 = other_plans().map(|plan| plan.spare_bytes).sum();
            self.memory_lock = lock_memory(mapped_bytes, spare_bytes + plan.get_total_bytes());
            if self.memory_lock != MemoryLock::Locked {
                tracing::warn!("{}", self.memory_lock);
            }
        }
        Table::map(plan.table_bytes)
    }
}
