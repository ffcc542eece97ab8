//! The form in which a box of totals crosses a border: a byte that says how, then its cells in C
//! order. A dense cell is its lanes. A packed one is a width in bytes, then each lane at that
//! width, so a cell that received nothing takes one byte.

use stratus_grid::Region;

pub(in crate::wasm) struct SpillWriter {
    pub region: Region,
    pub bytes: Vec<u8>,
    packed: bool,
}

impl SpillWriter {
    pub fn new(region: Region, packed: bool, fields: usize) -> SpillWriter {
        let mut bytes = Vec::with_capacity(9 + region.volume() * (1 + 8 * fields));
        bytes.push(packed.into());
        SpillWriter { region, bytes, packed }
    }

    pub(super) fn add_row(&mut self, lanes: &[i64], fields: usize) {
        if !self.packed {
            return self.bytes.extend(lanes.iter().flat_map(|lane| lane.to_le_bytes()));
        }
        for cell in lanes.chunks_exact(fields) {
            let zigzag = |lane: &i64| (lane << 1 ^ lane >> 63) as u64;
            let bits = 64 - cell.iter().map(zigzag).fold(0, |all, it| all | it).leading_zeros();
            let width = bits.div_ceil(8) as usize;
            self.bytes.push(width as u8);
            for lane in cell.iter().filter(|_| width > 0) {
                self.bytes.extend_from_slice(&lane.to_le_bytes());
                self.bytes.truncate(self.bytes.len() - (8 - width));
            }
        }
    }

    /// Ends with a spare word, so that the reader can always load a whole one.
    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend([0; 8]);
        self.bytes
    }
}

pub(in crate::wasm) struct SpillReader<'a> {
    pub region: Region,
    rest: &'a [u8],
    packed: bool,
}

impl<'a> SpillReader<'a> {
    pub fn new(region: Region, bytes: &'a [u8]) -> SpillReader<'a> {
        SpillReader { region, rest: &bytes[1..], packed: bytes[0] == 1 }
    }

    /// Adds the next row to `lanes`. Returns whether any sum wrapped round.
    pub(super) fn add_row_to(&mut self, lanes: &mut [i64], fields: usize) -> bool {
        let mut wrapped = 0;
        let mut add = |lane: &mut i64, addend: i64| {
            let sum = lane.wrapping_add(addend);
            wrapped |= (sum ^ *lane) & (sum ^ addend);
            *lane = sum;
        };
        if !self.packed {
            let row;
            (row, self.rest) = self.rest.split_at(8 * lanes.len());
            let addends = row.as_chunks().0.iter().map(|&word| i64::from_le_bytes(word));
            lanes.iter_mut().zip(addends).for_each(|(lane, addend)| add(lane, addend));
            return wrapped < 0;
        }
        for cell in lanes.chunks_exact_mut(fields) {
            let width = usize::from(self.rest[0]);
            self.rest = &self.rest[1..];
            for lane in cell.iter_mut().filter(|_| width > 0) {
                let word = i64::from_le_bytes(*self.rest.first_chunk().expect("a word is spare"));
                add(lane, word << (64 - 8 * width) >> (64 - 8 * width));
                self.rest = &self.rest[width..];
            }
        }
        wrapped < 0
    }
}
