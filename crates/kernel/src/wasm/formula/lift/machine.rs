//! Executes one function symbolically, along all of its paths at once.

use std::collections::BTreeMap;
use std::mem::{replace, take};

use stratus_grid::Dtype;
use wasmtime::wasmparser::{BlockType, FunctionBody, Operator};

use super::super::graph::{Id, Node, ONE, Source, ZERO};
use super::super::operation::Operation;
use super::super::program::NO_FORMULA;
use super::access::Access;
use super::address;
use super::arithmetic::known;
use super::bytes::{Byte, Form, UNKNOWN_BYTE, Value, Values, ZEROS};
use super::module::{Function, Import, Module};
use super::paths::{ALL, NONE, Path, Paths};
use crate::Model;
use crate::wasm::math::{NAMES, ON_DOUBLES};

pub(super) const TOO_LONG: &str = "has a loop whose length depends on the data, or is very long";
const RECURSIVE: &str = "is recursive";
const NEVER_ENDS: &str = "always fails, or makes over 512 KiB of arrays";

/// The compiler inlines the user's helpers, so only a recursion nests this many calls.
const MAX_CALL_DEPTH: usize = 6;

/// The symbolic state of the items that are on one path.
#[derive(Clone)]
pub(super) struct State {
    pub path: Path,
    /// The function's locals, and last the stack pointer, which is a module's only global.
    locals: Vec<Value>,
    stack: Vec<Value>,
    memory: BTreeMap<u64, Byte>,
}

/// An open block or loop, with the merged state of the items that have branched to it.
struct Label {
    /// The first instruction inside it, if it is a loop.
    again: Option<usize>,
    height: usize,
    results: usize,
    branched: Option<State>,
    /// The items that have left a loop while others repeat it.
    left: Option<State>,
}

pub(super) struct Machine<'a> {
    pub model: &'a Model,
    /// Whether the function is an aggregate, which may read the cells around its own.
    pub has_window: bool,
    pub module: &'a Module<'a>,
    pub values: Values,
    labels: Vec<Label>,
    /// Each part of the log that was flushed, and for which items.
    pub flushed: Vec<(Path, Vec<Byte>)>,
    /// The items for which the function calls `fail` or reaches `unreachable`.
    pub failed: Path,
    /// Nonzero for the items that divide by zero or read outside the tables. Keeping these out of
    /// `failed` keeps its decision diagram small.
    trapped: Id,
}

impl State {
    pub fn new() -> State {
        State { path: ALL, locals: Vec::new(), stack: Vec::new(), memory: BTreeMap::new() }
    }

    pub fn store(&mut self, address: u64, bytes: &[Byte]) {
        self.memory.extend((address..).zip(bytes.iter().copied()));
    }

    pub fn load(&self, address: u64, bytes: usize) -> Vec<Byte> {
        let byte = |address| *self.memory.get(&address).unwrap_or(&UNKNOWN_BYTE);
        (address..address + bytes as u64).map(byte).collect()
    }

    pub fn pop(&mut self) -> Option<Value> {
        self.stack.pop()
    }

    pub fn push(&mut self, value: Value) {
        self.stack.push(value);
    }

    fn size(&self) -> usize {
        self.locals.len() + self.stack.len() + self.memory.len() / 16
    }
}

impl<'a> Machine<'a> {
    pub fn new(model: &'a Model, module: &'a Module<'a>, values: Values) -> Machine<'a> {
        let (labels, flushed) = Default::default();
        Machine {
            model,
            has_window: false,
            module,
            values,
            labels,
            flushed,
            failed: NONE,
            trapped: ZERO,
        }
    }

    /// A formula that is nonzero for the items that fail in any way.
    pub fn fails(&mut self) -> Id {
        self.values.graph.select(self.trapped, ONE, self.failed.0)
    }

    /// Makes the items of `state` fail where `condition` is nonzero.
    pub fn fail_if(&mut self, state: &State, condition: Id) {
        let here = self.values.graph.select(state.path.0, condition, ZERO);
        self.trapped = self.values.graph.select(here, ONE, self.trapped);
    }

    pub fn paths(&mut self) -> Paths<'_> {
        Paths(&mut self.values.graph, &mut self.values.fuel)
    }

    /// Calls an exported function with the frame's address, and returns its final state. An error is
    /// the reason for an obstacle.
    pub fn run(&mut self, function: &Function<'_>, mut state: State) -> Result<State, String> {
        state.locals.push(known(&address::ARENA.to_le_bytes()));
        state.stack.push(known(&address::FRAME.to_le_bytes()));
        self.inline(function, state, MAX_CALL_DEPTH)?.ok_or_else(|| NEVER_ENDS.into())
    }

