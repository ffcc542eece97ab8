//! Turns a formula's operations into the processor's instructions, on unlimited registers.

use std::collections::HashMap;

use super::super::graph::Id;
use super::super::operation::Operation;
use super::super::rows::Access;
use super::Code;
use super::assemble::assemble;
use super::instruction::{Home, Opcode, Step, Value, needed, opcode::*};
use crate::wasm::lane::{LINE_LANES, ROUNDER};

const SIGN: u64 = 1 << 63;
/// A longer program has enough independent steps, and two copies would not fit the registers.
const MAX_PAIRED_STEPS: usize = 128;

pub struct Lowering<'a> {
    /// The lanes in a vector.
    pub(super) lanes: usize,
    /// What each line of each column holds at first. Constants and spilled values add columns.
    columns: &'a mut Vec<[u64; LINE_LANES]>,
    /// For each value, where it is from the start, if anywhere.
    pub(super) homes: Vec<Option<Home>>,
    values: HashMap<Id, Value>,
    /// The inputs that are in rows. Each is read when it is first used.
    unread: HashMap<Id, Access>,
    constants: HashMap<[u64; LINE_LANES], Value>,
    /// The value at each home, and that of each instruction on given operands.
    housed: HashMap<Home, Value>,
    pub(super) computed: HashMap<(Opcode, [Option<Value>; 3]), Value>,
    pub(super) read_from: HashMap<Value, Access>,
    /// For a float32 that has been read, the value that was widened.
    pub(super) unwidened: HashMap<Value, Value>,
    /// The vectors that [`find`](Self::find) has made, by row, count, first item and first word.
    pub(super) found: HashMap<[usize; 4], Value>,
    /// For a condition, a value that is all ones or all zeros, and whether ones mean true.
    masks: HashMap<Value, (Value, bool)>,
    pub(super) steps: Vec<Step>,
    /// A row, and other steps that would write it.
    interleaved: Option<(usize, Vec<Step>)>,
}

