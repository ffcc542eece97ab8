//! The instructions that use memory.

use wasmtime::wasmparser::{MemArg, Operator};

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
