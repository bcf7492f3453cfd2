//! Runs asynchronous processes, migrations and signers alike, over the volumes of one simulated cluster.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use ramvault_protocol::migration::VolumeDescription;
use ramvault_protocol::volume::{
    Operation, Outcome, SectorWrite, VolumeError, VolumeLayout, VolumeState, VolumeStatus,
    compute_home_sector_count,
};
use ramvault_protocol::{ArrayId, Lifecycle, Timestamp, VolumeId};
use ramvault_simulator::{Cluster, ClusterConfig, NodeId, RuleId};

const LINE_COUNT: u32 = 4;
/// The resolution of the processes' timers.
const TICK: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug)]
pub struct VolumeShape {
    pub capacity: u64,
    pub home_count: usize,
}

pub type ProcessId = usize;
pub type ResultCell<T> = Rc<RefCell<Option<T>>>;
type ResultSlot = ResultCell<Result<Outcome, VolumeError>>;

struct Client {
    process: ProcessId,
    state: VolumeState<ResultSlot>,
    writers: Vec<NodeId>,
    is_open: bool,
}

pub struct Simulation {
    pub cluster: Cluster,
    pub volumes: Vec<VolumeDescription>,
    /// For each volume, its arrays' indexes in the cluster.
    pub arrays: Vec<Vec<usize>>,
    /// The process of each writer, shared with the network's rules.
    pub writer_processes: Rc<RefCell<BTreeMap<NodeId, ProcessId>>>,
    clients: Vec<Client>,
    /// The client and array index of each writer.
    routes: BTreeMap<NodeId, (usize, usize)>,
}

/// One process's access to the simulation.
#[derive(Clone)]
pub struct Process {
    pub simulation: Rc<RefCell<Simulation>>,
    pub id: ProcessId,
}

/// A `VolumeState` with its writers. Dropping it disconnects them.
pub struct Connection {
    pub process: Process,
    client: usize,
}

pub struct Executor {
    pub simulation: Rc<RefCell<Simulation>>,
    futures: Vec<Option<Pin<Box<dyn Future<Output = ()>>>>>,
    paused_processes: Rc<RefCell<BTreeSet<ProcessId>>>,
    next_tick: Timestamp,
}

impl Simulation {
    /// Returns its index.
    pub fn create_volume(
        &mut self,
        VolumeShape { capacity, home_count }: VolumeShape,
        import_source: Option<VolumeId>,
    ) -> usize {
        let (index, cluster) = (self.volumes.len() as u8, &mut self.cluster);
        let body_bytes = cluster.get_config().geometry.body_bytes();
        let layout = VolumeLayout::new(capacity, home_count, LINE_COUNT, body_bytes, [index; 16]).unwrap();
        let layout = layout.with_imports(import_source.is_some());
        self.volumes.push(VolumeDescription { id: VolumeId(ArrayId([index; 32])), layout, import_source });
        let home_sector_count = compute_home_sector_count(capacity, home_count).unwrap();
        let sector_counts = std::iter::repeat_n(home_sector_count, home_count).chain([LINE_COUNT]);
        cluster.set_import_source(import_source);
        let arrays = Vec::from_iter(sector_counts.map(|sector_count| cluster.create_array(sector_count)));
        // A signer then attaches whichever arrays the host lets it reach.
        for &array in &arrays {
            cluster
                .get_members(array)
                .into_iter()
                .for_each(|member| cluster.set_owner_connected(member, false));
        }
        self.arrays.push(arrays);
        index.into()
    }

    pub fn get_lifecycles(&self, volume: usize) -> Vec<Lifecycle> {
        self.arrays[volume].iter().map(|&array| self.cluster.get_record(array).lifecycle).collect()
    }

    /// Carries events to the clients and commands to the writers. Returns whether there was an event.
    fn exchange_messages(&mut self) -> bool {
        let (now, mut has_event) = (self.cluster.get_time(), false);
        while let Some((writer, event)) = self.cluster.poll_event() {
            let (client, array) = self.routes[&writer];
            self.clients[client].state.handle_event(now, array, event);
            has_event = true;
        }
        for client in self.clients.iter_mut().filter(|client| client.is_open) {
            while let Some((array, command)) = client.state.poll_command() {
                self.cluster.submit(client.writers[array], command);
            }
            while let Some(completion) = client.state.poll_completion() {
                completion.context.replace(Some(completion.result));
            }
        }
        has_event
    }
}

impl Process {
    /// Connects the state that `create_state` returns to new writers of the volume's arrays.
    pub fn connect(
        &self,
        volume: usize,
        create_state: impl FnOnce(VolumeLayout, Timestamp) -> VolumeState<ResultSlot>,
    ) -> Connection {
        let simulation = &mut *self.simulation.borrow_mut();
        let client = simulation.clients.len();
        let writers: Vec<_> =
            simulation.arrays[volume].iter().map(|&array| simulation.cluster.start_writer(array)).collect();
        for (array, &writer) in writers.iter().enumerate() {
            simulation.routes.insert(writer, (client, array));
            simulation.writer_processes.borrow_mut().insert(writer, self.id);
        }
        let state = create_state(simulation.volumes[volume].layout.clone(), simulation.cluster.get_time());
        simulation.clients.push(Client { process: self.id, state, writers, is_open: true });
        Connection { process: self.clone(), client }
    }

    pub async fn wait_for<T>(&self, get_value: impl Fn(&Simulation) -> Option<T>) -> T {
        std::future::poll_fn(|_| get_value(&self.simulation.borrow()).map_or(Poll::Pending, Poll::Ready))
            .await
    }

