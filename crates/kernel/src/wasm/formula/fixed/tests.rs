//! Totals that are updated by difference have the bits of the sandbox, which folds every row.

use proptest::prelude::*;
use stratus_grid::{Cells, Grid, Origin, Region, RowFormat};

use super::super::simd::{Instructions, Portable};
use super::super::tests::{number, pack, specimen, step_by};
use super::super::{Formulas, Stop};
use super::{Fixed, Width};
use crate::{Input, Model, Observations, load_sandbox};

const SHAPE: [u32; 3] = [6, 7, 12];

fn sorted(model: &Model, grid: &Grid, rows: &[([f64; 3], f64)]) -> Observations {
    let mut bytes = Vec::new();
    for (number, &(position, value)) in (0..).zip(rows) {
        bytes.extend(Origin::new(0, number).to_bytes());
        pack(&model.observation, &mut position.into_iter().chain([value; 8]), &mut bytes);
    }
    Observations::sort(RowFormat::new(*grid, &model.observation), &[bytes.into()])
}

/// Takes a step, and returns the width of its fixed totals if it did not have to fold them.
fn step(formulas: &Formulas, input: &Input<'_>) -> Option<Width> {
    let mut width = None;
    let update = formulas.in_workspace(input, |memory| {
        let entry = formulas.entry(input).ok_or(Stop::UNUSUAL)?;
        if let Fixed::Known(kept) =
            formulas.fixed(Portable, &entry, input, &mut memory.triggerer)?
        {
            width = Some(kept.width());
        }
        Ok(())
    });
    assert_eq!(update.unwrap(), vec![0; formulas.model.statistic_words()]);
    let expected = load_sandbox(&formulas.model).unwrap().step(input, &[]).unwrap();
    assert_eq!(step_by(formulas, input).unwrap(), expected);
    width
}

fn input<'a>(grid: &'a Grid, state: &'a [Cells], observations: &'a [Observations]) -> Input<'a> {
    let region = grid.whole();
    Input { grid, region, iteration: 1, substep: 0, state, observations, statistics: &[] }
}

#[test]
fn totals_that_outgrow_32_bits_are_folded_anew_and_then_updated_as_floats() {
    let formulas = Formulas::new(&specimen("storm"), |_, _| Ok(())).unwrap();
    let grid = &Grid::new(SHAPE, [false; 3]).unwrap();
    let state = &[Cells::new(grid.whole(), vec![0; grid.whole().volume() * 16])];
    // Each row gives its own cell a weight of 1, and 32 bits hold under 128.
    let set = |count| sorted(&formulas.model, grid, &vec![([5.0, 6.0, 11.0], 0.5); count]);
    let sets = [5, 110, 10, 10, 10, 60].map(set);
    let widths =
        [0..2, 0..3, 0..4, 1..5, 1..6].map(|it| step(&formulas, &input(grid, state, &sets[it])));
    assert_eq!(widths, [None, Some(Width::Narrow), None, Some(Width::Wide), None]);
}

#[test]
fn extremes_are_folded_anew_since_they_cannot_be_subtracted() {
    let formulas = Formulas::new(&specimen("storm_with_a_max"), |_, _| Ok(())).unwrap();
    let (grid, model) = (&Grid::new(SHAPE, [false; 3]).unwrap(), &formulas.model);
    let state = &[Cells::new(grid.whole(), vec![0; grid.whole().volume() * model.state.bytes()])];
    let sets =
        [(1, 0.9), (100, 0.5)].map(|(count, it)| sorted(model, grid, &vec![([2.0; 3], it); count]));
    let is_known =
        [0..2, 0..2, 1..2].map(|it| step(&formulas, &input(grid, state, &sets[it])).is_some());
    assert_eq!(is_known, [false, true, false]);
}

#[test]
fn rows_that_only_the_cache_keeps_count_as_its_memory_until_it_is_evicted() {
    let formulas = Formulas::new(&specimen("storm"), |_, _| Ok(())).unwrap();
    let grid = &Grid::new(SHAPE, [false; 3]).unwrap();
    let state = &[Cells::new(grid.whole(), vec![0; grid.whole().volume() * 16])];
    let set = |count| sorted(&formulas.model, grid, &vec![([2.0; 3], 0.5); count]);
    let sets = [100, 5, 5].map(set);
    step(&formulas, &input(grid, state, &sets));
    let [large, small, newest] = sets;
    let (totals_bytes, small_bytes) = (newest.fixed_totals_bytes(), small.memory_bytes());
    drop((large, small));
    assert_eq!(newest.fixed_totals_bytes(), totals_bytes + small_bytes);
    newest.evict_fixed_totals();
    assert_eq!(newest.fixed_totals_bytes(), 0);
}

