//! The operations that a formula may use.
//!
//! Every value has 64 bits. A float32 is widened to float64, an int32 is zero-extended, and a
//! boolean is 0 or 1. No operation can fail, because both sides of every branch are computed.

use crate::wasm::math;

/// A math function that a module imports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Function(u8);

impl Function {
    pub fn named(name: &str) -> Option<Function> {
        let names = &math::NAMES[..math::ON_DOUBLES.len()];
        names.iter().position(|&known| known == name).map(|index| Function(index as u8))
    }
}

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
            /// A math function of `a` and `b`. It is slow, so it is called only where `c` is true.
            Call(Function),
        }

        impl Operation {
            /// The result for one item. Unused operands are ignored.
            #[inline(always)]
            pub fn evaluate(self, [$a, $b, $c]: [u64; 3], $tables: &[u8]) -> u64 {
                match self {
                    $(Operation::$name => $value,)*
                    Operation::Call(_) if $c == 0 => 0,
                    Operation::Call(Function(index)) => {
                        math::ON_DOUBLES[usize::from(index)](float($a), float($b)).to_bits()
                    }
                }
            }

            /// Calls `work` with a constant, so that each operation gets its own loop.
            #[inline(always)]
            pub fn specialise(self, work: impl FnOnce(Operation)) {
                match self {
                    $(Operation::$name => work(Operation::$name),)*
                    Operation::Call(function) => work(Operation::Call(function)),
                }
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

    // Two operations, each rounded. Combining them saves a store and a load of a column.
    AddThenAdd => ((float(a) + float(b)) + float(c)).to_bits(),
    AddThenSubtract => ((float(a) + float(b)) - float(c)).to_bits(),
    AddThenTakeFrom => (float(c) - (float(a) + float(b))).to_bits(),
    AddThenMultiply => ((float(a) + float(b)) * float(c)).to_bits(),
    SubtractThenAdd => ((float(a) - float(b)) + float(c)).to_bits(),
    SubtractThenSubtract => ((float(a) - float(b)) - float(c)).to_bits(),
    SubtractThenTakeFrom => (float(c) - (float(a) - float(b))).to_bits(),
    SubtractThenMultiply => ((float(a) - float(b)) * float(c)).to_bits(),
    MultiplyThenAdd => (float(a) * float(b) + float(c)).to_bits(),
    MultiplyThenSubtract => (float(a) * float(b) - float(c)).to_bits(),
    MultiplyThenTakeFrom => (float(c) - float(a) * float(b)).to_bits(),
    MultiplyThenMultiply => (float(a) * float(b) * float(c)).to_bits(),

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
    /// `b` if `a` is not zero, and otherwise `c`.
    Select => if a != 0 { b } else { c },
    /// The eight bytes at index `a` of the module's tables.
    LookUp => look_up(tables, a),
}

impl Operation {
    /// One operation that does `self` and then `next`. The result of `self` is the second operand
    /// of `next` if `is_second`, and otherwise the first.
    pub fn followed_by(self, next: Operation, is_second: bool) -> Option<Operation> {
        use Operation::*;
        let [add, subtract, take_from, multiply] = match self {
            Add => [AddThenAdd, AddThenSubtract, AddThenTakeFrom, AddThenMultiply],
            Subtract => {
                [SubtractThenAdd, SubtractThenSubtract, SubtractThenTakeFrom, SubtractThenMultiply]
            }
            Multiply => {
                [MultiplyThenAdd, MultiplyThenSubtract, MultiplyThenTakeFrom, MultiplyThenMultiply]
            }
            _ => return None,
        };
        match next {
            Add => Some(add),
            Subtract => Some(if is_second { take_from } else { subtract }),
            Multiply => Some(multiply),
            _ => None,
        }
    }
}
