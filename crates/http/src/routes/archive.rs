//! The archive: setting, verifying and pruning it, and restoring from it.

use axum::Extension;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratus_archive::{Choice, Claim, History, OUTDATED, Position, time_ago};
use stratus_protocol::ledger::{
    ANCHOR_INTERVAL, Archive, ArchiveMode, ArchiveStep, BEHIND, Comparison, Simulation,
};
use stratus_protocol::{ArchiveRequest, Iteration, Ledger, Request, SimId};

use super::{HttpResult, brief, changed};
use crate::Shared;
use crate::caller::Caller;
use crate::error::{Kind, Result};
use crate::extract::{JsonBody, Path, Query, check_length, check_name};
use crate::offload::render;

const MAX_LOCATION_BYTES: usize = 1024;
const REPLACED: &str = "another cluster has taken the archive, so this one no longer writes to it. \
    If this cluster was replaced, stop it. If it has gone back to a backup, run `stratus archive set \
    --take-over`";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Setting {
    location: String,
    state_every: Option<Iteration>,
    #[serde(default)]
    take_over: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Restoring {
    location: String,
    #[serde(default)]
    read_only: bool,
    #[serde(default)]
    take_over: bool,
    /// Simulations that the archive must have. A misspelt name then changes nothing.
    #[serde(default)]
    names: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Pruning {
    before_s: f64,
    #[serde(default)]
    age_s: f64,
    from: Option<(SimId, u64)>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Verifying {
    /// With neither this nor `deleted`, the catalog is verified.
    simulation: Option<String>,
    deleted: Option<String>,
    #[serde(default)]
    age_s: f64,
    #[serde(default)]
    since_s: f64,
    from: Option<Position>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Unsetting {
    #[serde(default)]
    force: bool,
}

/// How much of one simulation is in the archive.
#[derive(Serialize)]
struct Progress {
    name: String,
    folder: String,
    /// The newest commit that a restore would bring back.
    archived: Option<Iteration>,
    /// Of earlier commits, the archive has only the pinned ones.
    oldest: Iteration,
    is_current: bool,
    is_restoring: bool,
    /// Whether a catalog has yet to be written that leads to it, as after an undelete.
    awaits_catalog: bool,
    /// The commit that an unfinished restore was asked for, if not for the newest.
    restored_at: Option<Iteration>,
    restore_failure: Option<String>,
    /// Whether the failure is that of a state, which another attempt would recompute.
    is_state_damaged: bool,
    /// Whether the cluster has lost a part of it, which another attempt would load again.
    is_lost: bool,
}

impl Progress {
    fn of(archive: &Archive, sim: &Simulation) -> Option<Progress> {
        let watermark = sim.watermark.as_ref().filter(|_| !sim.succession.is_superseded)?;
        let lineage = &watermark.lineage;
        Some(Progress {
            name: sim.name.clone(),
            folder: lineage.folder.clone(),
            archived: watermark.newest_commit(),
            is_current: !sim.has_unarchived(),
            oldest: lineage.oldest(),
            is_restoring: sim.restoring.as_ref().is_some_and(|it| !it.is_verified),
            awaits_catalog: archive.is_catalog_due() && archive.written_at < watermark.listed_at,
            restored_at: sim.restoring.as_ref().and_then(|it| it.restore.chosen_commit()),
            is_state_damaged: sim.restoring.as_ref().is_some_and(|it| it.is_state_damaged),
            is_lost: sim.restoring.as_ref().is_some_and(|it| it.is_lost),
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
    let is_idle = |ledger: &Ledger| {
        Ok(!ledger.archive.is_catalog_due()
            && !ledger.simulations.values().any(Simulation::has_unarchived))
    };
    if server.cluster.look(is_idle).await? {
        server.archiver.check_owner().await;
    }
    let look = server.cluster.look(|ledger| {
        let simulations =
            ledger.simulations.values().filter_map(|it| Progress::of(&ledger.archive, it));
        Ok((ledger.archive.clone(), Vec::from_iter(simulations)))
    });
    let ((archive, simulations), health) = (look.await?, server.archiver.health());
    let is_listed = archive.writable().is_some() && archive.written_at >= archive.changed_at;
    let is_current = is_listed && simulations.iter().all(|it| it.is_current);
    let error = match archive.config.as_ref().map(|it| it.mode) {
        Some(_) if archive.is_outdated => Some(format!("the archive {OUTDATED}")),
        Some(_) if archive.continuity.comparison == Comparison::Behind => Some(BEHIND.into()),
        Some(ArchiveMode::Replaced) => Some(REPLACED.into()),
        _ => health.error.or(archive.error.clone()).filter(|_| !is_current),
    };
    render(&server, &caller, move || {
        json!({
            "location": archive.config.as_ref().map(|it| &it.location),
            "state_every": archive.config.as_ref().map(|it| it.state_every),
            "mode": archive.config.as_ref().map(|it| it.mode),
            "is_current": is_current,
            "lag_s": health.lag.as_secs_f64(),
            "error": error,
            "simulations": simulations,
        })
    })
    .await
}

pub(super) async fn set(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    JsonBody(Setting { location, state_every, take_over }): JsonBody<Setting>,
) -> HttpResult {
    check_still_allowed(&server, &caller).await?;
    let present = server.cluster.look(|it| Ok(it.archive.config.as_ref().map(|it| it.state_every)));
    let state_every = state_every.or(present.await?).unwrap_or(ANCHOR_INTERVAL);
    let (requester, location) = (caller.requester(), checked_location(&location)?);
    // A location that cannot be reached now is more likely a mistake than an outage.
    let prepared = server.archiver.prepare(&requester, location, state_every, take_over);
    let prepared: Result<_> = prepared.await.map_err(Into::into);
    let config = prepared.map_err(|error| error.recast(Kind::Unavailable, Kind::Invalid))?;
    let answer = changed(&server, &caller, Request::SetArchive(Some(config))).await?;
    if take_over {
        server.archiver.update_catalog().await?;
    }
    Ok(answer)
}

pub(super) async fn unset(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Query(Unsetting { force }): Query<Unsetting>,
) -> HttpResult {
    let request = match force {
        true => Request::Archive(ArchiveRequest::Log(ArchiveStep::Abandon)),
        false => Request::SetArchive(None),
    };
    changed(&server, &caller, request).await
}

pub(super) async fn begin_restore(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    JsonBody(Restoring { location, read_only, take_over, names }): JsonBody<Restoring>,
) -> HttpResult {
    check_still_allowed(&server, &caller).await?;
    let location = checked_location(&location)?;
    let read: Result<_> = server.archiver.check_location(&location).await.map_err(Into::into);
    read.map_err(|error| error.recast(Kind::Unavailable, Kind::Invalid))?;
    let claim = match (read_only, take_over) {
        (false, false) => Claim::IfAbandoned,
        (true, false) => Claim::ReadOnly,
        (false, true) => Claim::TakeOver,
        (true, true) => {
            return Err(Kind::Invalid.with_message("give `--read-only` or `--take-over`, not both"));
        }
    };
    let requester = server.cluster.submit(&caller)?;
    let names = server.archiver.begin_restore(&requester, location, claim, &names).await?;
    brief(json!({"simulations": names}))
}

pub(super) async fn finish_restore(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
) -> HttpResult {
    server.cluster.sync(caller.arrived).await?;
    server.archiver.finish_restore(&server.cluster.submit(&caller)?).await?;
    brief(json!({}))
}

pub(super) async fn restore(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    JsonBody(choice): JsonBody<Choice>,
) -> HttpResult {
    check_name(&name)?;
    server.cluster.sync(caller.arrived).await?;
    let requester = server.cluster.submit(&caller)?;
    let restored = server.archiver.restore(&requester, name, choice).await?;
    brief(json!({"has_state": restored.is_some()}))
}

/// Deletes a simulation only if its restore has not finished.
pub(super) async fn discard(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> HttpResult {
    server.cluster.sync(caller.arrived).await?;
    let unfinished = server.cluster.look(move |ledger| {
        Ok(ledger.named(&name).filter(|sim| sim.restoring.is_some()).map(|sim| sim.id))
    });
    match unfinished.await? {
        Some(sim) => changed(&server, &caller, Request::Delete { sim }).await,
        None => brief(json!({})),
    }
}

pub(super) async fn deleted(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
) -> HttpResult {
    server.cluster.sync(caller.arrived).await?;
    let all = server.archiver.deleted().await?.into_iter();
    let entries =
        all.map(|it| json!({"name": it.name, "folder": it.folder(), "deleted_s": it.deleted_s}));
    render(&server, &caller, move || json!({"simulations": Vec::from_iter(entries)})).await
}

pub(super) async fn prune(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    JsonBody(Pruning { before_s, age_s, from }): JsonBody<Pruning>,
) -> HttpResult {
    check_still_allowed(&server, &caller).await?;
    let mut problems = Vec::new();
    let next =
        server.archiver.prune((age_s, before_s), from.unwrap_or_default(), &mut problems).await?;
    brief(json!({"next": next, "problems": problems}))
}

pub(super) async fn verify(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    JsonBody(Verifying { simulation, deleted, age_s, since_s, from }): JsonBody<Verifying>,
) -> HttpResult {
    server.cluster.sync(caller.arrived).await?;
    brief(json!(match simulation.map(History::Live).or(deleted.map(History::Deleted)) {
        Some(which) => server.archiver.verify(which, time_ago(age_s, since_s), from).await?,
        None => server.archiver.verify_catalog(from).await?,
    }))
}

/// The archive's files are not changed through the log, which would check the token again. A
/// client can hold back its request's body, so the token may have been revoked since it arrived.
async fn check_still_allowed(server: &Shared, caller: &Caller) -> Result<()> {
    server.cluster.sync(std::time::Instant::now()).await?;
    let token = caller.requester().token;
    match server.cluster.look(move |ledger| Ok(ledger.is_revoked(token))).await? {
        true => Err(stratus_protocol::Error::Revoked.into()),
        false => Ok(()),
    }
}
