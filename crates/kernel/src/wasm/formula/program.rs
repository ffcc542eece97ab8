//! A formula as a list of instructions, each of which computes a whole column of items.
//!
//! Dispatching an instruction costs little beside computing a column, so the list is interpreted.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::graph::{Graph, Id, Node, Source};
use super::operation::Operation;
use super::simd::Simd;

/// The items that are computed together. With 64, a trigger's columns and the totals that it adds
/// to would not fit the first-level cache.
pub(super) const LANES: usize = 32;

/// With more nodes, the columns would not fit the cache, and computing both sides of every branch
/// would cost more than the sandbox.
const MAX_NODES: usize = 4096;

pub(super) const NO_FORMULA: &str = "uses the index of a cell, or reads a neighbouring cell";

/// One value of each item.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(super) struct Column(pub [u64; LANES]);

impl Column {
    pub const ZEROS: Column = Column([0; LANES]);

    #[inline(always)]
    pub fn float(&self, lane: usize) -> f64 {
        f64::from_bits(self.0[lane])
    }

    /// The `index`th vector.
    #[inline(always)]
    pub fn get<const N: usize, S: Simd<N>>(&self, s: S, index: usize) -> S::Vector {
        // SAFETY: the chunk is a whole vector.
        unsafe { s.load(self.0.as_chunks::<N>().0[index].as_ptr()) }
    }

    #[inline(always)]
    pub fn set<const N: usize, S: Simd<N>>(&mut self, s: S, index: usize, vector: S::Vector) {
        // SAFETY: the chunk is a whole vector.
        unsafe { s.store(self.0.as_chunks_mut::<N>().0[index].as_mut_ptr(), vector) }
    }
}

enum Instruction {
    /// One operation for several tasks. Each has the first lanes of four columns: the result's, and
    /// then the operands'.
    Apply(Operation, Vec<[usize; 4]>),
    DivideTotals(Division),
}

/// Several totals over one divisor.
struct Division {
    divisor: usize,
    /// Each total, and the column for its quotient.
    parts: Vec<(usize, usize)>,
}

pub(super) struct Program {
    instructions: Vec<Instruction>,
    /// The column of each node that has one.
    places: Vec<Option<usize>>,
    inputs: Vec<(Source, usize)>,
    /// What the columns hold at first.
    constants: Vec<u64>,
    /// The column that is not zero for an item that fails.
    fails: Option<usize>,
    tables: Arc<[u8]>,
}

/// The column for inputs that the formula does not use.
pub(super) const SPARE: usize = 0;

/// A node that is to be computed, and from what.
type Task = (Id, Operation, [Id; 3]);

fn count_uses(nodes: usize, tasks: &[Task], results: &[Id]) -> Vec<usize> {
    let mut uses = vec![0; nodes];
    tasks.iter().flat_map(|task| &task.2).chain(results).for_each(|id| uses[id.0 as usize] += 1);
    uses
}

/// Combines a task with the only task that uses its result, where an operation does both.
fn fuse(tasks: &[Task], uses: &[usize]) -> Vec<Task> {
    let mut fused: BTreeMap<Id, Task> = BTreeMap::new();
    for &task @ (id, next, operands) in tasks {
        let pair = |side: usize| {
            let &(first, operation, [a, b, _]) = fused.get(&operands[side])?;
            let both =
                operation.followed_by(next, side == 1).filter(|_| uses[first.0 as usize] == 1)?;
            Some((first, (id, both, [a, b, operands[1 - side]])))
        };
        let task = pair(0).or(pair(1)).map_or(task, |(first, both)| {
            fused.remove(&first);
            both
        });
        fused.insert(id, task);
    }
    fused.into_values().collect()
}

/// Reorders tasks into runs of one operation, each of which becomes one instruction. A run has every
/// task with that operation whose operands are ready, such as one step of all 15 weights.
fn batch(mut tasks: Vec<Task>, nodes: usize) -> Vec<Task> {
    let (mut is_pending, mut order) = (vec![false; nodes], Vec::new());
    tasks.iter().for_each(|task| is_pending[task.0.0 as usize] = true);
    while let Some(&(_, operation, _)) = tasks.first() {
        let (start, is_ready) = (order.len(), |id: &Id| !is_pending[id.0 as usize]);
        order.extend(tasks.extract_if(.., |it| it.1 == operation && it.2.iter().all(is_ready)));
        order[start..].iter().for_each(|task| is_pending[task.0.0 as usize] = false);
    }
    order
}

