//! Reads the old state in place, and computes `state.interpolate(obs)` for a column.

use std::array::from_fn;

use stratus_grid::{Cells, Dtype, Region};

use super::parts::{Part, Parts};
use super::program::{Column, LANES, addresses};
use super::records::Layout;
use super::simd::{QUAD, Simd};
use crate::wasm::lane::round_small;
use crate::wasm::prefetch::prefetch;
use crate::{Input, Model};

/// With more than one observation in this many cells, the region and its halo are copied into one
/// box. That costs less than finding the parts that the observations near the border read.
const CELLS_WORTH_A_ROW: usize = 6;

/// How far beyond a column's cubes the state is prefetched.
const LEAD_BYTES: u64 = 512;

pub(super) struct OldState<'a> {
    /// Encloses the region, if there are any observations.
    pub main: Cells,
    main_part: Part,
    parts: Parts<'a>,
    shape: [u32; 3],
    /// Which axes the user's grid has.
    axes: [bool; 3],
    /// Along which axes a cube has two different cells.
    has_next: [bool; 3],
    /// The last index along each axis that can be the lower of two cells.
    last_low: [f64; 3],
}

/// For each observation, its *cube*: the eight cells that it is interpolated from.
pub(super) struct Cubes {
    lows: [Column; 3],
    /// The address of each cell, in C order.
    cells: [Column; 8],
    /// How far the observation lies from the first cell, along each axis.
    fractions: [Column; 3],
}

impl Cubes {
    pub fn new() -> Cubes {
        let zeros = Column::ZEROS;
        Cubes { lows: [zeros; 3], cells: [zeros; 8], fractions: [zeros; 3] }
    }
}

/// The box that is worth having in one piece.
fn wanted(model: &Model, input: &Input<'_>) -> Region {
    let (shape, halo) = (input.grid.shape(), model.reach.halo());
    // The part of a halo that wraps round a periodic axis is always read from its own part.
    let span = Region {
        low: from_fn(|axis| input.region.low[axis].saturating_sub(halo[axis])),
        high: from_fn(|axis| (input.region.high[axis] + halo[axis]).min(shape[axis])),
    };
    match input.row_count() {
        0 => Region { high: input.region.low.map(|low| low + 1), ..input.region },
        rows if rows * CELLS_WORTH_A_ROW > span.volume() => span,
        _ => input.region,
    }
}

/// Cells that enclose `region`: one of `parts` if possible, and otherwise a copy.
pub(super) fn in_one_piece(region: Region, cell_bytes: usize, parts: &[Cells]) -> Cells {
    let found = parts.iter().find(|cells| cells.region().encloses(&region));
    found.cloned().unwrap_or_else(|| Cells::assemble(region, cell_bytes, parts))
}

impl<'a> OldState<'a> {
    /// The size of the copy that [`OldState::new`] makes.
    pub fn copied_bytes(model: &Model, input: &Input<'_>) -> usize {
        let wanted = wanted(model, input);
        let is_whole = input.state.iter().any(|cells| cells.region().encloses(&wanted));
        if is_whole { 0 } else { wanted.volume() * model.state.bytes() }
    }

