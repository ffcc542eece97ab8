//! A formula as a list of instructions, each of which computes a whole column of items.
//!
//! On x86-64 most programs are also [assembled](super::native). The list is then interpreted only
//! for a column in which an item fails or has an unusual value.
//!
//! A value that is the same for every item, such as `state.iteration % 4`, is computed only once.
//!
//! A program for [rows](super::rows) reads its inputs and writes its results through a table of
//! addresses, so one call computes any number of cells and copies nothing.

use std::sync::Arc;

use super::column::{Column, LANES};
use super::graph::{Graph, Id, Node, Source};
#[cfg(target_arch = "x86_64")]
use super::native::{Code, Lowering};
use super::operation::Operation;
use super::rows::Access;
use super::simd::{Simd, vectorised};
use crate::wasm::lane::LINE_LANES;

/// The most operations in a formula. With more, the columns would not fit the cache, and computing
/// both sides of every branch would cost more than the sandbox.
const MAX_NODES: usize = 4096;

pub(super) const NO_FORMULA: &str = "reads the state at an index that has no formula";

#[derive(Default)]
pub(super) struct Program {
    /// An operation, the column of its result, and the columns of its operands.
    instructions: Vec<(Operation, usize, [usize; 3])>,
    /// The instructions whose results are the same for every item of a step, a plane and a row.
    invariants: [Vec<(Operation, usize, [usize; 3])>; 3],
    /// The columns of a row's z and y.
    row_indices: [usize; 2],
    /// For a program for rows: the columns that stand for its inputs, and those for its results.
    reads: Vec<(usize, Access)>,
    writes: Vec<(usize, Access)>,
    /// The column of each node that has one.
    places: Vec<Option<usize>>,
    inputs: Vec<(Source, usize)>,
    /// What each line of each column holds at first.
    constants: Vec<[u64; LINE_LANES]>,
    /// The column that is not zero for an item that fails.
    fails: Option<usize>,
    tables: Arc<[u8]>,
    /// If every operation has code: that for AVX2, and that for AVX-512.
    #[cfg(target_arch = "x86_64")]
    native: Vec<Code>,
}

