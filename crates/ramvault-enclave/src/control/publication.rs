//! Names an enclave's members in abstract sockets, so that a later host can identify them while it hangs.
//!
//! At every instant, one published digest is that of the published members, and these include every member that runs.

use std::collections::BTreeSet;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::SocketAddr;

use mio::net::UnixListener;
use ramvault_codec::compute_digest;
use ramvault_protocol::ArrayId;

use super::Assignment;

/// For each assigned member, an enclave listens at this abstract name followed by `[ARRAY_INDEX/]SLOT/ARRAY_ID`.
/// Release 0.3.0 has only `ARRAY_ID`. `socket_name` is that of its control socket, whose last field is random.
pub fn create_array_socket_prefix(socket_name: &str) -> String {
    format!("ramvault-array/{}/", socket_name.rsplit('/').next().unwrap_or_default())
}

/// An enclave listens at this abstract name while it runs no member outside `array_ids`. A host that finds it for the
/// members that it has found knows all.
pub fn create_digest_socket_name(socket_name: &str, array_ids: impl Iterator<Item = ArrayId>) -> String {
    let ids = Vec::from_iter(BTreeSet::from_iter(array_ids.map(|id| id.0)));
    let digest = compute_digest(ids.as_flattened());
    format!("{}all-{}", create_array_socket_prefix(socket_name), format_hex(&digest[..16]))
}

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Without the socket, a later host only cannot replace this enclave while it hangs.
fn bind_name(name: &str) -> Option<UnixListener> {
    UnixListener::bind_addr(&SocketAddr::from_abstract_name(name).ok()?).ok()
}

/// Its sockets accept nothing.
#[derive(Default)]
pub(super) struct Publication {
    /// That of the control socket. Without one, nothing is published.
    pub socket_name: Option<String>,
    members: Vec<(ArrayId, Option<UnixListener>)>,
    /// With its name.
    digest: Option<(String, UnixListener)>,
}

impl Publication {
    /// Publishes a member before `start_member` runs, and withdraws it if that fails.
    pub fn publish_member<T, E>(
        &mut self,
        array_id: ArrayId,
        slot_fields: &str,
        start_member: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        let array_ids = self.members.iter().map(|(id, _)| *id).chain([array_id]).collect();
        self.change_members(array_ids, |members, socket_name| {
            let create_name = |name| {
                format!("{}{slot_fields}/{}", create_array_socket_prefix(name), format_hex(&array_id.0))
            };
            members.push((array_id, socket_name.and_then(|name| bind_name(&create_name(name)))));
        });
        start_member().inspect_err(|_| self.withdraw_index(self.members.len() - 1))
    }

    pub fn withdraw_member(&mut self, array_id: ArrayId) {
        if let Some(index) = self.members.iter().position(|(id, _)| *id == array_id) {
            self.withdraw_index(index);
        }
    }

    fn withdraw_index(&mut self, index: usize) {
        let mut array_ids = Vec::from_iter(self.members.iter().map(|(id, _)| *id));
        array_ids.remove(index);
        self.change_members(array_ids, |members, _| drop(members.remove(index)));
    }

    /// Both digests exist while `change` runs. `array_ids` are the members after it.
    fn change_members(
        &mut self,
        array_ids: Vec<ArrayId>,
        change: impl FnOnce(&mut Vec<(ArrayId, Option<UnixListener>)>, Option<&str>),
    ) {
        let socket_name = self.socket_name.as_deref();
        let name = socket_name.map(|name| create_digest_socket_name(name, array_ids.into_iter()));
        let digest = self.digest.take_if(|(current, _)| Some(&*current) == name.as_ref());
        let digest = digest.or_else(|| name.and_then(|name| Some((name.clone(), bind_name(&name)?))));
        change(&mut self.members, socket_name);
        self.digest = digest;
    }
}

/// Returns the part of a member's socket name that precedes its array's id.
pub(super) fn format_slot_fields(assignment: &Assignment) -> String {
    let index_field = assignment.array_index.map(|index| format!("{index}/")).unwrap_or_default();
    format!("{index_field}{}", assignment.slot)
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_host_finds_all_members_while_one_is_being_assigned() {
        let socket_name = format!("ramvault/publication-{}", std::process::id());
        let is_bound =
            |name: String| UnixStream::connect_addr(&SocketAddr::from_abstract_name(name).unwrap()).is_ok();
        let has_member = |id: &ArrayId| {
            is_bound(format!("{}0/{}", create_array_socket_prefix(&socket_name), format_hex(&id.0)))
        };
        let has_digest =
            |ids: &[ArrayId]| is_bound(create_digest_socket_name(&socket_name, ids.iter().copied()));
        let is_complete = |ids: &[ArrayId]| ids.iter().all(has_member) && has_digest(ids);
        let [first, second] = [ArrayId([2; 32]), ArrayId([1; 32])];
        let mut publication =
            Publication { socket_name: Some(socket_name.clone()), ..Publication::default() };
        publication.publish_member(first, "0", || Ok::<_, ()>(())).unwrap();

        let refuse_member = || {
            assert!(is_complete(&[second, first]) && !has_digest(&[first]));
            Err::<(), _>(())
        };
        publication.publish_member(second, "0", refuse_member).unwrap_err();
        assert!(is_complete(&[first]) && !has_member(&second));
        publication.publish_member(first, "0", || Err::<(), _>(())).unwrap_err();
        assert!(is_complete(&[first]), "the refusal of a second member of an array withdrew the first");
        publication.withdraw_member(first);
        assert!(is_complete(&[]) && !has_member(&first));
    }
}