    /// The input must have passed `check_input`.
    pub fn new(model: &Model, input: &Input<'a>) -> OldState<'a> {
        let (cell_bytes, shape) = (model.state.bytes(), input.grid.shape());
        let wanted = wanted(model, input);
        let main = in_one_piece(wanted, cell_bytes, input.state);
        OldState {
            main_part: Part::of(&main),
            main,
            parts: Parts::new(input, model.reach.halo()),
            axes: model.reach.read.map(|cells| cells > 0),
            has_next: shape.map(|length| length > 1),
            shape,
            last_low: from_fn(|axis| match input.grid.periodic()[axis] {
                true => f64::INFINITY,
                false => shape[axis].saturating_sub(2).into(),
            }),
        }
    }

    /// Finds the cube of each of the first `count` positions. Returns a bit for each cube that the input
    /// lacks, which then has some other cells.
    #[inline(always)]
    pub fn locate<const N: usize>(
        &self,
        s: impl Simd<N>,
        positions: [&Column; 3],
        count: usize,
        cubes: &mut Cubes,
    ) -> u64 {
        let (region, mut offsets, mut outside) = (self.main.region(), [0.0; LANES], [0_u64; LANES]);
        let (strides, mut next) = (self.main_part.strides, [0; 3]);
        for axis in 0..3 {
            let (last, stride) = (self.last_low[axis], strides[axis] as f64);
            let least = f64::from(region.low[axis]);
            let most = f64::from(region.high[axis] - 1) - f64::from(u8::from(self.has_next[axis]));
            for lane in 0..LANES {
                let position = positions[axis].float(lane);
                let low = if position.floor() < last { position.floor() } else { last };
                cubes.lows[axis].0[lane] = round_small(low) as u64;
                cubes.fractions[axis].0[lane] = (position - low).to_bits();
                offsets[lane] += (low - least) * stride;
                outside[lane] |= u64::from(!((least <= low) & (low <= most)));
            }
            next[axis] = strides[axis] as u64 * u64::from(self.has_next[axis]);
        }
        let start = self.main.bytes().as_ptr().expose_provenance() as u64;
        let mut firsts = Column::ZEROS;
        for (first, &offset) in firsts.0.iter_mut().zip(&offsets) {
            *first = start.wrapping_add(round_small(offset) as u64);
        }
        for (n, cells) in (0..).zip(&mut cubes.cells) {
            let offset = f64::from_bits(n / 4 * next[0] + n / 2 % 2 * next[1] + n % 2 * next[2]);
            for index in 0..LANES / N {
                cells.set(s, index, s.add_integers(firsts.get(s, index), s.splat(offset)));
            }
        }
        // Where observations are dense, later ones read the cells that follow these.
        let farthest = firsts.0[..N].iter().fold(0, |most, &it| it.max(most));
        let later = farthest.wrapping_add(next[0] + next[1] + LEAD_BYTES) as usize;
        prefetch(std::ptr::without_provenance(later), LEAD_BYTES as usize / 2);
        let mut left = (0..LANES).fold(0, |all, lane| all | outside[lane] << lane);
        left &= u64::MAX >> (64 - count);
        if left != 0 { self.locate_elsewhere(left, cubes) } else { 0 }
    }

    /// The same for the cubes of `lanes`, which are not wholly in the main part. Their cells are seldom
    /// in the cache, so all are prefetched before any is read.
    #[inline(never)]
    fn locate_elsewhere(&self, mut lanes: u64, cubes: &mut Cubes) -> u64 {
        let mut lacking = 0;
        while lanes != 0 {
            let (lane, mut indices) = (lanes.trailing_zeros() as usize % LANES, [[0; 2]; 3]);
            lanes &= lanes - 1;
            for (axis, indices) in indices.iter_mut().enumerate() {
                // Only on a periodic axis can an index equal the length.
                let wrap = |index| if index == self.shape[axis] { 0 } else { index };
                let low = wrap(cubes.lows[axis].0[lane] as u32);
                *indices = [low, wrap(low + u32::from(self.has_next[axis]))];
            }
            let cells = self.parts.cube(indices).unwrap_or_else(|| {
                lacking |= 1 << lane;
                [self.main.bytes().as_ptr().expose_provenance(); 8]
            });
            for (column, &cell) in cubes.cells.iter_mut().zip(&cells) {
                prefetch(std::ptr::without_provenance(cell), 1);
                column.0[lane] = cell as u64;
            }
        }
        lacking
    }

    /// Fills the first `vectors` of each field's column.
    ///
    /// # Safety
    ///
    /// This state must have located the cubes of those lanes, and `fields` must describe its cells.
    #[inline(always)]
    pub unsafe fn interpolate<const N: usize>(
        &self,
        s: impl Simd<N>,
        (cubes, vectors): (&Cubes, usize),
        fields: &Layout,
        columns: &mut [Column],
    ) {
        let vectors = 0..vectors.min(LANES / N);
        for (offset, places) in &fields.quads {
            let targets = addresses(columns, places);
            for index in vectors.clone() {
                let results = self.between::<N, QUAD, _>(
                    s,
                    (cubes, index),
                    // SAFETY: the cubes were located, and each of their cells has these fields.
                    #[inline(always)]
                    |cells| unsafe { s.load_quads(cells, *offset) },
                );
                for (target, &values) in targets.iter().zip(&s.fields_apart(results)) {
                    // SAFETY: a column has this vector.
                    unsafe { s.store(target.add(index * N), values) };
                }
            }
        }
        for &(offset, dtype, column) in &fields.singles {
            for index in vectors.clone() {
                let [result] = self.between::<N, 1, _>(
                    s,
                    (cubes, index),
                    // SAFETY: the cubes were located, and each of their cells has this field.
                    #[inline(always)]
                    |cells| unsafe {
                        match dtype {
                            Dtype::F4 => gather(s, cells, offset, |it: f32| it.into()),
                            Dtype::F8 => gather(s, cells, offset, |it: f64| it),
                            Dtype::I4 => gather(s, cells, offset, |it: i32| it.into()),
                            Dtype::I8 => gather(s, cells, offset, |it: i64| it as f64),
                        }
                    },
                );
                columns[column].set(s, index, result);
            }
        }
    }

    /// Computes `a + f * (b - a)` along x, then y, then z, for `F` fields of one vector of cubes. The
    /// fields of a cube are in consecutive lanes. `read` fills a vector from the first of some cells.
    #[inline(always)]
    fn between<const N: usize, const F: usize, S: Simd<N>>(
        &self,
        s: S,
        (cubes, index): (&Cubes, usize),
        read: impl Fn(&[u64]) -> S::Vector,
    ) -> [S::Vector; F] {
        let (mut rows, mut fractions) = ([[s.splat(0.0); F]; 4], [[s.splat(0.0); F]; 3]);
        for part in 0..F {
            let lanes = from_fn(|lane| ((part * N + lane) / F) as u64);
            for (fractions, Column(all)) in fractions.iter_mut().zip(&cubes.fractions) {
                // SAFETY: the chunk is a whole vector.
                fractions[part] = unsafe { s.pick(all.as_chunks::<N>().0[index].as_ptr(), &lanes) };
            }
        }
        for (row, [Column(low), Column(high)]) in rows.iter_mut().zip(cubes.cells.as_chunks().0) {
            let mut next = *row;
            for part in 0..F {
                let first = index * N + part * N / F;
                (row[part], next[part]) = (read(&low[first..]), read(&high[first..]));
            }
            *row = mix(s, *row, next, fractions[2]);
        }
        // An axis that the grid lacks is skipped, since `a + 0 * (a - a)` turns -0.0 into 0.0.
        let [mut lower, b, mut upper, d] = rows;
        if self.axes[1] {
            (lower, upper) = (mix(s, lower, b, fractions[1]), mix(s, upper, d, fractions[1]));
        }
        if self.axes[0] { mix(s, lower, upper, fractions[0]) } else { lower }
    }
}

#[inline(always)]
fn mix<const N: usize, const F: usize, S: Simd<N>>(
    s: S,
    mut a: [S::Vector; F],
    b: [S::Vector; F],
    fractions: [S::Vector; F],
) -> [S::Vector; F] {
    for n in 0..F {
        a[n] = s.add(a[n], s.multiply(fractions[n], s.subtract(b[n], a[n])));
    }
    a
}

/// Reads the field at `offset` in the cells with the first `N` of these addresses.
#[inline(always)]
unsafe fn gather<const N: usize, S: Simd<N>, T>(
    s: S,
    cells: &[u64],
    offset: usize,
    widen: impl Fn(T) -> f64,
) -> S::Vector {
    let mut lanes = [0.0; N];
    // SAFETY: the caller guarantees that the memory is valid, and the array is a whole vector.
    unsafe {
        for lane in 0..N {
            let field = std::ptr::with_exposed_provenance::<T>(cells[lane] as usize + offset);
            lanes[lane] = widen(field.read_unaligned());
        }
        s.load(lanes.as_ptr().cast())
    }
}
