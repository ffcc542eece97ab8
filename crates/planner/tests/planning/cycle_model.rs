//! A cycle on unsteady machines, in ticks: every step, halo, record, link, disk and commit (journal 9200).
//!
//! It takes the planner's own plan and reliefs at a machine's real load, which the simulator's small
//! grids cannot. Its costs are those of eight Zen 4 cores, and it has no ingest and no anchor.

use std::collections::VecDeque;

use stratus_planner::{
    Assignment, BlockLoad, Budget, Capacity, Move, NodePace, Plan, expected_pace,
    observation_shares, relieve,
};

use crate::weather::Weather;

const ITERATIONS: usize = 50;
const WINDOW: usize = 6;
const THREADS: usize = 8;
const TICK_S: f64 = 0.01;
/// The cores that a typical machine has for its steps.
const CORES: f64 = 5.6;
/// Processor time.
const CELL_S: f64 = 17e-9;
const ROW_S: f64 = 95e-9;
const BYTE_S: f64 = 8e-9;
const LINK_BYTES_PER_S: f64 = 170e6;
const DISK_BYTES_PER_S: f64 = 900e6;
/// A cell's bytes in the first records of a chain, and in all later ones.
const RECORD_BYTES: [f64; 5] = [10.0, 6.0, 3.5, 2.5, 1.5];
const STATE_BYTES: f64 = 14.0;
const ROW_BYTES: f64 = 30.0;
/// Delays.
const HALO_S: f64 = 0.025;
const ROWS_S: f64 = 0.25;
const DECISION_S: f64 = 0.1;
const RELIEF_PERIOD_S: f64 = 0.5;

/// Which iterations a relief changes.
#[derive(Clone, Copy, PartialEq)]
pub enum Relief {
    None,
    Unopened,
    Open,
}

/// A set of machines.
#[derive(Clone, Copy, Default)]
struct Set(u64);

impl Set {
    fn has(self, machine: usize) -> bool {
        self.0 >> machine & 1 == 1
    }

    /// Returns whether the machine is new to the set.
    fn add(&mut self, machine: usize) -> bool {
        let is_new = !self.has(machine);
        self.0 |= 1 << machine;
        is_new
    }
}

struct Block {
    cells: f64,
    rows: f64,
    work_s: f64,
    neighbours: Vec<usize>,
    /// Who has asked for its rows, and who has them.
    rows_at: [Set; 2],
    moved_from: usize,
}

/// One block in one iteration.
#[derive(Clone, Default)]
struct State {
    holders: [usize; 2],
    /// Who has begun to compute or fetch it, who has it, and who has flushed it.
    begun: Set,
    held: Set,
    flushed: Set,
    /// When other machines have its halos.
    served_at: Option<f64>,
}

/// An iteration and a block.
type Task = (usize, usize);

enum Load {
    Cells(Task),
    Record(Task),
    Rows(usize),
}

struct Transfer {
    /// Rows come from all machines.
    from: Option<usize>,
    to: usize,
    begins_at: f64,
    bytes: f64,
    load: Load,
}

#[derive(Clone, Default)]
struct Machine {
    /// Its steps that have not begun, and its copies, in order of priority.
    waiting: Vec<Task>,
    running: Vec<(Task, f64)>,
    writes: VecDeque<(Task, f64)>,
    /// The processor time that traffic has yet to take from steps.
    debt_s: f64,
    /// Its time with steps to take and their work: lately, and over a longer time.
    efforts: [[f64; 2]; 2],
}

pub struct Cycle<'a> {
    plan: Plan,
    nodes: &'a [Capacity],
    /// Each machine's speed in each second.
    speeds: &'a [Vec<f64>],
    blocks: Vec<Block>,
    states: Vec<Vec<State>>,
    machines: Vec<Machine>,
    transfers: Vec<Transfer>,
    budget: Budget,
    now: f64,
    done: usize,
    due_s: f64,
}

fn holders(assignment: &Assignment) -> [usize; 2] {
    [0, 1].map(|rank| assignment.nodes[rank].0 as usize)
}

