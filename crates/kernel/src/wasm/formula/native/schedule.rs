//! Orders instructions so that few of them wait for their operands, by list scheduling.
//!
//! A formula comes as one chain of operations after another. The processor can hold only some dozens of
//! waiting vector instructions, so in that order it would overlap few of the chains.

use std::collections::VecDeque;

use super::assemble::{Step, opcode::*};

/// How many steps are considered at a time. More would keep more values alive than there are registers.
const WINDOW: usize = 64;
/// Time is counted in steps, of which a cycle has about this many.
const STEPS_PER_CYCLE: usize = 2;

/// `values` is the number of values. Each is computed once, and nothing that is read is overwritten, so
/// a step depends only on its operands.
pub(super) fn schedule(steps: Vec<Step>, values: usize) -> Vec<Step> {
    let (mut left, mut ordered) = (VecDeque::from(steps), Vec::new());
    // When each value is ready.
    let (mut ready, mut now) = (vec![0; values], 0);
    left.iter().filter_map(Step::result).for_each(|value| ready[value] = usize::MAX);
    loop {
        let start = |step: &Step| step.operands().map(|value| ready[value]).fold(now, usize::max);
        let Some((start, index)) =
            left.iter().take(super::super::knob(4, WINDOW)).map(start).zip(0..).min()
        else {
            return ordered;
        };
        let step = left.remove(index).expect("it was just found");
        if let Some(value) = step.result() {
            ready[value] = start + STEPS_PER_CYCLE * cycles(&step);
        }
        ordered.push(step);
        now = start + 1;
    }
}

/// The typical latency of a step.
fn cycles(step: &Step) -> usize {
    match *step {
        Step::Compute { opcode: DIVIDE | ROOT, .. } => 16,
        Step::Compute { opcode: LOAD | WIDEN | NARROW | ZERO_EXTEND, .. } => 7,
        Step::Compute { opcode: PERMUTE, .. } | Step::Blend { opcode: PERMUTE_TWO, .. } => 5,
        _ => 3,
    }
}
