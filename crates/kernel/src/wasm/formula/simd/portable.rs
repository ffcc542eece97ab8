//! Vectors as arrays, for any processor. The compiler vectorises what it can.

use std::array::from_fn;

use super::{QUAD, Simd};
use crate::wasm::lane::ROUNDER;

type Vector = [f64; 4];

#[derive(Clone, Copy)]
pub struct Portable;

#[inline(always)]
fn on_bits(a: Vector, b: Vector, combine: impl Fn(u64, u64) -> u64) -> Vector {
    from_fn(|n| f64::from_bits(combine(a[n].to_bits(), b[n].to_bits())))
}

impl Simd<4> for Portable {
    type Vector = Vector;
    type Quad = Portable;

    #[inline(always)]
    fn quad(self) -> Portable {
        self
    }

    #[inline(never)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline(always)]
    fn splat(self, value: f64) -> Vector {
        [value; 4]
    }

    #[inline(always)]
    unsafe fn load(self, words: *const u64) -> Vector {
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe { *words.cast() }
    }

    #[inline(always)]
    unsafe fn store(self, words: *mut u64, vector: Vector) {
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe { *words.cast() = vector }
    }

    #[inline(always)]
    unsafe fn for_each_field(self, words: *const u64) -> Vector {
        // SAFETY: the caller guarantees that the memory is valid.
        self.splat(unsafe { *words.cast() })
    }

    #[inline(always)]
    unsafe fn load_narrow(self, bytes: *const u8) -> Vector {
        // SAFETY: the caller guarantees that the memory is valid.
        let fields: [[u8; 4]; 4] = unsafe { *bytes.cast() };
        from_fn(|n| f32::from_le_bytes(fields[n]).into())
    }

    #[inline(always)]
    unsafe fn load_records(self, first: *const u8, stride: usize) -> [Vector; QUAD] {
        // SAFETY: the caller guarantees that the memory is valid.
        self.transpose(from_fn(|n| unsafe { self.load_narrow(first.add(n * stride)) }))
    }

    #[inline(always)]
    unsafe fn store_records(self, first: *mut u8, stride: usize, fields: [Vector; QUAD]) {
        for (n, record) in self.transpose(fields).into_iter().enumerate() {
            // SAFETY: the caller guarantees that the memory is valid.
            unsafe { *first.add(n * stride).cast() = record.map(|it| (it as f32).to_le_bytes()) }
        }
    }

    #[inline(always)]
    fn add(self, a: Vector, b: Vector) -> Vector {
        from_fn(|n| a[n] + b[n])
    }

    #[inline(always)]
    fn subtract(self, a: Vector, b: Vector) -> Vector {
        from_fn(|n| a[n] - b[n])
    }

    #[inline(always)]
    fn multiply(self, a: Vector, b: Vector) -> Vector {
        from_fn(|n| a[n] * b[n])
    }

    #[inline(always)]
    fn divide(self, a: Vector, b: Vector) -> Vector {
        from_fn(|n| a[n] / b[n])
    }

    #[inline(always)]
    fn and(self, a: Vector, b: Vector) -> Vector {
        on_bits(a, b, |a, b| a & b)
    }

    #[inline(always)]
    fn or(self, a: Vector, b: Vector) -> Vector {
        on_bits(a, b, |a, b| a | b)
    }

    #[inline(always)]
    fn xor(self, a: Vector, b: Vector) -> Vector {
        on_bits(a, b, |a, b| a ^ b)
    }

    #[inline(always)]
    fn greater(self, a: Vector, b: Vector) -> Vector {
        from_fn(|n| if b[n] >= a[n] && b[n].total_cmp(&a[n]).is_gt() { b[n] } else { a[n] })
    }

    #[inline(always)]
    fn greater_halves(self, a: Vector, b: Vector) -> Vector {
        on_bits(a, b, u64::max)
    }

    #[inline(always)]
    fn add_product(self, c: Vector, a: Vector, b: Vector) -> Vector {
        from_fn(|n| a[n].mul_add(b[n], c[n]))
    }

    #[inline(always)]
    fn subtract_product(self, c: Vector, a: Vector, b: Vector) -> Vector {
        from_fn(|n| (-a[n]).mul_add(b[n], c[n]))
    }

    #[inline(always)]
    fn choose(self, choice: Vector, a: Vector, b: Vector) -> Vector {
        from_fn(|n| if choice[n].is_sign_negative() { a[n] } else { b[n] })
    }

    #[inline(always)]
    fn lanes_set(self, vector: Vector) -> u64 {
        (0..4).map(|n| u64::from(vector[n].to_bits() != 0) << n).sum()
    }

    #[inline(always)]
    fn accumulate(self, totals: Vector, values: Vector) -> Vector {
        on_bits(totals, self.add(values, self.splat(ROUNDER)), u64::wrapping_add)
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
