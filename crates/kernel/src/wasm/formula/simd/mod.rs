//! The vector operations of the fast path, for AVX-512, AVX2 and plain Rust. All three give the
//! same bits.

/// Implements methods of [`Simd`] that are one expression of intrinsics on vectors.
#[cfg(target_arch = "x86_64")]
macro_rules! intrinsics {
    ($($name:ident($($operand:ident),+) => $body:expr;)*) => {$(
        #[inline(always)]
        fn $name(self, $($operand: Self::Vector),+) -> Self::Vector {
            // SAFETY: `self` exists only if the processor has the instructions.
            unsafe { $body }
        }
    )*};
}

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

#[cfg(target_arch = "x86_64")]
pub(super) use {avx2::Avx2, avx512::Avx512};

pub(super) use portable::Portable;

use super::obstacle::{Obstacle, Part};

/// The most fields that share a vector.
pub(super) const QUAD: usize = 4;

/// An implementation of [`Simd`] that this processor supports.
#[derive(Clone, Copy)]
pub(super) enum Instructions {
    #[cfg(target_arch = "x86_64")]
    Avx512(Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2),
    Portable,
}

impl Instructions {
    /// Every supported implementation with its name, the fastest first.
    pub fn supported() -> Vec<(&'static str, Instructions)> {
        let candidates = [
            #[cfg(target_arch = "x86_64")]
            Avx512::detect().map(|s| ("avx512", Instructions::Avx512(s))),
            #[cfg(target_arch = "x86_64")]
            Avx2::detect().map(|s| ("avx2", Instructions::Avx2(s))),
            Some(("portable", Instructions::Portable)),
        ];
        candidates.into_iter().flatten().collect()
    }

    /// The fastest, unless `STRATUS_VECTORS` names another. Any other name, such as `none`, turns
    /// the fast path off.
    fn chosen() -> Option<(&'static str, Instructions)> {
        let wanted = std::env::var("STRATUS_VECTORS").ok();
        let mut supported = Instructions::supported().into_iter();
        supported.find(|(name, _)| wanted.as_ref().is_none_or(|it| it == name))
    }

    pub fn choose() -> Result<Instructions, Obstacle> {
        let obstacle = || Part::Declaration.obstacle("runs with STRATUS_VECTORS set");
        Instructions::chosen().map(|(_, instructions)| instructions).ok_or_else(obstacle)
    }
}

/// The name of the instructions that the fast path uses, unless it is off.
pub(in crate::wasm) fn instruction_set() -> Option<&'static str> {
    Instructions::chosen().map(|(name, _)| name)
}

/// Evaluates `body` with `s` bound to the implementation that `instructions` holds.
macro_rules! with_simd {
    ($instructions:expr, |$s:ident| $body:expr) => {
        match $instructions {
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512($s) => $body,
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2($s) => $body,
            Instructions::Portable => {
                let $s = simd::Portable;
                $body
            }
        }
    };
}
pub(super) use with_simd;

/// Evaluates `body` in a function that is compiled with the instructions of `s`.
macro_rules! vectorised {
    ($s:expr, $body:expr) => {
        $s.enter(
            #[inline(always)]
            || $body,
        )
    };
}
pub(super) use vectorised;

/// Vectors of `N` lanes. A value of this type proves that the processor has the instructions.
///
/// An `unsafe` method requires only that the memory which it reads or writes is valid.
pub(super) trait Simd<const N: usize>: Copy {
    /// It must have the layout of `[f64; N]`.
    type Vector: Copy;

    /// Whether a vector is one register, and programs are assembled for these instructions.
    const IS_X86: bool = true;

    /// Calls `work` from a function that is compiled with these instructions. `work`, and every
    /// function that it calls with vectors, must be `#[inline(always)]`.
    fn enter<T>(self, work: impl FnOnce() -> T) -> T;

    #[inline(always)]
    fn splat(self, value: f64) -> Self::Vector {
        // SAFETY: the array is a whole vector.
        unsafe { self.load([value.to_bits(); N].as_ptr()) }
    }

    /// Reads `N` words.
    #[inline(always)]
    unsafe fn load(self, words: *const u64) -> Self::Vector {
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe { words.cast::<Self::Vector>().read_unaligned() }
    }

    /// Writes `N` words.
    #[inline(always)]
    unsafe fn store(self, words: *mut u64, vector: Self::Vector) {
        // SAFETY: the caller guarantees that the memory is valid.
        unsafe { words.cast::<Self::Vector>().write_unaligned(vector) }
    }

