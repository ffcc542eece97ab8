//! The *sieve*: a code for float32 values that are predicted to within a unit or so in the last place.
//!
//! Each residual gets a *digit* of two bits, which says whether it is -1, 0, 1 or *coarse*. The digits
//! of 64 residuals take a few instructions, in lanes of one byte. Only the coarse residuals, which are
//! about an eighth, go on to the [Golomb code](crate::pack). Those that do not fit a byte are *large*,
//! and are listed once more.
//!
//! An array pushes its digits, its large residuals, its coarse ones, and the lengths of those lists.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{i8x64, i32x16, u8x64, u16x32};

use crate::lanes::{join_bytes, prefetch, spread_bytes, vectorised};
use crate::number::{Number, VECTOR_BYTES};
use crate::pack::{Packer, ROW_BYTES, Unpacker};
use crate::predict::{MAX_PAST, RowPredictor, fused_guess};
use crate::rows::{Prediction, half, specialised};

type Vector = [u8; VECTOR_BYTES];
/// The values whose residuals fill a vector of bytes.
type Quad = [Vector; 4];
/// The digits of this many quads fill a vector. The first has the highest digit of each byte.
const CHUNK_QUADS: usize = 4;
const CHUNK_BYTES: usize = CHUNK_QUADS * size_of::<Quad>();
const QUAD_VALUES: usize = size_of::<Quad>() / 4;

/// How far ahead the past is brought into the second-level cache. The first level has too few buffers for
/// misses to keep up with this loop.
const LEAD_BYTES: usize = 4 << 10;

/// A digit is the residual plus one, up to this.
const COARSE: u8 = 3;
/// The Golomb widths of the two lists. With the first, no coarse residual has a long code.
const COARSE_WIDTH: u16 = 1;
const LARGE_WIDTH: u16 = 8;

/// About how many bits a coarse residual adds, and a large one.
const COARSE_BITS: usize = 5;
const LARGE_BITS: usize = 24;
/// An array is refused once those add more than this for each value. Its residuals are then so wide
/// that a code with widths for each field is much shorter.
const MAX_ADDED_BITS: usize = 2;
/// That is checked after this many quads at a time, when there is a like allowance for as many more.
const CHECKED_QUADS: usize = 32;
/// An array is also refused if fewer than one in this many residuals are not zero. The other codes
/// give a zero at most one bit.
const MAX_VALUES_A_MISS: usize = 4;

/// The lists of one array, whose memory serves the next too.
#[derive(Default)]
pub struct Sieve {
    digits: Vec<Vector>,
    /// Each is saturated to a byte. A vector can be stored after the last.
    coarse: Vec<u8>,
    /// In zigzag order.
    large: Vec<u32>,
    /// The coarse residuals, as they are packed.
    words: Vec<u32>,
}

/// How much of an array has been passed: quads, and coarse and large residuals.
#[derive(Clone, Copy, Default, PartialEq)]
struct Progress {
    quads: usize,
    coarse: usize,
    large: usize,
}

impl Progress {
    fn is_too_wide(self, spare_quads: usize) -> bool {
        let most_bits = MAX_ADDED_BITS * QUAD_VALUES * (self.quads + spare_quads);
        COARSE_BITS * self.coarse + LARGE_BITS * self.large > most_bits
    }
}

