//! Simulated time, the machines, and the real nodes on them.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use stratus_grid::Grid;
use stratus_protocol::inspect::{self, Contents};
use stratus_protocol::{
    Config, Counters, DiskId, Effect, Event, Job, Lane, NodeId, Op, Output, Priority, Record,
};

use crate::costs::Flow;
use crate::log::Voters;
use crate::machine::{Machine, Thread};
use crate::network::Network;
use crate::nodes::{Nodes, Outcome, Turn};
use crate::storm::{self, OBSERVATIONS_PER_ROW};
use crate::{Costs, Options};
use stratus_simulator::HostId;

const MEMORY_BYTES: u64 = 3 << 30;
const DISK_BYTES: u64 = 20 << 30;
/// Nodes are advanced together, this often. The mean wait for it is about a wake-up on a busy core.
const TICK: Duration = Duration::from_millis(4);
const TENDING_PERIOD: Duration = Duration::from_millis(250);
/// Nothing that a client asks for takes this long.
const TIMEOUT: Duration = Duration::from_secs(1200);

pub(super) type Action = Box<dyn FnOnce(&mut Cluster)>;

pub(super) struct Cluster {
    pub now: Duration,
    pub rng: Rng,
    pub costs: Costs,
    pub grid: Grid,
    pub machines: Vec<Machine>,
    pub processes: Vec<Option<Process>>,
    pub network: Network,
    pub voters: Voters,
    /// All the bytes moved so far, at full size.
    pub flows: BTreeMap<Flow, f64>,
    pub tracing: bool,
    /// The one machine whose events and effects are printed.
    traced: Option<usize>,
    nodes: Nodes,
    agenda: BTreeMap<(Duration, u64), Action>,
    scheduled: u64,
}

pub(super) struct Process {
    pub id: ProcessId,
    /// Its id in the cluster and its counters, as of its last advance.
    pub node: Option<NodeId>,
    pub counters: Box<Counters>,
    pub is_ready: bool,
    started_at: Duration,
    /// Until its first advance.
    config: Option<Box<Config>>,
    events: Vec<Event>,
    /// When it is next to be advanced.
    due_at: Duration,
    records: HashMap<Vec<u8>, Bytes>,
    waiting: [BTreeMap<(Priority, Op), Job>; 2],
    running: [Option<Running>; 2],
}

/// One start of a node. Whatever is addressed to an earlier start is lost.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct ProcessId {
    pub machine: usize,
    start: u64,
}

struct Running {
    op: Op,
    output: Output,
    cpu: Duration,
    started_at: Duration,
}

impl Cluster {
    /// Starts a node on each machine.
    pub fn new(options: &Options, costs: &Costs, grid: Grid, mut rng: Rng) -> Cluster {
        let mut places = Vec::from_iter(0..options.nodes.max(super::speeds::RECORDED_MACHINES));
        rng.shuffle(&mut places);
        let machine = |&place| Machine::new((!options.equal_machines).then_some(place), costs);
        let mut cluster = Cluster {
            now: Duration::ZERO,
            rng,
            costs: costs.clone(),
            grid,
            machines: places[..options.nodes].iter().map(machine).collect(),
            processes: (0..options.nodes).map(|_| None).collect(),
            network: Network::default(),
            voters: Voters::default(),
            flows: BTreeMap::new(),
            tracing: options.log,
            traced: options.trace,
            nodes: Nodes::new(options.threads()),
            agenda: BTreeMap::new(),
            scheduled: 0,
        };
        (0..options.nodes).for_each(|machine| cluster.start(machine));
        cluster.elect();
        cluster.tend();
        cluster.tick();
        cluster
    }

