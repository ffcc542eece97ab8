//! A formula as a list of instructions, each of which computes a whole column of items.
//!
//! On x86-64 most programs are also [assembled](super::native). The list is then interpreted only
//! for a column in which an item fails or has an unusual value.
//!
//! A value that is the same for every item, such as `state.iteration % 4`, is computed only once.
//!
//! A program for *rows* reads its inputs and writes its results through a table of addresses, so one
//! call computes any number of cells and copies nothing.

use std::sync::Arc;

use stratus_grid::{Dtype, Schema};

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

pub(super) const NO_FORMULA: &str = "reads the state at an index that has no formula";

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

#[derive(Default)]
pub(super) struct Program {
    /// An operation, the column of its result, and the columns of its operands.
    instructions: Vec<(Operation, usize, [usize; 3])>,
    /// The instructions whose results are the same for every item of a step, a plane and a row.
    invariants: [Vec<(Operation, usize, [usize; 3])>; 3],
    /// The columns of a row's z and y.
    row_indices: [usize; 2],
    rows: Rows,
    row_sources: Vec<Source>,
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

#[derive(Default)]
pub(super) struct Rows {
    /// First the inputs, and then the results.
    pub list: Vec<Row>,
    pub cell_bytes: usize,
}

/// An input or a result that lies outside the columns.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Row {
    /// The column that it stands for.
    pub column: usize,
    /// The type of its lanes. A field's row keeps the field's type, and others have 64 bits.
    pub dtype: Dtype,
}

/// Runs of cells that are prefetched while a row is computed.
pub(super) type Upcoming = [*const u8; 3];

/// The column for inputs that the formula does not use.
pub(super) const SPARE: usize = 0;

/// A node that is to be computed, and from what.
type Task = (Id, Operation, [Id; 3]);

impl Program {
    /// Compiles the part of `graph` that `results` and `fails` need, or says why it cannot. The
    /// value of `fails` is nonzero for an observation or cell on which the model fails.
    pub fn new(graph: &Graph, results: &[Id], fails: Option<Id>) -> Result<Program, String> {
        Program::compile(graph, results, fails, None)
    }

    /// The same, for [`run_rows`](Self::run_rows). Every result must be an operation that varies along a
    /// row.
    pub fn for_rows(
        graph: &Graph,
        results: &[Id],
        fails: Option<Id>,
        state: &Schema,
    ) -> Result<Program, String> {
        Program::compile(graph, results, fails, Some(state))
    }

    fn compile(
        graph: &Graph,
        outputs: &[Id],
        fails: Option<Id>,
        state: Option<&Schema>,
    ) -> Result<Program, String> {
        let results = &Vec::from_iter(outputs.iter().copied().chain(fails));
        let needed = graph.needed_by(results.iter().copied());
        let ids =
            Vec::from_iter((0..graph.len() as u32).map(Id).filter(|id| needed[id.0 as usize]));
        let (places, tables) = (vec![None; graph.len()], graph.tables.clone());
        let mut program = Program { places, constants: vec![0], tables, ..<_>::default() };
        if ids.len() > MAX_NODES {
            return Err(format!("has over {MAX_NODES} operations"));
        }
        let varies = graph.varying();
        let tasks = program.place_invariants(graph, ids, &varies)?;
        let (mut uses, mut free) = (vec![0; graph.len()], Vec::new());
        tasks.iter().flat_map(|it| &it.2).chain(results).for_each(|id| uses[id.0 as usize] += 1);
        for &(id, operation, operands) in &tasks {
            let result = program.place(id, 0, &mut free);
            program.instructions.push((operation, result, operands.map(|id| program.column(id))));
            for operand in operands {
                uses[operand.0 as usize] -= 1;
                if uses[operand.0 as usize] == 0
                    && varies[operand.0 as usize]
                    && matches!(graph.node(operand), Node::Apply(..))
                {
                    free.push(program.column(operand));
                }
            }
        }
        program.fails = fails.map(|id| program.column(id));
        if let Some(state) = state {
            let dtype = |it: Source| it.field().map_or(Dtype::I8, |(it, _)| state.0[it].dtype);
            program.rows.cell_bytes = state.bytes();
            program.row_sources.sort_by_key(|it| it.field().map_or(usize::MAX, |(field, _)| field));
            let input = |&it| Row { column: program.input(it), dtype: dtype(it) };
            program.rows.list = program.row_sources.iter().map(input).collect();
            for &id in outputs {
                let row = Row { column: program.column(id), dtype: Dtype::I8 };
                if !program.rows.list.contains(&row) {
                    program.rows.list.push(row);
                }
            }
        }
        #[cfg(target_arch = "x86_64")]
        for (index, lanes) in [4, 8].into_iter().enumerate() {
            program.native[index] = program.assemble(lanes, &tasks, results, fails);
        }
        Ok(program)
    }