    pub async fn sleep(&self, duration: Duration) {
        let end = self.simulation.borrow().cluster.get_time() + duration;
        self.wait_for(|simulation| (simulation.cluster.get_time() >= end).then_some(())).await;
    }
}

impl Connection {
    pub async fn wait_for<T>(&self, get_value: impl Fn(&VolumeState<ResultSlot>) -> Option<T>) -> T {
        self.process.wait_for(|simulation| get_value(&simulation.clients[self.client].state)).await
    }

    pub async fn wait_until_serving(self) -> Result<Self, VolumeError> {
        let result = self.wait_for(|state| match state.get_status() {
            VolumeStatus::Serving { .. } => Some(Ok(())),
            VolumeStatus::Failed(error) => Some(Err(error.clone())),
            _ => None,
        });
        result.await.map(|()| self)
    }

    pub async fn discard(&self, sector: u64) -> Result<Outcome, VolumeError> {
        self.submit(Operation::Write(SectorWrite { sector, body: None, expected_version: None })).await
    }

    pub fn submit(&self, operation: Operation) -> impl Future<Output = Result<Outcome, VolumeError>> + use<> {
        self.submit_with_timeout(operation, None)
    }

    pub fn submit_with_timeout(
        &self,
        operation: Operation,
        timeout: Option<Duration>,
    ) -> impl Future<Output = Result<Outcome, VolumeError>> + use<> {
        let (simulation, slot) = (&mut *self.process.simulation.borrow_mut(), ResultSlot::default());
        let now = simulation.cluster.get_time();
        let deadline = timeout.map(|timeout| now + timeout);
        simulation.clients[self.client].state.submit_with_deadline(now, operation, deadline, slot.clone());
        std::future::poll_fn(move |_| slot.take().map_or(Poll::Pending, Poll::Ready))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            let simulation = &mut *self.process.simulation.borrow_mut();
            simulation.clients[self.client].is_open = false;
            simulation.clients[self.client]
                .writers
                .iter()
                .for_each(|&writer| simulation.cluster.kill(writer));
        }
    }
}

impl Executor {
    pub fn new(config: ClusterConfig, shapes: &[VolumeShape]) -> Self {
        let mut simulation = Simulation {
            cluster: Cluster::new(ClusterConfig { sector_counts: Vec::new(), ..config }),
            volumes: Vec::new(),
            arrays: Vec::new(),
            writer_processes: Rc::default(),
            clients: Vec::new(),
            routes: BTreeMap::new(),
        };
        for &shape in shapes {
            simulation.create_volume(shape, simulation.volumes.first().map(|source| source.id));
        }
        Self {
            simulation: Rc::new(RefCell::new(simulation)),
            futures: Vec::new(),
            paused_processes: Rc::default(),
            next_tick: Timestamp::ZERO,
        }
    }

    /// Returns the process, and where its result will be.
    pub fn spawn<T: 'static>(
        &mut self,
        run_process: impl AsyncFnOnce(Process) -> T + 'static,
    ) -> (ProcessId, ResultCell<T>) {
        let (id, result) = (self.futures.len(), Rc::new(RefCell::new(None)));
        let (process, slot) = (Process { simulation: self.simulation.clone(), id }, result.clone());
        self.futures.push(Some(Box::pin(async move {
            let value = run_process(process).await;
            slot.replace(Some(value));
        })));
        self.next_tick = Timestamp::ZERO;
        (id, result)
    }

    /// Messages that the process has sent stay in flight.
    pub fn kill(&mut self, process: ProcessId) {
        self.futures[process] = None;
    }

    /// Holds the messages from and to the process, and stops its timers.
    pub fn pause(&mut self, process: ProcessId) -> RuleId {
        let owners = self.simulation.borrow().writer_processes.clone();
        let rule = self.simulation.borrow_mut().cluster.hold_messages(move |envelope| {
            [envelope.from, envelope.to].iter().any(|node| owners.borrow().get(node) == Some(&process))
        });
        self.paused_processes.borrow_mut().insert(process);
        self.set_clocks_frozen(process, true);
        rule
    }

    pub fn resume(&mut self, process: ProcessId, rule: RuleId) {
        self.set_clocks_frozen(process, false);
        self.paused_processes.borrow_mut().remove(&process);
        self.simulation.borrow_mut().cluster.release(rule);
    }

    fn set_clocks_frozen(&mut self, process: ProcessId, is_frozen: bool) {
        let simulation = &mut *self.simulation.borrow_mut();
        for client in simulation.clients.iter().filter(|client| client.process == process) {
            client.writers.iter().for_each(|&writer| simulation.cluster.set_clock_frozen(writer, is_frozen));
        }
    }

    /// Delivers one message or fires one timer, and lets the processes react.
    pub fn run_step(&mut self) {
        let mut simulation = self.simulation.borrow_mut();
        let is_tick = !simulation.cluster.run_step(self.next_tick);
        let now = simulation.cluster.get_time();
        let is_running = |process: ProcessId| !self.paused_processes.borrow().contains(&process);
        if is_tick {
            self.next_tick = now + TICK;
            let clients =
                simulation.clients.iter_mut().filter(|client| client.is_open && is_running(client.process));
            clients.for_each(|client| client.state.handle_timeout(now));
        }
        let has_event = simulation.exchange_messages();
        drop(simulation);
        if is_tick || has_event {
            for (_, slot) in self.futures.iter_mut().enumerate().filter(|(process, _)| is_running(*process)) {
                slot.take_if(|future| {
                    future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready()
                });
            }
            self.simulation.borrow_mut().exchange_messages();
        }
    }
}
