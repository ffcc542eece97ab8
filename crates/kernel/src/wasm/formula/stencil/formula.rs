//! The aggregate's formula as a program for rows, and the numbers of those rows.

use std::ops::Range;

use stratus_grid::Dtype;

use super::super::graph::{Graph, Id, Node, Source};
use super::super::lift::{self, lift_aggregate};
use super::super::program::Program;
use super::super::rows::Access;
use super::window::Reads;
use crate::Model;

/// The new and the old cells, each cell's x, and the cells that the window will take next.
pub(super) const NEW: usize = 0;
pub(super) const OLD: usize = 1;
pub(super) const X: usize = 2;
pub(super) const UPCOMING: usize = 3;
/// The rows of the totals come next, then those of the statistics, and then those of the window.
pub(super) const TOTALS: usize = 4;

/// How the totals are stored. Their rows are numbered from zero.
pub(in super::super) trait TotalsFormat {
    fn row_count(&self) -> usize;

    /// The formula for a field's total, from inputs that are [`Source::Total`].
    fn total(&self, graph: &mut Graph, field: usize) -> Id;

    /// Where such an input is.
    fn access(&self, input: usize) -> Access;

    /// Whether a field's totals must be prefetched.
    fn is_cold(&self, _field: usize) -> bool {
        false
    }

    /// Where a field's total is to be written, if anywhere.
    fn copy(&self, _field: usize) -> Option<Access> {
        None
    }
}

pub(super) struct Formula {
    pub program: Program,
    /// The rows in use that differ between the rows of a patch, apart from those of the window.
    pub moving: Vec<usize>,
    pub reads_x: bool,
    pub totals: Range<usize>,
    /// The words and the quantum of each statistic that has a row.
    pub statistics: Vec<(Range<usize>, f64)>,
    /// `None` if it reads no cell but its own.
    pub reads: Option<Reads>,
}

impl Formula {
    /// Says why not if the aggregate has no formula. The module must be valid.
    pub fn new(model: &Model, format: &dyn TotalsFormat) -> Result<Formula, String> {
        let lift::Aggregate { mut graph, fields, statistics, fails } =
            lift_aggregate(model, |graph, field| format.total(graph, field))?;
        let (totals, item_bytes) = (TOTALS..TOTALS + format.row_count(), model.state.bytes());
        let in_totals = |access: Access| Access { row: TOTALS + access.row, ..access };
        let cell = |row| {
            let fields = model.state.offsets();
            fields.map(move |(it, offset)| Access { row, item_bytes, offset, dtype: it.dtype })
        };
        let (mut results, mut counted) =
            (Vec::from_iter(fields.into_iter().zip(cell(NEW))), vec![]);
        let values = statistics.iter().flat_map(|values| model.statistic_places().zip(values));
        for ((statistic, words), &id) in values {
            if graph.bits(id) == Some(lift::unemitted_bits(statistic)) {
                continue;
            }
            results.push((id, Access::whole(totals.end + counted.len(), Dtype::F8)));
            counted.push((words, statistic.quantum));
        }
        for field in 0..model.transition.len() {
            let total = format.total(&mut graph, field);
            results.extend(format.copy(field).map(|access| (total, in_totals(access))));
        }

        let needed = graph.needed_by(results.iter().map(|&(id, _)| id).chain(fails));
        let sources = (0..).zip(needed).filter_map(|(id, is_needed)| match graph.node(Id(id)) {
            Node::Input(source) if is_needed => source.field(),
            _ => None,
        });
        let sources = Vec::from_iter(sources);
        let reads_state = !sources.is_empty();
        let (reads, old) = (Reads::new(&model.state, sources)?, Vec::from_iter(cell(OLD)));
        let access = |source: Source| match (source, source.field()) {
            (Source::Total(input), _) => in_totals(format.access(input)),
            (_, Some((field, offset))) => {
                let first_row = totals.end + counted.len();
                reads
                    .as_ref()
                    .and_then(|it| it.access(first_row, field, offset))
                    .unwrap_or(old[field])
            }
            _ => Access::whole(X, Dtype::I8),
        };
        let cold = (0..model.transition.len()).filter(|&field| format.is_cold(field));
        let cold =
            cold.map(|field| format.access(field)).map(|it| (TOTALS + it.row, it.item_bytes));
        let state = match (&reads, reads_state) {
            (Some(_), _) => &[NEW, UPCOMING][..],
            (None, true) => &[NEW, OLD, UPCOMING],
            (None, false) => &[NEW],
        };
        let state = state.iter().map(|&row| (row, item_bytes));
        let prefetched = Vec::from_iter(cold.chain(state));
        let program = Program::for_rows(&graph, access, &results, fails, &prefetched)?;
        let used = (TOTALS..totals.end + counted.len())
            .filter(|&row| program.reads_row(row) || results.iter().any(|it| it.1.row == row));
        let moving = [NEW, OLD, UPCOMING].into_iter().chain(used).collect();
        Ok(Formula {
            moving,
            reads_x: program.reads_row(X),
            program,
            totals,
            statistics: counted,
            reads,
        })
    }

    pub fn first_window_row(&self) -> usize {
        self.totals.end + self.statistics.len()
    }

    pub fn row_count(&self) -> usize {
        self.first_window_row() + self.reads.as_ref().map_or(0, Reads::row_count)
    }
}
