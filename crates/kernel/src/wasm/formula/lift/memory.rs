//! Symbolic loads and stores.
//!
//! A store needs a constant address outside the module's tables, so the tables never change. A load
//! whose address depends on the item becomes a lookup in the tables. If that address lies outside
//! the tables, the item fails and the sandbox takes the step.

use wasmtime::wasmparser::{MemArg, Operator};

use super::super::graph::{Id, Node};
use super::super::operation::Operation;
use super::address;
use super::arithmetic::padded;
use super::bytes::{Byte, Form, Value};
use super::machine::{Machine, State};

/// What an instruction does with memory, and how many bytes it moves.
pub(super) enum Access {
    /// The bytes are then given to these instructions in turn.
    Load(MemArg, usize, &'static [Operator<'static>]),
    /// Replaces one lane of a vector.
    LoadLane(MemArg, usize, u8),
    /// Stores one lane of a value.
    Store(MemArg, usize, u8),
    Fill,
    Copy,
}

impl Access {
    pub fn of(operator: &Operator<'_>) -> Option<Access> {
        use Access::*;
        use Operator as Op;
        Some(match *operator {
            Op::I32Load8U { memarg } | Op::I64Load8U { memarg } => Load(memarg, 1, &[]),
            Op::I32Load16U { memarg } | Op::I64Load16U { memarg } => Load(memarg, 2, &[]),
            Op::I32Load { memarg } | Op::F32Load { memarg } => Load(memarg, 4, &[]),
            Op::I64Load { memarg } | Op::F64Load { memarg } => Load(memarg, 8, &[]),
            Op::I32Load8S { memarg } => Load(memarg, 1, &[Op::I32Extend8S]),
            Op::I32Load16S { memarg } => Load(memarg, 2, &[Op::I32Extend16S]),
            Op::I64Load8S { memarg } => Load(memarg, 1, &[Op::I64Extend8S]),
            Op::I64Load16S { memarg } => Load(memarg, 2, &[Op::I64Extend16S]),
            Op::I64Load32S { memarg } => Load(memarg, 4, &[Op::I64ExtendI32S]),
            Op::I64Load32U { memarg } => Load(memarg, 4, &[Op::I64ExtendI32U]),
            Op::V128Load { memarg } => Load(memarg, 16, &[]),
            Op::V128Load32Zero { memarg } => Load(memarg, 4, &[]),
            Op::V128Load64Zero { memarg } => Load(memarg, 8, &[]),
            Op::V128Load32Splat { memarg } => Load(memarg, 4, &[Op::I32x4Splat]),
            Op::V128Load64Splat { memarg } => Load(memarg, 8, &[Op::I64x2Splat]),
            Op::V128Load32Lane { memarg, lane } => LoadLane(memarg, 4, lane),
            Op::V128Load64Lane { memarg, lane } => LoadLane(memarg, 8, lane),
            Op::I32Store8 { memarg } | Op::I64Store8 { memarg } => Store(memarg, 1, 0),
            Op::I32Store16 { memarg } | Op::I64Store16 { memarg } => Store(memarg, 2, 0),
            Op::I32Store { memarg } | Op::F32Store { memarg } => Store(memarg, 4, 0),
            Op::I64Store { memarg } | Op::F64Store { memarg } => Store(memarg, 8, 0),
            Op::I64Store32 { memarg } => Store(memarg, 4, 0),
            Op::V128Store { memarg } => Store(memarg, 16, 0),
            Op::V128Store32Lane { memarg, lane } => Store(memarg, 4, lane),
            Op::V128Store64Lane { memarg, lane } => Store(memarg, 8, lane),
            Op::MemoryFill { .. } => Fill,
            Op::MemoryCopy { .. } => Copy,
            _ => return None,
        })
    }
}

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
        Some(padded(&match self.values.graph.node(base) {
            Node::Constant(base) => self.load_at(state, base + memarg.offset, bytes)?,
            Node::Input(_) | Node::Apply(..) => self.look_up(state, base, memarg.offset, bytes)?,
            Node::Place(_) | Node::Unknown => return None,
        }))
    }

    fn load_at(&self, state: &State, at: u64, count: usize) -> Option<Vec<Byte>> {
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
