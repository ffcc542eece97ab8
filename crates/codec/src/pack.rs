//! Packing small numbers into few bits.
//!
//! A tile's residuals are taken as columns of 32-bit words, so that fields of different sizes stay
//! apart. Each column is cut into groups of eight, few enough that an outlier does little harm.
//! A group is turned on its side: byte `n` holds bit `n` of all eight words. Its upper bytes are
//! then zero and are left off. The widths come first, half a byte each.

use crate::tile::TILE_CELLS;

/// The widths that half a byte can name: finest where most residuals are.
const WIDTHS: [u8; 16] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 17, 20, 24, 32];

/// For each count of bits, the index of the least width that holds it.
const WIDTH_FOR: [u8; 33] = {
    let (mut table, mut bits) = ([0; 33], 1);
    while bits <= 32 {
        let before = table[bits - 1];
        table[bits] = before + (WIDTHS[before as usize] < bits as u8) as u8;
        bits += 1;
    }
    table
};

/// The greatest width that two planes hold.
const NARROW_BITS: usize = 14;

const GROUPS: usize = TILE_CELLS / 8;

/// A whole group is copied and the position moves on by its width, which spares a branch that no
/// processor could predict. This is the room that takes.
const STAGE_BYTES: usize = GROUPS * 32 + 32;

/// Byte `p` of every word of a column, for each `p`.
type Planes = [[u8; TILE_CELLS]; 4];

/// Working memory for the tiles of one block.
pub struct Packer {
    columns: Vec<[u32; TILE_CELLS]>,
    planes: Planes,
    stage: [u8; STAGE_BYTES],
}

impl Packer {
    pub fn new(cell_bytes: usize) -> Packer {
        let columns = vec![[0; TILE_CELLS]; cell_bytes / 4];
        Packer { columns, planes: [[0; TILE_CELLS]; 4], stage: [0; STAGE_BYTES] }
    }

    /// Appends a tile's `residuals` to `out`.
    pub fn pack(&mut self, residuals: &[u8], out: &mut Vec<u8>) {
        let cells = residuals.len() / 4 / self.columns.len();
        to_columns(residuals.as_chunks().0, &mut self.columns);
        for column in &mut self.columns {
            column[cells..].fill(0);
            let groups = &column.as_chunks::<8>().0[..cells.div_ceil(16) * 2];
            pack_column(groups, &mut self.planes, &mut self.stage, out);
        }
    }

    /// Takes a tile's `residuals` from the start of `coded`.
    pub fn unpack(&mut self, coded: &mut &[u8], residuals: &mut [u8]) -> Option<()> {
        let cells = residuals.len() / 4 / self.columns.len();
        for column in &mut self.columns {
            let widths = coded.split_off(..cells.div_ceil(16))?;
            let bytes = widths.iter().flat_map(|&pair| pair_of_widths(pair)).sum();
            self.stage[..bytes].copy_from_slice(coded.split_off(..bytes)?);
            unpack_column(widths, &self.stage, &mut self.planes, column);
        }
        from_columns(&self.columns, residuals.as_chunks_mut().0);
        Some(())
    }
}

#[inline(always)]
fn pair_of_widths(pair: u8) -> [usize; 2] {
    [WIDTHS[usize::from(pair & 15)].into(), WIDTHS[usize::from(pair >> 4)].into()]
}

/// Calls `$each` with the number of columns as a constant where it is small, which lets the
/// compiler use vector shuffles.
macro_rules! with_constant {
    ($columns:expr, $each:ident($($argument:expr),*)) => {
        match $columns {
            1 => $each(1, $($argument),*),
            2 => $each(2, $($argument),*),
            3 => $each(3, $($argument),*),
            4 => $each(4, $($argument),*),
            columns => $each(columns, $($argument),*),
        }
    };
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn to_columns(words: &[[u8; 4]], columns: &mut [[u32; TILE_CELLS]]) {
    #[inline(always)]
    fn each(count: usize, words: &[[u8; 4]], columns: &mut [[u32; TILE_CELLS]]) {
        for (at, cell) in (0..TILE_CELLS).zip(words.chunks_exact(count)) {
            for (column, &word) in columns[..count].iter_mut().zip(cell) {
                column[at] = u32::from_le_bytes(word);
            }
        }
    }
    with_constant!(columns.len(), each(words, columns));
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn from_columns(columns: &[[u32; TILE_CELLS]], words: &mut [[u8; 4]]) {
    #[inline(always)]
    fn each(count: usize, columns: &[[u32; TILE_CELLS]], words: &mut [[u8; 4]]) {
        for (at, cell) in (0..TILE_CELLS).zip(words.chunks_exact_mut(count)) {
            for (column, word) in columns[..count].iter().zip(cell) {
                *word = column[at].to_le_bytes();
            }
        }
    }
    with_constant!(columns.len(), each(columns, words));
}

#[multiversion::multiversion(targets(
    "x86_64+avx512f+avx512bw+avx512cd+avx512vl+lzcnt",
    "x86_64+avx2+lzcnt"
))]
fn pack_column(
    groups: &[[u32; 8]],
    planes: &mut Planes,
    stage: &mut [u8; STAGE_BYTES],
    out: &mut Vec<u8>,
) {
    // Most columns need only their lower planes.
    match groups.as_flattened().iter().fold(0, |all, word| all | word) >> NARROW_BITS {
        0 => pack_planes::<2>(groups, planes, stage, out),
        _ => pack_planes::<4>(groups, planes, stage, out),
    }
}