/// Whether a task divides the total of a sum.
fn divides_sum(graph: &Graph, task: &Task, is_sum: impl Fn(usize) -> bool) -> bool {
    let (_, operation, [dividend, ..]) = *task;
    matches!(graph.node(dividend), Node::Input(Source::Total(field)) if is_sum(field))
        && operation == Operation::Divide
}

impl Program {
    /// `fails` is nonzero for an item that fails, and `is_sum` tells which totals are sums. An error
    /// is the reason for an [`Obstacle`](super::Obstacle).
    pub fn new(
        graph: &Graph,
        results: &[Id],
        fails: Option<Id>,
        is_sum: impl Fn(usize) -> bool,
    ) -> Result<Program, String> {
        let results = &Vec::from_iter(results.iter().copied().chain(fails));
        let needed = graph.needed_by(results.iter().copied());
        let ids =
            Vec::from_iter((0..graph.len() as u32).map(Id).filter(|id| needed[id.0 as usize]));
        let mut program = Program {
            instructions: Vec::new(),
            places: vec![None; graph.len()],
            inputs: Vec::new(),
            constants: vec![0],
            fails: None,
            tables: graph.tables.clone(),
        };
        let mut tasks = Vec::new();
        if ids.len() > MAX_NODES {
            return Err(format!("has over {MAX_NODES} operations"));
        }
        for id in ids {
            match graph.node(id) {
                Node::Apply(operation, operands) => tasks.push((id, operation, operands)),
                Node::Constant(bits) => _ = program.place(id, bits, &mut Vec::new()),
                Node::Input(source) => {
                    let column = program.place(id, 0, &mut Vec::new());
                    program.inputs.push((source, column));
                }
                Node::Place(_) | Node::Unknown => return Err(NO_FORMULA.into()),
            }
        }
        let uses = count_uses(graph.len(), &tasks, results);
        let tasks = batch(fuse(&tasks, &uses), graph.len());

        let (mut uses, mut free) = (count_uses(graph.len(), &tasks, results), Vec::new());
        let mut divisions = tasks.clone();
        divisions.retain(|task| divides_sum(graph, task, &is_sum));
        for &task in &tasks {
            if program.places[task.0.0 as usize].is_none() {
                program.add_instruction(task, &divisions, &mut free);
            }
            for operand in task.2 {
                uses[operand.0 as usize] -= 1;
                if uses[operand.0 as usize] == 0 && matches!(graph.node(operand), Node::Apply(..)) {
                    free.push(program.column(operand));
                }
            }
        }
        program.fails = fails.map(|id| program.column(id));
        Ok(program)
    }

    /// If `task` is one of several `divisions` with the same divisor, one instruction does them all.
    fn add_instruction(&mut self, task: Task, divisions: &[Task], free: &mut Vec<usize>) {
        let (id, operation, operands @ [_, divisor, _]) = task;
        let shared = Vec::from_iter(divisions.iter().copied().filter(|it| it.2[1] == divisor));
        if shared.len() > 1 && shared.contains(&task) {
            let part = |(id, _, [total, ..]): Task| (self.column(total), self.place(id, 0, free));
            let parts = shared.into_iter().map(part).collect();
            let division = Division { divisor: self.column(divisor), parts };
            return self.instructions.push(Instruction::DivideTotals(division));
        }
        let ([a, b, c], result) = (operands.map(|id| self.column(id)), self.place(id, 0, free));
        // `run` relies on these checks.
        assert!([a, b, c].iter().all(|&operand| operand != result));
        assert!([result, a, b, c].iter().all(|&column| column < self.constants.len()));
        let lanes = [result, a, b, c].map(|column| column * LANES);
        match self.instructions.last_mut() {
            Some(Instruction::Apply(last, tasks)) if *last == operation => tasks.push(lanes),
            _ => self.instructions.push(Instruction::Apply(operation, vec![lanes])),
        }
    }

    fn place(&mut self, id: Id, constant: u64, free: &mut Vec<usize>) -> usize {
        let column = free.pop().unwrap_or_else(|| {
            self.constants.push(constant);
            self.constants.len() - 1
        });
        *self.places[id.0 as usize].insert(column)
    }

    /// Where one of the results will be.
    pub fn column(&self, id: Id) -> usize {
        self.places[id.0 as usize].expect("an operand comes before its use")
    }

    /// Where an input is to be written, before each run.
    pub fn input(&self, source: Source) -> usize {
        self.inputs.iter().find(|(it, _)| *it == source).map_or(SPARE, |&(_, column)| column)
    }

    pub fn new_columns(&self) -> Vec<Column> {
        self.constants.iter().map(|&bits| Column([bits; LANES])).collect()
    }