#[test]
fn a_flipped_total_is_found_and_is_not_updated_by_a_difference() {
    let formulas = Formulas::new(&specimen("storm"), |_, _| Ok(())).unwrap();
    let grid = &Grid::new(SHAPE, [false; 3]).unwrap();
    let state = &[Cells::new(grid.whole(), vec![0; grid.whole().volume() * 16])];
    let set = |count| sorted(&formulas.model, grid, &vec![([2.0; 3], 0.5); count]);
    let sets = [100, 5, 5].map(set);
    let widths = [1, 2].map(|end| step(&formulas, &input(grid, state, &sets[..end])));
    assert!(widths == [None, Some(Width::Narrow)] && sets[1].is_intact());
    sets[1].fixed_totals.flip(4 * grid.whole().index_of([2; 3]) + 3);
    step_by(&formulas, &input(grid, state, &sets[..2])).unwrap();
    assert!(!sets[1].is_intact());
    assert_eq!(step(&formulas, &input(grid, state, &sets)), None);
}

#[test]
fn a_flipped_total_is_found_wherever_the_step_stops() {
    let formulas = Formulas::new(&specimen("storm"), |_, _| Ok(())).unwrap();
    let grid = &Grid::new(SHAPE, [false; 3]).unwrap();
    let zeros = vec![0; grid.whole().volume() * 16];
    let mut with_nan = zeros.clone();
    with_nan[16 * grid.whole().index_of([3, 6, 11])..][..4].fill(0xff);
    let [sound, failing] = [zeros, with_nan].map(|bytes| [Cells::new(grid.whole(), bytes)]);
    for cell in [[0; 3], [3, 6, 11], [5, 6, 11]] {
        let sets = &[sorted(&formulas.model, grid, &[([2.0; 3], 0.5)])];
        step(&formulas, &input(grid, &sound, sets));
        assert!(step_by(&formulas, &input(grid, &failing, sets)).is_err() && sets[0].is_intact());
        sets[0].fixed_totals.flip(4 * grid.whole().index_of(cell));
        assert!(step_by(&formulas, &input(grid, &failing, sets)).is_err() && !sets[0].is_intact());
    }
}

#[test]
fn a_window_that_slides_over_many_sets_has_the_bits_of_the_sandbox() {
    const LIVE: usize = 20;
    for model in ["storm", "storm_with_decimal_quanta", "storm_without_outliers"].map(specimen) {
        let sandbox = load_sandbox(&model).unwrap();
        let forms =
            Vec::from_iter(Instructions::supported().into_iter().map(|(_, instructions)| {
                Formulas { instructions, ..Formulas::new(&model, |_, _| Ok(())).unwrap() }
            }));
        let along = || prop_oneof![8 => 0.0..1.0, 1 => Just(0.0), 1 => Just(0.5), 1 => Just(1.0)];
        let rows = prop::collection::vec(([along(), along(), along()], number()), 500);
        // A sparse region, a dense one, and crowded cells.
        let sizes = prop::sample::select(&[(1, 1), (20, 1), (5, 4)]);
        let cuts = prop::array::uniform3((0..3_u32, 0..3_u32));
        proptest!(ProptestConfig::with_cases(60), |(rows in rows, (size, copies) in sizes, cuts in cuts, periodic: [bool; 3])| {
            let grid = &Grid::new(SHAPE, periodic).unwrap();
            let region = Region { low: cuts.map(|it| it.0), high: [0, 1, 2].map(|n| SHAPE[n] - cuts[n].1) };
            let (mut cells, mut numbers) = (Vec::new(), rows.iter().map(|it| it.1).cycle());
            (0..grid.whole().volume()).for_each(|_| pack(&model.state, &mut numbers, &mut cells));
            let state = &[Cells::new(grid.whole(), cells)];
            let placed = |&(place, value): &([f64; 3], f64)| {
                ([0, 1, 2].map(|n| place[n] * f64::from(SHAPE[n] - u32::from(!periodic[n]))), value)
            };
            let set = |rows: &[_]| sorted(&model, grid, &Vec::from_iter(rows.iter().map(placed)).repeat(copies));
            let sets = Vec::from_iter(rows.chunks(size).take(LIVE + 3).map(set));
            let inputs = Vec::from_iter(sets.windows(LIVE).map(|it| Input { region, ..input(grid, state, it) }));
            let expected = Vec::from_iter(inputs.iter().map(|input| sandbox.step(input, &[]).ok()));
            for formulas in &forms {
                let found = inputs.iter().map(|it| step_by(formulas, it).ok());
                prop_assert_eq!(&Vec::from_iter(found), &expected);
            }
        });
    }
}
