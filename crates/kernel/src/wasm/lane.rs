//! A *lane* is the total of one field of one cell, as an i64. Zero means that nothing has arrived.
//!
//! A sum's lane counts quanta. A `Max`'s lane holds the [`rank`] of its greatest value, and a
//! `Min`'s lane that of its greatest negated value.

/// Adding this constant rounds a number below [`SMALL`] to an integer, ties to even, and leaves the
/// integer in the low bits. Unlike a conversion, the addition vectorises on every processor.
pub(super) const ROUNDER: f64 = (3_u64 << 51) as f64;
pub(super) const SMALL: f64 = (1_u64 << 51) as f64;

/// The lanes in a cache line, and in the widest vector.
pub(super) const LINE_LANES: usize = 8;

/// The integer nearest to `value`, whose magnitude must be below [`SMALL`].
#[inline(always)]
pub(super) fn round_small(value: f64) -> i64 {
    (value + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
}

/// The integer nearest to `value`, if `value` is finite and fits.
#[inline(always)]
pub(super) fn round(value: f64) -> Option<i64> {
    if value.abs() < SMALL {
        return Some(round_small(value));
    }
    (value.abs() < i64::MAX as f64).then(|| value.round_ties_even() as i64)
}

/// Adds up to 2,048 floats to a count of quanta, unless one does not fit an i64.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub(super) fn add_rounded(count: &mut i128, quantum: f64, values: &[u64]) -> Option<()> {
    let mut quanta = values.iter().map(|&bits| f64::from_bits(bits) / quantum);
    let add = |(sum, are_small): (i64, bool), it: f64| {
        (sum.wrapping_add(round_small(it)), are_small & (it.abs() < SMALL))
    };
    *count += match quanta.clone().fold((0, true), add) {
        (sum, true) => sum.into(),
        _ => quanta.try_fold(0, |sum, it| Some(sum + i128::from(round(it)?)))?,
    };
    Some(())
}

/// If so, multiplying by the inverse gives the same bits as dividing by the quantum.
pub(super) fn is_power_of_two(quantum: f64) -> bool {
    quantum.to_bits() << 12 == 0
}

/// Read as unsigned, the rank is above zero and increases with `value`. It orders -0.0 below 0.0,
/// so the order of arrival cannot decide between them.
#[inline(always)]
pub(super) fn rank(value: f64) -> i64 {
    let bits = value.to_bits() as i64;
    bits ^ (bits >> 63 | i64::MIN)
}

/// The inverse of [`rank`], and minus infinity for an empty lane.
#[inline(always)]
pub(super) fn unrank(rank: i64) -> f64 {
    match rank {
        0 => f64::NEG_INFINITY,
        ..0 => f64::from_bits((rank & i64::MAX) as u64),
        _ => f64::from_bits(!rank as u64),
    }
}
