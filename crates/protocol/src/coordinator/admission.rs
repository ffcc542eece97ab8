//! Admission control: opens iterations only for as many runs as fit in the nodes' memory pools.
//!
//! Runs are admitted by priority. Within one priority users alternate, and a run that has had its
//! turn goes to the back of the queue. A run that loses its place opens nothing more, and its
//! memory is free once its open iterations have committed. A run of higher priority does not wait
//! for that: the other run is restarted from its last commit.
//!
//! The first run in the queue is admitted whatever its size, so some run can always advance.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::priority::PriorityThrottle;
use super::run_limits::RunLimits;
use super::settings::{MAX_WINDOW, MEMORY_TURN};
use crate::ledger::{Decision, Member, Run};
use crate::{Index, Iteration, Ledger, Name, RunId, Time};

#[derive(Default)]
pub(super) struct Admission {
    /// The ledger's index at the last review.
    reviewed: Option<Index>,
    places: BTreeMap<RunId, Place>,
    /// The memory that is promised to the admitted runs, by priority.
    promised: BTreeMap<i32, u64>,
    capacity_bytes: u64,
    preempted: Vec<RunId>,
}

/// A run's place in the queue.
struct Place {
    queued_at: Time,
    /// When the run first had an iteration open in its present turn.
    turn_began: Option<Time>,
    /// The run's newest commit, and when it was first seen.
    progress: (Iteration, Time),
    /// The most iterations that the run may have open. It waits if this is 0.
    window: u64,
}

/// A run that holds memory or needs it.
struct Claim<'a> {
    id: RunId,
    run: &'a Run,
    priority: i32,
    /// Whether the run waits for data whose holders are all down.
    is_blocked: bool,
    /// The memory that the run needs with one iteration open, and for each further one.
    least_bytes: u64,
    state_bytes: u64,
    /// The window that the run gets once the others have made room.
    target: u64,
    /// The iterations for which the run holds memory now.
    held: u64,
}

impl Admission {
    /// The most iterations that a run may have open.
    pub fn window(&self, id: RunId) -> u64 {
        self.places.get(&id).map_or(0, |place| place.window)
    }

    /// Whether a run has iterations to go, and no memory for them.
    pub fn is_waiting(&self, id: RunId) -> bool {
        self.places.get(&id).is_some_and(|place| place.window == 0)
    }

    /// Whether a run's inputs fit beside the admitted runs of its priority and above.
    pub fn may_prefetch(&self, ledger: &Ledger, id: RunId, run: &Run) -> bool {
        if self.places.contains_key(&id) {
            return !self.is_waiting(id);
        }
        let claim = Claim::of(ledger, id, run);
        let promised: u64 = self.promised.range(claim.priority..).map(|(_, bytes)| bytes).sum();
        promised + claim.least_bytes <= self.capacity_bytes
    }

    /// Restarts the runs that must free their memory. These decisions must come last in an entry.
    pub fn preempt(&mut self) -> impl Iterator<Item = Decision> {
        self.preempted.drain(..).map(Decision::Restart)
    }

    pub fn review(
        &mut self,
        ledger: &Ledger,
        throttle: &PriorityThrottle,
        is_tick: bool,
        now: Time,
    ) {
        if self.reviewed.replace(ledger.index) == Some(ledger.index) && !is_tick {
            return;
        }
        self.capacity_bytes = ledger.pool_bytes(Member::is_schedulable);
        let mut claims = self.claims(ledger, now);
        let widest = claims.iter().fold(0u64, |sum, it| sum.saturating_add(it.bytes(MAX_WINDOW)));
        if widest <= self.capacity_bytes {
            claims.iter_mut().for_each(|claim| claim.target = MAX_WINDOW);
        } else {
            self.sort(ledger, &mut claims, now);
            self.set_targets(ledger, throttle, &mut claims);
        }
        self.grant(ledger, &mut claims);
        self.end_turns(&claims, now);
    }

