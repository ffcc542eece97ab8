//! Work that grows with a request or with the cluster. On a small node the protocol shares the
//! thread that serves clients, and must not wait for it.

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde_json::Value;

use crate::Server;
use crate::caller::Caller;
use crate::error::{Kind, Result};

/// The limit on connections bounds the memory of answers that are smaller than this.
const MIN_COUNTED_BYTES: usize = 64 << 10;

pub(crate) async fn offload<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let stopping = |_| Kind::Unavailable.with_message("this node is stopping; try another");
    tokio::task::spawn_blocking(work).await.map_err(stopping)?
}

/// Does work on JSON aside, a few at a time for each user: a tree of values takes many times the
/// memory of its text.
pub(crate) async fn json_task<T: Send + 'static>(
    server: &Server,
    caller: &Caller,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let turn = server.json_tasks.reserve(caller, 1).await?;
    offload(move || work().inspect(|_| drop(turn))).await
}

/// Builds an answer and writes it out as JSON, aside.
pub(crate) async fn render(
    server: &Server,
    caller: &Caller,
    build: impl FnOnce() -> Value + Send + 'static,
) -> Result<Response> {
    try_render(server, caller, || Ok(build())).await
}

/// Like [`render`], for an answer that may not exist.
pub(crate) async fn try_render(
    server: &Server,
    caller: &Caller,
    build: impl FnOnce() -> Result<Value> + Send + 'static,
) -> Result<Response> {
    let text = json_task(server, caller, || Ok(build()?.to_string().into())).await?;
    Ok(([(CONTENT_TYPE, "application/json")], counted(server, caller, text).await?).into_response())
}

/// Counts an answer against its user's limit until it has left. An administrator's `status` must
/// not wait for readers of cells, so those who are exempt skip this.
pub(crate) async fn counted(server: &Server, caller: &Caller, answer: Bytes) -> Result<Bytes> {
    if answer.len() < MIN_COUNTED_BYTES || caller.limits.is_none() {
        return Ok(answer);
    }
    // It exists already, so waiting for room would not save its memory.
    let mut share = server.answers.reserve(caller, 0).await?;
    server.answers.grow(&mut share, answer.len())?;
    Ok(share.attach(answer))
}
