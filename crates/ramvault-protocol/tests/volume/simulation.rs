//! Signers and model arrays, stepped by a test. Every completion goes through the checker.

use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::SecretBytes;
use ramvault_protocol::volume::{
    Body, Completion, Operation, OperationId, Outcome, SectorValue, SectorWrite, UpdateDecision,
    VolumeConfig, VolumeCounters, VolumeLayout, VolumeState, VolumeStatus, VolumeVersion, WriteRouting,
    compute_home_sector_count,
};
use ramvault_protocol::{ArrayCommand, ArrayEvent, Epoch};

use crate::checker::{Checker, OperationRecord, OperationResult, Request};
use crate::model::{Connection, ModelArray};

const BODY_BYTES: usize = 8;
/// The index of the cache array in [`create_simulation`].
pub const CACHE: usize = 2;
pub const SECOND: Duration = Duration::from_secs(1);

pub struct Signer {
    /// An operation's context is its index in `Simulation::records`.
    pub state: VolumeState<usize>,
    pub connections: Vec<Connection>,
    /// It gets no more input, but its commands can still execute.
    pub has_crashed: bool,
    epoch: Epoch,
}

pub struct OpenUpdate {
    pub signer: usize,
    pub record: usize,
    pub sector: u64,
    pub id: OperationId,
    pub input: Option<SectorValue>,
    /// Empty unless it is an update of many. `input` is then the first of `many_inputs`.
    pub many_sectors: Vec<u64>,
    pub many_inputs: Vec<SectorValue>,
}

pub struct Simulation {
    pub layout: VolumeLayout,
    pub config: VolumeConfig,
    pub now: Duration,
    pub arrays: Vec<ModelArray>,
    pub signers: Vec<Signer>,
    pub records: Vec<OperationRecord>,
    pub updates: Vec<OpenUpdate>,
    pub checker: Checker,
    /// Taken by the next `submit` or `begin_update_many`.
    pub next_deadline: Option<Duration>,
    body_count: u64,
}

/// 64 sectors on homes 0 and 1, with 16 lines.
pub fn create_simulation(write_routing: WriteRouting) -> Simulation {
    Simulation::new(64, 2, 16, VolumeConfig { write_routing, ..VolumeConfig::default() })
}

impl Simulation {
    pub fn new(capacity: u64, home_count: usize, line_count: u32, config: VolumeConfig) -> Self {
        let layout = VolumeLayout::new(capacity, home_count, line_count, BODY_BYTES, [7; 16]).unwrap();
        let sector_counts = vec![compute_home_sector_count(capacity, home_count).unwrap(); home_count];
        Self {
            arrays: sector_counts.into_iter().chain([line_count]).map(ModelArray::new).collect(),
            checker: Checker::new(layout.clone()),
            layout,
            config,
            now: Duration::ZERO,
            signers: Vec::new(),
            records: Vec::new(),
            updates: Vec::new(),
            next_deadline: None,
            body_count: 0,
        }
    }

    pub fn start_signer(&mut self) -> usize {
        self.add_signer(VolumeState::new(self.layout.clone(), self.config.clone(), self.now))
    }

    pub fn add_signer(&mut self, state: VolumeState<usize>) -> usize {
        let connections = self.arrays.iter().map(|_| Connection::default()).collect();
        self.signers.push(Signer { state, connections, has_crashed: false, epoch: 0 });
        self.drain_outputs(self.signers.len() - 1);
        self.signers.len() - 1
    }

    pub fn attach_signer(&mut self) -> usize {
        let signer = self.start_signer();
        self.run_all_arrays(signer);
        signer
    }

    /// Every body is unique, so the checker can tell which write stored it.
    pub fn create_body(&mut self) -> Body {
        self.body_count += 1;
        Arc::new(SecretBytes::from_slice(&self.body_count.to_le_bytes()).into())
    }

    pub fn create_write(&mut self, sector: u64, expected_version: Option<VolumeVersion>) -> SectorWrite {
        SectorWrite { sector, body: Some(self.create_body()), expected_version }
    }

    pub fn submit(&mut self, signer: usize, operation: Operation) -> usize {
        let record = self.add_record(match operation.clone() {
            Operation::ChangeLifecycle(_) | Operation::Import { .. } => {
                panic!("the model does not migrate")
            }
            Operation::Inspect { .. } | Operation::Accept(_) => panic!("the model has no unverified sector"),
            Operation::Snapshot(..) | Operation::OfferCopies { .. } | Operation::Export(_) => Request::Backup,
            Operation::FindDamagedSectors { .. } => Request::Listing,
            Operation::Read { sector } => Request::Read(sector),
            Operation::Write(write) | Operation::WriteCold(write) => Request::Write(vec![write]),
            Operation::WriteBatch(writes) => Request::Write(writes),
            Operation::WaitErased { sector, version } => Request::WaitErased(sector, version),
        });
        self.signers[signer].state.submit_with_deadline(
            self.now,
            operation,
            self.next_deadline.take(),
            record,
        );
        self.drain_outputs(signer);
        record
    }

