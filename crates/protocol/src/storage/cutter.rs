//! Copies one box out of any range of a block's bytes.

use std::ops::Range;

use stratus_grid::Region;

pub(crate) struct Cutter {
    /// The offset of each row of the box in the block, in ascending order.
    row_offsets: Vec<usize>,
    row_bytes: usize,
}

impl Cutter {
    pub fn new(block: Region, part: Region, cell_bytes: usize) -> Cutter {
        let row_offsets = part.rows().map(|cell| block.index_of(cell) * cell_bytes).collect();
        Cutter { row_offsets, row_bytes: part.extent()[2] as usize * cell_bytes }
    }

    /// Whether some of the box lies in this range of the block's bytes.
    pub fn meets(&self, range: Range<usize>) -> bool {
        self.row_offsets.get(self.first_row(range.start)).is_some_and(|&row| row < range.end)
    }

    /// The first row that ends after `offset`.
    fn first_row(&self, offset: usize) -> usize {
        self.row_offsets.partition_point(|&row| row + self.row_bytes <= offset)
    }

    /// `bytes` begin at `offset` in the block. Copies those that lie in the box to `part`.
    pub fn copy(&self, offset: usize, bytes: &[u8], part: &mut [u8]) {
        let first = self.first_row(offset);
        let end = offset + bytes.len();
        let rows = self.row_offsets[first..].iter().take_while(|&&row| row < end);
        for (&row, out) in rows.zip(part.chunks_exact_mut(self.row_bytes).skip(first)) {
            let (low, high) = (row.max(offset), (row + self.row_bytes).min(end));
            out[low - row..high - row].copy_from_slice(&bytes[low - offset..high - offset]);
        }
    }
}
