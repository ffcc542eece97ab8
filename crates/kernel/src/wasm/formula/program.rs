//! A formula as a list of instructions, each of which computes a whole column of items.
//!
//! On x86-64 most programs are also [assembled](super::native). The list is then interpreted only
//! for a column in which an item fails or has an unusual value.

use std::sync::Arc;

use super::graph::{Graph, Id, Node, Source};
#[cfg(target_arch = "x86_64")]
use super::native::{Code, Lowering};
use super::operation::Operation;
use super::simd::Simd;

/// The items that are computed together. With 64, a trigger's columns and the totals that it adds
/// to would not fit the first-level cache.
pub(super) const LANES: usize = 32;

/// The most operations in a formula. With more, the columns would not fit the cache, and computing
/// both sides of every branch would cost more than the sandbox.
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

pub(super) struct Program {
    /// An operation, the column of its result, and the columns of its operands.
    instructions: Vec<(Operation, usize, [usize; 3])>,
    /// The column of each node that has one.
    places: Vec<Option<usize>>,
    inputs: Vec<(Source, usize)>,
    /// What the columns hold at first.
    constants: Vec<u64>,
    /// The column that is not zero for an item that fails.
    fails: Option<usize>,
    tables: Arc<[u8]>,
    /// The code for AVX2 and for AVX-512, if every operation has any.
    #[cfg(target_arch = "x86_64")]
    native: [Option<Code>; 2],
}

/// The column for inputs that the formula does not use.
pub(super) const SPARE: usize = 0;

/// A node that is to be computed, and from what.
type Task = (Id, Operation, [Id; 3]);

impl Program {
    /// Compiles the part of `graph` that `results` and `fails` need, or says why it cannot. The
    /// value of `fails` is nonzero for an observation or cell on which the model fails.
    pub fn new(graph: &Graph, results: &[Id], fails: Option<Id>) -> Result<Program, String> {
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
            #[cfg(target_arch = "x86_64")]
            native: [None, None],
        };
        let mut tasks: Vec<Task> = Vec::new();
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
        let (mut uses, mut free) = (vec![0; graph.len()], Vec::new());
        tasks.iter().flat_map(|it| &it.2).chain(results).for_each(|id| uses[id.0 as usize] += 1);
        for &(id, operation, operands) in &tasks {
            let result = program.place(id, 0, &mut free);
            program.instructions.push((operation, result, operands.map(|id| program.column(id))));
            for operand in operands {
                uses[operand.0 as usize] -= 1;
                if uses[operand.0 as usize] == 0 && matches!(graph.node(operand), Node::Apply(..)) {
                    free.push(program.column(operand));
                }
            }
        }
        program.fails = fails.map(|id| program.column(id));
        #[cfg(target_arch = "x86_64")]
        for (index, lanes) in [4, 8].into_iter().enumerate() {
            program.native[index] = program.assemble(lanes, graph, &tasks, results, fails);
        }
        Ok(program)
    }

    /// The code never overwrites an input, so the interpreter can start again after it stops.
    #[cfg(target_arch = "x86_64")]
    fn assemble(
        &mut self,
        lanes: usize,
        graph: &Graph,
        tasks: &[Task],
        results: &[Id],
        fails: Option<Id>,
    ) -> Option<Code> {
        let mut code = Lowering::new(&mut self.constants);
        for (id, place) in (0..).map(Id).zip(&self.places) {
            if let (Some(column), Node::Constant(_) | Node::Input(_)) = (*place, graph.node(id)) {
                code.given(id, column);
            }
        }
        let divisor_of_sum = |&(_, operation, [a, b, _]): &Task| {
            let is_sum = matches!(graph.node(a), Node::Input(Source::Sum(_)));
            (is_sum && operation == Operation::Divide).then_some(b)
        };
        let divisors = Vec::from_iter(tasks.iter().filter_map(divisor_of_sum));
        for task @ &(id, operation, operands) in tasks {
            let sharers = divisors.iter().filter(|&&it| Some(it) == divisor_of_sum(task));
            code.apply(id, operation, operands, sharers.count() > 1)?;
            if results.contains(&id) {
                code.store(id, self.places[id.0 as usize]?);
            }
        }
        code.finish(lanes, fails)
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
        _: S,
        columns: &'a mut [Column],
    ) -> Option<&'a Column> {
        assert_eq!(columns.len(), self.constants.len(), "these are another program's columns");
        #[cfg(target_arch = "x86_64")]
        if let Some(code) = self.native[N / 8].as_ref().filter(|_| S::IS_X86)
            // SAFETY: these are the program's columns, and the processor has the vectors of `S`.
            && unsafe { code.run(columns.as_mut_ptr()) }
        {
            return None;
        }
        for &(operation, result, [a, b, c]) in &self.instructions {
            let operands = [&columns[a].0, &columns[b].0, &columns[c].0];
            columns[result].0 = operation.apply(operands, &self.tables);
        }
        let fails = &columns[self.fails?];
        (fails.0.iter().fold(0, |a, b| a | b) != 0).then_some(fails)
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
