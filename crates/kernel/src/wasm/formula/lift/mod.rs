//! Derives a formula from each function of a module, by symbolic execution on one item.
//!
//! The item's fields are symbols. Both sides of a branch are executed and then merged, and a loop
//! is unrolled. Lifting stops with an [`Obstacle`] if the length of a loop or the address of a
//! store depends on the item. The module is not trusted, so [`Fuel`] bounds the time and memory.
//!
//! The compiler's modules treat every item alike. A hand-written module could keep values between
//! items or read addresses from its frame, and then its formula differs from its result in the
//! sandbox. Such a module has no defined result in the sandbox either, and harms only itself.

mod arithmetic;
mod bytes;
mod machine;
mod memory;
mod module;
mod paths;

use stratus_grid::{Field, Origin, Schema};

use super::graph::{Graph, Id, Node, Source};
use super::obstacle::{Obstacle, Part};
use crate::wasm::abi::{record, slot};
use crate::{Fold, Model};
use bytes::{Byte, Form, Values};
use machine::{Machine, State};
use module::Module;

/// The layout of the memory that a function sees. It starts above the largest constants that a
/// module may have, and ends within the smallest sandbox.
mod address {
    pub const START: u64 = 0x100_0000;
    pub const STACK_TOP: u64 = 0x111_0000;
    pub const FRAME: u64 = 0x112_0000;
    pub const ITEMS: u64 = 0x113_0000;
    pub const CELL: u64 = 0x114_0000;
    pub const INTERPOLATED: u64 = 0x115_0000;
    pub const OUTPUT: u64 = 0x116_0000;
    pub const END: u64 = 0x117_0000;
}

/// The work that may still be done, in units of about one instruction.
struct Fuel(usize);

/// The fuel for one function. Using all of it takes some tens of milliseconds.
const MAX_FUEL: usize = 400_000;

impl Fuel {
    fn burn(&mut self, amount: usize) -> Option<()> {
        self.0 = self.0.saturating_sub(amount);
        (self.0 > 0).then_some(())
    }
}

/// A trigger that emits only spreads and statistics.
pub(super) struct Trigger {
    pub graph: Graph,
    pub spreads: Vec<Spread>,
    /// Each set of statistics that it emits. An item that does not emit a set has zeros.
    pub statistics: Vec<Vec<Id>>,
    /// Nonzero for an item that fails.
    pub fails: Id,
}

pub(super) struct Spread {
    /// An item that does not emit the spread has [`neutral_bits`].
    pub values: Vec<Id>,
    /// Along z, y and x.
    pub weights: [Vec<Id>; 3],
}

/// An aggregate that reads only its own cell and totals.
pub(super) struct Aggregate {
    pub graph: Graph,
    pub fields: Vec<Id>,
    /// Nonzero for a cell that fails.
    pub fails: Id,
}

/// The value that leaves a total unchanged.
pub(super) fn neutral_bits(fold: Fold) -> u64 {
    if matches!(fold, Fold::Sum(_)) { 0 } else { record::ABSENT }
}

/// The input that is the total of a field.
pub(super) fn total(model: &Model, field: usize) -> Source {
    let is_sum = matches!(model.transition[field].fold, Fold::Sum(_));
    if is_sum { Source::Sum(field) } else { Source::Extreme(field) }
}

/// Derives the formulas of the trigger and the aggregate from the model's module, which must be
/// valid. The inner error is the reason why the aggregate has no formula.
pub(super) fn lift(model: &Model) -> Result<(Trigger, Result<Aggregate, String>), Obstacle> {
    let module = Module::parse(&model.module);
    let module = module.ok_or_else(|| Part::Declaration.obstacle("has an unusual module"))?;
    let trigger = lift_trigger(model, &module).map_err(|it| Part::Trigger.obstacle(it))?;
    Ok((trigger, lift_aggregate(model, &module)))
}

/// The frame that both functions are given. The slots that depend on the region stay unknown.
fn start(module: &Module<'_>) -> (Values, State) {
    let mut values = Values::new(Graph::new(module.tables.clone()), Fuel(MAX_FUEL));
    let mut state = State::new();
    for slot in slot::ITERATION..slot::REGION_LOW {
        set_slot(&mut values, &mut state, slot, Node::Input(Source::Slot(slot)));
    }
    set_slot(&mut values, &mut state, slot::ITEMS, Node::Constant(address::ITEMS));
    set_slot(&mut values, &mut state, slot::OUTPUT, Node::Constant(address::OUTPUT));
    (values, state)
}

fn set_slot(values: &mut Values, state: &mut State, slot: usize, node: Node) {
    let id = values.graph.add(node);
    state.store(address::FRAME + 8 * slot as u64, &values.write(id, Form::Wide)[..8]);
}

