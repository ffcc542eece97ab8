//! The operations that only AVX-512 has instructions for.
//!
//! Elsewhere the library would do them one lane at a time, so they use tables and multiplications.
//! Every function is inlined, so that it is compiled with its caller's instruction set.

use std::array::from_fn;

use fearless_simd::prelude::*;
use fearless_simd::{
    Level, mask8x64, mask16x16, mask16x32, u8x16, u8x64, u16x16, u16x32, u32x16, u64x2,
};

/// For each subset of eight lanes, the shuffles that move them together, and apart again.
static SHUFFLES: [[[u8; 16]; 256]; 2] = {
    let (mut shuffles, mut index) = ([[[0; 16]; 256]; 2], 0);
    while index < 256 * 16 {
        let (lanes, lane, byte) = (index / 16, index / 2 % 8, index % 2);
        if lanes >> lane & 1 == 1 {
            let place = 2 * (lanes & ((1usize << lane) - 1)).count_ones() as usize + byte;
            shuffles[0][lanes][place] = (2 * lane + byte) as u8;
            shuffles[1][lanes][2 * lane + byte] = place as u8;
        }
        index += 1;
    }
    shuffles
};

/// The same for lanes of one byte.
static BYTE_SHUFFLES: [[u64; 256]; 2] = {
    let (mut shuffles, mut index) = ([[0; 256]; 2], 0);
    while index < 256 * 8 {
        let (lanes, lane) = (index / 8, index % 8);
        if lanes >> lane & 1 == 1 {
            let place = (lanes & ((1usize << lane) - 1)).count_ones();
            shuffles[0][lanes] |= (lane as u64) << (8 * place);
            shuffles[1][lanes] |= (place as u64) << (8 * lane);
        }
        index += 1;
    }
    shuffles
};

#[cfg(test)]
thread_local!(pub static LEVEL: std::cell::Cell<Level> = Level::new().into());

/// This processor's instruction set, unless a test has chosen another.
pub fn level() -> Level {
    #[cfg(test)]
    return LEVEL.get();
    #[cfg(not(test))]
    Level::new()
}

/// Evaluates `$body` with this processor's instructions. The library's `dispatch!` would also compile
/// it for SSE4.2, which takes minutes.
#[cfg(target_arch = "x86_64")]
macro_rules! vectorised {
    ($simd:ident => $body:expr) => {
        match crate::lanes::level() {
            fearless_simd::Level::Avx512($simd) => fearless_simd::Simd::vectorize(
                $simd,
                #[inline(always)]
                || $body,
            ),
            fearless_simd::Level::Avx2($simd) => fearless_simd::Simd::vectorize(
                $simd,
                #[inline(always)]
                || $body,
            ),
            level => {
                let $simd = level.as_sse2().expect("every x86-64 processor has SSE2");
                $body
            }
        }
    };
}
#[cfg(not(target_arch = "x86_64"))]
macro_rules! vectorised {
    ($simd:ident => $body:expr) => {
        fearless_simd::dispatch!(crate::lanes::level(), $simd => $body)
    };
}
pub(crate) use vectorised;

/// Whether vectors have only 16 bytes. The packer's code is then so long that it is not inlined: a
/// copy in each loop would take minutes to compile.
pub const fn is_narrow<S: Simd>() -> bool {
    S::u8s::LEN == 16
}

const fn is_avx512<S: Simd>() -> bool {
    S::u8s::LEN == 64
}

/// Stores the `chosen` lanes at the start of `room`, and returns their size in bytes.
#[inline(always)]
pub fn store_chosen<S: Simd>(lanes: u16x32<S>, chosen: mask16x32<S>, room: &mut [u8; 64]) -> usize {
    let bits = chosen.to_bitmask() as u32;
    if const { is_avx512::<S>() } {
        lanes.compress(chosen).to_bytes().store_array(room);
    } else {
        let (bytes, mut used) = (lanes.to_bytes().to_array(), 0);
        for (block, bits) in bytes.as_chunks::<16>().0.iter().zip(bits.to_le_bytes()) {
            u8x16::from_slice(lanes.simd, block)
                .swizzle_dyn_within_blocks(SHUFFLES[0][usize::from(bits)])
                .store_slice(&mut room[used..][..16]);
            used += 2 * bits.count_ones() as usize;
        }
    }
    2 * bits.count_ones() as usize
}

/// Spreads the first of `bytes` over the `chosen` lanes. The other lanes are arbitrary.
#[inline(always)]
pub fn load_chosen<S: Simd>(simd: S, chosen: u16, bytes: &[u8; 32]) -> u16x16<S> {
    if const { is_avx512::<S>() } {
        let lanes = u16x16::from_bytes(SimdFrom::simd_from(simd, *bytes));
        return lanes.expand(mask16x16::from_bitmask(simd, chosen.into()));
    }
    let [low, high] = chosen.to_le_bytes();
    let first = u8x16::from_slice(simd, &bytes[..16]);
    let second = u8x16::from_slice(simd, &bytes[2 * low.count_ones() as usize..][..16]);
    let first = first.swizzle_dyn_within_blocks(SHUFFLES[1][usize::from(low)]);
    first.combine(second.swizzle_dyn_within_blocks(SHUFFLES[1][usize::from(high)])).bitcast()
}

