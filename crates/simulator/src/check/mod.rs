//! The checkers. They watch the log, the disks and the clients, and share no logic with the nodes.
//!
//! | file | what it watches |
//! |---|---|
//! | `log.rs` | every entry: commits against the reference and the disks, batches, retention |
//! | `disks.rs` | what each disk has flushed, and whether listed holders really hold |
//! | `drains.rs` | the copies that are left when a node has drained |
//! | `racks.rs` | whether any entry leaves all the copies of a value in one rack |
//! | `leaderless.rs` | how long a node had no leader, when it gives up a drain |
//! | `leases.rs` | why each lease has ended, and whether leases keep a run's room |
//! | `accounts.rs` | the bytes on each disk, against what is reserved |
//! | `replies.rs` | every reply to a client, against what was true when it asked |
//! | `changes.rs` | every change of a tag, retention, goal, token or limit, against the open calls |
//! | `history.rs` | pages of commits and batches, against all that the log has recorded |
//! | `probes.rs` | when each probe begins, and pages of its readings against the reference |
//! | `forks.rs` | which batches a fork takes, and the copies of its first commit |
//! | `set_aside.rs` | which batches are left out, against the open calls |
//! | `stop_rules.rs` | conflicts between runs, against the runs that were under way |
//! | `stops.rs` | where a rule ends a run, against the calls, the batches and the reference |
//! | `archive.rs` | what has expired, against what the archive holds |
//! | `bounds.rs` | queues as they run, and what is left at the end |

mod accounts;
mod archive;
mod bounds;
mod changes;
mod disks;
mod drains;
mod forks;
mod history;
mod leaderless;
mod leases;
mod log;
mod moves;
mod probes;
mod racks;
mod reference;
mod replies;
mod set_aside;
mod stop_rules;
mod stops;
mod surplus;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use stratus_grid::Cells;
use stratus_protocol::ledger::{
    Ack, Booking, Definition, Fork, Member, Probe, Simulation, StoredModule,
};
use stratus_protocol::{Iteration, Name, SimId, StateId};

pub(crate) use changes::{GUEST, Settings, newest_statistic};
pub(crate) use leaderless::Contact;
pub(crate) use leases::Leased;
pub(crate) use replies::Circumstances;

/// A guarantee that a checker can find violated.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Promise {
    /// A commit is flushed on two machines, and is never lost within its retention.
    Durable,
    /// Readers see only whole commits, with the reference's bits.
    WholeReads,
    /// Each observation counts exactly once an iteration.
    ExactlyOnce,
    /// An acknowledged batch is durable, and is in the next iteration to start, or the booked one.
    Acknowledged,
    /// Work resumes once faults end.
    Progress,
    /// A node catches up before it responds, and claims only data that it has.
    CaughtUp,
    /// A client's changes take effect once each, and in the order in which it made them.
    CallOrder,
    /// Queues are bounded, and nothing leaks.
    Bounds,
}

/// The ground truth against which the checkers compare the cluster.
#[derive(Clone, Default)]
pub(crate) struct Oracle {
    pub archive: archive::Archive,
    pub disks: disks::Disks,
    pub drains: drains::Drains,
    pub calls: changes::OpenCalls,
    /// Every state that was ever committed, as the reference computes it.
    states: BTreeMap<StateId, Cells>,
    /// The statistic of each of those states but the initial ones.
    statistics: BTreeMap<StateId, i128>,
    /// Every simulation ever created, in its initial state.
    origins: BTreeMap<SimId, Simulation>,
    /// The rows that clients have sent under each batch id.
    pub rows: BTreeMap<String, Bytes>,
    /// The iterations that clients have asked for under each batch id.
    pub bookings: BTreeMap<String, Booking>,
    /// The assignments that clients have made, by id.
    pub assignments: BTreeMap<String, crate::assignments::Assigned>,
    /// The batches that each simulation has set aside.
    marks: BTreeMap<SimId, set_aside::Marks>,
    /// The first iteration that each batch had before it moved up, by its sequence.
    moved: BTreeMap<(SimId, u64), Iteration>,
    /// The probes that clients have sent, by name.
    probes: BTreeMap<String, Probe>,
    /// The first iteration of each probe of each simulation.
    probe_starts: BTreeMap<SimId, BTreeMap<String, Iteration>>,
    /// The modules that clients have sent.
    modules: Vec<(StoredModule, Bytes)>,
    /// The furthest that clients have asked each simulation to run.
    asked_until: BTreeMap<SimId, Iteration>,
    possible_runs: stop_rules::PossibleRuns,
    stops: stops::Stops,
    /// The simulations that clients have asked to delete.
    doomed: Vec<SimId>,
    /// For each simulation, the machine of each crash that its work has caused.
    pub crashes: BTreeMap<SimId, Vec<usize>>,
    pub wrong_bits: crate::wrong_bits::WrongBits,
    /// The leases that have rightly ended for room.
    pub displaced_leases: BTreeSet<(SimId, Iteration)>,
    /// The forks that clients have asked for, by name.
    pub forks: BTreeMap<String, Fork>,
    /// The copies of each fork's first commit, as of the entry before.
    fork_copies: BTreeMap<StateId, forks::Copies>,
    /// The copies that the entry being checked gave up while three others were kept.
    surplus: surplus::GivenUp,
    /// The index of the entry before, and the values that then had all their holders in one rack.
    confined: (u64, BTreeSet<Name>),
    /// The members that the entry being checked has added.
    joined: Vec<Member>,
    /// The members and simulations as of the entry before.
    members: Vec<Member>,
    simulations: BTreeMap<SimId, Seen>,
}

/// A simulation as of the last entry that was checked.
#[derive(Clone, Default)]
struct Seen {
    committed: Option<Iteration>,
    started: Iteration,
    has_failed: bool,
    /// Every earlier commit has been outside the retention period at some time.
    retained_from: Iteration,
    batches: Batches,
    next_sequence: u64,
}

/// All of a simulation's batches, by id.
type Batches = BTreeMap<String, Ack>;

impl Oracle {
    fn note_module(&mut self, definition: &Definition) {
        let mut stored = definition.clone();
        if let Some(id) = stored.take_module().and(stored.stored_module)
            && self.module(id).is_none()
        {
            self.modules.push((id, definition.model.module.clone()));
        }
    }

    fn module(&self, id: StoredModule) -> Option<Bytes> {
        self.modules.iter().find(|(known, _)| *known == id).map(|(_, module)| module.clone())
    }

    /// A definition from the ledger, as its client sent it.
    pub fn as_sent(&self, definition: &Definition) -> Definition {
        let mut sent = definition.clone();
        sent.model.module =
            sent.stored_module.take().and_then(|id| self.module(id)).expect("it is stored");
        sent
    }

    /// Every batch of a simulation that is in the ledger, sealed or not.
    pub fn batches(&self, sim: SimId) -> &Batches {
        &self.simulations[&sim].batches
    }
}

/// The last iteration of a batch in a simulation with this definition.
fn last_iteration(definition: &Definition, ack: &Ack) -> Iteration {
    let lifetime = ack.lifetime.or(definition.model.lifetime);
    lifetime.map_or(Iteration::MAX, |lifetime| ack.first_iteration + lifetime - 1)
}

impl Promise {
    #[track_caller]
    pub fn broken(self, how: fmt::Arguments) -> ! {
        panic!("{self:?} is broken: {how}")
    }

    #[track_caller]
    pub fn require(self, kept: bool, otherwise: fmt::Arguments) {
        if !kept {
            self.broken(otherwise);
        }
    }
}
