//! Reads the old state in place, and computes `state.interpolate(obs)` for a column.

use std::array::from_fn;
use std::ops::Range;

use stratus_grid::{Cells, Dtype, Region};

use super::column::{Column, LANES, addresses};
use super::parts::{Part, Parts};
use super::records::Layout;
use super::simd::{QUAD, Simd};
use crate::wasm::lane::{ROUNDER, round_small};
use crate::wasm::prefetch::prefetch;
use crate::{Input, Model};

/// With more than one observation in this many cells, the region and its halo are copied into one
/// box. That costs less than finding the parts that the observations near the border read.
const CELLS_WORTH_A_ROW: usize = 6;

/// How far beyond a column's cubes the state is prefetched.
const LEAD_BYTES: usize = 512;

const ALL_AXES: [bool; 3] = [true; 3];

/// The bytes from a cube's first cell to each, if all cubes share them; and which axes the grid has.
type Form = (Option<[usize; 8]>, [bool; 3]);

pub(super) struct OldState<'a> {
    /// Encloses the region, if there are any observations.
    pub main: Cells,
    /// Along each axis: the first and the last index in `main` at which a cube can start, the last that
    /// is in the grid, and the bytes from one cell of `main` to the next.
    limits: [[f64; 4]; 3],
    /// In `main`, the bytes from the first cell of a cube to each.
    corners: [usize; 8],
    parts: Parts<'a>,
    shape: [u32; 3],
    /// Which axes the user's grid has.
    axes: [bool; 3],
    /// Along which axes a cube has two different cells.
    has_next: [bool; 3],
}

/// For each observation, its *cube*: the eight cells that it is interpolated from.
pub(super) struct Cubes {
    /// The indices of the first cell, as floats.
    lows: [Column; 3],
    /// The address of each cell, in C order.
    cells: [Column; 8],
    /// Whether all have three axes and lie in the main part. Only their first cells are then filled in.
    are_in_main: bool,
    /// How far the observation lies from the first cell, along each axis.
    fractions: [Column; 3],
}

impl Cubes {
    pub fn new() -> Cubes {
        let zeros = Column::ZEROS;
        Cubes { lows: [zeros; 3], cells: [zeros; 8], are_in_main: false, fractions: [zeros; 3] }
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
        let (Region { low, high }, strides) = (main.region(), Part::of(&main).strides);
        let has_next = shape.map(|length| length > 1);
        let limits = from_fn(|axis| {
            let last = match input.grid.periodic()[axis] {
                true => f64::INFINITY,
                false => shape[axis].saturating_sub(2).into(),
            };
            let most = f64::from(high[axis] - 1) - f64::from(has_next[axis]);
            [low[axis].into(), most, last, strides[axis] as f64]
        });
        let [z, y, x] = from_fn(|axis| strides[axis] * usize::from(has_next[axis]));
        OldState {
            main,
            limits,
            corners: from_fn(|n| n / 4 * z + n / 2 % 2 * y + n % 2 * x),
            parts: Parts::new(input, model.reach.halo()),
            axes: model.reach.read.map(|cells| cells > 0),
            has_next,
            shape,
        }
    }

    /// Finds the cubes of the first `vectors` of positions. Returns a bit for each cube that the input
    /// lacks, which then has some other cells.
    #[inline(always)]
    pub fn locate<const N: usize>(
        &self,
        s: impl Simd<N>,
        positions: [&Column; 3],
        vectors: usize,
        cubes: &mut Cubes,
    ) -> u64 {
        let start = self.main.bytes().as_ptr().expose_provenance() as u64;
        let integer = |bits: u64| s.splat(f64::from_bits(bits));
        let (start, mut left) = (integer(start.wrapping_sub(ROUNDER.to_bits())), 0);
        for index in 0..vectors.min(LANES / N) {
            let (mut offsets, mut outside) = (s.splat(ROUNDER), s.splat(0.0));
            for (axis, &[least, most, last, stride]) in self.limits.iter().enumerate() {
                let position = positions[axis].get(s, index);
                let low = s.lesser(s.floor(position), s.splat(last));
                cubes.lows[axis].set(s, index, low);
                cubes.fractions[axis].set(s, index, s.subtract(position, low));
                let within = s.subtract(low, s.splat(least));
                offsets = s.add(offsets, s.multiply(within, s.splat(stride)));
                outside = s.or(outside, s.or(within, s.subtract(s.splat(most), low)));
            }
            cubes.cells[0].set(s, index, s.add_integers(offsets, start));
            left |= s.signs(outside) << (index * N);
        }
        // Where observations are dense, later ones read the cells that follow these.
        let later = (cubes.cells[0].0[0] as usize).wrapping_add(self.corners[7] + LEAD_BYTES);
        prefetch(std::ptr::without_provenance(later), LEAD_BYTES / 2);
        cubes.are_in_main = left == 0 && self.axes == ALL_AXES;
        if cubes.are_in_main {
            return 0;
        }
        let [firsts, others @ ..] = &mut cubes.cells;
        for (cells, &corner) in others.iter_mut().zip(&self.corners[1..]) {
            for index in 0..LANES / N {
                cells.set(s, index, s.add_integers(firsts.get(s, index), integer(corner as u64)));
            }
        }
        self.locate_elsewhere(left, cubes)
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
                let low = wrap(round_small(cubes.lows[axis].float(lane)) as u32);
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
        // Each call has constants, so that the usual cases have no branches.
        let cubes = (cubes, 0..vectors.min(LANES / N));
        // SAFETY: the caller's guarantee.
        unsafe {
            match (cubes.0.are_in_main, self.axes) {
                (true, ALL_AXES) => {
                    Self::fill(s, cubes, (Some(self.corners), ALL_AXES), fields, columns)
                }
                (false, ALL_AXES) => Self::fill(s, cubes, (None, ALL_AXES), fields, columns),
                (_, axes) => Self::fill(s, cubes, (None, axes), fields, columns),
            }
        }
    }

