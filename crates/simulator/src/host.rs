//! A simulated host: an address and a disk on some machine, and the node process that uses them.

use std::net::SocketAddr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use stratus_protocol::ledger::Crash;
use stratus_protocol::ledger::{EpochId, NodeHealth};
use stratus_protocol::{
    Config, Counters, DiskId, Effect, Event, LsmConfig, Node, OwnVoter, Quit, SimId, inspect,
};
use stratus_store::{Disk, Entry, Failure, SimulatedDisk, Store};

use crate::check::{Contact, Promise};
use crate::clock::Clock;
use crate::disk::{DiskQueue, found};
use crate::ids::{CLUSTER, HostId, ProcessId};
use crate::processor::Processor;
use crate::{World, kernel, model};

/// The state of a host that survives a restart of its process.
pub struct Host {
    pub(crate) machine: usize,
    pub(crate) address: SocketAddr,
    pub(crate) disk: SimulatedDisk,
    /// The latest epoch that a node here has saved. It stays if only the disk is replaced.
    pub(crate) epoch: Option<EpochId>,
    pub(crate) process: Option<Process>,
    pub(crate) starts: u64,
    /// Whether the machine has power. With power, calls to a dead process are refused at once.
    pub(crate) powered: bool,
    /// Whether the host was destroyed or drained, and so will not start again.
    pub(crate) retired: bool,
    /// Whether the host was ever asked to drain. A drain request may still arrive after a restart,
    /// so the nemesis never relies on such a host again.
    pub(crate) leaving: bool,
    pub(crate) is_log_unwritable: bool,
    pub(crate) slowness: Slowness,
    /// While this is set, no read or write ends.
    pub(crate) disk_hangs: bool,
    pub(crate) reads_hang: bool,
    /// The crash record. It is never cleared, so every later start reports it again.
    last_crash: Option<Crash>,
}

/// How many times longer than usual each part takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slowness {
    /// The slowdown of compute jobs.
    pub processor: u32,
    /// The slowdown of reads and writes.
    pub disk: u32,
    /// The slowdown of messages in either direction.
    pub link: u32,
    /// The time that each byte adds to a message in either direction. It is usually zero.
    pub link_byte: Duration,
}

pub(crate) struct Process {
    pub id: ProcessId,
    pub node: Node,
    pub store: Store,
    pub clock: Clock,
    /// The random number with which it joins.
    pub number: u64,
    pub processor: Processor,
    pub disk_queue: DiskQueue,
    pub paused: bool,
    /// Whether only the main thread is paused, so that the connections still answer pings.
    pub is_hung: bool,
    pub ready: bool,
    /// Whether the process's files were deleted while it ran.
    pub is_unlinked: bool,
    /// Whether a report of damaged or unreadable records waits for the node to advance.
    pub has_unseen_damage: bool,
    /// The last leader hint that consensus gave the process.
    pub leader_hint: Option<SocketAddr>,
    /// What it was last told of its own voter.
    pub own_voter: OwnVoter,
    pub contact: Contact,
    /// The log's last index when the process started.
    index_at_start: stratus_protocol::Index,
    /// The number of seeds that the process was started with.
    pub seeds: usize,
    /// When the process is next advanced.
    alarm: Option<Duration>,
    /// The index of its replica when its last advance began.
    advanced_from: stratus_protocol::Index,
}

impl Slowness {
    /// Full speed.
    pub const NONE: Slowness =
        Slowness { processor: 1, disk: 1, link: 1, link_byte: Duration::ZERO };
}

impl Host {
    /// The disk that the running process has opened.
    pub(crate) fn disk_id(&self) -> Option<DiskId> {
        self.process.as_ref().map(|process| DiskId(process.store.disk_id()))
    }
}

/// A node may give up its drain during faults, or this soon after they end or a leader returns.
const LEADERLESS_EXCUSE: Duration = Duration::from_secs(25);

impl World {
    /// Starts a node with an empty disk on `machine`.
    pub fn add_host(&mut self, machine: usize) -> HostId {
        let host = self.install(machine);
        self.start(host);
        host
    }

