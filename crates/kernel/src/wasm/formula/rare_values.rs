//! Tests that reach each of the fast path's second paths, with the rare values that need them. Each says
//! whether the formulas must finish the step, or must leave it to the sandbox.

use stratus_grid::{Cells, Grid, Origin, RowFormat};

use super::tests::{pack, specimen, step_by};
use super::*;
use crate::{Observations, Outcome, load, load_sandbox};

const SHAPE: [u32; 3] = [7, 7, 24];
const QUANTUM: f64 = 1.0 / (1 << 24) as f64;
/// The cell at which observations lie, so that their weight there is 1.
const CELL: [u32; 3] = [3, 3, 10];
/// One copy of a row is folded by itself. This many slide.
const COPIES: [usize; 2] = [1, 41];

#[derive(Clone, Copy, PartialEq)]
enum Path {
    Formulas,
    Sandbox,
}

/// A step from a state whose values repeat `old`. Each of `rows` has an observation's fields after its
/// position. Every instruction set must take the `path`, and give the sandbox's result.
fn step(
    model: &Arc<Model>,
    old: &[f64],
    rows: &[impl AsRef<[f64]>],
    path: Path,
) -> Result<Outcome, Failure> {
    let grid = &Grid::new(SHAPE, [false; 3]).unwrap();
    let (mut old, mut cells, mut bytes) = (old.iter().copied().cycle(), vec![], vec![]);
    (0..grid.whole().volume()).for_each(|_| pack(&model.state, &mut old, &mut cells));
    for (number, row) in (0..).zip(rows) {
        bytes.extend(Origin::new(0, number).to_bytes());
        let fields = &mut CELL.map(f64::from).into_iter().chain(row.as_ref().iter().copied());
        pack(&model.observation, fields, &mut bytes);
    }
    let (region, format) = (grid.whole(), RowFormat::new(*grid, &model.observation));
    let (state, observations) =
        (&[Cells::new(region, cells)], &[Observations::sort(format, &[bytes.into()])]);
    let input =
        &Input { grid, region, iteration: 1, substep: 0, state, observations, statistics: &[] };
    let expected = load_sandbox(model).unwrap().step(input, &[]);
    for (name, instructions) in Instructions::supported() {
        let formulas = Formulas { instructions, ..Formulas::new(model, |_, _| Ok(())).unwrap() };
        // The second step has the first's fixed totals.
        for _ in 0..2 {
            let found = step_by(&formulas, input).ok();
            assert_eq!(found.is_some(), path == Path::Formulas, "{name}");
            assert!(found.is_none_or(|it| Ok(it) == expected), "{name}");
        }
    }
    assert_eq!(load(model).unwrap().step(input, &[]), expected);
    expected
}

/// The bytes of the cell with this number after [`CELL`].
fn cell(outcome: &Outcome, later: usize) -> &[u8] {
    let cells = &outcome.cells;
    &cells.bytes()[(cells.region().index_of(CELL) + later) * cells.cell_bytes()..]
        [..cells.cell_bytes()]
}

fn float32(cell: &[u8], field: usize) -> f32 {
    f32::from_le_bytes(cell.as_chunks().0[field])
}

fn float64(cell: &[u8], field: usize) -> f64 {
    f64::from_le_bytes(cell.as_chunks().0[field])
}

/// A storm's observation along x.
fn beam(wind: f64, echo: f64) -> [f64; 5] {
    [0.0, 0.0, 1.0, wind, echo]
}

#[test]
fn each_tie_goes_to_the_even_quantum_whatever_the_total_before_it() {
    let echoes = [1.0, 0.5, 1.5, 2.5, 1.0, -0.5, -1.5, 3.5].map(|it| beam(0.0, it * QUANTUM));
    for copies in COPIES {
        let rows = echoes.repeat(copies);
        let outcome = step(&specimen("storm"), &[0.0], &rows, Path::Formulas).unwrap();
        let quanta = (1 + 2 + 2 + 1 - 2 + 4) * copies;
        let expected = quanta as f64 * QUANTUM / (rows.len() + 32) as f64;
        assert_eq!(float32(cell(&outcome, 0), 3), expected as f32);
    }
}

