//! Products and decompositions of small matrices, which a module asks the host for.
//!
//! The loops run along rows, and each column's arithmetic is done in a fixed order and never fused.
//! So vectors of any width give the same bits. Matrices are f64 in C order.

/// A vector of these values. `from_fn` is not always inlined, and then loses the wide vectors.
macro_rules! lanes {
    (|$lane:ident| $value:expr) => {{
        let mut vector = [0.0; WIDTH];
        for ($lane, value) in vector.iter_mut().enumerate() {
            *value = $value;
        }
        vector
    }};
}

mod root;

use std::array::from_fn;
use std::ops::Range;

use super::abi::Word;

/// The most rows of a matrix to decompose, and the most multiplications in a product. A call cannot
/// be interrupted, and these keep it under a second.
const MAX_ROWS: usize = 512;
const MAX_PRODUCTS: usize = 1 << 30;
/// `SOLVE_ROOT` needs no eigenvectors, so it takes more rows in that time.
const MAX_ROOT_ROWS: usize = 1024;
/// The most values in a padded matrix, which bounds the working memory.
const MAX_VALUES: usize = 1 << 22;
/// In a matrix whose largest value is about 1, a smaller coupling counts as zero.
const NEGLIGIBLE: f64 = 1e-30;
/// An eigenvalue usually takes two sweeps.
const MAX_SWEEPS: usize = 60;
const WIDTH: usize = 8;

/// What the module's `linear_algebra(out, operation, a, b, m, k, n)` computes.
mod operation {
    /// `out[m, n] = a[m, k] @ b[k, n]`, adding from left to right.
    pub const MULTIPLY: u32 = 0;
    /// `out[m, n]` solves `a[m, m] @ out = b[m, n]`.
    pub const SOLVE: u32 = 1;
    /// `out[m, m]` is the lower Cholesky factor, from the lower triangle of `a[m, m]`.
    pub const CHOLESKY: u32 = 2;
    /// From the lower triangle of `a[m, m]`: `out[m + 1, m]` has the eigenvectors as columns, and
    /// then a row of eigenvalues in ascending order.
    pub const EIGH: u32 = 3;
    /// `out[m, n]` solves `sqrt(a[m, m]) @ out = b[m, n]`, from the lower triangle of `a`.
    pub const SOLVE_ROOT: u32 = 4;
    /// As `MULTIPLY`, but `a` is stored transposed.
    pub const MULTIPLY_TRANSPOSED: u32 = 5;
}

/// What it returns.
mod status {
    pub const DONE: u32 = 0;
    /// The matrix is singular, or is not positive definite, or is not finite.
    pub const NO_SOLUTION: u32 = 1;
    pub const TOO_LARGE: u32 = 2;
}

/// Calls `part::<VECTORS>(.., first)` for up to five of these vectors of a row at a time, which then
/// stay in registers.
macro_rules! in_parts {
    ($vectors:expr, $part:ident($($argument:expr),*)) => {
        let Range { start, end } = $vectors;
        for first in (start..end).step_by(5) {
            match end - first {
                1 => $part::<1>($($argument,)* first),
                2 => $part::<2>($($argument,)* first),
                3 => $part::<3>($($argument,)* first),
                4 => $part::<4>($($argument,)* first),
                _ => $part::<5>($($argument,)* first),
            }
        }
    };
}

/// A matrix whose rows are padded with zeros to whole vectors.
#[derive(Default)]
struct Matrix {
    values: Vec<f64>,
    stride: usize,
}

/// Working memory, which later calls reuse.
#[derive(Default)]
pub(super) struct Workspace {
    a: Matrix,
    b: Matrix,
    out: Matrix,
}

impl Workspace {
    pub fn bytes(&self) -> usize {
        [&self.a, &self.b, &self.out].iter().map(|it| 8 * it.values.capacity()).sum()
    }

