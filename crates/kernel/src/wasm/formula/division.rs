//! Lets the totals of a weighted mean share one division.
//!
//! A vector division takes as long as 8 to 16 multiplications. Given `1 / b`, a multiplication and two
//! fused multiply-adds give the correctly rounded `a / b`, unless a step overflows or underflows. See
//! [`Simd::divide`](super::simd::Simd::divide).
//!
//! No step can if both `a` and `b` are [moderate](MAX_EXPONENT). A total is if its quantum is, or is
//! zero. The assembled code tests `b`, and leaves any other divisor to the interpreter, which divides.

use std::collections::BTreeMap;

use super::graph::{Graph, Id, Node};
use super::operation::Operation;

/// A *moderate* number lies between the inverse of this power of two, and that power.
pub(super) const MAX_EXPONENT: u64 = 256;

/// With fewer quotients, the other work of a cell hides the divisions.
const MIN_QUOTIENTS: usize = 3;

/// Marks the divisions that are to use an inverse. `totals` has the node and the quantum of each
/// rounded sum.
pub(super) fn share_divisions(graph: &mut Graph, totals: &[(Id, f64)]) {
    let is_moderate = |&(_, quantum): &(Id, f64)| quantum.log2().abs() < MAX_EXPONENT as f64 / 2.0;
    let totals = Vec::from_iter(totals.iter().copied().filter(is_moderate).map(|it| it.0));
    let mut quotients = BTreeMap::<Id, Vec<Id>>::new();
    for id in (0..graph.len() as u32).map(Id) {
        if let Node::Apply(Operation::Divide, [a, b, _]) = graph.node(id)
            && is_damped(graph, b)
            && totals.contains(&a)
        {
            quotients.entry(b).or_default().push(id);
        }
    }
    for id in quotients.into_values().filter(|it| it.len() >= MIN_QUOTIENTS).flatten() {
        graph.replace_operation(id, Operation::DivideByInverse);
    }
}

/// Whether a divisor has a moderate constant added. Any other is often zero, in the cells that no
/// observation reaches, and each of those would need the interpreter.
fn is_damped(graph: &Graph, divisor: Id) -> bool {
    let is_moderate = |bits| f64::from_bits(bits).abs().log2().abs() < MAX_EXPONENT as f64;
    matches!(graph.node(divisor), Node::Apply(Operation::Add, [a, b, _])
        if graph.bits(a).or(graph.bits(b)).is_some_and(is_moderate))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stratus_grid::Dtype;

    use super::super::graph::Source;
    use super::super::program::Program;
    use super::super::rows::Access;
    use super::super::simd::{self, Instructions, with_simd};
    use super::*;

    const QUANTUM: f64 = 1.0 / (1 << 24) as f64;
    const DAMPING: f64 = 0.1;

    /// Four totals, each divided by the sum of a fifth input and `damping`.
    fn means(damping: f64, quantum: f64) -> (Graph, [Id; 4]) {
        let mut graph = Graph::new([].into());
        let [totals @ .., weight] =
            [0, 1, 2, 3, 4].map(|n| graph.add(Node::Input(Source::Total(n))));
        let divisor = graph.with_constant(Operation::Add, weight, damping.to_bits());
        let quotients = totals.map(|total| graph.binary(Operation::Divide, total, divisor));
        share_divisions(&mut graph, &totals.map(|total| (total, quantum)));
        (graph, quotients)
    }

    #[test]
    fn only_moderate_totals_and_damped_divisors_share_a_division() {
        let is_shared = |(graph, quotients): (Graph, [Id; 4])| {
            matches!(graph.node(quotients[0]), Node::Apply(Operation::DivideByInverse, _))
        };
        assert!(is_shared(means(DAMPING, QUANTUM)));
        assert!(!is_shared(means(0.0, QUANTUM)) && !is_shared(means(1e-300, QUANTUM)));
        assert!(!is_shared(means(DAMPING, 1e-300)) && !is_shared(means(DAMPING, 1e200)));
    }

    fn cell() -> impl Strategy<Value = ([f64; 4], f64)> {
        let quanta = prop_oneof![8 => -1_i64 << 50..1 << 50, 1 => -2..3_i64];
        let unusual = [-DAMPING, 1e-320, 1e307, f64::MAX, f64::INFINITY, f64::NAN];
        let weight = prop_oneof![
            100 => -100.0..100.0,
            // The divisors whose inverses are the least accurate.
            50 => (1..1000_u64).prop_map(|n| f64::from_bits(64_f64.to_bits() - n) - DAMPING),
            1 => prop::sample::select(unusual.to_vec()),
        ];
        (prop::array::uniform4(quanta.prop_map(|it| it as f64 * QUANTUM)), weight)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn a_shared_division_has_the_bits_of_separate_ones(cells in prop::collection::vec(cell(), 1..50)) {
            let (graph, quotients) = means(DAMPING, QUANTUM);
            let at = |row, n: usize| Access { row, item_bytes: 32, offset: 8 * n, dtype: Dtype::F8 };
            let input = |source| match source {
                Source::Total(n @ ..4) => at(0, n),
                _ => Access::whole(1, Dtype::F8),
            };
            let results = Vec::from_iter((0..4).map(|n| (quotients[n], at(2, n))));
            let program = Program::for_rows(&graph, input, &results, None, &[]).unwrap();
            let bits = |it: f64| if it.is_nan() { u64::MAX } else { it.to_bits() };
            let expected = cells.iter().flat_map(|(totals, it)| totals.map(|n| bits(n / (it + DAMPING))));
            let (mut totals, mut weights): (Vec<_>, Vec<_>) = cells.iter().copied().unzip();
            for (name, instructions) in Instructions::supported() {
                let mut found = vec![7.0; 4 * cells.len()];
                let rows = [totals.as_mut_ptr().cast(), weights.as_mut_ptr().cast(), found.as_mut_ptr().cast()];
                let columns = &mut program.new_columns();
                // SAFETY: each row has these items.
                unsafe { with_simd!(instructions, |s| program.run_rows(s, columns, &rows, cells.len())) }.unwrap();
                prop_assert!(found.into_iter().map(bits).eq(expected.clone()), "{}", name);
            }
        }
    }
}