/// Stores those of `bytes` whose tag is the `wanted` one at the start of `room`, and returns how many.
#[inline(always)]
pub fn join_bytes<S: Simd>(
    bytes: u8x64<S>,
    (tags, wanted): (u8x64<S>, u8),
    room: &mut [u8; 64],
) -> usize {
    let chosen = tags.simd_eq(wanted);
    let bits = chosen.to_bitmask();
    if const { is_avx512::<S>() } {
        bytes.compress(chosen).store_array(room);
    } else {
        let (simd, bytes, mut used) = (bytes.simd, bytes.to_array(), 0);
        for (block, bits) in bytes.as_chunks().0.iter().zip(bits.to_le_bytes().as_chunks().0) {
            let joined = u8x16::load_array(simd, *block)
                .swizzle_dyn_within_blocks(byte_shuffle(simd, 0, *bits, [0, 8]))
                .to_array();
            for (half, bits) in joined.as_chunks::<8>().0.iter().zip(bits) {
                room[used..][..8].copy_from_slice(half);
                used += bits.count_ones() as usize;
            }
        }
    }
    bits.count_ones() as usize
}

/// The inverse of [`join_bytes`]. The other lanes are arbitrary.
#[inline(always)]
pub fn spread_bytes<S: Simd>(
    bytes: &[u8; 64],
    (tags, wanted): (u8x64<S>, u8),
) -> (u8x64<S>, usize) {
    let (simd, chosen) = (tags.simd, tags.simd_eq(wanted));
    let all_bits = chosen.to_bitmask();
    if const { is_avx512::<S>() } {
        return (u8x64::load_array_ref(simd, bytes).expand(chosen), all_bits.count_ones() as usize);
    }
    let (mut blocks, mut used) = ([u8x16::splat(simd, 0); 4], 0);
    for (block, &bits) in blocks.iter_mut().zip(all_bits.to_le_bytes().as_chunks().0) {
        let shuffle = byte_shuffle(simd, 1, bits, [0, bits[0].count_ones().into()]);
        *block = u8x16::from_slice(simd, &bytes[used..][..16]).swizzle_dyn_within_blocks(shuffle);
        used += u16::from_le_bytes(bits).count_ones() as usize;
    }
    (blocks[0].combine(blocks[1]).combine(blocks[2].combine(blocks[3])), used)
}

/// One of the [`BYTE_SHUFFLES`] for each half of a block, which takes its bytes from `firsts` on.
#[inline(always)]
fn byte_shuffle<S: Simd>(simd: S, table: usize, bits: [u8; 2], firsts: [u64; 2]) -> u8x16<S> {
    let half = |n: usize| BYTE_SHUFFLES[table][usize::from(bits[n])] + firsts[n] * (u64::MAX / 255);
    u64x2::load_array(simd, [half(0), half(1)]).to_bytes()
}

/// Stores the first `sizes` bytes of each word of eight, one after another, and returns their sum.
/// `out` must have 8 bytes to spare.
#[inline(always)]
pub fn join_words<S: Simd>(
    simd: S,
    words: &[[u8; 128]],
    sizes: &[[u32; 16]],
    out: &mut [u8],
) -> usize {
    let mut end = 0;
    for (words, sizes) in words.iter().zip(sizes) {
        let (room, mut used) = (out[end..].first_chunk_mut::<{ 128 + 8 }>().expect("room"), 0);
        if const { is_avx512::<S>() } {
            for (&half, is_used) in words.as_chunks().0.iter().zip(used_bytes(simd, sizes)) {
                u8x64::load_array(simd, half)
                    .compress(is_used)
                    .store_slice(&mut room[used..][..64]);
                used += is_used.to_bitmask().count_ones() as usize;
            }
        } else {
            for (word, &size) in words.as_chunks::<8>().0.iter().zip(sizes) {
                room[used % 128..][..8].copy_from_slice(word);
                used += size as usize;
            }
        }
        end += used;
    }
    end
}

/// The inverse of [`join_words`]. The other bytes of each word are arbitrary. It fails unless `bytes`
/// have 136 to spare.
#[inline(always)]
pub fn split_words<S: Simd>(
    simd: S,
    bytes: &[u8],
    sizes: &[[u32; 16]],
    words: &mut [[u8; 128]],
) -> Option<usize> {
    let mut end = 0;
    for (words, sizes) in words.iter_mut().zip(sizes) {
        let (next, mut used) = (bytes.get(end..)?.first_chunk::<{ 128 + 8 }>()?, 0);
        if const { is_avx512::<S>() } {
            for (half, is_used) in words.as_chunks_mut().0.iter_mut().zip(used_bytes(simd, sizes)) {
                u8x64::from_slice(simd, &next[used..][..64]).expand(is_used).store_array(half);
                used += is_used.to_bitmask().count_ones() as usize;
            }
        } else {
            for (word, &size) in words.as_chunks_mut::<8>().0.iter_mut().zip(sizes) {
                word.copy_from_slice(&next[used % 128..][..8]);
                used += size as usize;
            }
        }
        end += used;
    }
    Some(end)
}

