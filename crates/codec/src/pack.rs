//! Packs 32-bit residuals into an exponential Golomb code, in rows of 64.
//!
//! Each residual comes with a *width*: the number of its low bits that are expected to be noise. Its
//! *excess* is how many bits longer than that it is. Its *plain* bits are those below its leading
//! one, or below its width if it has no excess. A packet of rows is stored as:
//!
//! 1. a bit for each residual, set if it has an excess;
//! 2. those excesses, in unary ([`bit_planes`](crate::bit_planes));
//! 3. the whole bytes of the plain bits: for each row its first bytes, then its second, and so on;
//! 4. the remaining plain bits, again as planes.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x16, u8x64, u16x32};

use crate::bit_planes::{Appender, LANES, List, Reader, has_compress, mask_at, ones, unary_planes};

/// Residuals are passed as little-endian words, in rows of this size.
pub const ROW_BYTES: usize = 4 * LANES;
pub type Row = [u8; ROW_BYTES];

/// The greatest width.
pub const WORD_BITS: u8 = 32;

/// A row of residuals, and their widths.
#[repr(align(64))]
#[derive(Clone, Debug)]
pub struct Residuals {
    pub words: Row,
    pub widths: [u8; LANES],
}

impl Default for Residuals {
    fn default() -> Residuals {
        Residuals { words: [0; ROW_BYTES], widths: [0; LANES] }
    }
}

/// The four parts of a packet that is being made.
#[derive(Default)]
pub struct Packer([List; 4]);

pub struct RowWriter<'a> {
    has_excess: Appender<'a>,
    excesses: Appender<'a>,
    bytes: Appender<'a>,
    bits: Appender<'a>,
}

impl Packer {
    /// Makes room for some more rows.
    #[inline(always)]
    pub fn writer(&mut self, rows: usize) -> RowWriter<'_> {
        let [has_excess, excesses, bytes, bits] = &mut self.0;
        RowWriter {
            has_excess: has_excess.appender(rows * LANES / 8),
            excesses: excesses.appender(rows * LANES),
            bytes: bytes.appender(rows * ROW_BYTES),
            bits: bits.appender(rows * LANES),
        }
    }

    /// Appends the packet to `out`, and begins another.
    #[inline(never)]
    pub fn finish(&mut self, level: Level, out: &mut Vec<u8>) {
        let [has_excess, excesses, bytes, bits] = &mut self.0;
        out.extend_from_slice(has_excess.as_slice());
        dispatch!(level, simd => excesses.write_unary(simd, out));
        out.extend_from_slice(bytes.as_slice());
        dispatch!(level, simd => bits.write_bits(simd, out));
        has_excess.clear();
        bytes.clear();
    }
}

impl RowWriter<'_> {
    #[inline(always)]
    pub fn push<S: Simd>(&mut self, simd: S, row: &Residuals) {
        let ([low, high], widths) =
            (halves(simd, &row.words), u8x64::from_slice(simd, &row.widths));
        let [first, second] = bytes_of(low);
        // Most rows of a converging field need only two bytes of each residual.
        if (high[0] | high[1]).simd_eq(0).all_true() && widths.simd_le(16).all_true() {
            self.push_bytes(simd, [first, second], widths);
        } else {
            let [third, fourth] = bytes_of(high);
            self.push_bytes(simd, [first, second, third, fourth], widths);
        }
    }

    #[inline(always)]
    fn push_bytes<S: Simd, const BYTES: usize>(
        &mut self,
        simd: S,
        residuals: [u8x64<S>; BYTES],
        widths: u8x64<S>,
    ) {
        let (mut top, mut below) = (residuals[0], u8x64::splat(simd, 0));
        for (place, &byte) in residuals.iter().enumerate().skip(1) {
            let is_zero = byte.simd_eq(0);
            top = is_zero.select(top, byte);
            below = is_zero.select(below, u8x64::splat(simd, 8 * place as u8));
        }
        let lengths = below + bit_lengths(simd, top);
        let has_excess = lengths.simd_gt(widths);
        self.has_excess.extend(&has_excess.to_bitmask().to_le_bytes());
        self.excesses.push_chosen(lengths - widths, has_excess);

        let (plain, mut last) = (has_excess.select(lengths - 1, widths), residuals[0]);
        for (place, &byte) in residuals.iter().enumerate() {
            let is_whole = plain.simd_gt(8 * place as u8 + 7);
            if place == 0 && has_compress::<S>() || is_whole.any_true() {
                self.bytes.push_chosen(byte, is_whole);
            }
            last = is_whole.select(residuals[(place + 1).min(BYTES - 1)], last);
        }
        let end = power_of_two(simd, plain & 7);
        self.bits.push_chosen(last & (end - 1) | end, end.simd_gt(1));
    }
}