fn put_record(
    values: &mut Values,
    state: &mut State,
    at: u64,
    schema: &Schema,
    source: fn(usize) -> Source,
) {
    for (number, (field, offset)) in schema.offsets().enumerate() {
        let (id, form) = (values.graph.add(Node::Input(source(number))), Form::of(field.dtype));
        state.store(at + offset as u64, &values.write(id, form)[..form.bytes()]);
    }
}

fn lift_trigger(model: &Model, module: &Module<'_>) -> Result<Trigger, String> {
    let (mut values, mut state) = start(module);
    set_slot(&mut values, &mut state, slot::COUNT, Node::Constant(1));
    // With this limit every record is flushed at once, so the log's end is the same on every path.
    set_slot(&mut values, &mut state, slot::LOG_LIMIT, Node::Constant(address::OUTPUT));
    let row = address::ITEMS + Origin::BYTES as u64;
    put_record(&mut values, &mut state, row, &model.observation, Source::Observation);

    let mut machine = Machine::new(model, module, values);
    let mut state = machine.run(&module.trigger, 1, state)?;
    let records = machine.pop_constant(&mut state).and_then(|end| {
        machine.flush(&state, end)?;
        read_logs(model, &mut machine)
    });
    let (spreads, statistics) = records.ok_or("emits transitions that are not a spread")?;
    let fails = machine.fails();
    Ok(Trigger { graph: machine.values.graph, spreads, statistics, fails })
}

/// The spreads and the statistics in the flushed logs, or `None` if there is any other record.
fn read_logs(model: &Model, machine: &mut Machine<'_>) -> Option<(Vec<Spread>, Vec<Vec<Id>>)> {
    let (mut spreads, mut statistics, failed) = (Vec::new(), Vec::new(), machine.failed);
    for (path, log) in std::mem::take(&mut machine.flushed) {
        // What a failing item emits does not matter, and including those items shortens the formula.
        let (emits, mut words) = (machine.paths().either(path, failed)?.0, log.chunks(8));
        while let Some(header) = words.next() {
            let mut take = |neutral: Option<u64>| {
                let (id, graph) =
                    (machine.values.read(words.next()?, Form::Wide)?, &mut machine.values.graph);
                let neutral = neutral.map(|bits| graph.constant(bits));
                Some(neutral.map_or(id, |neutral| graph.select(emits, id, neutral)))
            };
            let is_first_item = header.get(4..) == Some(&[Byte::Known(0); 4]);
            match header[0] {
                Byte::Known(record::SPREAD) if is_first_item => {
                    let values =
                        model.transition.iter().map(|it| take(Some(neutral_bits(it.fold))));
                    let values = values.collect::<Option<_>>()?;
                    let [z, y, x]: [Option<Vec<Id>>; 3] =
                        model.reach.emit.map(|reach| (0..=2 * reach).map(|_| take(None)).collect());
                    spreads.push(Spread { values, weights: [z?, y?, x?] });
                }
                Byte::Known(record::STATISTICS) if is_first_item => {
                    let values = model.emitted_statistics().iter().map(|_| take(Some(0)));
                    statistics.push(values.collect::<Option<_>>()?);
                }
                _ => return None,
            }
        }
    }
    Some((spreads, statistics))
}

fn lift_aggregate(model: &Model, module: &Module<'_>) -> Result<Aggregate, String> {
    let (mut values, mut state) = start(module);
    for axis in 0..3 {
        for (slot, offset) in [(slot::FIRST, 0), (slot::END, 1)] {
            let mut terms = [offset, 0, 0, 0];
            terms[1 + axis] = 1;
            set_slot(&mut values, &mut state, slot + axis, Node::Place(terms));
        }
    }
    // With this plane address and row size, the cell's indices cancel out of its address.
    let origin = Node::Place([address::CELL as i64, 0, 0, -(model.state.bytes() as i64)]);
    set_slot(&mut values, &mut state, slot::PLANES, origin);
    put_record(&mut values, &mut state, address::CELL, &model.state, Source::Cell);
    set_slot(&mut values, &mut state, slot::WINDOW_ROW_BYTES, Node::Constant(0));
    for field in 0..model.transition.len() {
        let total = values.graph.add(Node::Input(total(model, field)));
        state.store(address::ITEMS + 8 * field as u64, &values.write(total, Form::Wide)[..8]);
    }

    let mut machine = Machine::new(model, module, values);
    let cell = machine.run(&module.aggregate, 0, state)?.load(address::OUTPUT, model.state.bytes());
    let field = |(field, offset): (&Field, usize)| {
        machine.values.read(&cell[offset..], Form::of(field.dtype))
    };
    let fields = model.state.offsets().map(field).collect::<Option<_>>();
    let fields = fields.filter(|_| machine.flushed.is_empty()).ok_or(machine::TOO_LONG)?;
    let fails = machine.fails();
    Ok(Aggregate { graph: machine.values.graph, fields, fails })
}
