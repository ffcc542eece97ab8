//! Admission control: opens iterations only for as many runs as fit in the nodes' memory pools.
//!
//! Runs are admitted by priority. Within one priority users alternate, and a run that has had its
//! turn goes to the back of the queue. A run that loses its place opens nothing more, and its
//! memory is free once its open iterations have committed. A run of higher priority does not wait
//! for that: the other run is restarted from its last commit. So is a run whose iterations take too
//! long to commit (`overstays.rs`). Large requests take turns too (`request_turns.rs`). Very small
//! runs wait for no turn, because the nodes' headroom covers one iteration of each.
//!
//! A run is measured on its busiest node (`footprint.rs`). One that does not fit there even alone is
//! paused, and holds nothing, until its plan or the nodes change. The first of the others is always
//! admitted, so waiting cannot deadlock. A step that outgrows the estimate corrects it (`crowding.rs`).
//!
//! A restart gives a run a new plan, and so a new need. Two rules keep that from causing the next
//! restart. Where memory is short, a run opens iterations only under a plan that a review has
//! judged. And iterations that do not fit are abandoned only after a *disturbance*, which no restart
//! can cause: a change of the nodes or of a run's inputs. A step that is crowded out restarts its own
//! run, and ever longer pauses keep that from repeating.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stratus_planner::{NodeId, Plan};

use super::crowding::Crowding;
use super::footprint::{Excess, Footprint, Inputs, Need, RowShares, inputs, shared_bytes};
use super::halo_map::HaloMap;
use super::overstays::Overstays;
use super::priority::PriorityThrottle;
use super::request_turns::RequestTurns;
use super::run_limits::RunLimits;
use super::settings::{
    MAX_WINDOW, MEMORY_TURN, OVERRUN_DIVISOR, SMALL_LEDGER_BYTES, SMALL_RUNS_DIVISOR,
};
use crate::ledger::{Decision, Run};
use crate::{Index, Iteration, Ledger, Name, RunId, SimId, Time};

#[derive(Default)]
pub(super) struct Admission {
    /// The ledger's index at the last review.
    reviewed: Option<Index>,
    places: BTreeMap<RunId, Place>,
    /// The memory that is promised to the admitted runs, by priority.
    promised: BTreeMap<i32, u64>,
    capacity_bytes: u64,
    /// What is left when every run has its widest window. `None` if they do not all fit.
    spare_bytes: Option<u64>,
    /// Whether the open iterations may have come to need more memory since the last review.
    is_disturbed: bool,
    /// The schedulable nodes and their memory, for which the footprints were made.
    nodes: Vec<(NodeId, u64)>,
    footprints: BTreeMap<RunId, Footprint>,
    /// For the blocks of each run's newest footprint.
    halo_maps: BTreeMap<RunId, HaloMap>,
    overstays: Overstays,
    crowding: Crowding,
    pub requests: RequestTurns,
    preempted: Vec<RunId>,
}

/// A run's place in the queue.
struct Place {
    /// The simulation, and whether the run is a replay. A restart changes the run's id, but not this.
    key: (SimId, bool),
    /// It lies ahead after an overstay, so that the other runs get as much time as that took.
    queued_at: Time,
    /// The index of the run's newest commit when it was queued. A new leader queues all runs at
    /// once, and this puts those that have waited longest first.
    served_at: Option<Index>,
    /// When the run first had an iteration open in its present turn, or after an interruption.
    turn_began: Option<Time>,
    /// How much of its turn the run had before requests or a higher priority interrupted it.
    turn_used: Duration,
    /// The run's newest commit, and when it was first seen.
    progress: (Iteration, Time),
    /// The most iterations that the run may have open. It waits if this is 0.
    window: u64,
    need: Need,
    inputs: Inputs,
}

