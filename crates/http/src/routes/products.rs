//! Products of a commit. A body is a recipe as JSON, and then the values of its arrays, if it has any.

use std::collections::BTreeMap;

use aws_lc_rs::digest::{SHA256, digest};
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderValue;
use bytes::Bytes;
use serde::Deserialize;
use stratus_grid::Variable;
use stratus_product::{Product, Recipe};
use stratus_protocol::{Derivation, Iteration, Reader, Request};

use super::{HttpResult, commits, inputs};
use crate::Shared;
use crate::batch::MAX_BATCH_BYTES;
use crate::caller::Caller;
use crate::error::{Kind, Result};
use crate::extract::{Path, Query, check_length, parse_within_limits};
use crate::offload::json_task;
use crate::path_simulation::{PathSimulation, Readable};
use crate::room::MAX_WINDOW_BYTES;

const MAX_OTHER_COMMITS: usize = 32;
/// Says which commit a tag or `newest` stood for.
const ITERATION_HEADER: &str = "stratus-iteration";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Others {
    /// The other commits that the recipe reads, each as `SIMULATION/ITERATION`, with commas between.
    with: Option<String>,
    /// The number under which the commits were pinned.
    reader: Option<Reader>,
}

/// What a recipe says of the simulations that it was compiled for, beside its passes.
#[derive(Deserialize)]
struct Assumptions {
    /// One for each commit. A recipe that uses no coordinate, edge or member may have none.
    #[serde(default)]
    made_for: Vec<MadeFor>,
}

#[derive(Deserialize)]
struct MadeFor {
    domain: String,
    /// The number of members of each field that it reads, or none for a scalar.
    members: BTreeMap<String, Option<usize>>,
}

pub(super) async fn derive(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Readable(sim): Readable,
    Path((_, which)): Path<(String, String)>,
    Query(Others { with, reader }): Query<Others>,
    body: Body,
) -> HttpResult {
    let caller = Caller { reader, ..caller };
    let upload = inputs::receive_input(&server, &caller, &sim, body, MAX_BATCH_BYTES).await?;
    let iteration = match commits::resolve(&server, &caller, sim.id, which).await? {
        Some(iteration) => iteration,
        None => commits::lease(&server, &caller, sim.id, None, reader).await?,
    };
    let mut read = vec![(sim.clone(), iteration)];
    read.extend(other_commits(&server, &caller, with.as_deref()).await?);

    let (shared, wanted) = (server.clone(), read.clone());
    let parse = move || {
        let (body, mut share) = upload.join();
        let (text, values) = divide(&body);
        let reserve = |parsed_bytes| shared.uploads.grow(&mut share, body.len() + parsed_bytes);
        let recipe = parse_within_limits(&text, reserve)?;
        check_assumptions(&parse_within_limits(&text, |_| Ok(()))?, &wanted)?;
        let hash = digest(&SHA256, &body).as_ref().try_into().expect("SHA-256 has 32 bytes");
        Ok((checked(recipe, values, hash, &wanted)?, share))
    };
    let (derivation, _share) = json_task(&server, &caller, parse).await?;
    let bytes = derivation.product.output_bytes();
    if bytes > MAX_WINDOW_BYTES {
        return Err(Kind::TooLarge.with_message(format!(
            "the product has {bytes} bytes, and may have {MAX_WINDOW_BYTES}; select or coarsen a \
             part of it"
        )));
    }
    for (other, iteration) in &read[1..] {
        commits::prepare_read(&server, &caller, other.id, *iteration, false).await?;
    }
    let request = Request::Derive(derivation);
    let outputs = commits::compute(&server, &caller, &sim, iteration, (&request, bytes)).await?;
    let mut response = commits::binary(outputs);
    for (sim, iteration) in &read {
        sim.read_again(&server, &caller).await?;
        response = commits::with_doubt(&server, sim.id, *iteration, response).await?;
    }
    response.headers_mut().insert(ITERATION_HEADER, HeaderValue::from(iteration));
    Ok(response)
}

async fn other_commits(
    server: &Shared,
    caller: &Caller,
    with: Option<&str>,
) -> Result<Vec<(PathSimulation, Iteration)>> {
    let (named, mut found) = (Vec::from_iter(with.iter().flat_map(|it| it.split(','))), Vec::new());
    check_length("with", named.len(), MAX_OTHER_COMMITS)?;
    for commit in named {
        found.push(PathSimulation::readable_commit(server, caller, commit).await?);
    }
    Ok(found)
}

/// The JSON, and what follows the first zero byte, which JSON cannot contain.
fn divide(body: &Bytes) -> (Bytes, Bytes) {
    match body.iter().position(|&byte| byte == 0) {
        Some(end) => (body.slice(..end), body.slice(end + 1..)),
        None => (body.clone(), Bytes::new()),
    }
}

/// A recipe has the levels, the wrapping and the members of its simulations as constants.
fn check_assumptions(assumed: &Assumptions, read: &[(PathSimulation, Iteration)]) -> Result<()> {
    for (MadeFor { domain, members }, (sim, _)) in assumed.made_for.iter().zip(read) {
        let refusal = |what: &str| {
            Err(Kind::Invalid.with_message(format!(
                "the recipe was made for {what} than {:?} has; write one for that simulation with \
                 `stratus derive --recipe`",
                sim.name
            )))
        };
        if *domain != sim.domain(&sim.metadata()) {
            return refusal("other coordinates or periodic axes");
        }
        let variables = sim.definition.model.state.variables();
        let differs = |it: &&Variable| members.get(it.name).is_some_and(|size| *size != it.size);
        if let Some(variable) = variables.iter().find(differs) {
            return refusal(&format!("another number of members of '{}'", variable.name));
        }
    }
    Ok(())
}

fn checked(
    recipe: Recipe,
    values: Bytes,
    hash: [u8; 32],
    read: &[(PathSimulation, Iteration)],
) -> Result<Derivation> {
    let invalid = |message: String| Kind::Invalid.with_message(message);
    let grid = read[0].0.definition.grid;
    if let Some((other, _)) = read.iter().find(|(it, _)| it.definition.grid != grid) {
        return Err(invalid(format!(
            "{:?} has another grid than {:?}",
            other.name, read[0].0.name
        )));
    }
    let states = Vec::from_iter(read.iter().map(|(it, _)| it.definition.model.state.clone()));
    let product = Product::new(recipe, grid, &states).map_err(invalid)?;
    let arrays = product.recipe().split_arrays(values);
    let arrays = arrays.ok_or_else(|| invalid("the body does not end with its arrays".into()))?;
    let commits = read.iter().map(|(sim, iteration)| (sim.id, *iteration)).collect();
    Ok(Derivation { hash, commits, product: product.into(), arrays })
}
