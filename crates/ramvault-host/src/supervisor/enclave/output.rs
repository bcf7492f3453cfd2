//! Handles what the monitor thread observes of an enclave: its responses, its log and its exit.

use std::process::ExitStatus;
use std::time::Instant;

use ramvault_channel::PlatformKey;
use ramvault_enclave::control::{
    EnclaveStatus, EndCause, EndedMember, MAX_LINE_BYTES, MemberList, Request, RequestError, Response,
};
use ramvault_protocol::NodeKey;

use super::connection::RequestKind;
use super::member::{MemberIndex, MemberState};
use super::{Enclave, Proof, State};

const MAX_LOG_LINE_BYTES: usize = 4096;

impl Enclave {
    /// `socket` must be readable. Returns false at its end.
    pub(in crate::supervisor) fn read_responses(&self, platform_key: &PlatformKey) -> bool {
        let state = &mut *self.state.lock();
        state.last_read_time = Some(Instant::now());
        let Some(lines) = state.response_reader.read_lines(&self.socket, MAX_LINE_BYTES) else {
            return false;
        };
        for line in lines {
            match serde_json::from_slice(&line) {
                Ok(Response::MemberEnded(ended)) => record_member_end(state, ended),
                response => {
                    let kind = state.connection.pop_request();
                    match response {
                        Ok(response) => self.handle_response(platform_key, state, kind, response),
                        Err(error) => self.handle_refusal(state, kind, format!("invalid response: {error}")),
                    }
                }
            }
        }
        state.connection.flush(&self.socket);
        self.state_changed.notify_all();
        true
    }

    /// Returns whether the table must look at this enclave's members and listeners again.
    pub(in crate::supervisor) fn take_news(&self) -> bool {
        std::mem::take(&mut self.state.lock().has_news)
    }

    fn handle_response(
        &self,
        platform_key: &PlatformKey,
        state: &mut State,
        kind: RequestKind,
        response: Response,
    ) {
        use RequestKind::{FirstList, Limit, List, Status};
        if matches!(kind, FirstList | List | Status(_) | Limit(_)) {
            (state.silent_since, state.is_unresponsive) = (None, false);
        }
        match (kind, response) {
            (_, Response::Members(list)) => {
                state.enclave_key = Some(list.enclave_key);
                // No member of the layout may have this release any longer.
                self.adopt_certificate(state, list.certificate.as_slice());
                self.send_due_evidence(state, platform_key);
                if !state.has_member_list {
                    self.adopt_members(state, list);
                }
            }
            (RequestKind::MemberStart(index), Response::BootKey(key) | Response::MemberKey(key)) => {
                self.handle_member_key(platform_key, state, index, key)
            }
            (Status(index) | Limit(index), Response::Status(status)) => {
                self.handle_status(state, index, status)
            }
            (RequestKind::ListenAtPrimary, Response::Listening(address)) => {
                state.listeners.record_address(&address, self.label.port);
                state.has_news = true;
            }
            (RequestKind::CloseSpare, Response::Done) => {
                tracing::info!(pid = self.pid(), address = %self.primary_address, "enclave left the spare address");
                state.listeners.record_closed_spare();
                state.has_news = true;
            }
            // The member has left or was replaced, and is being wiped.
            (_, Response::Refused(RequestError::UnknownMember { key })) => {
                for member in state.members.values_mut().filter(|member| member.key == Some(key)) {
                    (member.is_ending, member.proof) = (true, Some(Proof::Final));
                }
            }
            (_, Response::Refused(error)) => self.handle_refusal(state, kind, error.to_string()),
            _ => {}
        }
    }

    /// Replaces what an adopted shared enclave has published by its own `list`.
    fn adopt_members(&self, state: &mut State, list: MemberList) {
        (state.has_member_list, state.has_news, state.listeners) = (true, true, Default::default());
        list.listen_addresses
            .iter()
            .for_each(|address| state.listeners.record_address(address, self.label.port));
        for EndedMember { key, array, .. } in list.ended {
            let Some((array_id, slot)) = array else { continue };
            let mut member = MemberState::new_adopted(None, Some(array_id), slot.0);
            (member.key, member.has_ended) = (Some(key), true);
            state.insert_member(member);
        }
        for entry in list.members {
            let Some((array_id, slot)) = entry.array else {
                // The earlier host process did not assign it.
                self.send_request(state, RequestKind::Other, &Request::EndMember(entry.key));
                continue;
            };
            let is_published = |member: &MemberState| {
                member.is_adopted
                    && (member.key, member.array_id, member.slot) == (None, Some(array_id), slot.0)
            };
            let index =
                state.members.iter().find(|(_, member)| is_published(member)).map(|(&index, _)| index);
            let index = index.unwrap_or_else(|| {
                state.insert_member(MemberState::new_adopted(None, Some(array_id), slot.0))
            });
            let member = state.members.get_mut(&index).expect("it was just found or inserted");
            member.key = Some(entry.key);
            if member.is_ending {
                self.send_end_request(state, index)
            } else {
                self.send_status_request(state, index)
            }
        }
        for member in state.members.values_mut().filter(|member| member.is_adopted && member.key.is_none()) {
            member.has_ended = true;
        }
    }