impl<'a> Cycle<'a> {
    pub fn new(
        weather: &Weather,
        plan: Plan,
        nodes: &'a [Capacity],
        speeds: &'a [Vec<f64>],
    ) -> Self {
        let (grid, all_rows) = (&weather.grid, weather.cells.len() as f64 * weather.weight);
        let shares = observation_shares(&weather.problem(nodes), &plan).expect("it has rows");
        let both = |it: &Assignment| Set(holders(it).into_iter().map(|machine| 1 << machine).sum());
        let block = |((block, share), assignment): ((_, f32), &Assignment)| {
            let region = grid.region(block);
            let (cells, rows) = (region.volume() as f64, f64::from(share) * all_rows);
            let read = grid.surroundings(&region, [3; 3])[0];
            let neighbours = grid.overlaps(&plan.assignments, |it| it.block, &read);
            let runner = Set(1 << holders(assignment)[0]);
            Block {
                cells,
                rows,
                work_s: cells * CELL_S + rows * ROW_S,
                neighbours: neighbours.into_iter().map(|it| it.0).collect(),
                rows_at: [if assignment.has_twin { both(assignment) } else { runner }; 2],
                moved_from: 0,
            }
        };
        let blocks = shares.into_iter().zip(&plan.assignments).map(block).collect();
        let state = |it| State { holders: holders(it), ..State::default() };
        let mut states = vec![Vec::from_iter(plan.assignments.iter().map(state)); ITERATIONS + 1];
        for (state, assignment) in states[0].iter_mut().zip(&plan.assignments) {
            (state.begun, state.held) = (both(assignment), both(assignment));
        }
        let machine = |it: &Capacity| Machine {
            efforts: [[0.01, 0.01 * CORES], [4.0, 4.0 * CORES * it.speed]],
            ..Machine::default()
        };
        let (machines, transfers) = (nodes.iter().map(machine).collect(), Vec::new());
        Cycle {
            plan,
            nodes,
            speeds,
            blocks,
            states,
            machines,
            transfers,
            budget: Budget::default(),
            now: 0.0,
            done: 0,
            due_s: 0.0,
        }
    }

    /// The cycle's time, and the mean machine's time with steps to take.
    pub fn run(mut self, relief: Relief) -> [f64; 2] {
        let (mut relief_at, mut moves, mut commit_at) = (1.0, Vec::new(), None);
        self.assign();
        while self.done < ITERATIONS {
            self.now += TICK_S;
            assert!(self.now < 100.0, "iteration {} does not commit", self.done + 1);
            self.carry();
            (0..self.machines.len()).for_each(|machine| self.work(machine));
            if self.states[self.done + 1].iter().all(|it| it.flushed.0.count_ones() >= 2) {
                let at = *commit_at.get_or_insert(self.now + DECISION_S / 2.0);
                if commit_at.take_if(|_| self.now >= at).is_some() {
                    self.done += 1;
                    self.assign();
                }
            }
            if self.now >= relief_at && relief != Relief::None {
                (moves, relief_at) = (self.moves(relief), self.now + RELIEF_PERIOD_S);
            } else if self.now >= relief_at - RELIEF_PERIOD_S + DECISION_S && !moves.is_empty() {
                moves.drain(..).for_each(|it| self.apply(it));
                self.assign();
            }
        }
        [self.now, self.due_s / self.machines.len() as f64]
    }

    fn opened(&self) -> usize {
        (self.done + WINDOW).min(ITERATIONS)
    }

    fn speed(&self, machine: usize) -> f64 {
        self.speeds[machine][self.now as usize]
    }

    fn computes(&self, machine: usize, (k, block): Task) -> bool {
        let steppers = 1 + usize::from(self.plan.assignments[block].has_twin);
        self.states[k][block].holders[..steppers].contains(&machine)
    }

    /// Derives every machine's tasks from the open iterations.
    fn assign(&mut self) {
        self.machines.iter_mut().for_each(|it| it.waiting.clear());
        for k in self.done + 1..=self.opened() {
            for rank in [0, 1] {
                for (block, state) in self.states[k].iter().enumerate() {
                    let machine = state.holders[rank];
                    let task = (!state.begun.has(machine)).then_some((k, block));
                    self.machines[machine].waiting.extend(task);
                }
            }
        }
    }