impl Sieve {
    /// Pushes the residuals of `values`, unless another code would be much shorter.
    pub fn encode(&mut self, by: Prediction, values: &[u8], packer: &mut Packer) -> Option<()> {
        self.begin(values.len());
        let most_large = MAX_ADDED_BITS * self.coarse.len() / LARGE_BITS;
        self.large.resize(self.large.len().max(most_large), 0);
        let (whole, rest) = values.split_at(values.len() - values.len() % CHUNK_BYTES);
        let mut done = Progress::default();
        for part in whole.chunks(CHECKED_QUADS * size_of::<Quad>()) {
            done = by.sift::<f32, 4>(quads(part), done.quads, self, done)?;
            (!done.is_too_wide(CHECKED_QUADS)).then_some(())?;
        }
        if !rest.is_empty() {
            let last = &padded(rest);
            done = by.with_padded_chunk(|it| it.sift::<f32, 4>(quads(last), 0, self, done))?;
        }
        (!done.is_too_wide(0) && self.has_many_misses()).then_some(())?;
        packer.push_bytes(self.digits.as_flattened());
        packer.push_words(&self.large[..done.large], LARGE_WIDTH);
        self.words.resize(self.words.len().max(done.coarse), 0);
        vectorised!(_simd => for (word, &byte) in self.words.iter_mut().zip(&self.coarse[..done.coarse]) {
            *word = ((byte << 1) ^ (byte as i8 >> 7) as u8).wrapping_sub(COARSE).into();
        });
        packer.push_words(&self.words[..done.coarse], COARSE_WIDTH);
        let lengths = [done.coarse, done.large].map(|it| (it as u32).to_le_bytes());
        packer.push_bytes(lengths.as_flattened());
        Some(())
    }

    /// The inverse of [`Sieve::encode`].
    pub fn decode(&mut self, by: Prediction, values: &mut [u8], from: &mut Unpacker) -> Option<()> {
        self.begin(values.len());
        let lengths = from.pop_bytes(8)?.as_chunks().0;
        let [coarse, large] = [0, 1].map(|n| u32::from_le_bytes(lengths[n]) as usize);
        (large <= coarse && coarse <= values.len() / 4).then_some(())?;
        from.pop_words(coarse, COARSE_WIDTH, &mut self.words)?;
        from.pop_words(large, LARGE_WIDTH, &mut self.large)?;
        let digits = from.pop_bytes(size_of_val(&*self.digits))?;
        self.digits.as_flattened_mut().copy_from_slice(digits);
        vectorised!(_simd => for (byte, &word) in self.coarse.iter_mut().zip(&self.words) {
            *byte = unzigzag(word.wrapping_add(COARSE.into())) as u8;
        });

        let (whole, rest) = values.split_at_mut(values.len() - values.len() % CHUNK_BYTES);
        let mut done = by.restore::<f32, 4>(whole, self, Progress::default())?;
        if !rest.is_empty() {
            let mut last = padded(rest);
            done = by.with_padded_chunk(|it| it.restore::<f32, 4>(&mut last, self, done))?;
            rest.copy_from_slice(&last[..rest.len()]);
        }
        (done == Progress { coarse, large, ..done }).then_some(())
    }

    fn begin(&mut self, array_bytes: usize) {
        self.digits.resize(array_bytes.div_ceil(CHUNK_BYTES), [0; _]);
        let room = (self.digits.len() * CHUNK_QUADS + 1) * QUAD_VALUES;
        self.coarse.resize(self.coarse.len().max(room), 0);
    }

    /// It looks at 32 digits of each chunk.
    fn has_many_misses(&self) -> bool {
        const ZEROS: u64 = u64::MAX / 3;
        let mut misses = 0;
        vectorised!(_simd => for (number, digits) in self.digits.iter().enumerate() {
            let changed = u64::from_le_bytes(digits.as_chunks().0[number % 8]) ^ ZEROS;
            misses += ((changed | changed >> 1) & ZEROS).count_ones() as usize;
        });
        misses * MAX_VALUES_A_MISS >= 32 * self.digits.len()
    }
}

