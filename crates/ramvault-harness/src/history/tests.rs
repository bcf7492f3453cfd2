use ramvault::Version;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::ViolationKind::*;
use super::*;

const READ: Operation = Operation::Read { sector: 0 };
const WRITE: Operation = Operation::Write { sector: 0 };
const UPDATE: Operation = Operation::Update { sector: 0 };

/// Builds a history whose operation ids count from 1.
struct History {
    checker: Checker,
    epoch: u32,
    last_id: u64,
}

impl History {
    fn new() -> Self {
        let mut history = Self { checker: Checker::new(4), epoch: 0, last_id: 0 };
        history.attach(1);
        history
    }

    fn attach(&mut self, epoch: u32) {
        self.epoch = epoch;
        self.checker.handle_event(&Event::Attached { epoch });
    }

    fn call(&mut self, operation: Operation) -> u64 {
        self.last_id += 1;
        self.checker.handle_event(&Event::Called { id: self.last_id, epoch: self.epoch, operation });
        self.last_id
    }

    fn complete(&mut self, id: u64, outcome: Outcome) {
        self.checker.handle_event(&Event::Returned { id, outcome });
    }

    fn run(&mut self, operation: Operation, outcome: Outcome) -> &mut Self {
        let id = self.call(operation);
        self.complete(id, outcome);
        self
    }

    fn read(&mut self, snapshot: Snapshot) -> &mut Self {
        self.run(READ, create_success(Some(snapshot), None))
    }

    fn write(&mut self, snapshot: Snapshot) -> &mut Self {
        self.run(WRITE, create_success(None, Some(snapshot)))
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[ViolationKind]) {
        let violations = self.checker.get_violations();
        let kinds: Vec<_> = violations.iter().map(|violation| violation.kind).collect();
        assert_eq!(kinds, expected, "{violations:#?}");
    }
}

fn create_success(read: Option<Snapshot>, written: Option<Snapshot>) -> Outcome {
    Outcome::Succeeded(vec![Access { sector: 0, read, written }])
}

/// The value that operation `write_id` wrote in epoch 1, with `write_id` as its version counter.
fn create_value(write_id: u64, spend_count: u64) -> Snapshot {
    let content = Content::Wallet(Wallet { write_id, spend_count, balance: 0 });
    Snapshot { version: Version { epoch: 1, counter: write_id }, content }
}

#[test]
fn rejects_stale_read() {
    let (old, new) = (create_value(1, 0), create_value(2, 0));
    History::new().write(old).write(new).read(new).read(old).assert_violations(&[NotLinearizable]);
}

#[test]
fn rejects_lost_write() {
    History::new().write(create_value(1, 0)).read(Snapshot::UNWRITTEN).assert_violations(&[NotLinearizable]);
}

#[test]
fn rejects_old_content_under_a_new_version() {
    let (old, new) = (create_value(1, 0), create_value(2, 0));
    let mixed = Snapshot { content: old.content, ..new };
    History::new().write(old).write(new).read(mixed).assert_violations(&[NotLinearizable]);
}

#[test]
fn rejects_new_then_old_value_during_one_write() {
    for (reads, expected) in [([0, 1], &[][..]), ([1, 0], &[NotLinearizable])] {
        let values = [Snapshot::UNWRITTEN, create_value(1, 0)];
        let mut history = History::new();
        let id = history.call(WRITE);
        history.read(values[reads[0]]).read(values[reads[1]]);
        history.complete(id, create_success(None, Some(values[1])));
        history.assert_violations(expected);
    }
}

#[test]
fn rejects_effect_of_refused_write() {
    let refused = Outcome::Refused(Refusal::Unavailable);
    History::new().run(WRITE, refused).read(create_value(1, 0)).assert_violations(&[NotLinearizable]);
}

#[test]
fn rejects_a_report_of_a_lost_array() {
    History::new().run(READ, Outcome::Refused(Refusal::Lost)).assert_violations(&[ReportedLost]);
    History::new().run(READ, Outcome::Refused(Refusal::Corrupt)).assert_violations(&[ReportedCorrupt]);
}

/// A history whose first signer has epoch 2, on a volume that holds values of epoch 1.
fn continue_volume() -> History {
    let mut history = History { checker: Checker::with_first_epoch(4, 2), epoch: 0, last_id: 0 };
    history.attach(2);
    history
}

