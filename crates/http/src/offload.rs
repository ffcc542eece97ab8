//! Runs work that grows with a request or with the cluster on another thread. On a small node the
//! protocol shares the HTTP thread, and must not wait for such work.

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde_json::Value;
use stratus_protocol::ledger::Definition;

use crate::Server;
use crate::caller::Caller;
use crate::error::{Kind, Result};
use crate::limiter::Permit;
use crate::metadata::Metadata;

/// Smaller responses need no permit, because the connection limit already bounds their memory.
const MIN_COUNTED_BYTES: usize = 64 << 10;
/// Smaller metadata needs no permit, because the limit on JSON tasks already bounds its memory.
const MIN_COUNTED_METADATA_BYTES: usize = 4 << 20;

pub(crate) async fn offload<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let stopping = |_| Kind::Unavailable.with_message("this node is stopping; try another");
    tokio::task::spawn_blocking(work).await.map_err(stopping)?
}

/// Runs JSON processing on another thread, a few tasks at a time for each user, because a parsed
/// value takes many times the memory of its text.
pub(crate) async fn json_task<T: Send + 'static>(
    server: &Server,
    caller: &Caller,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let turn = server.json_tasks.reserve(caller, 1).await?;
    offload(move || work().inspect(|_| drop(turn))).await
}

/// Reserves the memory for parsing the metadata of `definition`, unless it is small. The work that parses
/// it must hold the permit, because that work goes on if its client hangs up.
pub(crate) async fn metadata_permit(
    server: &Server,
    caller: &Caller,
    definition: &Definition,
) -> Result<Option<Permit>> {
    let bytes = Metadata::response_bytes(&definition.attributes);
    if bytes < MIN_COUNTED_METADATA_BYTES {
        return Ok(None);
    }
    // A node with more memory may have accepted it, and it has to stay readable here.
    server.answers.reserve(caller, bytes.min(server.answers.max_amount(caller))).await.map(Some)
}

/// Builds a response and serializes it as JSON, on another thread.
pub(crate) async fn render(
    server: &Server,
    caller: &Caller,
    build: impl FnOnce() -> Value + Send + 'static,
) -> Result<Response> {
    try_render(server, caller, || Ok(build())).await
}

/// Like [`render`], but `build` can fail.
pub(crate) async fn try_render(
    server: &Server,
    caller: &Caller,
    build: impl FnOnce() -> Result<Value> + Send + 'static,
) -> Result<Response> {
    let text = json_task(server, caller, || Ok(build()?.to_string().into())).await?;
    Ok(([(CONTENT_TYPE, "application/json")], counted(server, caller, text).await?).into_response())
}

/// Counts a response against its user's limit until it is sent. Exempt callers are not counted, so
/// that an administrator's `status` never waits for readers of cells.
pub(crate) async fn counted(server: &Server, caller: &Caller, answer: Bytes) -> Result<Bytes> {
    if answer.len() < MIN_COUNTED_BYTES || caller.is_exempt() {
        return Ok(answer);
    }
    // The response is already in memory, so waiting for a permit would save nothing.
    let mut share = server.answers.reserve(caller, 0).await?;
    server.answers.grow(&mut share, answer.len())?;
    Ok(share.attach(answer))
}