impl<'a> Lowering<'a> {
    pub fn new(lanes: usize, columns: &'a mut Vec<[u64; LINE_LANES]>) -> Lowering<'a> {
        let (homes, values, unread, constants, housed, computed) = Default::default();
        let (read_from, unwidened, found, masks, steps, interleaved) = Default::default();
        Lowering {
            lanes,
            columns,
            homes,
            values,
            unread,
            constants,
            housed,
            computed,
            read_from,
            unwidened,
            found,
            masks,
            steps,
            interleaved,
        }
    }

    /// Declares an input or a constant, which is in a column unless it has an `access`.
    pub fn given(&mut self, id: Id, column: usize, varies: bool, access: Option<Access>) {
        let value = self.at(if varies { Home::Column(column) } else { Home::Constant(column) });
        self.values.insert(id, value);
        self.unread.extend(access.map(|access| (id, access)));
    }

    fn value(&mut self, id: Id) -> Value {
        if let Some(access) = self.unread.remove(&id) {
            let value = self.read(access);
            self.values.insert(id, value);
        }
        self.values[&id]
    }

    /// Returns `None` if the operation is not supported.
    pub fn apply(&mut self, id: Id, it: Operation, operands: [Id; 3]) -> Option<()> {
        let ([a, b, c], rounder) = (operands.map(|id| self.value(id)), ROUNDER.to_bits());
        let result = match it {
            Operation::Add => self.binary(ADD, a, b),
            Operation::Subtract => self.binary(SUBTRACT, a, b),
            Operation::Multiply => self.binary(MULTIPLY, a, b),
            Operation::Divide => self.binary(DIVIDE, a, b),
            Operation::And => self.binary(AND, a, b),
            Operation::Or => self.binary(OR, a, b),
            Operation::Xor => match self.steps.last() {
                Some(&Step::Compute { opcode: AND, result, a: Some(first), b: second })
                    if result == a && self.lanes == 8 =>
                {
                    self.blend(AND_XOR, first, b, second)
                }
                _ => self.binary(XOR, a, b),
            },
            Operation::AddIntegers => self.binary(ADD_INTEGERS, a, b),
            Operation::SubtractIntegers => self.binary(SUBTRACT_INTEGERS, a, b),
            Operation::GreaterHalves => self.binary(GREATER_WORDS, a, b),
            Operation::Root => self.unary(ROOT, a),
            Operation::Nearest => self.unary(NEAREST, a),
            Operation::Floor => self.unary(FLOOR, a),
            Operation::Ceiling => self.unary(CEILING, a),
            Operation::Truncate => self.unary(TRUNCATE, a),
            Operation::Less => self.compare(LESS, a, b),
            Operation::AtMost => self.compare(AT_MOST, a, b),
            Operation::Equal => self.compare(EQUAL, a, b),
            Operation::SameBits => self.compare(SAME_BITS, a, b),
            Operation::LessSigned => self.compare(GREATER_SIGNED, b, a),
            Operation::Narrow => {
                let narrow = self.unary(NARROW, a);
                self.unary(WIDEN, narrow)
            }
            // AVX2 has no conversions of 64-bit integers, so this goes through `ROUNDER`.
            Operation::ToInteger => {
                let whole = self.unary(TRUNCATE, a);
                let biased = self.with_constant(ADD, whole, rounder);
                self.stop_unless_within(biased, rounder - (1 << 50), 51);
                self.with_constant(SUBTRACT_INTEGERS, biased, rounder)
            }
            Operation::Select => {
                let known = self.masks.get(&a).copied();
                let (mask, is_true) =
                    known.unwrap_or_else(|| (self.with_constant(SAME_BITS, a, 0), false));
                self.masks.insert(a, (mask, is_true));
                let [ones, zeros] = if is_true { [b, c] } else { [c, b] };
                self.blend(BLEND, mask, ones, zeros)
            }
            _ => self.in_steps(it, a, b)?,
        };
        self.values.insert(id, result);
        Some(())
    }

    /// The operations that AVX2 has no single instruction for.
    fn in_steps(&mut self, operation: Operation, a: Value, b: Value) -> Option<Value> {
        Some(match operation {
            Operation::LessUnsigned => {
                let [a, b] = [a, b].map(|value| self.with_constant(XOR, value, SIGN));
                self.compare(GREATER_SIGNED, b, a)
            }
            Operation::Widen => {
                let low = self.with_constant(AND, a, u32::MAX.into());
                let flipped = self.with_constant(XOR, low, 1 << 31);
                self.with_constant(SUBTRACT_INTEGERS, flipped, 1 << 31)
            }
            Operation::ShiftLeft | Operation::ShiftRight => {
                let count = self.with_constant(AND, b, 63);
                let is_left = operation == Operation::ShiftLeft;
                self.binary(if is_left { SHIFT_LEFT } else { SHIFT_RIGHT }, a, count)
            }
            Operation::ShiftRightSigned => {
                let (count, zero) = (self.with_constant(AND, b, 63), self.constant(0));
                let signs = self.binary(GREATER_SIGNED, zero, a);
                let positive = self.binary(XOR, a, signs);
                let shifted = self.binary(SHIFT_RIGHT, positive, count);
                self.binary(XOR, shifted, signs)
            }
            Operation::MultiplyIntegers => {
                let [high_a, high_b] = [a, b].map(|it| self.with_constant(SHIFT_RIGHT, it, 32));
                let [low, first, second] = [(a, b), (high_a, b), (a, high_b)]
                    .map(|(a, b)| self.binary(MULTIPLY_LOW_HALVES, a, b));
                let cross = self.binary(ADD_INTEGERS, first, second);
                let high = self.with_constant(SHIFT_LEFT, cross, 32);
                self.binary(ADD_INTEGERS, low, high)
            }
            // Each half is put exactly into the low bits of a float, and only their sum rounds.
            Operation::UnsignedToFloat | Operation::ToFloat => {
                let sign = if operation == Operation::ToFloat { SIGN } else { 0 };
                let (low_bias, high_bias) = ((1_u64 << 52) as f64, (1_u128 << 84) as f64);
                let low = self.with_constant(AND, a, u32::MAX.into());
                let low = self.with_constant(OR, low, low_bias.to_bits());
                let high = self.with_constant(SHIFT_RIGHT, a, 32);
                let high = self.with_constant(XOR, high, high_bias.to_bits() | sign >> 32);
                let biases = high_bias + sign as f64 + low_bias;
                let high = self.with_constant(SUBTRACT, high, biases.to_bits());
                self.binary(ADD, high, low)
            }
            Operation::CopySign => {
                let different = self.binary(XOR, a, b);
                let sign = self.with_constant(AND, different, SIGN);
                self.binary(XOR, a, sign)
            }
            _ => return None,
        })
    }

    pub fn store(&mut self, id: Id, column: usize) {
        self.steps.push(Step::Store(self.values[&id], Home::Column(column)));
    }

    /// Writes the fields of one row.
    pub fn write(&mut self, fields: &[(Id, Access)]) {
        let fields = Vec::from_iter(fields.iter().map(|&(id, access)| (self.value(id), access)));
        if self.interleaved.is_none() {
            self.interleaved = self.interleaved_stores(&fields).map(|it| (fields[0].1.row, it));
        }
        self.write_items(&fields);
    }

    /// The code stops if `fails` is nonzero in any lane. `prefetched` is as for [`assemble`].
    pub fn finish(
        mut self,
        fails: Option<Id>,
        prefetched: Option<&[(usize, usize)]>,
    ) -> Option<Code> {
        let fails = fails.map(|id| self.value(id));
        self.steps.extend(fails.map(|value| Step::StopIfAny(value, value)));
        let interleaved = self.interleaved.map(|(row, stores)| {
            let is_replaced =
                |it: &Step| matches!(it, Step::Store(_, Home::Row(to)) if to.row == row);
            self.steps.iter().copied().filter(|it| !is_replaced(it)).chain(stores).collect()
        });
        let steps = [self.steps].into_iter().chain(interleaved).map(needed).min_by_key(Vec::len)?;
        let shape = (self.lanes, self.lanes == 8 && steps.len() <= MAX_PAIRED_STEPS);
        Code::new(&assemble(shape, &steps, &self.homes, self.columns, prefetched))
    }

    /// Stops unless the bits of `value` are among the `2^bits` integers from `first` on.
    fn stop_unless_within(&mut self, value: Value, first: u64, bits: u32) {
        let offset = self.with_constant(SUBTRACT_INTEGERS, value, first);
        let high_bits = self.constant(u64::MAX << bits);
        self.steps.push(Step::StopIfAny(offset, high_bits));
    }

    fn constant(&mut self, bits: u64) -> Value {
        self.line([bits; _])
    }

    /// A constant whose lanes may differ.
    pub(super) fn line(&mut self, lanes: [u64; LINE_LANES]) -> Value {
        *self.constants.entry(lanes).or_insert_with(|| {
            self.homes.push(Some(Home::Constant(self.columns.len())));
            self.columns.push(lanes);
            self.homes.len() - 1
        })
    }

    pub(super) fn at(&mut self, home: Home) -> Value {
        *self.housed.entry(home).or_insert_with(|| {
            self.homes.push(Some(home));
            self.homes.len() - 1
        })
    }

    /// Adds a step, unless an earlier one has the same `key`.
    fn define(
        &mut self,
        key: (Opcode, [Option<Value>; 3]),
        step: impl FnOnce(Value) -> Step,
    ) -> Value {
        *self.computed.entry(key).or_insert_with(|| {
            self.steps.push(step(self.homes.len()));
            self.homes.push(None);
            self.homes.len() - 1
        })
    }

    pub(super) fn unary(&mut self, opcode: Opcode, b: Value) -> Value {
        self.define((opcode, [None, Some(b), None]), |result| Step::Compute {
            opcode,
            result,
            a: None,
            b,
        })
    }

    pub(super) fn binary(&mut self, opcode: Opcode, a: Value, b: Value) -> Value {
        let a = Some(a);
        self.define((opcode, [a, Some(b), None]), |result| Step::Compute { opcode, result, a, b })
    }

    pub(super) fn blend(
        &mut self,
        opcode: Opcode,
        mask: Value,
        ones: Value,
        zeros: Value,
    ) -> Value {
        let key = (opcode, [mask, ones, zeros].map(Some));
        self.define(key, |result| Step::Blend { opcode, result, mask, ones, zeros })
    }

    fn with_constant(&mut self, opcode: Opcode, a: Value, bits: u64) -> Value {
        let b = self.constant(bits);
        self.binary(opcode, a, b)
    }

    /// The instruction gives all ones for true, where a formula needs 1.
    fn compare(&mut self, opcode: Opcode, a: Value, b: Value) -> Value {
        let mask = self.binary(opcode, a, b);
        let truth = self.with_constant(AND, mask, 1);
        self.masks.insert(truth, (mask, true));
        truth
    }
}