/// A run that holds memory or needs it.
struct Claim<'a> {
    id: RunId,
    run: &'a Run,
    priority: i32,
    /// Whether the run waits for data whose holders are all down.
    is_blocked: bool,
    /// Whether the run must leave its memory to requests.
    is_displaced: bool,
    need: Need,
    /// The part of the need that the headroom covers.
    covered_bytes: u64,
    /// By how much the run's workspace exceeds those of the runs that were admitted before it.
    workspace_bytes: u64,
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

    /// How many iterations beyond its window a run has the memory for.
    pub fn spare_iterations(&self, id: RunId) -> u64 {
        let (Some(spare), Some(Place { need, .. })) = (self.spare_bytes, self.places.get(&id))
        else {
            return 0;
        };
        spare / 2 / self.places.len() as u64 / need.iteration_bytes().max(1)
    }

    /// Whether a run has iterations to go, and no memory for them.
    pub fn is_waiting(&self, id: RunId) -> bool {
        self.places.get(&id).is_some_and(|place| place.window == 0)
    }

    /// Whether memory limits some run's window.
    pub fn is_short(&self) -> bool {
        self.spare_bytes.is_none()
    }

    /// Since when a run that needs memory has made no commit.
    pub fn stalled_since(&self, id: RunId) -> Option<Time> {
        Some(self.places.get(&id)?.progress.1)
    }

    /// Acts on a node's report that a step of a run was crowded out, and needed this many bytes.
    pub fn make_room(&mut self, ledger: &Ledger, id: RunId, report: (NodeId, u64), now: Time) {
        let run = &ledger.runs[&id];
        let (sim, (node, needed_bytes)) = (&ledger.simulations[&run.sim].name, report);
        tracing::info!(sim, %node, needed_bytes, "restarting a run whose step was crowded out");
        self.crowding.note(ledger, run, report, now);
        self.preempted.push(id);
    }

    /// Records that open iterations are being placed again, because their holders are lost.
    pub fn note_reassignment(&mut self) {
        self.is_disturbed = true;
    }

    /// The node on which a run does not fit even alone, if there is one.
    pub fn excess(&self, id: RunId) -> Option<Excess> {
        self.places.get(&id)?.need.excess
    }

    /// The most iterations that a run may have open under `plan`, which may be newer than the last
    /// review. `None` if memory is short, so that the next review must judge the plan.
    pub fn window_under(
        &mut self,
        ledger: &Ledger,
        id: RunId,
        plan: &Arc<Plan>,
        row_shares: Option<&RowShares>,
    ) -> Option<u64> {
        let &Place { window, need: old, .. } = self.places.get(&id)?;
        if self.footprints.get(&id).is_some_and(|it| it.is_for(plan, row_shares)) {
            return Some(window);
        }
        self.reviewed = None;
        let (run, sim) = (&ledger.runs[&id], &ledger.simulations[&ledger.runs[&id].sim]);
        let mut footprint = self.footprint(ledger, id, plan, row_shares);
        let mut new = footprint.need(&sim.definition, inputs(ledger, run), self.capacity_bytes);
        self.crowding.correct(run, &mut new, self.capacity_bytes);
        let more = new.bytes(MAX_WINDOW).saturating_sub(old.bytes(MAX_WINDOW));
        let spare = self.spare_bytes.filter(|_| window > 0 && new.excess.is_none());
        self.spare_bytes = spare.and_then(|it| it.checked_sub(more + new.workspace_bytes));
        self.spare_bytes.map(|_| window)
    }

    /// Whether a run's inputs fit beside the admitted runs of its priority and above.
    pub fn may_prefetch(&self, ledger: &Ledger, id: RunId, run: &Run) -> bool {
        if self.places.contains_key(&id) {
            return !self.is_waiting(id);
        }
        let sim = &ledger.simulations[&run.sim];
        let promised = self.promised.range(ledger.priority_of(run)..).map(|(_, bytes)| bytes);
        promised.sum::<u64>()
            + ledger.run_memory_bytes(&sim.definition, sim.live_rows(run.done + 1), 1)
            <= self.capacity_bytes
    }

    /// Logs the counts of overstays that have changed. A restart that follows keeps them.
    pub fn log_overstays(&self, ledger: &Ledger) -> impl Iterator<Item = Decision> {
        ledger.active_runs().filter_map(|(id, run)| self.overstays.update_ledger(id, run))
    }

    /// Restarts the runs that must free their memory. These decisions must come last in an entry.
    pub fn preempt(&mut self) -> impl Iterator<Item = Decision> {
        self.preempted.drain(..).map(Decision::Restart)
    }

    pub fn review<'s>(
        &mut self,
        ledger: &Ledger,
        throttle: &PriorityThrottle,
        row_shares: &dyn Fn(RunId) -> Option<&'s RowShares>,
        is_tick: bool,
        now: Time,
    ) {
        if self.reviewed.replace(ledger.index) == Some(ledger.index) && !is_tick {
            return;
        }
        let nodes = ledger.members.iter().filter(|member| member.is_schedulable());
        let nodes = Vec::from_iter(nodes.map(|member| (member.id, member.memory_bytes)));
        if nodes != self.nodes {
            let pools = nodes.iter().map(|&(_, memory_bytes)| shared_bytes(memory_bytes));
            self.capacity_bytes = pools.fold(0, u64::saturating_add);
            (self.nodes, self.footprints, self.is_disturbed) = (nodes, BTreeMap::new(), true);
            self.crowding.end_pauses();
        }
        self.crowding.follow(ledger, now);
        self.overstays.follow(ledger.active_runs().map(|(_, run)| run), now);
        let mut claims = self.claims(ledger, row_shares, now);
        let workspace = claims.iter().map(|claim| claim.need.workspace_bytes).max().unwrap_or(0);
        let widest =
            claims.iter().map(|it| it.bytes(MAX_WINDOW)).fold(workspace, u64::saturating_add);
        let each_fits = claims.iter().all(|it| it.need.excess.is_none() && !it.is_displaced);
        self.spare_bytes = self.capacity_bytes.checked_sub(widest).filter(|_| each_fits);
        if self.spare_bytes.is_some() {
            claims.iter_mut().for_each(|claim| claim.target = MAX_WINDOW);
        } else {
            self.sort(ledger, &mut claims, now);
            self.cover_small_runs(&mut claims);
            self.set_targets(ledger, throttle, &mut claims);
        }
        if std::mem::take(&mut self.is_disturbed) {
            self.shed(ledger, &mut claims);
        }
        self.yield_to_requests(ledger, &mut claims, now);
        self.grant(ledger, &mut claims);
        self.end_overstays(ledger, &claims, now);
        self.end_turns(&claims, now);
    }

    /// The runs that hold memory or can be given some. Each run that needs memory gets a place, and
    /// the other places are dropped.
    fn claims<'a, 's>(
        &mut self,
        ledger: &'a Ledger,
        row_shares: &dyn Fn(RunId) -> Option<&'s RowShares>,
        now: Time,
    ) -> Vec<Claim<'a>> {
        let (mut previous, mut claims) = (std::mem::take(&mut self.places), Vec::new());
        let ledger_bytes = ledger.memory_bytes().saturating_sub(SMALL_LEDGER_BYTES);
        for (id, run) in ledger.active_runs() {
            let held = (run.open.len() as u64).max(run.is_prefetching.into());
            if held == 0 && !ledger.can_advance(run) {
                continue;
            }
            let mut need = self.need(ledger, id, row_shares(id));
            // Each pool also holds a replica of the ledger, once for all runs.
            need.workspace_bytes += self.nodes.len() as u64 * ledger_bytes;
            self.crowding.correct(run, &mut need, self.capacity_bytes);
            let (old, inputs) = (previous.remove(&id), inputs(ledger, run));
            self.is_disturbed |= old.as_ref().is_some_and(|it| it.inputs != inputs);
            let place = old.unwrap_or_else(|| Place::new(ledger, run, need, &previous, now));
            let progress =
                if place.progress.0 == run.done { place.progress } else { (run.done, now) };
            self.places.insert(id, Place { window: 0, need, inputs, progress, ..place });
            if held > 0 || need.excess.is_none() {
                let is_displaced = self.requests.displace(ledger.priority_of(run), now);
                claims.push(Claim { is_displaced, ..Claim::new(ledger, id, run, need, held) });
            }
        }
        self.footprints.retain(|id, _| self.places.contains_key(id));
        self.halo_maps.retain(|id, _| self.places.contains_key(id));
        claims
    }

    fn need(&mut self, ledger: &Ledger, id: RunId, row_shares: Option<&RowShares>) -> Need {
        let run = &ledger.runs[&id];
        let (definition, inputs) = (&ledger.simulations[&run.sim].definition, inputs(ledger, run));
        let Some(plan) = ledger.plan_of(run) else {
            return Need::spread_evenly(ledger, definition, inputs);
        };
        let known = self.footprints.remove(&id).filter(|it| it.is_for(plan, row_shares));
        let footprint = known.unwrap_or_else(|| self.footprint(ledger, id, plan, row_shares));
        self.footprints.entry(id).or_insert(footprint).need(definition, inputs, self.capacity_bytes)
    }

    fn footprint(
        &mut self,
        ledger: &Ledger,
        id: RunId,
        plan: &Arc<Plan>,
        row_shares: Option<&RowShares>,
    ) -> Footprint {
        let definition = &ledger.simulations[&ledger.runs[&id].sim].definition;
        let known = self.halo_maps.remove(&id).filter(|it| it.is_for(plan));
        let halo_map = known.unwrap_or_else(|| HaloMap::new(definition, plan));
        let halo_map = self.halo_maps.entry(id).or_insert(halo_map);
        Footprint::new(ledger, definition, (plan, halo_map), row_shares)
    }

    /// The memory that `node` has for further blocks of a run, if it has any now.
    pub fn spare_bytes_on(&self, id: RunId, node: NodeId) -> Option<u64> {
        self.footprints.get(&id)?.spare_bytes(node)
    }

    pub fn halo_map(&self, id: RunId) -> Option<&HaloMap> {
        self.halo_maps.get(&id)
    }

    fn sort(&self, ledger: &Ledger, claims: &mut [Claim], now: Time) {
        for claim in &mut *claims {
            let is_stalled = now >= self.places[&claim.id].progress.1 + MEMORY_TURN;
            claim.is_blocked = is_stalled && lacks_inputs(ledger, claim.run);
        }
        claims.sort_by_key(|claim| {
            let place = &self.places[&claim.id];
            (place.queued_at, place.served_at, claim.id)
        });
        let (mut counts, mut rounds) = (BTreeMap::<_, usize>::new(), BTreeMap::new());
        for claim in &*claims {
            let owner = &ledger.simulations[&claim.run.sim].definition.owner;
            let count = counts.entry((claim.rank(), owner)).or_default();
            rounds.insert(claim.id, std::mem::replace(count, *count + 1));
        }
        claims
            .sort_by_key(|claim| (claim.rank(), !ledger.can_advance(claim.run), rounds[&claim.id]));
    }

    /// Charges the first iteration of very small runs to the headroom, in the order of the queue.
    fn cover_small_runs(&self, claims: &mut [Claim]) {
        let mut left = self.capacity_bytes / SMALL_RUNS_DIVISOR;
        for claim in claims {
            if claim.need.bytes(1) + claim.need.workspace_bytes <= left {
                (claim.covered_bytes, claim.need.workspace_bytes) = (claim.need.bytes(1), 0);
                left -= claim.covered_bytes;
            }
        }
    }

    /// Divides the memory. Within one rank, every run that fits gets one iteration before any run
    /// gets a second.
    fn set_targets(&self, ledger: &Ledger, throttle: &PriorityThrottle, claims: &mut [Claim]) {
        let (mut left, mut workspace) = (self.capacity_bytes, 0);
        for rank in claims.chunk_by_mut(|a, b| a.rank() == b.rank()) {
            for claim in &mut *rank {
                let is_first = left == self.capacity_bytes && ledger.can_advance(claim.run);
                let more = claim.need.workspace_bytes.saturating_sub(workspace);
                let may_go = claim.need.excess.is_none() && claim.may_hold(1);
                if may_go && (is_first || claim.bytes(1) + more <= left) {
                    (claim.workspace_bytes, workspace) = (more, workspace + more);
                    (claim.target, left) = (1, left.saturating_sub(claim.bytes(1)));
                }
            }
            for claim in rank.iter_mut().filter(|claim| claim.target > 0) {
                let useful = RunLimits::of(ledger, &ledger.simulations[&claim.run.sim]).window;
                let useful = useful.min(throttle.allowance(ledger, claim.run).window);
                let more = |window| claim.bytes(window) - claim.bytes(1);
                let fits = |&window: &u64| more(window) <= left && claim.may_hold(window);
                let target = (2..=useful).rfind(fits).unwrap_or(1);
                (left, claim.target) = (left - more(target), target);
            }
        }
    }

    /// Restarts the runs that do not fit even alone, and then others from the back of the queue,
    /// while their open iterations do not fit. A takeover gives the same iterations to fewer nodes.
    fn shed(&mut self, ledger: &Ledger, claims: &mut [Claim]) {
        let most = self.capacity_bytes.saturating_add(self.capacity_bytes / OVERRUN_DIVISOR);
        let mut taken: u64 = claims.iter().map(|claim| claim.bytes(claim.held)).sum();
        let mut open = Vec::from_iter(claims.iter_mut().rev().filter(|it| !it.run.open.is_empty()));
        open.sort_by_key(|claim| claim.need.excess.is_none());
        for claim in open {
            let is_surplus = taken > most.max(claim.bytes(1)) && claim.held > claim.target;
            if is_surplus || claim.need.excess.is_some() {
                let sim = &ledger.simulations[&claim.run.sim].name;
                tracing::info!(sim, "restarting a run whose iterations no longer fit in memory");
                taken -= claim.bytes(claim.held);
                (claim.held, claim.target) = (0, 0);
                self.preempted.push(claim.id);
            }
        }
    }

    /// Restarts the runs whose memory a request of a higher priority needs.
    fn yield_to_requests(&mut self, ledger: &Ledger, claims: &mut [Claim], now: Time) {
        for claim in claims.iter_mut().filter(|it| it.target == 0 && it.held > 0) {
            if self.requests.outrank(claim.priority, now) {
                let sim = &ledger.simulations[&claim.run.sim].name;
                tracing::info!(sim, "restarting a run to free its memory for a request");
                claim.held = 0;
                self.preempted.push(claim.id);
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
            if self.overstays.has_overstayed(claim.run) || self.crowding.goes_alone(claim.run) {
                claim.target = claim.target.min(1);
            }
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
            let least = claim.target.min(u64::from(taken == 0 || claim.bytes(1) == 0));
            let window = (1..=claim.target).rfind(fits).unwrap_or(least);
            taken += claim.bytes(window.max(claim.held));
            *self.promised.entry(claim.priority).or_default() += claim.bytes(claim.target.min(1));
            self.places.get_mut(&claim.id).expect("each claim has a place").window = window;
            rest = later;
        }
    }

    /// Restarts the runs that have long held more than their targets, while a run of their rank or
    /// a better one should have memory and has none.
    fn end_overstays(&mut self, ledger: &Ledger, claims: &[Claim], now: Time) {
        let is_starved = |it: &&Claim| it.target > 0 && it.held == 0 && self.is_waiting(it.id);
        let starved = claims.iter().filter(is_starved).map(Claim::rank).min();
        for claim in claims {
            let is_awaited = starved.is_some_and(|rank| rank <= claim.rank());
            let is_in_the_way = claim.held > claim.target && (is_awaited || claim.is_displaced);
            if is_in_the_way && is_awaited && claim.target == 0 {
                let place = self.places.get_mut(&claim.id).expect("each claim has a place");
                place.queued_at = now + self.overstays.duration(claim.run, now);
            }
            if self.overstays.must_restart(claim.run, is_in_the_way, now) {
                let sim = &ledger.simulations[&claim.run.sim].name;
                tracing::info!(sim, "restarting a run that has overstayed its turn");
                self.preempted.push(claim.id);
            }
            if is_in_the_way && self.overstays.has_overstayed(claim.run) {
                self.requests.postpone(claim.priority, now);
            }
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
                let used = began.map(|at| place.turn_used + (now - at));
                if is_contended && used.is_some_and(|used| used >= MEMORY_TURN) {
                    (place.queued_at, place.turn_began) = (now, None);
                    place.turn_used = Duration::ZERO;
                } else if place.turn_began.is_none() {
                    place.turn_used = used.unwrap_or(place.turn_used);
                }
            }
        }
    }
}

