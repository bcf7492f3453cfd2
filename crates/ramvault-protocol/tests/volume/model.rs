//! The model of an array and of one signer's connection to it.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::LazyLock;

use ramvault_protocol::{
    ArrayCommand, ArrayEvent, ArrayProbe, Epoch, Label, MemberStates, Plaintext, ReadError, SlotSet,
    StoredValue, Unavailability,
};

/// An array of which no member answers.
pub static UNAVAILABILITY: LazyLock<Unavailability> = LazyLock::new(|| Unavailability {
    members: MemberStates { slot_count: 13, ..MemberStates::default() },
    required_count: 10,
    seal_count: 7,
    lost_slots: SlotSet::default(),
});

pub struct ModelArray {
    pub owner_epoch: Epoch,
    /// What a probe reports.
    pub is_owner_connected: bool,
    /// False as for members of release 0.3.0, so that each label needs a `ReadLabel`.
    pub can_scan_labels: bool,
    pub cells: Vec<StoredValue>,
    /// Replaced values, which members may hold until a `WaitStable` finishes.
    pub superseded: Vec<Plaintext>,
    /// Reads of this index fail with this error.
    pub read_fault: Option<(u32, ReadError)>,
    /// The same, but the label stays readable.
    pub body_fault: Option<(u32, ReadError)>,
    /// Until its next write, each of these indexes has only its header.
    pub lost_bodies: BTreeSet<u32>,
    /// Until its next write, each of these indexes has no header, as after a write in protocol version 5.
    pub headerless_cells: BTreeSet<u32>,
}

#[derive(Default)]
pub struct Connection {
    pub epoch: Option<Epoch>,
    is_fenced: bool,
    /// `Attach`, `Write` and `WaitStable`, which execute in order.
    pub ordered_commands: VecDeque<ArrayCommand>,
    /// `Read` and `Confirm`, which execute in any order.
    pub unordered_commands: Vec<ArrayCommand>,
    /// Delivered in any order.
    pub events: Vec<ArrayEvent>,
}

impl Connection {
    pub fn send(&mut self, command: ArrayCommand) {
        match command {
            ArrayCommand::Read { .. }
            | ArrayCommand::ReadLabel { .. }
            | ArrayCommand::ScanLabels
            | ArrayCommand::ReadHeader { .. }
            | ArrayCommand::ReadBulk { .. }
            | ArrayCommand::Confirm { .. } => self.unordered_commands.push(command),
            _ => self.ordered_commands.push_back(command),
        }
    }
}

impl ModelArray {
    pub fn new(sector_count: u32) -> Self {
        let cells = vec![StoredValue::Unwritten; sector_count as usize];
        Self {
            owner_epoch: 0,
            is_owner_connected: false,
            cells,
            superseded: Vec::new(),
            can_scan_labels: true,
            read_fault: None,
            body_fault: None,
            lost_bodies: BTreeSet::new(),
            headerless_cells: BTreeSet::new(),
        }
    }

