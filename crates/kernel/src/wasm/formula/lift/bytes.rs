//! Symbolic bytes. Each is a constant, one byte of a formula, or a choice between two bytes.
//!
//! Loads, stores, shuffles and lane operations only move such bytes. An arithmetic instruction
//! reassembles its operands' bytes into formulas.

use std::collections::HashMap;

use stratus_grid::Dtype;

use super::super::graph::{Graph, Id, Node, UNKNOWN};
use super::super::operation::Operation;
use super::Fuel;

/// How many choices may lie between a byte and its origin, which bounds the recursion.
const MAX_CHOICES: usize = 200;

/// How a value is turned into bytes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Form {
    Float32,
    Integer32,
    /// A float64 or an int64.
    Wide,
}

impl Form {
    pub fn of(dtype: Dtype) -> Form {
        match dtype {
            Dtype::F4 => Form::Float32,
            Dtype::I4 => Form::Integer32,
            Dtype::F8 | Dtype::I8 => Form::Wide,
        }
    }

    pub fn bytes(self) -> usize {
        if self == Form::Wide { 8 } else { 4 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Byte {
    Known(u8),
    /// The byte at this index of a formula that was written in this form.
    Of(Id, Form, u8),
    /// An index into `Values::choices`.
    Either(u32),
}

/// A value of any WebAssembly type, padded with zeros.
pub(super) type Value = [Byte; 16];

pub(super) const ZEROS: Value = [Byte::Known(0); 16];
pub(super) const UNKNOWN_BYTE: Byte = Byte::Of(UNKNOWN, Form::Wide, 0);

pub(super) struct Values {
    pub graph: Graph,
    pub fuel: Fuel,
    /// A condition, the byte where it holds, and the byte where it does not.
    choices: Vec<(Id, Byte, Byte)>,
    /// The formulas that were already assembled from bytes with choices.
    read: HashMap<(Vec<Byte>, Form), Id>,
}

impl Values {
    pub fn new(graph: Graph, fuel: Fuel) -> Values {
        Values { graph, fuel, choices: Vec::new(), read: HashMap::new() }
    }

    pub fn write(&self, id: Id, form: Form) -> Value {
        let (mut value, narrow) = (ZEROS, |bits| f64::from_bits(bits) as f32);
        for (index, byte) in value[..form.bytes()].iter_mut().enumerate() {
            *byte = match (self.graph.bits(id), form) {
                (Some(it), Form::Float32) => Byte::Known(narrow(it).to_le_bytes()[index]),
                (Some(bits), _) => Byte::Known(bits.to_le_bytes()[index]),
                (None, _) => Byte::Of(id, form, index as u8),
            };
        }
        value
    }

    /// Replaces `byte` with a choice: itself where `condition` holds, and `other` elsewhere.
    pub fn choose(&mut self, condition: Id, byte: &mut Byte, other: Byte) {
        if *byte != other {
            self.choices.push((condition, *byte, other));
            *byte = Byte::Either(self.choices.len() as u32 - 1);
        }
    }

    /// The value at the start of `bytes`.
    pub fn read(&mut self, bytes: &[Byte], form: Form) -> Option<Id> {
        self.read_within(bytes.get(..form.bytes())?, form, 0)
    }

    fn read_within(&mut self, bytes: &[Byte], form: Form, depth: usize) -> Option<Id> {
        self.fuel.burn(1).filter(|()| depth < MAX_CHOICES)?;
        let choice =
            |byte: &Byte| if let Byte::Either(n) = *byte { Some(n as usize) } else { None };
        let Some(newest) = bytes.iter().filter_map(choice).max() else {
            let id = self.read_plain(bytes, form);
            return Some(if id == UNKNOWN && form == Form::Wide {
                self.read_halves(bytes)
            } else {
                id
            });
        };
        if let Some(&id) = self.read.get(&(bytes.to_vec(), form)) {
            return Some(id);
        }
        let condition = self.choices[newest].0;
        let sides = bytes.iter().map(|byte| match choice(byte).map(|n| self.choices[n]) {
            Some((on, then, otherwise)) if on == condition => (then, otherwise),
            _ => (*byte, *byte),
        });
        let (then, otherwise): (Vec<_>, Vec<_>) = sides.unzip();
        let then = self.read_within(&then, form, depth + 1)?;
        let otherwise = self.read_within(&otherwise, form, depth + 1)?;
        let id = self.graph.select(condition, then, otherwise);
        self.read.insert((bytes.to_vec(), form), id);
        Some(id)
    }

    /// The compiler builds the mask for a choice between vectors from 32-bit halves.
    fn read_halves(&mut self, bytes: &[Byte]) -> Id {
        let [low, high] = [0, 4].map(|at| self.read_plain(&bytes[at..at + 4], Form::Integer32));
        let high = self.graph.with_constant(Operation::ShiftLeft, high, 32);
        self.graph.binary(Operation::Or, low, high)
    }

    fn read_plain(&mut self, bytes: &[Byte], form: Form) -> Id {
        let known = |byte: &Byte| if let Byte::Known(it) = *byte { Some(it) } else { None };
        if let Some(known) = bytes.iter().map(known).collect::<Option<Vec<u8>>>() {
            let bits = known.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte));
            return match form {
                Form::Float32 => self.graph.float(f32::from_bits(bits as u32).into()),
                _ => self.graph.constant(bits),
            };
        }
        // What remains must be consecutive bytes of one formula, and then zeros.
        let Byte::Of(id, written, first) = bytes[0] else { return UNKNOWN };
        let run = bytes.iter().zip(first..).take_while(|&(&it, n)| it == Byte::Of(id, written, n));
        let count = run.count();
        if bytes[count..].iter().any(|&byte| byte != Byte::Known(0)) {
            return UNKNOWN;
        }
        let bits = match (written, first, count) {
            _ if written == form && count == form.bytes() => return id,
            (Form::Float32, ..) => return UNKNOWN,
            (Form::Wide, 0, 4) if form == Form::Integer32 => self.low_half(id),
            _ => {
                let shifted = self.graph.with_constant(Operation::ShiftRight, id, 8 * first as u64);
                self.graph.with_constant(Operation::And, shifted, u64::MAX >> (64 - 8 * count))
            }
        };
        match form {
            Form::Float32 => self.graph.unary(Operation::FromFloat32Bits, bits),
            _ => bits,
        }
    }

    /// An integer modulo 2^32.
    pub fn low_half(&mut self, id: Id) -> Id {
        match self.graph.node(id) {
            Node::Place(terms) => self.place(terms.map(|term| i64::from(term as i32)), true),
            _ => self.graph.with_constant(Operation::And, id, u32::MAX.into()),
        }
    }

    /// A [`Node::Place`], or a constant if no term depends on the cell.
    pub fn place(&mut self, terms: [i64; 4], is_narrow: bool) -> Id {
        match terms {
            [constant, 0, 0, 0] if is_narrow => self.graph.constant((constant as u32).into()),
            [constant, 0, 0, 0] => self.graph.constant(constant as u64),
            _ => self.graph.add(Node::Place(terms)),
        }
    }
}
