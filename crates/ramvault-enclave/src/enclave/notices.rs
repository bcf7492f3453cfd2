//! The work that a lane leaves to other threads, because it would delay the lane's clients.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{SendError, sync_channel};

use ramvault_protocol::Role;

use super::Enclave;
use crate::control::EndCause;
use crate::lane::LaneMember;
use crate::memory::wipe_stack;
use crate::notice::{Notice, NoticeSender};

const WIPE_STACK_BYTES: usize = 256 << 10;

impl Enclave {
    pub(crate) fn handle_notice(&mut self, notice: Notice) {
        match notice {
            Notice::RoleChanged(key, role) => {
                if let Some(takeover) =
                    self.listener_takeover.as_mut().filter(|takeover| takeover.member_key == key)
                {
                    takeover.set_candidate(role == Role::Prefilling);
                }
            }
            Notice::Populate(key, priority) => {
                if let Ok(member) = self.members.get_assigned(key) {
                    self.populator.add_table(member.table_range.clone(), priority);
                }
            }
            Notice::Stopped(member, cause) => self.start_wipe(member, cause),
            Notice::Wiped(key, cause) => self.ended_members.extend(self.members.remove_member(key, cause)),
            Notice::Burst { is_active: true } => self.active_burst_count += 1,
            Notice::Burst { is_active: false } => {
                self.active_burst_count -= 1;
                #[cfg(target_env = "gnu")]
                if self.active_burst_count == 0 {
                    crate::heap::trim_heap_in_background();
                }
            }
        }
    }

    fn start_wipe(&mut self, member: Box<LaneMember>, cause: EndCause) {
        let (key, array_id, slot) = (member.get_key(), member.profile.array_id, member.profile.slot);
        tracing::info!(%array_id, %slot, ?cause, "the member has stopped");
        self.listener_takeover.take_if(|takeover| takeover.member_key == key);
        if self.is_boot_member(key) && self.count_assigned() == 1 {
            // The wipe of a large table takes seconds, and a successor may be waiting for the port.
            self.acceptor.close_all_listeners();
        }
        let ((sender, receiver), notices) = (sync_channel(1), self.context.notices.clone());
        let builder = std::thread::Builder::new().name("wipe".to_owned()).stack_size(WIPE_STACK_BYTES);
        let _ = builder.spawn(move || receiver.recv().map(|member| wipe_member(member, cause, &notices)));
        // If no thread could start, the host and new connections wait instead.
        if let Err(SendError(member)) = sender.send(member) {
            wipe_member(member, cause, &self.context.notices);
        }
    }
}

/// The table wipes itself when it is dropped, and the allocator wipes the rest.
fn wipe_member(member: Box<LaneMember>, cause: EndCause, notices: &NoticeSender) {
    let key = member.get_key();
    // After a panic in one destructor, unwinding runs the others.
    let _ = catch_unwind(AssertUnwindSafe(|| drop(member)));
    wipe_stack();
    notices.send_notice(Notice::Wiped(key, cause));
}
