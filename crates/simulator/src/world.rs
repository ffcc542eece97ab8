//! Simulated time, and everything that exists in it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use stratus_protocol::Ledger;
use stratus_protocol::ledger::RelayConfig;

use crate::check::{Oracle, Promise};
use crate::client::Clients;
use crate::consensus::Consensus;
use crate::host::Host;
use crate::ids::HostId;
use crate::network::Network;
use crate::racks::Racks;

const AUDIT_PERIOD: Duration = Duration::from_secs(4);

/// The most events in one run. Only a node that is in a busy loop reaches this.
const MAX_EVENTS: u64 = 4_000_000;

/// How long a healthy cluster is given for anything that it is asked to do.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(180);

pub(crate) type SimEvent = Box<dyn FnOnce(&mut World)>;

/// A cluster, its clients and its surroundings. Its methods panic when a promise is broken.
pub struct World {
    pub(crate) now: Duration,
    pub(crate) rng: Rng,
    pub(crate) pace: HardwareProfile,
    /// What nodes are told of relays, from their next start.
    pub relays: RelayConfig,
    /// Where the machines stand, and what nodes are told of that from their next start.
    pub racks: Racks,
    /// The rate that each host's link shows, if links are [metered](World::meter_links).
    pub(crate) link_bytes_per_s: Vec<u64>,
    /// Whether nodes that start from now on give short iterations one block and a wide window.
    pub has_quick_runs: bool,
    /// The threads of nodes that start from now on, unless each draws a number.
    pub threads: Option<usize>,
    pub(crate) hosts: Vec<Host>,
    pub(crate) network: Network,
    pub(crate) consensus: Consensus,
    pub(crate) clients: Clients,
    pub(crate) oracle: Oracle,
    /// The host whose node ran last, and so probably has work in progress.
    pub(crate) busy: HostId,
    pub(crate) tracing: bool,
    /// Whether released records stay on the disks, as they may after a crash.
    pub(crate) undoes_releases: bool,
    /// If it is set, the lines of the trace are kept here and are not printed.
    captured: RefCell<Option<Vec<String>>>,
    /// A hash of when each node ran and how much it did.
    pub(crate) fingerprint: u64,
    /// The rare code paths that this run has reached.
    pub(crate) marks: BTreeSet<&'static str>,
    agenda: BTreeMap<(Duration, u64), SimEvent>,
    pub(crate) scheduled: u64,
}

/// The typical speeds and sizes of one world's hardware. Varying them varies the order of events.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HardwareProfile {
    pub message: Duration,
    pub flush: Duration,
    /// The time for each cell that a kernel reads or writes.
    pub cell: Duration,
    /// The time to verify a disk's deferred records, or `None` for a random time at each start.
    pub verification: Option<Duration>,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

impl World {
    /// A world with no hosts.
    pub fn new(seed: u64) -> World {
        let mut rng = Rng::with_seed(seed);
        let pace = HardwareProfile {
            message: Duration::from_micros(50 << rng.u32(..9)),
            flush: Duration::from_micros(300 << rng.u32(..9)),
            cell: Duration::from_nanos(50 << rng.u32(..9)),
            verification: None,
            memory_bytes: 1 << [17, 20, 30][rng.usize(..3)],
            disk_bytes: 1 << [19, 21, 34][rng.usize(..3)],
        };
        World {
            now: Duration::ZERO,
            rng,
            pace,
            relays: RelayConfig::default(),
            racks: Racks::default(),
            link_bytes_per_s: Vec::new(),
            has_quick_runs: false,
            threads: None,
            hosts: Vec::new(),
            network: Network::default(),
            consensus: Consensus::default(),
            clients: Clients::default(),
            oracle: Oracle::default(),
            busy: HostId(0),
            undoes_releases: false,
            tracing: std::env::var_os("STRATUS_TRACE").is_some(),
            captured: RefCell::default(),
            fingerprint: 0,
            marks: BTreeSet::new(),
            agenda: BTreeMap::new(),
            scheduled: 0,
        }
    }

    /// Sets what nodes are told of their memory, from their next start, and of their disk.
    pub fn set_budgets(&mut self, memory_bytes: u64, disk_bytes: u64) {
        self.pace = HardwareProfile { memory_bytes, disk_bytes, ..self.pace };
    }

    /// Sets the typical time of a flush, and of a kernel's work on one cell.
    pub fn set_times(&mut self, flush: Duration, cell: Duration) {
        self.pace = HardwareProfile { flush, cell, ..self.pace };
    }

    /// Sets the typical time of a message.
    pub fn set_message_time(&mut self, time: Duration) {
        self.pace.message = time;
    }

    /// Sets how long a node takes to verify its deferred records, from its next start.
    pub fn set_verification_time(&mut self, time: Duration) {
        self.pace.verification = Some(time);
    }

    /// The bytes that the store on `host` has in use, or 0 if no node runs there.
    pub fn stored_bytes(&self, host: HostId) -> u64 {
        self[host].process.as_ref().map_or(0, |process| process.store.usage().used_bytes)
    }

    /// How many steps are running or waiting for a thread, on all hosts.
    pub fn steps(&self) -> usize {
        self.hosts.iter().flat_map(|host| &host.process).map(|it| it.processor.steps()).sum()
    }

