//! Stores a list of short bit strings, 64 strings at a time.
//!
//! Plane 0 has the first bit of every string. Plane 1 has the second bit of every string that has
//! one, and so on. A plane is then a vector comparison's mask, and the strings that go on are moved
//! together by one `compress`. So the work follows the number of bits, and no bit is shifted into
//! place by itself. Each plane is padded to whole bytes.
//!
//! Every function is inlined, so that it is compiled with its caller's instruction set.

use fearless_simd::prelude::*;
use fearless_simd::{mask8x64, u8x16, u8x64, u64x2};

/// The bytes in a vector, on every processor.
pub const LANES: usize = 64;

/// For each subset of eight lanes, the shuffles that move their bytes together and apart. Only
/// AVX-512 has instructions for that, and the library's substitutes are slower than these.
struct Shuffles {
    /// For the low and the high half of 16 bytes.
    compress: [[u64; 256]; 2],
    expand: [u64; 256],
}

static SHUFFLES: Shuffles = {
    let (mut shuffles, mut index) = (Shuffles { compress: [[0; 256]; 2], expand: [0; 256] }, 0);
    while index < 256 * 8 {
        let (lanes, lane) = (index / 8, index as u64 % 8);
        if lanes >> lane & 1 == 1 {
            let place = (lanes & ((1usize << lane) - 1)).count_ones() as u64;
            shuffles.compress[0][lanes] |= lane << (8 * place);
            shuffles.compress[1][lanes] |= (lane + 8) << (8 * place);
            shuffles.expand[lanes] |= place << (8 * lane);
        }
        index += 1;
    }
    shuffles
};

/// Whether moving bytes together or apart is one instruction.
#[inline(always)]
pub fn has_compress<S: Simd>() -> bool {
    S::u8s::LEN == LANES
}

/// A list of bytes, with room to load or store a whole vector at its end.
#[derive(Default)]
pub struct List {
    bytes: Vec<u8>,
    len: usize,
}

/// Appends to a [`List`]. It is a separate value so that its length can stay in a register.
pub struct Appender<'a> {
    room: &'a mut [u8],
    /// The list's length, if it took all that room.
    end: usize,
    final_len: &'a mut usize,
}

impl List {
    pub fn clear(&mut self) -> &mut List {
        self.len = 0;
        self
    }

