//! Tells clients which nodes hold which cells, so that bulk data goes straight to and from them.
//!
//! These are hints. Any node serves any request.

use std::collections::BTreeMap;

use axum::Extension;
use axum::extract::State;
use serde_json::json;
use stratus_grid::Region;
use stratus_node::View;
use stratus_protocol::{Iteration, Ledger, NodeId, SimId};

use super::HttpResult;
use crate::Shared;
use crate::caller::Caller;
use crate::error::Result;
use crate::extract::Path;
use crate::offload::render;
use crate::path_simulation::Readable;

/// A commit is listed in at least this many boxes for each member, and in at most twice as many.
const BOXES_PER_MEMBER: usize = 16;

/// Passing on this many bytes costs the nodes about as much as one more request does.
const MIN_SAVED_BYTES: usize = 256 << 10;

/// The URL of the first of `nodes` that is well.
pub(super) fn url_of(ledger: &Ledger, nodes: &[NodeId]) -> Option<String> {
    let mut members = nodes.iter().filter_map(|&node| ledger.members.get(node));
    members.find(|it| it.is_schedulable()).map(|it| it.url.clone())
}

/// The URL of the node that holds most of a window of `bytes`, if that is much more than this node
/// holds. A commit that this node does not know yet is taken to lie as its newest does.
pub(super) async fn better_node(
    server: &Shared,
    sim: SimId,
    iteration: Option<Iteration>,
    (region, bytes): (Region, usize),
) -> Result<Option<String>> {
    let find = move |&View { ledger, id, .. }: &View<'_>| {
        let sim = ledger.simulations.get(&sim)?;
        let newest = sim.committed?;
        let state = sim.state(iteration.map_or(newest, |it| it.min(newest)));
        let (checkpoint, grid) = (ledger.checkpoints.get(&state)?, sim.definition.grid);
        let mut held = BTreeMap::<NodeId, usize>::new();
        for (at, part) in grid.overlaps(&checkpoint.plan().assignments, |it| it.block, &region) {
            let is_well = |&node: &NodeId| ledger.member(node).is_schedulable();
            if let Some(holder) = checkpoint.holders(at).into_iter().find(is_well) {
                *held.entry(holder).or_default() += part.volume() * (bytes / region.volume());
            }
        }
        let own = id.and_then(|me| held.get(&me)).copied().unwrap_or(0);
        let (&best, &most) = held.iter().max_by_key(|it| it.1)?;
        (most >= own + MIN_SAVED_BYTES).then(|| ledger.member(best).url.clone())
    };
    Ok(server.cluster.node.inspect(find).await?)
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
