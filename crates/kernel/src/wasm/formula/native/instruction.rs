//! The instructions that code is made of, on unlimited registers.

use std::collections::HashSet;

use super::super::rows::Access;

/// The number of a value. Each is computed once.
pub(super) type Value = usize;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Opcode {
    /// 1 for 0F, 2 for 0F38, 3 for 0F3A.
    pub map: u8,
    pub byte: u8,
    pub immediate: Option<u8>,
    /// Whether its AVX-512 form writes a mask register.
    pub compares: bool,
}

/// All but `WIDEN`, `ZERO_EXTEND`, `GREATER_WORDS` and the permutations work on float64 or int64 lanes.
pub(super) mod opcode {
    use super::Opcode;

    const fn plain(map: u8, byte: u8) -> Opcode {
        Opcode { map, byte, immediate: None, compares: false }
    }

    const fn round(mode: u8) -> Opcode {
        Opcode { immediate: Some(8 | mode), ..plain(3, 0x09) }
    }

    const fn compare(predicate: u8) -> Opcode {
        Opcode { immediate: Some(predicate), compares: true, ..plain(1, 0xc2) }
    }

    pub const LOAD: Opcode = plain(1, 0x10);
    pub const STORE: Opcode = plain(1, 0x11);
    pub const TEST: Opcode = plain(2, 0x17);
    pub const TEST_TO_MASK: Opcode = plain(2, 0x27);
    pub const MASK_TO_LANES: Opcode = plain(2, 0x38);
    /// Takes the third operand's bits where the first's are set, and the second's elsewhere.
    pub const BLEND: Opcode = Opcode { immediate: Some(0xac), ..plain(3, 0x25) };
    /// The same for AVX2. The next byte names the mask's register.
    pub const BLEND_WORDS: Opcode = plain(3, 0x4a);
    /// For AVX-512, a blend that computes `mask & zeros ^ ones`.
    pub const AND_XOR: Opcode = Opcode { immediate: Some(0x6a), ..BLEND };
    /// The 32-bit words of `b` whose numbers are in `a`.
    pub const PERMUTE: Opcode = plain(2, 0x36);
    /// For AVX-512, a blend whose mask has the numbers of words in `zeros` and then `ones`.
    pub const PERMUTE_TWO: Opcode = plain(2, 0x76);
    pub const PERMUTE_TWO_IN_PLACE: Opcode = plain(2, 0x7e);
    pub const ROOT: Opcode = plain(1, 0x51);
    pub const AND: Opcode = plain(1, 0x54);
    pub const OR: Opcode = plain(1, 0x56);
    pub const XOR: Opcode = plain(1, 0x57);
    pub const ADD: Opcode = plain(1, 0x58);
    pub const MULTIPLY: Opcode = plain(1, 0x59);
    pub const NARROW: Opcode = plain(1, 0x5a);
    /// The same byte as `NARROW`, with other prefixes.
    pub const WIDEN: Opcode = plain(0, 0x5a);
    pub const ZERO_EXTEND: Opcode = plain(2, 0x35);
    pub const SUBTRACT: Opcode = plain(1, 0x5c);
    pub const DIVIDE: Opcode = plain(1, 0x5e);
    pub const ADD_INTEGERS: Opcode = plain(1, 0xd4);
    pub const SUBTRACT_INTEGERS: Opcode = plain(1, 0xfb);
    pub const MULTIPLY_LOW_HALVES: Opcode = plain(1, 0xf4);
    pub const GREATER_WORDS: Opcode = plain(2, 0x3f);
    pub const SHIFT_LEFT: Opcode = plain(2, 0x47);
    pub const SHIFT_RIGHT: Opcode = plain(2, 0x45);
    pub const NEAREST: Opcode = round(0);
    pub const FLOOR: Opcode = round(1);
    pub const CEILING: Opcode = round(2);
    pub const TRUNCATE: Opcode = round(3);
    pub const EQUAL: Opcode = compare(0x00);
    pub const LESS: Opcode = compare(0x11);
    pub const AT_MOST: Opcode = compare(0x12);
    pub const SAME_BITS: Opcode = Opcode { compares: true, ..plain(2, 0x29) };
    pub const GREATER_SIGNED: Opcode = Opcode { compares: true, ..plain(2, 0x37) };
}

#[derive(Clone, Copy)]
pub(super) enum Step {
    /// An operation on one value has only `b`.
    Compute { opcode: Opcode, result: Value, a: Option<Value>, b: Value },
    /// Chooses between two values by a mask, whose words are all ones or all zeros.
    Blend { opcode: Opcode, result: Value, mask: Value, ones: Value, zeros: Value },
    /// Writes a value to memory.
    Store(Value, Home),
    /// Ends the function if two values have any bit in common.
    StopIfAny(Value, Value),
}

impl Step {
    pub fn result(&self) -> Option<Value> {
        match *self {
            Step::Compute { result, .. } | Step::Blend { result, .. } => Some(result),
            Step::Store(..) | Step::StopIfAny(..) => None,
        }
    }

    pub fn operands(&self) -> impl Iterator<Item = Value> {
        let operands = match *self {
            Step::Compute { a, b, .. } => [a, Some(b), None],
            Step::Blend { mask, ones, zeros, .. } => [mask, ones, zeros].map(Some),
            Step::Store(value, _) => [Some(value), None, None],
            Step::StopIfAny(a, b) => [Some(a), Some(b), None],
        };
        operands.into_iter().flatten()
    }
}

/// Where a vector is in memory.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Home {
    /// The current vector of a column.
    Column(usize),
    /// The same, for a column whose vectors are all equal.
    Constant(usize),
    /// From an offset in the current item of a row on. With a type of 32 bits, it is half a vector.
    Row(Access),
}

/// The steps that have an effect, and those whose results they need.
pub(super) fn needed(mut steps: Vec<Step>) -> Vec<Step> {
    let mut used = HashSet::new();
    steps.reverse();
    steps.retain(|step| {
        let is_needed = step.result().is_none_or(|it| used.contains(&it));
        used.extend(step.operands().filter(|_| is_needed));
        is_needed
    });
    steps.reverse();
    steps
}