    pub(crate) fn install(&mut self, machine: usize) -> HostId {
        self.hosts.push(Host {
            machine,
            address: HostId(self.hosts.len()).address(),
            disk: SimulatedDisk::new(self.rng.u64(..)),
            epoch: None,
            process: None,
            starts: 0,
            powered: true,
            retired: false,
            leaving: false,
            is_log_unwritable: false,
            slowness: Slowness::NONE,
            disk_hangs: false,
            reads_hang: false,
            last_crash: None,
        });
        HostId(self.hosts.len() - 1)
    }

    /// The hosts that have not been destroyed or drained.
    pub fn hosts(&self) -> Vec<HostId> {
        (0..self.hosts.len()).map(HostId).filter(|&host| !self[host].retired).collect()
    }

    /// The host that has `address` now.
    pub(crate) fn host_at(&self, address: SocketAddr) -> HostId {
        HostId(self.hosts.iter().position(|it| it.address == address).expect("a host has it"))
    }

    /// Whether the node on `host` has said that it has joined and caught up.
    pub fn is_ready(&self, host: HostId) -> bool {
        self[host].process.as_ref().is_some_and(|process| process.ready)
    }

    /// Whether a host's own ledger has every entry of the log.
    pub fn is_up_to_date(&self, host: HostId) -> bool {
        self[host].process.as_ref().is_some_and(|it| it.node.ledger().index == self.ledger().index)
    }

    /// Has the node on `host` report that a request of this priority lacks memory.
    pub fn ask_for_room(&self, host: HostId, priority: i32) {
        self[host].process.iter().for_each(|it| it.node.memory().ask_for_room(Some(priority)));
    }

    /// How many decoded blocks and parcels the node on `host` has in memory.
    pub fn cached_values(&self, host: HostId) -> usize {
        let held = self[host].process.iter().flat_map(|process| process.node.values_held());
        held.filter(|&(kind, _)| kind == "decoded values").map(|(_, count)| count).sum()
    }

    /// What the node on `host` has reserved for one use.
    pub fn used_bytes(&self, host: HostId, memory_use: stratus_protocol::MemoryUse) -> u64 {
        self[host].process.as_ref().map_or(0, |it| it.node.memory().used_bytes(memory_use))
    }

    /// How long the node on `host` would let its driver hold events back.
    pub fn max_batch_delay(&self, host: HostId) -> Duration {
        self[host].process.as_ref().map(|it| it.node.max_batch_delay()).unwrap_or_default()
    }

    /// The newest entry in the ledger of the node on `host`.
    pub fn index_at(&self, host: HostId) -> Option<stratus_protocol::Index> {
        self[host].process.as_ref().map(|process| process.node.ledger().index)
    }

    /// What the node on `host` has done since it started.
    pub fn counters(&self, host: HostId) -> Counters {
        self[host].process.as_ref().map(|process| process.node.counters()).unwrap_or_default()
    }

    /// How many kernels the node on `host` has.
    pub fn kernels_held(&self, host: HostId) -> usize {
        let held = self[host].process.iter().flat_map(|it| it.node.values_held());
        held.filter(|&(kind, _)| kind == "kernels").map(|(_, count)| count).sum()
    }

    /// How many runs of rows the nodes hold, and how many bytes of rows they have fetched.
    pub fn runs_of_rows(&self) -> (usize, u64) {
        let nodes = self.hosts.iter().filter_map(|host| Some(&host.process.as_ref()?.node));
        nodes.fold((0, 0), |(runs, bytes), node| {
            let held = node.values_held().into_iter().find(|&(kind, _)| kind == "runs of rows");
            (runs + held.map_or(0, |(_, count)| count), bytes + node.counters().observation_bytes)
        })
    }

