//! Derives a formula from each function of a module, by symbolic execution on one item.
//!
//! The item's fields are symbols. Both sides of a branch are executed and then merged, a loop is
//! unrolled, and a call is inlined. Lifting stops with an [`Obstacle`] if the length of a loop or the address of a
//! store depends on the item. The module is not trusted, so [`Fuel`] bounds the time and memory.
//!
//! The compiler's modules treat every item alike. A hand-written module could keep values between
//! items or read addresses from its frame, and then its formula differs from its result in the
//! sandbox. Such a module has no defined result in the sandbox either, and harms only itself.

mod access;
mod arithmetic;
mod bytes;
mod machine;
mod memory;
mod module;
mod paths;

use stratus_grid::{Dtype, Field, Origin};

use super::graph::{Graph, Id, Node, ONE, Source, ZERO};
use super::operation::Operation;
use crate::wasm::abi::{ABSOLUTE_VERSION, record, slot};
use crate::wasm::validate::version;
use crate::{Fold, Model};
use bytes::{Byte, Form, Values};
use machine::{Machine, State};
use module::Module;

/// The layout of the memory that a function sees. It starts above the largest constants that a
/// module may have, and ends within the smallest sandbox.
mod address {
    pub const START: u64 = 0x100_0000;
    /// The stack grows down from the arena. An item that fills this arena is left to the sandbox.
    pub const ARENA: u64 = 0x111_0000;
    pub const FRAME: u64 = 0x119_0000;
    pub const ITEMS: u64 = 0x11a_0000;
    /// An aggregate's new cell. A log starts at `OUTPUT`.
    pub const CELL: u64 = 0x11d_0000;
    pub const INTERPOLATED: u64 = 0x120_0000;
    pub const OUTPUT: u64 = 0x123_0000;
    pub const END: u64 = 0x126_0000;
    /// An aggregate's cell and its neighbours, which are symbols and take no space.
    pub const WINDOW: std::ops::Range<u64> = 0x2000_0000..0x7000_0000;
}

/// The work that may still be done, in units of about one instruction.
struct Fuel(usize);

/// The fuel for one function. Using all of it takes some tens of milliseconds.
const MAX_FUEL: usize = 400_000;

/// How many choices may lie between a new field and a rounding that is removed.
const MAX_CHOICES: usize = 6;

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
    /// Each set of statistics that it emits. An item that does not emit a set has [`unemitted_bits`].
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

/// An aggregate that reads cells only at constant offsets from its own.
pub(super) struct Aggregate {
    pub graph: Graph,
    pub fields: Vec<Id>,
    /// Each set of statistics that it emits.
    pub statistics: Vec<Vec<Id>>,
    /// Nonzero for a cell that fails, if any can.
    pub fails: Option<Id>,
}

/// The value that leaves a total unchanged.
pub(super) fn neutral_bits(fold: Fold) -> u64 {
    if matches!(fold, Fold::Sum(_) | Fold::Exact) { 0 } else { record::ABSENT }
}

/// The same for a statistic.
pub(super) fn unemitted_bits(statistic: &crate::Statistic) -> u64 {
    if statistic.is_extreme() { record::ABSENT } else { 0 }
}

/// A formula that is nonzero exactly where `path` is, or `None` if `path` is always zero.
pub(super) fn condition(graph: &Graph, path: Id) -> Option<Id> {
    match graph.node(path) {
        Node::Apply(Operation::Select, [condition, ONE, ZERO]) => Some(condition),
        _ => (path != ZERO).then_some(path),
    }
}

fn parse(model: &Model) -> Result<Module<'_>, String> {
    Module::parse(&model.module).ok_or_else(|| "is in an unusual module".into())
}

/// The frame that both functions are given. The slots that depend on the region stay unknown.
fn start(model: &Model, module: &Module<'_>) -> (Values, State) {
    let mut values = Values::new(Graph::new(module.tables.clone()), Fuel(MAX_FUEL));
    let mut state = State::new();
    let statistics = (slot::STATISTICS..).take(model.statistics.len());
    let statistics = statistics.filter(|_| model.reads_statistics);
    for slot in (slot::ITERATION..slot::REGION_LOW).chain([slot::SUBSTEP]).chain(statistics) {
        set_slot(&mut values, &mut state, slot, Node::Input(Source::Slot(slot)));
    }
    set_slot(&mut values, &mut state, slot::SEED, Node::Constant(model.seed));
    for (slot, cells) in (slot::REACH..).zip(model.reach.emit) {
        set_slot(&mut values, &mut state, slot, Node::Constant(cells.into()));
    }
    set_slot(&mut values, &mut state, slot::ARENA, Node::Constant(address::ARENA));
    set_slot(&mut values, &mut state, slot::ARENA + 1, Node::Constant(address::FRAME));
    set_slot(&mut values, &mut state, slot::ITEMS, Node::Constant(address::ITEMS));
    set_slot(&mut values, &mut state, slot::OUTPUT, Node::Constant(address::OUTPUT));
    // With this limit every record is flushed at once, so the log's end is the same on every path.
    set_slot(&mut values, &mut state, slot::LOG_LIMIT, Node::Constant(address::OUTPUT));
    (values, state)
}

