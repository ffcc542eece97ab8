//! Recalls expired commits from the archive, as temporary simulations.

use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use serde::Deserialize;
use serde_json::json;
use stratus_archive::{Purpose, copy_name};
use stratus_protocol::{Iteration, Ledger, Request, SimId};
use tokio::time::sleep;

use super::{HttpResult, brief, commits};
use crate::Shared;
use crate::caller::Caller;
use crate::error::{Kind, Result};
use crate::extract::{Path, Query};
use crate::pacing::{CREATION_BYTES, yield_to_forecast};
use crate::path_simulation::Readable;

/// A recall spares this many of its user's newest copies, which may be about to be read.
const KEPT_COPIES: usize = 3;
/// How long a recall waits for its copy before it responds that the copy is not ready.
const RECALL_TIMEOUT: Duration = Duration::from_secs(5);
const RECALL_POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Recalling {
    #[serde(default)]
    purpose: Purpose,
}

/// Restores an expired commit as a temporary simulation. The caller repeats the request until the
/// copy is ready.
pub(super) async fn recall(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Readable(sim): Readable,
    Path((_, which)): Path<(String, String)>,
    Query(Recalling { purpose }): Query<Recalling>,
) -> HttpResult {
    server.cluster.sync(caller.arrived).await?;
    // A recall is a read, and may take several commands, so it is no call.
    let caller = Caller { call: None, ..caller };
    let iteration = commits::resolve(&server, &caller, sim.id, which).await?;
    let iteration =
        iteration.ok_or(Kind::Invalid.with_message("the newest commit has not expired"))?;
    let holder = server
        .cluster
        .look(move |it| Ok(it.predecessor_with(sim.id, iteration).map(|it| it.public_id())));
    if let Some(id) = holder.await? {
        return brief(json!({"id": id, "iteration": iteration, "is_ready": true}));
    }
    let name = copy_name(sim.id, iteration, purpose, caller.user());
    if server.cluster.look(move |ledger| Ok(ledger.named(&name).is_none())).await? {
        yield_to_forecast(&server, &caller, 0, CREATION_BYTES).await?;
        delete_old_copies(&server, &caller).await?;
    }
    let requester = caller.requester();
    let begin = || server.archiver.recall(&requester, (sim.id, iteration), purpose, caller.user());
    loop {
        let id = begin().await?;
        let is_ready = move |ledger: &Ledger| {
            Ok(ledger.simulations.get(&id).is_some_and(|copy| copy.restoring.is_none()))
        };
        let is_ready = server.cluster.look(is_ready).await?;
        if is_ready || caller.arrived.elapsed() > RECALL_TIMEOUT {
            return brief(json!({"id": id, "iteration": iteration, "is_ready": is_ready}));
        }
        sleep(RECALL_POLL_PERIOD).await;
    }
}

/// Deletes the caller's oldest unused copies, so that a loop over old commits fills no disks.
async fn delete_old_copies(server: &Shared, caller: &Caller) -> Result<()> {
    let user = caller.user().to_owned();
    let unused = server.cluster.look(move |ledger| {
        let copies = ledger.simulations.values().filter(|sim| sim.copy_of.is_some());
        let own = copies.filter(|sim| sim.definition.owner == user).rev().skip(KEPT_COPIES);
        let unused = own.filter(|sim| sim.restoring.is_none() && sim.leases.is_empty());
        Ok(Vec::from_iter(unused.map(|sim| sim.id)))
    });
    for sim in unused.await? {
        server.cluster.ask_for(caller, Request::Delete { sim }).await?;
    }
    Ok(())
}

/// What has an expired commit: a predecessor, or a copy that the caller has recalled for a fork.
pub(super) async fn copy_to_fork(
    server: &Shared,
    caller: &Caller,
    sim: SimId,
    iteration: Iteration,
) -> Result<Option<SimId>> {
    let name = copy_name(sim, iteration, Purpose::Fork, caller.user());
    let find = move |ledger: &Ledger| {
        let copy = ledger.named(&name).filter(|copy| copy.restoring.is_none());
        Ok(ledger.predecessor_with(sim, iteration).or(copy).map(|it| it.id))
    };
    server.cluster.look(find).await
}
