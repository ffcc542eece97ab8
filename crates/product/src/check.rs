//! Validates a recipe from a client, and finds its inputs in the commits' cells.

use stratus_grid::{Field, Grid, Region, Schema};
use stratus_kernel::check_declaration;

use crate::recipe::{MEMBER, region_of};
use crate::{Input, Pass, Recipe, Source, Store};

const MAX_PASSES: usize = 128;
/// A request for a tile waits for those that it reads, so a chain of passes takes a node's stack.
const MAX_DEPTH: usize = 24;
const MAX_MEMBERS: u32 = 4096;
const MAX_STEPS: u32 = 1 << 30;
/// Nodes look at every input of every tile on their main thread.
const MAX_INPUTS: usize = 8192;

/// A recipe that has been checked against its commits.
#[derive(Debug)]
pub struct Product {
    pub(crate) recipe: Recipe,
    pub(crate) grid: Grid,
    /// For each input of each pass, where it is in its source's cells.
    pub(crate) places: Vec<Vec<Place>>,
    /// For each pass, the part of its result that the outputs depend on.
    pub(crate) needed: Vec<Option<Region>>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Place {
    pub store: Store,
    /// The bytes before the first member, from one member to the next, and in one value.
    pub offset: usize,
    pub stride: usize,
    pub bytes: usize,
}

impl Product {
    /// `states` has the fields of each commit. The passes' modules are not looked at.
    pub fn new(recipe: Recipe, grid: Grid, states: &[Schema]) -> Result<Product, String> {
        let invalid = |why: String| format!("the product is not valid: {why}");
        let places = find_places(&recipe, &grid, states).map_err(invalid)?;
        let mut product = Product { recipe, grid, places, needed: Vec::new() };
        product.needed = product.find_needed();
        Ok(product)
    }

    /// What it was made from.
    pub fn recipe(&self) -> &Recipe {
        &self.recipe
    }