    pub fn read(&mut self, signer: usize, sector: u64) -> usize {
        self.submit(signer, Operation::Read { sector })
    }

    pub fn write(&mut self, signer: usize, sector: u64) -> usize {
        let write = self.create_write(sector, None);
        self.submit(signer, Operation::Write(write))
    }

    pub fn write_batch(&mut self, signer: usize, sectors: &[u64]) -> usize {
        let writes = sectors.iter().map(|&sector| self.create_write(sector, None)).collect();
        self.submit(signer, Operation::WriteBatch(writes))
    }

    pub fn begin_update(&mut self, signer: usize, sector: u64) -> usize {
        let record = self.add_record(Request::Read(sector));
        match self.signers[signer].state.begin_update(self.now, sector, |_| record) {
            Ok(start) => self.updates.push(OpenUpdate {
                signer,
                record,
                sector,
                id: start.id,
                input: start.value,
                many_sectors: Vec::new(),
                many_inputs: Vec::new(),
            }),
            Err(error) => self.records[record].result = Some(Err(error)),
        }
        self.drain_outputs(signer);
        record
    }

    pub fn get_update_input(&self, record: usize) -> Option<&SectorValue> {
        self.updates.iter().find(|update| update.record == record).unwrap().input.as_ref()
    }

    /// The checker then treats the update as a read, or as a write that expects its input's version.
    pub fn finish_update(&mut self, record: usize, decision: UpdateDecision) {
        let OpenUpdate { signer, sector, id, input, .. } = self.take_update(record);
        let input = input.expect("the update has no input yet");
        let create_request =
            |body| Request::Write(vec![SectorWrite { sector, body, expected_version: Some(input.version) }]);
        self.records[record].request = match &decision {
            UpdateDecision::Keep => Request::Read(sector),
            UpdateDecision::Discard => create_request(None),
            UpdateDecision::Write(body) => create_request(Some(body.clone())),
        };
        self.signers[signer].state.finish_update(self.now, id, decision, record);
        self.drain_outputs(signer);
    }

    pub fn begin_update_many(&mut self, signer: usize, sectors: &[u64]) -> usize {
        let sector = sectors.first().copied().unwrap_or_default();
        let record = self.add_record(Request::Read(sector));
        let (state, deadline) = (&mut self.signers[signer].state, self.next_deadline.take());
        match state.begin_update_many(self.now, sectors, |_| record) {
            Ok(id) => {
                state.set_deadline(id, deadline);
                let (many_sectors, many_inputs) = (sectors.to_vec(), Vec::new());
                self.updates.push(OpenUpdate {
                    signer,
                    record,
                    sector,
                    id,
                    input: None,
                    many_sectors,
                    many_inputs,
                });
            }
            Err(error) => self.records[record].result = Some(Err(error)),
        }
        self.drain_outputs(signer);
        record
    }

    /// The checker then treats the update as a conditional batch, and as a read of each kept sector.
    pub fn finish_update_many(&mut self, record: usize, decisions: Vec<UpdateDecision>) {
        let OpenUpdate { signer, id, many_sectors, many_inputs, .. } = self.take_update(record);
        assert!(!many_inputs.is_empty(), "the update has no input yet");
        let mut writes = Vec::new();
        for ((sector, input), decision) in many_sectors.into_iter().zip(many_inputs).zip(decisions.clone()) {
            let create_write = |body| SectorWrite { sector, body, expected_version: Some(input.version) };
            match decision {
                UpdateDecision::Keep => self.records[record].kept_values.push((sector, input)),
                UpdateDecision::Discard => writes.push(create_write(None)),
                UpdateDecision::Write(body) => writes.push(create_write(Some(body))),
            }
        }
        self.records[record].request = Request::Write(writes);
        self.signers[signer].state.finish_update_many(self.now, id, decisions, record);
        self.drain_outputs(signer);
    }

    pub fn cancel_update(&mut self, record: usize) {
        let update = self.take_update(record);
        self.signers[update.signer].state.cancel_update(self.now, update.id);
        self.drain_outputs(update.signer);
    }

    fn take_update(&mut self, record: usize) -> OpenUpdate {
        self.updates.remove(self.updates.iter().position(|update| update.record == record).unwrap())
    }

    pub fn get_result(&self, record: usize) -> Option<&OperationResult> {
        self.records[record].result.as_ref()
    }

    pub fn get_written_version(&self, record: usize) -> VolumeVersion {
        match self.get_result(record) {
            Some(&Ok(Outcome::Written(version))) => version,
            other => panic!("expected an acknowledged write, got {other:?}"),
        }
    }