    /// Gives a column to each of `ids` that is an input or is the same for every item. Returns the
    /// others.
    fn place_invariants(
        &mut self,
        graph: &Graph,
        ids: Vec<Id>,
        varies: &[bool],
    ) -> Result<Vec<Task>, String> {
        let mut tasks = Vec::new();
        let by_index = [0, 1].map(|axis| graph.depending_on(|it| it == Source::Index(axis)));
        for id in ids {
            match graph.node(id) {
                Node::Apply(operation, operands) if varies[id.0 as usize] => {
                    tasks.push((id, operation, operands))
                }
                Node::Apply(operation, operands) => {
                    let column = self.place(id, 0, &mut Vec::new());
                    let instruction = (operation, column, operands.map(|id| self.column(id)));
                    let axis = by_index.iter().rposition(|depends| depends[id.0 as usize]);
                    self.invariants[axis.map_or(0, |axis| axis + 1)].push(instruction);
                }
                Node::Constant(bits) => _ = self.place(id, bits, &mut Vec::new()),
                Node::Input(source) => {
                    let column = self.place(id, 0, &mut Vec::new());
                    self.inputs.push((source, column));
                    if varies[id.0 as usize] {
                        self.row_sources.push(source);
                    }
                }
                Node::Unknown | Node::Place(_) => return Err(NO_FORMULA.into()),
            }
        }
        self.row_indices = [0, 1].map(|axis| self.input(Source::Index(axis)));
        Ok(tasks)
    }

    /// The code never overwrites an input, so the interpreter can start again after it stops.
    #[cfg(target_arch = "x86_64")]
    fn assemble(
        &mut self,
        lanes: usize,
        tasks: &[Task],
        results: &[Id],
        fails: Option<Id>,
    ) -> Option<Code> {
        let mut code = Lowering::new(&mut self.constants);
        for (id, place) in (0..).map(Id).zip(&self.places) {
            if let (Some(column), Err(_)) = (*place, tasks.binary_search_by_key(&id, |task| task.0))
            {
                let row = self.rows.list.iter().find(|row| row.column == column);
                code.given(id, column, row.map_or(Dtype::I8, |row| row.dtype));
            }
        }
        for &(id, operation, operands) in tasks {
            code.apply(id, operation, operands)?;
            if results.contains(&id) {
                code.store(id, self.places[id.0 as usize]?);
            }
        }
        code.finish(lanes, fails, &self.rows)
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
        self.compute_once(&self.invariants[0], columns);
    }

    /// Fills the columns that depend on z (axis 0) or, after those, on y (axis 1).
    #[inline(always)]
    pub fn set_index(&self, columns: &mut [Column], axis: usize, index: u32) {
        columns[self.row_indices[axis]].0.fill(index.into());
        self.compute_once(&self.invariants[axis + 1], columns);
    }

    #[inline(always)]
    fn compute_once(&self, list: &[(Operation, usize, [usize; 3])], columns: &mut [Column]) {
        for &(operation, result, operands) in list {
            let [a, b, c] = operands;
            let operands = [&[columns[a].0[0]], &[columns[b].0[0]], &[columns[c].0[0]]];
            let [value] = operation.apply(operands, &self.tables);
            if columns[result].0[0] != value {
                columns[result].0.fill(value);
            }
        }
    }

    pub fn sources(&self) -> impl Iterator<Item = Source> {
        self.inputs.iter().map(|&(source, _)| source)
    }