impl Prediction<'_> {
    /// Calls `code` with the prediction of the padded chunk that the array ends within.
    fn with_padded_chunk<R>(self, code: impl FnOnce(Prediction) -> R) -> R {
        let start = self.past[0].len() - self.past[0].len() % CHUNK_BYTES;
        let past = self.past.map(|array| padded(&array[start..]));
        let rows = self.pattern.iter().cycle().skip(start / ROW_BYTES % self.pattern.len());
        let count = self.pattern.len().min(CHUNK_BYTES / ROW_BYTES);
        let pattern = &Vec::from_iter(rows.take(count).cloned());
        code(Prediction { past: past.each_ref().map(|it| &it[..]), pattern, ..self })
    }

    /// Adds whole chunks to the lists. They begin at the quad `first` of the past. Returns `None` if there
    /// are too many large residuals.
    #[inline(never)]
    fn sift<T: Number<N>, const N: usize>(
        self,
        values: &[Quad],
        first: usize,
        sieve: &mut Sieve,
        done: Progress,
    ) -> Option<Progress> {
        specialised!(self.sift_with(values, first, sieve, done))
    }

    #[inline(always)]
    fn sift_with<S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
        self,
        simd: S,
        values: &[Quad],
        first: usize,
        Sieve { digits, coarse, large, .. }: &mut Sieve,
        done: Progress,
    ) -> Option<Progress> {
        let mut guesser = Guesser::<TERMS>::new(self, first..first + values.len());
        let chunks = &mut digits[done.quads / CHUNK_QUADS..][..values.len().div_ceil(CHUNK_QUADS)];
        let (mut coarse_room, mut large_room) =
            (&mut coarse[done.coarse..], &mut large[done.large..]);
        let mut all = u16x32::splat(simd, 0);
        for (number, quad) in values.iter().enumerate() {
            // The step has just read the newest iteration.
            let guesses = guesser.guess::<S, T, N>(simd, number, 1);
            let mut misses = [i32x16::splat(simd, 0); 4];
            for n in 0..4 {
                misses[n] = T::misses(u8x64::load_array_ref(simd, &quad[n]), guesses[n]).bitcast();
            }
            let [a, b, c, d] = misses;
            let bytes = a.saturating_narrow(b).saturating_narrow(c.saturating_narrow(d));
            let digits = (bytes + 1).to_bytes().min(COARSE);
            all = all << 2 & 0xfcfc | u16x32::from_bytes(digits);
            all.to_bytes().store_array(&mut chunks[number / CHUNK_QUADS]);
            let count =
                join_bytes(bytes.to_bytes(), (digits, COARSE), coarse_room.first_chunk_mut()?);
            coarse_room = &mut coarse_room[count..];
            if let lanes @ 1.. = large_lanes(bytes) {
                let listed = large_room.split_off_mut(..lanes.count_ones() as usize)?;
                list_large(lanes, &[a.into(), b.into(), c.into(), d.into()], listed);
            }
        }
        let left = [coarse_room.len(), large_room.len()];
        let quads = done.quads + values.len();
        Some(Progress { quads, coarse: coarse.len() - left[0], large: large.len() - left[1] })
    }

    /// The inverse of [`Prediction::sift`], from the past's first quad on.
    #[inline(never)]
    fn restore<T: Number<N>, const N: usize>(
        self,
        values: &mut [u8],
        sieve: &Sieve,
        done: Progress,
    ) -> Option<Progress> {
        specialised!(self.restore_with(values.as_chunks_mut().0.as_chunks_mut().0, sieve, done))
    }

    #[inline(always)]
    fn restore_with<S: Simd, T: Number<N>, const N: usize, const TERMS: usize>(
        self,
        simd: S,
        values: &mut [Quad],
        Sieve { digits, coarse, large, .. }: &Sieve,
        done: Progress,
    ) -> Option<Progress> {
        let mut guesser = Guesser::<TERMS>::new(self, 0..values.len());
        let chunks = &digits[done.quads / CHUNK_QUADS..][..values.len().div_ceil(CHUNK_QUADS)];
        let (mut coarse_left, mut large_left) = (&coarse[done.coarse..], &large[done.large..]);
        for (number, quad) in values.iter_mut().enumerate() {
            let all =
                u16x32::from_bytes(u8x64::load_array_ref(simd, &chunks[number / CHUNK_QUADS]));
            let digits = (all >> (6 - 2 * (number % CHUNK_QUADS) as u32)).to_bytes() & COARSE;
            let (listed, count) = spread_bytes(coarse_left.first_chunk()?, (digits, COARSE));
            coarse_left = &coarse_left[count..];
            let bytes = i8x64::from_bytes(digits.simd_eq(COARSE).select(listed, digits - 1));
            let (low, high) = bytes.widen();
            let ((a, b), (c, d)) = (low.widen(), high.widen());
            let mut misses = [a, b, c, d];
            if let lanes @ 1.. = large_lanes(bytes) {
                let mut words = [a.into(), b.into(), c.into(), d.into()];
                place_large(
                    lanes,
                    large_left.split_off(..lanes.count_ones() as usize)?,
                    &mut words,
                );
                for n in 0..4 {
                    misses[n] = i32x16::load_array(simd, words[n]);
                }
            }
            let guesses = guesser.guess::<S, T, N>(simd, number, 0);
            for n in 0..4 {
                T::with_misses(guesses[n], misses[n].bitcast()).store_array(&mut quad[n]);
            }
        }
        let (coarse, large) = (coarse.len() - coarse_left.len(), large.len() - large_left.len());
        Some(Progress { quads: done.quads + values.len(), coarse, large })
    }
}

