//! Why a call ended without a response.

use std::io::{self, ErrorKind};

use rustls::AlertDescription;

/// Why a call ended without a response. The request may still have arrived.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// The connection was refused or reset, which the peer's kernel does once the process is gone.
    #[error("the peer's process is gone")]
    Gone,
    /// Nothing was heard for too long: the peer is paused, cut off or without power.
    #[error("the peer is silent")]
    Silent,
    /// The peer is not one of this cluster's nodes, or does not speak this wire version.
    #[error("{0}")]
    Foreign(String),
    /// The peer is alive, but dropped the request.
    #[error("the peer did not respond to the request")]
    Unanswered,
    /// Too many calls to this peer are outstanding, and this one was not sent.
    #[error("too many calls to the peer are outstanding")]
    Busy,
    /// The request is over [`crate::MAX_MESSAGE_BYTES`], and was not sent.
    #[error("a message of {0} bytes is too large for a link")]
    TooLarge(usize),
    /// A local failure, such as too many open files. It says nothing about the peer.
    #[error("this node cannot make calls: {0}")]
    Local(String),
}

impl LinkError {
    pub(crate) fn closed() -> Self {
        Self::Local("it is stopping".into())
    }
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        if let Some(tls) = error.get_ref().and_then(|inner| inner.downcast_ref()) {
            return Self::Foreign(explain(tls));
        }
        match error.kind() {
            ErrorKind::ConnectionRefused
            | ErrorKind::ConnectionReset
            | ErrorKind::ConnectionAborted
            | ErrorKind::BrokenPipe
            | ErrorKind::NotConnected
            | ErrorKind::WriteZero
            | ErrorKind::UnexpectedEof => Self::Gone,
            ErrorKind::TimedOut
            | ErrorKind::HostUnreachable
            | ErrorKind::NetworkUnreachable
            | ErrorKind::NetworkDown => Self::Silent,
            ErrorKind::InvalidData => Self::Foreign(error.to_string()),
            _ => Self::Local(error.to_string()),
        }
    }
}

fn explain(error: &rustls::Error) -> String {
    use AlertDescription::{BadCertificate, DecryptError, NoApplicationProtocol, UnknownCA};
    use rustls::Error;
    match error {
        Error::NoApplicationProtocol | Error::AlertReceived(NoApplicationProtocol) => {
            "the peer speaks another wire version: run the same release of Stratus on both".into()
        }
        Error::InvalidCertificate(_)
        | Error::NoCertificatesPresented
        | Error::AlertReceived(BadCertificate | DecryptError | UnknownCA) => {
            "the peer belongs to another cluster: give both the same cluster folder".into()
        }
        other => format!("the peer does not speak as a Stratus node does: {other}"),
    }
}