    /// Starts one node on each of `machines`, which may repeat. The first founds the cluster.
    pub fn found(&mut self, machines: impl IntoIterator<Item = usize>) {
        machines.into_iter().for_each(|machine| _ = self.install(machine));
        self.hosts().into_iter().for_each(|host| self.start(host));
        self.consensus.add_voter(HostId(0), HostId(0).address());
        self.every(Duration::from_millis(50), World::tend_consensus);
        self.every(Duration::from_millis(100), World::tend_network);
        self.every(AUDIT_PERIOD, World::audit_holders);
    }

    /// The ledger as of the newest entry that the log has committed, which no node may know yet.
    pub fn ledger(&self) -> &Ledger {
        self.consensus.log.ledger()
    }

    /// The time since the world began.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// Lets `duration` pass.
    pub fn pass(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.after(duration, |_| {});
        while self.now < end {
            self.step();
        }
    }

    /// Runs until `reached` holds, or panics with `what` after a timeout.
    pub fn until(&mut self, what: &str, mut reached: impl FnMut(&mut World) -> bool) {
        let deadline = self.now + PROGRESS_TIMEOUT;
        while !reached(self) {
            if self.now >= deadline {
                self.trace(format_args!("{}", self.describe_ledger()));
                Promise::Progress.broken(format_args!("waited in vain until {what}"));
            }
            self.step();
        }
    }

    pub(crate) fn step(&mut self) {
        let ((time, _), sim_event) = self.agenda.pop_first().expect("some things recur for ever");
        self.now = time;
        sim_event(self);
    }

    /// Schedules `sim_event`.
    pub fn after(&mut self, delay: Duration, sim_event: impl FnOnce(&mut World) + 'static) {
        self.scheduled += 1;
        Promise::Bounds.require(self.scheduled < MAX_EVENTS, format_args!("a node spins"));
        self.agenda.insert((self.now + delay, self.scheduled), Box::new(sim_event));
    }

    pub(crate) fn every(&mut self, period: Duration, sim_event: fn(&mut World)) {
        self.after(period, move |world| {
            sim_event(world);
            world.every(period, sim_event);
        });
    }

    /// A random time, usually within 50% of `typical` and occasionally far longer.
    pub(crate) fn about(&mut self, typical: Duration) -> Duration {
        let stretch = if self.rng.u32(..50) == 0 { 8.0 } else { 1.0 };
        typical.mul_f64(0.5 + self.rng.f64() * stretch)
    }

    /// A random time within `range_ms`, roughly uniform on a logarithmic scale.
    pub(crate) fn between(&mut self, range_ms: Range<u64>) -> Duration {
        let least = range_ms.start << self.rng.u32(..=(range_ms.end / range_ms.start).ilog2());
        Duration::from_micros(self.rng.u64(least * 1000..=(2 * least).min(range_ms.end) * 1000))
    }

    pub(crate) fn one_in(&mut self, odds: u32) -> bool {
        self.rng.u32(..odds) == 0
    }

    pub(crate) fn pick<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        self.rng.choice(Vec::from_iter(items))
    }

    /// Whether this run has reached a rare code path.
    pub fn has_mark(&self, mark: &str) -> bool {
        self.marks.contains(mark)
    }

    /// Starts to keep the lines of the trace, so that a scenario can count messages and flushes.
    pub fn capture_trace(&mut self) {
        (self.tracing, self.captured) = (true, Some(Vec::new()).into());
    }

    /// The lines since [`Self::capture_trace`], without their times.
    pub fn captured_trace(&self) -> Vec<String> {
        self.captured.borrow().clone().unwrap_or_default()
    }

    pub(crate) fn trace(&self, line: fmt::Arguments) {
        if let Some(lines) = &mut *self.captured.borrow_mut() {
            lines.push(line.to_string());
        } else if self.tracing {
            println!("{:11.6} {line}", self.now.as_secs_f64());
        }
    }

    /// The parts of the ledger that explain a stall.
    pub(crate) fn describe_ledger(&self) -> String {
        let ledger = self.ledger();
        let members = ledger.members.iter().map(|member| {
            let draining = if member.draining { ", draining" } else { "" };
            format!(
                "{} is {} on {}: {:?}{draining}",
                member.id, member.url, member.machine, member.health
            )
        });
        let simulations = ledger.simulations.values().map(|sim| {
            let (id, committed, until) = (sim.id, sim.committed, sim.until);
            format!(
                "simulation {id}: {committed:?} of {until}, anchors {:?}, {:?}",
                sim.anchors, sim.failure
            )
        });
        let runs = ledger.runs.iter().map(|(id, run)| {
            let (sim, done, to) = (run.sim, run.done, run.replay_to);
            format!("run {id} of {sim}: {done} to {to:?}, next {:?}", run.open.front())
        });
        let checkpoints = ledger.checkpoints.iter().map(|(state, checkpoint)| {
            format!("{state:?}: {:?}", Vec::from_iter(checkpoint.all_holders()))
        });
        let parcels = ledger.parcels.iter().map(|(id, kept)| format!("{id:?}: {:?}", kept.holders));
        let parcels =
            parcels.chain(ledger.files.iter().map(|(id, file)| format!("{id:?}: {file:?}")));
        let lines = members.chain(simulations).chain(runs).chain(checkpoints).chain(parcels);
        lines.fold(format!("ledger {}, {}", ledger.index, self.consensus), |all, line| {
            all + "\n  " + &line
        })
    }
}