/// A packet that has been read.
#[derive(Default)]
pub struct Unpacker {
    has_excess: Vec<u8>,
    excesses: List,
    /// The number of plain bits of each residual.
    plain: List,
    bytes: List,
    /// First the number of each residual's remaining bits, and then those bits.
    bits: List,
    spare: List,
    bit_counts: Vec<u8>,
}

/// Gives the rows of a packet.
pub struct RowReader<'a> {
    has_excess: &'a [u8],
    plain: Reader<'a>,
    bytes: Reader<'a>,
    bits: Reader<'a>,
}

impl Unpacker {
    /// Takes a packet from `input`, given the widths of its rows.
    #[inline(never)]
    pub fn read(&mut self, level: Level, widths: &[[u8; LANES]], input: &mut &[u8]) -> Option<()> {
        input.split_off(..widths.len() * LANES / 8)?.clone_into(&mut self.has_excess);
        dispatch!(level, simd => {
            let planes = unary_planes(input, ones(&self.has_excess), WORD_BITS)?;
            self.excesses.read_unary(simd, &planes, &mut self.spare);
            let whole_bytes = self.count_plain_bits(simd, widths);
            self.bytes.clear().appender(whole_bytes).extend(input.split_off(..whole_bytes)?);
            let count = self.bits.as_slice().len();
            self.bit_counts.clear();
            self.bits.write_unary(simd, &mut self.bit_counts);
            let planes = unary_planes(&mut &self.bit_counts[..], count, 7)?;
            self.bits.read_bits(simd, &planes, input, &mut self.spare)
        })
    }

    /// Returns how many whole bytes they make.
    #[inline(always)]
    fn count_plain_bits<S: Simd>(&mut self, simd: S, widths: &[[u8; LANES]]) -> usize {
        let mut all_plain = self.plain.clear().appender(widths.len() * LANES);
        let mut bit_counts = self.bits.clear().appender(widths.len() * LANES);
        let (mut excesses, mut whole_bytes) = (self.excesses.reader(), u16x32::splat(simd, 0));
        for (has_excess, widths) in self.has_excess.as_chunks::<8>().0.iter().zip(widths) {
            let excesses = excesses.next_for(simd, mask_at(simd, has_excess, 0));
            // Only a damaged record exceeds the limit.
            let plain =
                (u8x64::from_slice(simd, widths) + excesses.saturating_sub(1)).min(WORD_BITS);
            all_plain.push(plain);
            bit_counts.push_chosen(plain & 7, (plain & 7).simd_gt(0));
            whole_bytes += (plain >> 3).pairwise_widening_add();
        }
        whole_bytes.iter().copied().map(usize::from).sum()
    }

    #[inline(always)]
    pub fn rows(&self) -> RowReader<'_> {
        let (plain, bytes, bits) = (self.plain.reader(), self.bytes.reader(), self.bits.reader());
        RowReader { has_excess: &self.has_excess, plain, bytes, bits }
    }
}

impl RowReader<'_> {
    #[inline(always)]
    pub fn next<S: Simd>(&mut self, simd: S) -> Row {
        let (has_excess, plain) = (mask_at(simd, self.has_excess, 0), self.plain.next(simd));
        self.has_excess = &self.has_excess[LANES / 8..];
        let (zero, bits) =
            (u8x64::splat(simd, 0), self.bits.next_for(simd, (plain & 7).simd_gt(0)));
        let mut bytes = [zero; 4];
        let mut last = has_excess.select(bits | power_of_two(simd, plain & 7), bits);
        for (place, byte) in bytes.iter_mut().enumerate() {
            let is_whole = plain.simd_gt(8 * place as u8 + 7);
            *byte = last;
            if place > 0 && is_whole.all_false() {
                break;
            }
            *byte = is_whole.select(self.bytes.next_for(simd, is_whole), last);
            last = is_whole.select(last, zero);
        }
        words_of(bytes)
    }
}

/// The low 16 bits of each word of `row`, and then the high.
#[inline(always)]
pub fn halves<S: Simd>(simd: S, row: &Row) -> [[u16x32<S>; 2]; 2] {
    let mut vectors = [u16x32::splat(simd, 0); 4];
    for (vector, bytes) in vectors.iter_mut().zip(row.as_chunks::<LANES>().0) {
        *vector = u8x64::from_slice(simd, bytes).bitcast();
    }
    let [a, b, c, d] = vectors;
    let (first, second) = (a.deinterleave(b), c.deinterleave(d));
    [[first.0, second.0], [first.1, second.1]]
}

