//! The `Range` header, with which Zarr readers ask for a part of a chunk.

use axum::body::to_bytes;
use axum::extract::Request;
use axum::http::header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, IF_RANGE, RANGE};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http_range::{HttpRange, HttpRangeParseError};

use crate::error::Kind;

/// Cuts a response that is in memory down to the one range that its request names. Several ranges,
/// or a header that cannot be parsed, get the whole response, as HTTP allows.
pub(crate) async fn serve_range(request: Request, next: Next) -> Response {
    // No response has a validator, so `If-Range` never matches.
    let applies = request.method() == Method::GET && !request.headers().contains_key(IF_RANGE);
    let range = request.headers().get(RANGE).filter(|_| applies).cloned();
    let mut response = next.run(request).await;
    response.headers_mut().insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    let Some(range) = range.filter(|_| response.status() == StatusCode::OK) else {
        return response;
    };
    let (mut head, body) = response.into_parts();
    head.headers.remove(CONTENT_LENGTH);
    let whole = to_bytes(body, usize::MAX).await.expect("the body is in memory");
    let size = whole.len();
    match HttpRange::parse_bytes(range.as_bytes(), size as u64).as_deref() {
        Ok(&[HttpRange { start, length: length @ 1.. }]) => {
            let (first, last) = (start as usize, (start + length - 1) as usize);
            let extent = [(CONTENT_RANGE, format!("bytes {first}-{last}/{size}"))];
            head.status = StatusCode::PARTIAL_CONTENT;
            (head, extent, whole.slice(first..=last)).into_response()
        }
        Err(HttpRangeParseError::NoOverlap) => {
            let error = Kind::BadRange.with_message(format!("this key has only {size} bytes"));
            ([(CONTENT_RANGE, format!("bytes */{size}"))], error).into_response()
        }
        _ => (head, whole).into_response(),
    }
}
