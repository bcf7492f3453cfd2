//! Handles what the monitor thread observes of an enclave: its responses, its log and its exit.

use std::process::ExitStatus;
use std::time::Instant;

use ramvault_channel::Evidence;
use ramvault_enclave::control::{MAX_LINE_BYTES, Response};

use super::{Enclave, RequestKind, State};
use crate::SlotId;
use crate::supervisor::launcher::Launcher;

const MAX_LOG_LINE_BYTES: usize = 4096;

impl Enclave {
    /// `socket` must be readable. Returns false at its end.
    pub(in crate::supervisor) fn read_responses(&self, launcher: &Launcher) -> bool {
        let mut state = self.state.lock();
        state.last_read_time = Some(Instant::now());
        let Some(lines) = state.response_reader.read_lines(&self.socket, MAX_LINE_BYTES) else {
            return false;
        };
        for line in lines {
            let kind = state.pending_requests.pop_front().unwrap_or(RequestKind::Other);
            match serde_json::from_slice(&line) {
                Ok(response) => self.handle_response(launcher, &mut state, kind, response),
                Err(error) => self.handle_refusal(&mut state, kind, format!("invalid response: {error}")),
            }
        }
        self.state_changed.notify_all();
        true
    }

    fn handle_response(&self, launcher: &Launcher, state: &mut State, kind: RequestKind, response: Response) {
        match response {
            Response::Listening(_) | Response::Done => {}
            Response::MemberKey(_) | Response::Members(_) | Response::MemberEnded(_) => {}
            Response::BootKey(key) => {
                if let Some(certificate) = state.certificate.take() {
                    let quote = launcher.platform_key.sign_quote(certificate.measurement, key);
                    state.attestation = Some((key, Evidence { quote, certificate }));
                    self.send_assignment(state);
                }
            }
            Response::Status(status) => {
                (state.status_requested_at, state.is_unresponsive) = (None, false);
                state.status = Some((Instant::now(), status));
                if let Some(request) = state.leave_request.take() {
                    self.send_request(state, RequestKind::Other, &request, &[]);
                }
            }
            Response::Refused(error) => self.handle_refusal(state, kind, error.to_string()),
        }
    }

    fn handle_refusal(&self, state: &mut State, kind: RequestKind, cause: String) {
        let SlotId { array, slot } = self.label.id;
        tracing::warn!(array, slot, pid = self.pid(), cause, "request refused");
        if kind == RequestKind::Boot {
            state.refusal.get_or_insert(cause);
            state.certificate = None;
            self.process.send_kill_signal();
        }
    }

    /// `log` must be readable. Returns false at its end.
    pub(in crate::supervisor) fn forward_log(&self) -> bool {
        let (SlotId { array, slot }, pid) = (self.label.id, self.pid());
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
        let SlotId { array, slot } = self.label.id;
        let status = status.map_or("unknown".to_owned(), |status| status.to_string());
        tracing::info!(array, slot, pid = self.pid(), status, "enclave exited");
        self.state.lock().exit_cause = Some(status);
        self.state_changed.notify_all();
    }
}
