//! The aggregate's formula, which computes a *strip* of consecutive cells at a time.
//!
//! Each of its inputs and results is a row of lanes. [`aggregate`](super::aggregate) supplies the
//! inputs of a formula that reads only its own cell, and [`stencil`](super::stencil) those of any.

use std::ops::Range;

use super::graph::{Id, Node, Source, ZERO};
use super::groups::Group;
use super::lift::{self, lift_aggregate};
use super::operation::Operation;
use super::packing::Packer;
use super::program::{Column, Program, Upcoming};
use super::simd::{QUAD, Simd};
use super::{Obstacle, Part};
use crate::wasm::lane::{LINE_LANES, add_rounded};
use crate::{Model, exact};

/// The most cells that are computed at once. Their results stay in the first-level cache.
pub(super) const STRIP_CELLS: usize = 512;

/// The extra line keeps strips from sharing the cache's sets, and takes a last, partial vector.
#[derive(Clone)]
#[repr(C, align(64))]
pub(super) struct Strip(pub [u64; STRIP_CELLS + LINE_LANES]);

pub(super) struct StripFormula {
    pub program: Program,
    /// Which row has each new field.
    fields: Vec<usize>,
    /// The words and the quantum of a statistic, and the row with its values.
    statistics: Vec<(Range<usize>, f64, usize)>,
    packer: Packer,
}

/// What a step has made so far.
pub(super) struct Made<'a> {
    pub cells: &'a mut Vec<u8>,
    pub statistics: &'a mut [i128],
}

impl StripFormula {
    /// Prepares the aggregate's formula, or says why it has none. The module must be valid.
    pub fn new(model: &Model) -> Result<StripFormula, Obstacle> {
        let refuse = |reason| Part::Aggregate.obstacle(reason);
        let lift::Aggregate { mut graph, fields, statistics, fails } =
            lift_aggregate(model).map_err(refuse)?;
        // A result gets a row only if it is an operation whose value varies along x.
        let varies = graph.varying();
        let mut in_row = |id: Id| match (graph.node(id), varies[id.0 as usize]) {
            (Node::Apply(..), true) => id,
            (_, true) => graph.binary(Operation::Or, id, id),
            (_, false) => {
                let field = graph.add(Node::Input(Source::Cell(0)));
                let zeros = graph.binary(Operation::And, field, ZERO);
                graph.binary(Operation::Or, id, zeros)
            }
        };
        let counted = statistics.iter().flat_map(|values| model.statistic_places().zip(values));
        let counted = counted.filter(|&(_, &id)| id != ZERO);
        let counted = Vec::from_iter(counted.map(|(statistic, &id)| (statistic, in_row(id))));
        let fields = Vec::from_iter(fields.into_iter().map(in_row));
        let results = Vec::from_iter(fields.iter().copied().chain(counted.iter().map(|it| it.1)));
        let program = Program::for_rows(&graph, &results, fails, &model.state).map_err(refuse)?;
        Ok(StripFormula {
            fields: fields.iter().map(|&id| program.row(id)).collect(),
            statistics: counted
                .into_iter()
                .map(|((statistic, words), id)| (words, statistic.quantum, program.row(id)))
                .collect(),
            packer: Packer::new(&model.state),
            program,
        })
    }

    /// The row of an input, if the formula reads it.
    pub fn row(&self, source: Source) -> Option<usize> {
        self.program.row_sources().position(|it| it == source)
    }

    /// For each group, the row of each lane's totals. Those that are not read go to a spare row, which
    /// follows the program's own.
    pub fn rows_of_totals(&self, groups: &[Group]) -> Vec<[usize; QUAD]> {
        let rows = |Group { fields, .. }: &Group| {
            let row = |lane: usize| self.row(Source::Total(*fields.get(lane)?));
            std::array::from_fn(|lane| row(lane).unwrap_or(self.program.row_count()))
        };
        groups.iter().map(rows).collect()
    }

    /// Computes `count` cells, and adds them to `made`. Returns `None` if a cell fails.
    ///
    /// # Safety
    ///
    /// As for [`Program::run_rows`].
    #[inline(always)]
    pub unsafe fn run<const N: usize>(
        &self,
        s: impl Simd<N>,
        columns: &mut [Column],
        (rows, count): (&[*mut u8], usize),
        upcoming: &Upcoming,
        made: &mut Made<'_>,
    ) -> Option<()> {
        let rows = &rows[..self.program.row_count()];
        // SAFETY: the caller's guarantee.
        unsafe { self.program.run_rows(s, columns, rows, count, upcoming) }?;
        // SAFETY: the program has written these lanes.
        let row = |row: usize| unsafe { std::slice::from_raw_parts(rows[row].cast(), count) };
        self.packer.pack(s, |field| row(self.fields[field]), count, made.cells).then_some(())?;
        for (words, quantum, values) in &self.statistics {
            match &mut made.statistics[words.clone()] {
                [quanta] => add_rounded(quanta, *quantum, row(*values))?,
                words => exact::add_all(words, row(*values))?,
            }
        }
        Some(())
    }
}