    /// Starts the node on `host`, unless it runs already or its disk cannot be opened.
    pub fn start(&mut self, host: HostId) {
        if self[host].process.is_some() || self[host].retired {
            return;
        }
        self[host].powered = true;
        let (store, entries) = match self.open_store(host) {
            Ok(opened) => opened,
            Err(error) => return self.trace(format_args!("{host} cannot start: {error}")),
        };
        self[host].starts += 1;
        let id = ProcessId { host, start: self[host].starts };
        self.trace(format_args!("{id} starts with {} records", entries.len()));
        self.oracle.disks.reopened(host);
        // A blank disk has nothing to read at the start, so the damage shows only later.
        if self[host].disk.failure() == Some(Failure::Reads) {
            self.leave_ghost(host);
        }
        let processor = Processor::new(self.threads.unwrap_or_else(|| self.rng.usize(1..4)));
        let number = self.rng.u64(..);
        let config = Config {
            address: self[host].address,
            url: id.to_string(),
            machine: format!("m{}", self[host].machine),
            rack: self.racks.label(self[host].machine),
            is_witness: self.is_witness(host),
            disk: DiskId(store.disk_id()),
            epoch: self[host].epoch,
            progress: None,
            process: number,
            seeds: (0..self.hosts.len()).map(|seed| HostId(seed).address()).collect(),
            threads: processor.threads,
            memory_bytes: self.pace.memory_bytes,
            disk_bytes: self.pace.disk_bytes,
            has_bad_pages: store.has_bad_pages(),
            // Small enough that a few batches are sealed and merged, in several files of several pages.
            lsm: LsmConfig {
                seal_batches: 5,
                seal_begun_batches: 2,
                seal_commits: 20,
                page_bytes: 64,
                max_file_bytes: 512,
                max_segments: 2,
            },
            relays: self.relays,
            min_prefetch_bytes: 2,
            twins: self.twin_config(),
            trial_bytes: 1024,
            treats_runs_as_large: !self.has_quick_runs,
            last_crash: self[host].last_crash.clone(),
            checker: |_| Ok(Default::default()),
            self_test: kernel::self_test(processor.gauge.clone()),
            loader: kernel::loader(processor.gauge.clone()),
        };
        self[host].process = Some(Process {
            number,
            id,
            node: Node::new(config, found(entries)),
            store,
            clock: Clock::new(self.now, 0.98 + 0.04 * self.rng.f64()),
            processor,
            disk_queue: DiskQueue::default(),
            paused: false,
            is_hung: false,
            ready: false,
            is_unlinked: false,
            has_unseen_damage: false,
            leader_hint: None,
            own_voter: OwnVoter::Unknown,
            contact: Contact::default(),
            index_at_start: self.ledger().index,
            seeds: self.hosts.len(),
            alarm: None,
            advanced_from: <_>::default(),
        });
        self.wake(id, Duration::ZERO);
        self.scrub_later(id);
    }

    /// A disk that cannot be read must not be taken for an empty one, nor be written to.
    fn open_store(&mut self, host: HostId) -> Result<(Store, Vec<Entry>), stratus_store::Error> {
        let disk = self[host].disk.clone();
        disk.reopen();
        let is_unreadable =
            disk.failure() == Some(Failure::Reads) && disk.pages().is_ok_and(|pages| pages > 0);
        let version = disk.version();
        let opened =
            Store::open_deferring(disk.clone(), CLUSTER, u64::MAX, stratus_protocol::is_deferred);
        if is_unreadable {
            self.marks.insert("a node was started on an unreadable disk");
            // This flushes whatever the attempt wrote.
            disk.reopen();
            let how = format_args!("{host} opened or changed a disk that it could not read");
            Promise::Durable.require(opened.is_err() && disk.version() == version, how);
        }
        opened
    }

    /// Ends the process on `host` at once, in the middle of whatever it is writing.
    pub fn kill(&mut self, host: HostId) {
        if let Some(process) = self[host].process.take() {
            self.trace(format_args!("{} ends", process.id));
            self.interrupt_write(&process);
            self.close_connections(process.id);
            self.hang_up_on_clients(process.id);
        }
    }

    /// Ends the process on `host` with a crash in a thread that was working for `sim`.
    pub fn crash(&mut self, host: HostId, sim: SimId) {
        let machine = format!("m{}", self[host].machine);
        self[host].last_crash = Some(Crash { sim, process: self.rng.u64(..), machine });
        let machine = self[host].machine;
        self.oracle.crashes.entry(sim).or_default().push(machine);
        self.kill(host);
    }

    pub(crate) fn process(&mut self, id: ProcessId) -> Option<&mut Process> {
        self[id.host].process.as_mut().filter(|process| process.id == id)
    }