    pub fn get_used_line_count(&self) -> usize {
        self.arrays[self.layout.cache_array()].iter_plaintexts().count()
    }

    pub fn get_counters(&self, signer: usize) -> VolumeCounters {
        self.signers[signer].state.get_counters()
    }

    /// Writes each sector, and runs all arrays after each.
    pub fn commit_writes(&mut self, signer: usize, sectors: impl IntoIterator<Item = u64>) {
        for sector in sectors {
            let write = self.write(signer, sector);
            self.run_all_arrays(signer);
            self.get_written_version(write);
        }
    }

    /// The sectors whose home is `home`.
    pub fn find_sectors(&self, home: usize) -> Vec<u64> {
        (0..self.layout.capacity())
            .filter(|&sector| self.layout.locate_sector(sector).unwrap().home == home)
            .collect()
    }

    pub fn execute_command(&mut self, signer: usize, array: usize, command: ArrayCommand) {
        let is_write = matches!(command, ArrayCommand::Write { .. });
        self.checker.step += 1;
        self.arrays[array].execute(&mut self.signers[signer].connections[array], command);
        if is_write {
            self.checker.record_values(&self.arrays);
        }
    }

    pub fn deliver_event(&mut self, signer: usize, array: usize, event: ArrayEvent) {
        self.signers[signer].state.handle_event(self.now, array, event);
        self.drain_outputs(signer);
    }

    /// One round trip: executes what the signer has sent to `array`, then delivers the events.
    /// Returns whether there was anything to do.
    pub fn run_round_trip(&mut self, signer: usize, array: usize) -> bool {
        let connection = &mut self.signers[signer].connections[array];
        let commands: Vec<_> =
            connection.ordered_commands.drain(..).chain(connection.unordered_commands.drain(..)).collect();
        for command in commands {
            self.execute_command(signer, array, command);
        }
        let events = std::mem::take(&mut self.signers[signer].connections[array].events);
        let has_events = !events.is_empty();
        for event in events {
            self.deliver_event(signer, array, event);
        }
        has_events
    }

    /// Answers the open confirmations of the cache array, which direct writes wait for, and commits nothing.
    pub fn run_confirmations(&mut self, signer: usize) {
        let cache = self.layout.cache_array();
        let writes = std::mem::take(&mut self.signers[signer].connections[cache].ordered_commands);
        self.run_round_trip(signer, cache);
        let commands = &mut self.signers[signer].connections[cache].ordered_commands;
        *commands = writes.into_iter().chain(commands.drain(..)).collect();
    }

    /// Runs `arrays` until they are idle. The others stay silent, and no time passes.
    pub fn run_arrays(&mut self, signer: usize, arrays: &[usize]) {
        while arrays.iter().filter(|&&array| self.run_round_trip(signer, array)).count() > 0 {}
    }

    pub fn run_all_arrays(&mut self, signer: usize) {
        self.run_arrays(signer, &(0..self.arrays.len()).collect::<Vec<_>>());
    }

    /// Fires the signer's timers as a driver would: only at the times that it asks for.
    pub fn advance_time(&mut self, signer: usize, duration: Duration) {
        let end = self.now + duration;
        while let Some(deadline) =
            self.signers[signer].state.poll_timeout().filter(|&deadline| deadline <= end)
        {
            self.now = self.now.max(deadline);
            self.signers[signer].state.handle_timeout(self.now);
            self.drain_outputs(signer);
        }
        self.now = end;
    }

    fn add_record(&mut self, request: Request) -> usize {
        let start_epoch = self.arrays[self.layout.cache_array()].owner_epoch;
        self.records.push(OperationRecord {
            request,
            start_step: self.checker.step,
            start_epoch,
            kept_values: Vec::new(),
            result: None,
        });
        self.records.len() - 1
    }

    pub fn drain_outputs(&mut self, signer: usize) {
        let signer = &mut self.signers[signer];
        if let &VolumeStatus::Serving { epoch } = signer.state.get_status() {
            signer.epoch = epoch;
        }
        while let Some((array, command)) = signer.state.poll_command() {
            signer.connections[array].send(command);
        }
        while let Some(Completion { context: record, result }) = signer.state.poll_completion() {
            if let Ok(Outcome::UpdateReady(value)) = result {
                self.updates.iter_mut().find(|update| update.record == record).unwrap().input = Some(value);
                continue;
            }
            if let Ok(Outcome::UpdateManyReady(values)) = result {
                let update = self.updates.iter_mut().find(|update| update.record == record).unwrap();
                (update.input, update.many_inputs) = (Some(values[0].clone()), values);
                continue;
            }
            self.updates.retain(|update| update.record != record);
            assert!(self.records[record].result.replace(result).is_none(), "the operation completed twice");
            self.checker.check_result(&self.arrays, &self.records[record], signer.epoch);
        }
    }
}