    /// Starts a node with an empty disk.
    pub fn start(&mut self, machine: usize) {
        let id = ProcessId { machine, start: self.rng.u64(..) };
        let config = Config {
            address: HostId(machine).address(),
            url: String::new(),
            machine: format!("m{machine}"),
            disk: DiskId(self.rng.u64(..)),
            process: id.start,
            last_crash: None,
            seeds: vec![HostId(super::log::LEADER).address()],
            threads: 1,
            memory_bytes: MEMORY_BYTES,
            disk_bytes: DISK_BYTES,
            archive: Default::default(),
            min_prefetch_bytes: Config::MIN_PREFETCH_BYTES,
            checker: |_| Ok(()),
            loader: storm::loader(),
        };
        self.processes[machine] = Some(Process {
            id,
            node: None,
            counters: Box::default(),
            config: Some(config.into()),
            events: Vec::new(),
            is_ready: false,
            started_at: self.now,
            due_at: self.now,
            records: HashMap::new(),
            waiting: Default::default(),
            running: Default::default(),
        });
    }

    pub fn at(&mut self, time: Duration, action: impl FnOnce(&mut Cluster) + 'static) {
        self.scheduled += 1;
        self.agenda.insert((time.max(self.now), self.scheduled), Box::new(action));
    }

    /// Runs until `reached` holds. `what` says what is waited for.
    pub fn until(&mut self, what: &str, mut reached: impl FnMut(&Cluster) -> bool) {
        let deadline = self.now + TIMEOUT;
        while !reached(self) {
            let ((time, _), action) = self.agenda.pop_first().expect("tending recurs for ever");
            assert!(time < deadline, "waited in vain until {what}");
            self.now = time;
            action(self);
        }
    }

    fn tend(&mut self) {
        self.end_silent_calls();
        self.report_voters();
        self.at(self.now + TENDING_PERIOD, Cluster::tend);
    }

    pub fn id_on(&self, machine: usize) -> Option<ProcessId> {
        self.processes[machine].as_ref().map(|process| process.id)
    }

    fn process(&mut self, id: ProcessId) -> Option<&mut Process> {
        self.processes[id.machine].as_mut().filter(|process| process.id == id)
    }

    pub fn tell(&mut self, id: ProcessId, event: Event) {
        if self.traced == Some(id.machine) {
            eprintln!("{:9.4} < {}", self.now.as_secs_f64(), inspect::describe_event(&event));
        }
        if let Some(process) = self.process(id) {
            process.events.push(event);
            process.due_at = Duration::ZERO;
        }
    }

    /// Advances every node that has events or a timer, and is not paused.
    fn tick(&mut self) {
        let now = self.now;
        let turn = |(process, machine): (&mut Option<Process>, &Machine)| {
            let process =
                process.as_mut().filter(|it| now >= it.due_at.max(machine.paused_until))?;
            let (config, events) = (process.config.take(), std::mem::take(&mut process.events));
            let (machine, config) = (process.id.machine, config.map(|config| *config));
            Some(Turn { machine, config, events, now: now - process.started_at })
        };
        let turns = self.processes.iter_mut().zip(&self.machines).filter_map(turn).collect();
        for Outcome { machine, effects, wake_at, node, counters } in self.nodes.advance(turns) {
            let process = self.processes[machine].as_mut().expect("effects end no process");
            let due_at = wake_at.map_or(Duration::MAX, |time| process.started_at + time);
            process.due_at = if process.events.is_empty() { due_at } else { now };
            (process.node, *process.counters) = (node, counters);
            let id = process.id;
            effects.into_iter().for_each(|effect| self.perform(id, effect));
            self.start_job(id, Thread::Urgent);
            self.start_job(id, Thread::Step);
        }
        self.at(now + TICK, Cluster::tick);
    }