/// Predicts consecutive quads.
struct Guesser<'a, const TERMS: usize> {
    past: [&'a [Quad]; MAX_PAST],
    pattern: &'a [[RowPredictor; 2]],
    /// The next quad's place in the pattern.
    turn: usize,
}

impl<'a, const TERMS: usize> Guesser<'a, TERMS> {
    #[inline(always)]
    fn new(by: Prediction<'a>, range: Range<usize>) -> Self {
        let (mut past, pattern) = ([&[][..]; MAX_PAST], by.pattern.as_chunks().0);
        for (own, all) in past.iter_mut().zip(by.past).take(TERMS + 1) {
            *own = &quads(all)[range.start..][..range.end - range.start];
        }
        Guesser { past, pattern, turn: range.start % pattern.len() }
    }

    /// Predicts the next quad, which has this `number` in the range. It prefetches the iterations from the
    /// age `cold` on.
    #[inline(always)]
    fn guess<S: Simd, T: Number<N>, const N: usize>(
        &mut self,
        simd: S,
        number: usize,
        cold: usize,
    ) -> [u8x64<S>; 4] {
        let (rows, mut guesses) = (&self.pattern[self.turn], [u8x64::splat(simd, 0); 4]);
        self.turn = if self.turn + 1 < self.pattern.len() { self.turn + 1 } else { 0 };
        for array in &self.past[cold..=TERMS] {
            for vector in &array[number] {
                prefetch(vector.as_ptr().wrapping_add(LEAD_BYTES));
            }
        }
        for (n, guess) in guesses.iter_mut().enumerate() {
            *guess = fused_guess::<S, T, N, TERMS>(
                #[inline(always)]
                |age| u8x64::load_array_ref(simd, &self.past[age][number][n]),
                #[inline(always)]
                |age| half(simd, &rows[n / 2].weights[age], n % 2),
                T::Floats::from_bytes(u8x64::splat(simd, 0)),
            );
        }
        guesses
    }
}

/// A bit for each residual that is saturated.
#[inline(always)]
fn large_lanes<S: Simd>(bytes: i8x64<S>) -> u64 {
    (bytes + 1).simd_lt(i8::MIN + 2).to_bitmask()
}

#[inline(always)]
fn list_large(mut lanes: u64, misses: &[[i32; 16]; 4], listed: &mut [u32]) {
    for word in listed {
        let miss = misses.as_flattened()[lanes.trailing_zeros() as usize % QUAD_VALUES];
        (*word, lanes) = ((miss << 1 ^ miss >> 31) as u32, lanes & (lanes - 1));
    }
}

/// The inverse of [`list_large`].
#[inline(always)]
fn place_large(mut lanes: u64, listed: &[u32], misses: &mut [[i32; 16]; 4]) {
    for &word in listed {
        misses.as_flattened_mut()[lanes.trailing_zeros() as usize % QUAD_VALUES] = unzigzag(word);
        lanes &= lanes - 1;
    }
}

#[inline(always)]
fn unzigzag(word: u32) -> i32 {
    (word >> 1) as i32 ^ -((word & 1) as i32)
}

#[inline(always)]
fn quads(array: &[u8]) -> &[Quad] {
    array.as_chunks().0.as_chunks().0
}