    /// About how much it grows in an operation of these lengths, which may be refused.
    pub fn missing_bytes(&self, operation: u32, [m, k, n]: [usize; 3]) -> usize {
        let missing = |(matrix, rows, columns): (&Matrix, usize, usize)| {
            let values = rows.saturating_mul(columns.next_multiple_of(WIDTH)).min(2 * MAX_VALUES);
            8 * values.saturating_sub(matrix.values.capacity())
        };
        [(&self.a, m, k), (&self.b, k, b_columns(operation, n)), (&self.out, m, n)]
            .map(missing)
            .iter()
            .sum()
    }
}

/// The width of the workspace's second matrix, in an operation whose result has `n` columns.
fn b_columns(operation: u32, n: usize) -> usize {
    if operation == operation::SOLVE_ROOT { (2 * n + 1) * WIDTH } else { n }
}

impl Matrix {
    #[inline(always)]
    fn reset(&mut self, rows: usize, columns: usize) {
        self.stride = columns.next_multiple_of(WIDTH).max(WIDTH);
        self.values.clear();
        self.values.reserve_exact(rows * self.stride);
        self.values.resize(rows * self.stride, 0.0);
    }

    #[inline(always)]
    fn load(&mut self, memory: &[u8], address: usize, [rows, columns]: [usize; 2]) -> Option<()> {
        let words = memory.get(address..)?.as_chunks().0.get(..rows * columns)?;
        self.reset(0, columns);
        self.values.reserve_exact(rows * self.stride);
        for (number, run) in words.chunks(self.run(rows, columns)).enumerate() {
            self.values.resize(number * self.stride, 0.0);
            self.values.extend(run.iter().map(|&word| f64::from_le_bytes(word)));
        }
        self.values.resize(rows * self.stride, 0.0);
        Some(())
    }

    #[inline(always)]
    fn store(&self, memory: &mut [u8], address: usize, columns: usize) -> Option<()> {
        let rows = self.values.len() / self.stride;
        let words = memory.get_mut(address..)?.as_chunks_mut().0.get_mut(..rows * columns)?;
        for (number, run) in words.chunks_mut(self.run(rows, columns)).enumerate() {
            for (word, value) in run.iter_mut().zip(&self.values[number * self.stride..]) {
                *word = value.to_le_bytes();
            }
        }
        Some(())
    }

    /// How many values lie between one padding and the next.
    #[inline(always)]
    fn run(&self, rows: usize, columns: usize) -> usize {
        (if columns == self.stride { rows * columns } else { columns }).max(1)
    }

    #[inline(always)]
    fn row(&self, row: usize) -> &[f64] {
        &self.values[row * self.stride..][..self.stride]
    }

    #[inline(always)]
    fn row_mut(&mut self, row: usize) -> &mut [f64] {
        &mut self.values[row * self.stride..][..self.stride]
    }

    /// Two different rows.
    #[inline(always)]
    fn rows_mut(&mut self, rows: [usize; 2]) -> [&mut [f64]; 2] {
        let ranges = rows.map(|row| row * self.stride..(row + 1) * self.stride);
        self.values.get_disjoint_mut(ranges).expect("the rows differ")
    }
}

