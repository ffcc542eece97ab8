//! Eigenvalues and eigenvectors of a symmetric matrix, by way of its tridiagonal form.

use super::{Matrix, WIDTH, add_multiple, copy_lower_triangle_to_upper, vectors};

/// In a matrix whose largest value is about 1, a smaller coupling counts as zero.
const NEGLIGIBLE: f64 = 1e-30;
/// An eigenvalue usually takes two sweeps.
const MAX_SWEEPS: usize = 60;

/// Makes `a` symmetric, and divides it by the scale that it returns. `None` if it is not finite.
#[inline(always)]
pub(super) fn normalise(a: &mut Matrix, m: usize) -> Option<f64> {
    copy_lower_triangle_to_upper(a, m);
    a.values.iter().fold(true, |all, value| all & value.is_finite()).then_some(())?;
    // Scaling by a power of two is exact, and keeps the squares from overflowing.
    let largest = a.values.iter().fold(0, |most, value| most.max(value.abs().to_bits()));
    let scale = f64::from_bits((largest >> 52).clamp(1, 2045) << 52);
    a.values.iter_mut().for_each(|value| *value *= scale.recip());
    Some(scale)
}

/// Householder's reduction to tridiagonal form, then the implicit QL method. Each eigenvector's
/// largest component is made positive.
#[inline(always)]
pub(super) fn eigh(a: &mut Matrix, basis: &mut Matrix, out: &mut Matrix, m: usize) -> Option<()> {
    let scale = normalise(a, m)?;
    basis.reset(m, m);
    (0..m).for_each(|row| basis.row_mut(row)[row] = 1.0);
    let (mut values, mut couplings, _) = tridiagonalise(a, basis, m, NEGLIGIBLE);
    for first in 0..m {
        converge(&mut values[first..], &mut couplings[first..], basis, first)?;
    }
    let mut order = Vec::from_iter(0..m);
    order.sort_by(|&a, &b| values[a].total_cmp(&values[b]));
    out.reset(m + 1, m);
    for (column, index) in order.into_iter().enumerate() {
        let vector = &basis.row(index)[..m];
        let peak = vector.iter().fold(0.0, |it: f64, &v| if v.abs() > it.abs() { v } else { it });
        for (row, value) in vector.iter().enumerate() {
            out.row_mut(row)[column] = peak.signum() * value;
        }
        out.row_mut(m)[column] = values[index] * scale;
    }
    Some(())
}

/// Reflects `a` until it is tridiagonal, and reflects `rows` alike. Returns the diagonal, the couplings
/// beside it, and the factor of each reflection, whose vector is left above the diagonal of `a`.
#[inline(always)]
pub(super) fn tridiagonalise(
    a: &mut Matrix,
    rows: &mut Matrix,
    m: usize,
    negligible: f64,
) -> (Vec<f64>, Vec<f64>, Vec<f64>) {
    let (mut inverses, mut sums) = (vec![0.0; m], vec![0.0; rows.stride]);
    let (mut u, mut p, mut couplings) = (vec![0.0; a.stride], vec![0.0; a.stride], vec![0.0; m]);
    for k in 0..m.saturating_sub(1) {
        let rest: f64 = a.row(k)[k + 2..].iter().map(|value| value * value).sum();
        couplings[k] = a.row(k)[k + 1];
        if rest < negligible * negligible {
            continue;
        }
        u.copy_from_slice(a.row(k));
        zero_through(&mut u, k);
        // The reflection is I - u u' / half.
        let squares = u[k + 1] * u[k + 1] + rest;
        couplings[k] = -squares.sqrt().copysign(u[k + 1]);
        let (inverse, start) = (1.0 / (squares - couplings[k] * u[k + 1]), k / WIDTH * WIDTH);
        u[k + 1] -= couplings[k];

        let stride = a.stride / WIDTH;
        let (rest, columns) =
            (&mut a.values.as_chunks_mut().0[(k + 1) * stride..], start / WIDTH..stride);
        in_parts!(columns.clone(), combine((rest, stride), (&u[k + 1..], inverse), &mut p));
        zero_through(&mut p, k);
        let along: f64 = (k + 1..m).map(|r| u[r] * p[r]).sum();
        add_multiple(&mut p, -0.5 * along * inverse, &u);
        in_parts!(columns, subtract_both((rest, stride), [&u, &p], k + 1));
        reflect(rows, (&u, inverse), k + 1, &mut sums);
        a.row_mut(k)[k + 1] = u[k + 1];
        inverses[k] = inverse;
    }
    ((0..m).map(|k| a.row(k)[k]).collect(), couplings, inverses)
}

/// `row[..=last].fill(0.0)`. It stores whole vectors, so the loads that follow need not wait.
#[inline(always)]
fn zero_through(row: &mut [f64], last: usize) {
    for (number, vector) in row.as_chunks_mut::<WIDTH>().0.iter_mut().enumerate() {
        let old = *vector;
        *vector = lanes!(|n| if number * WIDTH + n > last { old[n] } else { 0.0 });
    }
}