    /// The inputs that vary along a row, beginning with the state's in the order of its fields.
    /// Their rows come first.
    pub fn row_sources(&self) -> impl Iterator<Item = Source> {
        self.row_sources.iter().copied()
    }

    pub fn row_count(&self) -> usize {
        self.rows.list.len()
    }

    /// Which row has one of the results.
    pub fn row(&self, id: Id) -> usize {
        self.rows
            .list
            .iter()
            .position(|it| it.column == self.column(id))
            .expect("every result has a row")
    }

    /// Computes `count` lanes of the rows. Returns `None` if a cell fails. `upcoming` has runs
    /// of as many cells, which are prefetched.
    ///
    /// # Safety
    ///
    /// Each of `rows` must have those lanes, and those of a result must overlap no others.
    #[inline(always)]
    pub unsafe fn run_rows<const N: usize, S: Simd<N>>(
        &self,
        _: S,
        columns: &mut [Column],
        rows: &[*mut u8],
        count: usize,
        upcoming: &Upcoming,
    ) -> Option<()> {
        assert_eq!((columns.len(), rows.len()), (self.constants.len(), self.rows.list.len()));
        #[cfg(not(target_arch = "x86_64"))]
        let _ = upcoming;
        #[cfg(target_arch = "x86_64")]
        if let Some(code) = self.native[N / 8].as_ref().filter(|_| S::IS_X86 && count >= N) {
            // SAFETY: these are the program's columns and rows, and the processor has the vectors.
            let mut run =
                |lanes| unsafe { code.run_rows(columns.as_mut_ptr(), rows, lanes, upcoming) };
            // A last, partial vector overlaps the one before it.
            let spare = count % N;
            if run(0..count - spare) && (spare == 0 || run(count - N..count)) {
                return Some(());
            }
        }
        for first in (0..count).step_by(LANES) {
            let (used, inputs) = (LANES.min(count - first), self.row_sources.len());
            for (&address, row) in rows.iter().zip(&self.rows.list).take(inputs) {
                let lanes = (first..).zip(&mut columns[row.column].0[..used]);
                let at = |lane: usize| address.wrapping_add(lane * row.dtype.bytes());
                // SAFETY: the row has these lanes.
                lanes.for_each(|(n, lane)| unsafe {
                    *lane = match row.dtype {
                        Dtype::F4 => f64::from(f32::from_le_bytes(*at(n).cast())).to_bits(),
                        Dtype::I4 => u32::from_le_bytes(*at(n).cast()).into(),
                        Dtype::F8 | Dtype::I8 => u64::from_le_bytes(*at(n).cast()),
                    }
                });
            }
            let fails = self.interpret(columns);
            fails.is_none_or(|it| it.0[..used].iter().all(|&lane| lane == 0)).then_some(())?;
            for (address, row) in rows.iter().zip(&self.rows.list).skip(inputs) {
                let lanes = columns[row.column].0.as_ptr().cast();
                // SAFETY: likewise.
                unsafe { address.wrapping_add(8 * first).copy_from(lanes, 8 * used) };
            }
        }
        Some(())
    }

    /// Computes at least the first `vectors` of the columns. If any item fails, returns a column that is
    /// not zero for those that do.
    #[inline(always)]
    pub fn run<'a, const N: usize, S: Simd<N>>(
        &self,
        _: S,
        columns: &'a mut [Column],
        vectors: usize,
    ) -> Option<&'a Column> {
        assert!((1..=LANES / N).contains(&vectors));
        assert_eq!(columns.len(), self.constants.len(), "these are another program's columns");
        assert!(self.rows.list.is_empty(), "this program is for rows");
        #[cfg(target_arch = "x86_64")]
        if let Some(code) = self.native[N / 8].as_ref().filter(|_| S::IS_X86)
            // SAFETY: these are the program's columns, and the processor has the vectors of `S`.
            && unsafe { code.run(columns.as_mut_ptr(), vectors) }
        {
            return None;
        }
        self.interpret(columns)
    }

    #[inline(always)]
    fn interpret<'a>(&self, columns: &'a mut [Column]) -> Option<&'a Column> {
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
