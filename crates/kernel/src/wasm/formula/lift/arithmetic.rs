//! Symbolic execution of the instructions that only take values from the stack and push one.

use std::array::from_fn;

use wasmtime::wasmparser::Operator;

use super::super::graph::{Id, Node, ONE, UNKNOWN, ZERO};
use super::super::operation::Operation;
use super::bytes::{Byte, Form, Value, Values, ZEROS};

const SIGN: u64 = 1 << 63;

/// The lanes that an instruction works on: their form, and how many.
type Lanes = (Form, usize);

const F32: Lanes = (Form::Float32, 1);
const I32: Lanes = (Form::Integer32, 1);
const WIDE: Lanes = (Form::Wide, 1);
const F32X4: Lanes = (Form::Float32, 4);
const WIDE_X2: Lanes = (Form::Wide, 2);

/// What an instruction computes in each lane.
#[derive(Clone, Copy)]
enum Rule {
    /// An operation on floats. A float32 result is rounded afterwards.
    Unary(Operation),
    Binary(Operation),
    /// A bitwise operation with a constant.
    Masked(Operation, u64),
    Integer(Operation),
    /// A comparison, whether to swap its operands, and whether to negate its result. In a vector,
    /// true is all ones.
    Compare(Operation, bool, bool),
    /// Only the form changes.
    Convert,
    ExtendSigned,
    /// Extends the sign of this many low bits.
    ExtendFrom(u64),
    SignedToFloat,
    /// `if b < a { b } else { a }`, or with `a < b` if the flag is set.
    SecondIfLess(bool),
    /// The bits of the first operand where the third has ones, and otherwise of the second.
    SelectBits,
}

impl Rule {
    fn operands(self) -> usize {
        match self {
            Rule::Binary(_) | Rule::Integer(_) | Rule::Compare(..) | Rule::SecondIfLess(_) => 2,
            Rule::SelectBits => 3,
            _ => 1,
        }
    }
}

