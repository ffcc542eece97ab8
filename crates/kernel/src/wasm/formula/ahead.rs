//! Prefetches the cells that a sparse step is about to need, while the fold is busy with arithmetic.
//!
//! The aggregate does too little for each byte to hide the wait for memory, and a burst of prefetches
//! stalls the processor as loads would. So the fold asks for one line of each kind with each spread.

use crate::wasm::prefetch::prefetch;

const LINE_BYTES: usize = 64;

/// The addresses need not be valid.
#[derive(Clone, Copy)]
pub(super) struct Ahead<'a> {
    /// The next line of the new cells, and of the old cells that the trigger will read next.
    pub lines: [*const u8; 2],
    /// The scattered cells that it will read in the halo.
    pub cells: &'a [usize],
}

impl Ahead<'_> {
    #[inline(always)]
    pub fn advance(&mut self) {
        for line in &mut self.lines {
            prefetch(*line, LINE_BYTES);
            *line = line.wrapping_add(LINE_BYTES);
        }
        if let Some(&cell) = self.cells.split_off_first() {
            prefetch(std::ptr::without_provenance(cell), 1);
        }
    }
}

pub(super) fn prefetch_all(cells: &[usize]) {
    cells.iter().for_each(|&cell| prefetch(std::ptr::without_provenance(cell), 1));
}