    /// The process on `host`, if there is one and it is not paused.
    pub(crate) fn awake(&self, host: HostId) -> Option<ProcessId> {
        self[host].process.as_ref().filter(|process| !process.paused).map(|process| process.id)
    }

    /// Hands a process an event. Events that come close together share one advance.
    pub(crate) fn tell(&mut self, id: ProcessId, event: Event) {
        let tracing = self.tracing;
        let Some(process) = self.process(id) else { return };
        let line = tracing.then(|| inspect::describe_event(&event));
        process.node.handle(event);
        self.trace(format_args!("{id} < {}", line.unwrap_or_default()));
        let delay = Duration::from_micros(self.rng.u64(..200));
        self.wake(id, delay);
    }

    /// Schedules a process to advance after `delay`, unless it is already scheduled sooner.
    pub(crate) fn wake(&mut self, id: ProcessId, delay: Duration) {
        let time = self.now + delay;
        let Some(process) = self.process(id) else { return };
        if process.alarm.is_some_and(|alarm| alarm <= time) {
            return;
        }
        process.alarm = Some(time);
        self.after(delay, move |world| {
            let due = |process: &mut Process| {
                process.alarm.take_if(|alarm| *alarm == time).is_some() && !process.paused
            };
            if world.process(id).is_some_and(due) {
                world.advance(id);
            }
        });
    }

    fn advance(&mut self, id: ProcessId) {
        let now = self.now;
        let Some(process) = self.process(id) else { return };
        process.has_unseen_damage = false;
        process.advanced_from = process.node.ledger().index;
        let effects = process.node.advance(process.clock.reading(now));
        if let Some(delay) = process.node.wake_at().map(|time| process.clock.until(time, now)) {
            self.wake(id, delay);
        }
        self.busy = id.host;
        let happened = now.as_nanos() as u64 ^ (effects.len() as u64) << 48;
        self.fingerprint = model::mix(self.fingerprint, happened);
        for effect in effects {
            if self.process(id).is_some() {
                self.perform(id, effect);
            }
        }
        self.run_jobs(id);
        self.run_writes(id);
        self.check_queues(id);
    }

    fn perform(&mut self, id: ProcessId, effect: Effect) {
        if self.tracing {
            self.trace(format_args!("{id} > {}", inspect::describe_effect(&effect)));
        }
        match effect {
            Effect::CallPeer { op, to, lane, parts } => {
                self.ask(id, op, self.host_at(to), lane, &parts)
            }
            Effect::RespondToPeer { ticket, parts } => self.answer(ticket, &parts),
            Effect::Respond { ticket, result } => self.respond(ticket, result),
            Effect::Compute { op, priority, job } => self.queue_job(id, op, priority, job),
            Effect::Cancel(op) => {
                self.cancel_call(id, op);
                self.cancel_job(id, op);
            }
            Effect::Write { op, record } => self.queue_write(id, op, record),
            Effect::Read { op, name, range } => self.read_record(id, op, name, range),
            Effect::Release(_) if self.undoes_releases => {}
            Effect::Release(name) => self.release_record(id, name),
            Effect::Propose { term, entry } => self.propose(term, entry),
            Effect::Confirm { term, serial } => self.confirm(term, serial),
            Effect::SetVoters { term, voters, min_voters, racks } => {
                self.want_voters(id, term, &voters, (min_voters, racks))
            }
            Effect::TransferLeadership(preferred) => self.hand_over(id, &preferred),
            Effect::LeaderIsGone(address) => self.suspect_leader(self.host_at(address)),
            Effect::SaveSeeds(_) | Effect::Claimed => {}
            Effect::Ready => self.mark_ready(id),
            Effect::SaveEpochs(epochs) => self[id.host].epoch = epochs.latest(),
            Effect::Stop(Err(Quit::AbandonedHistory)) => self.refuse_folder(id),
            Effect::Stop(Err(Quit::NoRackLabel)) => self.give_missing_label(id),
            Effect::Stop(Err(Quit::AsPlanned)) => {
                self.marks.insert("a node stopped as planned");
                self.kill(id.host);
                self.after(Duration::from_millis(300), move |world| world.start(id.host));
            }
            Effect::Stop(outcome) => self.stop(id, outcome),
        }
    }

