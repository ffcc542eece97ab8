//! Probe routes: adding and listing probes, and reading what they have recorded.

use axum::Extension;
use axum::extract::State;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use stratus_protocol::ledger::{Probe, Recorder};
use stratus_protocol::{Iteration, Request, Response};

use super::assignments::named_fields;
use super::commits::{binary, with_doubt};
use super::history::PAGE_BYTES;
use super::{HttpResult, changed};
use crate::Shared;
use crate::caller::Caller;
use crate::error::Kind;
use crate::extract::{LargeJsonBody, Path, Query, check_length, check_name};
use crate::offload::{OneAtATime, Turn, offload};
use crate::pacing::{charge_during_forecast, yield_to_forecast};
use crate::path_simulation::{Owned, PathSimulation, Readable, on_three_axes};

/// Every node keeps every probe in memory.
const MAX_ATTRIBUTES_BYTES: usize = 1 << 20;
const MAX_POSITIONS: usize = 1 << 15;
/// The iteration at which a page of readings begins. It is absent if no reading is left.
const FIRST_ITERATION: &str = "stratus-first-iteration";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Placing {
    positions: Vec<Vec<f64>>,
    fields: Vec<String>,
    #[serde(default)]
    attributes: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Selection {
    #[serde(default)]
    from_iteration: Iteration,
    commits: Option<u64>,
}

#[derive(Serialize)]
struct Listing<Probes> {
    probes: Probes,
    committed: Option<Iteration>,
}

pub(super) async fn add(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Owned(sim): Owned,
    Path((_, name)): Path<(String, String)>,
    LargeJsonBody(Placing { positions, fields, attributes }, _share): LargeJsonBody<Placing>,
) -> HttpResult {
    check_name(&name)?;
    check_length("positions", positions.len(), MAX_POSITIONS)?;
    check_length("attributes", attributes.len(), MAX_ATTRIBUTES_BYTES)?;
    let axes = sim.definition.dimensions;
    let complete = |it: &Vec<f64>| on_three_axes(it, 0.0).filter(|_| it.len() == axes);
    let Some(positions) = positions.iter().map(complete).collect() else {
        return Err(Kind::Invalid.with_message(format!("each position needs {axes} numbers")));
    };
    let fields = named_fields(&sim, fields.iter().map(String::as_str), None)?;
    let probe = Probe { name, positions, fields, attributes };
    changed(&server, &caller, Request::AddProbe { sim: sim.id, probe }).await
}

pub(super) async fn list(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Readable(sim): Readable,
) -> HttpResult {
    server.cluster.sync(caller.arrived).await?;
    let (id, turn) = (sim.id, Turn::take(&server, &caller).await?);
    let found = server.cluster.look(move |ledger| {
        Ok(ledger.simulation(id).map(|sim| (sim.recorders.clone(), sim.committed))?)
    });
    let (recorders, committed) = found.await?;
    let probes = OneAtATime(recorders, move |recorder: &Recorder| describe(&sim, recorder));
    turn.render(move || Ok(Listing { probes, committed })).await
}

fn describe(sim: &PathSimulation, Recorder { probe, first, .. }: &Recorder) -> Value {
    let fields = probe.fields.variables(&sim.definition.model.state).into_iter().map(|it| it.name);
    json!({
        "name": probe.name,
        "first_iteration": first,
        "fields": Vec::from_iter(fields),
        "positions": Vec::from_iter(probe.positions.iter().map(|&it| sim.seen(it))),
        "attributes": probe.attributes,
    })
}

pub(super) async fn readings(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Readable(sim): Readable,
    Path((_, probe)): Path<(String, String)>,
    Query(Selection { from_iteration: from, commits }): Query<Selection>,
) -> HttpResult {
    check_name(&probe)?;
    server.cluster.sync(caller.arrived).await?;
    let priority = sim.definition.priority;
    // A page's size is not known yet, so the caller's next read waits for it.
    yield_to_forecast(&server, &caller, priority, 0).await?;
    let share = server.answers.reserve(&caller, PAGE_BYTES).await?;
    let request =
        Request::Readings { sim: sim.id, probe, from, limit: commits.unwrap_or(u64::MAX) };
    let Response::Readings(page) = server.cluster.ask_for(&caller, request).await? else {
        unreachable!("a page of readings was asked for")
    };
    sim.read_again(&server, &caller).await?;
    let first = page.items.first().map(|it| it.0).or(page.next);
    let first = first.map(|it| [(FIRST_ITERATION, it.to_string())]);
    let last = page.items.last().map_or(0, |it| it.0);
    let rows = Vec::from_iter(page.items.into_iter().map(|(_, readings)| readings));
    let body = offload(move || Ok(share.attach(rows.concat().into()))).await?;
    charge_during_forecast(&server, &caller, priority, body.len()).await?;
    with_doubt(&server, sim.id, last, (first, binary(body)).into_response()).await
}