    fn moves(&mut self, relief: Relief) -> Vec<Move> {
        let load = |(block, assignment): (&Block, &Assignment)| BlockLoad {
            work: block.work_s,
            memory_bytes: 0.0,
            moved_bytes: block.rows * ROW_BYTES
                + block.cells * if assignment.has_twin { STATE_BYTES } else { 40.0 },
            movable_from: match relief {
                Relief::Open => block.moved_from as u64 + 1,
                _ => self.opened() as u64 + 1,
            },
        };
        let pace = |(at, machine): (usize, &Machine)| {
            let steps = machine.waiting.iter().filter(|&&task| self.computes(at, task));
            let [recent, steady] = machine.efforts.map(|[s, work]| work / s);
            NodePace {
                capacity: self.nodes[at],
                work_per_s: expected_pace(recent, steady),
                backlog: steps.map(|&(_, block)| self.blocks[block].work_s).sum(),
                link_bytes_per_s: 1.5 * LINK_BYTES_PER_S,
                byte_s: BYTE_S / THREADS as f64,
                spare_bytes: 0.0,
                is_disk_behind: false,
            }
        };
        let loads = Vec::from_iter(self.blocks.iter().zip(&self.plan.assignments).map(load));
        let paces = Vec::from_iter(self.machines.iter().enumerate().map(pace));
        for Machine { efforts: [recent, steady], .. } in &mut self.machines {
            (*recent, *steady) = (recent.map(|it| 0.7 * it), steady.map(|it| 0.94 * it));
        }
        self.budget.earn(RELIEF_PERIOD_S, paces.len());
        let unopened = self.opened() as u64 + 1..=ITERATIONS as u64;
        relieve(&self.plan, &loads, &paces, unopened, &mut self.budget)
    }

    fn apply(&mut self, Move { position, from, assignment }: Move) {
        let from = (from as usize).max(self.done + 1);
        for states in &mut self.states[from..] {
            let (state, holders) = (&mut states[position], holders(&assignment));
            let served_at = state.held.has(holders[0]).then_some(self.now + HALO_S);
            (state.holders, state.served_at) = (holders, state.served_at.or(served_at));
        }
        (self.blocks[position].moved_from, self.plan.assignments[position]) = (from, assignment);
    }

    /// Divides each link evenly among its transfers. A starved machine's link is slow too.
    fn carry(&mut self) {
        let mut counts = vec![[0.0; 2]; self.machines.len()];
        for it in self.transfers.iter().filter(|it| it.begins_at <= self.now) {
            it.from.into_iter().for_each(|from| counts[from][0] += 1.0);
            counts[it.to][1] += 1.0;
        }
        for mut it in std::mem::take(&mut self.transfers) {
            if it.begins_at <= self.now {
                let part =
                    |at: usize, way: usize| (self.speed(at) / 0.8).min(1.0) / counts[at][way];
                let part = it.from.map_or(1.0, |from| part(from, 0)).min(part(it.to, 1));
                let bytes = it.bytes.min(part * LINK_BYTES_PER_S * TICK_S);
                it.bytes -= bytes;
                for end in it.from.into_iter().chain([it.to]) {
                    self.machines[end].debt_s += bytes * BYTE_S;
                }
            }
            match it.load {
                _ if it.bytes > 0.0 => self.transfers.push(it),
                Load::Cells((k, block)) => _ = self.states[k][block].held.add(it.to),
                Load::Record(task) => self.store(it.to, task),
                Load::Rows(block) => _ = self.blocks[block].rows_at[1].add(it.to),
            }
        }
    }

    fn record_bytes(&self, (k, block): Task) -> f64 {
        let age = k.saturating_sub(self.blocks[block].moved_from);
        self.blocks[block].cells * RECORD_BYTES[age.min(RECORD_BYTES.len() - 1)]
    }

