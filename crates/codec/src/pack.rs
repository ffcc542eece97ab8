//! Packs 32-bit residuals into an exponential Golomb code.
//!
//! Each residual comes with a *width*: the number of its low bits that are expected to be noise.
//! Its code says in unary how many bits longer than that it is (its *excess*), and then has its
//! *plain* bits, which are those below the leading one.
//!
//! To suit vector instructions, residuals are assigned to 32 lanes in turn. Each lane is a stack of
//! bits whose top is in a register, and all lanes spill 16 bits at a time to one stack of bytes
//! (Giesen, "Interleaved entropy coders", 2014). So the last residual packed is the first unpacked.
//! A code is unpacked in up to three steps. The first has its unary part and as many of its low
//! bits as fit. The other two have the remaining bits, and are usually empty.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i16x32, i32x16, u16x32, u32x16};

use crate::lanes::{
    bit_length, is_narrow, load_chosen, shift_left, shift_right, store_chosen, vectorised,
};

pub const LANES: usize = 32;
/// A row has a 32-bit word for each lane.
pub const ROW_BYTES: usize = 4 * LANES;
pub type Row = [u8; ROW_BYTES];

/// The greatest width.
pub const WORD_BITS: u16 = 32;
/// The most bits that a lane pushes or pops at once.
const STEP_BITS: u32 = 16;
/// A residual that is at least this much longer than its width has all its 32 bits written.
const ESCAPE: u32 = 15;
/// A register with no pending bits. The leading one marks where a register's bits end, and at least
/// `STEP_BITS` bits are always below it.
const EMPTY: u32 = 1 << STEP_BITS;

/// A stack of residuals and plain bytes that is being written.
pub struct Packer {
    /// The stack, followed by room for it to grow.
    bytes: Vec<u8>,
    top: usize,
    /// The low halves of the registers, their high halves, and their numbers of leading zeros.
    registers: [[u16; LANES]; 3],
}

/// Pushes rows to a [`Packer`], and keeps its state in the processor's registers meanwhile.
pub struct Pusher<'a, S: Simd> {
    stack: &'a mut [u8],
    top: usize,
    low: u16x32<S>,
    high: u16x32<S>,
    free: u16x32<S>,
    owner: (&'a mut usize, &'a mut [[u16; LANES]; 3]),
}

impl Packer {
    pub fn with_capacity(bytes: usize) -> Packer {
        let registers = [0, 1, EMPTY.leading_zeros() as u16].map(|it| [it; LANES]);
        Packer { bytes: Vec::with_capacity(bytes), top: 0, registers }
    }

    /// The size that [`Packer::finish`] would give.
    pub fn len(&self) -> usize {
        self.top + ROW_BYTES
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.make_room(bytes.len());
        self.bytes[self.top..][..bytes.len()].copy_from_slice(bytes);
        self.top += bytes.len();
    }

    /// Some room above the top. [`Packer::advance`] pushes what is written there.
    #[inline(always)]
    pub fn room<const BYTES: usize>(&mut self) -> &mut [u8; BYTES] {
        self.make_room(BYTES);
        self.bytes[self.top..].first_chunk_mut().expect("room was made")
    }

    #[inline(always)]
    pub fn advance(&mut self, bytes: usize) {
        self.top += bytes;
    }