#[test]
fn values_beside_half_a_decimal_quantum_are_rounded_as_by_a_division() {
    let halves = (0..40).map(|n| (f64::from(n) + 0.5) * 0.001);
    for value in halves.flat_map(|it| [it.next_down(), it, it.next_up()]) {
        step(&specimen("tabulated"), &[0.0], &[[value, 0.0]], Path::Formulas).unwrap();
    }
}

#[test]
fn subnormal_cells_and_observations_are_kept() {
    let (tiny32, tiny64) = (f64::from(f32::from_bits(77)), f64::from_bits(77));
    for copies in COPIES {
        for name in ["storm", "storm_with_decimal_quanta", "storm_with_a_max"] {
            let rows = &[beam(3.0 * tiny32, -tiny32)].repeat(copies);
            let outcome = step(&specimen(name), &[tiny32], rows, Path::Formulas).unwrap();
            assert_eq!(float32(cell(&outcome, 0), 0).to_bits(), 77, "{name}");
        }
        let rows = &[beam(0.0, 4096.0 * tiny32)].repeat(copies);
        let outcome = step(&specimen("storm_with_exact_sums"), &[0.0], rows, Path::Formulas);
        assert!(float32(cell(&outcome.unwrap(), 0), 3).is_subnormal());
        let rows = &[[tiny64, 0.0]].repeat(copies);
        step(&specimen("tabulated"), &[0.0], rows, Path::Formulas).unwrap();
        let outcome = step(&specimen("cancelling"), &[0.0], rows, Path::Formulas).unwrap();
        assert!((0..5).any(|field| float64(cell(&outcome, 0), field).is_subnormal()));
    }
}

#[test]
fn an_exact_sum_spills_what_two_floats_and_then_three_cannot_hold() {
    for sizes in [&[1e30, 1.0, 1e-30][..], &[1e30, 1e10, 1e-10, 1e-30, 1e-40]] {
        let (last, larger) = sizes.split_last().unwrap();
        let echoes = sizes.iter().copied().chain(larger.iter().map(|it| -it));
        // The statistics square the wind's miss, but not the echo's.
        let echoes = Vec::from_iter(echoes.map(|it| beam(0.0, it)));
        for copies in COPIES {
            let rows = echoes.repeat(copies);
            let outcome = step(&specimen("storm_with_exact_sums"), &[0.0], &rows, Path::Formulas);
            let expected = f64::from(*last as f32) * copies as f64 / (rows.len() + 32) as f64;
            assert_eq!(float32(cell(&outcome.unwrap(), 0), 3), expected as f32);
        }
    }
}

#[test]
fn a_huge_total_statistic_or_value_is_left_to_the_sandbox() {
    for (name, row) in [
        ("storm", &beam(0.0, 1e9)[..]),
        ("storm", &beam(1e5, 0.0)),
        ("storm_with_decimal_quanta", &beam(0.0, 1e9)),
        // Its trigger emits this times e^400.
        ("cancelling", &[10.0]),
    ] {
        step(&specimen(name), &[0.0], &[row], Path::Sandbox).unwrap();
    }
    let overflow = step(&specimen("storm"), &[0.0], &[beam(0.0, 1e30)], Path::Sandbox);
    assert!(overflow.is_err_and(|it| it.certain));
}

#[test]
fn a_missing_value_gets_fixed_bits_where_it_is_declared_and_fails_the_step_elsewhere() {
    let mut model = Model::clone(&specimen("storm"));
    // Only the last cell of each row, which no observation reads, is missing.
    let mut old = vec![1.0; 4 * SHAPE[2] as usize];
    *old.last_mut().unwrap() = f64::from_bits(0xfffa_bcde_0000_0000);
    let (rows, later) = (&[beam(1.0, 2.0)], (SHAPE[2] - 1 - CELL[2]) as usize);
    assert!(step(&model.clone().into(), &old, rows, Path::Sandbox).is_err_and(|it| it.certain));
    model.state.0[3].may_be_missing = true;
    let model = &model.into();
    let outcome = step(model, &old, rows, Path::Formulas).unwrap();
    assert_eq!(float32(cell(&outcome, later), 3).to_bits(), f32::NAN.to_bits());
    // An observation that reads one emits it, which no sum takes.
    assert!(step(model, &[1.0, 1.0, 1.0, f64::NAN], rows, Path::Sandbox).is_err());
    *old.last_mut().unwrap() = f64::INFINITY;
    assert!(step(model, &old, rows, Path::Sandbox).is_err_and(|it| it.certain));
}