fn set_slot(values: &mut Values, state: &mut State, slot: usize, node: Node) {
    let id = values.graph.add(node);
    state.store(address::FRAME + 8 * slot as u64, &values.write(id, Form::Wide)[..8]);
}

/// Derives the trigger's formula from the model's module, which must be valid, or says why not.
pub(super) fn lift_trigger(model: &Model) -> Result<Trigger, String> {
    if model.takes_outside || model.kinds.iter().any(|kind| kind.reach != model.reach.emit) {
        return Err("takes observations outside the grid, or kinds with a shorter reach".into());
    }
    let module = &parse(model)?;
    let (mut values, mut state) = start(model, module);
    set_slot(&mut values, &mut state, slot::COUNT, Node::Constant(1));
    for (number, (field, offset)) in model.observation.offsets().enumerate() {
        let id = values.graph.add(Node::Input(Source::Observation(number)));
        let (form, at) = (Form::of(field.dtype), address::ITEMS + (Origin::BYTES + offset) as u64);
        state.store(at, &values.write(id, form)[..form.bytes()]);
    }

    let mut machine = Machine::new(model, module, values);
    let mut state = machine.run(&module.trigger, state)?;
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
                    let values = model.statistics.iter().map(|it| take(Some(unemitted_bits(it))));
                    statistics.push(values.collect::<Option<_>>()?);
                }
                _ => return None,
            }
        }
    }
    Some((spreads, statistics))
}

/// The same for the aggregate. `total` gives the formula for a field's total.
pub(super) fn lift_aggregate(
    model: &Model,
    total: impl Fn(&mut Graph, usize) -> Id,
) -> Result<Aggregate, String> {
    let module = &parse(model)?;
    let (mut values, mut state) = start(model, module);
    let mut set = |slot, node| set_slot(&mut values, &mut state, slot, node);
    for axis in 0..3 {
        set(slot::FIRST + axis, Node::Input(Source::Index(axis)));
        set(slot::EXTENT + axis, Node::Constant(1));
    }
    set(slot::OUTPUT, Node::Constant(address::CELL));
    set(slot::LOG, Node::Constant(address::OUTPUT));
    let ([nz, ny, nx], cell_bytes) = (model.reach.neighbours.map(u64::from), model.state.bytes());
    let row_bytes = (2 * nx + 1) * cell_bytes as u64;
    set(slot::WINDOW_ROW_BYTES, Node::Constant(row_bytes));
    for z in 0..=2 * nz {
        let at =
            address::WINDOW.start + (z * (2 * ny + 1) + ny) * row_bytes + nx * cell_bytes as u64;
        set(slot::PLANES + z as usize - nz as usize, Node::Constant(at));
    }
    if version(&model.module) == ABSOLUTE_VERSION {
        if model.reach.neighbours != [0; 3] {
            return Err("reads its neighbours, and an earlier release compiled it".into());
        }
        for axis in 0..3 {
            for (slot, offset) in [(slot::FIRST, 0), (slot::EXTENT, 1)] {
                let mut terms = [offset, 0, 0, 0];
                terms[1 + axis] = 1;
                set(slot + axis, Node::Place(terms));
            }
        }
        // With this plane address and row size, the cell's indices cancel out of its address.
        set(slot::PLANES, Node::Place([address::WINDOW.start as i64, 0, 0, -(cell_bytes as i64)]));
        set(slot::WINDOW_ROW_BYTES, Node::Constant(0));
    }
    let window_end = address::WINDOW.start + (2 * nz + 1) * (2 * ny + 1) * row_bytes;
    if model.ordered || window_end > address::WINDOW.end {
        return Err("has `Ordered` fields, or too many neighbours".into());
    }
    for field in 0..model.transition.len() {
        let total = total(&mut values.graph, field);
        state.store(address::ITEMS + 8 * field as u64, &values.write(total, Form::Wide)[..8]);
    }

    let mut machine = Machine::new(model, module, values);
    machine.has_window = true;
    let cell = machine.run(&module.aggregate, state)?.load(address::CELL, cell_bytes);
    let field = |(field, offset): (&Field, usize)| {
        let id = machine.values.read(&cell[offset..], Form::of(field.dtype))?;
        Some(if field.dtype == Dtype::F4 {
            unrounded(&mut machine.values.graph, id, MAX_CHOICES)
        } else {
            id
        })
    };
    let fields =
        model.state.offsets().map(field).collect::<Option<_>>().ok_or(machine::TOO_LONG)?;
    let records = read_logs(model, &mut machine).filter(|(spreads, _)| spreads.is_empty());
    let ((_, statistics), fails) = (records.ok_or(machine::TOO_LONG)?, machine.fails());
    let graph = machine.values.graph;
    Ok(Aggregate { fails: condition(&graph, fails), graph, fields, statistics })
}

/// Storing a field as float32 rounds it, so a final rounding in its formula is redundant. That
/// holds on both sides of a choice too.
fn unrounded(graph: &mut Graph, id: Id, choices: usize) -> Id {
    match graph.node(id) {
        Node::Apply(Operation::Narrow, [wide, ..]) => wide,
        Node::Apply(Operation::Select, [condition, a, b]) if choices > 0 => {
            let [a, b] = [a, b].map(|side| unrounded(graph, side, choices - 1));
            graph.select(condition, a, b)
        }
        _ => id,
    }
}
