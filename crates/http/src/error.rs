//! The errors that requests return.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use serde_json::json;
use stratus_protocol::{Error as ProtocolError, Index};

use crate::batch::{BadRows, Refusal};

/// A message can quote any amount of a request, and no permit covers a refusal while it is sent.
const MAX_MESSAGE_BYTES: usize = 8 << 10;
const MAX_REASONS: usize = 256;

/// The kind of an error. Each variant's value is its HTTP status code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    Invalid = 400,
    Unauthenticated = 401,
    Forbidden = 403,
    NotFound = 404,
    WrongMethod = 405,
    Conflict = 409,
    Expired = 410,
    StaleCall = 412,
    TooLarge = 413,
    BadRange = 416,
    Misdirected = 421,
    Failed = 422,
    OldClient = 426,
    Busy = 429,
    Unavailable = 503,
    NoRoom = 507,
}

/// A cause that a client can act on. One cause may come with several kinds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Code {
    /// The same data may be accepted in smaller requests.
    SendSmaller,
    /// Nothing was done, and the same request may be accepted once there is room.
    NoRoom,
    /// The node is running, but has no leader to confirm the token.
    Unconfirmed,
}

#[derive(Debug, Serialize)]
pub(crate) struct Error {
    pub kind: Kind,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<Code>,
    /// What was wrong, and what to do.
    pub message: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    reasons: Vec<BadRows>,
    /// The index with which to repeat a stale call.
    #[serde(skip_serializing_if = "Option::is_none")]
    index: Option<Index>,
}

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

impl Kind {
    pub fn with_message(self, message: impl Into<String>) -> Error {
        let code = (self == Kind::TooLarge).then_some(Code::SendSmaller);
        Error { kind: self, code, message: message.into(), reasons: Vec::new(), index: None }
    }
}

impl From<stratus_archive::Fault> for Error {
    fn from(fault: stratus_archive::Fault) -> Error {
        ProtocolError::from(fault).into()
    }
}

impl From<ProtocolError> for Error {
    fn from(error: ProtocolError) -> Error {
        let kind = match error {
            ProtocolError::Invalid(_) => Kind::Invalid,
            ProtocolError::NotFound(_) => Kind::NotFound,
            ProtocolError::Conflict(_) => Kind::Conflict,
            ProtocolError::Expired(_) => Kind::Expired,
            ProtocolError::Failed(_) => Kind::Failed,
            ProtocolError::TooLarge(_) => Kind::NoRoom,
            ProtocolError::Busy(_) => Kind::Busy,
            ProtocolError::Unavailable(_) => Kind::Unavailable,
            ProtocolError::Revoked => Kind::Unauthenticated,
            ProtocolError::BatchTooLarge(message) => {
                return Kind::NoRoom.with_message(message).with_code(Code::SendSmaller);
            }
            ProtocolError::Forbidden(_) => Kind::Forbidden,
            ProtocolError::CrowdedOut => {
                return Kind::Busy.with_message(error.to_string()).with_code(Code::SendSmaller);
            }
            ProtocolError::StaleCall(index) => {
                return Error {
                    index: Some(index),
                    ..Kind::StaleCall.with_message(error.to_string())
                };
            }
        };
        let code = error.lacks_room().then_some(Code::NoRoom);
        Error { code, ..kind.with_message(error.to_string()) }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Error {
        let message = refusal.to_string();
        match refusal {
            Refusal::Malformed(_) => Kind::Invalid.with_message(message),
            Refusal::TooLarge(_) => Kind::TooLarge.with_message(message),
            Refusal::BadRows(reasons) => Error { reasons, ..Kind::Invalid.with_message(message) },
        }
    }
}

impl IntoResponse for Error {
    fn into_response(mut self) -> Response {
        self.message.truncate(self.message.floor_char_boundary(MAX_MESSAGE_BYTES));
        self.reasons.truncate(MAX_REASONS);
        let status = StatusCode::from_u16(self.kind as u16).expect("each kind is a status code");
        let advice = match self.kind {
            Kind::Unauthenticated => Some((header::WWW_AUTHENTICATE, "Bearer")),
            Kind::Busy | Kind::Unavailable => Some((header::RETRY_AFTER, "1")),
            _ => None,
        };
        let advice = advice.map(|(name, value)| [(name, HeaderValue::from_static(value))]);
        (status, advice, self.code.map(axum::Extension), Json(json!({"error": self})))
            .into_response()
    }
}

impl Error {
    pub fn with_code(self, code: Code) -> Error {
        Error { code: Some(code), ..self }
    }

    /// Changes the error's kind to `to`, if it is `from`.
    pub fn recast(self, from: Kind, to: Kind) -> Error {
        Error { kind: if self.kind == from { to } else { self.kind }, ..self }
    }
}