    fn store(&mut self, machine: usize, task @ (k, block): Task) {
        let (bytes, state) = (self.record_bytes(task), &mut self.states[k][block]);
        state.held.add(machine);
        if state.holders[0] == machine {
            state.served_at.get_or_insert(self.now + HALO_S);
        }
        self.machines[machine].writes.push_back((task, bytes));
    }

    fn work(&mut self, at: usize) {
        let mut waiting = std::mem::take(&mut self.machines[at].waiting);
        waiting.retain(|&task| match self.computes(at, task) {
            true => !self.try_step(at, task),
            false => !self.try_copy(at, task),
        });
        let (all_s, machine) = (self.speed(at) * CORES * TICK_S, &mut self.machines[at]);
        let (paid_s, due) = (machine.debt_s.min(0.6 * all_s), machine.running.len() as f64);
        let (each_s, due_s) = ((all_s - paid_s) / THREADS as f64, due / THREADS as f64 * TICK_S);
        (machine.waiting, machine.debt_s) = (waiting, machine.debt_s - paid_s);
        self.due_s += due_s;
        machine.efforts = machine.efforts.map(|[s, work]| [s + due_s, work + due * each_s]);
        let mut bytes = DISK_BYTES_PER_S * TICK_S;
        while let Some(((k, block), left)) = machine.writes.front_mut().filter(|_| bytes > 0.0) {
            (*left, bytes) = (*left - bytes, bytes - *left);
            if *left <= 0.0 {
                self.states[*k][*block].flushed.add(at);
                machine.writes.pop_front();
            }
        }
        machine.running.iter_mut().for_each(|it| it.1 -= each_s);
        let ended = Vec::from_iter(machine.running.extract_if(.., |it| it.1 < each_s / 2.0));
        ended.into_iter().for_each(|(task, _)| self.store(at, task));
    }

    fn send(&mut self, from: Option<usize>, to: usize, delay_s: f64, bytes: f64, load: Load) {
        self.transfers.push(Transfer { from, to, begins_at: self.now + delay_s, bytes, load });
    }

    /// Fetches what a step lacks, or begins it. Says whether it has begun.
    fn try_step(&mut self, at: usize, (k, block): Task) -> bool {
        let Block { cells, rows, work_s, .. } = self.blocks[block];
        if self.blocks[block].rows_at[0].add(at) {
            self.send(None, at, ROWS_S, rows * ROW_BYTES, Load::Rows(block));
        }
        let before = &self.states[k - 1][block];
        if !before.held.has(at) {
            let stays = before.holders.into_iter().find(|&it| self.computes(it, (k, block)));
            let any = (before.held.0 != 0).then(|| before.held.0.trailing_zeros() as usize);
            let from = stays.filter(|&it| before.held.has(it)).or(any);
            let is_coming = before.holders.contains(&at) && k - 1 > self.done;
            if !is_coming && from.is_some() && self.states[k - 1][block].begun.add(at) {
                self.send(from, at, HALO_S, cells * STATE_BYTES, Load::Cells((k - 1, block)));
            }
            return false;
        }
        let is_here = |&other: &usize| {
            let state = &self.states[k - 1][other];
            let is_served = state.served_at.is_some_and(|it| it <= self.now);
            k - 1 <= self.done
                || state.held.has(at)
                || is_served && !self.computes(at, (k - 1, other))
        };
        let can_begin = self.machines[at].running.len() < THREADS
            && self.blocks[block].rows_at[1].has(at)
            && self.blocks[block].neighbours.iter().all(is_here);
        if can_begin {
            self.states[k][block].begun.add(at);
            self.machines[at]
                .running
                .push(((k, block), if k == 1 { 2.0 * work_s } else { work_s }));
        }
        can_begin
    }

    /// Begins to fetch a record if its runner has it, and says whether it has.
    fn try_copy(&mut self, at: usize, task @ (k, block): Task) -> bool {
        let (state, runner) = (&self.states[k][block], self.states[k][block].holders[0]);
        let can_begin = state.held.has(runner);
        if can_begin {
            self.states[k][block].begun.add(at);
            self.send(Some(runner), at, HALO_S, self.record_bytes(task), Load::Record(task));
        }
        can_begin
    }
}