    pub fn execute(&mut self, connection: &mut Connection, command: ArrayCommand) {
        if connection.is_fenced && !matches!(command, ArrayCommand::Probe) {
            return;
        }
        let is_owner = match command {
            ArrayCommand::RetryNow | ArrayCommand::FinishQueuedWrites => true,
            ArrayCommand::CheckPeers | ArrayCommand::CheckLifecycle | ArrayCommand::QueryOwner => true,
            ArrayCommand::CheckLabels | ArrayCommand::Stop | ArrayCommand::AnnounceExport => true,
            ArrayCommand::Attach { epoch } => epoch.is_none_or(|epoch| epoch > self.owner_epoch),
            ArrayCommand::Probe | ArrayCommand::AttachFirst { .. } => true,
            _ => connection.epoch.expect("a command was sent before its array attached") == self.owner_epoch,
        };
        connection.is_fenced |= !is_owner;
        let event = match command {
            _ if !is_owner => ArrayEvent::Fenced { epoch: self.owner_epoch },
            ArrayCommand::AnnounceExport
            | ArrayCommand::SetCopyTargetRecord(_)
            | ArrayCommand::SetBackupRecord(_)
            | ArrayCommand::RetryNow
            | ArrayCommand::FinishQueuedWrites => {
                return;
            }
            ArrayCommand::CheckPeers
            | ArrayCommand::CheckLifecycle
            | ArrayCommand::QueryOwner
            | ArrayCommand::ReportToStandby { .. } => {
                return;
            }
            ArrayCommand::Stop => return connection.is_fenced = true,
            ArrayCommand::AttachFirst { min_epoch } if min_epoch > self.owner_epoch => {
                self.attach(connection, min_epoch)
            }
            ArrayCommand::Probe | ArrayCommand::CheckLabels | ArrayCommand::AttachFirst { .. } => {
                ArrayEvent::Probed(ArrayProbe {
                    label_check: Some(Default::default()),
                    has_peer_quorum: Some(true),
                    epoch: self.owner_epoch,
                    is_reachable: true,
                    is_owner_connected: self.is_owner_connected,
                    is_owner_absent: !self.is_owner_connected,
                    ..ArrayProbe::default()
                })
            }
            ArrayCommand::Attach { epoch } => self.attach(connection, epoch.unwrap_or_default()),
            ArrayCommand::AttachInLifecycle { .. } | ArrayCommand::ChangeLifecycle(_) => {
                panic!("the model has no lifecycle, and got {command:?}")
            }
            ArrayCommand::Write { token, writes } => {
                assert!(writes.len() <= ramvault_protocol::MAX_ENTRY_WRITES);
                for (index, plaintext) in writes {
                    self.lost_bodies.remove(&index.0);
                    self.headerless_cells.remove(&index.0);
                    let value = plaintext.map_or(StoredValue::Discarded, StoredValue::Written);
                    if let StoredValue::Written(old) = mem::replace(&mut self.cells[index.0 as usize], value)
                    {
                        self.superseded.push(old);
                    }
                }
                ArrayEvent::Acknowledged { token }
            }
            ArrayCommand::Read { token, sector } => {
                ArrayEvent::Read { token, result: self.read_cell(sector.0, false) }
            }
            ArrayCommand::ReadBulk { token, sectors } => {
                let results = sectors.into_iter().map(|sector| (sector, self.read_cell(sector.0, false)));
                // The writer reports the failures of a bulk read after its values.
                let (values, errors): (Vec<_>, Vec<_>) = results.partition(|(_, result)| result.is_ok());
                let parts = [values, errors].into_iter().filter(|results| !results.is_empty());
                return connection
                    .events
                    .extend(parts.map(|results| ArrayEvent::BulkRead { token, results }));
            }
            ArrayCommand::ReadLabel { token, sector } => {
                ArrayEvent::Read { token, result: self.read_cell(sector.0, true) }
            }
            ArrayCommand::ScanLabels => {
                let scan_label = |index| match self.read_cell(index, true) {
                    _ if !self.can_scan_labels => Label::Unknown,
                    Ok(StoredValue::Label(header)) => Label::Written(header),
                    Ok(_) => Label::Empty,
                    Err(_) => Label::Unknown,
                };
                ArrayEvent::Labels {
                    first_sector: 0,
                    labels: (0..self.cells.len() as u32).map(scan_label).collect(),
                }
            }
            ArrayCommand::ReadHeader { token, sector } => {
                let has_enough_shards =
                    self.read_cell(sector.0, false).is_ok() && !self.lost_bodies.contains(&sector.0);
                let has_header = !self.headerless_cells.contains(&sector.0);
                let result = self.read_cell(sector.0, true).map(|value| match value {
                    StoredValue::Label(header) => StoredValue::Header(ramvault_protocol::HeaderReport {
                        header: has_header.then_some(header),
                        is_replicated: has_header,
                        has_enough_shards,
                    }),
                    value => value,
                });
                ArrayEvent::Read { token, result }
            }
            ArrayCommand::Confirm { token } => ArrayEvent::Confirmed { token },
            ArrayCommand::WaitStable { token } => {
                self.superseded.clear();
                ArrayEvent::Stable { token }
            }
        };
        connection.events.push(event);
    }

    pub fn clear_faults(&mut self) {
        (self.read_fault, self.body_fault) = (None, None);
    }

    /// A tombstone's header implies its body.
    pub fn has_body(&self, index: u32) -> bool {
        let StoredValue::Written(plaintext) = &self.cells[index as usize] else { return true };
        !self.lost_bodies.contains(&index)
            || (plaintext.header[15] & 0x80 != 0 && !self.headerless_cells.contains(&index))
    }

    fn read_cell(&self, index: u32, is_label: bool) -> Result<StoredValue, ReadError> {
        let mut faults = self.read_fault.into_iter().chain(self.body_fault.filter(|_| !is_label));
        if let Some((_, error)) = faults.find(|&(faulty_index, _)| faulty_index == index) {
            return Err(error);
        }
        Ok(match &self.cells[index as usize] {
            StoredValue::Written(plaintext) if is_label => StoredValue::Label(plaintext.header),
            StoredValue::Written(_) if !self.has_body(index) => return Err(ReadError::Corrupt),
            value => value.clone(),
        })
    }

    fn attach(&mut self, connection: &mut Connection, min_epoch: Epoch) -> ArrayEvent {
        self.owner_epoch = min_epoch.max(self.owner_epoch + 1);
        connection.epoch = Some(self.owner_epoch);
        ArrayEvent::Attached { epoch: self.owner_epoch }
    }

    pub fn iter_plaintexts(&self) -> impl Iterator<Item = &Plaintext> {
        self.cells.iter().filter_map(|cell| match cell {
            StoredValue::Written(plaintext) => Some(plaintext),
            _ => None,
        })
    }
}