    /// Makes room for this many `rows`.
    #[inline(always)]
    pub fn pusher<S: Simd>(&mut self, simd: S, rows: usize) -> Pusher<'_, S> {
        // The longest code takes 48 bits, and a spill may store a vector beyond the top.
        self.make_room(rows * LANES * 6 + ROW_BYTES);
        let Packer { bytes, top, registers } = self;
        Pusher {
            stack: bytes,
            top: *top,
            low: u16x32::load_array(simd, registers[0]),
            high: u16x32::load_array(simd, registers[1]),
            free: u16x32::load_array(simd, registers[2]),
            owner: (top, registers),
        }
    }

    /// Pushes residuals that all have one `width`.
    pub fn push_words(&mut self, words: &[u32], width: u16) {
        let (rows, rest) = words.as_chunks::<LANES>();
        self.push_rows(rows, [width; LANES]);
        if !rest.is_empty() {
            let mut last = [0; LANES];
            last[..rest.len()].copy_from_slice(rest);
            self.push_rows(&[last], widths(rest.len(), width));
        }
    }

    #[inline(never)]
    fn push_rows(&mut self, rows: &[[u32; LANES]], widths: [u16; LANES]) {
        vectorised!(simd => {
            let mut pusher = self.pusher(simd, rows.len());
            for row in rows {
                let (first, second) = row.split_at(LANES / 2);
                let row = [u32x16::from_slice(simd, first), u32x16::from_slice(simd, second)];
                pusher.push(row, u16x32::load_array(simd, widths));
            }
        })
    }

    pub fn finish(mut self) -> Box<[u8]> {
        self.bytes.truncate(self.top);
        let [low, high, _] = self.registers;
        let halves = low.into_iter().zip(high).flat_map(<[u16; 2]>::from);
        self.bytes.extend(halves.flat_map(u16::to_le_bytes));
        self.bytes.into()
    }

    fn make_room(&mut self, bytes: usize) {
        if self.bytes.len() < self.top + bytes {
            self.bytes.resize(self.top + bytes, 0);
        }
    }
}

impl<S: Simd> Pusher<'_, S> {
    #[inline(always)]
    pub fn push(&mut self, residuals: [u32x16<S>; 2], widths: u16x32<S>) {
        if const { is_narrow::<S>() } {
            self.push_out_of_line(residuals, widths);
        } else {
            self.push_inline(residuals, widths);
        }
    }

    #[inline(never)]
    fn push_out_of_line(&mut self, residuals: [u32x16<S>; 2], widths: u16x32<S>) {
        self.push_inline(residuals, widths);
    }

    /// Most rows of a converging field have no code of 16 bits or more. Those are coded in 16-bit
    /// lanes, which takes half as many instructions.
    #[inline(always)]
    fn push_inline(&mut self, residuals: [u32x16<S>; 2], widths: u16x32<S>) {
        let (low, high) = halves(residuals);
        let excess = bit_length(shift_right(low, widths & 15).min(255));
        let counts = widths + (excess + excess).max(1);
        if (counts & !15 | high).simd_eq(0).all_true() {
            self.step::<false>(shift_left((low + low) | 1, excess).0, counts);
        } else {
            self.push_long(residuals, widths);
        }
    }

    #[inline(always)]
    fn push_long(&mut self, residuals: [u32x16<S>; 2], widths: u16x32<S>) {
        let widths = widths.widen();
        let (first, second) = (steps(residuals[0], widths.0), steps(residuals[1], widths.1));
        let (tail, tail_counts) = halves([first[2], second[2]]);
        if !tail_counts.simd_eq(0).all_true() {
            self.step::<true>(tail, tail_counts);
        }
        let (middle, head) = (halves([first[1], second[1]]), halves([first[0], second[0]]));
        self.step::<true>(middle.0, middle.1);
        self.step::<true>(head.0, head.1);
    }

    /// Pushes `counts` of `bits` in each lane. A count may be 16 only if `IS_LONG`.
    #[inline(always)]
    fn step<const IS_LONG: bool>(&mut self, bits: u16x32<S>, counts: u16x32<S>) {
        let is_full = counts.bitcast::<i16x32<S>>().simd_gt(self.free.bitcast::<i16x32<S>>());
        let room = self.stack[self.top..].first_chunk_mut().expect("room was made");
        self.top += store_chosen(self.low, is_full, room);
        let low = is_full.select(self.high, self.low);
        let high = is_full.select(u16x32::splat(bits.simd, 0), self.high);
        let (shifted, carried) = shift_left(low, counts & 15);
        self.high = shift_left(high, counts & 15).0 | carried;
        self.low = shifted | bits & !shift_left(u16x32::splat(bits.simd, !0), counts & 15).0;
        self.free = (self.free - counts) & 15;
        if IS_LONG {
            let is_whole = counts.simd_eq(STEP_BITS as u16);
            (self.high, self.low) =
                (is_whole.select(low, self.high), is_whole.select(bits, self.low));
        }
    }
}

impl<S: Simd> Drop for Pusher<'_, S> {
    #[inline(always)]
    fn drop(&mut self) {
        *self.owner.0 = self.top;
        *self.owner.1 = [self.low.into(), self.high.into(), self.free.into()];
    }
}