    /// Makes room for `most` more bytes.
    #[inline(always)]
    pub fn appender(&mut self, most: usize) -> Appender<'_> {
        if self.bytes.len() < self.len + most + 2 * LANES {
            self.bytes.resize(self.len + most + 2 * LANES, 0);
        }
        Appender {
            end: self.bytes.len(),
            room: &mut self.bytes[self.len..],
            final_len: &mut self.len,
        }
    }

    pub fn as_slice(&self) -> &[u8] {
        &self.bytes[..self.len]
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader(&self.bytes)
    }

    /// Appends one plane to `out`. For some bytes, `split` gives their bits, which of them stay in
    /// the list, and their new values. Zeros must give neither a bit nor a byte that stays.
    #[inline(always)]
    fn peel<S: Simd>(
        &mut self,
        simd: S,
        out: &mut Vec<u8>,
        split: impl Fn(u8x64<S>) -> (mask8x64<S>, mask8x64<S>, u8x64<S>),
    ) {
        let (bytes, len, start, mut kept) = (&mut self.bytes[..], self.len, out.len(), 0);
        bytes[len..][..LANES].fill(0);
        out.resize(start + len.div_ceil(LANES) * 8, 0);
        for (index, word) in out[start..].as_chunks_mut().0.iter_mut().enumerate() {
            let (bits, stays, rest) =
                split(u8x64::from_slice(simd, &bytes[index * LANES..][..LANES]));
            *word = bits.to_bitmask().to_le_bytes();
            kept += store_chosen(rest, stays, &mut bytes[kept..]);
        }
        out.truncate(start + len.div_ceil(8));
        self.len = kept;
    }

    /// Appends each byte `n` to `out` as `n - 1` ones and a zero, and empties the list.
    #[inline(always)]
    pub fn write_unary<S: Simd>(&mut self, simd: S, out: &mut Vec<u8>) {
        let mut plane = 0;
        while self.len > 0 {
            plane += 1;
            let limit = u8x64::splat(simd, plane);
            self.peel(
                simd,
                out,
                #[inline(always)]
                |numbers| (numbers.simd_gt(limit), numbers.simd_gt(limit), numbers),
            );
        }
    }

    /// Appends to `out` the bits below each byte's leading one, and empties the list. No byte may be
    /// less than 2.
    #[inline(always)]
    pub fn write_bits<S: Simd>(&mut self, simd: S, out: &mut Vec<u8>) {
        while self.len > 0 {
            self.peel(
                simd,
                out,
                #[inline(always)]
                |bits| ((bits & 1).simd_eq(1), bits.simd_gt(3), bits >> 1),
            );
        }
    }

    /// Makes a byte for each bit of `plane`. Those of `later` go where it has a one, and zeros
    /// elsewhere. Then `finish` is given each vector, with its number.
    #[inline(always)]
    fn merge<S: Simd>(
        &mut self,
        simd: S,
        (plane, later): (&[u8], &List),
        finish: impl Fn(usize, u8x64<S>) -> u8x64<S>,
    ) {
        let (mut merged, mut later) = (self.clear().appender(8 * plane.len()), later.reader());
        for index in 0..plane.len().div_ceil(8) {
            let goes_on = mask_at(simd, plane, index);
            merged.push(finish(index, later.next_for(simd, goes_on)));
        }
    }

    /// The inverse of [`List::write_unary`], for the `planes` that [`unary_planes`] found.
    #[inline(always)]
    pub fn read_unary<S: Simd>(&mut self, simd: S, planes: &[&[u8]], spare: &mut List) {
        self.clear().appender(0);
        for &plane in planes.iter().rev() {
            spare.merge(
                simd,
                (plane, self),
                #[inline(always)]
                |_, later| later + 1,
            );
            std::mem::swap(self, spare);
        }
    }

    /// The inverse of [`List::write_bits`], without the leading ones. `counts` are the planes of the
    /// number of bits in each byte, in unary.
    #[inline(always)]
    pub fn read_bits<S: Simd>(
        &mut self,
        simd: S,
        counts: &[&[u8]],
        input: &mut &[u8],
        spare: &mut List,
    ) -> Option<()> {
        let mut planes = input.split_off(..counts.iter().map(|plane| plane.len()).sum())?;
        self.clear().appender(0);
        for &goes_on in counts.iter().rev() {
            let bits = planes.split_off(planes.len() - goes_on.len()..)?;
            spare.merge(
                simd,
                (goes_on, self),
                #[inline(always)]
                |index, later| mask_at(simd, bits, index).select(later + later + 1, later + later),
            );
            std::mem::swap(self, spare);
        }
        Some(())
    }
}

/// Takes the planes of `count` unary numbers from `input`. Fails if a number exceeds `most`.
#[inline(always)]
pub fn unary_planes<'a>(input: &mut &'a [u8], mut count: usize, most: u8) -> Option<Vec<&'a [u8]>> {
    let mut planes = Vec::with_capacity(most.into());
    while count > 0 {
        let plane = input.split_off(..count.div_ceil(8)).filter(|_| planes.len() < most.into())?;
        count = ones(plane);
        planes.push(plane);
    }
    Some(planes)
}

#[inline(always)]
pub fn ones(plane: &[u8]) -> usize {
    let mut count = 0;
    for index in 0..plane.len().div_ceil(8) {
        count += word_at(plane, index).count_ones() as usize;
    }
    count
}

