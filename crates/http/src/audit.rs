//! Logs who asked for each change, and each refusal.
//!
//! A change is logged when it arrives, in case the node dies, and again with its outcome. Its
//! handler runs as a task of its own, which outlives a client that hangs up after the change has
//! been submitted. So the outcome in the log is the true one.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use axum::extract::Request;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use tokio::task::AbortHandle;

use crate::caller::Submission;
use crate::connections::Connection;
use crate::error::Kind;

/// No route has a longer path that it would accept.
const MAX_PATH_CHARS: usize = 1024;
/// Nothing limits the rate of some refusals, so their lines could otherwise fill the disk.
const MAX_UNPACED_LINES: u64 = 20;
const UNPACED_PERIOD: Duration = Duration::from_secs(1);

/// What the log says of a request.
pub(crate) struct Record {
    /// The name of its token, once that is known.
    pub token: Option<String>,
    peer: Option<String>,
    method: Method,
    path: String,
}

/// Limits the lines about requests that are refused before their user's rate applies.
#[derive(Default)]
pub(crate) struct RefusalBudget(Mutex<Option<(Instant, u64)>>);

/// Ends a change's task when its client hangs up, unless the change has been submitted.
struct Waiting(AbortHandle, Submission);

/// Logs a change whose task ends with no outcome.
struct Unfinished(Option<Record>);

impl Record {
    pub fn of(request: &Request) -> Record {
        Record {
            token: None,
            peer: request.extensions().get::<Connection>().map(|it| it.peer.to_string()),
            method: request.method().clone(),
            path: request.uri().path().chars().take(MAX_PATH_CHARS).collect(),
        }
    }

    /// Logs a request that is no change, at a level that is usually hidden unless it was refused.
    pub fn log_other(&self, status: StatusCode) {
        let Record { token, peer, method, path } = self;
        // Zarr readers ask for keys that do not exist, so that is no refusal.
        let is_refused = status.is_client_error() && status != StatusCode::NOT_FOUND;
        match is_refused || status == StatusCode::INSUFFICIENT_STORAGE {
            true => self.log_outcome(status),
            false => {
                tracing::debug!(token, peer, %method, path, status = status.as_u16(), "request")
            }
        }
    }

    fn log_outcome(&self, status: StatusCode) {
        let Record { token, peer, method, path } = self;
        tracing::info!(token, peer, %method, path, status = status.as_u16(), "request");
    }

    /// Runs the `handler` of a change, and logs its arrival and its outcome.
    pub async fn log_change(
        self,
        submission: Submission,
        handler: impl Future<Output = Response> + Send + 'static,
    ) -> Response {
        let Record { token, peer, method, path } = &self;
        tracing::info!(token, peer, %method, path, "a change arrived");
        let mut unfinished = Unfinished(Some(self));
        let task = tokio::spawn(async move {
            let response = handler.await;
            unfinished.finish(response.status());
            response
        });
        let _waiting = Waiting(task.abort_handle(), submission);
        let stopping = |_| Kind::Unavailable.with_message("this node is stopping; try another");
        task.await.map_err(stopping).into_response()
    }
}

impl RefusalBudget {
    /// Logs a refusal. Beyond the budget of a period, one line says that the rest are left out.
    pub fn log(&self, record: &Record, status: StatusCode) {
        let mut period = self.0.lock().expect("a panic stops the node");
        period.take_if(|(began, _)| began.elapsed() >= UNPACED_PERIOD);
        let (_, lines) = period.get_or_insert((Instant::now(), 0));
        *lines += 1;
        if *lines <= MAX_UNPACED_LINES {
            record.log_outcome(status);
        } else if *lines == MAX_UNPACED_LINES + 1 {
            tracing::warn!("more requests are being refused than are logged; see the metrics");
        }
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if !self.1.is_marked() {
            self.0.abort();
        }
    }
}

impl Unfinished {
    fn finish(&mut self, status: StatusCode) {
        self.0.take().inspect(|record| record.log_outcome(status));
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        if let Some(Record { token, peer, method, path }) = &self.0 {
            tracing::info!(token, peer, %method, path, status = "abandoned", "request");
        }
    }
}