/// For each half of 16 words of eight bytes, the bytes that lie within the words' `sizes`.
#[inline(always)]
fn used_bytes<S: Simd>(simd: S, sizes: &[u32; 16]) -> [mask8x64<S>; 2] {
    let sizes = u32x16::load_array(simd, *sizes).to_bytes();
    let places = u8x64::load_array(simd, from_fn(|n| n as u8 % 8));
    let first = sizes.swizzle_dyn(u8x64::load_array(simd, from_fn(|n| n as u8 / 8 * 4)));
    let second = sizes.swizzle_dyn(u8x64::load_array(simd, from_fn(|n| n as u8 / 8 * 4 + 32)));
    [places.simd_lt(first), places.simd_lt(second)]
}

/// Transposes the four quarters of four vectors.
#[inline(always)]
pub fn quarters<S: Simd>([a, b, c, d]: [u32x16<S>; 4]) -> [u32x16<S>; 4] {
    let ((a, c), (b, d)) = (swap_halves(a, c), swap_halves(b, d));
    let ((a, b), (c, d)) = (swap_quarters(a, b), swap_quarters(c, d));
    [a, b, c, d]
}

/// Swaps the second half of one vector with the first of the other.
#[inline(always)]
fn swap_halves<S: Simd>(a: u32x16<S>, b: u32x16<S>) -> (u32x16<S>, u32x16<S>) {
    let (a, b) = (a.split(), b.split());
    (a.0.combine(b.0), a.1.combine(b.1))
}

/// The same within each half.
#[inline(always)]
fn swap_quarters<S: Simd>(a: u32x16<S>, b: u32x16<S>) -> (u32x16<S>, u32x16<S>) {
    if const { is_avx512::<S>() } {
        let even = u8x64::load_array(a.simd, from_fn(|n| (n & !16 | (n & 16) << 2) as u8));
        let (a, b) = (a.to_bytes(), b.to_bytes());
        return (
            a.concat_swizzle_dyn(b, even).bitcast(),
            a.concat_swizzle_dyn(b, even + 16).bitcast(),
        );
    }
    let (a, b) = (a.split(), b.split());
    let (a, b) = ((a.0.split(), a.1.split()), (b.0.split(), b.1.split()));
    let first = a.0.0.combine(b.0.0).combine(a.1.0.combine(b.1.0));
    (first, a.0.1.combine(b.0.1).combine(a.1.1.combine(b.1.1)))
}

/// Brings a line into the second-level cache. The address need not be valid.
#[inline(always)]
pub fn prefetch(line: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and no address can make it fail.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(line.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = line;
}

/// The shifted lanes, and the bits that were shifted out. Each count must be below 16.
#[inline(always)]
pub fn shift_left<S: Simd>(lanes: u16x32<S>, counts: u16x32<S>) -> (u16x32<S>, u16x32<S>) {
    if const { is_avx512::<S>() } {
        return (lanes << (counts & 15), lanes >> 1 >> (!counts & 15));
    }
    let powers = [1, 2, 4, 8, 16, 32, 64, 128, 0, 0, 0, 0, 0, 0, 0, 0];
    let powers = look_up(powers, (counts * 0x0101) ^ 0x0800);
    (lanes * powers, high_product(lanes, powers))
}

/// Each count must be below 16.
#[inline(always)]
pub fn shift_right<S: Simd>(lanes: u16x32<S>, counts: u16x32<S>) -> u16x32<S> {
    if const { is_avx512::<S>() } {
        return lanes >> (counts & 15);
    }
    let powers = [0, 128, 64, 32, 16, 8, 4, 2, 1, 0, 0, 0, 0, 0, 0, 0];
    counts
        .simd_eq(0)
        .select(lanes, high_product(lanes, look_up(powers, (counts * 0x0101) ^ 8) & 0xfffe))
}

/// The high 16 bits of each product.
#[inline(always)]
fn high_product<S: Simd>(a: u16x32<S>, b: u16x32<S>) -> u16x32<S> {
    let (mut lanes, b) = (a.to_array(), b.to_array());
    for (lane, b) in lanes.iter_mut().zip(b) {
        *lane = ((u32::from(*lane) * u32::from(b)) >> 16) as u16;
    }
    u16x32::load_array(a.simd, lanes)
}

/// The number of bits up to the leading one of each lane, which must be below 256.
#[inline(always)]
pub fn bit_length<S: Simd>(lanes: u16x32<S>) -> u16x32<S> {
    let low = look_up([0, 1, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 4], lanes & 15);
    low.max(look_up([0, 5, 6, 6, 7, 7, 7, 7, 8, 8, 8, 8, 8, 8, 8, 8], lanes >> 4))
}

/// Replaces each byte, which must be below 16, with its entry in `table`.
#[inline(always)]
fn look_up<S: Simd>(table: [u8; 16], lanes: u16x32<S>) -> u16x32<S> {
    let table = u8x64::block_splat(u8x16::load_array(lanes.simd, table));
    table.swizzle_dyn_within_blocks(lanes.to_bytes()).bitcast()
}
