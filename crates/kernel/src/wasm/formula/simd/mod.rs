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

pub(super) use portable::{Portable, load_narrow};

use super::obstacle::{Obstacle, Part};

/// The fields that are folded together. A vector of totals holds them for one cell or two.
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
    pub fn choose() -> Result<Instructions, Obstacle> {
        let wanted = std::env::var("STRATUS_VECTORS").ok();
        let mut supported = Instructions::supported().into_iter();
        let found = supported.find(|(name, _)| wanted.as_ref().is_none_or(|it| it == name));
        let obstacle = || Part::Declaration.obstacle("runs with STRATUS_VECTORS set");
        found.map(|(_, instructions)| instructions).ok_or_else(obstacle)
    }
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

    /// The cells in a vector of a quad's totals. With two, the lanes are `u u v v w w ...`.
    const CELLS: usize = N / QUAD;
    /// Whether programs are assembled for these instructions.
    #[cfg(target_arch = "x86_64")]
    const IS_X86: bool = true;

    /// Calls `work` from a function that is compiled with these instructions. `work`, and every
    /// function that it calls with vectors, must be `#[inline(always)]`.
    fn enter<T>(self, work: impl FnOnce() -> T) -> T;

    #[inline(always)]
    fn splat(self, value: f64) -> Self::Vector {
        // SAFETY: the array is a whole vector.
        unsafe { self.load([value.to_bits(); N].as_ptr()) }
    }

    /// A vector of 32-bit words.
    #[inline(always)]
    fn words(self, word: impl Fn(usize) -> usize) -> Self::Vector {
        let mut lanes = [0; N];
        for (n, lane) in lanes.iter_mut().enumerate() {
            *lane = word(2 * n) as u64 | (word(2 * n + 1) as u64) << 32;
        }
        // SAFETY: the array is a whole vector.
        unsafe { self.load(lanes.as_ptr()) }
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

    /// Reads a word for each of [`CELLS`](Self::CELLS), and repeats them for each field. The
    /// default is for one cell.
    #[inline(always)]
    unsafe fn for_each_field(self, words: *const u64) -> Self::Vector {
        // SAFETY: the caller guarantees that the memory is valid.
        self.splat(unsafe { *words.cast() })
    }

    /// Reads four float32 from each of `N` records, and gives a vector for each field.
    unsafe fn load_records(self, first: *const u8, stride: usize) -> [Self::Vector; QUAD];

    /// Rounds to float32, and writes what `load_records` reads.
    unsafe fn store_records(self, first: *mut u8, stride: usize, fields: [Self::Vector; QUAD]);

    fn subtract(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn multiply(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn divide(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn and(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn xor(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;

    /// `a` where the top bit of `choice` is set, and `b` elsewhere.
    fn choose(self, choice: Self::Vector, a: Self::Vector, b: Self::Vector) -> Self::Vector;

    /// The greater of two numbers, where -0.0 is less than 0.0; or `a`, if `b` is a quiet NaN.
    fn greater(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;

    /// In each half of each lane, the greater of the two as unsigned integers.
    fn greater_halves(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;

    /// Rounds `values` to integers, and adds them to the low 51 bits of `totals`. The high bits of
    /// the result are arbitrary.
    fn accumulate(self, totals: Self::Vector, values: Self::Vector) -> Self::Vector;

    /// Rounds the lanes of `a` and then of `b` to float32.
    fn narrow(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;

    /// For each 32-bit word of `numbers`, the word of `vectors` with that number.
    fn permute(self, vectors: &[Self::Vector], numbers: Self::Vector) -> Self::Vector;

    fn transpose(self, rows: [Self::Vector; N]) -> [Self::Vector; N];

    /// Transposes the totals of `N` cells into one vector for each field.
    fn fields_apart(self, totals: [Self::Vector; QUAD]) -> [Self::Vector; QUAD];
}
