//! Symbolic loads and stores.
//!
//! A store needs a constant address outside the module's tables, so the tables never change. A load
//! from one of a few constant addresses, as in an upwind difference, becomes a choice between their
//! contents. Any other load whose address depends on the item becomes a lookup in the tables. If
//! that address lies outside the tables, the item fails and the sandbox takes the step.

use wasmtime::wasmparser::MemArg;

use super::super::graph::{Id, Node, ONE, Source, ZERO};
use super::super::operation::Operation;
use super::access::Access;
use super::address;
use super::arithmetic::padded;
use super::bytes::{Byte, Form, Value};
use super::machine::{Machine, State};

/// The most conditions on which the address of a load may depend, and the most operations between
/// that address and a condition.
const MAX_ADDRESS_CONDITIONS: usize = 4;
const MAX_ADDRESS_DEPTH: usize = 32;

impl Machine<'_> {
    pub fn access(&mut self, access: Access, state: &mut State) -> Option<()> {
        match access {
            Access::Load(memarg, bytes, then) => {
                let mut stack = vec![self.load(state, memarg, bytes)?];
                for operator in then {
                    stack = vec![self.values.compute(operator, &mut stack)?];
                }
                state.push(stack.pop()?);
            }
            Access::LoadLane(memarg, bytes, lane) => {
                let (mut vector, loaded) = (state.pop()?, self.load(state, memarg, bytes)?);
                vector.chunks_mut(bytes).nth(lane.into())?.copy_from_slice(&loaded[..bytes]);
                state.push(vector);
            }
            Access::Store(memarg, bytes, lane) => {
                let (value, base) = (state.pop()?, self.pop_constant(state)?);
                self.store(state, base + memarg.offset, value.chunks(bytes).nth(lane.into())?)?;
            }
            Access::Fill | Access::Copy => {
                let count = self.pop_constant(state)? as usize;
                self.values.fuel.burn(count)?;
                let bytes = match access {
                    Access::Fill => vec![state.pop()?[0]; count],
                    _ => self.pop_constant(state).and_then(|at| self.load_at(state, at, count))?,
                };
                let target = self.pop_constant(state)?;
                self.store(state, target, &bytes)?;
            }
        }
        Some(())
    }

    fn store(&mut self, state: &mut State, at: u64, bytes: &[Byte]) -> Option<()> {
        let (end, tables) = (at + bytes.len() as u64, &self.module.table_range);
        let misses_tables = end <= tables.start || at >= tables.end;
        (end <= address::END && misses_tables).then(|| state.store(at, bytes))
    }

    fn load(&mut self, state: &mut State, memarg: MemArg, bytes: usize) -> Option<Value> {
        let base = self.pop(state, Form::Integer32)?;
        let place = (memarg.offset, bytes);
        if let Some(loaded) = self.load_any(state, base, place, MAX_ADDRESS_CONDITIONS) {
            return Some(padded(&loaded));
        }
        let is_in_window =
            |node| matches!(node, Node::Constant(at) if address::WINDOW.contains(&at));
        let is_state = self.find_in_address(base, 0, &is_in_window).is_some();
        (!is_state && !matches!(self.values.graph.node(base), Node::Unknown | Node::Place(_)))
            .then_some(())?;
        Some(padded(&self.look_up(state, base, memarg.offset, bytes)?))
    }

    /// Loads from an address that is constant once at most `conditions` conditions are decided.
    fn load_any(
        &mut self,
        state: &State,
        base: Id,
        place @ (offset, count): (u64, usize),
        conditions: usize,
    ) -> Option<Vec<Byte>> {
        if let Some(base) = self.values.graph.bits(base) {
            return self.load_at(state, base + offset, count);
        }
        let (left, found) = (conditions.checked_sub(1)?, self.find_in_address(base, 0, &decides)?);
        let condition = match self.values.graph.node(found) {
            Node::Apply(Operation::Select, [condition, ..]) => condition,
            _ => found,
        };
        let [then, otherwise] = [true, false].map(|holds| {
            let decided = self.decide(base, condition, holds, 0)?;
            self.load_any(state, decided, place, left)
        });
        let mut bytes = then?;
        for (byte, other) in bytes.iter_mut().zip(otherwise?) {
            self.values.choose(condition, byte, other);
        }
        Some(bytes)
    }

    /// The first wanted node in the arithmetic of an address.
    fn find_in_address(
        &mut self,
        id: Id,
        depth: usize,
        is_wanted: &dyn Fn(Node) -> bool,
    ) -> Option<Id> {
        self.values.fuel.burn(1).filter(|()| depth < MAX_ADDRESS_DEPTH)?;
        match self.values.graph.node(id) {
            node if is_wanted(node) => Some(id),
            Node::Apply(operation, operands) if is_address_arithmetic(operation) => {
                let values = &operands[usize::from(operation == Operation::Select)..];
                values.iter().find_map(|&it| self.find_in_address(it, depth + 1, is_wanted))
            }
            _ => None,
        }
    }

    /// What an address is where `condition` holds, or where it does not.
    fn decide(&mut self, id: Id, condition: Id, holds: bool, depth: usize) -> Option<Id> {
        self.values.fuel.burn(1).filter(|()| depth < MAX_ADDRESS_DEPTH)?;
        let node = self.values.graph.node(id);
        let mut decide = |id| self.decide(id, condition, holds, depth + 1);
        Some(match node {
            Node::Apply(Operation::Select, [on, then, otherwise]) if on == condition => {
                decide(if holds { then } else { otherwise })?
            }
            Node::Apply(Operation::Select, [on, then, otherwise]) => {
                let (then, otherwise) = (decide(then)?, decide(otherwise)?);
                self.values.graph.select(on, then, otherwise)
            }
            _ if id == condition && decides(node) => [ZERO, ONE][usize::from(holds)],
            Node::Apply(operation, [a, b, c]) if is_address_arithmetic(operation) => {
                let operands = [decide(a)?, decide(b)?, c];
                self.values.graph.apply(operation, operands)
            }
            _ => id,
        })
    }

    /// A byte of the aggregated cell or of a neighbour. The window has those cells in C order.
    fn byte_of_window(&mut self, at: u64) -> Option<Byte> {
        let (state, reach) = (&self.model.state, self.model.reach.neighbours.map(u64::from));
        self.values.fuel.burn(1 + state.0.len() / 16)?;
        let (at, cell_bytes) = (at - address::WINDOW.start, state.bytes() as u64);
        let ([_, ny, nx], index) = (reach.map(|cells| 2 * cells + 1), at / cell_bytes);
        let cell = [index / nx / ny, index / nx % ny, index % nx];
        (cell[0] <= 2 * reach[0]).then_some(())?;
        let within = (at % cell_bytes) as usize;
        let fields = state.offsets().enumerate().take_while(|(_, (_, start))| *start <= within);
        let (number, (field, start)) = fields.last()?;
        let id = self.values.graph.add(Node::Input(
            match [0, 1, 2].map(|axis| cell[axis] as i16 - reach[axis] as i16) {
                [0, 0, 0] => Source::Cell(number),
                offset => Source::Neighbour(number, offset),
            },
        ));
        Some(Byte::Of(id, Form::of(field.dtype), (within - start) as u8))
    }

    fn load_at(&mut self, state: &State, at: u64, count: usize) -> Option<Vec<Byte>> {
        if self.has_window && address::WINDOW.contains(&at) {
            return (at..at + count as u64).map(|at| self.byte_of_window(at)).collect();
        }
        let (mut bytes, tables) = (state.load(at, count), &self.module.table_range);
        for (address, byte) in (at..).zip(&mut bytes).filter(|(it, _)| tables.contains(it)) {
            *byte = Byte::Known(self.module.tables[(address - tables.start) as usize]);
        }
        (at + count as u64 <= address::END).then_some(bytes)
    }

    fn look_up(&mut self, state: &State, base: Id, offset: u64, count: usize) -> Option<Vec<Byte>> {
        let last = self.module.tables.len().checked_sub(count)?;
        let (graph, start) = (&mut self.values.graph, self.module.table_range.start);
        let index = graph.with_constant(Operation::AddIntegers, base, offset.wrapping_sub(start));
        let last = graph.constant(last as u64);
        let is_outside = graph.binary(Operation::LessUnsigned, last, index);
        self.fail_if(state, is_outside);
        let mut bytes = Vec::new();
        for word in (0..count as u64).step_by(8) {
            let graph = &mut self.values.graph;
            let index = graph.with_constant(
                Operation::AddIntegers,
                base,
                (offset + word).wrapping_sub(start),
            );
            let value = graph.unary(Operation::LookUp, index);
            bytes.extend(&self.values.write(value, Form::Wide)[..count.min(8)]);
        }
        Some(bytes)
    }
}

/// Whether a node is a choice, or a comparison.
fn decides(node: Node) -> bool {
    use Operation::*;
    matches!(
        node,
        Node::Apply(Select | Less | AtMost | Equal | SameBits | LessSigned | LessUnsigned, _)
    )
}

fn is_address_arithmetic(operation: Operation) -> bool {
    use Operation::*;
    let is_shift = matches!(operation, ShiftLeft | ShiftRight | ShiftRightSigned | Widen);
    let is_sum = matches!(operation, AddIntegers | SubtractIntegers | MultiplyIntegers);
    is_shift || is_sum || matches!(operation, And | Or | Xor | Select)
}
