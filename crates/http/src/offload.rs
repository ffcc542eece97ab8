//! Runs work that grows with a request or with the cluster on another thread. On a small node the
//! protocol shares the HTTP thread, and must not wait for such work.

use std::io;

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::{Serialize, Serializer};
use serde_json::Value;
use stratus_protocol::ledger::Definition;

use crate::caller::Caller;
use crate::error::{Kind, Result};
use crate::limiter::Permit;
use crate::metadata::Metadata;
use crate::{Server, Shared};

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
    server: &Shared,
    caller: &Caller,
    build: impl FnOnce() -> Value + Send + 'static,
) -> Result<Response> {
    try_render(server, caller, || Ok(build())).await
}

/// Like [`render`], but `build` can fail.
pub(crate) async fn try_render(
    server: &Shared,
    caller: &Caller,
    build: impl FnOnce() -> Result<Value> + Send + 'static,
) -> Result<Response> {
    Turn::take(server, caller).await?.render(build).await
}

/// A turn at building a response. A request that copies a list from the ledger takes its turn
/// first, so that the requests that wait hold no copies.
pub(crate) struct Turn {
    task: Permit,
    text: ChargedText,
}

/// A response that counts against its user's limit as it is written, as [`counted`] describes.
struct ChargedText {
    server: Shared,
    share: Option<Permit>,
    text: Vec<u8>,
    charged_bytes: usize,
}

/// A list whose entries are built from `.0` one at a time, as they are serialized. An entry takes
/// many times the memory of its text.
pub(crate) struct OneAtATime<T, F>(pub Vec<T>, pub F);

impl Turn {
    pub async fn take(server: &Shared, caller: &Caller) -> Result<Turn> {
        let share = match caller.is_exempt() {
            true => None,
            false => Some(server.answers.reserve(caller, 0).await?),
        };
        let task = server.json_tasks.reserve(caller, 1).await?;
        let text = ChargedText { server: server.clone(), share, text: vec![], charged_bytes: 0 };
        Ok(Turn { task, text })
    }

    /// Builds a response and serializes it as JSON, on another thread.
    pub async fn render<T: Serialize>(
        self,
        build: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<Response> {
        let Turn { task, mut text } = self;
        let text = offload(move || {
            let _task = task;
            // Writing fails only if the text cannot be charged, and `finish` may then say why.
            let written = serde_json::to_writer(&mut text, &build()?);
            let text = text.finish()?;
            written.map(|()| text).map_err(|error| Kind::Busy.with_message(error.to_string()))
        });
        Ok(([(CONTENT_TYPE, "application/json")], text.await?).into_response())
    }
}

impl ChargedText {
    fn charge(&mut self) -> Result<()> {
        if let Some(share) = self.share.as_mut().filter(|_| self.text.len() >= MIN_COUNTED_BYTES) {
            self.server.answers.grow(share, self.text.len())?;
        }
        self.charged_bytes = self.text.len();
        Ok(())
    }

    fn finish(mut self) -> Result<Bytes> {
        self.charge()?;
        self.text.shrink_to_fit();
        Ok(match self.share {
            Some(share) => share.attach(self.text.into()),
            None => self.text.into(),
        })
    }
}

impl io::Write for ChargedText {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.text.extend_from_slice(bytes);
        if self.text.len() - self.charged_bytes >= MIN_COUNTED_BYTES {
            self.charge().map_err(|refusal| io::Error::other(refusal.message))?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<T, F: Fn(&T) -> Value> Serialize for OneAtATime<T, F> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.0.iter().map(&self.1))
    }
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
