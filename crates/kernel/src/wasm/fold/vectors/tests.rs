//! Each form that this processor has is held to plain arithmetic, lane by lane.

use std::array::from_fn;
use std::ops::Range;

use proptest::prelude::*;

use super::{Avx2, Avx512, Divisor, Index, Portable, SMALL, Vectors};

fn check<const N: usize>(
    v: impl Vectors<N>,
    table: &[f64],
    places: [usize; 8],
    kept: Range<usize>,
) {
    let words = Vec::from_iter(table.iter().map(|value| value.to_le_bytes()));
    let value = |place: usize| table.get(place).copied().unwrap_or(0.0);
    let half = |place: usize| (value(place) * 0.5).round_ties_even() as i64;
    let indices: [Index; N] = from_fn(|n| Index::new(places[n]));

    let mut lanes = [i64::MAX; N];
    v.accumulate(&mut lanes, v.multiply(v.pick(v.table(&words), &indices), v.splat(0.5)));
    assert_eq!(lanes, from_fn(|n| i64::MAX.wrapping_add(half(places[n]))));

    let mask = v.mask(&indices, Index::new(kept.start)..Index::new(kept.end));
    let is_kept = |n: usize| kept.contains(&places[n]);
    let row = from_fn(|n| if is_kept(n) { value(n) } else { f64::NAN }.to_le_bytes());
    let (mut lanes, products) = ([0; N], v.multiply_where(mask, &row, v.load(&[0.5; N])));
    v.accumulate(&mut lanes, products);
    assert_eq!(lanes, from_fn(|n| if is_kept(n) { half(n) } else { 0 }));
    let squares: f64 = (0..N).filter(|&n| is_kept(n)).map(|n| (value(n) * 0.5).powi(2)).sum();
    let total = v.total([v.splat(0.0), v.add_squares(v.splat(0.0), products)]);
    assert!((total - squares).abs() <= squares * 1e-12);

    let largest = table.iter().fold(0.0, |most: f64, value| most.max(value.abs()));
    let most = v.larger_in(v.larger_in(v.splat(1e-90), v.table(&[])), v.table(&words));
    assert_eq!(v.are_small(v.splat(2.0 * largest)), 2.0 * largest < SMALL);
    let bound = v.largest(most);
    assert!(largest <= bound && bound <= largest * 1.001 + 1e-89);
    for spoiler in [f64::NAN, -f64::NAN, f64::NEG_INFINITY] {
        let mut spoiled = [[0; 8]; 8];
        spoiled[places[0]] = spoiler.to_le_bytes();
        assert!(!v.largest(v.larger_in(most, v.table(&spoiled))).is_finite());
        assert!(!v.are_small(v.splat(spoiler)));
    }
}

fn quotient<const N: usize>(v: impl Vectors<N>, value: f64, quantum: f64) -> f64 {
    let mut words = [[0; 8]; N];
    v.store(&mut words, v.divide(v.splat(value), Divisor::new(quantum)));
    f64::from_le_bytes(words[N - 1])
}

proptest! {
    #[test]
    fn dividing_by_a_prepared_quantum_rounds_correctly_near_every_tie(
        quantum in prop_oneof![1e-100..1e-99, 0.5..1.0, 1e99..1e100, Just(0.1), Just(1_f64.next_down())],
        quanta in 0..1_i64 << 51,
    ) {
        for shift in 0..52 {
            let tie: f64 = ((quanta >> shift) as f64 + 0.5) * quantum;
            for value in [tie.next_down(), tie, tie.next_up(), -tie] {
                let expected = value / quantum;
                Avx2::detect().inspect(|&v| assert_eq!(quotient(v, value, quantum), expected));
                Avx512::detect().inspect(|&v| assert_eq!(quotient(v, value, quantum), expected));
            }
        }
    }

    #[test]
    fn every_form_does_plain_arithmetic(
        halves in prop::collection::vec((1 - (1_i64 << 52))..(1 << 52) - 1, 0..=8),
        shift in 0..52,
        places in prop::array::uniform8(0..8_usize),
        (start, end) in (0..4_usize, 4..8_usize),
    ) {
        let table = Vec::from_iter(halves.iter().map(|n| (n >> shift) as f64));
        check(Portable, &table, places, start..end);
        Avx2::detect().inspect(|&v| check(v, &table, places, start..end));
        Avx512::detect().inspect(|&v| check(v, &table, places, start..end));
    }
}