/// Zeros are predicted exactly, so they add only digits.
fn padded(rest: &[u8]) -> [u8; CHUNK_BYTES] {
    let mut chunk = [0; CHUNK_BYTES];
    chunk[..rest.len()].copy_from_slice(rest);
    chunk
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::lanes::LEVEL;
    use crate::pack::tests::levels;
    use crate::predict::{Predictor, pattern};

    /// With no weights, each guess is the newest value. So these are the residuals of the values.
    fn with_residuals<R>(misses: &[i32], code: impl FnOnce(Prediction, &[u8]) -> R) -> R {
        let old = 1.5_f32.to_bits();
        let values = misses.iter().flat_map(|&miss| old.wrapping_add_signed(miss).to_le_bytes());
        let (past, pattern) =
            (old.to_le_bytes().repeat(misses.len()), pattern(&[Predictor::<4>::read(&[0; 3])]));
        code(Prediction { past: [&past; _], terms: 2, pattern: &pattern }, &Vec::from_iter(values))
    }

    fn encoded(misses: &[i32]) -> Option<Box<[u8]>> {
        let mut packer = Packer::with_capacity(0);
        with_residuals(misses, |by, values| Sieve::default().encode(by, values, &mut packer))?;
        Some(packer.finish())
    }

    /// Whether they are the residuals, unless the bytes are malformed.
    fn decodes_to(bytes: &[u8], misses: &[i32]) -> Option<bool> {
        with_residuals(misses, |by, values| {
            let (mut found, mut unpacker) = (vec![0; values.len()], Unpacker::new(bytes)?);
            Sieve::default().decode(by, &mut found, &mut unpacker)?;
            Some(found == values && unpacker.is_empty())
        })
    }

    /// Mostly digits, and some at each edge of a byte, of a half and of a word.
    fn misses() -> impl Strategy<Value = Vec<i32>> {
        let edges = [-129, -128, -127, 126, 127, 128, -32769, 32768, i32::MIN, i32::MAX];
        let miss = prop_oneof![200 => -1..=1, 20 => -127..127, 2 => prop::sample::select(edges.to_vec()), 1 => any::<i32>()];
        prop::collection::vec(miss, 1000..5000)
    }

    proptest! {
        #[test]
        fn every_processor_writes_and_reads_the_same_lists(misses in misses(), damage: (usize, u8)) {
            let bytes = encoded(&misses).expect("few are coarse");
            let mut damaged = bytes.clone();
            damaged[bytes.len() - 1 - damage.0 % 600.min(bytes.len())] = damage.1;
            let expected = decodes_to(&damaged, &misses);
            for level in levels() {
                let own = LEVEL.replace(level);
                let found = (encoded(&misses), decodes_to(&bytes, &misses), decodes_to(&damaged, &misses));
                LEVEL.set(own);
                prop_assert_eq!(found, (Some(bytes.clone()), Some(true), expected));
            }
        }
    }

    #[test]
    fn wide_residuals_are_refused_and_so_are_mostly_zeros() {
        let is_sieved = |cycle: &[i32]| encoded(&cycle.repeat(9000 / cycle.len())).is_some();
        assert!(is_sieved(&[0, 1, -1, 0, 5]) && is_sieved(&[0, 0, 1]));
        assert!(!is_sieved(&[0, 5]) && !is_sieved(&[0, 1, -1, 0, 1, 500]));
        assert!(!is_sieved(&[0, 0, 0, 0, 0, 0, 1]));
    }

    /// Disks hold these bytes, so every release on every processor has to agree on them.
    #[test]
    fn the_format_is_stable() {
        let miss = |n: i32| if n % 11 == 0 { n * n % 200 - 60 } else { n * n / 7 % 3 - 1 };
        let bytes = encoded(&Vec::from_iter((0..3000).map(miss))).unwrap();
        let hash = bytes.iter().fold(0u32, |hash, &byte| hash.wrapping_mul(31) ^ u32::from(byte));
        assert_eq!((bytes.len(), hash), (1312, 4_292_097_044));
    }
}
