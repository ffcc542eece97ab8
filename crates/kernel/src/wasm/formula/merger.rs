//! Gives the rows of each plane in the order of their cells, however many sets they are in.
//!
//! Observations that arrive in every iteration make a set for each iteration of their lifetime. Taken
//! one after another, those sets would each be too sparse for the dense fold. A merged copy would
//! double their memory, and change in every iteration. So each step sorts the rows' addresses, by
//! counting.

use std::ops::Range;

use stratus_grid::{Cell, Margin};

use super::column::{Column, LANES};
use crate::wasm::prefetch::prefetch;
use crate::{Input, Observations};

/// How far ahead rows are prefetched.
const LEAD_ROWS: usize = 192;
const LISTED_LEAD_ROWS: usize = 2 * LANES;
/// The most that is prefetched of one set's index.
const MAX_LEAD_BYTES: usize = 1024;

/// Some rows of one plane.
pub(super) enum Rows<'a> {
    Packed(&'a [u8]),
    /// The first so many of these addresses. The others are only prefetched.
    Listed(usize, &'a [u64]),
}

impl Rows<'_> {
    /// Removes up to a column of rows, and returns how many. Every lane gets the address of one of them.
    #[inline(always)]
    pub fn take(&mut self, row_bytes: usize, addresses: &mut Column) -> Option<usize> {
        match self {
            Rows::Packed(rows) => {
                let taken = rows.split_off(..rows.len().min(LANES * row_bytes))?;
                let (first, last) = (taken.as_ptr(), taken.len().checked_sub(row_bytes)?);
                prefetch(first.wrapping_add(LEAD_ROWS * row_bytes), taken.len());
                for (lane, address) in addresses.0.iter_mut().enumerate() {
                    *address = (first.expose_provenance() + last.min(lane * row_bytes)) as u64;
                }
                Some(taken.len() / row_bytes)
            }
            Rows::Listed(left, listed) => {
                let count = LANES.min(*left);
                for &row in listed.iter().skip(LISTED_LEAD_ROWS).take(count) {
                    prefetch(std::ptr::without_provenance(row as usize + row_bytes - 1), 1);
                }
                let taken = listed.split_off(..count)?;
                addresses.0.fill(*taken.last()?);
                addresses.0[..count].copy_from_slice(taken);
                *left -= count;
                Some(count)
            }
        }
    }
}

/// The memory in which one thread merges.
#[derive(Default)]
pub(super) struct Memory {
    /// Where each bucket's rows end in `addresses`.
    ends: Vec<u32>,
    /// Each row's bucket, in the order of the sets.
    bucket_of: Vec<u32>,
    addresses: Vec<u64>,
}

impl Memory {
    pub fn bytes(&self) -> usize {
        size_of::<u32>() * (self.ends.capacity() + self.bucket_of.capacity())
            + size_of::<u64>() * self.addresses.capacity()
    }
}

/// The cells within reach of a region, numbered from zero along each axis.
#[derive(Clone, Copy)]
struct Span {
    first: [u32; 3],
    /// On a periodic axis, each cell counts once.
    extent: [u32; 3],
    shape: [u32; 3],
}

impl Span {
    fn new(Input { grid, region, .. }: &Input<'_>, reach: Margin) -> Span {
        let (shape, around) = (grid.shape(), crate::wasm::span::around(grid, region, reach));
        let first = [0, 1, 2].map(|n| around[n].start.rem_euclid(shape[n].into()) as u32);
        let extent = [0, 1, 2].map(|n| shape[n].min((around[n].end - around[n].start) as u32));
        Span { first, extent, shape }
    }

    #[inline(always)]
    fn number(&self, axis: usize, index: u32) -> Option<usize> {
        let number = index.wrapping_sub(self.first[axis]);
        let number = number.min(number.wrapping_add(self.shape[axis]));
        (number < self.extent[axis]).then_some(number as usize)
    }
}

pub(super) struct Merger<'a> {
    /// None of them is empty.
    sets: Vec<&'a Observations>,
    span: Span,
    /// The number of rows in each plane of the span.
    counts: Vec<usize>,
    /// Whether `memory` has the rows of all planes.
    is_sorted: bool,
    pub memory: &'a mut Memory,
}

