//! Logs who asked for each change, and each refusal.
//!
//! A change is logged when it arrives, in case the node dies, and again with its outcome. Its
//! handler runs as a task of its own, which outlives a client that hangs up after the change has
//! been submitted. So the outcome in the log is the true one. The log never drops these two lines,
//! so a change is refused while too much waits to be written.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use axum::extract::Request;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use tokio::task::AbortHandle;

use crate::caller::{Caller, Submission};
use crate::connections::Connection;
use crate::error::{Kind, Result};

/// The target of the log's lines about changes, which must not be dropped.
pub const CHANGES_TARGET: &str = "stratus_http::audit::changes";

/// A longer path is cut. No change needs one, even with its names percent-encoded.
const MAX_PATH_CHARS: usize = 1024;
/// The backlog of the log at which ordinary users' changes are refused, and at which all are. Other
/// lines are dropped well before the first.
const MAX_ORDINARY_BACKLOG_BYTES: usize = 8 << 20;
const MAX_BACKLOG_BYTES: usize = 12 << 20;
/// Nothing limits the rate of some refusals, so their lines could otherwise fill the disk.
const MAX_UNPACED_LINES: u64 = 20;
const UNPACED_PERIOD: Duration = Duration::from_secs(1);

/// What the log says of a request.
#[derive(Clone)]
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

/// A request whose token is being checked. An unknown token is refused only after a delay, so this
/// logs the request if its client hangs up before that.
pub(crate) struct Arrival<'a> {
    pub record: Record,
    /// `None` once the request has been admitted or refused.
    budget: Option<&'a RefusalBudget>,
}

/// Ends a change's task when its client hangs up, unless the change has been submitted.
struct Waiting(AbortHandle, Submission);

/// Logs a change whose task ends with no outcome.
struct Unfinished(Option<Record>);

impl Record {
    fn of(request: &Request) -> Record {
        Record {
            token: None,
            peer: request.extensions().get::<Connection>().map(|it| it.peer().to_string()),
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

    /// Refuses a change that could not be logged in full.
    pub fn check_loggable(&self, caller: &Caller, backlog_bytes: usize) -> Result<()> {
        if self.path.chars().count() == MAX_PATH_CHARS {
            let message = format!("the path of a change has under {MAX_PATH_CHARS} characters");
            return Err(Kind::Invalid.with_message(message));
        }
        let limit = if caller.is_exempt() { MAX_BACKLOG_BYTES } else { MAX_ORDINARY_BACKLOG_BYTES };
        if backlog_bytes >= limit {
            let message = "this node cannot write its log, so it takes no changes; try another";
            return Err(Kind::Unavailable.with_message(message));
        }
        Ok(())
    }

    fn log_abandoned(&self) {
        let Record { token, peer, method, path } = self;
        tracing::info!(token, peer, %method, path, status = "abandoned", "request");
    }

    /// Runs the `handler` of a change, and logs its arrival and its outcome.
    pub async fn log_change(
        self,
        submission: Submission,
        handler: impl Future<Output = Response> + Send + 'static,
    ) -> Response {
        let Record { token, peer, method, path } = &self;
        tracing::info!(target: CHANGES_TARGET, token, peer, %method, path, "a change arrived");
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
    pub fn arrive(&self, request: &Request) -> Arrival<'_> {
        Arrival { record: Record::of(request), budget: Some(self) }
    }

    /// Logs a line. Beyond the budget of a period, one line says that the rest are left out.
    fn log(&self, line: impl FnOnce()) {
        let mut period = self.0.lock().expect("a panic stops the node");
        period.take_if(|(began, _)| began.elapsed() >= UNPACED_PERIOD);
        let (_, lines) = period.get_or_insert((Instant::now(), 0));
        *lines += 1;
        if *lines <= MAX_UNPACED_LINES {
            line();
        } else if *lines == MAX_UNPACED_LINES + 1 {
            tracing::warn!("more requests are being refused than are logged; see the metrics");
        }
    }
}

impl Arrival<'_> {
    pub fn admit(mut self) -> Record {
        self.budget = None;
        self.record.clone()
    }

    pub fn refuse(mut self, status: StatusCode) {
        self.budget.take().inspect(|budget| budget.log(|| self.record.log_outcome(status)));
    }
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        if let Some(budget) = self.budget.filter(|_| self.record.token.is_none()) {
            budget.log(|| self.record.log_abandoned());
        }
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if self.1.abandon() {
            self.0.abort();
        }
    }
}

impl Unfinished {
    fn finish(&mut self, status: StatusCode) {
        if let Some(Record { token, peer, method, path }) = self.0.take() {
            let status = status.as_u16();
            tracing::info!(target: CHANGES_TARGET, token, peer, %method, path, status, "request");
        }
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        if let Some(Record { token, peer, method, path }) = &self.0 {
            let status = "abandoned";
            tracing::info!(target: CHANGES_TARGET, token, peer, %method, path, status, "request");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::oneshot;
    use tokio::task::yield_now;

    use super::*;

    /// Aborting a task that is running stops it only when it next waits, which may be for the node.
    #[tokio::test]
    async fn a_change_whose_client_hangs_up_as_it_is_submitted_is_refused_or_runs_to_its_end() {
        let connection = Arc::new(Mutex::new(None::<Box<dyn Send>>));
        let (submission, hang_up) = (Submission::default(), Arc::clone(&connection));
        let (report, outcome) = oneshot::channel();
        let mut waiting =
            Box::pin(Record::of(&Request::default()).log_change(submission.clone(), async move {
                drop(hang_up.lock().unwrap().take());
                if submission.mark().is_ok() {
                    yield_now().await;
                }
                report.send(()).unwrap();
                Response::default()
            }));
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        assert!(waiting.as_mut().poll(&mut context).is_pending());
        *connection.lock().unwrap() = Some(Box::new(waiting));
        outcome.await.expect("the change was submitted, and then logged as abandoned");
    }
}