    #[inline(always)]
    unsafe fn fill<const N: usize>(
        s: impl Simd<N>,
        (cubes, vectors): (&Cubes, Range<usize>),
        form: Form,
        fields: &Layout,
        columns: &mut [Column],
    ) {
        for &(offset, ref places) in &fields.quads {
            let targets = addresses(columns, places);
            for index in vectors.clone() {
                let results = Self::between::<N, QUAD, _>(
                    s,
                    (cubes, index, form),
                    // SAFETY: the cubes were located, and each of their cells has these fields.
                    #[inline(always)]
                    |cells, corner| unsafe { s.load_quads(cells, offset + corner) },
                );
                for (target, &values) in targets.iter().zip(&s.fields_apart(results)) {
                    // SAFETY: a column has this vector.
                    unsafe { s.store(target.add(index * N), values) };
                }
            }
        }
        for &(offset, dtype, column) in &fields.singles {
            for index in vectors.clone() {
                let [result] = Self::between::<N, 1, _>(
                    s,
                    (cubes, index, form),
                    // SAFETY: the cubes were located, and each of their cells has this field.
                    #[inline(always)]
                    |cells, corner| unsafe {
                        let offset = offset + corner;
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
    /// fields of a cube are in consecutive lanes. `read` fills a vector from the cells that lie a number
    /// of bytes after the first of some addresses.
    #[inline(always)]
    fn between<const N: usize, const F: usize, S: Simd<N>>(
        s: S,
        cubes: (&Cubes, usize, Form),
        read: impl Fn(&[u64], usize) -> S::Vector,
    ) -> [S::Vector; F] {
        let mut results = [Self::part::<N, F, S>(s, cubes, 0, &read); F];
        // A loop would not be unrolled, and would pass its results through memory.
        if let [_, second, third, fourth] = &mut results[..] {
            *second = Self::part::<N, F, S>(s, cubes, 1, &read);
            *third = Self::part::<N, F, S>(s, cubes, 2, &read);
            *fourth = Self::part::<N, F, S>(s, cubes, 3, &read);
        }
        results
    }

    /// One of those vectors. `F` is 1 or 4.
    #[inline(always)]
    fn part<const N: usize, const F: usize, S: Simd<N>>(
        s: S,
        (cubes, index, (corners, axes)): (&Cubes, usize, Form),
        part: usize,
        read: &impl Fn(&[u64], usize) -> S::Vector,
    ) -> S::Vector {
        let (mut cells, first) = ([s.splat(0.0); 8], index * N + part * N / F);
        for (n, cell) in cells.iter_mut().enumerate() {
            *cell = match corners {
                Some(corners) => read(&cubes.cells[0].0[first..], corners[n]),
                None => read(&cubes.cells[n].0[first..], 0),
            };
        }
        for (axis, pairs) in [(2, 4), (1, 2), (0, 1)] {
            let fractions = cubes.fractions[axis].0.as_chunks::<N>().0[index].as_ptr();
            // SAFETY: the chunk is a whole vector.
            let fractions =
                unsafe { s.pick(fractions, &(const { cubes_of_lanes::<N, F>() })[part]) };
            for pair in 0..pairs {
                let (a, b) = (cells[2 * pair], cells[2 * pair + 1]);
                // An axis that the grid lacks is skipped, since `a + 0 * (a - a)` turns -0.0 into 0.0.
                cells[pair] = match axis == 2 || axes[axis] {
                    true => s.add(a, s.multiply(fractions, s.subtract(b, a))),
                    false => a,
                };
            }
        }
        cells[0]
    }
}

/// For each lane of `F` vectors, its cube, if a cube takes `F` lanes.
const fn cubes_of_lanes<const N: usize, const F: usize>() -> [[u64; N]; F] {
    let (mut cubes, mut lane) = ([[0; N]; F], 0);
    while lane < N * F {
        cubes[lane / N][lane % N] = (lane / F) as u64;
        lane += 1;
    }
    cubes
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