/// An instruction's operands, its result, and its rule.
fn describe(operator: &Operator<'_>) -> Option<(Lanes, Lanes, Rule)> {
    use Operation::*;
    use Operator as Op;
    use Rule::*;
    let same = |lanes, rule| (lanes, lanes, rule);
    let compare = |lanes: Lanes, (operation, swap, negate)| {
        (lanes, if lanes.1 == 1 { I32 } else { lanes }, Compare(operation, swap, negate))
    };
    macro_rules! floats {
        ($($a:ident $b:ident $c:ident $d:ident => $rule:expr,)*) => {
            match operator {
                $(Op::$a => return Some(same(WIDE, $rule)),
                Op::$b => return Some(same(WIDE_X2, $rule)),
                Op::$c => return Some(same(F32, $rule)),
                Op::$d => return Some(same(F32X4, $rule)),)*
                _ => {}
            }
        };
    }
    // Each row has the 64-bit instruction, the 32-bit one, and perhaps one on two 64-bit lanes.
    macro_rules! pairs {
        ($make:expr, $narrow:expr; $($a:ident $b:ident $($c:ident)? => $rule:expr,)*) => {
            match operator {
                $(Op::$a => return Some($make(WIDE, $rule)),
                Op::$b => return Some($make($narrow, $rule)),
                $(Op::$c => return Some($make(WIDE_X2, $rule)),)?)*
                _ => {}
            }
        };
    }
    floats! {
        F64Add F64x2Add F32Add F32x4Add => Binary(Add),
        F64Sub F64x2Sub F32Sub F32x4Sub => Binary(Subtract),
        F64Mul F64x2Mul F32Mul F32x4Mul => Binary(Multiply),
        F64Div F64x2Div F32Div F32x4Div => Binary(Divide),
        F64Sqrt F64x2Sqrt F32Sqrt F32x4Sqrt => Unary(Root),
        F64Floor F64x2Floor F32Floor F32x4Floor => Unary(Floor),
        F64Ceil F64x2Ceil F32Ceil F32x4Ceil => Unary(Ceiling),
        F64Trunc F64x2Trunc F32Trunc F32x4Trunc => Unary(Truncate),
        F64Nearest F64x2Nearest F32Nearest F32x4Nearest => Unary(Nearest),
        F64Abs F64x2Abs F32Abs F32x4Abs => Masked(And, !SIGN),
        F64Neg F64x2Neg F32Neg F32x4Neg => Masked(Xor, SIGN),
    }
    pairs! { compare, F32;
        F64Lt F32Lt F64x2Lt => (Less, false, false),
        F64Gt F32Gt F64x2Gt => (Less, true, false),
        F64Le F32Le F64x2Le => (AtMost, false, false),
        F64Ge F32Ge F64x2Ge => (AtMost, true, false),
        F64Eq F32Eq F64x2Eq => (Equal, false, false),
        F64Ne F32Ne F64x2Ne => (Equal, false, true),
    }
    pairs! { compare, I32;
        I64Eq I32Eq I64x2Eq => (SameBits, false, false),
        I64Ne I32Ne I64x2Ne => (SameBits, false, true),
        I64LtS I32LtS I64x2LtS => (LessSigned, false, false),
        I64GtS I32GtS I64x2GtS => (LessSigned, true, false),
        I64GeS I32GeS I64x2GeS => (LessSigned, false, true),
        I64LeS I32LeS I64x2LeS => (LessSigned, true, true),
        I64LtU I32LtU => (LessUnsigned, false, false),
        I64GtU I32GtU => (LessUnsigned, true, false),
        I64GeU I32GeU => (LessUnsigned, false, true),
        I64LeU I32LeU => (LessUnsigned, true, true),
    }
    pairs! { same, I32;
        I64Add I32Add I64x2Add => Integer(AddIntegers),
        I64Sub I32Sub I64x2Sub => Integer(SubtractIntegers),
        I64Mul I32Mul I64x2Mul => Integer(MultiplyIntegers),
        I64DivS I32DivS => Integer(DivideSigned),
        I64DivU I32DivU => Integer(DivideUnsigned),
        I64RemS I32RemS => Integer(RemainderSigned),
        I64RemU I32RemU => Integer(RemainderUnsigned),
        I64Extend8S I32Extend8S => ExtendFrom(8),
        I64Extend16S I32Extend16S => ExtendFrom(16),
        I64And I32And V128And => Integer(And),
        I64Or I32Or V128Or => Integer(Or),
        I64Xor I32Xor V128Xor => Integer(Xor),
        I64Shl I32Shl I64x2Shl => Integer(ShiftLeft),
        I64ShrU I32ShrU I64x2ShrU => Integer(ShiftRight),
        I64ShrS I32ShrS I64x2ShrS => Integer(ShiftRightSigned),
    }
    Some(match operator {
        Op::F64Copysign => same(WIDE, Binary(CopySign)),
        Op::I64TruncSatF64S => same(WIDE, Unary(ToInteger)),
        Op::I32TruncSatF64S => (WIDE, I32, Unary(ToInteger32)),
        Op::I64TruncSatF32S => (F32, WIDE, Unary(ToInteger)),
        Op::F64ConvertI64U => same(WIDE, Unary(UnsignedToFloat)),
        Op::F64ConvertI64S => same(WIDE, Unary(ToFloat)),
        Op::I64ExtendI32U => (I32, WIDE, Convert),
        Op::I64ExtendI32S | Op::I64Extend32S => (I32, WIDE, ExtendSigned),
        Op::F64ConvertI32S => (I32, WIDE, SignedToFloat),
        Op::F64ConvertI32U => (I32, WIDE, Unary(ToFloat)),
        Op::V128Not => same(WIDE_X2, Masked(Xor, u64::MAX)),
        Op::V128Bitselect => same(WIDE_X2, SelectBits),
        Op::F64x2PMin => same(WIDE_X2, SecondIfLess(false)),
        Op::F64x2PMax => same(WIDE_X2, SecondIfLess(true)),
        Op::F64PromoteF32 => (F32, WIDE, Convert),
        Op::F32DemoteF64 => (WIDE, F32, Convert),
        Op::F64x2PromoteLowF32x4 => ((Form::Float32, 2), WIDE_X2, Convert),
        Op::F32x4DemoteF64x2Zero => (WIDE_X2, (Form::Float32, 2), Convert),
        _ => return None,
    })
}

/// `bytes`, and then zeros.
pub(super) fn padded(bytes: &[Byte]) -> Value {
    from_fn(|index| *bytes.get(index).unwrap_or(&Byte::Known(0)))
}

pub(super) fn known(bytes: &[u8]) -> Value {
    from_fn(|index| Byte::Known(*bytes.get(index).unwrap_or(&0)))
}