#[test]
fn accepts_one_value_from_before_the_history() {
    let (old, new) = (create_value(8, 0), create_value(9, 0));
    continue_volume().read(old).read(old).assert_violations(&[]);
    continue_volume().read(old).read(new).assert_violations(&[NotLinearizable]);
    continue_volume().read(Snapshot::UNWRITTEN).read(old).assert_violations(&[NotLinearizable]);

    let spent = Snapshot { version: Version { epoch: 2, counter: 1 }, ..create_value(1, 7) };
    continue_volume().read(spent).assert_violations(&[NotLinearizable]);
    continue_volume().write(spent).read(old).assert_violations(&[NotLinearizable]);
    continue_volume().run(UPDATE, Outcome::Unknown).read(spent).assert_violations(&[]);
}

#[test]
fn a_file_is_checked_across_a_kill_at_any_byte_of_a_return() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    let value = create_value(1, 0);
    let line = serde_json::to_string(&Event::Returned { id: 1, outcome: create_success(None, Some(value)) })
        .unwrap();
    for byte_count in 0..=line.len() {
        for read in [value, Snapshot::UNWRITTEN] {
            let file = HistoryFile::create(&path).unwrap();
            file.append_event(&Event::Attached { epoch: 1 });
            file.append_event(&Event::Called { id: 1, epoch: 1, operation: WRITE });
            std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + &line[..byte_count]).unwrap();

            let file = HistoryFile::open(&path).unwrap();
            file.append_event(&Event::Attached { epoch: 2 });
            file.append_event(&Event::Called { id: 2, epoch: 2, operation: READ });
            file.append_event(&Event::Returned { id: 2, outcome: create_success(Some(read), None) });
            let report = file.check_events(1).unwrap();
            let is_acknowledged = byte_count == line.len();
            assert_eq!(report.unfinished_count, u64::from(!is_acknowledged));
            assert_eq!(report.violation_count, u64::from(is_acknowledged && read != value), "{report:?}");
        }
    }
}

