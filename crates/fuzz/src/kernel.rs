//! Models from clients: their descriptions, and their WebAssembly.

use std::sync::LazyLock;

use bytes::Bytes;
use stratus_grid::{Cells, Grid, Origin, RowFormat};
use stratus_kernel::{Input, Kernel, Model, Observations, load, load_formulas};

/// Specimens that take the fast path.
static FAST_SPECIMENS: LazyLock<[Model; 3]> = LazyLock::new(|| {
    let specimens = [
        include_str!("../../kernel/tests/specimens/storm.json"),
        include_str!("../../kernel/tests/specimens/tabulated.json"),
        include_str!("../../kernel/tests/specimens/wary.json"),
    ];
    specimens.map(|json| serde_json::from_str(json).expect("the specimen is a model"))
});

static SPECIMEN: LazyLock<Model> = LazyLock::new(|| {
    let json = include_str!("../../kernel/tests/specimens/mixed.json");
    serde_json::from_str(json).expect("the specimen is a model")
});

/// Loads an arbitrary description with a valid module that was compiled for another description.
pub(crate) fn model(input: &[u8]) {
    if let Ok(model) = serde_json::from_slice(input) {
        try_out(&Model { module: SPECIMEN.module.clone(), ..model });
    }
}

/// Loads an arbitrary module with a valid description.
pub(crate) fn module(input: &[u8]) {
    try_out(&Model { module: Bytes::copy_from_slice(input), ..SPECIMEN.clone() });
}

/// Derives formulas from any module, and runs them. Nothing is compiled, so this target tries far
/// more inputs than `module` does.
pub(crate) fn formulas(input: &[u8]) {
    for specimen in &*FAST_SPECIMENS {
        let model = &Model { module: Bytes::copy_from_slice(input), ..specimen.clone() };
        if let Ok(kernel) = load_formulas(model) {
            check_step(model, &*kernel, true);
        }
    }
}

fn try_out(model: &Model) {
    if let Ok(kernel) = load(model) {
        check_step(model, &*kernel, false);
    }
}

/// Steps `model` once. It may fail, but a success must give finite values for exactly its cells.
fn check_step(model: &Model, kernel: &dyn Kernel, has_only_formulas: bool) {
    let grid = &Grid::new([3, 4, 5], [false, false, true]).expect("the shape is small");
    let (region, cell_bytes) = (grid.whole(), model.state.bytes());
    let state = &[Cells::new(region, vec![0; region.volume() * cell_bytes])];
    let row = [&Origin::new(0, 0).to_bytes()[..], &vec![0; model.observation.bytes()]].concat();
    let observations =
        &[Observations::sort(RowFormat::new(*grid, &model.observation), &[row.into()])];
    let input =
        Input { grid, region, iteration: 1, substep: 0, state, observations, statistics: &[] };
    let shards = if model.ordered { None } else { kernel.totals(&input).ok() };
    // Only the sandbox adds shards.
    let shards = shards.filter(|_| !has_only_formulas);
    let Ok(outcome) = kernel.step(&input, shards.as_slice()) else { return };
    assert_eq!((outcome.cells.region(), outcome.cells.cell_bytes()), (region, cell_bytes));
    assert_eq!(outcome.statistics.len(), model.statistic_words());
    for cell in outcome.cells.bytes().chunks(cell_bytes) {
        assert!(model.state.offsets().all(|(field, at)| field.dtype.read(&cell[at..]).is_finite()));
    }
}