/// The low byte of each of 64 numbers, and then the high.
#[inline(always)]
pub fn bytes_of<S: Simd>([first, second]: [u16x32<S>; 2]) -> [u8x64<S>; 2] {
    first.bitcast::<u8x64<S>>().deinterleave(second.bitcast::<u8x64<S>>()).into()
}

#[inline(always)]
fn words_of<S: Simd>([first, second, third, fourth]: [u8x64<S>; 4]) -> Row {
    let (even, odd) = (first.interleave(third), second.interleave(fourth));
    let ((a, b), (c, d)) = (even.0.interleave(odd.0), even.1.interleave(odd.1));
    let mut row = [0; ROW_BYTES];
    for (bytes, vector) in row.as_chunks_mut::<LANES>().0.iter_mut().zip([a, b, c, d]) {
        vector.store_slice(bytes);
    }
    row
}

/// The number of bits up to each byte's leading one.
#[inline(always)]
fn bit_lengths<S: Simd>(simd: S, bytes: u8x64<S>) -> u8x64<S> {
    let low = look_up(simd, [0, 1, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 4], bytes & 15);
    low.max(look_up(simd, [0, 5, 6, 6, 7, 7, 7, 7, 8, 8, 8, 8, 8, 8, 8, 8], bytes >> 4))
}

#[inline(always)]
fn power_of_two<S: Simd>(simd: S, exponents: u8x64<S>) -> u8x64<S> {
    look_up(simd, [1, 2, 4, 8, 16, 32, 64, 128, 0, 0, 0, 0, 0, 0, 0, 0], exponents)
}

#[inline(always)]
fn look_up<S: Simd>(simd: S, table: [u8; 16], indices: u8x64<S>) -> u8x64<S> {
    u8x64::block_splat(u8x16::from_slice(simd, &table)).swizzle_dyn_within_blocks(indices)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::tile::tests::levels;

    /// Residuals of every length, and their widths.
    fn rows() -> impl Strategy<Value = Vec<Residuals>> {
        let width = prop_oneof![0..3u8, 0..=WORD_BITS];
        let lanes = prop::collection::vec((any::<u32>(), 0..=32u32, width), LANES);
        let row = (lanes, prop::sample::select(&[3, 15, 16, 17, 32])).prop_map(|(lanes, most)| {
            let (mut residuals, mut widths) = ([0; ROW_BYTES], [0; LANES]);
            for (lane, (bits, shift, width)) in lanes.into_iter().enumerate() {
                let residual = bits.unbounded_shr(shift.max(32 - most));
                residuals.as_chunks_mut().0[lane] = residual.to_le_bytes();
                widths[lane] = width.min(most as u8 + 1);
            }
            Residuals { words: residuals, widths }
        });
        prop::collection::vec(row, 1..9)
    }

    fn pack(level: Level, rows: &[Residuals]) -> Vec<u8> {
        let (mut packer, mut out) = (Packer::default(), Vec::new());
        rows.iter().for_each(|row| dispatch!(level, simd => packer.writer(1).push(simd, row)));
        packer.finish(level, &mut out);
        out
    }

    fn unpack(level: Level, mut input: &[u8], rows: &[Residuals]) -> Option<Vec<Row>> {
        let mut unpacker = Unpacker::default();
        unpacker.read(level, &Vec::from_iter(rows.iter().map(|row| row.widths)), &mut input)?;
        let mut reader = unpacker.rows();
        Some(rows.iter().map(|_| dispatch!(level, simd => reader.next(simd))).collect())
    }

    proptest! {
        #[test]
        fn every_instruction_set_packs_the_same_bytes_and_unpacks_them(rows in rows()) {
            let bytes = pack(levels()[0], &rows);
            for level in levels() {
                prop_assert_eq!(&bytes, &pack(level, &rows));
                let found = unpack(level, &bytes, &rows);
                prop_assert_eq!(found, Some(rows.iter().map(|row| row.words).collect()));
            }
        }

        #[test]
        fn every_instruction_set_reads_damaged_bytes_alike(
            rows in rows(),
            bytes in prop::collection::vec(prop_oneof![Just(0), Just(255), any::<u8>()], 0..2000),
        ) {
            let first = unpack(levels()[0], &bytes, &rows);
            for level in levels() {
                prop_assert_eq!(&first, &unpack(level, &bytes, &rows));
            }
        }
    }
}