#[inline(always)]
pub fn mask_at<S: Simd>(simd: S, plane: &[u8], index: usize) -> mask8x64<S> {
    mask8x64::from_bitmask(simd, word_at(plane, index))
}

#[inline(always)]
fn word_at(plane: &[u8], index: usize) -> u64 {
    let rest = &plane[8 * index..];
    match rest.first_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// Stores the `chosen` bytes at the start of `room`, and returns their number.
#[inline(always)]
fn store_chosen<S: Simd>(bytes: u8x64<S>, chosen: mask8x64<S>, room: &mut [u8]) -> usize {
    let (simd, room, lanes) = (bytes.simd, &mut room[..LANES], chosen.to_bitmask());
    if has_compress::<S>() {
        bytes.compress(chosen).store_slice(room);
        return lanes.count_ones() as usize;
    }
    let (mut count, bytes) = (0, bytes.to_array());
    for (index, lanes) in lanes.to_le_bytes().into_iter().enumerate() {
        let block = u8x16::from_slice(simd, &bytes.as_chunks::<16>().0[index / 2]);
        let shuffle = u64x2::splat(simd, SHUFFLES.compress[index % 2][usize::from(lanes)]);
        let moved: u64x2<S> = block.swizzle_dyn_within_blocks(shuffle.to_bytes()).bitcast();
        room[count..][..8].copy_from_slice(&moved[0].to_le_bytes());
        count += lanes.count_ones() as usize;
    }
    count
}

impl Appender<'_> {
    #[inline(always)]
    pub fn push<S: Simd>(&mut self, bytes: u8x64<S>) {
        self.extend(bytes.as_slice());
    }

    #[inline(always)]
    pub fn push_chosen<S: Simd>(&mut self, bytes: u8x64<S>, chosen: mask8x64<S>) {
        let count = store_chosen(bytes, chosen, self.room);
        self.room = &mut std::mem::take(&mut self.room)[count..];
    }

    #[inline(always)]
    pub fn extend(&mut self, bytes: &[u8]) {
        self.room[..bytes.len()].copy_from_slice(bytes);
        self.room = &mut std::mem::take(&mut self.room)[bytes.len()..];
    }
}

impl Drop for Appender<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        *self.final_len = self.end - self.room.len();
    }
}

/// Reads a [`List`] in order.
pub struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    #[inline(always)]
    pub fn next<S: Simd>(&mut self, simd: S) -> u8x64<S> {
        let bytes = u8x64::from_slice(simd, &self.0[..LANES]);
        self.0 = &self.0[LANES..];
        bytes
    }

    /// The next bytes, in the `chosen` lanes. The other lanes are zero.
    #[inline(always)]
    pub fn next_for<S: Simd>(&mut self, simd: S, chosen: mask8x64<S>) -> u8x64<S> {
        let (bytes, lanes) = (&self.0[..LANES], chosen.to_bitmask());
        self.0 = &self.0[lanes.count_ones() as usize..];
        if has_compress::<S>() {
            return u8x64::from_slice(simd, bytes).expand(chosen);
        }
        let (mut blocks, mut count) = ([u8x16::splat(simd, 0); 4], 0);
        for (block, &[low, high]) in blocks.iter_mut().zip(lanes.to_le_bytes().as_chunks().0) {
            let after_low = u64::from(low.count_ones()) * 0x0101_0101_0101_0101;
            let shuffle =
                [SHUFFLES.expand[usize::from(low)], SHUFFLES.expand[usize::from(high)] + after_low];
            *block = u8x16::from_slice(simd, &bytes[count..][..16])
                .swizzle_dyn_within_blocks(u64x2::from_slice(simd, &shuffle).to_bytes());
            count += (low.count_ones() + high.count_ones()) as usize;
        }
        let [a, b, c, d] = blocks;
        chosen.select(a.combine(b).combine(c.combine(d)), u8x64::splat(simd, 0))
    }
}