impl Place {
    /// A place at the back of the queue. A restart is not progress, so a run that replaces one of
    /// `others` has been stalled for as long as that one.
    fn new(
        ledger: &Ledger,
        run: &Run,
        need: Need,
        others: &BTreeMap<RunId, Place>,
        now: Time,
    ) -> Place {
        let key = (run.sim, run.replay_to.is_some());
        let replaced = others.values().find(|other| other.key == key);
        let progress = replaced.map_or((run.done, now), |it| it.progress);
        let queued_at = replaced.map_or(now, |it| it.queued_at.max(now));
        let (turn_began, turn_used, window, inputs) = Default::default();
        let start = ledger.simulations[&run.sim].state(run.done);
        let served_at = ledger.checkpoints.get(&start).map(|it| it.since);
        Place { key, queued_at, served_at, turn_began, turn_used, progress, window, need, inputs }
    }
}

impl<'a> Claim<'a> {
    fn new(ledger: &Ledger, id: RunId, run: &'a Run, need: Need, held: u64) -> Claim<'a> {
        let priority = ledger.priority_of(run);
        let (is_blocked, is_displaced, covered_bytes, workspace_bytes, target) = Default::default();
        Claim {
            id,
            run,
            priority,
            is_blocked,
            is_displaced,
            need,
            covered_bytes,
            workspace_bytes,
            target,
            held,
        }
    }

    fn may_hold(&self, window: u64) -> bool {
        !self.is_displaced || self.bytes(window) == 0
    }

    /// Lower ranks are admitted first.
    fn rank(&self) -> (bool, Reverse<i32>) {
        (self.is_blocked, Reverse(self.priority))
    }

    fn bytes(&self, window: u64) -> u64 {
        match window {
            0 => 0,
            _ => self.need.bytes(window).saturating_sub(self.covered_bytes) + self.workspace_bytes,
        }
    }
}

/// Whether every holder of some input of a run's next iteration is down.
pub(super) fn lacks_inputs(ledger: &Ledger, run: &Run) -> bool {
    let sim = &ledger.simulations[&run.sim];
    let is_held =
        |name| ledger.holders(name).iter().any(|&node| ledger.member(node).is_reachable());
    let observed = sim.live(run.done + 1).flat_map(|(_, refs)| refs).map(|it| it.parcel);
    let assignments = sim.assigned(run.done + 1);
    let assigned = assignments.iter().flat_map(|it| &it.pieces).map(|&(_, parcel)| parcel);
    !ledger.is_readable(sim.state(run.done))
        || observed.chain(assigned).any(|parcel| !is_held(Name::Parcel(parcel)))
}
