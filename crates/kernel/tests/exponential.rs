//! A module works out `exp` for itself, and must get the bits that the host's library would.
#![cfg(feature = "wasm")]

use std::f64::consts::LN_2;

use stratus_grid::{Cells, Grid};
use stratus_kernel::{Input, Model, load};

#[test]
fn exp_in_a_module_has_the_bits_of_libm() {
    // Each place where either of them changes its method, or the power of two that it takes out.
    let edges = (1..2048).map(|halves| f64::from(halves) * LN_2 / 2.0);
    let edges = edges.chain((-30..10).map(|power| 2_f64.powi(power)));
    let around = |edge: f64| {
        let steps = (-40..40_i64).flat_map(|step| [step, step << 28]);
        steps.map(move |step| f64::from_bits(edge.to_bits().wrapping_add_signed(step)))
    };
    let between = (0..400_000).map(|step| 1e-10 * 1.000_075_f64.powi(step));
    let sizes = edges.flat_map(around).chain(between).chain([0.0, f64::INFINITY]);
    let arguments = Vec::from_iter(sizes.flat_map(|x| [x, -x]).filter(|&x| x < 709.78));

    let model: Model = serde_json::from_str(include_str!("specimens/exponential.json")).unwrap();
    let kernel = load(&model).unwrap();
    for arguments in arguments.chunks(4096) {
        let grid = &Grid::new([1, 1, arguments.len() as u32], [false; 3]).unwrap();
        let bytes = Vec::from_iter(arguments.iter().flat_map(|x| x.to_le_bytes()));
        let (region, state) = (grid.whole(), &[Cells::new(grid.whole(), bytes)]);
        let input = Input {
            grid,
            region,
            iteration: 1,
            substep: 0,
            state,
            observations: &[],
            statistics: &[],
        };
        let expected = Vec::from_iter(arguments.iter().flat_map(|&x| libm::exp(x).to_le_bytes()));
        let made = kernel.step(&input, &[]).unwrap().cells;
        assert!(made == Cells::new(region, expected), "from {} on", arguments[0]);
    }
}
