//! Every form of vectors gives the sandbox's bits, or gives up where the sandbox fails.

use proptest::prelude::*;
use stratus_grid::{Dtype, Grid, Origin, RowFormat, Schema};

use super::*;
use crate::wasm::engine::engine;
use crate::wasm::sandbox::Program;
use crate::wasm::sweep::Workspace;
use crate::{Observations, compile};

fn specimen(name: &str) -> Arc<Model> {
    let path = format!("{}/tests/specimens/{name}.json", env!("CARGO_MANIFEST_DIR"));
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

fn every_form() -> Vec<Instructions> {
    let mut forms = vec![Instructions::Portable];
    #[cfg(target_arch = "x86_64")]
    {
        forms.extend(simd::Avx2::detect().map(Instructions::Avx2));
        forms.extend(simd::Avx512::detect().map(Instructions::Avx512));
    }
    forms
}

fn pack(schema: &Schema, values: &mut impl Iterator<Item = f64>, out: &mut Vec<u8>) {
    for (field, value) in schema.0.iter().zip(values) {
        match field.dtype {
            Dtype::F4 => out.extend((value as f32).to_le_bytes()),
            Dtype::F8 => out.extend(value.to_le_bytes()),
            Dtype::I4 => out.extend(((value * 100.0) as i32).to_le_bytes()),
            Dtype::I8 => out.extend(((value * 1e12) as i64).to_le_bytes()),
        }
    }
}

/// Few bits make many products fall exactly between two quanta.
fn number() -> impl Strategy<Value = f64> {
    prop_oneof![
        -1.0..1.0,
        (-4..4).prop_map(|n| f64::from(n) / f64::from(1 << 25)),
        (-4..4).prop_map(f64::from)
    ]
}

fn assert_same_as_sandbox(name: &str) {
    let model = specimen(name);
    // SAFETY: `compile` has just returned it.
    let module =
        unsafe { wasmtime::Module::deserialize(engine(), compile(&model.module).unwrap()) };
    let program = Program { module: module.unwrap(), safepoint: |_, _| Ok(()) };
    let forms = Vec::from_iter(every_form().into_iter().map(|instructions| Formulas {
        instructions,
        ..Formulas::new(&model, program.safepoint).expect("it has formulas")
    }));
    let along = || prop_oneof![8 => 0.0..1.0, 1 => Just(0.0), 1 => Just(0.5), 1 => Just(1.0)];
    let places = prop::collection::vec(([along(), along(), along()], 1..20_usize), 0..40);
    let cuts = [(0..4_u32, 1..5_u32, 0..4_u32), (0..4, 1..9, 0..4), (0..4, 1..21, 0..4)];
    proptest!(|(mut cuts in cuts, places in places, numbers in prop::collection::vec(number(), 37))| {
        if model.reach.read[0] == 0 {
            cuts[0] = (0, 1, 0);
        }
        let grid = &Grid::new(cuts.map(|(a, b, c)| a + b + c), [false; 3]).unwrap();
        let region = Region { low: cuts.map(|it| it.0), high: cuts.map(|it| it.0 + it.1) };
        let (mut numbers, mut cells, mut rows) = (numbers.iter().copied().cycle(), vec![], vec![]);
        (0..grid.whole().volume()).for_each(|_| pack(&model.state, &mut numbers, &mut cells));
        let whole = [Cells::new(grid.whole(), cells)];
        let parts = grid.tiles(grid.whole().volume() / 5 + 1).into_iter().map(|it| grid.region(it));
        let state = &Vec::from_iter(parts.chain([region]).map(|it| Cells::assemble(it, model.state.bytes(), &whole)));

        let (format, near) = (RowFormat::new(*grid, &model.observation), grid.surroundings(&region, model.reach.emit)[0]);
        for place in places.iter().flat_map(|&(place, count)| vec![place; count]) {
            let position = (0..3).map(|axis| place[axis] * f64::from(grid.shape()[axis] - 1));
            let mut row = Origin::new(0, rows.len() as u32).to_bytes().to_vec();
            pack(&model.observation, &mut position.chain(&mut numbers), &mut row);
            rows.extend(near.contains(format.nearest(&row[Origin::BYTES..]).unwrap()).then(|| row.into()));
        }
        let (first, second) = rows.split_at(rows.len() / 3);
        let observations = [first, second].map(|rows| Observations::sort(format, rows));
        for formulas in &forms {
            let mut bench = formulas.new_bench();
            // The second step recalls the first's fixed totals, and the third must not.
            for (iteration, runs) in [(1, 2), (2, 2), (3, 1)] {
                let input = Input { grid, region, iteration, state, observations: &observations[..runs] };
                let expected = Workspace::new(&model, &program)?.step(&input, &[], &mut |_, _| ());
                let found = formulas.step(&mut bench, &input, formulas.span(&input).unwrap(), &mut |_, _| ());
                prop_assert_eq!(found.ok(), expected.clone().ok());
                if expected.is_err() {
                    break;
                }
            }
        }
    });
}

#[test]
fn the_storm_has_the_sandboxs_bits() {
    assert_same_as_sandbox("storm");
}

#[test]
fn so_has_a_loop_that_is_separable() {
    assert_same_as_sandbox("storm_in_a_loop");
}

#[test]
fn so_has_a_model_with_branches_failures_and_every_type() {
    assert_same_as_sandbox("wary");
}

#[test]
fn so_has_a_gaussian_on_two_axes() {
    assert_same_as_sandbox("gaussian");
}

#[test]
fn no_valid_module_makes_planning_panic() {
    for model in ["storm", "storm_in_a_loop", "wary", "gaussian"].map(specimen) {
        let changes = prop::collection::vec((0..model.module.len(), any::<u8>()), 1..3);
        proptest!(ProptestConfig::with_cases(2000), |(changes in changes)| {
            let mut module = model.module.to_vec();
            changes.into_iter().for_each(|(at, byte)| module[at] = byte);
            if crate::wasm::check_module(&module).is_ok() {
                Plan::new(&Model { module: module.into(), ..Model::clone(&model) });
            }
        });
    }
}

#[test]
fn a_step_that_is_given_up_half_way_shows_each_plane_once() {
    let (model, grid) = (specimen("storm"), &Grid::new([12, 4, 4], [false; 3]).unwrap());
    let mut row = Origin::new(0, 0).to_bytes().to_vec();
    // Its reflectivity is too large for the columns' totals, but not for the sandbox's.
    pack(&model.observation, &mut [9.0, 1.0, 1.0, 0.0, 0.0, 1.0, 1.0, 1e9].into_iter(), &mut row);
    let observations =
        &[Observations::sort(RowFormat::new(*grid, &model.observation), &[row.into()])];
    let state = &[Cells::new(grid.whole(), vec![0; 12 * 16 * 16])];
    let input = Input { grid, region: grid.whole(), iteration: 1, state, observations };

    let (formulas, mut shown) = (Formulas::new(&model, |_, _| Ok(())).unwrap(), Vec::new());
    let stop = formulas.step(&mut formulas.new_bench(), &input, grid.whole(), &mut |_, _| ());
    assert!(matches!(stop, Err(Stop::GivenUp(7))));
    let kernel = crate::load(&model).unwrap();
    kernel.step_in_parts(&input, &[], &mut |part, _| shown.push(part)).unwrap();
    assert_eq!(shown, Vec::from_iter((0..12).map(|z| grid.whole().plane(z))));
}