    fn mark_ready(&mut self, id: ProcessId) {
        let Some(process) = self.process(id) else { return };
        process.ready = true;
        let caught_up = process.node.ledger().index > process.index_at_start;
        Promise::CaughtUp.require(caught_up, format_args!("{id} is ready with an old ledger"));
        self.verify_deferred(id);
    }

    fn stop(&mut self, id: ProcessId, outcome: Result<(), Quit>) {
        let was_asked = outcome != Err(Quit::DuplicateFolder) && self[id.host].leaving;
        Promise::Progress.require(was_asked, format_args!("{id} stopped by itself: {outcome:?}"));
        if outcome == Err(Quit::NoLeader) {
            let is_excused = self.now < self.consensus.leaderless_at + LEADERLESS_EXCUSE;
            Promise::Progress
                .require(is_excused, format_args!("{id} gave up a drain with a leader"));
            self.check_leaderless_exit(id);
            self.marks.insert("a drain was given up for lack of a leader");
        } else if let Err(Quit::NoRoom { reserved_bytes, usable_bytes }) = outcome {
            let has_full_disk = self.process(id).is_some_and(|process| {
                let ledger = process.node.ledger();
                ledger.members.iter().any(|it| !it.draining && ledger.is_full(it))
            });
            let lacks_room = has_full_disk || reserved_bytes > usable_bytes;
            Promise::Progress.require(lacks_room, format_args!("{id} gave up a drain that fits"));
            self.lacks_space();
        } else if outcome == Err(Quit::Stalled) {
            let is_failing = self[id.host].disk.failure().is_some();
            Promise::Progress.require(is_failing, format_args!("the drain of {id} has stalled"));
        } else if outcome == Err(Quit::TooManyDown) {
            let has_learner = self.configured_voters() > self.voting_hosts().len();
            let is_right = self.process(id).is_some_and(|it| {
                let ledger = it.node.ledger();
                it.node.id().is_some_and(|me| {
                    ledger.lacks_successors(me)
                        || ledger.has_vote_for_a_down_machine(me) && !has_learner
                })
            });
            Promise::Progress.require(is_right, format_args!("{id} gave up, though enough run"));
        } else if let (Err(_), Some(process)) = (&outcome, &self[id.host].process) {
            let ledger = process.node.ledger();
            let can_go = ledger.has_machines(2, |it| it.is_alive() && !it.draining);
            let is_gone =
                process.node.id().is_some_and(|me| ledger.member(me).health == NodeHealth::Gone);
            // The node may have applied more entries since it decided, in the same advance.
            let held = process.advanced_from..=ledger.index;
            let was_stranded =
                process.node.id().is_some_and(|me| self.oracle.drains.was_stranded(me, held));
            let is_right = !can_go && !is_gone || was_stranded;
            Promise::Progress.require(is_right, format_args!("{id} gave up draining"));
        }
        let disk = self[id.host].disk_id();
        self.kill(id.host);
        let has_vote = self.consensus.has_voter_on(id.host, self[id.host].address);
        let members = || self.ledger().members.iter().filter(|it| Some(it.disk) == disk);
        // Without a leader, a node with a new disk cannot take over its host's member.
        let is_unjoined = outcome == Err(Quit::NoLeader) && has_vote && members().next().is_none();
        if is_unjoined || members().any(|member| member.health != NodeHealth::Gone) {
            Promise::Progress.require(outcome.is_err(), format_args!("{id} is drained, not gone"));
            // The node had no other node to drain to. Its operator restarts it.
            self.marks.insert("a draining node was stranded");
            return self.after(Duration::from_secs(1), move |world| world.start(id.host));
        }
        Promise::Progress.require(!has_vote, format_args!("{id} left with its vote"));
        self.marks.insert("a node drained and left");
        self[id.host].retired = true;
        self.consensus.lose_disk(id.host);
    }
}

impl Index<HostId> for World {
    type Output = Host;

    fn index(&self, host: HostId) -> &Host {
        &self.hosts[host.0]
    }
}

impl IndexMut<HostId> for World {
    fn index_mut(&mut self, host: HostId) -> &mut Host {
        &mut self.hosts[host.0]
    }
}
