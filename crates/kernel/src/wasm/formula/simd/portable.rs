//! Vectors as arrays, for any processor. The compiler vectorises what it can.

use std::array::from_fn;

use super::{QUAD, Simd};
use crate::wasm::lane::ROUNDER;

type Vector = [f64; 4];

#[derive(Clone, Copy)]
pub struct Portable;

/// Implements methods of [`Simd`] from an expression for one lane.
macro_rules! by_lane {
    ($($name:ident($($operand:ident),+) => $body:expr;)*) => {$(
        #[inline(always)]
        fn $name(self, $($operand: Vector),+) -> Vector {
            from_fn(|lane| {
                $(let $operand = $operand[lane];)+
                $body
            })
        }
    )*};
}

/// Reads four float32, and widens them.
#[inline(always)]
pub unsafe fn load_narrow(bytes: *const u8) -> Vector {
    // SAFETY: the caller guarantees that the memory is valid.
    let [a, b, c, d] = unsafe { bytes.cast::<[f32; 4]>().read_unaligned() };
    [a.into(), b.into(), c.into(), d.into()]
}

#[inline(always)]
fn half(lane: f64, number: usize) -> u32 {
    (lane.to_bits() >> (32 * number)) as u32
}

#[inline(always)]
fn joined([low, high]: [u32; 2]) -> f64 {
    f64::from_bits(u64::from(low) | u64::from(high) << 32)
}

impl Simd<4> for Portable {
    type Vector = Vector;

    #[cfg(target_arch = "x86_64")]
    const IS_X86: bool = false;

    by_lane! {
        subtract(a, b) => a - b;
        multiply(a, b) => a * b;
        divide(a, b) => a / b;
        and(a, b) => f64::from_bits(a.to_bits() & b.to_bits());
        xor(a, b) => f64::from_bits(a.to_bits() ^ b.to_bits());
        greater_halves(a, b) => joined(from_fn(|n| half(a, n).max(half(b, n))));
        choose(choice, a, b) => if choice.is_sign_negative() { a } else { b };
        greater(a, b) => if b >= a && b.total_cmp(&a).is_gt() { b } else { a };
        accumulate(a, b) => f64::from_bits(a.to_bits().wrapping_add((b + ROUNDER).to_bits()));
    }

    #[inline(never)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline(always)]
    unsafe fn load_records(self, first: *const u8, stride: usize) -> [Vector; QUAD] {
        // SAFETY: the caller guarantees that the memory is valid.
        self.transpose(from_fn(|n| unsafe { load_narrow(first.add(n * stride)) }))
    }

    #[inline(always)]
    unsafe fn store_records(self, first: *mut u8, stride: usize, fields: [Vector; QUAD]) {
        for (n, record) in self.transpose(fields).into_iter().enumerate() {
            // SAFETY: the caller guarantees that the memory is valid.
            unsafe { *first.add(n * stride).cast() = record.map(|it| (it as f32).to_le_bytes()) }
        }
    }

    #[inline(always)]
    fn narrow(self, a: Vector, b: Vector) -> Vector {
        self.words(|n| ([a, b][n / 4][n % 4] as f32).to_bits() as usize)
    }

    #[inline(always)]
    fn permute(self, vectors: &[Vector], numbers: Vector) -> Vector {
        let word = |lanes: &[f64], n: usize| half(lanes[n / 2], n % 2) as usize;
        self.words(|n| word(vectors.as_flattened(), word(&numbers, n)))
    }

    #[inline(always)]
    fn transpose(self, rows: [Vector; 4]) -> [Vector; 4] {
        from_fn(|column| from_fn(|row| rows[row][column]))
    }

    #[inline(always)]
    fn fields_apart(self, totals: [Vector; QUAD]) -> [Vector; QUAD] {
        self.transpose(totals)
    }
}
