//! The recorder's shared state. Its lock puts all events of a run in one order.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Instant;

use foldhash::HashMap;

use super::backups::CommittedWrites;
use super::pipe::{Request, Response};
use super::statistics::Statistics;
use crate::history::{Checker, Event, HistoryFile, Operation, Outcome, ViolationKind};

/// Bounds what is queued for a paused signer. It is within the library's default limit.
const MAX_OPEN_OPERATIONS: usize = 16_384;
/// Bounds the operations that are repeated after a round, beside the load.
const MAX_REFUSED_OPERATIONS: usize = 1024;

struct OpenCall {
    operation: Operation,
    /// `None` in a sweep, which is not timed and repeats an operation until it succeeds.
    scheduled_time: Option<Instant>,
}

pub(super) struct SignerState {
    pub epoch: Option<u32>,
    pub is_killed: bool,
    requests: mpsc::Sender<Request>,
    open_calls: HashMap<u64, OpenCall>,
}

pub(super) struct Ledger {
    pub checker: Checker,
    pub statistics: Statistics,
    /// By process id.
    pub signers: BTreeMap<u32, SignerState>,
    pub failed_sweep_operations: Vec<Operation>,
    /// The load's last failed operation on each sector.
    pub refused_operations: HashMap<u64, Operation>,
    pub last_error: String,
    pub history_file: Option<HistoryFile>,
    /// Only in a run with backups.
    pub committed_writes: Option<CommittedWrites>,
    last_id: u64,
}

impl Ledger {
    pub fn new(sector_count: u64, history_file: Option<HistoryFile>) -> Self {
        Self {
            checker: Checker::new(sector_count),
            statistics: Statistics::new(),
            signers: BTreeMap::new(),
            failed_sweep_operations: Vec::new(),
            refused_operations: HashMap::default(),
            last_error: "none".to_owned(),
            history_file,
            committed_writes: None,
            last_id: 0,
        }
    }

    pub fn add_signer(&mut self, pid: u32, requests: mpsc::Sender<Request>) {
        let open_calls = HashMap::default();
        self.signers.insert(pid, SignerState { epoch: None, is_killed: false, requests, open_calls });
    }

    /// Returns the process ids of the attached signers, fenced ones included.
    pub fn iter_attached_signers(&self) -> impl Iterator<Item = u32> {
        self.signers.iter().filter(|(_, signer)| signer.epoch.is_some()).map(|(&pid, _)| pid)
    }

    pub fn count_open_calls(&self) -> usize {
        self.signers.values().map(|signer| signer.open_calls.len()).sum()
    }

    pub fn count_open_sweep_calls(&self) -> usize {
        let calls = self.signers.values().flat_map(|signer| signer.open_calls.values());
        calls.filter(|call| call.scheduled_time.is_none()).count()
    }

    pub fn send_operation(
        &mut self,
        pid: Option<u32>,
        operation: Operation,
        scheduled_time: Option<Instant>,
    ) {
        let call = OpenCall { operation, scheduled_time };
        let signer = pid.and_then(|pid| self.signers.get_mut(&pid));
        let Some(signer @ &mut SignerState { epoch: Some(epoch), .. }) =
            signer.filter(|signer| signer.open_calls.len() < MAX_OPEN_OPERATIONS)
        else {
            return self.count_outcome(&call, None);
        };
        self.last_id += 1;
        let id = self.last_id;
        signer.open_calls.insert(id, call);
        // A failure means that the signer has exited, and `remove_signer` then closes the call.
        let _ = signer.requests.send(Request::Execute { id, operation });
        self.record_event(&Event::Called { id, epoch, operation });
    }

    pub fn handle_response(&mut self, pid: u32, response: Response) {
        let signer = self.signers.get_mut(&pid).expect("a signer is removed after its last response");
        match response {
            Response::Attached { epoch } => {
                signer.epoch = Some(epoch);
                self.record_event(&Event::Attached { epoch });
            }
            Response::AttachFailed { error } => self.last_error = error,
            Response::Finished { id, outcome, error } => {
                let call = signer.open_calls.remove(&id).expect("a signer answers each request once");
                self.close_call(id, &call, outcome);
                if let Some(error) = error {
                    self.last_error = error;
                }
            }
        }
    }

    /// Records that everything that the signer had open has an unknown outcome.
    pub fn remove_signer(&mut self, pid: u32) {
        let signer = self.signers.remove(&pid).expect("a signer's output ends once");
        if !signer.is_killed {
            self.checker.add_violation(ViolationKind::UnexpectedExit, None, format!("signer with pid {pid}"));
        }
        signer.open_calls.iter().for_each(|(&id, call)| self.close_call(id, call, Outcome::Unknown));
    }

    fn close_call(&mut self, id: u64, call: &OpenCall, outcome: Outcome) {
        self.count_outcome(call, Some(&outcome));
        self.committed_writes.iter_mut().for_each(|writes| writes.record_outcome(&outcome));
        self.record_event(&Event::Returned { id, outcome });
    }

    fn count_outcome(&mut self, call: &OpenCall, outcome: Option<&Outcome>) {
        if let Some(scheduled_time) = call.scheduled_time {
            let is_update = matches!(call.operation, Operation::Update { .. });
            self.statistics.record_outcome(outcome, is_update, scheduled_time.elapsed());
            if !matches!(outcome, Some(Outcome::Succeeded(_))) {
                self.record_refusal(call.operation);
            }
        } else if !matches!(outcome, Some(Outcome::Succeeded(_))) {
            self.failed_sweep_operations.push(call.operation);
        }
    }

    /// Omits the operations that may conflict with the load however often they are repeated.
    fn record_refusal(&mut self, operation: Operation) {
        if let Operation::Read { sector }
        | Operation::Write { sector }
        | Operation::Discard { sector }
        | Operation::Update { sector } = operation
            && self.refused_operations.len() < MAX_REFUSED_OPERATIONS
        {
            self.refused_operations.insert(sector, operation);
        }
    }

    fn record_event(&mut self, event: &Event) {
        self.checker.handle_event(event);
        self.history_file.iter().for_each(|file| file.append_event(event));
    }
}
