//! Tells clients which nodes hold which cells, so that bulk data goes straight to and from them.
//!
//! These are hints. Any node serves any request.

use axum::Extension;
use axum::extract::State;
use serde_json::json;
use stratus_protocol::{Iteration, Ledger, NodeId};

use super::HttpResult;
use crate::Shared;
use crate::caller::Caller;
use crate::extract::Path;
use crate::offload::render;
use crate::path_simulation::Readable;

/// A commit is listed in at least this many boxes for each member, and in at most twice as many.
const BOXES_PER_MEMBER: usize = 16;

/// The URL of the first of `nodes` that is well.
pub(super) fn url_of(ledger: &Ledger, nodes: &[NodeId]) -> Option<String> {
    let mut members = nodes.iter().filter_map(|&node| ledger.members.get(node));
    members.find(|it| it.is_schedulable()).map(|it| it.url.clone())
}

pub(super) async fn list(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Readable(sim): Readable,
    Path((_, iteration)): Path<(String, Iteration)>,
) -> HttpResult {
    let (id, grid) = (sim.id, sim.definition.grid);
    let boxes = server.cluster.look(move |ledger| {
        let state = ledger.simulation(id)?.state(iteration);
        let Some(checkpoint) = ledger.checkpoints.get(&state) else { return Ok(Vec::new()) };
        let count = BOXES_PER_MEMBER * ledger.members.alive().max(1);
        let held =
            grid.tiles(grid.whole().volume().div_ceil(count)).into_iter().filter_map(|tile| {
                let holders =
                    checkpoint.holders(checkpoint.plan().position_of_key(tile.first_key()));
                Some((grid.region(tile), url_of(ledger, &holders)?))
            });
        Ok(held.collect())
    });
    let boxes = boxes.await?.into_iter().map(move |(region, url)| {
        json!({"low": sim.seen(region.low), "high": sim.seen(region.high), "url": url})
    });
    render(&server, &caller, || json!({"boxes": Vec::from_iter(boxes)})).await
}