#[inline(always)]
fn pack_planes<const PLANES: usize>(
    groups: &[[u32; 8]],
    planes: &mut Planes,
    stage: &mut [u8; STAGE_BYTES],
    out: &mut Vec<u8>,
) {
    let planes = &mut planes[..PLANES];
    for (at, word) in (0..TILE_CELLS).zip(groups.as_flattened()) {
        for (plane, byte) in planes.iter_mut().zip(word.to_le_bytes()) {
            plane[at] = byte;
        }
    }
    let mut bits = [0; GROUPS];
    for (group, bits) in bits.iter_mut().enumerate() {
        let mut all = 0;
        for (place, plane) in planes.iter().enumerate() {
            let eight = u64::from_le_bytes(plane.as_chunks().0[group]);
            let eight = eight | eight >> 32;
            let eight = eight | eight >> 16;
            all |= ((eight | eight >> 8) & 0xff) << (8 * place);
        }
        *bits = 64 - all.leading_zeros();
    }
    transpose_bits(planes);
    let mut end = 0;
    let mut widths = [0; GROUPS / 2];
    for (group, bits) in bits.into_iter().enumerate().take(groups.len()) {
        for (to, plane) in stage[end..][..32].as_chunks_mut::<8>().0.iter_mut().zip(&*planes) {
            *to = plane.as_chunks().0[group];
        }
        let width = WIDTH_FOR[bits as usize];
        widths[group / 2] |= width << (group % 2 * 4);
        end += usize::from(WIDTHS[usize::from(width)]);
    }
    out.extend_from_slice(&widths[..groups.len() / 2]);
    out.extend_from_slice(&stage[..end]);
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn unpack_column(
    widths: &[u8],
    stage: &[u8; STAGE_BYTES],
    planes: &mut Planes,
    column: &mut [u32; TILE_CELLS],
) {
    match widths.iter().fold(0, |most, pair| most.max(pair & 15).max(pair >> 4)) {
        widest if widest <= WIDTH_FOR[NARROW_BITS] => {
            unpack_planes::<2>(widths, stage, planes, column)
        }
        _ => unpack_planes::<4>(widths, stage, planes, column),
    }
}

#[inline(always)]
fn unpack_planes<const PLANES: usize>(
    widths: &[u8],
    stage: &[u8; STAGE_BYTES],
    planes: &mut Planes,
    column: &mut [u32; TILE_CELLS],
) {
    let planes = &mut planes[..PLANES];
    let mut masks = [0; GROUPS];
    let mut start = 0;
    for (pair, &widths) in (0..GROUPS / 2).zip(widths) {
        for (group, width) in (pair * 2..).zip(pair_of_widths(widths)) {
            for (&from, plane) in stage[start..][..32].as_chunks::<8>().0.iter().zip(&mut *planes) {
                plane.as_chunks_mut().0[group] = from;
            }
            masks[group] = ((1u64 << width) - 1) as u32;
            start += width;
        }
    }
    transpose_bits(planes);
    for (at, word) in column.iter_mut().enumerate() {
        *word =
            u32::from_le_bytes(std::array::from_fn(|n| planes.get(n).map_or(0, |plane| plane[at])));
    }
    // Above its width, a group has picked up the bytes of the groups after it.
    for (group, mask) in column.as_chunks_mut::<8>().0.iter_mut().zip(masks) {
        *group = group.map(|word| word & mask);
    }
}

/// Transposes every eight bytes as an 8 by 8 matrix of bits (Hacker's Delight, 7-3).
#[inline(always)]
fn transpose_bits(planes: &mut [[u8; TILE_CELLS]]) {
    let swap = |matrix: u64, distance: u32, mask: u64| {
        let differing = (matrix ^ matrix >> distance) & mask;
        matrix ^ differing ^ differing << distance
    };
    for bytes in planes.as_flattened_mut().as_chunks_mut().0 {
        let matrix = swap(u64::from_le_bytes(*bytes), 7, 0x00aa_00aa_00aa_00aa);
        let matrix = swap(matrix, 14, 0x0000_cccc_0000_cccc);
        *bytes = swap(matrix, 28, 0x0000_0000_f0f0_f0f0).to_le_bytes();
    }
}
