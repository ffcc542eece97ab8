//! The operations that a formula may use.
//!
//! Every value has 64 bits. A float32 is widened to float64, an int32 is zero-extended, and a
//! boolean is 0 or 1. No operation can fail, because both sides of every branch are computed.

use crate::wasm::math::ON_DOUBLES;

#[inline(always)]
fn float(bits: u64) -> f64 {
    f64::from_bits(bits)
}

/// The eight bytes from `index` on, with zeros past the end.
#[inline(always)]
fn look_up(tables: &[u8], index: u64) -> u64 {
    let rest = tables.get(index as usize..).unwrap_or_default();
    let short = || std::array::from_fn(|n| *rest.get(n).unwrap_or(&0));
    u64::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(short))
}

macro_rules! operations {
    (|$a:ident, $b:ident, $c:ident, $tables:ident| $($(#[$about:meta])* $name:ident => $value:expr,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        pub(super) enum Operation {
            $($(#[$about])* $name,)*
            /// One of [`ON_DOUBLES`], applied to `a` and `b` only where `c` is true, because it is
            /// slow.
            Call(usize),
        }

        impl Operation {
            /// Applies the operation to each lane. Unused operands are not read.
            #[inline(always)]
            #[allow(unused_variables)]
            pub fn apply<const N: usize>(self, [a, b, c]: [&[u64; N]; 3], $tables: &[u8], out: &mut [u64; N]) {
                match self {
                    $(Operation::$name => for lane in 0..N {
                        let ($a, $b, $c) = (a[lane], b[lane], c[lane]);
                        out[lane] = $value;
                    },)*
                    Operation::Call(index) => for lane in (0..N).filter(|&lane| c[lane] != 0) {
                        out[lane] = ON_DOUBLES[index](float(a[lane]), float(b[lane])).to_bits();
                    },
                }
            }

            #[inline(always)]
            pub fn apply_once(self, [a, b, c]: [u64; 3], tables: &[u8]) -> u64 {
                let mut out = [0];
                self.apply([&[a], &[b], &[c]], tables, &mut out);
                out[0]
            }
        }
    };
}

operations! { |a, b, c, tables|
    Add => (float(a) + float(b)).to_bits(),
    Subtract => (float(a) - float(b)).to_bits(),
    Multiply => (float(a) * float(b)).to_bits(),
    Divide => (float(a) / float(b)).to_bits(),
    MultiplyAdd => float(a).mul_add(float(b), float(c)).to_bits(),
    ScaleByPowerOfTwo => libm::ldexp(float(a), b as i32).to_bits(),
    Root => float(a).sqrt().to_bits(),
    Floor => float(a).floor().to_bits(),
    Ceiling => float(a).ceil().to_bits(),
    Truncate => float(a).trunc().to_bits(),
    Nearest => float(a).round_ties_even().to_bits(),
    CopySign => float(a).copysign(float(b)).to_bits(),
    /// Rounds to float32. After one basic operation on float32 operands, this double rounding gives
    /// the same result as a float32 operation.
    Narrow => f64::from(float(a) as f32).to_bits(),
    Less => u64::from(float(a) < float(b)),
    AtMost => u64::from(float(a) <= float(b)),
    Equal => u64::from(float(a) == float(b)),
    ToInteger => float(a) as i64 as u64,
    ToFloat => (a as i64 as f64).to_bits(),
    ToInteger32 => u64::from(float(a) as i32 as u32),
    FromFloat32Bits => f64::from(f32::from_bits(a as u32)).to_bits(),
    UnsignedToFloat => (a as f64).to_bits(),

    And => a & b,
    Or => a | b,
    Xor => a ^ b,
    AddIntegers => a.wrapping_add(b),
    SubtractIntegers => a.wrapping_sub(b),
    MultiplyIntegers => a.wrapping_mul(b),
    // Lifting makes an item fail where WebAssembly's division would trap.
    DivideSigned => (a as i64).checked_div(b as i64).unwrap_or(0) as u64,
    DivideUnsigned => a.checked_div(b).unwrap_or(0),
    RemainderSigned => (a as i64).checked_rem(b as i64).unwrap_or(0) as u64,
    RemainderUnsigned => a.checked_rem(b).unwrap_or(0),
    ShiftLeft => a.wrapping_shl(b as u32),
    ShiftRight => a.wrapping_shr(b as u32),
    ShiftRightSigned => (a as i64).wrapping_shr(b as u32) as u64,
    /// Extends the sign of an int32.
    Widen => a as i32 as u64,
    SameBits => u64::from(a == b),
    LessSigned => u64::from((a as i64) < b as i64),
    LessUnsigned => u64::from(a < b),
    /// In each half, the greater of the two as unsigned integers.
    GreaterHalves => u64::from(((a >> 32) as u32).max((b >> 32) as u32)) << 32 | u64::from((a as u32).max(b as u32)),
    /// `b` if `a` is not zero, and otherwise `c`.
    Select => if a != 0 { b } else { c },
    /// The eight bytes at index `a` of the module's tables.
    LookUp => look_up(tables, a),
}
