//! However a grid is divided into blocks and its observations into shards, the bits are those of
//! one step on the whole. The specimens are compiled from `tests/model/specimens.py`.
#![cfg(feature = "wasm")]

use std::sync::Arc;

use proptest::prelude::*;
use stratus_grid::{Block, Cells, Dtype, Grid, Origin, Region, RowFormat, Schema};
use stratus_kernel::{Failure, Input, Kernel, Model, Observations, Outcome, load, load_sandbox};

struct Specimen {
    model: Model,
    /// Takes the blocks and the shards, on the fast path where it can.
    kernel: Arc<dyn Kernel>,
    /// Takes the whole grid.
    sandbox: Arc<dyn Kernel>,
}

#[derive(Clone, Debug)]
struct Case {
    grid: Grid,
    /// From -1 to 1. They are used over and over, for the state and for the observations.
    numbers: Vec<f64>,
    /// As fractions of each axis.
    places: Vec<[f64; 3]>,
    /// Whether to halve each block in turn, starting with the whole.
    splits: Vec<bool>,
    shards: usize,
}

fn cases(most_observations: usize) -> impl Strategy<Value = Case> {
    let grid = ([1..8_u32, 1..10, 1..14], any::<[bool; 3]>());
    let along = || prop_oneof![8 => 0.0..1.0, 1 => Just(0.0), 1 => Just(0.5), 1 => Just(1.0)];
    let places = prop::collection::vec([along(), along(), along()], 0..most_observations);
    let numbers = prop::collection::vec(-1.0..1.0, 37);
    let splits = prop::collection::vec(prop::bool::weighted(0.8), 0..40);
    (grid, numbers, places, splits, 1..4_usize).prop_map(
        |((shape, periodic), numbers, places, splits, shards)| {
            let grid = Grid::new(shape, periodic).expect("the shape is small");
            Case { grid, numbers, places, splits, shards }
        },
    )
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

impl Case {
    fn state(&self, model: &Model) -> Cells {
        let (mut numbers, mut bytes) = (self.numbers.iter().copied().cycle(), Vec::new());
        (0..self.grid.whole().volume()).for_each(|_| pack(&model.state, &mut numbers, &mut bytes));
        Cells::new(self.grid.whole(), bytes)
    }

    fn rows(&self, model: &Model) -> Vec<Vec<u8>> {
        let mut numbers = self.numbers.iter().copied().cycle();
        let (shape, periodic) = (self.grid.shape(), self.grid.periodic());
        let row = |(number, place): (usize, &[f64; 3])| {
            let position = (0..3).map(|a| place[a] * f64::from(shape[a] - u32::from(!periodic[a])));
            let mut row = Origin::new(number as u64 % 3, number as u32).to_bytes().to_vec();
            pack(&model.observation, &mut position.chain(&mut numbers), &mut row);
            row
        };
        self.places.iter().enumerate().map(row).collect()
    }

    fn regions(&self) -> Vec<Region> {
        let (mut splits, mut regions) = (self.splits.iter(), Vec::new());
        let mut pending = std::collections::VecDeque::from([Block::ROOT]);
        while let Some(block) = pending.pop_front() {
            match block.depth() < self.grid.depth() && splits.next() == Some(&true) {
                true => pending.extend(block.halves()),
                false => regions.push(self.grid.region(block)),
            }
        }
        regions.into_iter().filter(|region| !region.is_empty()).collect()
    }
}

impl Specimen {
    fn named(name: &str) -> Specimen {
        let path = format!("{}/tests/specimens/{name}.json", env!("CARGO_MANIFEST_DIR"));
        let json = std::fs::read(path).expect("the specimen exists");
        let model: Model = serde_json::from_slice(&json).expect("the specimen is a model");
        let [kernel, sandbox] = [load, load_sandbox].map(|load| load(&model).expect("it is valid"));
        Specimen { kernel, sandbox, model }
    }

    fn whole(&self, case: &Case) -> Result<Outcome, Failure> {
        let (state, rows) = (case.state(&self.model), case.rows(&self.model).concat());
        let rows =
            Observations::sort(RowFormat::new(case.grid, &self.model.observation), &[rows.into()]);
        let (grid, state, observations) = (&case.grid, &[state], &[rows]);
        self.sandbox.step(
            &Input {
                grid,
                region: grid.whole(),
                iteration: 7,
                substep: 0,
                state,
                observations,
                statistics: &[],
            },
            &[],
        )
    }

    /// Gives the region no more than the contract promises, and its rows in another order.
    fn block(&self, case: &Case, region: Region) -> Result<Outcome, Failure> {
        let (model, grid, whole) = (&self.model, &case.grid, [case.state(&self.model)]);
        let halo = grid.surroundings(&region, model.reach.halo()).into_iter();
        let state = &Vec::from_iter(halo.map(|r| Cells::assemble(r, model.state.bytes(), &whole)));
        let format = RowFormat::new(*grid, &model.observation);
        let near = grid.surroundings(&region, model.reach.emit);
        let mut shares = vec![Vec::new(); if model.ordered { 1 } else { case.shards }];
        for (number, row) in case.rows(model).into_iter().rev().enumerate() {
            let cell = format.nearest(&row[Origin::BYTES..]).expect("it is on the grid");
            if near.iter().any(|part| part.contains(cell)) {
                let share = number % shares.len();
                shares[share].push(Observations::sort(format, &[row.into()]));
            }
        }
        let input = |observations| Input {
            grid,
            region,
            iteration: 7,
            substep: 0,
            state,
            observations,
            statistics: &[],
        };
        let totals = shares[1..].iter().map(|share| self.kernel.totals(&input(share)));
        self.kernel.step(&input(&shares[0]), &totals.collect::<Result<Vec<_>, _>>()?)
    }

    fn divided(&self, case: &Case) -> Result<Outcome, Failure> {
        let (mut parts, mut statistics) = (Vec::new(), vec![0; self.model.statistic_words()]);
        for region in case.regions() {
            let outcome = self.block(case, region)?;
            statistics.iter_mut().zip(outcome.statistics).for_each(|(sum, part)| *sum += part);
            parts.push(outcome.cells);
        }
        let cells = Cells::assemble(case.grid.whole(), self.model.state.bytes(), &parts);
        Ok(Outcome { cells, statistics })
    }
}

fn assert_division_changes_nothing(name: &str) {
    let specimen = Specimen::named(name);
    proptest!(|(case in cases(60))| {
        prop_assert_eq!(specimen.divided(&case)?, specimen.whole(&case)?);
    });
}

#[test]
fn sums_spread_over_a_box_do_not_depend_on_the_division() {
    assert_division_changes_nothing("storm");
    assert_division_changes_nothing("wide");
    assert_division_changes_nothing("storm_with_a_stencil");
}

#[test]
fn every_fold_type_and_reach_is_independent_of_the_division() {
    assert_division_changes_nothing("mixed");
    assert_division_changes_nothing("tabulated");
}

#[test]
fn stored_modules_of_interface_2_give_the_same_bits() {
    for name in ["storm", "wary", "storm_with_a_stencil", "ordered"] {
        let [stored, new] = [&format!("interface_2/{name}"), name].map(Specimen::named);
        proptest!(ProptestConfig::with_cases(48), |(case in cases(60))| {
            prop_assert_eq!(stored.divided(&case).ok(), new.whole(&case).ok());
        });
    }
}

#[test]
fn stencils_do_not_depend_on_the_division() {
    ["acoustic", "upwind", "wandering"].into_iter().for_each(assert_division_changes_nothing);
}

#[test]
fn exact_sums_of_any_magnitude_do_not_depend_on_the_division() {
    assert_division_changes_nothing("exact");
    assert_division_changes_nothing("storm_with_exact_statistics");
}

#[test]
fn ordered_transitions_keep_their_order_in_any_division() {
    assert_division_changes_nothing("ordered");
}

#[test]
fn a_loop_whose_turns_depend_on_each_other_is_not_clipped() {
    assert_division_changes_nothing("running");
    assert_division_changes_nothing("carrying");
}

#[test]
fn boxes_do_not_depend_on_the_division() {
    assert_division_changes_nothing("bell");
    assert_division_changes_nothing("barnes");
    assert_division_changes_nothing("patchy");
}

#[test]
fn every_form_of_loop_gives_the_bits_of_a_spread() {
    let spread = Specimen::named("storm");
    for form in ["storm_in_a_loop", "storm_in_ranges", "storm_in_a_helper"].map(Specimen::named) {
        proptest!(|(case in cases(60))| {
            prop_assert_eq!(form.divided(&case)?, spread.whole(&case)?);
        });
    }
}

#[test]
fn a_total_overflows_in_every_division_or_in_none() {
    let (specimen, looped) = (Specimen::named("brimming"), Specimen::named("brimming_in_a_loop"));
    let outcomes = std::cell::RefCell::new(std::collections::BTreeSet::new());
    proptest!(ProptestConfig::with_cases(1000), |(case in cases(24))| {
        let whole = specimen.whole(&case);
        prop_assert!(whole.as_ref().err().is_none_or(|f| f.message.contains("overflowed")));
        outcomes.borrow_mut().insert(whole.is_ok());
        let certain = |failure: Failure| failure.certain;
        prop_assert_eq!(looped.divided(&case).map_err(certain), whole.clone().map_err(certain));
        prop_assert_eq!(specimen.divided(&case).map_err(certain), whole.map_err(certain));
    });
    assert_eq!(outcomes.borrow().len(), 2, "some cases must overflow, and some not");
}

#[test]
fn a_model_survives_json_and_is_the_same_wherever_its_source_lies() {
    let model = Specimen::named("mixed").model;
    assert_eq!(model.statistics[1].quantum, 1.0 / f64::from(1 << 24));
    let mut moved: Model = serde_json::from_slice(&serde_json::to_vec(&model).unwrap()).unwrap();
    moved.source.sites.push("elsewhere.py".into());
    assert_eq!(moved, model);
    moved.lifetime = Some(3);
    assert_ne!(moved, model);
}
