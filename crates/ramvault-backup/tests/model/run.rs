//! One seed: its random steps, the signer's calls, and the faults of the arrays.

use std::fmt;
use std::path::PathBuf;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use ramvault_backup::{Identities, Recipients};
use ramvault_codec::SecretBytes;
use ramvault_protocol::volume::{
    Body, Operation, Outcome, SectorWrite, VolumeConfig, VolumeError, VolumeState, WriteRouting,
};
use ramvault_simulator::{ClusterConfig, Coverage, NodeId, RuleId, RunOptions};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::archive::Archive;
use crate::backups::{Mirror, OpenBackup};
use crate::history::{SectorHistory, Value};
use crate::simulation::{Connection, Executor, Process, VolumeShape};

pub const CAPACITY: u64 = 12;
pub const HOME_COUNT: usize = 2;
pub const SHAPE: VolumeShape = VolumeShape { capacity: CAPACITY, home_count: HOME_COUNT };
const STEP_COUNT: usize = 80;
const OPERATION_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(300);
/// With 4 + 1 members, the second loss is what the fourth is with 10 + 3. One more loses the array for good.
const RECOVERABLE_LOSS_COUNT: usize = 2;

const RARE_PATHS: &[&str] = &[
    "altered file",
    "backup beside a full backup",
    "deleted by retention",
    "deleted file",
    "earlier copy of a lost sector",
    "earlier copy of a missing sector",
    "earlier tombstone",
    "given-up sector",
    "migration",
    "new recipient",
    "read error",
    "refusal",
    "removed backup",
    "restore during a migration",
    "restore from the source's backups",
    "restore in place",
    "restore into a new volume",
    "truncated file",
    "value beneath an open write",
    "write error",
];

