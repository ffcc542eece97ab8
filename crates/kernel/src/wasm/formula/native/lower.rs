//! Turns a formula's operations into the processor's instructions, on unlimited registers.

use std::collections::HashMap;

use super::super::graph::Id;
use super::super::operation::Operation;
use super::Code;
use super::assemble::{Opcode, Step, Value, assemble, opcode::*};
use crate::wasm::lane::ROUNDER;

pub struct Lowering<'a> {
    /// The initial bits of each column. Constants and spilled values add columns.
    columns: &'a mut Vec<u64>,
    /// For each value, the column that holds it from the start, if any.
    homes: Vec<Option<usize>>,
    values: HashMap<Id, Value>,
    constants: HashMap<u64, Value>,
    /// For each shared divisor, the two parts of its inverse.
    inverses: HashMap<Value, [Value; 2]>,
    steps: Vec<Step>,
}

impl<'a> Lowering<'a> {
    pub fn new(columns: &'a mut Vec<u64>) -> Lowering<'a> {
        let (homes, values, constants, inverses, steps) = Default::default();
        Lowering { columns, homes, values, constants, inverses, steps }
    }

    /// Declares an input or a constant.
    pub fn given(&mut self, id: Id, column: usize) {
        self.values.insert(id, self.homes.len());
        self.homes.push(Some(column));
    }

    /// `is_shared` marks a division of a sum by a divisor of other sums too. Returns `None` if the
    /// operation is not supported.
    pub fn apply(
        &mut self,
        id: Id,
        it: Operation,
        operands: [Id; 3],
        is_shared: bool,
    ) -> Option<()> {
        let ([a, b, c], rounder) = (operands.map(|id| self.values[&id]), ROUNDER.to_bits());
        let result = match it {
            Operation::Add => self.binary(ADD, a, b),
            Operation::Subtract => self.binary(SUBTRACT, a, b),
            Operation::Multiply => self.binary(MULTIPLY, a, b),
            Operation::Divide if is_shared => self.divide_sum(a, b),
            Operation::Divide => self.binary(DIVIDE, a, b),
            Operation::And => self.binary(AND, a, b),
            Operation::Or => self.binary(OR, a, b),
            Operation::Xor => self.binary(XOR, a, b),
            Operation::AddIntegers => self.binary(ADD_INTEGERS, a, b),
            Operation::SubtractIntegers => self.binary(SUBTRACT_INTEGERS, a, b),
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
            // AVX2 has no conversions of 64-bit integers, so these two go through `ROUNDER`.
            Operation::ToInteger => {
                let whole = self.unary(TRUNCATE, a);
                let biased = self.with_constant(ADD, whole, rounder);
                self.stop_unless_within(biased, rounder - (1 << 50), 51);
                self.with_constant(SUBTRACT_INTEGERS, biased, rounder)
            }
            Operation::ToFloat => {
                self.stop_unless_within(a, (-1_i64 << 50) as u64, 51);
                let biased = self.with_constant(ADD_INTEGERS, a, rounder);
                self.with_constant(SUBTRACT, biased, rounder)
            }
            Operation::Select => {
                let (is_zero, different) =
                    (self.with_constant(SAME_BITS, a, 0), self.binary(XOR, b, c));
                let changed = self.binary(AND, is_zero, different);
                self.binary(XOR, changed, b)
            }
            _ => return None,
        };
        self.values.insert(id, result);
        Some(())
    }

    /// A correctly rounded quotient, with only one division for each divisor.
    ///
    /// The inverse is computed in two parts, and the product with both is within one unit in the
    /// last place. By Markstein's theorem, one correction with the exact remainder then rounds it
    /// correctly. The theorem excludes overflow and underflow. A sum's total is far from both, and
    /// the code stops unless the divisor is between 2^-128 and 2^128.
    fn divide_sum(&mut self, total: Value, by: Value) -> Value {
        let [inverse, rest] = self.inverses.get(&by).copied().unwrap_or_else(|| {
            self.stop_unless_within(by, (1023 - 128) << 52, 60);
            let one = self.constant(1_f64.to_bits());
            let inverse = self.binary(DIVIDE, one, by);
            let error = self.compute(SUBTRACT_PRODUCT, Some(one), Some(inverse), by);
            [inverse, self.binary(MULTIPLY, error, inverse)]
        });
        self.inverses.insert(by, [inverse, rest]);
        let small = self.binary(MULTIPLY, total, rest);
        let near = self.compute(ADD_PRODUCT, Some(small), Some(total), inverse);
        let remainder = self.compute(SUBTRACT_PRODUCT, Some(total), Some(near), by);
        self.compute(ADD_PRODUCT, Some(near), Some(remainder), inverse)
    }

    pub fn store(&mut self, id: Id, column: usize) {
        self.steps.push(Step::Store(self.values[&id], column));
    }

    /// Assembles for vectors of `lanes`. The code stops if `fails` is nonzero in any lane.
    pub fn finish(mut self, lanes: usize, fails: Option<Id>) -> Option<Code> {
        self.steps.extend(fails.map(|id| Step::StopIfAny(self.values[&id], self.values[&id])));
        Code::new(&assemble(lanes, &self.steps, self.homes, self.columns))
    }

    /// Stops unless the bits of `value` are among the `2^bits` integers from `first` on.
    fn stop_unless_within(&mut self, value: Value, first: u64, bits: u32) {
        let offset = self.with_constant(SUBTRACT_INTEGERS, value, first);
        let high_bits = self.constant(u64::MAX << bits);
        self.steps.push(Step::StopIfAny(offset, high_bits));
    }

    fn constant(&mut self, bits: u64) -> Value {
        *self.constants.entry(bits).or_insert_with(|| {
            self.homes.push(Some(self.columns.len()));
            self.columns.push(bits);
            self.homes.len() - 1
        })
    }

    fn compute(&mut self, op: Opcode, start: Option<Value>, a: Option<Value>, b: Value) -> Value {
        self.steps.push(Step::Compute { opcode: op, result: self.homes.len(), start, a, b });
        self.homes.push(None);
        self.homes.len() - 1
    }

    fn unary(&mut self, opcode: Opcode, a: Value) -> Value {
        self.compute(opcode, None, None, a)
    }

    fn binary(&mut self, opcode: Opcode, a: Value, b: Value) -> Value {
        self.compute(opcode, None, Some(a), b)
    }

    fn with_constant(&mut self, opcode: Opcode, a: Value, bits: u64) -> Value {
        let b = self.constant(bits);
        self.binary(opcode, a, b)
    }

    /// The instruction gives all ones for true, where a formula needs 1.
    fn compare(&mut self, opcode: Opcode, a: Value, b: Value) -> Value {
        let mask = self.binary(opcode, a, b);
        self.with_constant(AND, mask, 1)
    }
}
