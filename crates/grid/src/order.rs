//! Sorts rows by integer keys, in time that is proportional to their number.

use std::hint::black_box;

/// The counters for a digit of this size stay in a core's first cache.
const DIGIT_BITS: u32 = 11;
/// Fewer keys are compared, which is quicker than clearing the counters.
const MIN_RADIX_KEYS: usize = 512;
/// This many rows are read ahead together.
const GATHERED_ROWS: usize = 64;

/// The positions of `keys`, in the order of the keys. Equal keys keep their order.
///
/// This is a radix sort from the least significant digit. It skips bits that all the keys share.
pub fn order_of(keys: &[u64]) -> Vec<u32> {
    let mut order =
        Vec::from_iter(0..u32::try_from(keys.len()).expect("there are under 2^32 keys"));
    if keys.len() < MIN_RADIX_KEYS {
        order.sort_by_key(|&position| keys[position as usize]);
        return order;
    }
    let mut varying = keys.iter().fold(0, |bits, key| bits | (key ^ keys[0]));
    let (mut next, mut digits) = (vec![0; keys.len()], Vec::new());
    while varying != 0 {
        let (shift, mask) = (varying.trailing_zeros(), (1 << DIGIT_BITS) - 1);
        varying &= !(mask << shift);
        digits.clear();
        digits.extend(keys.iter().map(|key| (key >> shift & mask) as u16));
        let mut starts = [0u32; 1 << DIGIT_BITS];
        digits.iter().for_each(|&digit| starts[usize::from(digit)] += 1);
        starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for &position in &order {
            let start = &mut starts[usize::from(digits[position as usize])];
            next[*start as usize] = position;
            *start += 1;
        }
        std::mem::swap(&mut order, &mut next);
    }
    order
}

/// Gives `take` each position in `order`, with its `row`.
///
/// Rows are touched a few at a time before they are taken, so that their cache misses overlap.
#[inline]
pub fn gather<'a>(
    order: &[u32],
    row: impl Fn(u32) -> &'a [u8],
    mut take: impl FnMut(u32, &'a [u8]),
) {
    let mut rows: [&[u8]; GATHERED_ROWS] = [&[]; GATHERED_ROWS];
    for positions in order.chunks(GATHERED_ROWS) {
        let mut touched = 0;
        for (slot, &position) in rows.iter_mut().zip(positions) {
            *slot = row(position);
            if let [first, .., last] = **slot {
                touched ^= first ^ last;
            }
        }
        black_box(touched);
        positions.iter().zip(&rows).for_each(|(&position, row)| take(position, row));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_is_that_of_a_stable_sort() {
        for count in [0, 1, MIN_RADIX_KEYS - 1, MIN_RADIX_KEYS, 5000] {
            for mask in [0, 1, 1 << 63, 0xff00_0000_0f00_0001, u64::MAX] {
                let key = |n: u64| n.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(17) & mask;
                let keys = Vec::from_iter((0..count as u64).map(key));
                let mut expected = Vec::from_iter(0..count as u32);
                expected.sort_by_key(|&position| keys[position as usize]);
                assert_eq!(order_of(&keys), expected);
            }
        }
    }
}
