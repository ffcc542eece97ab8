//! Divides the fields of a transition into groups, which share the vectors of the fold.

use std::array::from_fn;

use super::graph::{Graph, Source};
use super::lift;
use super::simd::{QUAD, Simd};
use super::spreads::ALONG_Z;
use crate::wasm::abi::slot;
use crate::wasm::lane::is_power_of_two;
use crate::{Fold, Model};

/// Up to four fields of one kind.
pub(super) struct Group {
    pub kind: Kind,
    pub fields: Vec<usize>,
    /// The lanes that a cell takes: 1, 2 or 4.
    pub lanes: usize,
    /// For each field: a sum's quantum, -1 for a `Min`, and otherwise 1.
    pub units: [f64; QUAD],
    /// The word of a [record](super::spreads) that has the first field's value.
    pub first_value: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    /// Sums whose quanta are powers of two. Their values are scaled to quanta before the fold.
    Sum,
    /// Sums that share any other quantum, by which each transition is divided.
    DividedSum,
    /// `Max` fields, and `Min` fields whose values are negated.
    Extreme,
    /// Sums with no quantum.
    Exact,
}

impl Kind {
    pub const ALL: [Kind; 4] = [Kind::Sum, Kind::DividedSum, Kind::Extreme, Kind::Exact];

    /// The kind of a fold, and its unit.
    fn of(fold: Fold) -> (Kind, f64) {
        match fold {
            Fold::Sum(quantum) if is_power_of_two(quantum) => (Kind::Sum, quantum),
            Fold::Sum(quantum) => (Kind::DividedSum, quantum),
            Fold::Exact => (Kind::Exact, 1.0),
            Fold::Min => (Kind::Extreme, -1.0),
            Fold::Max => (Kind::Extreme, 1.0),
            Fold::Ordered => unreachable!("an ordered model has no plan"),
        }
    }

    pub fn has_quantum(self) -> bool {
        matches!(self, Kind::Sum | Kind::DividedSum)
    }
}

impl Group {
    /// The segments that it has in a row of the ring.
    #[inline(always)]
    pub fn segments(&self) -> usize {
        if self.kind == Kind::Exact { 2 } else { 1 }
    }

    /// The quantum of a [`Kind::DividedSum`], and its inverse.
    #[inline(always)]
    pub fn quantum<const N: usize, S: Simd<N>>(&self, s: S) -> [S::Vector; 2] {
        [s.splat(self.units[0]), s.splat(self.units[0].recip())]
    }
}

/// Whether a spread has a value for a field. The compiler fills in the fields that are left out.
pub(super) fn emits_to(model: &Model, graph: &Graph, spread: &lift::Spread, field: usize) -> bool {
    graph.bits(spread.values[field]) != Some(lift::neutral_bits(model.transition[field].fold))
}

/// Returns the groups, and how many of them vary. Those come first. A field that depends on neither
/// the state nor the iteration goes into a fixed group, unless a varying one has a free lane for it.
pub(super) fn group_fields(
    model: &Model,
    trigger: &lift::Trigger,
    [depth, height, _]: [usize; 3],
) -> (Vec<Group>, usize) {
    let (kind, graph) = (|field: usize| Kind::of(model.transition[field].fold), &trigger.graph);
    let changing = graph.depending_on(|source| {
        matches!(
            source,
            Source::Interpolated(_)
                | Source::Slot(slot::ITERATION | slot::SUBSTEP | slot::STATISTICS..)
        )
    });
    let varies = |&field: &usize| {
        let spreads = trigger.spreads.iter().filter(|it| emits_to(model, graph, it, field));
        let mut used =
            spreads.flat_map(|it| it.weights.iter().flatten().chain([&it.values[field]]));
        used.any(|id| changing[id.0 as usize])
    };
    let are_alike =
        |a, b| kind(a) == kind(b) || kind(a).0 == kind(b).0 && kind(a).0 != Kind::DividedSum;
    let (varying, fixed): (Vec<_>, Vec<_>) = (0..model.transition.len()).partition(varies);
    let mut lists: Vec<Vec<usize>> = Vec::new();
    for field in varying.into_iter().chain(fixed) {
        let has_room = |list: &Vec<usize>| match varies(&list[0]) == varies(&field) {
            true => list.len() < QUAD,
            false => !list.len().is_power_of_two(),
        };
        match lists.iter_mut().rfind(|list| are_alike(list[0], field)).filter(|it| has_room(it)) {
            Some(list) => list.push(field),
            None => lists.push(vec![field]),
        }
    }

    let (count, mut end) = (lists.partition_point(|it| varies(&it[0])), ALONG_Z + depth + height);
    let group = |fields: Vec<usize>| {
        let lanes = fields.len().next_power_of_two();
        let units = from_fn(|n| fields.get(n).map_or(1.0, |&field| kind(field).1));
        end += lanes;
        Group { kind: kind(fields[0]).0, lanes, units, first_value: end - lanes, fields }
    };
    (lists.into_iter().map(group).collect(), count)
}