/// What a program for rows is made from.
struct Rows<'a> {
    input: &'a dyn Fn(Source) -> Access,
    results: &'a [(Id, Access)],
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "only code prefetches"))]
    prefetched: &'a [(usize, usize)],
}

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

    /// The same, for [`run_rows`](Self::run_rows). `input` says where each input is that varies along a
    /// row. The results for one row must be together and in order, and must fill its items. `prefetched`
    /// has the rows that are not in the cache, each with the size of its items.
    pub fn for_rows(
        graph: &Graph,
        input: impl Fn(Source) -> Access,
        results: &[(Id, Access)],
        fails: Option<Id>,
        prefetched: &[(usize, usize)],
    ) -> Result<Program, String> {
        let ids = Vec::from_iter(results.iter().map(|&(id, _)| id));
        Program::compile(graph, &ids, fails, Some(&Rows { input: &input, results, prefetched }))
    }

    fn compile(
        graph: &Graph,
        outputs: &[Id],
        fails: Option<Id>,
        rows: Option<&Rows<'_>>,
    ) -> Result<Program, String> {
        let results = &Vec::from_iter(outputs.iter().copied().chain(fails));
        let needed = graph.needed_by(results.iter().copied());
        let ids =
            Vec::from_iter((0..graph.len() as u32).map(Id).filter(|id| needed[id.0 as usize]));
        let (places, tables) = (vec![None; graph.len()], graph.tables.clone());
        let mut program = Program { places, constants: vec![[0; _]], tables, ..<_>::default() };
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
        if let Some(Rows { input, results, .. }) = rows {
            let varying = program.inputs.iter().filter(|(source, _)| source.varies());
            program.reads = varying.map(|&(source, column)| (column, input(source))).collect();
            program.writes = results.iter().map(|&(id, it)| (program.column(id), it)).collect();
        }
        #[cfg(target_arch = "x86_64")]
        {
            let codes = [4, 8].map(|lanes| program.assemble(lanes, &tasks, results, fails, rows));
            program.native = codes.into_iter().map_while(|code| code).collect();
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
        rows: Option<&Rows<'_>>,
    ) -> Option<Code> {
        let mut code = Lowering::new(lanes, &mut self.constants);
        for (id, place) in (0..).map(Id).zip(&self.places) {
            if let (Some(column), Err(_)) = (*place, tasks.binary_search_by_key(&id, |task| task.0))
            {
                let varies = self.inputs.iter().any(|it| it.1 == column && it.0.varies());
                code.given(
                    id,
                    column,
                    varies,
                    self.reads.iter().find(|it| it.0 == column).map(|it| it.1),
                );
            }
        }
        for &(id, operation, operands) in tasks {
            code.apply(id, operation, operands)?;
            if rows.is_none() && results.contains(&id) {
                code.store(id, self.places[id.0 as usize]?);
            }
        }
        for fields in rows.iter().flat_map(|it| it.results.chunk_by(|a, b| a.1.row == b.1.row)) {
            code.write(fields);
        }
        code.finish(fails, rows.map(|it| it.prefetched))
    }

    fn place(&mut self, id: Id, constant: u64, free: &mut Vec<usize>) -> usize {
        let column = free.pop().unwrap_or_else(|| {
            self.constants.push([constant; _]);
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
        self.constants
            .iter()
            .map(|line| Column(std::array::from_fn(|n| line[n % LINE_LANES])))
            .collect()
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
        if self.row_indices[axis] != SPARE {
            columns[self.row_indices[axis]].0.fill(index.into());
            self.compute_once(&self.invariants[axis + 1], columns);
        }
    }

    #[inline(always)]
    fn compute_once(&self, list: &[(Operation, usize, [usize; 3])], columns: &mut [Column]) {
        for &(operation, result, operands) in list {
            let value = operation.apply_once(operands.map(|it| columns[it].0[0]), &self.tables);
            if columns[result].0[0] != value {
                columns[result].0.fill(value);
            }
        }
    }

    pub fn reads_row(&self, row: usize) -> bool {
        self.reads.iter().any(|(_, access)| access.row == row)
    }

    /// Computes `count` items of the rows. Returns `None` if one fails.
    ///
    /// # Safety
    ///
    /// `rows` must have every row that the program was made with. Each that is read or written must
    /// have those items, and one that is written must overlap no other.
    #[inline(always)]
    pub unsafe fn run_rows<const N: usize, S: Simd<N>>(
        &self,
        s: S,
        columns: &mut [Column],
        rows: &[*mut u8],
        count: usize,
    ) -> Option<()> {
        assert_eq!(columns.len(), self.constants.len(), "these are another program's columns");
        // A row that is too short for the widest vectors may still fill those of AVX2.
        #[cfg(target_arch = "x86_64")]
        if S::IS_X86
            && count >= 4
            && let Some(code) = self.native.get(count.min(N) / 8)
            // SAFETY: these are the program's columns and rows, and the processor has the vectors.
            && unsafe { code.run_rows(columns.as_mut_ptr(), rows, count) }
        {
            return Some(());
        }
        // SAFETY: the caller's guarantee.
        unsafe {
            match count {
                1 => vectorised!(s, self.interpret_rows::<1>(columns, rows, 1)),
                _ => vectorised!(s, self.interpret_rows::<LANES>(columns, rows, count)),
            }
        }
    }

    /// The same with no code, `STEP` items at a time.
    #[inline(always)]
    unsafe fn interpret_rows<const STEP: usize>(
        &self,
        columns: &mut [Column],
        rows: &[*mut u8],
        count: usize,
    ) -> Option<()> {
        for first in (0..count).step_by(STEP) {
            let used = STEP.min(count - first);
            for (column, access) in &self.reads {
                // SAFETY: the row has these items.
                unsafe { access.read(rows, first, &mut columns[*column].0[..used]) };
            }
            let fails = self.interpret::<STEP>(columns);
            fails.is_none_or(|it| it.0[..used].iter().all(|&lane| lane == 0)).then_some(())?;
            for (column, access) in &self.writes {
                // SAFETY: likewise.
                unsafe { access.write(rows, first, &columns[*column].0[..used]) };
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
        assert!(self.writes.is_empty(), "this program is for rows");
        #[cfg(target_arch = "x86_64")]
        if let Some(code) = self.native.get(N / 8).filter(|_| S::IS_X86)
            // SAFETY: these are the program's columns, and the processor has the vectors of `S`.
            && unsafe { code.run(columns.as_mut_ptr(), vectors) }
        {
            return None;
        }
        self.interpret::<LANES>(columns)
    }

    /// Computes the first `COUNT` lanes.
    #[inline(always)]
    fn interpret<'a, const COUNT: usize>(&self, columns: &'a mut [Column]) -> Option<&'a Column> {
        for &(operation, result, [a, b, c]) in &self.instructions {
            let (before, [out, after @ ..]) = columns.split_at_mut(result) else { unreachable!() };
            // No result has the column of one of its operands.
            let lanes = |it: usize| {
                let column = before.get(it).unwrap_or_else(|| &after[it - result - 1]);
                &column.0.as_chunks::<COUNT>().0[0]
            };
            operation.apply(
                [lanes(a), lanes(b), lanes(c)],
                &self.tables,
                &mut out.0.as_chunks_mut().0[0],
            );
        }
        let fails = &columns[self.fails?];
        (fails.0.iter().fold(0, |a, b| a | b) != 0).then_some(fails)
    }
}