/// Multiplies `matrix` by `I - inverse u u'`, where `u` counts as zero before `first`.
#[inline(always)]
pub(super) fn reflect(
    matrix: &mut Matrix,
    (u, inverse): (&[f64], f64),
    first: usize,
    sums: &mut [f64],
) {
    let (stride, u) = (matrix.stride / WIDTH, &u[first..]);
    let rest = &mut matrix.values.as_chunks_mut().0[first * stride..];
    in_parts!(0..stride, combine((rest, stride), (u, inverse), sums));
    in_parts!(0..stride, subtract((rest, stride), u, sums));
}

/// Some rows, and the number of vectors in each.
type Rows<'a> = (&'a mut [[f64; WIDTH]], usize);

/// Adds up the rows, each times its `u * factor`.
#[inline(always)]
fn combine<const VECTORS: usize>(
    (rows, stride): Rows<'_>,
    (u, factor): (&[f64], f64),
    out: &mut [f64],
    first: usize,
) {
    let mut sums = [[0.0; WIDTH]; VECTORS];
    for (row, u) in rows.chunks_exact(stride).zip(u) {
        let (row, weight) = (&row[first..][..VECTORS], u * factor);
        for v in 0..VECTORS {
            sums[v] = lanes!(|n| sums[v][n] + weight * row[v][n]);
        }
    }
    out.as_chunks_mut().0[first..][..VECTORS].copy_from_slice(&sums);
}

/// Subtracts `u p'`.
#[inline(always)]
fn subtract<const VECTORS: usize>((rows, stride): Rows<'_>, u: &[f64], p: &[f64], first: usize) {
    let ps = vectors(p)[first..].as_chunks::<VECTORS>().0[0];
    for (row, u) in rows.chunks_exact_mut(stride).zip(u) {
        let row = &mut row[first..][..VECTORS];
        for v in 0..VECTORS {
            let old = row[v];
            row[v] = lanes!(|n| old[n] - u * ps[v][n]);
        }
    }
}

/// Subtracts `u p' + p u'`, from the rows that begin with number `top`.
#[inline(always)]
fn subtract_both<const VECTORS: usize>(
    (rows, stride): Rows<'_>,
    [u, p]: [&[f64]; 2],
    top: usize,
    first: usize,
) {
    let us = vectors(u)[first..].as_chunks::<VECTORS>().0[0];
    let ps = vectors(p)[first..].as_chunks::<VECTORS>().0[0];
    for (row, (u, p)) in rows.chunks_exact_mut(stride).zip(u[top..].iter().zip(&p[top..])) {
        let row = &mut row[first..][..VECTORS];
        for v in 0..VECTORS {
            let old = row[v];
            row[v] = lanes!(|n| old[n] - (u * ps[v][n] + p * us[v][n]));
        }
    }
}

/// Sweeps until `d[0]` is an eigenvalue of the tridiagonal matrix with diagonal `d` and couplings
/// `e`, which starts at row `first` of `basis`.
#[inline(always)]
fn converge(d: &mut [f64], e: &mut [f64], basis: &mut Matrix, first: usize) -> Option<()> {
    for _ in 0..MAX_SWEEPS {
        let bound = |n: usize| 0.5 * f64::EPSILON * (d[n].abs() + d[n + 1].abs()) + NEGLIGIBLE;
        let end = (0..d.len() - 1).find(|&n| e[n].abs() <= bound(n)).unwrap_or(d.len() - 1);
        if end == 0 {
            return Some(());
        }
        // Wilkinson's shift.
        let ratio = (d[1] - d[0]) / (2.0 * e[0]);
        let mut g = d[end] - d[0] + e[0] / (ratio + (ratio * ratio + 1.0).sqrt().copysign(ratio));
        let (mut sine, mut cosine, mut moved) = (1.0, 1.0, 0.0);
        for n in (0..end).rev() {
            let (f, b) = (sine * e[n], cosine * e[n]);
            let squares = f * f + g * g;
            let length = if squares > 1e-280 { squares.sqrt() } else { libm::hypot(f, g) };
            (sine, cosine) = if length == 0.0 { (0.0, 1.0) } else { (f / length, g / length) };
            (e[n + 1], g) = (length, d[n + 1] - moved);
            let r = (d[n] - g) * sine + 2.0 * cosine * b;
            moved = sine * r;
            (d[n + 1], g) = (g + moved, cosine * r - b);
            let [upper, lower] = basis.rows_mut([first + n, first + n + 1]);
            let [upper, lower] = [upper, lower].map(|row| row.as_chunks_mut::<WIDTH>().0);
            for (upper, lower) in upper.iter_mut().zip(lower) {
                let (x, y) = (*upper, *lower);
                *upper = lanes!(|n| cosine * x[n] - sine * y[n]);
                *lower = lanes!(|n| sine * x[n] + cosine * y[n]);
            }
        }
        (d[0], e[0], e[end]) = (d[0] - moved, g, 0.0);
    }
    None
}