    /// The size of all its outputs.
    pub fn output_bytes(&self) -> usize {
        let passes = self.recipe.outputs.iter().map(|it| &self.recipe.passes[it.pass]);
        let sizes = passes.map(|it| it.result_region().volume().saturating_mul(it.cell_bytes()));
        sizes.fold(0, usize::saturating_add)
    }
}

fn find_places(recipe: &Recipe, grid: &Grid, states: &[Schema]) -> Result<Vec<Vec<Place>>, String> {
    let Recipe { shape, arrays, passes, outputs } = recipe;
    require(*shape == grid.shape(), &format!("it was compiled for a grid of {shape:?} cells"))?;
    let counts = [arrays.len(), passes.len(), outputs.len()];
    let are_few = counts.iter().all(|&count| count <= MAX_PASSES);
    require(are_few, &format!("it has over {MAX_PASSES} passes, arrays or outputs"))?;
    let inputs: usize = passes.iter().map(|it| it.inputs.len()).sum();
    require(inputs <= MAX_INPUTS, &format!("its passes have over {MAX_INPUTS} inputs"))?;
    let are_passes = outputs.iter().all(|it| it.pass < passes.len());
    require(are_passes && !outputs.is_empty(), "it needs outputs, and each must be a pass")?;
    arrays.iter().try_for_each(|array| check_shape(array.shape))?;
    let (mut places, mut depths) = (Vec::new(), Vec::<usize>::new());
    for (number, pass) in passes.iter().enumerate() {
        check_pass(pass, grid, states.len())?;
        let fields = pass.inputs.iter().zip(&pass.model.state.0);
        let found = fields.map(|(input, field)| place(recipe, states, number, input, field));
        let found: Vec<Place> = found.collect::<Result<_, _>>()?;
        let depth_of = |it: &Place| if let Store::Pass(of) = it.store { depths[of] } else { 0 };
        let depth = 1 + found.iter().map(depth_of).max().unwrap_or(0);
        require(depth <= MAX_DEPTH, &format!("it has over {MAX_DEPTH} reductions in a row"))?;
        depths.push(depth);
        places.push(found);
    }
    Ok(places)
}

fn check_shape(shape: [u32; 4]) -> Result<(), String> {
    Grid::new(region_of(shape).high, [false; 3]).map_err(|error| error.to_string())?;
    let has_members = (1..=MAX_MEMBERS).contains(&shape[MEMBER]);
    require(has_members, &format!("an array must have from 1 to {MAX_MEMBERS} members"))
}

fn check_pass(pass: &Pass, grid: &Grid, commits: usize) -> Result<(), String> {
    let Pass { shape, commit, anchors, inputs, walk, total, model } = pass;
    check_shape(*shape)?;
    check_declaration(model).map_err(|failure| failure.message)?;
    let is_alone = model.reach.halo() == [0; 3] && model.stages.is_none();
    require(is_alone && model.transition.is_empty(), "a pass may read only its own cell")?;
    require(*commit < commits, "it reads another commit, which the request does not name")?;
    let is_on_grid = |axis: usize| {
        let (start, step) = (u64::from(anchors[axis - 1].start), u64::from(anchors[axis - 1].step));
        step > 0 && start + u64::from(shape[axis] - 1) * step < u64::from(grid.shape()[axis])
    };
    require(is_on_grid(1) && is_on_grid(2), "an array does not lie on the grid")?;
    let is_walk = walk.is_none_or(|it| {
        it.axis <= MEMBER && (1..=MAX_STEPS).contains(&it.steps) && it.scale <= MAX_STEPS
    });
    require(is_walk, "a pass walks along no axis, or too far")?;
    let has_results = match total {
        Some(_) => walk.is_none() && !model.statistics.is_empty(),
        None => inputs.len() < model.state.0.len(),
    };
    require(has_results && inputs.len() <= model.state.0.len(), "a pass has no results")
}

/// Where the input of `field` is, in the pass with this `number`.
fn place(
    recipe: &Recipe,
    states: &[Schema],
    number: usize,
    input: &Input,
    field: &Field,
) -> Result<Place, String> {
    let bytes = field.dtype.bytes();
    let (place, region, members) = match input.source {
        Source::Field { commit, ref name } => {
            let state = states.get(commit).ok_or("it reads a commit that is not named")?;
            let variable = state.variables().into_iter().find(|it| it.name == name);
            let variable = variable.ok_or(format!("the state has no field '{name:.200}'"))?;
            let stored = state.field_at(variable.bytes.start);
            let is_same =
                (stored.dtype, stored.may_be_missing) == (field.dtype, field.may_be_missing);
            require(is_same, &format!("it was compiled for another type of '{name}'"))?;
            let (store, offset) = (Store::Commit(commit), variable.bytes.start);
            let region = Region { low: [0; 3], high: recipe.shape };
            (Place { store, offset, stride: bytes, bytes }, region, variable.size.unwrap_or(1))
        }
        Source::Array(index) => {
            let array = recipe.arrays.get(index).filter(|it| it.dtype == field.dtype);
            let array = array.ok_or("a pass reads an array that was not given")?;
            let place = Place { store: Store::Array(index), offset: 0, stride: bytes, bytes };
            (place, array.region(), array.shape[MEMBER] as usize)
        }
        Source::Pass { pass, offset, stride } => {
            let earlier = recipe.passes[..number].get(pass).ok_or("a pass reads a later one")?;
            let (offset, stride) = (offset as usize, stride as usize);
            let rest = earlier.cell_bytes().checked_sub(offset + bytes).filter(|_| stride > 0);
            let members = rest.map_or(0, |rest| rest / stride + 1);
            let place = Place { store: Store::Pass(pass), offset, stride, bytes };
            (place, earlier.result_region(), members)
        }
    };
    let lengths = region.high.into_iter().chain([members as u32]);
    let fit = input.picks.iter().zip(lengths).all(|(picks, length)| picks.fit(length));
    require(fit, "a pass reads beyond an array").map(|()| place)
}

fn require(holds: bool, otherwise: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(otherwise.to_owned()) }
}