    fn perform(&mut self, id: ProcessId, effect: Effect) {
        if self.traced == Some(id.machine) {
            eprintln!("{:9.4} > {}", self.now.as_secs_f64(), inspect::describe_effect(&effect));
        }
        let Some(process) = self.process(id) else { return };
        match effect {
            Effect::Ask { op, to, lane, parts } => self.ask(id, op, HostId::at(to).0, lane, &parts),
            Effect::Answer { ticket, parts } => self.answer(ticket, &parts),
            Effect::Respond { ticket, result } => self.respond(ticket, result),
            Effect::Compute { op, priority, job } => {
                let is_step = matches!(priority, Priority::Step { .. });
                let thread = if is_step { Thread::Step } else { Thread::Urgent };
                process.waiting[thread as usize].insert((priority, op), job);
            }
            Effect::Cancel(op) => {
                process.waiting.iter_mut().for_each(|jobs| jobs.retain(|job, _| job.1 != op));
                process.running[Thread::Step as usize].take_if(|job| job.op == op);
                self.cancel_call(id, op);
            }
            Effect::Write { op, record: Record { name, payload, .. } } => {
                process.records.insert(name.clone(), payload.clone());
                let (done_at, bytes) = self.use_disk(id, Lane::Bulk, &name, &payload);
                *self.flows.entry(Flow::Flushed).or_default() += bytes;
                let flushed_at = done_at + Duration::from_secs_f64(self.costs.flush_s);
                let omitted_bytes = (bytes as usize).saturating_sub(payload.len());
                let written = Event::Written { op, result: Ok(()), omitted_bytes };
                self.at(flushed_at, move |it| it.tell(id, written));
            }
            Effect::Read { op, name } => {
                let payload = process.records[&name].clone();
                let (done_at, _) = self.use_disk(id, Lane::Halo, &name, &payload);
                self.at(done_at, move |it| it.tell(id, Event::Loaded { op, result: Ok(payload) }));
            }
            Effect::Release(name) => drop(process.records.remove(&name)),
            Effect::Propose { entry, .. } => self.propose(entry),
            Effect::SetVoters { voters, .. } => self.voters.wanted = voters,
            Effect::Ready => process.is_ready = true,
            Effect::Stop(outcome) => panic!("the node on {} stopped: {outcome:?}", id.machine),
            _ => {}
        }
    }

    /// Says when a record will have been written or read, and its full size.
    fn use_disk(&mut self, id: ProcessId, lane: Lane, name: &[u8], rows: &[u8]) -> (Duration, f64) {
        let cells = self.costs.cell_bytes(&self.grid, &Contents::of_record(name));
        let bytes = cells.map_or(full_size(rows.len()), |(_, bytes)| bytes);
        (self.machines[id.machine].use_disk(self.now, lane, bytes, &self.costs), bytes)
    }

    fn start_job(&mut self, id: ProcessId, thread: Thread) {
        let (now, index) = (self.now, thread as usize);
        let process = self.processes[id.machine].as_mut();
        let Some(process) = process.filter(|it| it.running[index].is_none()) else { return };
        let Some(((_, op), job)) = process.waiting[index].pop_first() else { return };
        // What nodes count outside their jobs is not priced, since it may be on any thread.
        self.costs.take_work_s(0.0);
        let output = job.run();
        let work_s = self.costs.take_work_s(OBSERVATIONS_PER_ROW.into());
        let cpu = self.machines[id.machine].start(now, thread, work_s, &self.costs);
        process.running[index] = Some(Running { op, output, cpu, started_at: now });
        self.end_job(id, thread, op);
    }

    /// Ends a job if its time has come, and otherwise looks again when it should have.
    fn end_job(&mut self, id: ProcessId, thread: Thread, op: Op) {
        let (now, end) = (self.now, self.machines[id.machine].job_end(thread));
        let Some(process) = self.process(id) else { return };
        let running = &mut process.running[thread as usize];
        if let Some(job) = running.take_if(|job| job.op == op && end <= now) {
            let Running { output, cpu, started_at, .. } = job;
            self.tell(id, Event::Computed { op, output, cpu, wall: now - started_at });
            self.start_job(id, thread);
        } else if running.as_ref().is_some_and(|job| job.op == op) {
            self.at(end, move |cluster| cluster.end_job(id, thread, op));
        }
    }
}

/// What so many bytes of rows stand for.
pub(super) fn full_size(row_bytes: usize) -> f64 {
    row_bytes as f64 * f64::from(OBSERVATIONS_PER_ROW)
}
