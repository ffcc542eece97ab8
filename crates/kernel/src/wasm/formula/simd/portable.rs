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
unsafe fn load_narrow(bytes: *const u8) -> Vector {
    // SAFETY: the caller guarantees that the memory is valid.
    let [a, b, c, d] = unsafe { bytes.cast::<[f32; 4]>().read_unaligned() };
    [a.into(), b.into(), c.into(), d.into()]
}

impl Simd<4> for Portable {
    type Vector = Vector;

    const IS_X86: bool = false;

    by_lane! {
        subtract(a, b) => a - b;
        multiply(a, b) => a * b;
        add(a, b) => a + b;
        floor(a) => a.floor();
        lesser(a, b) => if a < b { a } else { b };
        add_integers(a, b) => f64::from_bits(a.to_bits().wrapping_add(b.to_bits()));
        divide(a, b, _inverse) => a / b;
        or(a, b) => f64::from_bits(a.to_bits() | b.to_bits());
        xor(a, b) => f64::from_bits(a.to_bits() ^ b.to_bits());
        greater(a, b) => if b >= a && b.total_cmp(&a).is_gt() { b } else { a };
        accumulate(a, b) => f64::from_bits(a.to_bits().wrapping_add((b + ROUNDER).to_bits()));
    }

    #[inline(never)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline(always)]
    unsafe fn load_records(self, addresses: &[u64; 4], offset: usize) -> [Vector; QUAD] {
        // SAFETY: the caller guarantees that the memory is valid.
        self.transpose(from_fn(|n| unsafe { self.load_quads(&addresses[n..], offset) }))
    }

    #[inline(always)]
    unsafe fn load_quads(self, addresses: &[u64], offset: usize) -> Vector {
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe { load_narrow(std::ptr::with_exposed_provenance(addresses[0] as usize + offset)) }
    }

    #[inline(always)]
    fn signs(self, vector: Vector) -> u64 {
        (0..4).fold(0, |all, lane| all | vector[lane].to_bits() >> 63 << lane)
    }

    #[inline(always)]
    fn is_zero(self, vector: Vector) -> bool {
        vector == [0.0; 4]
    }

    #[inline(always)]
    fn transpose(self, rows: [Vector; 4]) -> [Vector; 4] {
        from_fn(|column| from_fn(|row| rows[row][column]))
    }

    #[inline(always)]
    fn unzip(self, a: Vector, b: Vector) -> [Vector; 2] {
        [[a[0], a[2], b[0], b[2]], [a[1], a[3], b[1], b[3]]]
    }
}