    fn handle_member_key(
        &self,
        platform_key: &PlatformKey,
        state: &mut State,
        index: MemberIndex,
        key: NodeKey,
    ) {
        let evidence = state.create_evidence(platform_key, key, None);
        let Some(member) = state.members.get_mut(&index) else { return };
        (member.key, member.evidence) = (Some(key), evidence);
        if member.is_ending {
            self.send_end_request(state, index)
        } else {
            self.send_assignment(state, index)
        }
    }

    fn handle_status(&self, state: &mut State, index: MemberIndex, mut status: Box<EnclaveStatus>) {
        let Some(member) = state.members.get_mut(&index) else { return };
        (member.key, member.array_id) = (Some(status.key), Some(status.array_id));
        let now = Instant::now();
        member.move_refill_samples(now, &mut status);
        member.status = Some((now, status));
        if let Some(request) = member.leave_request.take() {
            self.send_member_request(state, index, RequestKind::Other, request);
        }
    }

    fn handle_refusal(&self, state: &mut State, kind: RequestKind, cause: String) {
        if kind == RequestKind::EnclaveKey {
            return;
        }
        let (array, slot) = self.kind.get_log_fields();
        tracing::warn!(array, slot, pid = self.pid(), cause, "request refused");
        match kind {
            RequestKind::Boot => self.abandon_boot(state, cause),
            RequestKind::FirstList if !state.is_adopted => {
                self.abandon_boot(state, format!("its build cannot share an enclave: {cause}"))
            }
            RequestKind::MemberStart(_) if !self.is_shared() => self.abandon_boot(state, cause),
            RequestKind::MemberStart(index) => {
                let Some(member) = state.members.get_mut(&index) else { return };
                (member.failure_cause, member.proof) = (Some(cause), Some(Proof::Final));
                if member.key.is_none() {
                    (member.has_ended, state.has_news) = (true, true);
                } else {
                    self.end_member(state, index);
                }
            }
            RequestKind::Exit => state.is_closed = false,
            _ => {}
        }
    }

    /// `log` must be readable. Returns false at its end.
    pub(in crate::supervisor) fn forward_log(&self) -> bool {
        let ((array, slot), pid) = (self.kind.get_log_fields(), self.pid());
        let lines = self.state.lock().log_reader.read_lines(&self.log, MAX_LOG_LINE_BYTES);
        for line in lines.iter().flatten() {
            let line = String::from_utf8_lossy(line);
            // A line is `TIMESTAMP LEVEL TEXT`. Anything else, such as a panic, deserves a warning.
            let line = line.trim_end();
            if let Some((_, line)) = line.split_once("  INFO ") {
                tracing::info!(array, slot, pid, line, "enclave output");
            } else if let Some((_, line)) = line.split_once(" ERROR ") {
                tracing::error!(array, slot, pid, line, "enclave output");
            } else {
                tracing::warn!(array, slot, pid, line, "enclave output");
            }
        }
        lines.is_some()
    }

    /// `status` is unknown for an adopted enclave, because only its parent learns it.
    pub(in crate::supervisor) fn record_exit(&self, status: Option<ExitStatus>) {
        let (array, slot) = self.kind.get_log_fields();
        let status = status.map_or("unknown".to_owned(), |status| status.to_string());
        tracing::info!(array, slot, pid = self.pid(), status, "enclave exited");
        let mut state = self.state.lock();
        (state.exit_cause, state.is_closed) = (Some(status), true);
        state.members.values_mut().for_each(|member| member.has_ended = true);
        self.state_changed.notify_all();
    }
}

fn record_member_end(state: &mut State, EndedMember { key, cause, .. }: EndedMember) {
    let Some(member) = state.members.values_mut().find(|member| member.key == Some(key)) else { return };
    if cause == EndCause::Panicked {
        member.failure_cause = Some("its member panicked; see the host's log".to_owned());
    }
    (member.has_ended, state.has_news) = (true, true);
}