#[test]
fn an_invalid_file_is_refused_with_its_cause() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    for (line, cause) in [
        ("time_us,op,sector", "line 2: expected"),
        (r#"{"Attached":{"epoch":3}}"#, "lacks the signer with epoch 2"),
        (r#"{"Returned":{"id":1,"outcome":"Unknown"}}"#, "operation 1 returns without a call"),
        (r#"{"Called":{"id":1,"epoch":1,"operation":{"Read":{"sector":4}}}}"#, "capacity of 4 sectors"),
    ] {
        std::fs::write(&path, format!("{{\"Attached\":{{\"epoch\":1}}}}\n{line}\n")).unwrap();
        let error = HistoryFile::open(&path).unwrap().check_events(4).unwrap_err();
        assert!(format!("{error:#}").contains(cause), "{error:#}");
    }
}

#[test]
fn rejects_corrupt_content() {
    let corrupt = Snapshot { content: Content::Corrupt, ..create_value(1, 0) };
    History::new().write(create_value(1, 0)).read(corrupt).assert_violations(&[CorruptContent]);
}

#[test]
fn rejects_double_spend() {
    let spend = |write_id| create_success(Some(Snapshot::UNWRITTEN), Some(create_value(write_id, 1)));
    History::new().run(UPDATE, spend(1)).run(UPDATE, spend(2)).assert_violations(&[DoubleSpend]);

    let mut history = History::new();
    let ids = [history.call(UPDATE), history.call(UPDATE)];
    ids.into_iter().for_each(|id| history.complete(id, spend(id)));
    history.assert_violations(&[DoubleSpend]);
}

#[test]
fn rejects_fenced_signer_only_for_calls_after_the_attach() {
    let mut history = History::new();
    let earlier_id = history.call(READ);
    history.attach(2);
    history.complete(earlier_id, create_success(Some(Snapshot::UNWRITTEN), None));
    history.assert_violations(&[]);
    history.epoch = 1;
    history.read(Snapshot::UNWRITTEN).assert_violations(&[FencedSignerServed]);
}

#[test]
fn rejects_duplicate_epoch() {
    let mut history = History::new();
    history.attach(1);
    history.assert_violations(&[DuplicateEpoch]);
}

#[test]
fn rejects_half_of_a_transfer() {
    for (credit, expected) in [(Some(5), &[][..]), (None, &[BalanceNotConserved])] {
        let create_access = |(sector, balance): (u64, Option<i64>)| {
            let create_snapshot = |balance| Snapshot {
                content: Content::Wallet(Wallet { write_id: 1, spend_count: 1, balance }),
                ..create_value(1, 1)
            };
            Access { sector, read: Some(balance.map_or(Snapshot::UNWRITTEN, create_snapshot)), written: None }
        };
        let accesses = (0..).zip([Some(-5), credit, None, None]).map(create_access).collect();
        History::new()
            .run(Operation::Transfer { source: 0, destination: 1, amount: 5 }, Outcome::Unknown)
            .run(Operation::Audit { first_sector: 0 }, Outcome::Succeeded(accesses))
            .assert_violations(expected);
    }
}

#[test]
fn unknown_write_may_take_effect_late_but_never_reverts() {
    let mut history = History::new();
    history.run(WRITE, Outcome::Unknown).read(Snapshot::UNWRITTEN).read(create_value(1, 0));
    history.assert_violations(&[]);
    history.read(Snapshot::UNWRITTEN).assert_violations(&[NotLinearizable]);
}

#[test]
fn unknown_discard_explains_a_tombstone() {
    let tombstone = Snapshot { content: Content::Discarded, ..create_value(2, 0) };
    let discard = Operation::Discard { sector: 0 };
    History::new()
        .write(create_value(1, 0))
        .run(discard, Outcome::Unknown)
        .read(tombstone)
        .assert_violations(&[]);
    History::new().write(create_value(1, 0)).read(tombstone).assert_violations(&[NotLinearizable]);
}

#[test]
fn rejects_orphan_that_appears_after_the_successor_read() {
    for is_one_window in [false, true] {
        let mut history = History::new();
        history.run(WRITE, Outcome::Unknown).attach(2);
        let open_id = is_one_window.then(|| history.call(READ));
        history.read(Snapshot::UNWRITTEN).read(create_value(1, 0));
        open_id.inspect(|&id| history.complete(id, Outcome::Unknown));
        history.assert_violations(&[NotLinearizable]);
    }
}

#[test]
fn unknown_spends_explain_only_their_own_number_of_increments() {
    for (spend_count, expected) in [(1, &[][..]), (2, &[]), (3, &[NotLinearizable]), (0, &[NotLinearizable])]
    {
        let mut history = History::new();
        history.run(UPDATE, Outcome::Unknown).run(UPDATE, Outcome::Unknown);
        history.read(create_value(2, spend_count)).assert_violations(expected);
    }
}

/// Runs 40,000 overlapping operations on one correct register, which never has all calls closed.
/// With `stale_step`, the first read called after that step returns a value that was already replaced.
fn simulate_hot_sector(seed: u64, stale_step: Option<usize>) -> (History, usize) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut history = History::new();
    let (mut called, mut executed) = (Vec::new(), Vec::<(u64, Outcome)>::new());
    let mut current = Snapshot::UNWRITTEN;
    let mut acknowledged = [current; 2];
    let mut max_entry_count = 0;
    for step in 0..40_000 {
        let operation = if random.random() { READ } else { UPDATE };
        if stale_step == Some(step) {
            history.read(acknowledged[0]);
        }
        called.push((history.call(operation), operation));
        if called.len() > 50 {
            let (id, operation) = called.swap_remove(random.random_range(0..called.len()));
            let read = current;
            if operation == UPDATE {
                current = create_value(id, read.content.get_wallet().spend_count + 1);
                current.version.counter = read.version.counter + 1;
            }
            let outcome = create_success(Some(read), (operation == UPDATE).then_some(current));
            executed.push((id, if random.random_ratio(1, 50) { Outcome::Unknown } else { outcome }));
        }
        if executed.len() > 50 {
            let (id, outcome) = executed.swap_remove(random.random_range(0..executed.len()));
            if let Outcome::Succeeded(accesses) = &outcome
                && let Some(written) = accesses[0].written.filter(|new| new.version > acknowledged[1].version)
            {
                acknowledged = [acknowledged[1], written];
            }
            history.complete(id, outcome);
        }
        max_entry_count = max_entry_count.max(history.checker.count_retained_entries());
    }
    executed.into_iter().for_each(|(id, outcome)| history.complete(id, outcome));
    called.into_iter().for_each(|(id, _)| history.complete(id, Outcome::Unknown));
    (history, max_entry_count)
}

#[test]
fn checks_a_hot_sector_in_bounded_memory() {
    for seed in 0..5 {
        let (history, max_entry_count) = simulate_hot_sector(seed, None);
        history.assert_violations(&[]);
        assert!(max_entry_count < 5000, "{max_entry_count} entries were retained");
    }
}

#[test]
fn finds_one_stale_read_on_a_hot_sector() {
    for seed in 0..20 {
        let (history, _) = simulate_hot_sector(seed, Some(1000 + 1777 * seed as usize));
        history.assert_violations(&[NotLinearizable]);
    }
}
