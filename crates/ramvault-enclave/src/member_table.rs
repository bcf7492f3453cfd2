//! Which members the enclave has. A key passes through the states of `MemberState` in order, and then is forgotten.

use std::collections::VecDeque;

use ramvault_channel::BootKey;
use ramvault_protocol::{ArrayId, MemoryPlan, NodeKey, Slot};

use crate::control::{EndCause, EndedMember, MAX_ENDED_MEMBERS, MAX_MEMBERS, MemberEntry, RequestError};
use crate::table::TableRange;

pub(crate) struct AssignedMember {
    pub(crate) array_id: ArrayId,
    pub(crate) slot: Slot,
    pub(crate) plan: MemoryPlan,
    pub(crate) table_range: TableRange,
}

enum MemberState {
    /// The only copy of the secret key. It is boxed, so that the table's growth leaves no other.
    Created(Box<BootKey>),
    /// The member runs on a lane, or is being wiped.
    Assigned(AssignedMember),
}

#[derive(Default)]
pub(crate) struct MemberTable {
    members: Vec<(NodeKey, MemberState)>,
    ended: VecDeque<EndedMember>,
}

impl MemberTable {
    pub(crate) fn create_member(&mut self) -> Result<NodeKey, RequestError> {
        if self.members.len() >= MAX_MEMBERS {
            return Err(RequestError::TooManyMembers);
        }
        let secret_key = Box::new(BootKey::generate());
        let key = secret_key.get_public_key();
        self.members.push((key, MemberState::Created(secret_key)));
        Ok(key)
    }

    fn find_index(&self, key: NodeKey) -> Result<usize, RequestError> {
        self.members.iter().position(|(other, _)| *other == key).ok_or(RequestError::UnknownMember { key })
    }

    pub(crate) fn get_assigned(&self, key: NodeKey) -> Result<&AssignedMember, RequestError> {
        match &self.members[self.find_index(key)?].1 {
            MemberState::Created(_) => Err(RequestError::NotAssigned),
            MemberState::Assigned(member) => Ok(member),
        }
    }

    pub(crate) fn iter_assigned(&self) -> impl Iterator<Item = (NodeKey, &AssignedMember)> {
        self.members.iter().filter_map(|(key, state)| match state {
            MemberState::Created(_) => None,
            MemberState::Assigned(member) => Some((*key, member)),
        })
    }

    /// Returns an error unless `key` is unused and no other member has the array.
    pub(crate) fn check_assignment(&self, key: NodeKey, array_id: ArrayId) -> Result<(), RequestError> {
        if let MemberState::Assigned(AssignedMember { array_id, slot, .. }) =
            self.members[self.find_index(key)?].1
        {
            return Err(RequestError::AlreadyAssigned { array_id, slot });
        }
        match self.iter_assigned().find(|(_, member)| member.array_id == array_id) {
            Some((key, member)) => Err(RequestError::ArrayAlreadyServed { key, array_id, slot: member.slot }),
            None => Ok(()),
        }
    }

    /// Returns the secret key, which the table no longer has.
    pub(crate) fn assign_member(
        &mut self,
        key: NodeKey,
        member: AssignedMember,
    ) -> Result<Box<BootKey>, RequestError> {
        self.check_assignment(key, member.array_id)?;
        let index = self.find_index(key)?;
        match std::mem::replace(&mut self.members[index].1, MemberState::Assigned(member)) {
            MemberState::Created(secret_key) => Ok(secret_key),
            MemberState::Assigned(_) => unreachable!("check_assignment has refused a used key"),
        }
    }

    /// Call it once nothing of the member is left in memory. Returns `None` for an unknown key.
    pub(crate) fn remove_member(&mut self, key: NodeKey, cause: EndCause) -> Option<EndedMember> {
        let (_, state) = self.members.remove(self.find_index(key).ok()?);
        let ended = EndedMember { key, array: state.get_array(), cause };
        self.ended.drain(..(self.ended.len() + 1).saturating_sub(MAX_ENDED_MEMBERS));
        self.ended.push_back(ended);
        Some(ended)
    }

    pub(crate) fn list_members(&self) -> Vec<MemberEntry> {
        self.members.iter().map(|(key, state)| MemberEntry { key: *key, array: state.get_array() }).collect()
    }

    pub(crate) fn list_ended(&self) -> Vec<EndedMember> {
        self.ended.iter().copied().collect()
    }
}

impl MemberState {
    fn get_array(&self) -> Option<(ArrayId, Slot)> {
        match self {
            Self::Created(_) => None,
            Self::Assigned(member) => Some((member.array_id, member.slot)),
        }
    }
}
