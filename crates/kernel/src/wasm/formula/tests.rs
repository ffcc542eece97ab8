//! The fast path gives the sandbox's bits with every instruction set, and needs the sandbox only
//! where the model fails.

use std::cell::Cell;

use proptest::prelude::*;
use stratus_grid::{Cells, Dtype, Grid, Origin, Region, RowFormat, Schema};

use super::column::LANES;
use super::graph::{Graph, Id, Node, Source};
use super::operation::Operation;
use super::program::Program;
use super::*;
use crate::wasm::compiled::compile_here;
use crate::{Observations, Outcome, load, load_formulas, load_sandbox};

const STENCILS: [&str; 7] =
    ["heat", "acoustic", "upwind", "hashed", "advection", "ensemble", "storm_with_a_stencil"];

const FAST_SPECIMENS: [&str; 9] = [
    "storm",
    "storm_in_a_loop",
    "storm_in_ranges",
    "storm_in_a_helper",
    "storm_without_outliers",
    "storm_with_a_max",
    "wary",
    "gaussian",
    "tabulated",
];

pub(super) fn specimen(name: &str) -> Arc<Model> {
    let path = format!("{}/tests/specimens/{name}.json", env!("CARGO_MANIFEST_DIR"));
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

pub(super) fn pack(schema: &Schema, values: &mut impl Iterator<Item = f64>, out: &mut Vec<u8>) {
    for (field, value) in schema.0.iter().zip(values) {
        match field.dtype {
            Dtype::F4 => out.extend((value as f32).to_le_bytes()),
            Dtype::F8 => out.extend(value.to_le_bytes()),
            Dtype::I4 => out.extend(((value * 100.0) as i32).to_le_bytes()),
            Dtype::I8 => out.extend(((value * 1e12) as i64).to_le_bytes()),
        }
    }
}

/// Numbers with few bits make many products fall exactly between two quanta.
pub(super) fn number() -> impl Strategy<Value = f64> {
    prop_oneof![
        -1.0..1.0,
        (-4..4).prop_map(|n| f64::from(n) / f64::from(1 << 25)),
        (-4..4).prop_map(f64::from)
    ]
}

fn assert_same_as_sandbox(name: &str) {
    let model = specimen(name);
    let sandbox = load_sandbox(&model).unwrap();
    let (mut forms, mut stencils) = (Vec::new(), Vec::new());
    for (_, instructions) in Instructions::supported() {
        if STENCILS.contains(&name) {
            let mut stencil = Stencil::new(&model, |_, _| Ok(())).unwrap();
            stencil.instructions = instructions;
            stencils.push(compile_here(&model).unwrap().sandbox(&model, Some(stencil)).unwrap());
        }
        // The triggers of the first two stencils have no formula.
        if !STENCILS[..2].contains(&name) {
            forms.push(Formulas { instructions, ..Formulas::new(&model, |_, _| Ok(())).unwrap() });
        }
    }
    let along = || prop_oneof![8 => 0.0..1.0, 1 => Just(0.0), 1 => Just(0.5), 1 => Just(1.0)];
    let places = |copies: usize, most: usize| {
        prop::collection::vec(([along(), along(), along()], 1..=copies), 0..most)
    };
    // Crowded cells; a sparse region; and a region that is dense throughout.
    let places = prop_oneof![8 => places(19, 40), 4 => places(1, 40), 1 => places(2, 1500)];
    // Along each axis: the cells before the region, in it, and after it.
    let widest = if name == "heat" { 1200 } else { 21_u32 };
    let widths = prop_oneof![12 => 1..widest, 1 => 100..400_u32].boxed();
    let cuts = [(1..5_u32).boxed(), (1..9_u32).boxed(), widths].map(|it| (0..4_u32, it, 0..4_u32));
    let numbers = prop::collection::vec(number(), 37);
    proptest!(ProptestConfig::with_cases(450), |(mut cuts in cuts, wraps: [bool; 3], places in places, numbers in numbers)| {
        if model.reach.halo()[0] == 0 {
            cuts[0] = (0, 1, 0);
        }
        let shape = cuts.map(|(a, b, c)| a + b + c);
        let periodic = [0, 1, 2].map(|n| wraps[n] && shape[n] > model.reach.emit[n].max(1));
        let grid = &Grid::new(shape, periodic).unwrap();
        let region = Region { low: cuts.map(|it| it.0), high: cuts.map(|it| it.0 + it.1) };
        let (mut numbers, mut cells) = (numbers.iter().copied().cycle(), vec![]);
        (0..grid.whole().volume()).for_each(|_| pack(&model.state, &mut numbers, &mut cells));
        let whole = [Cells::new(grid.whole(), cells)];
        let parts = grid.tiles(grid.whole().volume() / 5 + 1).into_iter().map(|it| grid.region(it));
        let parts = parts.chain([region]).map(|it| Cells::assemble(it, model.state.bytes(), &whole));
        let state = &Vec::from_iter(parts);

        let (format, mut rows) = (RowFormat::new(*grid, &model.observation), vec![]);
        let near = grid.surroundings(&region, model.reach.emit);
        for place in places.iter().flat_map(|&(place, count)| vec![place; count]) {
            let position = (0..3).map(|n| place[n] * f64::from(shape[n] - u32::from(!periodic[n])));
            let mut row = Origin::new(0, rows.len() as u32).to_bytes().to_vec();
            pack(&model.observation, &mut position.chain(&mut numbers), &mut row);
            let cell = format.nearest(&row[Origin::BYTES..]).unwrap();
            rows.extend(near.iter().any(|part| part.contains(cell)).then(|| row.into()));
        }
        let (first, second) = rows.split_at(rows.len() / 3);
        let observations = [first, second].map(|rows| Observations::sort(format, rows));
        let input = |(iteration, runs)| {
            Input { grid, region, iteration, substep: 0, state, observations: &observations[..runs], statistics: &[] }
        };
        // The second step reuses the first's fixed totals, and the third must not.
        let inputs = [(1, 2), (2, 2), (3, 1)].map(input);
        let expected = inputs.map(|input| sandbox.step(&input, &[]).ok());
        let totals = sandbox.totals(&inputs[0]).ok();
        for sandbox in &stencils {
            // The module must not have to take over.
            let found = inputs.map(|input| {
                let (stencil, mut cells) = (sandbox.stencil.as_ref(), NewCells::default());
                let statistics = sandbox.fill(&input, &[], 1 << 20, stencil, &mut cells);
                let statistics = statistics.ok().flatten()?;
                Some(Outcome { cells: cells.into_cells(region), statistics })
            });
            prop_assert_eq!(&found, &expected);
        }
        for formulas in &forms {
            let found = inputs.map(|input| step_by(formulas, &input).ok());
            prop_assert_eq!(&found, &expected);
            let shard = formulas.totals(&inputs[0]).ok();
            if model.transition.iter().all(|field| field.fold != crate::Fold::Exact) {
                prop_assert_eq!(&shard, &totals);
                continue;
            }
            // The terms of an exact sum depend on the order of its values.
            let step = |shard| sandbox.step(&input((1, 0)), &[shard]).ok();
            prop_assert_eq!(&shard.and_then(step), &expected[0]);
        }
    });
}

pub(super) fn step_by(formulas: &Formulas, input: &Input<'_>) -> Result<Outcome, Stop> {
    let mut cells = NewCells::default();
    let statistics = formulas.step(input, &mut cells)?;
    Ok(Outcome { cells: cells.into_cells(input.region), statistics })
}

/// All that a sink is given by `step`, and the step's result.
fn shown<T>(step: impl FnOnce(&mut NewCells<'_>) -> T) -> (Vec<u8>, T) {
    let mut shown = Vec::new();
    let result = step(&mut NewCells::for_sink(0, &mut |cells| {
        shown.extend(cells);
        cells.len()
    }));
    (shown, result)
}

#[test]
fn the_storm_has_the_bits_of_the_sandbox() {
    assert_same_as_sandbox("storm");
}

#[test]
fn stored_modules_of_interface_2_keep_the_fast_path() {
    ["interface_2/storm", "interface_2/wary"].into_iter().for_each(assert_same_as_sandbox);
}

#[test]
fn variants_of_the_storm_have_the_bits_of_the_sandbox() {
    FAST_SPECIMENS[1..5].iter().for_each(|name| assert_same_as_sandbox(name));
}

#[test]
fn branches_failures_and_every_type_have_the_bits_of_the_sandbox() {
    assert_same_as_sandbox("wary");
}

#[test]
fn a_gaussian_on_two_axes_has_the_bits_of_the_sandbox() {
    assert_same_as_sandbox("gaussian");
}

#[test]
fn extremes_decimal_quanta_and_tables_have_the_bits_of_the_sandbox() {
    assert_same_as_sandbox("tabulated");
}

#[test]
fn exact_sums_have_the_bits_of_the_sandbox() {
    ["cancelling", "storm_with_exact_sums"].into_iter().for_each(assert_same_as_sandbox);
}

#[test]
fn fixed_extremes_and_shared_decimal_quanta_have_the_bits_of_the_sandbox() {
    ["storm_with_a_max", "storm_with_decimal_quanta"].into_iter().for_each(assert_same_as_sandbox);
}

#[test]
fn stencils_have_the_bits_of_the_sandbox() {
    STENCILS.into_iter().for_each(assert_same_as_sandbox);
}

#[test]
fn a_stencil_that_fails_gives_the_sink_each_cell_once_and_is_explained_by_the_module() {
    let model = specimen("hashed");
    with_input(&model, 1.0, 0, |input| {
        let input = &Input { iteration: 107, ..*input };
        let step = |kernel: Arc<dyn crate::Kernel>| shown(|it| kernel.step_into(input, &[], it));
        let (cells, outcome) = step(load(&model).unwrap());
        assert_eq!(cells.len(), 7 * input.region.plane(0).volume() * model.state.bytes());
        assert_eq!((cells, outcome.clone()), step(load_sandbox(&model).unwrap()));
        assert!(outcome.unwrap_err().message.contains("cell (z=7, y=0, x=0) raised"));
    });
}

#[test]
fn a_model_without_formulas_is_told_why() {
    for (name, part, reason) in [
        ("ordered", Part::Declaration, "`Ordered`"),
        ("wide", Part::Declaration, "reach"),
        ("wandering", Part::Aggregate, "reads"),
        ("bell", Part::Trigger, "not a spread"),
    ] {
        let obstacle = load_formulas(&specimen(name)).err().unwrap();
        assert!(obstacle.part == part && obstacle.reason.contains(reason), "{obstacle:?}");
    }
}

/// A column of 12 planes, with `count` storm observations of this reflectivity in plane 9.
fn with_input<T>(model: &Model, dbz: f64, count: usize, work: impl FnOnce(&Input<'_>) -> T) -> T {
    let grid = &Grid::new([12, 4, 4], [false; 3]).unwrap();
    let mut row = Origin::new(0, 0).to_bytes().to_vec();
    pack(&model.observation, &mut [9.0, 1.0, 1.0, 0.0, 0.0, 1.0, 1.0, dbz].into_iter(), &mut row);
    let format = RowFormat::new(*grid, &model.observation);
    let observations = &[Observations::sort(format, &[row.repeat(count).into()])];
    let state = &[Cells::new(grid.whole(), vec![0; 12 * 16 * model.state.bytes()])];
    work(&Input {
        grid,
        region: grid.whole(),
        iteration: 1,
        substep: 0,
        state,
        observations,
        statistics: &[],
    })
}

#[test]
fn no_valid_module_makes_the_fast_path_panic() {
    for model in FAST_SPECIMENS.into_iter().chain(["upwind", "ensemble"]).map(specimen) {
        let changes = prop::collection::vec((0..model.module.len(), any::<u8>()), 1..3);
        proptest!(ProptestConfig::with_cases(900), |(changes in changes)| {
            let mut module = model.module.to_vec();
            changes.into_iter().for_each(|(at, byte)| module[at] = byte);
            let mutant = Model { module: module.into(), ..Model::clone(&model) };
            if let Ok(kernel) = load_formulas(&mutant) {
                _ = with_input(&model, 1.0, 0, |input| {
                    let stencil = Stencil::new(&Arc::new(mutant.clone()), |_, _| Ok(())).unwrap();
                    stencil.begin(input).unwrap().aggregate((0, &[true; 4]), &mut |_, _| (), &mut <_>::default(), 0)
                });
                _ = with_input(&model, 1.0, 3, |input| kernel.step(input, &[]));
            }
        });
    }
}

#[test]
fn a_step_that_moves_to_the_sandbox_gives_the_sink_each_cell_once() {
    let model = specimen("storm");
    // This reflectivity is too large for the ring, but not for the sandbox's totals.
    with_input(&model, 1e9, 1, |input| {
        let formulas = Formulas::new(&model, |_, _| Ok(())).unwrap();
        let (cells, stop) = shown(|cells| formulas.step(input, cells));
        assert!(matches!(stop, Err(Stop::NeedsSandbox)) && cells.len() == 7 * 16 * 16);
        let expected = load_sandbox(&model).unwrap().step(input, &[]).unwrap();
        let (cells, statistics) = shown(|it| load(&model).unwrap().step_into(input, &[], it));
        assert_eq!(
            (&*cells, &statistics.unwrap()),
            (&**expected.cells.bytes(), &expected.statistics)
        );
        assert_eq!(load(&model).unwrap().step(input, &[]), Ok(expected));
    });
}

#[test]
fn a_step_reaches_a_safepoint_for_every_column_and_can_be_cancelled_at_each() {
    thread_local!(static CALLS_LEFT: Cell<usize> = const { Cell::new(0) });
    let safepoint: Safepoint = |_, bytes| {
        assert!(bytes > 0, "a step reports its memory");
        let left = CALLS_LEFT.get().checked_sub(1).ok_or(Failure::uncertain("was cancelled"))?;
        CALLS_LEFT.set(left);
        Ok(())
    };
    let model = specimen("storm");
    let formulas = Formulas::new(&model, safepoint).unwrap();
    with_input(&model, 1.0, 10 * LANES, |input| {
        let expected = load_sandbox(&model).unwrap().step(input, &[]).unwrap();
        // One call for each of 10 columns of observations, and for each of 12 planes.
        for calls in 0..10 + 12 {
            CALLS_LEFT.set(calls);
            assert!(matches!(step_by(&formulas, input), Err(Stop::Cancelled(_))));
            // A cancelled step leaves nothing behind for the next.
            CALLS_LEFT.set(usize::MAX);
            assert_eq!(step_by(&formulas, input).unwrap(), expected);
        }
    });
}

#[test]
fn the_aggregate_of_one_large_plane_reaches_many_safepoints() {
    thread_local!(static CALLS: Cell<usize> = const { Cell::new(0) });
    let cancel_late: Safepoint = |_, _| match CALLS.replace(CALLS.get() + 1) < 100 {
        true => Ok(()),
        false => Err(Failure::uncertain("was cancelled")),
    };
    let model = specimen("storm");
    let grid = &Grid::new([1, 256, 256], [false; 3]).unwrap();
    let state = &[Cells::new(grid.whole(), vec![0; 256 * 256 * model.state.bytes()])];
    let input = Input {
        grid,
        region: grid.whole(),
        iteration: 1,
        state,
        observations: &[],
        substep: 0,
        statistics: &[],
    };
    let stepped = step_by(&Formulas::new(&model, cancel_late).unwrap(), &input);
    assert!(matches!(stepped, Err(Stop::Cancelled(_))));
}

#[test]
fn fixed_totals_are_cached_only_if_they_are_small_beside_the_state() {
    for (is_cached, name) in [(true, "storm"), (false, "census")] {
        let formulas = Formulas::new(&specimen(name), |_, _| Ok(())).unwrap();
        with_input(&formulas.model, 1.0, 1, |input| {
            step_by(&formulas, input).unwrap();
            assert_eq!(input.observations[0].fixed_totals_bytes() > 0, is_cached);
        });
    }
}

#[test]
#[should_panic(expected = "does not cover")]
fn a_gap_in_the_halo_stops_the_node() {
    let model = specimen("storm");
    with_input(&model, 1.0, 0, |input| {
        let region = input.region.plane(5);
        let state = &[Cells::assemble(region, 16, input.state)];
        _ = load_formulas(&model).unwrap().step(&Input { region, state, ..*input }, &[]);
    });
}

/// Runs a program, and returns its results with every NaN made the same.
fn results_of<const N: usize>(
    s: impl Simd<N>,
    program: &Program,
    inputs: &[(Source, [f64; LANES])],
    results: &[Id],
) -> Vec<[u64; LANES]> {
    let mut columns = program.new_columns();
    for &(source, values) in inputs {
        columns[program.input(source)].0 = values.map(f64::to_bits);
    }
    program.run(s, &mut columns, LANES / N);
    let canonical = |bits| if f64::from_bits(bits).is_nan() { u64::MAX } else { bits };
    results.iter().map(|&id| columns[program.column(id)].0.map(canonical)).collect()
}

proptest! {
    /// Up to 80 values are live at once, so the assembler has to spill registers.
    #[test]
    fn assembled_programs_give_the_bits_of_the_interpreter(
        steps in prop::collection::vec((0..25_usize, any::<[prop::sample::Index; 3]>()), 1..80),
        totals in prop::array::uniform2(prop::array::uniform32(-1_i64 << 50..1 << 50)),
        cells in prop::array::uniform32(prop_oneof![200 => 0.1..40.0, 20 => number(), 1 => Just(1e300)]),
    ) {
        use Operation::*;
        let [first, second] = totals.map(|sums| sums.map(|quanta| quanta as f64 / 1024.0));
        let inputs = [(Source::Total(0), first), (Source::Total(1), second), (Source::Cell(0), cells)];
        let mut graph = Graph::new([].into());
        let mut ids = Vec::from(inputs.map(|(source, _)| graph.add(Node::Input(source))));
        ids.extend([0, 1].map(|sum| graph.binary(Divide, ids[sum], ids[2])));
        let unary = [Root, Nearest, Floor, Ceiling, Truncate, Narrow];
        for (choice, operands) in steps {
            let [a, b, c] = operands.map(|index| *index.get(&ids));
            ids.push(match choice {
                0..4 => graph.binary([Add, Subtract, Multiply, Divide][choice], a, b),
                4..10 => graph.unary(unary[choice - 4], a),
                10..13 => {
                    let holds = graph.binary([Less, AtMost, Equal][choice - 10], a, b);
                    graph.select(holds, c, b)
                }
                16.. => {
                    // The bits of a NaN differ between the two, so these work on the inputs.
                    let [a, b] = [ids[operands[0].index(3)], ids[operands[1].index(3)]];
                    let (a, b) = (graph.binary(Xor, a, ids[0]), graph.with_constant(ShiftRight, b, 45));
                    let operations = [
                        LessUnsigned, Widen, ShiftLeft, ShiftRight, ShiftRightSigned, MultiplyIntegers,
                        CopySign, UnsignedToFloat, ToFloat,
                    ];
                    graph.binary(operations[choice - 16], a, b)
                }
                _ => {
                    let [a, b] = [ids[2], ids[choice % 2]].map(|id| graph.unary(ToInteger, id));
                    let operation = [AddIntegers, LessSigned, Xor][choice - 13];
                    let integer = graph.binary(operation, a, b);
                    graph.unary(ToFloat, integer)
                }
            });
        }
        let program = Program::new(&graph, &ids, None).unwrap();
        let expected = results_of(simd::Portable, &program, &inputs, &ids);
        for (name, instructions) in Instructions::supported() {
            let found = with_simd!(instructions, |s| results_of(s, &program, &inputs, &ids));
            prop_assert_eq!(&found, &expected, "{}", name);
        }
    }
}