    /// Executes a function on the arguments at the top of the stack, and puts its results there. Returns
    /// the state of the items that return, if any do.
    fn inline(
        &mut self,
        function: &Function<'_>,
        mut state: State,
        calls_left: usize,
    ) -> Result<Option<State>, String> {
        let calls_left = calls_left.checked_sub(1).ok_or(RECURSIVE)?;
        let height = state.stack.len().checked_sub(function.parameters).ok_or(TOO_LONG)?;
        let arguments = state.stack.split_off(height);
        let (mut locals, mut stack) =
            (replace(&mut state.locals, arguments), take(&mut state.stack));
        let code = self.enter(&function.body, &mut state).ok_or(TOO_LONG)?;
        state.locals.extend(locals.pop());
        let results = function.results;
        let end = Label { again: None, height: 0, results, branched: None, left: None };
        let labels = replace(&mut self.labels, vec![end]);
        let returned = self.execute_all(&code, state, calls_left)?;
        self.labels = labels;
        Ok(returned.map(|mut state| {
            locals.extend(state.locals.pop());
            stack.append(&mut state.stack);
            State { locals, stack, ..state }
        }))
    }

    fn execute_all(
        &mut self,
        code: &[Operator<'_>],
        state: State,
        calls_left: usize,
    ) -> Result<Option<State>, String> {
        let (module, mut next, mut live) = (self.module, 0, Some(state));
        while let Some(operator) = code.get(next) {
            self.values.fuel.burn(1).ok_or(TOO_LONG)?;
            next += 1;
            let after = match (operator, live) {
                (&Operator::Block { blockty }, live) => self.open(blockty, None, live),
                (&Operator::Loop { blockty }, live) => self.open(blockty, Some(next), live),
                (Operator::End, live) => self.close(live, &mut next),
                // The compiler never writes these. They open a block, so they cannot be skipped.
                (Operator::If { .. } | Operator::Try { .. } | Operator::TryTable { .. }, _) => None,
                (_, None) => Some(None),
                (&Operator::Call { function_index }, Some(state))
                    if function_index as usize >= module.imports.len() =>
                {
                    let called =
                        module.functions.get(function_index as usize - module.imports.len());
                    Some(self.inline(called.ok_or(TOO_LONG)?, state, calls_left)?)
                }
                (_, Some(state)) => self.execute(operator, state),
            };
            live = after.ok_or_else(|| self.explain(operator))?;
        }
        Ok(live)
    }

    /// Adds the function's locals to `state`, and returns its instructions.
    fn enter<'b>(
        &mut self,
        body: &FunctionBody<'b>,
        state: &mut State,
    ) -> Option<Vec<Operator<'b>>> {
        self.values.fuel.burn(body.as_bytes().len())?;
        for locals in body.get_locals_reader().ok()? {
            let count = locals.ok()?.0 as usize;
            self.values.fuel.burn(count)?;
            state.locals.extend(std::iter::repeat_n(ZEROS, count));
        }
        body.get_operators_reader().ok()?.into_iter().collect::<Result<_, _>>().ok()
    }

    /// Why `operator` could not be executed, in the user's terms.
    fn explain(&self, operator: &Operator<'_>) -> String {
        match operator {
            _ if self.values.fuel.0 == 0 => TOO_LONG.into(),
            Operator::End | Operator::Br { .. } => TOO_LONG.into(),
            Operator::BrIf { .. } | Operator::BrTable { .. } => {
                format!("emits transitions that are not a spread, or {NO_FORMULA}")
            }
            &Operator::Call { function_index }
                if matches!(self.module.imports.get(function_index as usize), Some(("interpolate", _))) =>
            {
                "interpolates a state with a vector that is not two floats, or four float32".into()
            }
            Operator::Call { .. } => {
                "needs linear algebra, a random number or a float32 function".into()
            }
            _ if Access::of(operator).is_some() => {
                "reads the state at an index that has no formula, or indexes a list or an array of its own".into()
            }
            _ => format!("needs the instruction {operator:?}"),
        }
    }

    fn open(
        &mut self,
        kind: BlockType,
        again: Option<usize>,
        live: Option<State>,
    ) -> Option<Option<State>> {
        let results = match kind {
            BlockType::Empty => 0,
            BlockType::Type(_) => 1,
            BlockType::FuncType(_) => return None,
        };
        let height = live.as_ref().map_or(0, |state| state.stack.len());
        let results = if again.is_some() { 0 } else { results };
        self.labels.push(Label { again, height, results, branched: None, left: None });
        Some(live)
    }

    fn close(&mut self, live: Option<State>, next: &mut usize) -> Option<Option<State>> {
        let mut label = self.labels.pop()?;
        let (left, branched) = (self.merge(label.left.take(), live)?, label.branched.take());
        let (Some(start), Some(_)) = (label.again, &branched) else {
            return self.merge(left, branched);
        };
        (*next, label.left) = (start, left);
        self.labels.push(label);
        Some(branched)
    }

    fn merge(&mut self, a: Option<State>, b: Option<State>) -> Option<Option<State>> {
        let (mut a, b) = match (a, b) {
            (Some(a), Some(b)) => (a, b),
            (a, b) => return Some(a.or(b)),
        };
        self.values.fuel.burn(a.size() + b.size())?;
        let condition = self.paths().tell_apart(a.path, b.path, 0)?;
        a.path = self.paths().either(a.path, b.path)?;
        let others = b.locals.iter().chain(&b.stack).flatten();
        for (byte, &other) in a.locals.iter_mut().chain(&mut a.stack).flatten().zip(others) {
            self.values.choose(condition, byte, other);
        }
        a.memory.retain(|address, byte| {
            b.memory.get(address).map(|&other| self.values.choose(condition, byte, other)).is_some()
        });
        Some(Some(a))
    }

    fn branch(&mut self, depth: usize, mut state: State) -> Option<()> {
        let index = self.labels.len().checked_sub(depth + 1)?;
        let Label { height, results, .. } = self.labels[index];
        let end = state.stack.len().checked_sub(results).filter(|&end| end >= height)?;
        state.stack.drain(height..end);
        let before = self.labels[index].branched.take();
        self.labels[index].branched = self.merge(before, Some(state))?;
        Some(())
    }

    /// Returns the state of the items that continue to the next instruction, if any do.
    fn execute(&mut self, operator: &Operator<'_>, mut state: State) -> Option<Option<State>> {
        match *operator {
            Operator::Br { relative_depth } => self.branch(relative_depth as usize, state)?,
            Operator::Return => self.branch(self.labels.len() - 1, state)?,
            Operator::BrIf { relative_depth } => {
                let condition = self.pop(&mut state, Form::Integer32)?;
                return self.branch_if(condition, relative_depth, state);
            }
            Operator::BrTable { ref targets } => {
                let index = self.pop(&mut state, Form::Integer32)?;
                for (number, depth) in (0..).zip(targets.targets()) {
                    self.values.fuel.burn(1)?;
                    let is_chosen =
                        self.values.graph.with_constant(Operation::SameBits, index, number);
                    let Some(rest) = self.branch_if(is_chosen, depth.ok()?, state)? else {
                        return Some(None);
                    };
                    state = rest;
                }
                self.branch(targets.default() as usize, state)?;
            }
            Operator::Unreachable => self.fail(&state)?,
            Operator::Call { function_index } => {
                match *self.module.imports.get(function_index as usize)? {
                    ("fail", _) => self.fail(&state)?,
                    import => return self.call(import, &mut state).map(|()| Some(state)),
                }
            }
            _ => return self.proceed(operator, &mut state).map(|()| Some(state)),
        }
        Some(None)
    }

    /// Returns the state of the items that do not branch, if there are any.
    fn branch_if(&mut self, condition: Id, depth: u32, state: State) -> Option<Option<State>> {
        let [taken, onwards] = self.paths().split(state.path, condition)?;
        if onwards == NONE {
            return self.branch(depth as usize, state).map(|()| None);
        } else if taken != NONE {
            self.values.fuel.burn(state.size())?;
            self.branch(depth as usize, State { path: taken, ..state.clone() })?;
        }
        Some(Some(State { path: onwards, ..state }))
    }

    fn fail(&mut self, state: &State) -> Option<()> {
        let failed = self.failed;
        self.failed = self.paths().either(failed, state.path)?;
        Some(())
    }

    fn call(&mut self, import: Import<'_>, state: &mut State) -> Option<()> {
        match import {
            ("flush", 1) => {
                let end = self.pop_constant(state)?;
                self.flush(state, end)
            }
            ("interpolate", 2) => {
                let (count, first) = (self.pop_constant(state)?, self.pop_constant(state)?);
                let fields = self.model.state.0.get(first as usize..(first + count) as usize)?;
                let dtype = fields.first()?.dtype;
                let is_whole =
                    matches!((dtype, count), (_, 1) | (Dtype::F4, 2 | 4) | (Dtype::F8, 2));
                (is_whole && fields.iter().all(|field| field.dtype == dtype)).then_some(())?;
                for field in first..first + count {
                    let id =
                        self.values.graph.add(Node::Input(Source::Interpolated(field as usize)));
                    let value = self.values.write(id, Form::Wide);
                    state.store(address::INTERPOLATED + 8 * field, &value[..8]);
                }
                state.stack.push(known(&(address::INTERPOLATED + 8 * first).to_le_bytes()));
                Some(())
            }
            (name, count) => {
                let mut operands = [ZERO, ZERO, state.path.0];
                for (n, operand) in operands.get_mut(..count)?.iter_mut().enumerate().rev() {
                    let form = if (name, n) == ("ldexp", 1) { Form::Integer32 } else { Form::Wide };
                    *operand = self.pop(state, form)?;
                }
                let operation = match name {
                    "fma" => Operation::MultiplyAdd,
                    "ldexp" => Operation::ScaleByPowerOfTwo,
                    _ => Operation::Call(
                        NAMES[..ON_DOUBLES.len()].iter().position(|&it| it == name)?,
                    ),
                };
                let result = self.values.graph.apply(operation, operands);
                state.stack.push(self.values.write(result, Form::Wide));
                Some(())
            }
        }
    }

    /// Takes the log up to `end`.
    pub fn flush(&mut self, state: &State, end: u64) -> Option<()> {
        let bytes = end.checked_sub(address::OUTPUT)? as usize;
        self.values.fuel.burn(bytes)?;
        self.flushed.push((state.path, state.load(address::OUTPUT, bytes)));
        Some(())
    }

    pub fn pop(&mut self, state: &mut State, form: Form) -> Option<Id> {
        self.values.read(&state.pop()?, form)
    }

    pub fn pop_constant(&mut self, state: &mut State) -> Option<u64> {
        let id = self.pop(state, Form::Integer32)?;
        self.values.graph.bits(id)
    }

    /// Makes the items fail whose integer division would trap. A signed division by -1 can
    /// overflow, and is left to the sandbox too.
    fn check_divisor(&mut self, state: &State, form: Form, can_overflow: bool) -> Option<()> {
        let divisor = self.values.read(state.stack.last()?, form)?;
        let minus_one = u64::MAX >> (64 - 8 * form.bytes());
        for bits in [0, minus_one].into_iter().take(1 + usize::from(can_overflow)) {
            let traps = self.values.graph.with_constant(Operation::SameBits, divisor, bits);
            self.fail_if(state, traps);
        }
        Some(())
    }

    /// Executes an instruction after which every item continues to the next.
    fn proceed(&mut self, operator: &Operator<'_>, state: &mut State) -> Option<()> {
        use Operator as Op;
        if let Some(access) = Access::of(operator) {
            return self.access(access, state);
        }
        match operator {
            Op::I32DivS | Op::I32DivU | Op::I32RemS | Op::I32RemU => {
                self.check_divisor(state, Form::Integer32, matches!(operator, Op::I32DivS))?;
            }
            Op::I64DivS | Op::I64DivU | Op::I64RemS | Op::I64RemU => {
                self.check_divisor(state, Form::Wide, matches!(operator, Op::I64DivS))?;
            }
            _ => {}
        }
        let result = match *operator {
            Op::Nop => return Some(()),
            Op::Drop => return state.pop().map(drop),
            Op::GlobalGet { global_index: 0 } => *state.locals.last()?,
            Op::GlobalSet { global_index: 0 } => {
                *state.locals.last_mut()? = state.pop()?;
                return Some(());
            }
            Op::LocalGet { local_index } => *state.locals.get(local_index as usize)?,
            Op::LocalSet { local_index } | Op::LocalTee { local_index } => {
                let value = state.pop()?;
                *state.locals.get_mut(local_index as usize)? = value;
                if matches!(operator, Op::LocalSet { .. }) {
                    return Some(());
                }
                value
            }
            Op::Select | Op::TypedSelect { .. } => {
                let condition = self.pop(state, Form::Integer32)?;
                let (otherwise, mut then) = (state.pop()?, state.pop()?);
                for (byte, other) in then.iter_mut().zip(otherwise) {
                    match self.values.graph.bits(condition) {
                        Some(0) => *byte = other,
                        Some(_) => {}
                        None => self.values.choose(condition, byte, other),
                    }
                }
                then
            }
            _ => self.values.compute(operator, &mut state.stack)?,
        };
        state.stack.push(result);
        Some(())
    }
}