/// Reads what a [`Packer`] wrote, last first. Its methods fail if the stack runs out.
#[derive(Clone, Copy)]
pub struct Unpacker<'a> {
    /// The whole record. The registers at its end allow a refill to load a whole vector at any
    /// `top`.
    bytes: &'a [u8],
    top: usize,
    registers: [[u32; LANES / 2]; 2],
}

impl<'a> Unpacker<'a> {
    pub fn new(bytes: &'a [u8]) -> Option<Unpacker<'a>> {
        let (stack, row) = bytes.split_last_chunk::<ROW_BYTES>()?;
        let mut registers = [[0; LANES / 2]; 2];
        for (register, &word) in registers.as_flattened_mut().iter_mut().zip(row.as_chunks().0) {
            *register = u32::from_le_bytes(word);
        }
        Some(Unpacker { bytes, top: stack.len(), registers })
    }

    /// Whether all that was pushed has been popped.
    pub fn is_empty(&self) -> bool {
        self.top == 0 && self.registers.as_flattened() == [EMPTY; LANES]
    }

    pub fn pop_bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        self.top = self.top.checked_sub(count)?;
        Some(&self.bytes[self.top..][..count])
    }

    /// Pops `count` bytes, and returns them with all that follows them in the record.
    pub fn pop_with_rest(&mut self, count: usize) -> Option<&'a [u8]> {
        self.pop_bytes(count).map(|_| &self.bytes[self.top..])
    }

    /// The inverse of [`Packer::push_words`], for this many words.
    pub fn pop_words(&mut self, count: usize, width: u16, words: &mut Vec<u32>) -> Option<()> {
        words.resize(count.next_multiple_of(LANES), 0);
        let (rows, last) = words.as_chunks_mut().0.split_at_mut(count / LANES);
        self.pop_rows(last, widths(count % LANES, width))?;
        self.pop_rows(rows, [width; LANES])?;
        words.truncate(count);
        Some(())
    }

    #[inline(never)]
    fn pop_rows(&mut self, rows: &mut [[u32; LANES]], widths: [u16; LANES]) -> Option<()> {
        vectorised!(simd => {
            // A copy can stay in the processor's registers.
            let mut copy = *self;
            for row in rows.iter_mut().rev() {
                let [first, second] = copy.pop(u16x32::load_array(simd, widths))?;
                first.store_slice(&mut row[..LANES / 2]);
                second.store_slice(&mut row[LANES / 2..]);
            }
            *self = copy;
            Some(())
        })
    }

    /// Pops a row, given the widths that it was pushed with.
    #[inline(always)]
    pub fn pop<S: Simd>(&mut self, widths: u16x32<S>) -> Option<[u32x16<S>; 2]> {
        if const { is_narrow::<S>() } {
            self.pop_out_of_line(widths)
        } else {
            self.pop_inline(widths)
        }
    }

    #[inline(never)]
    fn pop_out_of_line<S: Simd>(&mut self, widths: u16x32<S>) -> Option<[u32x16<S>; 2]> {
        self.pop_inline(widths)
    }

    #[inline(always)]
    fn pop_inline<S: Simd>(&mut self, widths: u16x32<S>) -> Option<[u32x16<S>; 2]> {
        let (simd, widths) = (widths.simd, widths.widen());
        let excess = [self.next_excess(simd, 0), self.next_excess(simd, 1)];
        let plain = [plain_bits(widths.0, excess[0]), plain_bits(widths.1, excess[1])];
        let heads = self.step([excess[0] + 1 + plain[0][0], excess[1] + 1 + plain[1][0]])?;
        let mut above = [excess[0].min(1), excess[1].min(1)];
        if !(plain[0][1] | plain[1][1]).simd_eq(0).all_true() {
            let middles = self.step([plain[0][1], plain[1][1]])?;
            if !(plain[0][2] | plain[1][2]).simd_eq(0).all_true() {
                let tails = self.step([plain[0][2], plain[1][2]])?;
                above = [above[0] << plain[0][2] | tails[0], above[1] << plain[1][2] | tails[1]];
            }
            above = [above[0] << plain[0][1] | middles[0], above[1] << plain[1][1] | middles[1]];
        }
        let first = above[0] << plain[0][0] | heads[0] >> (excess[0] + 1);
        Some([first, above[1] << plain[1][0] | heads[1] >> (excess[1] + 1)])
    }

    /// Counts the trailing zeros of half the registers.
    #[inline(always)]
    fn next_excess<S: Simd>(&self, simd: S, half: usize) -> u32x16<S> {
        let capped = u32x16::load_array(simd, self.registers[half]) | 1 << ESCAPE;
        (exponent(capped & !(capped - 1)) + 1) & ESCAPE
    }

    #[inline(always)]
    fn step<S: Simd>(&mut self, counts: [u32x16<S>; 2]) -> Option<[u32x16<S>; 2]> {
        let second = self.step_half(1, counts[1])?;
        Some([self.step_half(0, counts[0])?, second])
    }

    /// Pops `counts` bits from half the lanes, and refills them from the stack.
    #[inline(always)]
    fn step_half<S: Simd>(&mut self, half: usize, counts: u32x16<S>) -> Option<u32x16<S>> {
        let registers = u32x16::load_array(counts.simd, self.registers[half]);
        let kept = registers >> counts;
        let is_short = (kept >> STEP_BITS).simd_eq(0);
        let lanes = is_short.to_bitmask() as u16;
        self.top = self.top.checked_sub(2 * lanes.count_ones() as usize)?;
        let spilled = load_chosen(counts.simd, lanes, self.bytes.get(self.top..)?.first_chunk()?);
        let refilled = kept << STEP_BITS | spilled.combine(spilled).widen().0;
        self.registers[half] = is_short.select(refilled, kept).into();
        Some(registers ^ kept << counts)
    }
}

