//! Solves `sqrt(a) @ x = b` for a positive definite `a`, with no eigenvectors.
//!
//! The inverse square root is an integral of `1 / (a + t²)` over `t`. With `t` an elliptic function,
//! the midpoint rule is exact to rounding after a few dozen nodes (Hale, Higham and Trefethen, 2008).
//! Once `a` is tridiagonal each node is a short solve, and the nodes fill the lanes of a vector.

use std::array::from_fn;
use std::f64::consts::{FRAC_PI_2, PI};
use std::sync::LazyLock;

use super::eigen::{normalise, reflect, tridiagonalise};
use super::{Matrix, WIDTH};

type Lanes = [f64; WIDTH];

/// Couplings below this are errors of earlier reflections. So a multiple of the identity plus a
/// matrix of low rank takes only about as many reflections as that rank.
const ROUNDING: f64 = 8.0 * f64::EPSILON;
/// The greatest condition number is 4 to this power.
const MAX_POWER: usize = 3 * WIDTH;

/// Shifts and weights, with which `1 / sqrt(x)` is the sum of `weight / (x + shift)`. Rule `n` holds
/// from `4^-(n + 1)` to 1.
static RULES: LazyLock<[Vec<[Lanes; 2]>; MAX_POWER]> = LazyLock::new(|| from_fn(|n| rule(n + 1)));

fn rule(power: usize) -> Vec<[Lanes; 2]> {
    let root = (1_u64 << power) as f64;
    // The error is about 4 exp(-2 π² count / (log(condition) + 3)).
    let count = ((2.0 * libm::log(root) + 3.0) * 18.5 / (PI * PI)).ceil() as usize;
    let count = count.next_multiple_of(WIDTH);
    // The arithmetic-geometric mean gives the period, and Landen's descent the amplitude.
    let (mut mean, mut geometric, mut ratios) = (1.0_f64, root.recip(), Vec::new());
    while mean - geometric > 2.0 * f64::EPSILON * mean {
        ratios.push((mean - geometric) / (mean + geometric));
        (mean, geometric) = ((mean + geometric) / 2.0, (mean * geometric).sqrt());
    }
    let node = |number: usize| {
        // The upper nodes mirror the lower ones, whose tangents are accurate.
        let lower = number.min(count - 1 - number);
        let last = FRAC_PI_2 * (lower as f64 + 0.5) / count as f64 * (1_u64 << ratios.len()) as f64;
        let descend =
            |angle: f64, ratio: &f64| (angle + libm::asin(ratio * libm::sin(angle))) / 2.0;
        let tangent = libm::tan(ratios.iter().rev().fold(last, descend));
        let t = if lower == number { tangent / root } else { tangent.recip() };
        let slope = ((t * t + 1.0) * (t * t + (root * root).recip())).sqrt();
        [t * t, slope / (mean * count as f64)]
    };
    let lanes = |first: usize| from_fn(|part| from_fn(|lane| node(first + lane)[part]));
    (0..count).step_by(WIDTH).map(lanes).collect()
}

/// `x` starts as the `n` right-hand sides. `work` is only working memory.
#[inline(always)]
pub(super) fn solve_root(
    a: &mut Matrix,
    work: &mut Matrix,
    x: &mut Matrix,
    [m, n]: [usize; 2],
) -> Option<()> {
    let scale = normalise(a, m)?;
    let (mut diagonal, mut couplings, inverses) = tridiagonalise(a, x, m, ROUNDING);
    let before = |row: usize| row.checked_sub(1).map_or(0.0, |row| couplings[row].abs());
    let bounds = (0..m).map(|row| diagonal[row] + couplings[row].abs() + before(row));
    let greatest = bounds.fold(f64::MIN_POSITIVE, f64::max);
    diagonal.iter_mut().chain(&mut couplings).for_each(|value| *value /= greatest);

    work.reset(m * (2 * n + 1), WIDTH);
    let (pivots, rest) = work.values.as_chunks_mut().0.split_at_mut(m);
    let (solved, sums) = rest.split_at_mut(m * n);
    // The least eigenvalue is above a shift that leaves every pivot positive.
    let power = (0..MAX_POWER).step_by(WIDTH).find_map(|first| {
        let shifts = from_fn(|lane| -((4_u64 << (2 * (first + lane))) as f64).recip());
        factorise(&diagonal, &couplings, shifts, pivots);
        let is_definite = |&lane: &usize| pivots.iter().all(|it| it[lane] > 0.0);
        (0..WIDTH).find(is_definite).map(|lane| first + lane)
    })?;
    for &[shifts, weights] in &RULES[power] {
        factorise(&diagonal, &couplings, shifts, pivots);
        for row in 0..m {
            let (earlier, coupling) = row.checked_sub(1).map_or((0, 0.0), |it| (it, couplings[it]));
            let (pivot, sides) = (pivots[row], &x.row(row)[..n]);
            for (column, side) in sides.iter().enumerate() {
                let known = solved[earlier * n + column];
                solved[row * n + column] = lanes!(|l| (side - coupling * known[l]) * pivot[l]);
            }
        }
        for row in (0..m).rev() {
            // The last row's coupling is zero.
            let (later, factor) =
                ((row + 1).min(m - 1), lanes!(|l| pivots[row][l] * couplings[row]));
            for column in 0..n {
                let (at, known) = (row * n + column, solved[later * n + column]);
                let (own, sum) = (solved[at], sums[at]);
                let value: Lanes = lanes!(|l| own[l] - factor[l] * known[l]);
                (solved[at], sums[at]) = (value, lanes!(|l| sum[l] + weights[l] * value[l]));
            }
        }
    }
    let factor = (scale.sqrt() * greatest.sqrt()).recip();
    for row in 0..m {
        for (value, it) in x.row_mut(row).iter_mut().zip(&sums[row * n..][..n]) {
            *value = factor
                * (((it[0] + it[4]) + (it[2] + it[6])) + ((it[1] + it[5]) + (it[3] + it[7])));
        }
    }
    let mut along = vec![0.0; x.stride];
    for k in (0..m).rev().filter(|&k| inverses[k] != 0.0) {
        reflect(x, (a.row(k), inverses[k]), k + 1, &mut along);
    }
    Some(())
}

/// Gives the reciprocal of each pivot of a tridiagonal matrix, with each lane's shift on its diagonal.
#[inline(always)]
fn factorise(diagonal: &[f64], couplings: &[f64], shifts: Lanes, pivots: &mut [Lanes]) {
    let mut removed = [0.0; WIDTH];
    for ((pivot, value), coupling) in pivots.iter_mut().zip(diagonal).zip(couplings) {
        *pivot = lanes!(|l| (value + shifts[l] - removed[l]).recip());
        removed = lanes!(|l| coupling * coupling * pivot[l]);
    }
}