/// Does one operation on a module's memory, and returns its status. `None` means that the module
/// asked for something impossible.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub(super) fn compute(
    workspace: &mut Workspace,
    memory: &mut [u8],
    operation: u32,
    [a_at, b_at, out_at]: [usize; 3],
    [m, k, n]: [usize; 3],
) -> Option<u32> {
    let Workspace { a, b, out } = workspace;
    let products = [m, k, n].iter().fold(1, |all, &it| it.max(1).saturating_mul(all));
    let values = [m * k, k.saturating_mul(b_columns(operation, n)), m * n]
        .into_iter()
        .chain([m, k].map(|it| it * WIDTH))
        .max()?;
    let is_transposed = operation == operation::MULTIPLY_TRANSPOSED;
    let is_product = is_transposed || operation == operation::MULTIPLY;
    let max_rows = match operation {
        _ if is_product => usize::MAX,
        operation::SOLVE_ROOT => MAX_ROOT_ROWS,
        _ => MAX_ROWS,
    };
    if products > MAX_PRODUCTS || values > MAX_VALUES || m > max_rows {
        return Some(status::TOO_LARGE);
    }
    if !is_product {
        (k == m).then_some(())?;
        a.load(memory, a_at, [m, k])?;
    }
    let (solution, columns) = match operation {
        _ if is_product => {
            b.load(memory, b_at, [k, n])?;
            let a = memory.get(a_at..)?.as_chunks().0.get(..m * k)?;
            multiply(
                (a, if is_transposed { [1, m] } else { [k, 1] }),
                b,
                out,
                [m, n],
                is_transposed && (a_at, m) == (b_at, n),
            );
            (Some(()), n)
        }
        operation::SOLVE => {
            out.load(memory, b_at, [m, n])?;
            (solve(a, out, m), n)
        }
        operation::SOLVE_ROOT => {
            out.load(memory, b_at, [m, n])?;
            (root::solve_root(a, b, out, [m, n]), n)
        }
        operation::CHOLESKY => (cholesky(a, out, m), m),
        operation::EIGH => (eigh(a, b, out, m), m),
        _ => return None,
    };
    let Some(()) = solution else { return Some(status::NO_SOLUTION) };
    out.store(memory, out_at, columns).map(|()| status::DONE)
}

/// `target += factor * source`, on rows of whole vectors.
#[inline(always)]
fn add_multiple(target: &mut [f64], factor: f64, source: &[f64]) {
    for (target, source) in target.as_chunks_mut::<WIDTH>().0.iter_mut().zip(vectors(source)) {
        *target = lanes!(|n| target[n] + factor * source[n]);
    }
}

#[inline(always)]
fn vectors(row: &[f64]) -> &[[f64; WIDTH]] {
    row.as_chunks().0
}

/// A matrix in a module's memory, and the words from one of its rows, and columns, to the next.
type Strided<'a> = (&'a [Word], [usize; 2]);

/// Works on four rows at a time. Of a symmetric product, it computes about half.
#[inline(always)]
fn multiply(a: Strided<'_>, b: &Matrix, out: &mut Matrix, [m, n]: [usize; 2], is_symmetric: bool) {
    out.reset(m, n);
    for first in (0..m).step_by(4) {
        let (rows, start) =
            (from_fn(|r| (first + r).min(m - 1)), if is_symmetric { first } else { 0 });
        in_parts!(start / WIDTH..n.div_ceil(WIDTH), multiply_part(a, b, out, rows));
    }
    for row in (0..m).filter(|_| is_symmetric) {
        let (above, own) = out.values.split_at_mut(row * out.stride);
        for (source, value) in above.chunks_exact(out.stride).zip(&mut own[..row / WIDTH * WIDTH]) {
            *value = source[row];
        }
    }
}

#[inline(always)]
fn multiply_part<const VECTORS: usize>(
    (a, [down, across]): Strided<'_>,
    b: &Matrix,
    out: &mut Matrix,
    rows: [usize; 4],
    column: usize,
) {
    let mut sums = [[[0.0; WIDTH]; VECTORS]; 4];
    for (index, row) in b.values.chunks_exact(b.stride).enumerate() {
        let sources = &vectors(row)[column..][..VECTORS];
        for r in 0..4 {
            let factor = f64::from_le_bytes(a[rows[r] * down + index * across]);
            for v in 0..VECTORS {
                sums[r][v] = lanes!(|n| sums[r][v][n] + factor * sources[v][n]);
            }
        }
    }
    for r in 0..4 {
        out.row_mut(rows[r]).as_chunks_mut().0[column..][..VECTORS].copy_from_slice(&sums[r]);
    }
}

