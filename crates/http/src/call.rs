//! The `Stratus-Call` header, with which a client has its changes applied once and in order.

use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use stratus_protocol::Index;
use stratus_protocol::ledger::{Call, CallerId};

use crate::Shared;
use crate::caller::hash;
use crate::error::{Kind, Result};

const CALL_HEADER: &str = "stratus-call";

/// The call that a request of `user` belongs to, if the request names one.
pub(crate) fn call_of(user: &str, headers: &HeaderMap) -> Result<Option<Call>> {
    let Some(value) = headers.get(CALL_HEADER) else { return Ok(None) };
    let call = value.to_str().ok().and_then(|value| parse(user, value));
    call.map(Some).ok_or_else(|| {
        Kind::Invalid
            .with_message("the header is 'Stratus-Call: CALLER SEQUENCE INDEX'; see docs/http.md")
    })
}

/// Guards a change that can destroy commits. A late copy of it would undo a later request for good.
/// A node for tests, which serves plain HTTP, does not insist.
pub(crate) async fn require_call(
    State(server): State<Shared>,
    request: Request,
    next: Next,
) -> Result<Response> {
    if server.tls.is_some() && !request.headers().contains_key(CALL_HEADER) {
        return Err(Kind::Invalid.with_message(
            "this change can destroy commits, so it needs the header 'Stratus-Call: CALLER \
             SEQUENCE INDEX'; see docs/http.md",
        ));
    }
    Ok(next.run(request).await)
}

fn parse(user: &str, value: &str) -> Option<Call> {
    let [name, sequence, after] = Vec::from_iter(value.split_whitespace()).try_into().ok()?;
    // The id includes the user, so that one user cannot supersede the calls of another.
    let caller = CallerId(u64::from_le_bytes(*hash(&format!("{user} {name}")).first_chunk()?));
    Some(Call { caller, sequence: sequence.parse().ok()?, after: Index(after.parse().ok()?) })
}
