//! The steps of `stratus rescue`. Each concerns only the node that receives it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU64;

use axum::Extension;
use axum::extract::State;
use serde::Deserialize;
use serde_json::json;
use stratus_protocol::{DiskId, Error};

use super::{HttpResult, brief};
use crate::Shared;
use crate::access::check_again;
use crate::caller::Caller;
use crate::extract::JsonBody;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Founding {
    code: Option<String>,
    survivors: BTreeSet<DiskId>,
    /// A `1` or a `0` for each needed record. A list could exceed the values that a body may have.
    held: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Joining {
    code: String,
    cluster: NonZeroU64,
    seed: SocketAddr,
}

pub(super) async fn survey(State(server): State<Shared>) -> HttpResult {
    brief(json!(server.cluster.node.survey().await?))
}

pub(super) async fn records(State(server): State<Shared>) -> HttpResult {
    brief(json!(server.cluster.node.inventory().await?))
}

/// The archive that this node's newest ledger names, and the newest commits that it has.
pub(super) async fn archived(State(server): State<Shared>) -> HttpResult {
    let config = server.cluster.node.newest_ledger().await?.archive.config;
    let Some(location) = config.map(|it| it.location) else {
        return brief(json!({"location": null, "commits": {}}));
    };
    let commits = server.archiver.newest_commits(&location).await.map_err(Error::from)?;
    brief(json!({"location": location, "commits": commits}))
}

pub(super) async fn found(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    JsonBody(Founding { code, survivors, held }): JsonBody<Founding>,
) -> HttpResult {
    check_again(&server, &caller).await?;
    caller.submission.mark()?;
    let held = held.map(|digits| digits.chars().map(|digit| digit == '1').collect());
    brief(json!(server.cluster.node.found_rescue(code, survivors, held).await?))
}

pub(super) async fn join(
    State(server): State<Shared>,
    Extension(caller): Extension<Caller>,
    JsonBody(Joining { code, cluster, seed }): JsonBody<Joining>,
) -> HttpResult {
    check_again(&server, &caller).await?;
    caller.submission.mark()?;
    server.cluster.node.join_rescue(&code, cluster, seed).await?;
    brief(json!({}))
}