/// Gaussian elimination with partial pivoting. `x` starts as the right-hand sides.
#[inline(always)]
fn solve(a: &mut Matrix, x: &mut Matrix, m: usize) -> Option<()> {
    for k in 0..m {
        let size = |row: usize| a.row(row)[k].abs();
        let pivot = (k..m).fold(k, |best, row| if size(row) > size(best) { row } else { best });
        (size(pivot) != 0.0).then_some(())?;
        for matrix in [&mut *a, &mut *x].into_iter().filter(|_| pivot != k) {
            let [first, second] = matrix.rows_mut([k, pivot]);
            first.swap_with_slice(second);
        }
        for row in k + 1..m {
            let ([source, target], [known, unknown]) = (a.rows_mut([k, row]), x.rows_mut([k, row]));
            let (factor, start) = (-(target[k] / source[k]), k / WIDTH * WIDTH);
            add_multiple(&mut target[start..], factor, &source[start..]);
            add_multiple(unknown, factor, known);
        }
    }
    for k in (0..m).rev() {
        let diagonal = a.row(k)[k];
        x.row_mut(k).iter_mut().for_each(|value| *value /= diagonal);
        for row in 0..k {
            let [known, unknown] = x.rows_mut([k, row]);
            add_multiple(unknown, -a.row(row)[k], known);
        }
    }
    Some(())
}

#[inline(always)]
fn copy_lower_triangle_to_upper(a: &mut Matrix, m: usize) {
    for row in 0..m {
        let (above, own) = a.values.split_at_mut(row * a.stride);
        for (target, &value) in above.chunks_exact_mut(a.stride).zip(&own[..row]) {
            target[row] = value;
        }
    }
}

/// Computes the transposed factor in `a`, a row at a time.
#[inline(always)]
fn cholesky(a: &mut Matrix, out: &mut Matrix, m: usize) -> Option<()> {
    copy_lower_triangle_to_upper(a, m);
    out.reset(m, m);
    for k in 0..m {
        let diagonal = Some(a.row(k)[k]).filter(|&it| it > 0.0)?.sqrt();
        a.row_mut(k).iter_mut().for_each(|value| *value /= diagonal);
        out.row_mut(k)[k] = diagonal;
        for row in k + 1..m {
            let ([source, target], start) = (a.rows_mut([k, row]), row / WIDTH * WIDTH);
            add_multiple(&mut target[start..], -source[row], &source[start..]);
            out.row_mut(row)[k] = source[row];
        }
    }
    Some(())
}

/// Makes `a` symmetric, and divides it by the scale that it returns. `None` if it is not finite.
#[inline(always)]
fn normalise(a: &mut Matrix, m: usize) -> Option<f64> {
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
fn eigh(a: &mut Matrix, basis: &mut Matrix, out: &mut Matrix, m: usize) -> Option<()> {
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
fn tridiagonalise(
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
fn reflect(matrix: &mut Matrix, (u, inverse): (&[f64], f64), first: usize, sums: &mut [f64]) {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// `make test-arm` runs this on another processor.
    #[test]
    fn every_processor_gives_the_same_bits() {
        let m = 21;
        let value =
            |n: usize| 1.0 / (1 + (n / m).abs_diff(n % m)) as f64 + (n % m * (n / m)) as f64;
        let mut memory = Vec::from_iter((0..m * m).flat_map(|n| value(n).to_le_bytes()));
        let (out, mut hash) = (memory.len(), 0_u64);
        memory.resize(3 * out, 0);
        for operation in operation::MULTIPLY..=operation::EIGH {
            let status = compute(&mut <_>::default(), &mut memory, operation, [0, 0, out], [m; 3]);
            assert_eq!(status, Some(status::DONE));
            let words = memory.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
            hash = words.fold(hash, |hash, word| (hash.rotate_left(7) ^ word).wrapping_mul(31));
        }
        assert_eq!(hash, 13_790_139_546_724_528_983);
    }

    #[test]
    fn a_module_cannot_reach_beyond_its_memory_or_ask_for_endless_work() {
        let most = u32::MAX as usize;
        for operation in 0..7 {
            let ask =
                |at, lengths| compute(&mut <_>::default(), &mut [0; 64], operation, at, lengths);
            assert_eq!(ask([40, 0, 0], [2; 3]), None);
            assert_ne!(ask([0, 0, most], [2; 3]), Some(status::DONE));
            assert_eq!(ask([0; 3], [most, 0, most]), Some(status::TOO_LARGE));
            assert_eq!(ask([0; 3], [most; 3]), Some(status::TOO_LARGE));
        }
    }
}