    /// The runs that hold memory or need it. Each gets a place, and the other places are dropped.
    fn claims<'a>(&mut self, ledger: &'a Ledger, now: Time) -> Vec<Claim<'a>> {
        let mut previous = std::mem::take(&mut self.places);
        let claims = ledger.active_runs().map(|(id, run)| Claim::of(ledger, id, run));
        let claims = Vec::from_iter(claims.filter(|it| it.held > 0 || ledger.can_advance(it.run)));
        for &Claim { id, run, .. } in &claims {
            let new =
                Place { queued_at: now, turn_began: None, progress: (run.done, now), window: 0 };
            let mut place = previous.remove(&id).unwrap_or(new);
            if place.progress.0 != run.done {
                place.progress = (run.done, now);
            }
            self.places.insert(id, place);
        }
        claims
    }

    fn sort(&self, ledger: &Ledger, claims: &mut [Claim], now: Time) {
        for claim in &mut *claims {
            let is_stalled = now >= self.places[&claim.id].progress.1 + MEMORY_TURN;
            claim.is_blocked = is_stalled && lacks_inputs(ledger, claim.run);
        }
        claims.sort_by_key(|claim| (self.places[&claim.id].queued_at, claim.id));
        let (mut counts, mut rounds) = (BTreeMap::<_, usize>::new(), BTreeMap::new());
        for claim in &*claims {
            let owner = &ledger.simulations[&claim.run.sim].definition.owner;
            let count = counts.entry((claim.rank(), owner)).or_default();
            rounds.insert(claim.id, std::mem::replace(count, *count + 1));
        }
        claims
            .sort_by_key(|claim| (claim.rank(), !ledger.can_advance(claim.run), rounds[&claim.id]));
    }

    /// Divides the memory. Within one rank, every run that fits gets one iteration before any run
    /// gets a second.
    fn set_targets(&self, ledger: &Ledger, throttle: &PriorityThrottle, claims: &mut [Claim]) {
        let mut left = self.capacity_bytes;
        for rank in claims.chunk_by_mut(|a, b| a.rank() == b.rank()) {
            for claim in &mut *rank {
                let is_first = left == self.capacity_bytes && ledger.can_advance(claim.run);
                if is_first || claim.least_bytes <= left {
                    (claim.target, left) = (1, left.saturating_sub(claim.least_bytes));
                }
            }
            for claim in rank.iter_mut().filter(|claim| claim.target > 0) {
                let useful = RunLimits::of(ledger, &ledger.simulations[&claim.run.sim]).window;
                let useful = useful.min(throttle.allowance(ledger, claim.run).window);
                let more = (useful - 1).min(left / claim.state_bytes);
                (claim.target, left) = (1 + more, left - more * claim.state_bytes);
            }
        }
    }

    /// Gives each run as much of its target as is free now, and preempts runs of a lower rank that
    /// hold more than their targets.
    fn grant(&mut self, ledger: &Ledger, claims: &mut [Claim]) {
        self.promised.clear();
        let mut taken: u64 = claims.iter().map(|claim| claim.bytes(claim.held)).sum();
        let mut rest = claims;
        while let Some((claim, later)) = rest.split_first_mut() {
            taken -= claim.bytes(claim.held);
            for other in later.iter_mut().rev().take_while(|other| other.rank() > claim.rank()) {
                let is_short = taken + claim.bytes(claim.target) > self.capacity_bytes;
                if claim.target > 0 && is_short && other.held > other.target {
                    tracing::info!(
                        sim = ledger.simulations[&other.run.sim].name,
                        "restarting a run to free its memory"
                    );
                    taken -= other.bytes(other.held);
                    (other.held, other.target) = (0, 0);
                    self.preempted.push(other.id);
                }
            }
            let fits = |&window: &u64| taken + claim.bytes(window) <= self.capacity_bytes;
            let least = claim.target.min(u64::from(taken == 0));
            let window = (1..=claim.target).rfind(fits).unwrap_or(least);
            taken += claim.bytes(window.max(claim.held));
            *self.promised.entry(claim.priority).or_default() += claim.bytes(claim.target.min(1));
            self.places.get_mut(&claim.id).expect("each claim has a place").window = window;
            rest = later;
        }
    }

    /// Moves a run to the back of the queue if it has had its turn, and another of its rank waits.
    fn end_turns(&mut self, claims: &[Claim], now: Time) {
        for rank in claims.chunk_by(|a, b| a.rank() == b.rank()) {
            let is_contended = rank.iter().any(|claim| claim.target == 0);
            for claim in rank {
                let place = self.places.get_mut(&claim.id).expect("each claim has a place");
                let began = place.turn_began.or((!claim.run.open.is_empty()).then_some(now));
                place.turn_began = began.filter(|_| claim.target > 0);
                if is_contended && place.turn_began.is_some_and(|at| now >= at + MEMORY_TURN) {
                    (place.queued_at, place.turn_began) = (now, None);
                }
            }
        }
    }
}

impl<'a> Claim<'a> {
    fn of(ledger: &Ledger, id: RunId, run: &'a Run) -> Claim<'a> {
        let sim = &ledger.simulations[&run.sim];
        let rows = sim.live_rows(run.done + 1).max(sim.live_rows(run.opened() + 1));
        // Blocks do not divide evenly, and forks share a plan, so the same node may have one block
        // more than its share of every run. The cluster is full when that node is.
        let state_bytes = sim.definition.state_bytes();
        let blocks = ledger.plan_of(run).map_or(1, |plan| plan.assignments.len()) as u64;
        let uneven_bytes = state_bytes / blocks * ledger.members.alive() as u64;
        Claim {
            id,
            run,
            priority: ledger.priority_of(run),
            is_blocked: false,
            least_bytes: sim.definition.run_memory_bytes(rows, 1) + 3 * uneven_bytes,
            state_bytes: state_bytes + uneven_bytes,
            target: 0,
            held: (run.open.len() as u64).max(run.is_prefetching.into()),
        }
    }

    /// Lower ranks are admitted first.
    fn rank(&self) -> (bool, Reverse<i32>) {
        (self.is_blocked, Reverse(self.priority))
    }

    fn bytes(&self, window: u64) -> u64 {
        window.checked_sub(1).map_or(0, |more| self.least_bytes + more * self.state_bytes)
    }
}

/// Whether every holder of some input of a run's next iteration is down.
fn lacks_inputs(ledger: &Ledger, run: &Run) -> bool {
    let sim = &ledger.simulations[&run.sim];
    let is_held =
        |name| ledger.holders(name).iter().any(|&node| ledger.member(node).is_reachable());
    let mut parcel_refs = sim.live(run.done + 1).flat_map(|(_, parcel_refs)| parcel_refs);
    !ledger.is_readable(sim.state(run.done))
        || parcel_refs.any(|parcel_ref| !is_held(Name::Parcel(parcel_ref.parcel)))
}
