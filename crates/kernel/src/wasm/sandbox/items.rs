//! Copies observations into the items of the next call of `trigger`.
//!
//! A cell has few rows, and a loop over them would be mispredicted. So consecutive rows are copied
//! together, whatever their cells.

use std::ops::Range;

use stratus_grid::Origin;

use super::fold::Collector;
use crate::Observations;
use crate::wasm::abi::MAX_ITEMS;
use crate::wasm::prefetch::prefetch;

/// How far ahead rows are prefetched. That is more than one call's rows, so they arrive in time.
const PREFETCH_BYTES: usize = 4096;

pub(super) struct Items<'a> {
    row_bytes: usize,
    count: usize,
    /// The rows, as ranges of the observations that they come from.
    runs: Vec<(&'a Observations, Range<usize>)>,
    /// Where the region sees each nearest cell, and how many consecutive items have that cell.
    cells: Vec<([i64; 3], usize)>,
}

impl<'a> Items<'a> {
    pub fn new(row_bytes: usize) -> Items<'a> {
        Items { row_bytes, count: 0, runs: Vec::new(), cells: Vec::with_capacity(MAX_ITEMS) }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Takes as many of `rows` as there is room for. The region sees their nearest cell at `cell`.
    #[inline(always)]
    pub fn take(&mut self, cell: [i64; 3], source: &'a Observations, rows: &mut Range<usize>) {
        let taken = rows.len().min(MAX_ITEMS - self.count);
        match self.runs.last_mut() {
            Some((last, run)) if std::ptr::eq(*last, source) && run.end == rows.start => {
                run.end += taken;
            }
            _ => self.runs.push((source, rows.start..rows.start + taken)),
        }
        self.cells.push((cell, taken));
        self.count += taken;
        rows.start += taken;
    }

    /// Moves the items to the start of `memory`, and tells `collector` of them.
    pub fn write(&mut self, memory: &mut [u8], collector: &mut Collector) {
        let mut end = 0;
        for (source, run) in self.runs.drain(..) {
            let rows = source.bytes_of(run);
            memory[end..][..rows.len()].copy_from_slice(rows);
            end += rows.len();
            prefetch(rows.as_ptr().wrapping_add(PREFETCH_BYTES), rows.len());
        }
        let (mut first, row_bytes) = (0, self.row_bytes);
        for (cell @ [_, y, x], count) in self.cells.drain(..) {
            let header = (x << 32 | y & 0xffff_ffff).to_le_bytes();
            let origins = (first..first + count).map(|number| {
                let start = &mut memory[number * row_bytes..][..Origin::BYTES];
                let origin = Origin::of(start);
                start.copy_from_slice(&header);
                origin
            });
            collector.add_items(cell, origins);
            first += count;
        }
        self.count = 0;
    }
}