    /// Fills the columns of the frame's slots, which are constant for a step.
    pub fn set_slots(&self, columns: &mut [Column], value: impl Fn(usize) -> i64) {
        for &(source, column) in &self.inputs {
            if let Source::Slot(slot) = source {
                columns[column].0.fill(value(slot) as u64);
            }
        }
    }

    /// If any item fails, returns a column that is not zero for those that do.
    #[inline(always)]
    pub fn run<'a, const N: usize, S: Simd<N>>(
        &self,
        s: S,
        columns: &'a mut [Column],
    ) -> Option<&'a Column> {
        assert_eq!(columns.len(), self.constants.len(), "these are another program's columns");
        for instruction in &self.instructions {
            match instruction {
                Instruction::DivideTotals(division) => divide_totals(s, columns, division),
                Instruction::Apply(operation, tasks) => operation.specialise(
                    #[inline(always)]
                    |operation| {
                        let first = columns.as_mut_ptr().cast::<u64>();
                        for &[result, a, b, c] in tasks {
                            let column = |lane: usize| first.wrapping_add(lane).cast::<Column>();
                            // SAFETY: the columns exist, and the result is not an operand.
                            let (result, a, b, c) = unsafe {
                                (&mut *column(result), &*column(a), &*column(b), &*column(c))
                            };
                            apply(operation, result, a, b, c, &self.tables);
                        }
                    },
                ),
            }
        }
        let fails = &columns[self.fails?];
        (fails.0.iter().fold(0, |a, b| a | b) != 0).then_some(fails)
    }
}

/// As parameters, the references tell the compiler that the columns do not overlap.
#[inline(always)]
fn apply(
    operation: Operation,
    out: &mut Column,
    a: &Column,
    b: &Column,
    c: &Column,
    tables: &[u8],
) {
    for lane in 0..LANES {
        out.0[lane] = operation.evaluate([a.0[lane], b.0[lane], c.0[lane]], tables);
    }
}

/// A divisor is between 2^-128 and 2^128 if its bits minus `MIN_DIVISOR` have no bit of
/// `UNUSUAL_DIVISOR`.
const MIN_DIVISOR: u64 = (1023 - 128) << 52;
const UNUSUAL_DIVISOR: u64 = 0xf << 60;

/// Divides several sums by one divisor, with only one division. Each quotient is correctly rounded.
///
/// The inverse is computed in two parts, and the product with both is within one unit in the last
/// place. By Markstein's theorem, one correction with the exact remainder then gives the correctly
/// rounded quotient. The theorem excludes overflow and underflow. A sum's total is far from both,
/// and a column with an unusual divisor is divided directly.
#[inline(always)]
fn divide_totals<const N: usize, S: Simd<N>>(s: S, columns: &mut [Column], division: &Division) {
    /// The vectors whose divisors and inverses stay in registers.
    const KEPT: usize = 4;
    let Division { divisor, ref parts } = *division;
    let is_unusual = |bits: &u64| bits.wrapping_sub(MIN_DIVISOR) & UNUSUAL_DIVISOR;
    if columns[divisor].0.iter().fold(0, |any, bits| any | is_unusual(bits)) != 0 {
        for &(total, quotient) in parts {
            for index in 0..LANES / N {
                let result = s.divide(columns[total].get(s, index), columns[divisor].get(s, index));
                columns[quotient].set(s, index, result);
            }
        }
        return;
    }
    let one = s.splat(1.0);
    for first in (0..LANES / N).step_by(KEPT) {
        let (mut by, mut inverse, mut rest) = ([one; KEPT], [one; KEPT], [one; KEPT]);
        for n in 0..KEPT {
            by[n] = columns[divisor].get(s, first + n);
            inverse[n] = s.divide(one, by[n]);
            rest[n] = s.multiply(s.subtract_product(one, inverse[n], by[n]), inverse[n]);
        }
        for &(total, quotient) in parts {
            for n in 0..KEPT {
                let total = columns[total].get(s, first + n);
                let near = s.add_product(s.multiply(total, rest[n]), total, inverse[n]);
                let remainder = s.subtract_product(total, near, by[n]);
                columns[quotient].set(s, first + n, s.add_product(near, remainder, inverse[n]));
            }
        }
    }
}

/// The addresses of some columns, which may repeat.
#[inline(always)]
pub(super) fn addresses<const COUNT: usize>(
    columns: &mut [Column],
    numbers: &[usize; COUNT],
) -> [*mut u64; COUNT] {
    let mut found = [columns.as_mut_ptr().cast::<u64>(); COUNT];
    for n in 0..COUNT {
        assert!(numbers[n] < columns.len());
        found[n] = found[n].wrapping_add(numbers[n] * LANES);
    }
    found
}
