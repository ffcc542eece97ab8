//! Work that grows with a request or with the cluster. On a small node the protocol shares the
//! thread that serves clients, and must not wait for it.

use axum::Json;
use axum::response::{IntoResponse, Response};
use serde_json::Value;

use crate::error::{Kind, Result};

pub(crate) async fn aside<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let stopping = |_| Kind::Unavailable.says("this node is stopping; try another");
    tokio::task::spawn_blocking(work).await.map_err(stopping)?
}

/// Builds an answer and writes it out as JSON, aside.
pub(crate) async fn render(build: impl FnOnce() -> Value + Send + 'static) -> Result<Response> {
    aside(|| Ok(Json(build()).into_response())).await
}