    /// The same vector, which the compiler then computes in the order of these calls.
    #[inline(always)]
    fn in_order(self, vector: Self::Vector) -> Self::Vector {
        vector
    }

    #[inline(always)]
    fn lanes(self, vector: Self::Vector) -> [u64; N] {
        let mut lanes = [0; N];
        // SAFETY: the array is a whole vector.
        unsafe { self.store(lanes.as_mut_ptr(), vector) };
        lanes
    }

    /// Reads `COUNT` words, which is 1, 2 or 4, and repeats them to fill a vector.
    #[inline(always)]
    unsafe fn repeat<const COUNT: usize>(self, words: *const u64) -> Self::Vector {
        let mut lanes = [0.0; N];
        // SAFETY: the caller guarantees that the memory is valid, and the array is a whole vector.
        unsafe {
            for (n, lane) in lanes.iter_mut().enumerate() {
                *lane = *words.cast::<f64>().add(n % COUNT);
            }
            self.load(lanes.as_ptr().cast())
        }
    }

    /// Reads the words with these `numbers`, which are below 8. It may also read the first `N` words.
    #[inline(always)]
    unsafe fn pick(self, words: *const u64, numbers: &[u64; N]) -> Self::Vector {
        let mut lanes = [0.0; N];
        // SAFETY: the caller guarantees that the memory is valid, and the array is a whole vector.
        unsafe {
            for n in 0..N {
                lanes[n] = *words.cast::<f64>().add(numbers[n] as usize);
            }
            self.load(lanes.as_ptr().cast())
        }
    }

    /// Reads and widens four float32 at `offset` from as many of `addresses` as fill a vector.
    unsafe fn load_quads(self, addresses: &[u64], offset: usize) -> Self::Vector;

    /// Reads four float32 at `offset` from each of the `addresses`, and gives a vector for each field.
    unsafe fn load_records(self, addresses: &[u64; N], offset: usize) -> [Self::Vector; QUAD];

    fn add(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn subtract(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn multiply(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn floor(self, a: Self::Vector) -> Self::Vector;
    /// `a` if it is less than `b`, and otherwise `b`.
    fn lesser(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn add_integers(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn or(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn xor(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;

    /// `a / b`, given `1 / b`. Correcting `a * inverse` with two fused multiply-adds rounds correctly,
    /// unless a step underflows or overflows. (Brisebarre, Muller and Raina 2004, "Accelerating
    /// correctly rounded floating-point division when the divisor is known in advance".)
    fn divide(self, a: Self::Vector, b: Self::Vector, inverse: Self::Vector) -> Self::Vector;

    /// The rounded sum and its exact error, by Knuth's TwoSum.
    #[inline(always)]
    fn two_sum(self, a: Self::Vector, b: Self::Vector) -> [Self::Vector; 2] {
        let sum = self.add(a, b);
        let from_b = self.subtract(sum, a);
        [sum, self.add(self.subtract(a, self.subtract(sum, from_b)), self.subtract(b, from_b))]
    }

    /// The sum, if it is exact in every lane.
    #[inline(always)]
    fn exact_sum(self, a: Self::Vector, b: Self::Vector) -> Option<Self::Vector> {
        let [sum, error] = self.two_sum(a, b);
        self.is_zero(error).then_some(sum)
    }

    /// The sign bit of each lane, the first lane's lowest.
    fn signs(self, vector: Self::Vector) -> u64;

    /// Whether every lane is 0.0 or -0.0.
    fn is_zero(self, vector: Self::Vector) -> bool;

    /// The greater of two numbers, where -0.0 is less than 0.0; or `a`, if `b` is a quiet NaN.
    fn greater(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;

    /// Rounds `values` to integers, and adds them to the low 51 bits of `totals`. The high bits of
    /// the result are arbitrary.
    fn accumulate(self, totals: Self::Vector, values: Self::Vector) -> Self::Vector;

    fn transpose(self, rows: [Self::Vector; N]) -> [Self::Vector; N];

    /// The even lanes of `a` and then of `b`, and likewise the odd lanes.
    fn unzip(self, a: Self::Vector, b: Self::Vector) -> [Self::Vector; 2];

    /// Turns `N` items of `F` lanes each into one vector for each of those lanes. `F` is a power of two.
    #[inline(always)]
    fn fields_apart<const F: usize>(self, mut vectors: [Self::Vector; F]) -> [Self::Vector; F] {
        for _ in 0..F.ilog2() {
            let before = vectors;
            for n in 0..F / 2 {
                [vectors[n], vectors[n + F / 2]] = self.unzip(before[2 * n], before[2 * n + 1]);
            }
        }
        vectors
    }
}