/// The widths of a row that has only `count` words. Its other lanes take one bit each.
fn widths(count: usize, width: u16) -> [u16; LANES] {
    std::array::from_fn(|lane| if lane < count { width } else { 0 })
}

/// The three steps of each code. The low half of a word has the bits, and the high half their count.
#[inline(always)]
fn steps<S: Simd>(residuals: u32x16<S>, widths: u32x16<S>) -> [u32x16<S>; 3] {
    let above = (residuals >> widths.min(31) >> (widths >> 5 & 1)).min(1 << (ESCAPE - 1));
    let excess = (exponent(above).max(126) - 126) & ESCAPE;
    let [head, middle, tail] = plain_bits(widths, excess);
    [
        ((residuals + residuals) | 1) << excess & 0xffff | (excess + 1 + head) << 16,
        residuals >> head & 0xffff | middle << 16,
        residuals >> head >> middle & 0xffff | tail << 16,
    ]
}

/// How many plain bits are in each step.
#[inline(always)]
fn plain_bits<S: Simd>(widths: u32x16<S>, excess: u32x16<S>) -> [u32x16<S>; 3] {
    let most = u32x16::splat(widths.simd, WORD_BITS.into());
    let all = excess.simd_eq(ESCAPE).select(most, (widths + excess.max(1) - 1).min(most));
    let head = all.min(excess ^ ESCAPE);
    let middle = (all - head).min(STEP_BITS);
    [head, middle, (all - head - middle) & 31]
}

/// 127 plus the position of the leading one, or 0 for zero. AVX2 cannot count leading zeros.
#[inline(always)]
fn exponent<S: Simd>(small: u32x16<S>) -> u32x16<S> {
    small.bitcast::<i32x16<S>>().to_float::<f32x16<S>>().bitcast::<u32x16<S>>() >> 23
}

/// The low 16 bits of each word, and the high.
#[inline(always)]
pub fn halves<S: Simd>([first, second]: [u32x16<S>; 2]) -> (u16x32<S>, u16x32<S>) {
    first.bitcast::<u16x32<S>>().deinterleave(second.bitcast::<u16x32<S>>())
}

#[cfg(test)]
pub mod tests {
    use fearless_simd::{Level, dispatch};
    use proptest::prelude::*;

    use super::*;

    /// Residuals, and their widths.
    type Rows = [[(u32, u16); LANES]];