/// The instructions that only move bytes.
fn rearrange(operator: &Operator<'_>, stack: &mut Vec<Value>) -> Option<Value> {
    use Operator as Op;
    let mut pop = || stack.pop();
    let extract =
        |vector: Value, lane: u8, size: usize| Some(padded(vector.chunks(size).nth(lane.into())?));
    let replace = |(new, mut vector): (Value, Value), lane: u8, size: usize| {
        vector.chunks_mut(size).nth(lane.into())?.copy_from_slice(&new[..size]);
        Some(vector)
    };
    let splat = |value: Value, size: usize| Some(from_fn(|index| value[index % size]));
    match *operator {
        Op::I32Const { value } => Some(known(&value.to_le_bytes())),
        Op::I64Const { value } => Some(known(&value.to_le_bytes())),
        Op::F32Const { value } => Some(known(&value.bits().to_le_bytes())),
        Op::F64Const { value } => Some(known(&value.bits().to_le_bytes())),
        Op::V128Const { value } => Some(known(value.bytes())),
        Op::I64ReinterpretF64 | Op::F64ReinterpretI64 => pop(),
        Op::I32ReinterpretF32 | Op::F32ReinterpretI32 => pop(),
        Op::I32WrapI64 => extract(pop()?, 0, 4),
        Op::F64x2Splat | Op::I64x2Splat => splat(pop()?, 8),
        Op::F32x4Splat | Op::I32x4Splat => splat(pop()?, 4),
        Op::F64x2ExtractLane { lane } | Op::I64x2ExtractLane { lane } => extract(pop()?, lane, 8),
        Op::F32x4ExtractLane { lane } | Op::I32x4ExtractLane { lane } => extract(pop()?, lane, 4),
        Op::F64x2ReplaceLane { lane } | Op::I64x2ReplaceLane { lane } => {
            replace((pop()?, pop()?), lane, 8)
        }
        Op::F32x4ReplaceLane { lane } | Op::I32x4ReplaceLane { lane } => {
            replace((pop()?, pop()?), lane, 4)
        }
        Op::I8x16Shuffle { lanes } => {
            let (second, first) = (pop()?, pop()?);
            Some(lanes.map(|n| [first, second].as_flattened()[usize::from(n % 32)]))
        }
        _ => None,
    }
}

impl Values {
    /// Pops the operands and returns the result, or `None` for an unsupported instruction.
    pub fn compute(&mut self, operator: &Operator<'_>, stack: &mut Vec<Value>) -> Option<Value> {
        if matches!(operator, Operator::I64x2Neg) {
            stack.insert(stack.len().checked_sub(1)?, ZEROS);
            return self.compute(&Operator::I64x2Sub, stack);
        }
        let compared = match operator {
            Operator::I32Eqz => Some(Operator::I32Eq),
            Operator::I64Eqz => Some(Operator::I64Eq),
            _ => None,
        };
        stack.extend(compared.as_ref().map(|_| ZEROS));
        let Some(((from, count), (to, _), rule)) = describe(compared.as_ref().unwrap_or(operator))
        else {
            return rearrange(operator, stack);
        };
        let mut operands = stack.split_off(stack.len().checked_sub(rule.operands())?);
        if matches!(operator, Operator::I64x2Shl | Operator::I64x2ShrU | Operator::I64x2ShrS) {
            // One int32 is the count for both lanes.
            let shift = self.read(&operands[1], Form::Integer32)?;
            let lane = self.write(shift, Form::Wide);
            operands[1] = from_fn(|index| lane[index % 8]);
        }
        let mut result = ZEROS;
        for lane in 0..count {
            let mut ids = [ZERO; 3];
            for (id, operand) in ids.iter_mut().zip(&operands) {
                *id = self.read(&operand[lane * from.bytes()..], from)?;
            }
            let mut id = self.apply_rule(rule, from == Form::Integer32, ids);
            if matches!(rule, Rule::Compare(..)) && count > 1 {
                let ones = self.graph.constant(u64::MAX);
                id = self.graph.select(id, ones, ZERO);
            }
            if to == Form::Float32 {
                id = self.graph.unary(Operation::Narrow, id);
            }
            result[lane * to.bytes()..][..to.bytes()]
                .copy_from_slice(&self.write(id, to)[..to.bytes()]);
        }
        Some(result)
    }

