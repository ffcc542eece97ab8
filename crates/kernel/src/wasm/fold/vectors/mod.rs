//! The few operations on vectors that spreads and boxes need, in three forms that give the same
//! totals. Plain Rust serves any processor and any model. The other two can permute in one
//! instruction, but take only tables of up to [`LINE_LANES`] words.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod operations;
mod portable;
#[cfg(all(test, target_arch = "x86_64"))]
mod tests;

#[cfg(target_arch = "x86_64")]
pub(super) use {avx2::Avx2, avx512::Avx512};

pub(super) use operations::{
    Divisor, Index, LINE_LANES, ROUNDER, SMALL, Vectors, is_power_of_two, merge, rank, round_small,
};
pub(super) use portable::Portable;