    /// The instruction sets that this processor has.
    pub fn levels() -> impl Iterator<Item = Level> {
        let levels = [
            Some(Level::new()),
            #[cfg(target_arch = "x86_64")]
            Level::new().as_avx2().map(Level::Avx2),
            #[cfg(target_arch = "x86_64")]
            Level::new().as_sse4_2().map(Level::Sse4_2),
            Some(Level::baseline()),
        ];
        levels.into_iter().flatten()
    }

    /// Rows of short codes, of long ones, and of those near the limit between them.
    fn rows() -> impl Strategy<Value = Vec<[(u32, u16); LANES]>> {
        let row = |(most_width, most_excess): (u16, u32)| {
            let lane = (any::<u32>(), 0..=most_width, 0..=most_excess);
            prop::array::uniform32(lane.prop_map(|(bits, width, excess)| {
                (bits.unbounded_shr(32u32.saturating_sub(u32::from(width) + excess)), width)
            }))
        };
        let limits = [(1, 7), (0, 8), (13, 1), (14, 0), (15, 0), (16, 0), (2, 32), (32, 32)];
        prop::collection::vec(prop::sample::select(limits.to_vec()).prop_flat_map(row), 0..12)
    }

    /// The definition of the format, one lane at a time.
    fn pack_plainly(rows: &Rows) -> Vec<u8> {
        let (mut bytes, mut registers) = (Vec::new(), [EMPTY; LANES]);
        let steps = |&(residual, width): &(u32, u16)| {
            let width = u32::from(width);
            let excess = (32 - residual.unbounded_shr(width).leading_zeros()).min(ESCAPE);
            let all = if excess == ESCAPE { 32 } else { width + excess.saturating_sub(1) };
            let head = all.min(ESCAPE - excess);
            let middle = (all - head).min(STEP_BITS);
            [
                (residual >> (head + middle), all - head - middle),
                (residual >> head, middle),
                ((residual << 1 | 1) << excess, excess + 1 + head),
            ]
        };
        for (row, step) in rows.iter().flat_map(|row| (0..3).map(move |step| (row, step))) {
            for (register, lane) in registers.iter_mut().zip(row) {
                let (bits, count) = steps(lane)[step];
                if register.leading_zeros() < count {
                    bytes.extend((*register as u16).to_le_bytes());
                    *register >>= STEP_BITS;
                }
                *register = *register << count | bits & ((1 << count) - 1);
            }
        }
        bytes.extend(registers.into_iter().flat_map(u32::to_le_bytes));
        bytes
    }

    fn unpack<S: Simd>(simd: S, bytes: &[u8], rows: &Rows) -> Option<(Vec<[[u32; 16]; 2]>, bool)> {
        let mut unpacker = Unpacker::new(bytes)?;
        let widths = rows.iter().rev().map(|row| u16x32::load_array(simd, row.map(|it| it.1)));
        let found = widths
            .map(|widths| Some(unpacker.pop(widths)?.map(Into::into)))
            .collect::<Option<_>>()?;
        Some((found, unpacker.is_empty()))
    }

    fn residuals(row: &[(u32, u16); LANES]) -> [[u32; 16]; 2] {
        [0, 1].map(|half| row.as_chunks().0[half].map(|it| it.0))
    }

    proptest! {
        #[test]
        fn every_processor_packs_the_same_bytes(rows in rows()) {
            let bytes = pack_plainly(&rows);
            for level in levels() {
                let mut packer = Packer::with_capacity(0);
                for row in &rows {
                    dispatch!(level, simd => {
                        let widths = u16x32::load_array(simd, row.map(|it| it.1));
                        packer.pusher(simd, 1).push(residuals(row).map(|it| it.simd_into(simd)), widths);
                    });
                }
                prop_assert_eq!(&*packer.finish(), &bytes);
                let found = dispatch!(level, simd => unpack(simd, &bytes, &rows));
                prop_assert_eq!(found, Some((rows.iter().rev().map(residuals).collect(), true)));
            }
        }

        #[test]
        fn every_processor_reads_damaged_bytes_alike(
            rows in rows(),
            bytes in prop::collection::vec(prop_oneof![Just(0), any::<u8>()], ROW_BYTES..900),
        ) {
            let read = |level: Level| dispatch!(level, simd => unpack(simd, &bytes, &rows));
            prop_assert!(levels().all(|level| read(level) == read(Level::baseline())));
        }
    }
}