type Step = (&'static str, u32, fn(&mut Run));

/// Each has its name and its weight.
const STEPS: &[Step] = &[
    ("write", 20, Run::write_sectors),
    ("erase", 3, Run::erase_sector),
    ("read", 3, Run::check_sectors),
    ("silence a home", 3, Run::silence_home),
    ("resume the homes", 6, Run::resume_homes),
    ("lose a home", 5, Run::lose_home),
    ("recover the homes", 4, Run::recover_homes),
    ("fail over", 5, Run::replace_signer),
    ("back up", 12, Run::write_next_backup),
    ("start or finish a full backup", 16, Run::continue_full_backup),
    ("export a new chain", 1, Run::write_new_chain),
    ("list the changes", 6, Run::update_mirror),
    ("apply the retention", 2, Run::apply_retention),
    ("damage a backup", 4, Run::damage_backup),
    ("repair the backups", 3, Run::repair_backups),
    ("change the recipient", 1, Run::add_recipient),
    ("restore in place", 5, Run::restore_in_place),
    ("migrate", 2, Run::migrate_online),
];

#[derive(Default)]
pub struct Home {
    silence: Option<RuleId>,
    /// The members whose loss has ended the array, until `recover_homes`.
    dead_members: Vec<NodeId>,
}

impl Home {
    pub fn is_serving(&self) -> bool {
        self.silence.is_none() && self.dead_members.is_empty()
    }
}

struct OpenWrite {
    id: u64,
    sector: u64,
    is_discard: bool,
    result: Pin<Box<dyn Future<Output = Result<Outcome, VolumeError>>>>,
}

pub struct Run {
    pub random: ChaCha8Rng,
    pub coverage: Coverage,
    options: RunOptions,
    pub executor: Executor,
    pub directory: TempDir,
    /// By volume. The last one serves.
    pub archives: Vec<Archive>,
    /// The last one is current.
    pub recipients: Vec<Recipients>,
    pub signer: Option<Rc<Connection>>,
    pub homes: [Home; HOME_COUNT],
    pub histories: Vec<SectorHistory>,
    pub open_full: Option<OpenBackup>,
    pub mirror: Mirror,
    open_writes: Vec<OpenWrite>,
    last_id: u64,
}

pub fn run_seed(seed: u64, options: RunOptions) -> Coverage {
    let mut run = Run::start(seed, options);
    // A seed omits some steps and stresses others, so that rare ones can follow each other.
    let steps = Vec::from_iter(STEPS.iter().map(|&(name, weight, run_step)| {
        let factors: &[u32] = if weight > 10 { &[1, 2] } else { &[0, 1, 1, 3] };
        (name, weight * factors.choose(&mut run.random).unwrap(), run_step)
    }));
    for _ in 0..STEP_COUNT {
        let &(name, _, run_step) = steps.choose_weighted(&mut run.random, |step| step.1).unwrap();
        run.trace(format_args!("{name}"));
        run_step(&mut run);
    }
    run.repair_backups();
    run.restore_new_volume();
    run.coverage
}

pub fn poll_once<T>(future: Pin<&mut (impl Future<Output = T> + ?Sized)>) -> Option<T> {
    let Poll::Ready(value) = future.poll(&mut Context::from_waker(Waker::noop())) else { return None };
    Some(value)
}

impl Run {
    fn start(seed: u64, options: RunOptions) -> Self {
        // No check depends on `fsync`, which would take most of the time on a disk.
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let mut run = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            coverage: Coverage::from_names(RARE_PATHS),
            options,
            executor: Executor::new(ClusterConfig { seed, ..ClusterConfig::new(4, 1) }, &[SHAPE]),
            archives: vec![Archive::new(directory.path().join("backups"), 0)],
            directory,
            recipients: Vec::new(),
            signer: None,
            homes: Default::default(),
            histories: vec![SectorHistory::default(); CAPACITY as usize],
            open_full: None,
            mirror: Mirror::default(),
            open_writes: Vec::new(),
            last_id: 0,
        };
        run.add_recipient();
        run.replace_signer();
        for sector in 0..run.random.random_range(CAPACITY / 2..=CAPACITY) {
            run.submit_write(sector, false);
        }
        run.run_for(Duration::from_millis(40));
        run
    }

    pub fn trace(&self, line: fmt::Arguments<'_>) {
        self.options.trace.inspect(|print_line| print_line(line));
    }

    pub fn create_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn create_body(&self, id: u64) -> Body {
        let mut body = SecretBytes::zeroed(self.executor.simulation.borrow().volumes[0].layout.body_bytes());
        body[..8].copy_from_slice(&id.to_le_bytes());
        Arc::new(body.into())
    }

    pub fn get_volume_index(&self) -> usize {
        self.archives.len() - 1
    }

    pub fn get_signer(&self) -> Rc<Connection> {
        self.signer.clone().expect("a signer is attached")
    }

    pub fn get_process(&self) -> Process {
        Process { simulation: self.executor.simulation.clone(), id: 0 }
    }

    pub fn find_home(&self, sector: u64) -> usize {
        self.executor.simulation.borrow().volumes[self.get_volume_index()]
            .layout
            .locate_sector(sector)
            .unwrap()
            .home
    }

    fn get_array(&self, home: usize) -> usize {
        self.executor.simulation.borrow().arrays[self.get_volume_index()][home]
    }

    /// Runs the cluster until `future` is ready, and records the results of the open writes.
    pub fn wait_for<T>(&mut self, future: impl Future<Output = T>) -> T {
        let get_time = |run: &Self| run.executor.simulation.borrow().cluster.get_time();
        let (mut future, deadline) = (pin!(future), get_time(self) + PROGRESS_TIMEOUT);
        loop {
            self.collect_write_results();
            if let Some(value) = poll_once(future.as_mut()) {
                return value;
            }
            assert!(get_time(self) < deadline, "progress: a step takes more than {PROGRESS_TIMEOUT:?}");
            self.executor.run_step();
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let process = self.get_process();
        self.wait_for(process.sleep(duration));
    }

    pub fn call(&mut self, operation: Operation) -> Result<Outcome, VolumeError> {
        self.wait_for(self.get_signer().submit(operation))
    }

    fn collect_write_results(&mut self) {
        for mut write in std::mem::take(&mut self.open_writes) {
            let Some(result) = poll_once(write.result.as_mut()) else {
                self.open_writes.push(write);
                continue;
            };
            self.trace(format_args!("  write {} of sector {}: {result:?}", write.id, write.sector));
            if let Ok(Outcome::Written(version)) = result {
                let is_home_intact = self.homes[self.find_home(write.sector)].dead_members.is_empty();
                let history = &mut self.histories[write.sector as usize];
                history.record_acknowledgment(
                    write.id,
                    Value { version, id: (!write.is_discard).then_some(write.id) },
                );
                history.must_be_readable |= is_home_intact;
            }
        }
    }

    fn submit_write(&mut self, sector: u64, is_discard: bool) {
        let id = self.create_id();
        self.trace(format_args!("  write {id} of sector {sector}, is_discard: {is_discard}"));
        self.histories[sector as usize].record_submission(id, is_discard);
        self.mirror.unknown_sectors.remove(&sector);
        let write =
            SectorWrite { sector, body: (!is_discard).then(|| self.create_body(id)), expected_version: None };
        let result = Box::pin(self.get_signer().submit(Operation::Write(write)));
        self.open_writes.push(OpenWrite { id, sector, is_discard, result });
    }

    /// The writes can stay open during later steps.
    pub fn write_sectors(&mut self) {
        for _ in 0..self.random.random_range(1..=3) {
            let (sector, is_discard) = (self.random.random_range(0..CAPACITY), self.random.random_bool(0.25));
            self.submit_write(sector, is_discard);
        }
        let duration = *[0, 40, 40, 40, 1_200].choose(&mut self.random).unwrap();
        self.run_for(Duration::from_millis(duration));
    }

    fn erase_sector(&mut self) {
        let sector = self.random.random_range(0..CAPACITY);
        self.submit_write(sector, true);
        self.run_for(Duration::from_millis(40));
        let version = self.histories[sector as usize].confirmed.version;
        let result = self.call(Operation::WaitErased { sector, version });
        self.trace(format_args!("  {result:?}"));
    }

    pub fn check_sectors(&mut self) {
        self.read_sectors();
    }

    /// Reads and checks the sectors of the serving homes. Returns those that fail.
    pub fn read_sectors(&mut self) -> Vec<(u64, VolumeError)> {
        let sectors = (0..CAPACITY).filter(|&sector| self.homes[self.find_home(sector)].is_serving());
        let reads = Vec::from_iter(
            sectors.map(|sector| (sector, self.get_signer().submit(Operation::Read { sector }))),
        );
        let (histories, mut errors) = (self.histories.clone(), Vec::new());
        for (sector, read) in reads {
            let history = &histories[sector as usize];
            match self.wait_for(read) {
                Ok(Outcome::Read(value)) => {
                    let value = Value::from(&value);
                    assert!(
                        history.is_possible(value),
                        "read: sector {sector} is {value:?}, expected {history:?}"
                    );
                    self.histories[sector as usize].record_value(value);
                    self.histories[sector as usize].must_be_readable = true;
                }
                Ok(outcome) => panic!("a read returned {outcome:?}"),
                Err(error) => {
                    self.trace(format_args!("  sector {sector}: {error}"));
                    let is_lost = matches!(error, VolumeError::Corrupt(_));
                    assert!(!(is_lost && history.must_be_readable), "read: {error}, expected {history:?}");
                    errors.push((sector, error));
                }
            }
        }
        errors
    }

    fn silence_home(&mut self) {
        let home = self.random.random_range(0..HOME_COUNT);
        if self.homes[home].is_serving() {
            self.trace(format_args!("  home {home}"));
            let array = self.get_array(home);
            let cluster = &mut self.executor.simulation.borrow_mut().cluster;
            self.homes[home].silence = Some(cluster.isolate(&cluster.get_members(array)));
        }
    }

    pub fn resume_homes(&mut self) {
        for rule in Vec::from_iter(self.homes.iter_mut().filter_map(|home| home.silence.take())) {
            self.executor.simulation.borrow_mut().cluster.remove_rule(rule);
            self.run_for(Duration::from_secs(2));
        }
    }

    /// Restarts so many members that at most the headers remain. The signer can crash with them.
    pub fn lose_home(&mut self) {
        let home = self.random.random_range(0..HOME_COUNT);
        if !self.homes[home].is_serving() {
            return;
        }
        self.trace(format_args!("  home {home}"));
        // An acknowledgment that is in flight must precede the loss in the model too.
        self.run_for(Duration::from_millis(40));
        let loss_count = RECOVERABLE_LOSS_COUNT + usize::from(self.random.random_bool(0.2));
        self.homes[home].dead_members = self.restart_members(self.get_array(home), loss_count);
        for sector in Vec::from_iter((0..CAPACITY).filter(|&sector| self.find_home(sector) == home)) {
            self.histories[sector as usize].record_loss();
        }
        if self.random.random_bool(0.7) {
            self.replace_signer();
        }
        if self.random.random_bool(0.6) {
            self.recover_homes();
        }
    }

    /// Returns the dead members.
    fn restart_members(&mut self, array: usize, count: usize) -> Vec<NodeId> {
        let cluster = &mut self.executor.simulation.borrow_mut().cluster;
        let dead_members = cluster.get_members(array)[..count].to_vec();
        (0..count).for_each(|slot| _ = cluster.restart_member(array, slot));
        dead_members
    }

    fn recover_array(&mut self, array: usize, dead_members: &[NodeId]) {
        let get_segment =
            |run: &Self| run.executor.simulation.borrow().cluster.get_record(array).majority_segment;
        let segment = get_segment(self);
        self.executor.simulation.borrow_mut().cluster.order_recovery(array, dead_members);
        self.run_for(Duration::from_secs(3));
        assert!(get_segment(self) > segment, "progress: array {array} has had no majority seal");
    }

    pub fn recover_homes(&mut self) {
        for home in 0..HOME_COUNT {
            if self.homes[home].dead_members.len() == RECOVERABLE_LOSS_COUNT {
                self.recover_array(self.get_array(home), &self.homes[home].dead_members.clone());
                self.homes[home].dead_members.clear();
            }
        }
    }

    /// Crashes the signer, and attaches one with other settings.
    pub fn replace_signer(&mut self) {
        (self.signer, self.open_full, self.open_writes) = (None, None, Vec::new());
        self.mirror.restored_sectors.clear();
        let routings = [WriteRouting::Automatic, WriteRouting::AlwaysCache, WriteRouting::AlwaysDirect];
        let config = VolumeConfig {
            operation_timeout: OPERATION_TIMEOUT,
            write_routing: *routings.choose(&mut self.random).unwrap(),
            read_cache_sectors: *[0, 0, 4, 64].choose(&mut self.random).unwrap(),
            keep_volume_in_memory: self.random.random_bool(0.2),
            ..VolumeConfig::default()
        };
        self.trace(format_args!(
            "  signer: {:?}, read_cache_sectors: {}, keep_volume_in_memory: {}",
            config.write_routing, config.read_cache_sectors, config.keep_volume_in_memory
        ));
        let create_state = |layout, now| VolumeState::new(layout, config, now);
        let connection = self.get_process().connect(self.get_volume_index(), create_state);
        self.signer = Some(Rc::new(
            self.wait_for(connection.wait_until_serving()).expect("progress: the attach fails"),
        ));
    }

    pub fn get_identity_path(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("identity-{index}"))
    }

    fn add_recipient(&mut self) {
        let path = self.get_identity_path(self.recipients.len());
        let recipient_path = path.with_extension("pub");
        Identities::generate(&path, &recipient_path).unwrap();
        self.coverage.add("new recipient", u64::from(!self.recipients.is_empty()));
        self.recipients.push(Recipients::load(&[recipient_path.to_str().unwrap()]).unwrap());
        // Only a new signer has other recipients.
        if self.signer.is_some() {
            self.replace_signer();
        }
    }
}
