//! The archive: setting it, restoring from it, and recalling expired commits.

use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratus_archive::{Purpose, copy_name};
use stratus_protocol::ledger::{
    ANCHOR_INTERVAL, ArchiveConfig, ArchiveMode, Simulation, Watermark,
};
use stratus_protocol::{Iteration, Ledger, Request, SimId};
use tokio::time::sleep;

use super::{HttpResult, brief, changed, commits};
use crate::Shared;
use crate::caller::Caller;
use crate::error::{Kind, Result};
use crate::extract::{JsonBody, Path, Query, check_length};
use crate::offload::render;
use crate::pacing::{CREATION_BYTES, yield_to_forecast};
use crate::path_simulation::Readable;

const MAX_LOCATION_BYTES: usize = 1024;
/// A recall spares this many of its user's newest copies, which may be about to be read.
const KEPT_COPIES: usize = 3;
/// How long a recall waits for its copy before it responds that the copy is not ready.
const RECALL_TIMEOUT: Duration = Duration::from_secs(5);
const RECALL_POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Setting {
    location: String,
    state_every: Option<Iteration>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Restoring {
    location: String,
    #[serde(default)]
    read_only: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Recalling {
    #[serde(default)]
    purpose: Purpose,
}

/// How much of one simulation is in the archive.
#[derive(Serialize)]
struct Progress {
    name: String,
    folder: String,
    /// The newest commit that a restore would bring back.
    archived: Option<Iteration>,
    is_current: bool,
    is_restoring: bool,
    restore_failure: Option<String>,
}

impl Progress {
    fn of(sim: &Simulation) -> Option<Progress> {
        let Watermark { lineage, commits_end, .. } = sim.watermark.as_ref()?;
        Some(Progress {
            name: sim.name.clone(),
            folder: lineage.folder.clone(),
            archived: commits_end.checked_sub(1).filter(|&k| k >= lineage.start),
            is_current: !sim.has_unarchived(),
            is_restoring: sim.restoring.is_some(),
            restore_failure: sim.restoring.as_ref().and(sim.failure.clone()).map(|it| it.message),
        })
    }
}

fn checked_location(location: &str) -> Result<String> {
    check_length("location", location.len(), MAX_LOCATION_BYTES)?;
    Ok(location.trim_end_matches('/').into())
}

pub(super) async fn show(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
) -> HttpResult {
    server.cluster.sync(caller.arrived).await?;
    let look = server.cluster.look(|ledger| {
        let simulations = ledger.simulations.values().filter_map(Progress::of);
        Ok((ledger.archive.clone(), Vec::from_iter(simulations)))
    });
    let ((archive, simulations), health) = (look.await?, server.archiver.health());
    let is_listed = archive.writable().is_some() && archive.written_at >= archive.changed_at;
    render(&server, &caller, move || {
        json!({
            "location": archive.config.as_ref().map(|it| &it.location),
            "state_every": archive.config.as_ref().map(|it| it.state_every),
            "mode": archive.config.as_ref().map(|it| it.mode),
            "is_current": is_listed && simulations.iter().all(|it| it.is_current),
            "lag_s": health.lag.as_secs_f64(),
            "error": health.error,
            "simulations": simulations,
        })
    })
    .await
}

pub(super) async fn set(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    JsonBody(Setting { location, state_every }): JsonBody<Setting>,
) -> HttpResult {
    server.cluster.sync(caller.arrived).await?;
    let (location, state_every) =
        (checked_location(&location)?, state_every.unwrap_or(ANCHOR_INTERVAL));
    let config = ArchiveConfig { location, state_every, mode: ArchiveMode::Writing };
    // A location that cannot be reached now is more likely a mistake than an outage.
    let prepared: Result<()> = server.archiver.prepare(&config).await.map_err(Into::into);
    prepared.map_err(|error| error.recast(Kind::Unavailable, Kind::Invalid))?;
    changed(&server, &caller, Request::SetArchive(Some(config))).await
}

pub(super) async fn unset(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
) -> HttpResult {
    changed(&server, &caller, Request::SetArchive(None)).await
}

pub(super) async fn begin_restore(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    JsonBody(Restoring { location, read_only }): JsonBody<Restoring>,
) -> HttpResult {
    server.cluster.sync(caller.arrived).await?;
    let location = checked_location(&location)?;
    let read: Result<_> = server.archiver.read_catalog(&location).await.map_err(Into::into);
    let catalog = read.map_err(|error| error.recast(Kind::Unavailable, Kind::Invalid))?;
    let mode = if read_only { ArchiveMode::ReadOnly } else { ArchiveMode::Restoring };
    let requester = server.cluster.submit(&caller)?;
    let (state_every, names) =
        server.archiver.begin_restore(&requester, location, catalog, mode).await?;
    brief(json!({"state_every": state_every, "simulations": names}))
}

pub(super) async fn restore(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> HttpResult {
    server.cluster.sync(caller.arrived).await?;
    let requester = server.cluster.submit(&caller)?;
    brief(json!({"id": server.archiver.restore(&requester, name).await?}))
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
    let name = copy_name(sim.id, iteration, purpose, caller.user());
    let id =
        match server.cluster.look(move |ledger| Ok(ledger.named(&name).map(|it| it.id))).await? {
            Some(id) => id,
            None => {
                yield_to_forecast(&server, &caller, 0, CREATION_BYTES).await?;
                delete_old_copies(&server, &caller).await?;
                server
                    .archiver
                    .recall(&caller.requester(), (sim.id, iteration), purpose, caller.user())
                    .await?
            }
        };
    loop {
        let progress = move |ledger: &Ledger| {
            let deleted =
                |_| Kind::Unavailable.with_message("the copy was just deleted; try again");
            let copy = ledger.simulation(id).map_err(deleted)?;
            Ok((copy.restoring.is_none(), copy.failure.clone()))
        };
        let (is_ready, failure) = server.cluster.look(progress).await?;
        if let Some(failure) = failure {
            // The next recall starts again, in case the archive has been mended.
            server.cluster.ask_for(&caller, Request::Delete { sim: id }).await?;
            return Err(Kind::Invalid.with_message(failure.message));
        }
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

/// The caller's copy of an expired commit, if one has been recalled for a fork.
pub(super) async fn copy_to_fork(
    server: &Shared,
    caller: &Caller,
    sim: SimId,
    iteration: Iteration,
) -> Result<Option<SimId>> {
    let name = copy_name(sim, iteration, Purpose::Fork, caller.user());
    let find = move |ledger: &Ledger| {
        Ok(ledger.named(&name).filter(|copy| copy.restoring.is_none()).map(|copy| copy.id))
    };
    server.cluster.look(find).await
}