impl<'a> Merger<'a> {
    pub fn new(input: &Input<'a>, reach: Margin, memory: &'a mut Memory) -> Merger<'a> {
        let sets = Vec::from_iter(input.observations.iter().filter(|it| it.count() > 0));
        let span = Span::new(input, reach);
        let mut counts = vec![0; span.extent[0] as usize];
        for (z, count) in sets.iter().flat_map(|set| set.plane_counts()) {
            span.number(0, z).into_iter().for_each(|plane| counts[plane] += count);
        }
        Merger { sets, span, counts, is_sorted: false, memory }
    }

    /// The most rows that one plane has.
    pub fn most_rows(&self) -> usize {
        self.counts.iter().copied().max().unwrap_or(0)
    }

    /// The rows of the grid's plane `z`, in the order of y, and of x too if `is_dense`. That must be
    /// the same in every call. Rows that are out of reach may be left out.
    pub fn plane(&mut self, z: u32, is_dense: bool) -> Rows<'_> {
        let (span, [nz, ny, nx]) = (self.span, self.span.extent.map(|length| length as usize));
        let Some(plane) = span.number(0, z).filter(|&plane| self.counts[plane] > 0) else {
            return Rows::Packed(&[]);
        };
        if let [only] = self.sets[..] {
            return Rows::Packed(only.rows_in_plane(z));
        }
        if is_dense {
            let bucket = |[_, y, x]: Cell| Some(span.number(1, y)? * nx + span.number(2, x)?);
            let count = self.sort(z..z + 1, ny * nx, bucket);
            return Rows::Listed(count, &self.memory.addresses[..count]);
        }
        // A plane has only a few rows of each set, so all planes are sorted at once.
        if !std::mem::replace(&mut self.is_sorted, true) {
            let bucket = |[z, y, _]: Cell| Some(span.number(0, z)? * ny + span.number(1, y)?);
            self.sort(0..span.shape[0], nz * ny, bucket);
        }
        let end = |plane: usize| (plane * ny).checked_sub(1).map_or(0, |it| self.memory.ends[it]);
        let [start, end] = [plane, plane + 1].map(|plane| end(plane) as usize);
        Rows::Listed(end - start, &self.memory.addresses[start..])
    }

    /// Lists the rows of some planes in the order of their cells' buckets, and returns how many have one.
    fn sort(
        &mut self,
        zs: Range<u32>,
        buckets: usize,
        bucket: impl Fn(Cell) -> Option<usize>,
    ) -> usize {
        let Memory { ends, bucket_of, addresses } = &mut *self.memory;
        let runs = Vec::from_iter(self.sets.iter().map(|set| set.in_planes(zs.clone())));
        // The rows that are out of reach go to one more bucket.
        ends.clear();
        ends.resize(buckets + 1, 0);
        let count = runs.iter().map(|run| run.rows.len()).sum::<usize>();
        bucket_of.resize(bucket_of.len().max(count + 1), 0);
        addresses.resize(addresses.len().max(count), 0);
        let (mut next, ends, bucket_of) = (0, &mut ends[..], &mut bucket_of[..]);
        for (number, run) in runs.iter().enumerate() {
            // Each run is too short for the processor to foresee.
            if let Some(later) = runs.get(number + 2) {
                prefetch(later.cells.as_ptr().cast(), size_of_val(later.cells).min(MAX_LEAD_BYTES));
            }
            let mut row = run.rows.start;
            for &(cell, end) in run.cells {
                let (bucket, rows) = (bucket(cell).unwrap_or(buckets), end as usize - row);
                ends[bucket] += rows as u32;
                // Writing two at once spares a branch that could not be predicted.
                bucket_of[next..][..2].fill(bucket as u32);
                if rows > 2 {
                    bucket_of[next..][..rows].fill(bucket as u32);
                }
                (next, row) = (next + rows, end as usize);
            }
        }
        ends.iter_mut().fold(0, |start, it| start + std::mem::replace(it, start));
        let (mut bucket_of, addresses) = (bucket_of.iter(), &mut addresses[..]);
        for (set, run) in self.sets.iter().zip(runs) {
            let rows = set.bytes_of(run.rows).chunks_exact(set.bytes_of(0..1).len());
            for (row, &bucket) in rows.zip(&mut bucket_of) {
                let end = &mut ends[bucket as usize];
                addresses[*end as usize] = row.as_ptr().expose_provenance() as u64;
                *end += 1;
            }
        }
        ends[buckets - 1] as usize
    }
}
