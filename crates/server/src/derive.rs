//! The products that every cluster must equal: one process, with each pass as one tile.
//!
//! Standard input has a [`Job`] as one line of JSON, then the values of the recipe's arrays, which
//! stand for the commit's fields too. Standard output gets the outputs, one after another.

use std::io::{self, BufRead, Write};

use anyhow::{Context, anyhow};
use serde::Deserialize;
use stratus_grid::{Cells, Grid, Schema};
use stratus_product::{Part, Parts, Product, Recipe, Store};

use crate::reference::take;

#[derive(Deserialize)]
struct Job {
    recipe: Recipe,
    grid: Grid,
}

pub fn run() -> anyhow::Result<()> {
    let (mut input, mut line) = (io::stdin().lock(), String::new());
    input.read_line(&mut line)?;
    let Job { recipe, grid } = serde_json::from_str(&line)?;
    let product = Product::new(recipe, grid, &[Schema::default()]).map_err(|why| anyhow!(why))?;
    let mut parts = Parts::new();
    for (index, array) in product.recipe().arrays.iter().enumerate() {
        let values = Cells::new(array.region(), take(&mut input, array.bytes())?);
        parts.insert(Store::Array(index), vec![Part::new(values, 0)]);
    }
    let mut results = Vec::new();
    for (number, pass) in product.recipe().passes.iter().enumerate() {
        let compute = |elements| {
            let (tile, kernel) = ((number, elements), stratus_kernel::load_reference(&pass.model)?);
            match pass.total {
                Some(_) => product.sum(tile, &*kernel, &parts).map(|it| product.round(number, &it)),
                None => product.compute(tile, &*kernel, &parts),
            }
        };
        let result = product.elements(number).map(compute).transpose()?;
        parts.extend(result.clone().map(|it| (Store::Pass(number), vec![Part::new(it, 0)])));
        results.push(result);
    }
    let mut output = io::stdout().lock();
    for wanted in &product.recipe().outputs {
        output.write_all(results[wanted.pass].as_ref().context("an output is needed")?.bytes())?;
    }
    Ok(output.flush()?)
}