    fn apply_rule(&mut self, rule: Rule, is_narrow: bool, [a, b, c]: [Id; 3]) -> Id {
        match rule {
            Rule::Unary(operation) => self.graph.unary(operation, a),
            Rule::Binary(operation) => self.graph.binary(operation, a, b),
            Rule::Masked(operation, bits) => self.graph.with_constant(operation, a, bits),
            Rule::Integer(operation) => match self.on_places(operation, is_narrow, a, b) {
                Some(place) => place,
                None if is_narrow => self.on_narrow_integers(operation, a, b),
                None => self.graph.binary(operation, a, b),
            },
            Rule::Compare(operation, swap, negate) => {
                let (a, b) = if swap { (b, a) } else { (a, b) };
                let answer = self.compare(operation, is_narrow, a, b);
                if negate { self.graph.binary(Operation::Xor, answer, ONE) } else { answer }
            }
            Rule::Convert | Rule::ExtendSigned if self.is_index(a) => a,
            Rule::Convert if matches!(self.graph.node(a), Node::Place(_)) => UNKNOWN,
            Rule::Convert => a,
            Rule::ExtendSigned => self.graph.unary(Operation::Widen, a),
            Rule::ExtendFrom(bits) => {
                let high = self.graph.with_constant(Operation::ShiftLeft, a, 64 - bits);
                let wide = self.graph.with_constant(Operation::ShiftRightSigned, high, 64 - bits);
                if is_narrow { self.low_half(wide) } else { wide }
            }
            Rule::SignedToFloat => {
                let wide = self.graph.unary(Operation::Widen, a);
                self.graph.unary(Operation::ToFloat, wide)
            }
            Rule::SecondIfLess(swap) => {
                let (less, more) = if swap { (a, b) } else { (b, a) };
                let is_less = self.graph.binary(Operation::Less, less, more);
                self.graph.select(is_less, b, a)
            }
            Rule::SelectBits => match self.graph.node(c) {
                Node::Apply(Operation::Select, [holds, ones, ZERO])
                    if self.graph.bits(ones) == Some(u64::MAX) =>
                {
                    self.graph.select(holds, a, b)
                }
                _ => {
                    let different = self.graph.binary(Operation::Xor, a, b);
                    let changed = self.graph.binary(Operation::And, different, c);
                    self.graph.binary(Operation::Xor, changed, b)
                }
            },
        }
    }

    fn on_narrow_integers(&mut self, operation: Operation, mut a: Id, mut b: Id) -> Id {
        use Operation::*;
        if matches!(operation, ShiftLeft | ShiftRight | ShiftRightSigned) {
            b = self.graph.with_constant(And, b, 31);
        }
        if matches!(operation, ShiftRightSigned | DivideSigned | RemainderSigned) {
            [a, b] = [a, b].map(|id| self.graph.unary(Widen, id));
        }
        let result = self.graph.binary(operation, a, b);
        if matches!(operation, And | Or | Xor) { result } else { self.low_half(result) }
    }

    fn compare(&mut self, operation: Operation, is_narrow: bool, mut a: Id, mut b: Id) -> Id {
        if let (Node::Place([p, on_a @ ..]), Node::Place([q, on_b @ ..])) =
            (self.graph.node(a), self.graph.node(b))
        {
            let truth = |holds| if holds { ONE } else { ZERO };
            return match operation {
                _ if on_a != on_b => UNKNOWN,
                Operation::SameBits => truth(p == q),
                Operation::LessSigned | Operation::LessUnsigned
                    if self.is_index(a) && self.is_index(b) =>
                {
                    truth(p < q)
                }
                _ => UNKNOWN,
            };
        }
        if is_narrow && operation == Operation::LessSigned {
            [a, b] = [a, b].map(|id| self.graph.unary(Operation::Widen, id));
        }
        self.graph.binary(operation, a, b)
    }

    /// Whether `id` is the cell's index along one axis, or that plus one. Both are in `0..=2^30`.
    fn is_index(&self, id: Id) -> bool {
        matches!(
            self.graph.node(id),
            Node::Place([0 | 1, 1, 0, 0] | [0 | 1, 0, 1, 0] | [0 | 1, 0, 0, 1])
        )
    }

    /// The result of an integer operation, if it is again an affine function of the indices.
    fn on_places(&mut self, operation: Operation, is_narrow: bool, a: Id, b: Id) -> Option<Id> {
        let terms = |id| match self.graph.node(id) {
            Node::Place(terms) => Some(terms),
            Node::Constant(bits) => Some([bits as i64, 0, 0, 0]),
            _ => None,
        };
        let times = |terms: [i64; 4], by: i64| terms.map(|term| term.wrapping_mul(by));
        let terms = match (operation, terms(a)?, terms(b)?) {
            (Operation::AddIntegers, p, q) => from_fn(|n| p[n].wrapping_add(q[n])),
            (Operation::SubtractIntegers, p, q) => from_fn(|n| p[n].wrapping_sub(q[n])),
            (Operation::MultiplyIntegers, p, [by, 0, 0, 0]) => times(p, by),
            (Operation::MultiplyIntegers, [by, 0, 0, 0], q) => times(q, by),
            (Operation::ShiftLeft, p, [by @ 0..32, 0, 0, 0]) => times(p, 1 << by),
            (Operation::And, p, [0x7fff_ffff | 0xffff_ffff, 0, 0, 0]) if self.is_index(a) => p,
            _ => return None,
        };
        Some(self.place(
            if is_narrow { terms.map(|term| i64::from(term as i32)) } else { terms },
            is_narrow,
        ))
    }
}
